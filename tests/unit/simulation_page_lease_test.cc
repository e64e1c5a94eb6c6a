// The rules of page leases that random seeds rarely reach, and the cost of their renewal.
#include <deque>

#include "client/operations.h"
#include "rpc/call.h"
#include "simulation/page_cache.h"
#include "unit/disabled_rule.h"
#include "unit/simulation_fixture.h"

namespace mendfs::simulation_page_lease_test {
namespace {

using enum OperationType;

// A mount caches a file of one byte, and a dying writer sends a larger size to single replicas.
class PageLeaseRun : public DirectedRun {
 public:
  using Scenario = Task<> (PageLeaseRun::*)();

  // Returns the size that the cache shows once two replicas have stored the change.
  size_t RunScenario(Scenario scenario, std::optional<SafetyRule> disabled_rule) {
    DisabledRule hooks;
    hooks.rule = disabled_rule;
    size_t size = 0;
    const auto run = [&]() -> Task<> {
      co_await PrepareFile();
      co_await (this->*scenario)();
      for (const size_t index : order_) SetCutOff(index, false);
      size = co_await ReadSize();
    };
    EXPECT_TRUE(simulation_.Run(run(), 1h));
    return size;
  }

  Task<> AcceptBeforeTheGrant() {
    co_await SendChange(order_[0]);
    EXPECT_EQ(co_await ReadSize(), 1);
    co_await SendChange(order_[2]);
  }

  Task<> AcceptBetweenTwoGrants() {
    const Duration interval = mount_.GetSession().cluster.timing.GetPageRenewalInterval();
    const TimePoint start_time = client_.host.GetTime();
    const auto sleep_until = [&](double interval_count) {
      return client_.host.SleepUntil(start_time +
                                     std::chrono::duration_cast<Duration>(interval * interval_count));
    };
    co_await ReadSize();
    // The third replica grants one renewal, which then expires.
    co_await sleep_until(0.9);
    SetCutOff(order_[0], true);
    co_await sleep_until(1.1);
    SetCutOff(order_[0], false);
    co_await sleep_until(5.5);
    EXPECT_EQ(co_await ReadSize(), 1);
    co_await SendChange(order_[2]);
    // It grants the last renewal in place of the second replica.
    SetCutOff(order_[1], true);
    co_await sleep_until(6.5);
    for (const size_t index : {order_[0], order_[2]}) SetCutOff(index, true);
    co_await SendChange(order_[1]);
  }

  Task<> LetTheHolderCompleteTheChange() {
    EXPECT_EQ(co_await ReadSize(), 1);
    co_await SendChange(order_[2]);
    SetCutOff(order_[0], true);
    const Result<Attributes> changed =
        co_await SetAttributes(mount_.GetSession(), {}, file_id_, {.mode = 0600});
    EXPECT_EQ(changed.value().size, 2);
  }

  Task<> AppendOnTheHolder() {
    const auto append = [&]() -> Task<Result<>> {
      CO_RETURN_IF_ERROR(co_await Write(mount_.GetSession(), {}, file_id_, 1, Buffer::Copy("y")));
      co_return {};
    };
    EXPECT_EQ(co_await ReadSize(), 1);
    EXPECT_TRUE(co_await pages_.ApplyOwnChange(file_id_, append()));
  }

 private:
  Task<> PrepareFile() {
    EXPECT_TRUE(co_await WaitForHeal(client_.GetSession()));
    file_id_ = co_await Execute({.type = kPublish, .location = {kRootId, "file"}, .bytes = "x"});
    co_await Sleep(2s);
    const SnapshotPointer snapshot =
        (co_await client_.GetSession().reader.Read(MakeInodeKey(file_id_))).value();
    Value value = snapshot->value;
    std::get<Inode>(value.content).size = 2;
    const Version version{client_.GetSession().proposer.MakeBallot(MakeInodeKey(file_id_)), 1};
    change_ = {
        .key = MakeInodeKey(file_id_), .record = {version, Encode(value)}, .predecessor = snapshot->version};
    ReplicaSet& set = mount_.GetSession().cluster.GetSet(0);
    for (size_t index = 0; index < kReplicaCount; ++index) {
      EXPECT_TRUE(co_await CallReplica(set, index, PingRequest{}));
      // The servers would complete the change by themselves.
      for (size_t peer_index = 0; peer_index < kReplicaCount; ++peer_index)
        if (peer_index != index) cluster_.fabric.Block(GetServer(index).host, GetServer(peer_index).host);
    }
    order_ = set.OrderReplicas(mount_.GetSession().proposer.GetId());
  }

  Task<> SendChange(size_t replica_index) {
    EXPECT_TRUE(co_await CallReplica(client_.GetSession().cluster.GetSet(0), replica_index, change_));
  }

  Task<size_t> ReadSize() { co_return (co_await pages_.Read(file_id_, 0, 100)).value().size(); }

  void SetCutOff(size_t replica_index, bool is_cut_off) {
    if (std::exchange(is_cut_off_[replica_index], is_cut_off) == is_cut_off) return;
    const auto change = is_cut_off ? &NetworkFabric::Block : &NetworkFabric::Unblock;
    (cluster_.fabric.*change)(mount_.host, GetServer(replica_index).host);
    (cluster_.fabric.*change)(GetServer(replica_index).host, mount_.host);
  }

  SimulatedClient& mount_ = cluster_.AddClient("mount");
  PageCache pages_{mount_.GetSession()};
  FileId file_id_ = 0;
  AcceptRequest change_;
  ReplicaOrder order_{};  // In which the mount asks for grants.
  std::array<bool, kReplicaCount> is_cut_off_{};
};

void ExpectStalePagesOnlyWithout(SafetyRule rule, PageLeaseRun::Scenario scenario) {
  EXPECT_EQ(PageLeaseRun().RunScenario(scenario, std::nullopt), 2);
  EXPECT_EQ(PageLeaseRun().RunScenario(scenario, rule), 1);
}

TEST(PageLeaseRuleTest, GrantOfAReplicaWithALaterVersionDoesNotCount) {
  ExpectStalePagesOnlyWithout(SafetyRule::kPageLeaseChecksVersion, &PageLeaseRun::AcceptBeforeTheGrant);
}

TEST(PageLeaseRuleTest, RenewalAfterAGapDoesNotKeepTheVersionOfTheEarlierGrant) {
  ExpectStalePagesOnlyWithout(SafetyRule::kPageLeaseHasNoGap, &PageLeaseRun::AcceptBetweenTwoGrants);
}

TEST(PageLeaseRuleTest, RewriteByTheHolderRecallsItsPages) {
  ExpectStalePagesOnlyWithout(SafetyRule::kRewriteRecallsOwnPages,
                              &PageLeaseRun::LetTheHolderCompleteTheChange);
}

TEST(PageLeaseRuleTest, PageReadAfterAnOwnChangeReadsTheInodeAgain) {
  ExpectStalePagesOnlyWithout(SafetyRule::kOwnChangeDropsLeasedInode, &PageLeaseRun::AppendOnTheHolder);
}

class PageLeaseCostTest : public testing::Test, public DirectedRun {
 protected:
  std::deque<PageCache> caches_;
};

TEST_F(PageLeaseCostTest, OneRequestRenewsTheFilesOfASetUntilTheyAreClosed) {
  constexpr size_t kMountCount = 40;
  constexpr size_t kFileCount = 20;
  size_t request_count = 0;
  cluster_.fabric.observe_request = [&](const Buffer& message) {
    const Result<RequestEnvelope> envelope = DecodeRequest(message);
    request_count += envelope && std::holds_alternative<PageLeaseRequest>(envelope->request) ? 1 : 0;
  };
  std::vector<FileId> file_ids;
  const auto use_files = [&](SimulatedClient& mount, PageCache& cache) -> Task<> {
    for (co_await mount.host.Sleep(mount.host.DrawDuration(1s));; co_await mount.host.Sleep(1s)) {
      for (const FileId file_id : file_ids) EXPECT_EQ(co_await cache.Read(file_id, 0, 1), "x");
    }
  };
  const auto scenario = [&]() -> Task<> {
    while (file_ids.size() < kFileCount) {
      const Location location{kRootId, std::to_string(file_ids.size())};
      file_ids.push_back(co_await Execute({.type = kPublish, .location = location, .bytes = "x"}));
    }
    TaskScope users;
    while (caches_.size() < kMountCount) {
      SimulatedClient& mount = cluster_.AddClient(fmt::format("mount-{}", caches_.size()));
      users.Spawn(use_files(mount, caches_.emplace_back(mount.GetSession())));
    }
    co_await Sleep(4s);
    request_count = 0;
    co_await Sleep(4s);
    RecordProperty("requests_per_second", static_cast<int>(request_count / 4));
    EXPECT_NEAR(request_count, kMountCount * kQuorumSize * 10, kMountCount);
    users.CancelAll();
    co_await Sleep(4s);
    request_count = 0;
    co_await Sleep(4s);
    EXPECT_EQ(request_count, 0);
  };
  ExpectCorrectRun(scenario());
}

TEST_F(PageLeaseCostTest, ReadThatIsSlowerThanALeaseEndsBesideAContinuousWriter) {
  const std::string bytes(200'000, 'x');
  const auto write_forever = [&](FileId file_id) -> Task<> {
    for (uint64_t offset = 0;; offset = (offset + 7919) % bytes.size()) {
      EXPECT_TRUE(co_await Write(client_.GetSession(), {}, file_id, offset, Buffer::Adopt(std::string("x"))));
      co_await Sleep(50ms);
    }
  };
  const auto scenario = [&]() -> Task<> {
    const FileId file_id =
        (co_await Create(client_.GetSession(), {}, {kRootId, "file"}, {.mode = S_IFREG | 0666}))
            .value()
            .file_id;
    EXPECT_TRUE(co_await Write(client_.GetSession(), {}, file_id, 0, Buffer::Adopt(std::string(bytes))));
    SimulatedClient& mount = cluster_.AddClient("mount");
    cluster_.fabric.GetLink(mount.host).receive_bytes_per_second = 100'000;
    TaskScope tasks;
    tasks.Spawn(write_forever(file_id));
    std::optional<Result<std::string>> result;
    const auto read_file = [&]() -> Task<> {
      result = co_await caches_.emplace_back(mount.GetSession()).Read(file_id, 0, bytes.size());
    };
    tasks.Spawn(read_file());
    co_await Sleep(15s);
    EXPECT_TRUE(result == bytes);
  };
  EXPECT_TRUE(simulation_.Run(scenario(), 1h));
}

}  // namespace
}  // namespace mendfs::simulation_page_lease_test
