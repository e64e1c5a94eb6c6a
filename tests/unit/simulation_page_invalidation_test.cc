// Page leases beside slow invalidations, many files and own changes, and what identifies a file's bytes.
#include <set>

#include "client/data/page_leases.h"
#include "client/inodes.h"
#include "client/operations.h"
#include "unit/disabled_rule.h"
#include "unit/simulation_fixture.h"

namespace mendfs::simulation_page_invalidation_test {
namespace {

using enum OperationType;

// Needs `drop_duration` to drop the pages of a file, whatever its deadline.
class SlowPageCache final : public LeasedPageCache {
 public:
  SlowPageCache(Session& session, size_t max_lease_count)
      : scheduler_(session.scheduler), leases_(session, *this, max_lease_count) {}

  Task<> ReadPage(FileId file_id, PageLeases::TurnWaiter wait_for_turn = nullptr) {
    const auto read_pages = [](const PageLeases::Attempt& attempt) -> Task<Result<ContentVersion>> {
      SnapshotPointer snapshot;
      CO_RETURN_IF_ERROR(co_await attempt.ReadBytes({0, 1}, snapshot));
      co_return GetContentVersion(*snapshot->value.FindInode());
    };
    EXPECT_TRUE(co_await leases_.ReadUnderLease(file_id, read_pages, std::move(wait_for_turn)));
    cached_file_ids.insert(file_id);
  }

  std::set<FileId> cached_file_ids;
  Duration drop_duration{};
  Duration reported_drop_duration{};

 private:
  bool IsOpen(FileId /*file_id*/) override { return true; }
  bool SetDeadline(FileId /*file_id*/, TimePoint /*deadline*/) override { return true; }
  Task<bool> Invalidate(FileId file_id) override {
    co_await scheduler_.Sleep(drop_duration);
    cached_file_ids.erase(file_id);
    co_return true;
  }
  Duration EstimateDropDuration() override { return reported_drop_duration; }

  Scheduler& scheduler_;
  PageLeases leases_;
};

class InvalidationRun : public DirectedRun {
 public:
  static constexpr size_t kMaxLeaseCount = 8;

  // Returns true if the holder still has the page when another client's write returns.
  bool HasPageAfterWrite(bool is_holder_cut_off, std::optional<SafetyRule> disabled_rule) {
    DisabledRule hooks;
    hooks.rule = disabled_rule;
    cache_.drop_duration = 3s;
    if (is_holder_cut_off) cache_.reported_drop_duration = cache_.drop_duration;
    bool has_page = false;
    const auto scenario = [&]() -> Task<> {
      const FileId file_id = co_await PublishFile("file");
      co_await cache_.ReadPage(file_id);
      for (size_t index = 0; index < kReplicaCount && is_holder_cut_off; ++index)
        cluster_.fabric.Block(mount_.host, GetServer(index).host);
      co_await WriteBytes(file_id, 0, "y");
      has_page = cache_.cached_file_ids.contains(file_id);
    };
    EXPECT_TRUE(simulation_.Run(scenario(), 1h));
    return has_page;
  }

 protected:
  Task<FileId> PublishFile(std::string name) {
    co_return co_await Execute({.type = kPublish, .location = {kRootId, name}, .bytes = "x"});
  }

  Task<> WriteBytes(FileId file_id, uint64_t offset, std::string bytes) {
    EXPECT_TRUE(co_await Write(client_.GetSession(), {}, file_id, offset, Buffer::Adopt(std::move(bytes))));
  }

  SimulatedClient& mount_ = cluster_.AddClient("mount");
  SlowPageCache cache_{mount_.GetSession(), kMaxLeaseCount};
};

TEST(PageInvalidationRuleTest, WriteWaitsForAnInvalidationThatIsSlowerThanALease) {
  EXPECT_FALSE(InvalidationRun().HasPageAfterWrite(false, std::nullopt));
  EXPECT_TRUE(InvalidationRun().HasPageAfterWrite(false, SafetyRule::kInvalidationExtendsPageLease));
}

TEST(PageInvalidationRuleTest, WriteWaitsForTheDropDurationOfASilentHolder) {
  EXPECT_FALSE(InvalidationRun().HasPageAfterWrite(true, std::nullopt));
  EXPECT_TRUE(InvalidationRun().HasPageAfterWrite(true, SafetyRule::kChangeWaitsForPageDrop));
}

class PageInvalidationTest : public testing::Test, public InvalidationRun {};

TEST_F(PageInvalidationTest, LeaseWithTheOldestReadEndsAtTheLimit) {
  cache_.drop_duration = 100ms;
  const auto scenario = [&]() -> Task<> {
    std::vector<FileId> file_ids;
    while (file_ids.size() < 4 * kMaxLeaseCount)
      file_ids.push_back(co_await PublishFile(std::to_string(file_ids.size())));
    for (const FileId file_id : file_ids) {
      co_await cache_.ReadPage(file_id);
      co_await cache_.ReadPage(file_ids.front());
      EXPECT_LE(cache_.cached_file_ids.size(), kMaxLeaseCount + 2);
    }
    co_await Sleep(5s);
    std::set<FileId> expected_ids(file_ids.end() - (kMaxLeaseCount - 1), file_ids.end());
    expected_ids.insert(file_ids.front());
    EXPECT_EQ(cache_.cached_file_ids, expected_ids);
  };
  EXPECT_TRUE(simulation_.Run(scenario(), 1h));
}

TEST_F(PageInvalidationTest, ReadThatWaitsForItsTurnDelaysNoWrite) {
  const auto scenario = [&]() -> Task<> {
    const FileId file_id = co_await PublishFile("file");
    co_await cache_.ReadPage(file_id);
    const auto wait_for_turn = [&]() -> Task<Result<PageLeases::Turn>> {
      co_await mount_.host.Sleep(5s);
      co_return std::make_shared<char>();
    };
    TaskGroup reads(mount_.host);
    reads.Spawn(cache_.ReadPage(file_id, wait_for_turn));
    const TimePoint start_time = client_.host.GetTime();
    co_await WriteBytes(file_id, 0, "y");
    EXPECT_LT(client_.host.GetTime() - start_time, 100ms);
    EXPECT_TRUE(cache_.cached_file_ids.empty());
    co_await Sleep(6s);
    EXPECT_TRUE(cache_.cached_file_ids.contains(file_id));
  };
  EXPECT_TRUE(simulation_.Run(scenario(), 1h));
}

TEST_F(PageInvalidationTest, WriteVersionChangesOnlyWithTheBytes) {
  const auto scenario = [&]() -> Task<> {
    Session& session = client_.GetSession();
    const FileId file_id = co_await PublishFile("file");
    co_await WriteBytes(file_id, 0, std::string(256 << 10, 'a'));
    co_await WriteBytes(file_id, 0, std::string(200 << 10, 'b'));
    const InodePointer written = (co_await ReadInode(session, file_id)).value();
    co_await Sleep(5s);
    EXPECT_TRUE(co_await SetAttributes(session, {}, file_id, {.mode = 0600}));
    const InodePointer repacked = (co_await ReadInode(session, file_id)).value();
    EXPECT_NE(GetContentVersion(*repacked), GetContentVersion(*written));
    EXPECT_TRUE(HasSameBytes(*repacked, *written));
    ContentVersion version = GetWriteVersion(*repacked);
    for (uint64_t index = 0; index < 60; ++index) {
      co_await WriteBytes(file_id, 2 * index, "c");
      const ContentVersion new_version = GetWriteVersion(*(co_await ReadInode(session, file_id)).value());
      EXPECT_GT(new_version, version);
      version = new_version;
      co_await Sleep(100ms);
      EXPECT_EQ(GetWriteVersion(*(co_await ReadInode(session, file_id)).value()), version);
    }
    EXPECT_GT((co_await ReadInode(session, file_id)).value()->extent_map.generation, 0);
  };
  EXPECT_TRUE(simulation_.Run(scenario(), 1h));
}

TEST_F(PageInvalidationTest, CachedChunksOutlastAppendsAndNewAttributes) {
  size_t fetch_count = 0;
  const auto read_bytes = [&](FileId file_id) -> Task<std::string> {
    co_return std::string((co_await Read(mount_.GetSession(), file_id, 0, 2)).value().GetView());
  };
  const auto scenario = [&]() -> Task<> {
    constexpr uint64_t kFileBytes = 512 << 10;
    const FileId file_id = co_await PublishFile("file");
    co_await WriteBytes(file_id, 0, std::string(kFileBytes, 'a'));
    EXPECT_EQ(co_await read_bytes(file_id), "aa");
    co_await Sleep(2s);
    cluster_.fabric.observe_request = [&](const Buffer& message) {
      const Result<RequestEnvelope> envelope = DecodeRequest(message);
      fetch_count += envelope && std::holds_alternative<ReadBlobsRequest>(envelope->request) ? 1 : 0;
    };
    EXPECT_TRUE(co_await SetAttributes(client_.GetSession(), {}, file_id, {.mode = 0600}));
    co_await WriteBytes(file_id, kFileBytes, "tail");
    fetch_count = 0;
    EXPECT_EQ(co_await read_bytes(file_id), "aa");
    EXPECT_EQ(fetch_count, 0);
    co_await WriteBytes(file_id, 1, "b");
    EXPECT_EQ(co_await read_bytes(file_id), "ab");
    cluster_.fabric.observe_request = nullptr;
  };
  EXPECT_TRUE(simulation_.Run(scenario(), 1h));
}

}  // namespace
}  // namespace mendfs::simulation_page_invalidation_test
