// The file in /dev/shm, when root and the owner of a store use it in turn.
#include <gtest/gtest.h>
#include <sys/fsuid.h>
#include <unistd.h>

#include <fstream>
#include <random>

#include "server/disk/volatile_counter.h"
#include "volatile_counter_cleanup.h"

namespace mendfs::disk_volatile_counter_test {
namespace {

constexpr uid_t kServiceUserId = 65534;

TEST(VolatileCounterTest, FileOfRootDoesNotBlockTheOwnerOfTheStore) {
  if (geteuid() != 0) GTEST_SKIP() << "chown needs root";
  const uint64_t id = std::random_device()();
  const std::string reference_path = fmt::format("/dev/shm/volatile-counter-test-{}", id);
  std::ofstream(reference_path).flush();
  const auto open_counter = [&](uid_t user_id, uint64_t counter_id) {
    setfsuid(user_id);
    Result<VolatileCounter> counter = VolatileCounter::Open(counter_id, reference_path, /*may_create=*/true);
    setfsuid(0);
    return counter;
  };
  EXPECT_TRUE(open_counter(0, id));
  EXPECT_TRUE(HasErrorCode(open_counter(kServiceUserId, id + 1), EPERM));
  EXPECT_FALSE(open_counter(0, id + 1)) << "another user has created the file";
  EXPECT_EQ(chown(reference_path.c_str(), kServiceUserId, kServiceUserId), 0);
  EXPECT_TRUE(open_counter(kServiceUserId, id));
  EXPECT_TRUE(open_counter(0, id + 2));
  EXPECT_TRUE(open_counter(kServiceUserId, id + 2));
  std::filesystem::remove(reference_path);
  DeleteVolatileCounters(reference_path);
}

}  // namespace
}  // namespace mendfs::disk_volatile_counter_test
