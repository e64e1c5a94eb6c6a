// A set returns to an older state, while the other sets keep what was derived from the newer one.
#include <gmock/gmock.h>

#include "admin/repair_tree.h"
#include "client/operations.h"
#include "unit/simulation_fixture.h"

namespace mendfs {
namespace {

using testing::Contains;
using testing::HasSubstr;

class RolledBackSetTest : public testing::Test, public DirectedRun {
 protected:
  RolledBackSetTest() : DirectedRun({.set_count = 2}) {}

  void Run(Task<> scenario) {
    const auto run = [&]() -> Task<> {
      EXPECT_TRUE(co_await WaitForHeal(session_));
      co_await scenario;
    };
    EXPECT_TRUE(simulation_.Run(run(), 1h));
  }

  static Task<Result<Attributes>> Publish(Session& session, std::string name, std::string content) {
    const ContentSource read_content = [&]() -> Task<Result<Buffer>> {
      co_return Buffer::Copy(std::exchange(content, {}));
    };
    co_return co_await PublishFile(session, {}, {kRootId, name}, 0644, RenameMode::kReplace, read_content);
  }

  Task<std::string> ReadFile(std::string name) {
    const Result<Attributes> file = co_await LookUp(session_, {}, {kRootId, name});
    if (!file) co_return FormatError(file.error());
    co_return std::string((co_await Read(session_, file->file_id, 0, 100)).value_or(Buffer()).GetView());
  }

  Task<std::vector<std::string>> Repair() {
    std::vector<std::string> problems;
    const auto report_problem = [&](const std::string& path, std::string_view problem) {
      problems.push_back(fmt::format("{}: {}", path, problem));
    };
    EXPECT_TRUE(co_await RepairTree(session_, {.report_problem = report_problem}));
    co_return problems;
  }

  // Each client reserves a block of ids from a random allocator, and all files get one slot.
  Task<> PublishOldFilesAndResetAllocators() {
    for (int index = 0; index < kFileCount; ++index) {
      Session& session = cluster_.AddClient("old").GetSession();
      EXPECT_TRUE(co_await Publish(session, "frame", "old"));
      EXPECT_TRUE(co_await Rename(session, {}, {kRootId, "frame"}, {kRootId, std::to_string(index)},
                                  RenameMode::kReplace));
    }
    for (Slot slot = 0; slot < kAllocatorCount; ++slot) {
      EXPECT_TRUE(
          co_await session_.proposer.Update(MakeAllocatorKey(slot), [](Proposal& proposal) -> Result<> {
            proposal.Modify().content = Counter{};
            return {};
          }));
    }
    co_await Sleep(5s);
  }

  Task<> ExpectOldFiles() {
    for (int index = 0; index < kFileCount; ++index)
      EXPECT_EQ(co_await ReadFile(std::to_string(index)), "old");
  }

  static constexpr int kFileCount = 40;
  Session& session_ = client_.GetSession();
};

TEST_F(RolledBackSetTest, CreationDoesNotReplaceAnInode) {
  const auto scenario = [&]() -> Task<> {
    co_await PublishOldFilesAndResetAllocators();
    std::array<int, 2> refusal_counts{};
    for (int index = 0; index < 2 * kFileCount; ++index) {
      Session& session = cluster_.AddClient("new").GetSession();
      Result<Attributes> file = MakeError(ENOENT);
      if (index % 2 == 0) {
        file = co_await Publish(session, "frame", "new");
      } else {
        file = co_await Create(session, {}, {kRootId, "frame"}, {.mode = S_IFREG | 0644});
        // The last write follows the settling of the creation.
        for (const Duration pause : {0s, 5s}) {
          co_await Sleep(pause);
          const FileId file_id = file ? file->file_id : 0;
          if (HasErrorCode(co_await Write(session, {}, file_id, 0, Buffer::Copy("new")), kReusedIdCode))
            ++refusal_counts[1];
        }
      }
      if (HasErrorCode(file, kReusedIdCode)) ++refusal_counts[0];
      EXPECT_NE(co_await ReadFile("frame"), "old");
      std::ignore = co_await Unlink(session, {}, {kRootId, "frame"});
    }
    EXPECT_THAT(refusal_counts, testing::Each(testing::Gt(0)));
    co_await ExpectOldFiles();
  };
  Run(scenario());
}

TEST_F(RolledBackSetTest, RepairRaisesTheAllocators) {
  const auto scenario = [&]() -> Task<> {
    co_await PublishOldFilesAndResetAllocators();
    EXPECT_THAT(co_await Repair(), Contains(HasSubstr("below a number that is in use")));
    for (int index = 0; index < kFileCount; ++index)
      EXPECT_TRUE(co_await Publish(cluster_.AddClient("new").GetSession(), "frame", "new"));
    co_await ExpectOldFiles();
  };
  Run(scenario());
}

TEST_F(RolledBackSetTest, RepairKeepsTheFinalNameAlthoughTheRevivedOneIsStampedAgain) {
  const auto scenario = [&]() -> Task<> {
    const Key key = MakeEntryKey(kRootId, "temporary");
    EXPECT_TRUE(co_await Publish(session_, "temporary", "frame"));
    const Entry unsettled_entry = (co_await session_.reader.Read(key)).value()->value.GetEntry();
    EXPECT_FALSE(unsettled_entry.receipts.empty());
    EXPECT_TRUE(
        co_await Rename(session_, {}, {kRootId, "temporary"}, {kRootId, "final"}, RenameMode::kReplace));
    for (int index = 0; index < 400; ++index)
      EXPECT_TRUE(co_await Publish(session_, std::to_string(index), "x"));
    co_await Sleep(5s);
    EXPECT_TRUE(co_await session_.proposer.Update(key, [&](Proposal& proposal) -> Result<> {
      proposal.Modify().content = unsettled_entry;
      return {};
    }));
    co_await Sleep(20s);
    EXPECT_GT((co_await session_.reader.Read(key)).value()->value.GetEntry().change_clock,
              unsettled_entry.change_clock);
    EXPECT_THAT(co_await Repair(), Contains("/temporary: a lost rename left this name besides /final"));
    EXPECT_EQ(co_await ReadFile("final"), "frame");
  };
  Run(scenario());
}

}  // namespace
}  // namespace mendfs
