// A connection to a cluster on an event loop of its own, by default with the admin key.
#pragma once

#include <filesystem>
#include <memory>
#include <string_view>

#include "client/session.h"
#include "config/config.h"
#include "runtime/event_loop.h"
#include "runtime/tcp_network.h"

namespace mendfs {

struct CommandClient {
  static Result<std::unique_ptr<CommandClient>> Connect(const std::filesystem::path& config_path,
                                                        Role role = Role::kAdmin);

  CommandClient(Config config, NetworkOptions options)
      : config(std::move(config)),
        network(loop, std::move(options)),
        session(loop, network, this->config.cluster_map) {}

  const Config config;
  EventLoop loop;
  TcpNetwork network;
  Session session;
};

// Makes RunUntilStopped return after `timeout`.
Task<> StopAfter(EventLoop& loop, Duration timeout);

}  // namespace mendfs
