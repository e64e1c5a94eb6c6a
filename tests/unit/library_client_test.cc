// The public library and the publish benchmark, against real servers that run on a thread of the test.
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/stat.h>

#include <future>
#include <thread>

#include "config/config.h"
#include "mendfs/blocking_client.h"
#include "tools/bench/publish_benchmark.h"
#include "tools/workload/frame_content.h"
#include "unit/thread_cluster.h"

namespace mendfs::library_client_test {
namespace {

template <typename T>
int GetErrorCode(const Result<T>& result) {
  return result ? 0 : result.error().code;
}

class LibraryTest : public testing::Test {
 public:
  Client ConnectAsynchronous(std::chrono::milliseconds shutdown_timeout = 60s) const {
    return Client::Connect(cluster.GetConfigPath(), {UserIdentity{}, shutdown_timeout}).value();
  }

  ThreadCluster cluster;
  const BlockingClient client = BlockingClient::Connect(cluster.GetConfigPath(), {UserIdentity{}}).value();
};

TEST_F(LibraryTest, AppliesOpenFlags) {
  EXPECT_EQ(GetErrorCode(client.Open("/a")), ENOENT);
  const FileHandle file = client.Create("/a").value();
  ASSERT_TRUE(client.Write(file, 2, "cd"));
  EXPECT_EQ(GetErrorCode(client.Create("/a")), EEXIST);
  const FileHandle appender = client.Open("/a", O_WRONLY | O_CREAT | O_APPEND).value();
  ASSERT_TRUE(client.Write(appender, 0, "e"));
  EXPECT_EQ(client.Append(file, "f").value(), 5);
  EXPECT_EQ(client.ReadFile("/a").value(), std::string("\0\0cdef", 6));
  EXPECT_EQ(GetErrorCode(client.Read(appender, 0, 1)), EBADF);
  EXPECT_EQ(GetErrorCode(client.Write(client.Open("/a").value(), 0, "x")), EBADF);
  EXPECT_EQ(client.Truncate("/a", 3).value().size, 3);
  EXPECT_EQ(client.Stat(client.Open("/a", O_RDWR | O_TRUNC).value()).value().size, 0);
  EXPECT_EQ(GetErrorCode(client.Open("/a", O_RDONLY | O_TRUNC)), EINVAL);
  EXPECT_EQ(GetErrorCode(client.Open("/a", O_DIRECTORY)), ENOTDIR);
  EXPECT_EQ(GetErrorCode(client.Open("/", O_WRONLY)), EISDIR);
  EXPECT_EQ(GetErrorCode(client.Write(file, UINT64_MAX, "x")), EFBIG);
  EXPECT_EQ(GetErrorCode(client.CreateSession().Stat(file)), EBADF);
  ASSERT_TRUE(client.Close(file));
  EXPECT_EQ(GetErrorCode(client.Close(file)), EBADF);
  EXPECT_EQ(GetErrorCode(client.Stat(FileHandle{})), EBADF);
}

TEST_F(LibraryTest, SplitsLargeCallsAndKeepsAReplacedFileReadable) {
  const std::string content = bench::MakeFrameContent(1, "", 5 * kMaxAtomicBytes + 17);
  const FileHandle file = client.Create("/a").value();
  ASSERT_TRUE(client.Write(file, 0, content));
  EXPECT_EQ(client.Append(file, content).value(), content.size());
  ASSERT_TRUE(client.PublishFile("/a", "new"));
  EXPECT_TRUE(client.Read(file, 3, SIZE_MAX).value() == content.substr(3) + content);
  EXPECT_TRUE(client.Read(file, 0, 2 * kMaxAtomicBytes).value() == content.substr(0, 2 * kMaxAtomicBytes));
  EXPECT_EQ(client.ReadFile("/a").value(), "new");
}

TEST_F(LibraryTest, LocksRangesUntilTheHandleIsClosed) {
  const BlockingClient other = client.CreateSession();
  const FileHandle file = client.Create("/a").value();
  std::optional<FileHandle> other_file = other.Open("/a", O_RDWR).value();
  ASSERT_TRUE(client.SetLock(file, LockMode::kExclusive, {.length = 10}));
  ASSERT_TRUE(other.SetLock(*other_file, LockMode::kExclusive, {.offset = 10, .is_blocking = false}));
  EXPECT_EQ(GetErrorCode(other.SetLock(*other_file, LockMode::kShared, {.is_blocking = false})), EAGAIN);
  EXPECT_EQ(GetErrorCode(client.SetLock(file, LockMode::kShared, {.offset = UINT64_MAX})), EOVERFLOW);
  EXPECT_EQ(GetErrorCode(client.SetLock(client.Open("/a").value(), LockMode::kExclusive)), EBADF);
  ASSERT_TRUE(client.Close(file));
  ASSERT_TRUE(other.SetLock(*other_file, LockMode::kShared, {.is_blocking = false}));
  other_file.reset();
  EXPECT_TRUE(client.SetLock(client.Open("/a", O_RDWR).value(), LockMode::kExclusive));
}

TEST_F(LibraryTest, ManagesNamesAndLinks) {
  ASSERT_TRUE(client.MakeDirectory("/d/", 0755, 2));
  ASSERT_TRUE(client.CreateSymlink("d/target", "/link"));
  ASSERT_TRUE(client.Open("/link", O_WRONLY | O_CREAT));
  EXPECT_EQ(client.ReadSymlink("/link").value(), "d/target");
  EXPECT_TRUE(S_ISREG(client.Stat("/link").value().mode));
  EXPECT_TRUE(S_ISLNK(client.Stat("/link", SymlinkMode::kNoFollow).value().mode));
  EXPECT_EQ(GetErrorCode(client.Open("/link", O_NOFOLLOW)), ELOOP);
  EXPECT_EQ(client.CreateHardLink("/d/target", "/d/second").value().link_count, 2);
  EXPECT_EQ(GetErrorCode(client.Rename("/link", "/d/second", RenameMode::kNoReplace)), EEXIST);
  ASSERT_TRUE(client.Rename("/d/second", "/d/third"));
  EXPECT_THAT(client.ReadDirectory("/d/").value(),
              testing::UnorderedElementsAre(testing::Field(&DirectoryEntry::name, "target"),
                                            testing::Field(&DirectoryEntry::name, "third")));
  EXPECT_EQ(GetErrorCode(client.RemoveDirectory("/d")), ENOTEMPTY);
  ASSERT_TRUE(client.Unlink("/d/target"));
  ASSERT_TRUE(client.Unlink("/d/third"));
  EXPECT_TRUE(client.RemoveDirectory("/d/"));
}

TEST_F(LibraryTest, NeverTakesAPathWithATrailingSlashForAFile) {
  ASSERT_TRUE(client.PublishFile("/a", "content"));
  EXPECT_EQ(GetErrorCode(client.Stat("/a/")), ENOTDIR);
  EXPECT_EQ(GetErrorCode(client.Open("/a/", O_RDWR | O_TRUNC)), ENOTDIR);
  EXPECT_EQ(GetErrorCode(client.Unlink("/a/")), ENOTDIR);
  EXPECT_EQ(GetErrorCode(client.Rename("/a", "/b/")), ENOTDIR);
  EXPECT_EQ(GetErrorCode(client.Create("/b/")), EISDIR);
  EXPECT_EQ(GetErrorCode(client.PublishFile("/b/", "content")), EISDIR);
  EXPECT_EQ(client.ReadFile("/a").value(), "content");
  ASSERT_TRUE(client.MakeDirectory("/d"));
  EXPECT_TRUE(client.Rename("/d/", "/e/"));
}

TEST_F(LibraryTest, ChecksPermissionsOfTheGivenIdentity) {
  ASSERT_TRUE(client.PublishFile("/a", "content", {.permissions = 0640}));
  ASSERT_TRUE(client.SetAttributes("/a", {.group_id = 30}));
  const BlockingClient member = client.CreateSession({UserIdentity{10, 20, {30}}});
  EXPECT_EQ(member.ReadFile("/a").value(), "content");
  EXPECT_EQ(GetErrorCode(member.Open("/a", O_WRONLY)), EACCES);
  EXPECT_EQ(GetErrorCode(client.CreateSession({UserIdentity{10, 20}}).ReadFile("/a")), EACCES);
}

TEST_F(LibraryTest, RacingCreatorsOpenTheSameFile) {
  constexpr size_t kThreadCount = 8;
  std::vector<std::jthread> threads(kThreadCount);
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      const BlockingClient session = client.CreateSession({UserIdentity{}});
      EXPECT_TRUE(session.Append(session.Open("/log", O_WRONLY | O_CREAT).value(), "x"));
    });
  }
  threads.clear();
  EXPECT_EQ(client.ReadFile("/log").value(), std::string(kThreadCount, 'x'));
}

TEST_F(LibraryTest, PublishesFromAStreamOnAnotherThread) {
  const std::string content = bench::MakeFrameContent(1, "", 7 * kMaxAtomicBytes);
  size_t offset = 0;
  std::vector<std::jthread> producers;
  const ByteSource source = [&](Callback<std::string> deliver) {
    std::string piece = content.substr(offset, 1'500'000);
    offset += piece.size();
    producers.emplace_back(std::move(deliver), std::move(piece));
  };
  EXPECT_EQ(client.PublishFile("/a", source).value().size, content.size());
  const ByteSource failing_source = [](const Callback<std::string>& deliver) { deliver(MakeError(EPIPE)); };
  EXPECT_EQ(GetErrorCode(client.PublishFile("/a", failing_source)), EPIPE);
  EXPECT_TRUE(client.ReadFile("/a").value() == content);
}

TEST_F(LibraryTest, JoinsSmallPiecesOfAStreamInOrder) {
  const std::string content = bench::MakeFrameContent(1, "", 7 * kMaxAtomicBytes);
  size_t offset = 0;
  size_t piece_count = 0;
  size_t end_count = 0;
  const ByteSource source = [&](const Callback<std::string>& deliver) {
    std::string piece = content.substr(offset, ++piece_count % 2000 == 0 ? 100'000 : 1000);
    offset += piece.size();
    end_count += piece.empty() ? 1 : 0;
    deliver(std::move(piece));
  };
  EXPECT_EQ(client.PublishFile("/a", source).value().size, content.size());
  EXPECT_EQ(end_count, 1);
  EXPECT_TRUE(client.ReadFile("/a").value() == content);
}

TEST_F(LibraryTest, ChainsCallbacksWithoutNestingAndRefusesToBlockInThem) {
  std::promise<int> blocking_error;
  int remaining_count = 200'000;
  Callback<> callback;
  const Client asynchronous = ConnectAsynchronous();
  callback = [&](const Result<>&) {
    if (--remaining_count == 0) {
      blocking_error.set_value(GetErrorCode(asynchronous.Stat("/").Wait()));
    } else {
      asynchronous.Close({}).Start(callback);
    }
  };
  asynchronous.Close({}).Start(callback);
  EXPECT_EQ(blocking_error.get_future().get(), EDEADLK);
}

TEST_F(LibraryTest, DestructionCompletesOutstandingOperations) {
  int success_count = 0;
  {
    const Client asynchronous = ConnectAsynchronous();
    for (int index = 0; index < 20; ++index) {
      asynchronous.PublishFile(fmt::format("/{}", index), "content")
          .Start([&](const Result<Attributes>& result) { success_count += result ? 1 : 0; });
    }
  }
  EXPECT_EQ(success_count, 20);
  EXPECT_EQ(client.ReadDirectory("/").value().size(), 20);
}

TEST_F(LibraryTest, DestructionCancelsAfterTheTimeoutAndHandlesOutliveTheClient) {
  std::optional<Client> asynchronous(ConnectAsynchronous(10ms));
  const FileHandle file = asynchronous->Create("/a").Wait().value();
  Operation<Attributes> unstarted = asynchronous->Stat(file);
  std::promise<Callback<std::string>> late_delivery;
  int error_code = 0;
  asynchronous
      ->PublishFile("/b", [&](Callback<std::string> deliver) { late_delivery.set_value(std::move(deliver)); })
      .Start([&](const Result<Attributes>& result) { error_code = GetErrorCode(result); });
  const Callback<std::string> deliver = late_delivery.get_future().get();
  asynchronous.reset();
  EXPECT_EQ(error_code, ECANCELED);
  deliver("late");
  EXPECT_EQ(GetErrorCode(std::move(unstarted).Wait()), ECANCELED);
  EXPECT_EQ(GetErrorCode(client.Stat("/b")), ENOENT);
}

TEST_F(LibraryTest, BenchmarkPublishesAndVerifiesInEveryMode) {
  ASSERT_TRUE(client.SetAttributes("/", {.mode = 0777}));
  const PublishBenchmarkOptions base{.config_path = cluster.GetConfigPath(),
                                     .client_count = 4,
                                     .frame_count = 100,
                                     .thread_count = 2,
                                     .directory_count = 1,
                                     .raced_share = 0,
                                     .verified_share = 1};
  std::vector<PublishBenchmarkOptions> modes(5, base);
  modes[1].uses_publish_file = true;
  modes[1].session_count = 3;
  modes[2].rate_per_second = 500;
  modes[2].set_index = 1;
  modes[3].raced_share = 1;
  modes[4].unlinks_frames = true;
  for (const PublishBenchmarkOptions& options : modes) {
    const PublishBenchmarkResult result = RunPublishBenchmark(options).value();
    EXPECT_EQ(result.error_count, 0) << result.first_error;
    EXPECT_EQ(result.publish_count, 100);
    EXPECT_EQ(result.verified_during_count, 100);
    const size_t name_count = client.ReadDirectory(result.directory + "/shot0").value().size();
    EXPECT_EQ(name_count, options.raced_share > 0 ? 4 : result.verified_after_count);
    EXPECT_EQ(result.verified_after_count < 100, options.unlinks_frames);
  }
  modes[0].set_index = ThreadCluster::kSetCount;
  EXPECT_EQ(GetErrorCode(RunPublishBenchmark(modes[0])), EINVAL);
}

}  // namespace
}  // namespace mendfs::library_client_test
