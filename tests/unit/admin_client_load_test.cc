// The servers' counters for each client host, and the rates that `mendfs top` computes from them.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "rpc/host_traffic_table.h"
#include "tools/admin/client_load.h"

namespace mendfs::admin_client_load_test {
namespace {

using testing::ElementsAre;
using testing::Field;

ProgramInfo MakeProgram(size_t host_index, uint32_t process_id = 1, std::string release = "0.3.0") {
  return {.release = std::move(release),
          .host_name = fmt::format("render{}", host_index),
          .process_id = process_id};
}

HostTrafficReply MakeReply(Duration uptime, const std::vector<HostTraffic>& hosts) {
  HostTrafficReply reply{uptime.count()};
  for (const HostTraffic& host : hosts) AppendPackedHostTraffic(host, reply.packed_hosts);
  return reply;
}

TEST(HostTrafficTableTest, ProcessesOfOneHostShareCountersThatOutliveThem) {
  HostTrafficTable table;
  ++table.AddConnection(MakeProgram(0, 1), "10.0.0.1:1").request_count;
  ++table.AddConnection(MakeProgram(0, 1), "10.0.0.1:2").request_count;
  const HostId host_id = table.AddConnection(MakeProgram(0, 2, "0.4.0"), "10.0.0.1:3").host_id;
  table.RemoveConnection(MakeProgram(0, 1));
  const std::vector<HostId> host_ids = {host_id + 1, host_id};
  EXPECT_THAT(table.DescribeHosts(host_ids),
              ElementsAre(Field(&HostDescription::processes,
                                ElementsAre(HostProcess{1, "0.3.0"}, HostProcess{2, "0.4.0"}))));
  table.RemoveConnection(MakeProgram(0, 1));
  table.RemoveConnection(MakeProgram(0, 2, "0.4.0"));
  const HostDescription description = table.DescribeHosts(host_ids).at(0);
  EXPECT_EQ(description.host_name, "render0");
  EXPECT_EQ(description.release, "0.4.0");
  EXPECT_TRUE(description.processes.empty());
  EXPECT_THAT(UnpackHostTraffic(table.PackTraffic()).value(), ElementsAre(HostTraffic{host_id, 2}));
}

TEST(HostTrafficTableTest, ForgetsOnlyDisconnectedHostsBeyondTheLimit) {
  HostTrafficTable table;
  HostTraffic& connected_traffic = table.AddConnection(MakeProgram(0), "");
  const auto connect_briefly = [&](size_t host_index) {
    ++table.AddConnection(MakeProgram(host_index), "").request_count;
    table.RemoveConnection(MakeProgram(host_index));
  };
  for (size_t index = 1; index <= HostTrafficTable::kMaxDisconnectedHostCount; ++index)
    connect_briefly(index);
  connect_briefly(1);
  EXPECT_EQ(UnpackHostTraffic(table.PackTraffic())->size(), HostTrafficTable::kMaxDisconnectedHostCount);
  connect_briefly(HostTrafficTable::kMaxDisconnectedHostCount + 1);
  ++connected_traffic.request_count;
  EXPECT_THAT(UnpackHostTraffic(table.PackTraffic()).value(), ElementsAre(connected_traffic));
}

TEST(HostRateSumsTest, SumsTheRatesByTheClockOfEachServer) {
  HostRateSums sums;
  // Host 1 is forgotten, host 2 is idle, host 3 is new, and host 4 was forgotten and has returned.
  ASSERT_TRUE(sums.AddServer(MakeReply(10s, {{1, 7}, {2, 9}, {4, 900}, {5, 10, 1, 100, 1000}}),
                             MakeReply(12s, {{2, 9}, {3, 2, 0, 0, 9000}, {4, 40}, {5, 30, 5, 300, 3000}})));
  ASSERT_TRUE(sums.AddServer(MakeReply(1s, {}), MakeReply(5s, {{5, 60, 4, 400, 4000}})));
  const ClientLoad load = sums.SelectBusiestHosts(10, LoadOrder::kRequests);
  EXPECT_THAT(load.hosts, ElementsAre(Field(&HostLoad::host_id, 5), Field(&HostLoad::host_id, 4),
                                      Field(&HostLoad::host_id, 3), Field(&HostLoad::host_id, 2)));
  EXPECT_THAT(load.hosts.at(0).rates, testing::FieldsAre(25, 3, 200, 2000));
  EXPECT_EQ(load.total_rates.requests, 46);
  EXPECT_EQ(load.active_host_count, 3);
  EXPECT_EQ(load.sampled_server_count, 2);
  EXPECT_THAT(sums.SelectBusiestHosts(1, LoadOrder::kBytes).hosts, ElementsAre(Field(&HostLoad::host_id, 3)));
}

TEST(HostRateSumsTest, SkipsARestartedServerAndAMalformedReply) {
  HostRateSums sums;
  EXPECT_TRUE(HasErrorCode(sums.AddServer(MakeReply(10s, {{1, 7}}), MakeReply(1s, {{1, 9}})), ESTALE));
  HostTrafficReply truncated_reply = MakeReply(12s, {{1, 9}});
  truncated_reply.packed_hosts.pop_back();
  EXPECT_TRUE(HasErrorCode(sums.AddServer(MakeReply(10s, {{1, 7}}), truncated_reply), EBADMSG));
  EXPECT_EQ(sums.SelectBusiestHosts(1, LoadOrder::kRequests).sampled_server_count, 0);
}

// A merge of each server's busiest hosts would miss it.
TEST(HostRateSumsTest, FindsAHostThatIsTheBusiestOnNoSingleServer) {
  constexpr HostId kHostCount = 4000;
  constexpr size_t kServerCount = 40;
  HostRateSums sums;
  for (size_t server_index = 0; server_index < kServerCount; ++server_index) {
    std::vector<HostTraffic> hosts = {{0, 1}};
    for (HostId host_id = 1; host_id < kHostCount; ++host_id)
      hosts.push_back({host_id, host_id % kServerCount == server_index ? 30U : 0U});
    ASSERT_TRUE(sums.AddServer(MakeReply(0s, {}), MakeReply(1s, hosts)));
  }
  const ClientLoad load = sums.SelectBusiestHosts(1, LoadOrder::kRequests);
  EXPECT_THAT(load.hosts, ElementsAre(Field(&HostLoad::host_id, 0)));
  EXPECT_EQ(load.active_host_count, kHostCount);
}

}  // namespace
}  // namespace mendfs::admin_client_load_test
