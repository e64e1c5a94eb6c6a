// The limit of a client's open files.
#include <gtest/gtest.h>

#include <vector>

#include "unit/simulation_fixture.h"

namespace mendfs {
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

}  // namespace
}  // namespace mendfs
