// The library's paths: directories that change during a publish, and symbolic links to absent names.
#include <gtest/gtest.h>

#include <functional>

#include "mendfs/blocking_client.h"
#include "unit/thread_cluster.h"

namespace mendfs::library_paths_test {
namespace {

// The parameter is the size of the published file. A small one announces its link with its first accept.
class LibraryPathsTest : public testing::TestWithParam<size_t> {
 protected:
  LibraryPathsTest() {
    MENDFS_CHECK(owner_.MakeDirectory("/draft", 0777) && owner_.PublishFile("/draft/frame", "old"));
  }

  // Runs `change` after the content's only piece.
  Result<Attributes> PublishBeside(const std::function<bool()>& change) const {
    const BlockingClient renderer =
        BlockingClient::Connect(cluster_.GetConfigPath(), {UserIdentity{1000, 1000}}).value();
    bool is_first_piece = true;
    return renderer.PublishFile("/draft/frame", [&](const Callback<std::string>& deliver) {
      if (!is_first_piece) EXPECT_TRUE(change());
      deliver(std::string(std::exchange(is_first_piece, false) ? GetParam() : 0, 'x'));
    });
  }

  ThreadCluster cluster_;
  const BlockingClient owner_ = BlockingClient::Connect(cluster_.GetConfigPath(), {UserIdentity{}}).value();
};

TEST_P(LibraryPathsTest, PublishFailsInADirectoryThatBecameReadOnly) {
  EXPECT_TRUE(HasErrorCode(
      PublishBeside([&] { return owner_.SetAttributes("/draft", {.mode = 0555}).has_value(); }), EACCES));
  EXPECT_TRUE(owner_.ReadFile("/draft/frame") == "old");
}

TEST_P(LibraryPathsTest, PublishFailsInADirectoryThatWasRenamed) {
  EXPECT_TRUE(
      HasErrorCode(PublishBeside([&] { return owner_.Rename("/draft", "/approved").has_value(); }), ENOENT));
  EXPECT_TRUE(owner_.ReadFile("/approved/frame") == "old");
}

TEST_P(LibraryPathsTest, PublishUsesTheDirectoryThatReplacedTheFirst) {
  EXPECT_TRUE(PublishBeside(
      [&] { return owner_.Rename("/draft", "/approved") && owner_.MakeDirectory("/draft", 0777); }));
  EXPECT_TRUE(owner_.ReadFile("/approved/frame") == "old");
  EXPECT_TRUE(owner_.ReadFile("/draft/frame") == std::string(GetParam(), 'x'));
  EXPECT_EQ(owner_.Stat("/draft/frame").value().link_count, 1);
}

INSTANTIATE_TEST_SUITE_P(Sizes, LibraryPathsTest, testing::Values(4, size_t{6} * kMaxAtomicBytes));

TEST(LibrarySymlinkTest, OpenThroughADanglingLinkFailsAsOnAMount) {
  const ThreadCluster cluster;
  const BlockingClient client = BlockingClient::Connect(cluster.GetConfigPath(), {UserIdentity{}}).value();
  ASSERT_TRUE(client.PublishFile("/file", "content"));
  ASSERT_TRUE(client.CreateSymlink("absent/log", "/into_absent"));
  ASSERT_TRUE(client.CreateSymlink("absent/", "/absent_with_slash"));
  ASSERT_TRUE(client.CreateSymlink("file/", "/file_with_slash"));
  EXPECT_TRUE(HasErrorCode(client.Open("/into_absent", O_WRONLY | O_CREAT), ENOENT));
  EXPECT_TRUE(HasErrorCode(client.Open("/absent_with_slash", O_WRONLY | O_CREAT), EISDIR));
  EXPECT_TRUE(HasErrorCode(client.Open("/file_with_slash"), ENOTDIR));
  EXPECT_TRUE(HasErrorCode(client.Stat("/absent"), ENOENT));
}

}  // namespace
}  // namespace mendfs::library_paths_test
