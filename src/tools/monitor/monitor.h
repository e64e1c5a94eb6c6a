// Polls every server of a cluster, and serves the status page and the metrics from the latest poll.
#pragma once

#include <string>

#include "client/session.h"
#include "config/config.h"

namespace mendfs {

struct MonitorOptions {
  std::string listen_address = "127.0.0.1:9770";
  uint32_t poll_interval_seconds = 2;
};

// Runs until cancelled. Fails if it cannot listen or the cluster refuses the key.
Task<Result<>> RunMonitor(Session& session, const Config& config, MonitorOptions options);

}  // namespace mendfs
