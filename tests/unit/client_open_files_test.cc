// The limit of a client's open files.
#include <gtest/gtest.h>

#include <vector>

#include "client/operations.h"
#include "unit/known_issues.h"
#include "unit/simulation_fixture.h"

namespace mendfs::client_open_files_test {
namespace {

class OpenFileLimitTest : public testing::Test, public DirectedRun {};

TEST_F(OpenFileLimitTest, SpecialFilesDoNotCount) {
  OpenFiles& open_files = client_.GetSession().open_files;
  std::vector<std::shared_ptr<void>> special_handles;
  std::vector<std::shared_ptr<void>> handles;
  uint64_t serial_number = 0;
  const auto make_file_id = [&] { return MakeFileId(++serial_number, 1, 0); };
  while (special_handles.size() < kMaxOpenFileCount)
    special_handles.push_back(open_files.AddSpecialFile(make_file_id()));
  EXPECT_NE(special_handles.front(), nullptr);
  EXPECT_EQ(special_handles.back(), nullptr);
  while (open_files.CheckLimit()) handles.push_back(open_files.Add(make_file_id(), ReportMode::kDeferred));
  EXPECT_EQ(handles.size(), kMaxOpenFileCount);

  special_handles.clear();
  EXPECT_TRUE(HasErrorCode(open_files.CheckLimit(), ENFILE));
  EXPECT_NE(open_files.AddSpecialFile(make_file_id()), nullptr);
}

TEST_F(OpenFileLimitTest, KnownIssueUnlinkedFifoIsKeptBeyondTheSpecialFileLimit) {
  const auto scenario = [&]() -> Task<> {
    Session& session = client_.GetSession();
    EXPECT_TRUE(co_await WaitForHeal(session));
    std::vector<std::shared_ptr<void>> handles;
    std::vector<FileId> file_ids;
    for (const char* name : {"within", "beyond"}) {
      const Location location{kRootId, name};
      file_ids.push_back((co_await Create(session, {}, location, {.mode = S_IFIFO})).value().file_id);
      // Each handle counts towards the limit, like that of another cached file.
      do {
        handles.push_back(session.open_files.AddSpecialFile(file_ids.back()));
      } while (handles.back() != nullptr && handles.size() < kMaxOpenFileCount);
      EXPECT_TRUE(co_await Unlink(session, {}, location));
    }
    co_await Sleep(1min);
    EXPECT_TRUE(co_await GetAttributes(session, file_ids.front()));
    ExpectBrokenPromise(bool{co_await GetAttributes(session, file_ids.back())}, "ESTALE for an open FIFO");
  };
  EXPECT_TRUE(simulation_.Run(scenario(), 1h));
}

}  // namespace
}  // namespace mendfs::client_open_files_test
