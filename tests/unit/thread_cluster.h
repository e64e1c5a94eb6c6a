// Real servers, on TCP and real directories, that run on one thread of the test.
#pragma once

#include <gtest/gtest.h>

#include <boost/asio/ip/tcp.hpp>
#include <list>
#include <thread>

#include "config/config.h"
#include "runtime/tcp_network.h"
#include "server/disk/posix_disk.h"
#include "server/node/node.h"
#include "volatile_counter_cleanup.h"

namespace mendfs {

class ThreadCluster {
 public:
  static constexpr size_t kSetCount = 2;

  ThreadCluster() {
    std::filesystem::create_directory(directory_);
    const Config config = WriteConfig();
    network_.emplace(loop_, config.MakeNetworkOptions(Role::kAdmin).value());
    for (size_t index = 0; index < config.servers.size(); ++index) {
      const NodeOptions options{.cluster_map = config.cluster_map,
                                .server_index = index,
                                .store = {.segment_bytes = 8U << 20U, .memory_bytes = 32U << 20U}};
      PosixDisk& disk = disks_.emplace_back(loop_, directory_ / std::to_string(index));
      MENDFS_CHECK(loop_.RunUntilComplete(FormatNode(loop_, disk, options)));
      nodes_.Spawn(RunNode(loop_, *network_, disk, options));
    }
    thread_ = std::thread([this] { loop_.Run(); });
  }

  ~ThreadCluster() {
    loop_.Stop();
    thread_.join();
    nodes_.CancelAll();
    disks_.clear();
    std::filesystem::remove_all(directory_);
    DeleteVolatileCounters(directory_);
  }

  std::filesystem::path GetConfigPath() const { return directory_ / "cluster.toml"; }

 private:
  using Tcp = boost::asio::ip::tcp;

  Config WriteConfig() {
    Config config{.cluster_map = {.cluster_id = "test"}};
    config.cluster_map.set_addresses.resize(kSetCount);
    config.servers.resize(kSetCount * kReplicaCount);
    for (auto& addresses : config.cluster_map.set_addresses) {
      for (std::string& address : addresses) {
        Tcp::socket& socket = port_reservations_.emplace_back(context_, Tcp::v4());
        socket.bind({boost::asio::ip::address_v4::loopback(), 0});
        socket.set_option(Tcp::socket::reuse_address(true));
        address = fmt::format("127.0.0.1:{}", socket.local_endpoint().port());
      }
    }
    MENDFS_CHECK(SaveConfig(config, GetConfigPath()));
    config = LoadConfig(GetConfigPath()).value();
    MENDFS_CHECK(GenerateKeys(config));
    return config;
  }

  const std::filesystem::path directory_ =
      std::filesystem::path(testing::TempDir()) / ("mendfs-library-" + GenerateClusterId());
  boost::asio::io_context context_;
  std::list<Tcp::socket> port_reservations_;
  EventLoop loop_;
  std::optional<TcpNetwork> network_;
  std::list<PosixDisk> disks_;
  TaskScope nodes_;
  std::thread thread_;
};

}  // namespace mendfs
