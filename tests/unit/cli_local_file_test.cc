// A name from a listing cannot leave its local directory or alias another entry.
#include <fcntl.h>
#include <gtest/gtest.h>

#include <cstdlib>

#include "tools/cli/local_file.h"

namespace mendfs::cli_local_file_test {
namespace {

TEST(LocalFileTest, RefusesNamesThatAreNotOneComponent) {
  std::string path = testing::TempDir() + "mendfs-local-XXXXXX";
  ASSERT_NE(mkdtemp(path.data()), nullptr);
  const LocalFile parent = LocalFile::OpenArgument(path, O_PATH).value();
  const LocalFile directory = parent.MakeDirectory("shot", S_IRWXU).value();
  for (const std::string& name : std::vector<std::string>{"", "..", "../frame", {"frame\0x", 7}}) {
    EXPECT_TRUE(HasErrorCode(directory.FindEntry(name), EINVAL));
    EXPECT_TRUE(HasErrorCode(directory.OpenEntry(name, O_WRONLY | O_CREAT, S_IRWXU), EINVAL));
    EXPECT_TRUE(HasErrorCode(directory.MakeDirectory(name, S_IRWXU), EINVAL));
  }
  EXPECT_EQ(std::filesystem::remove_all(path), 2);
}

}  // namespace
}  // namespace mendfs::cli_local_file_test
