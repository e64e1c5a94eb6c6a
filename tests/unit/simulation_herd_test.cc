// All tasks of a job create the same names. The cost for each must not depend on their number.
#include <set>

#include "rpc/call.h"
#include "unit/simulation_herd_fixture.h"

namespace mendfs::simulation_herd_test {
namespace {

constexpr size_t kClientCount = 500;
const NewFile kDirectory{.mode = S_IFDIR | ACCESSPERMS, .shard_count = 64};

class CreationHerdTest : public HerdTest {
 protected:
  // The calls of a mount for mkdir with exist_ok.
  Task<FileId> EnsureDirectory(Session& session, Location location) {
    Result<Attributes> directory = co_await LookUp(session, root_, location, LookupPurpose::kCreate);
    if (HasErrorCode(directory, ENOENT)) {
      directory = co_await Create(session, root_, location, kDirectory);
      created_count_ += directory ? 1 : 0;
    }
    if (HasErrorCode(directory, EEXIST)) directory = co_await LookUp(session, root_, location);
    EXPECT_TRUE(directory) << FormatError(directory.error());
    co_return directory.value_or(Attributes{}).file_id;
  }

  Task<> StartTask(Session& session, std::string name) {
    FileId directory_id = kRootId;
    for (const char* level : {"job", "shot", "frames"})
      directory_id = co_await EnsureDirectory(session, {directory_id, level});
    const Location source{directory_id, name + ".tmp"};
    const Result<Attributes> file = co_await Create(session, root_, source, {.mode = S_IFREG});
    EXPECT_TRUE(file && file_ids_.insert(file->file_id).second);
    if (file) EXPECT_TRUE(co_await Write(session, root_, file->file_id, 0, Buffer::Copy("frame")));
    EXPECT_TRUE(co_await Rename(session, root_, source, {directory_id, name}, RenameMode::kReplace));
  }

  size_t created_count_ = 0;
  std::set<FileId> file_ids_;
};

TEST_F(CreationHerdTest, AllCreateOneOutputDirectory) {
  const auto scenario = [&]() -> Task<> {
    AddClients(kClientCount);
    const HerdCost cost = co_await RunHerd("new", [&](Session& session, size_t index) {
      return StartTask(session, fmt::format("first{}", index));
    });
    EXPECT_EQ(created_count_, 3);
    co_await Sleep(5s);
    co_await RunHerd("existing", [&](Session& session, size_t index) {
      return StartTask(session, fmt::format("second{}", index));
    });
    EXPECT_LT(cost.duration / kRoundTrip, 150);
    EXPECT_LT(cost.request_count, 80);
  };
  RunScenario(scenario());
}

TEST_F(CreationHerdTest, AllOpenOneFileWithCreate) {
  const auto open_file = [&](Session& session, size_t /*client_index*/) -> Task<> {
    std::optional<Link> link;
    const Result<Attributes> file =
        co_await Create(session, root_, {kRootId, "log"}, {.mode = S_IFREG}, &link);
    created_count_ += file ? 1 : 0;
    const FileId file_id = file ? file->file_id : link.value_or(Link{}).file_id;
    file_ids_.insert(file_id);
    EXPECT_TRUE(co_await GetAttributes(session, file_id));
  };
  const auto scenario = [&]() -> Task<> {
    AddClients(kClientCount);
    const HerdCost cost = co_await RunHerd("open", open_file);
    EXPECT_EQ(created_count_, 1);
    EXPECT_EQ(file_ids_.size(), 1);
    EXPECT_LT(cost.duration / kRoundTrip, 75);
    EXPECT_LT(cost.request_count, 30);
  };
  RunScenario(scenario());
}

// A mount cannot tell whether a create will follow a lookup.
TEST_F(CreationHerdTest, MissesOfReadersSpreadOverAllReplicas) {
  constexpr int kNameCount = 100;
  const auto miss_names = [&](Session& session, size_t /*client_index*/) -> Task<> {
    for (int index = 0; index < kNameCount; ++index) {
      const Location location{kRootId, fmt::format("module{}.py", index)};
      EXPECT_TRUE(HasErrorCode(co_await LookUp(session, root_, location, LookupPurpose::kCreate), ENOENT));
    }
  };
  const auto scenario = [&]() -> Task<> {
    AddClients(100);
    EXPECT_LT((co_await RunHerd("misses", miss_names)).request_count, 2.2 * kNameCount);
    ReplicaSet& set = client_.GetSession().cluster.GetSetOfKey(MakeEntryKey(kRootId, "module50.py"));
    std::array<uint64_t, kReplicaCount> read_counts{};
    for (size_t index = 0; index < kReplicaCount; ++index)
      read_counts[index] = (co_await CallReplica(set, index, StatusRequest{})).value().counters.read_count;
    EXPECT_GT(std::ranges::min(read_counts), std::ranges::max(read_counts) / 2);
  };
  RunScenario(scenario());
}

TEST_F(CreationHerdTest, ABurstOfSmallReadsReportsNoClose) {
  constexpr int kFileCount = 20;
  const auto read_files = [&](Session& session, size_t /*client_index*/) -> Task<> {
    for (int index = 0; index < kFileCount; ++index) {
      const Location location{kRootId, fmt::format("module{}.py", index)};
      const FileId file_id =
          (co_await LookUp(session, root_, location, LookupPurpose::kCreate)).value().file_id;
      const std::shared_ptr<void> handle = session.KeepOpen(file_id);
      EXPECT_EQ((co_await Read(session, file_id, 0, 100)).value().GetView(), location.name);
    }
    co_await Sleep(2s);
  };
  const auto scenario = [&]() -> Task<> {
    for (int index = 0; index < kFileCount; ++index)
      co_await MakeFile({kRootId, fmt::format("module{}.py", index)}, fmt::format("module{}.py", index));
    co_await Sleep(5s);
    AddClients(100);
    // For each file, two reads each of its entry and its inode, three reports and one read of its blob.
    EXPECT_LT((co_await RunHerd("files", read_files)).request_count, 8.4 * kFileCount);
  };
  RunScenario(scenario());
}

// The creator dies before it has materialized the directory, or at any time while it does.
TEST_F(CreationHerdTest, ADeadCreatorCostsOneLockDuration) {
  const auto scenario = [&]() -> Task<> {
    AddClients(kClientCount);
    SimulatedClient& creator = cluster_.AddClient("creator");
    for (int step = 0; step < 6; ++step) {
      const Location location{kRootId, fmt::format("job{}", step)};
      const FileId file_id =
          (co_await Create(creator.GetSession(), root_, location, kDirectory)).value().file_id;
      if (step > 0) creator.tasks.Spawn(GetAttributes(creator.GetSession(), file_id));
      co_await Sleep(step * kRoundTrip / 2);
      creator.Restart(CrashType::kPowerLoss);
      const HerdCost cost =
          co_await RunHerd(location.name, [&](Session& session, size_t /*index*/) -> Task<> {
            EXPECT_EQ(co_await EnsureDirectory(session, location), file_id);
          });
      EXPECT_LT(cost.duration / 1ms, 100);
      EXPECT_LT(cost.request_count, 20);
    }
  };
  RunScenario(scenario());
}

}  // namespace
}  // namespace mendfs::simulation_herd_test
