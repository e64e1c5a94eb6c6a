// A connection to a cluster on an event loop of its own, by default with the admin key.
#pragma once

#include <filesystem>
#include <memory>
#include <optional>

#include "client/session.h"
#include "config/config.h"
#include "runtime/event_loop.h"
#include "runtime/tcp_network.h"
#include "tools/admin/heal_summary.h"

namespace mendfs {

struct CommandClient {
  static Result<std::unique_ptr<CommandClient>> Connect(const std::filesystem::path& config_path,
                                                        Role role = Role::kAdmin);

  CommandClient(Config config, NetworkOptions options);

  // Also calls ExtendConfig.
  Result<HealSummary> FetchSummary();
  // Adds the sets and servers that the session has learned to `config`.
  Result<> ExtendConfig() { return ApplyLayout(config, session.cluster.map.encoded_layout); }

  // Cancels `task` and returns nothing after `timeout_seconds`. Without that argument there is no limit.
  std::optional<Result<>> RunWithTimeout(Task<Result<>> task, std::optional<uint32_t> timeout_seconds);

  Config config;
  EventLoop loop;
  TcpNetwork network;
  Session session;
};

}  // namespace mendfs
