// The rounds that leases, prefetching and readahead save, counted in simulated time, and their coherence.
#include <gtest/gtest.h>

#include <algorithm>
#include <string>

#include "client/lease_export.h"
#include "client/operations.h"
#include "rpc/call.h"
#include "support/simulated_cluster.h"

namespace mendfs::client_caching_test {
namespace {

// The simulated network takes between half of its delay and all of it.
constexpr Duration kDelay = 1ms;
constexpr Duration kRoundTrip = kDelay * 3 / 2;

class ClientCachingTest : public testing::Test {
 protected:
  void RunScenario(Task<Result<>> scenario) {
    const auto run = [&]() -> Task<> {
      const Result<> result = co_await scenario;
      EXPECT_TRUE(result) << FormatError(result.error());
    };
    ASSERT_TRUE(simulation_.Run(run(), 1h));
  }

  Task<Result<FileId>> CreateFile(std::string name, std::string content) {
    CO_ASSIGN_OR_RETURN(const Attributes file,
                        co_await Create(writer_, {}, {kRootId, name}, {.mode = S_IFREG}));
    for (size_t offset = 0; offset < content.size(); offset += kMaxAtomicBytes) {
      const Buffer bytes = Buffer::Copy(std::string_view(content).substr(offset, kMaxAtomicBytes));
      CO_RETURN_IF_ERROR(co_await Write(writer_, {}, file.file_id, offset, bytes));
    }
    co_return file.file_id;
  }

  // Lets the files become stable, and starts the count of rounds.
  Task<> WaitUntilStable() {
    co_await writer_.scheduler.Sleep(5s);
    start_time_ = reader_.scheduler.GetTime();
  }

  int64_t CountRounds() const { return (reader_.scheduler.GetTime() - start_time_) / kRoundTrip; }

  Simulation simulation_{1};
  SimulatedCluster cluster_{simulation_, {.network = {.delay = kDelay}}};
  SimulatedClient& reading_client_ = cluster_.AddClient("reader");
  Session& reader_ = reading_client_.GetSession();
  Session& writer_ = cluster_.AddClient("writer").GetSession();
  TimePoint start_time_;
};

TEST_F(ClientCachingTest, LookupsOfAnEarlierDirectoryDoNotMakeItsNameBusy) {
  LeaseExport leases(reader_, [](FileId) { return true; }, [] { return Duration(); });
  const auto scenario = [&]() -> Task<Result<>> {
    const Location location{kRootId, "shots"};
    CO_ASSIGN_OR_RETURN(const Attributes directory,
                        co_await Create(writer_, {}, location, {.mode = S_IFDIR}));
    co_await WaitUntilStable();
    CO_RETURN_IF_ERROR(co_await LookUp(reader_, {}, location));
    for (int count = 0; count < 100; ++count) leases.ExportDirectoryEntry(location, directory.file_id + 1, 1);
    EXPECT_EQ(leases.ExportDirectoryEntry(location, directory.file_id, 1), Duration::zero());
    for (int count = 0; count < 100; ++count) leases.ExportDirectoryEntry(location, directory.file_id, 1);
    EXPECT_GT(leases.ExportDirectoryEntry(location, directory.file_id, 1), Duration::zero());
    co_return {};
  };
  RunScenario(scenario());
}

TEST_F(ClientCachingTest, AbsentNameIsLeasedUntilItIsCreated) {
  const auto scenario = [&]() -> Task<Result<>> {
    co_await WaitUntilStable();
    for (int count = 0; count < 1000; ++count) {
      EXPECT_TRUE(HasErrorCode(co_await LookUp(reader_, {}, {kRootId, "frame"}), ENOENT));
    }
    EXPECT_LT(CountRounds(), 30);
    reading_client_.host.SetFrozen(true);
    CO_RETURN_IF_ERROR(co_await CreateFile("frame", ""));
    reading_client_.host.SetFrozen(false);
    CO_RETURN_IF_ERROR(co_await LookUp(reader_, {}, {kRootId, "frame"}));
    co_return {};
  };
  RunScenario(scenario());
}

TEST_F(ClientCachingTest, LookupsInListingOrderShareRounds) {
  constexpr int kFileCount = 3000;
  const auto scenario = [&]() -> Task<Result<>> {
    for (int index = 0; index < kFileCount; ++index)
      CO_RETURN_IF_ERROR(co_await CreateFile(std::to_string(index), ""));
    co_await WaitUntilStable();
    int lookup_count = 0;
    for (DirectoryCursor cursor; lookup_count < kFileCount;) {
      CO_ASSIGN_OR_RETURN(const auto entries, co_await ReadDirectory(reader_, kRootId, cursor));
      if (entries.empty()) break;
      for (const DirectoryEntry& entry : entries) {
        CO_ASSIGN_OR_RETURN(const Attributes file, co_await LookUp(reader_, {}, {kRootId, entry.name}));
        EXPECT_EQ(file.file_id, entry.file_id);
        ++lookup_count;
      }
    }
    EXPECT_EQ(lookup_count, kFileCount);
    EXPECT_LT(CountRounds(), kFileCount / 10);
    co_return {};
  };
  RunScenario(scenario());
}

TEST_F(ClientCachingTest, LookupsSortedByNameOrFileIdShareRounds) {
  constexpr int kFileCount = 1000;
  const auto look_up_sorted = [&](auto field) -> Task<Result<>> {
    co_await WaitUntilStable();
    DirectoryCursor cursor;
    CO_ASSIGN_OR_RETURN(auto entries, co_await ReadDirectory(reader_, kRootId, cursor));
    EXPECT_EQ(entries.size(), kFileCount);
    std::ranges::sort(entries, {}, field);
    for (const DirectoryEntry& entry : entries)
      CO_RETURN_IF_ERROR(co_await LookUp(reader_, {}, {kRootId, entry.name}));
    EXPECT_LT(CountRounds(), kFileCount / 10);
    co_return {};
  };
  const auto scenario = [&]() -> Task<Result<>> {
    for (int index = kFileCount; index > 0; --index)
      CO_RETURN_IF_ERROR(co_await CreateFile(std::to_string(index), ""));
    CO_RETURN_IF_ERROR(co_await look_up_sorted(&DirectoryEntry::name));
    co_return co_await look_up_sorted(&DirectoryEntry::file_id);
  };
  RunScenario(scenario());
}

TEST_F(ClientCachingTest, UnlinksInListingOrderDoNotWaitForPrepares) {
  constexpr int kFileCount = 200;
  const auto scenario = [&]() -> Task<Result<>> {
    for (int index = 0; index < kFileCount; ++index)
      CO_RETURN_IF_ERROR(co_await CreateFile(std::to_string(index), ""));
    co_await WaitUntilStable();
    DirectoryCursor cursor;
    CO_ASSIGN_OR_RETURN(const auto entries, co_await ReadDirectory(reader_, kRootId, cursor));
    EXPECT_EQ(entries.size(), kFileCount);
    for (const DirectoryEntry& entry : entries) {
      CO_RETURN_IF_ERROR(co_await LookUp(reader_, {}, {kRootId, entry.name}));
      CO_RETURN_IF_ERROR(co_await Unlink(reader_, {}, {kRootId, entry.name}));
    }
    EXPECT_LT(CountRounds(), 2 * kFileCount);
    co_return {};
  };
  RunScenario(scenario());
}

TEST_F(ClientCachingTest, SmallSequentialReadsShareRoundsAndSeeOverwrites) {
  constexpr uint32_t kPieceBytes = 1000;
  constexpr size_t kPieceCount = 3000;
  const auto scenario = [&]() -> Task<Result<>> {
    std::string content;
    for (size_t index = 0; index < kPieceCount; ++index)
      content.append(kPieceBytes, static_cast<char>(index));
    CO_ASSIGN_OR_RETURN(const FileId file_id, co_await CreateFile("frame", content));
    co_await WaitUntilStable();
    for (size_t offset = 0; offset < content.size(); offset += kPieceBytes) {
      CO_ASSIGN_OR_RETURN(const Buffer bytes, co_await Read(reader_, file_id, offset, kPieceBytes));
      EXPECT_EQ(bytes.GetView(), content.substr(offset, kPieceBytes)) << "offset " << offset;
    }
    EXPECT_LT(CountRounds(), kPieceCount / 50);
    reading_client_.host.SetFrozen(true);
    CO_RETURN_IF_ERROR(co_await Write(writer_, {}, file_id, 0, Buffer::Copy("new")));
    reading_client_.host.SetFrozen(false);
    CO_ASSIGN_OR_RETURN(const Buffer bytes, co_await Read(reader_, file_id, 0, 3));
    EXPECT_EQ(bytes.GetView(), "new");
    co_return {};
  };
  RunScenario(scenario());
}

TEST_F(ClientCachingTest, ReadOfAFileAboveTheCapacityKeepsOtherFilesCached) {
  constexpr uint32_t kChunkBytes = 64U << 10U;
  reader_.read_cache.limits = {.max_chunk_bytes = kChunkBytes,
                               .max_readahead_bytes = 2 * kChunkBytes,
                               .capacity_bytes = 16 * kChunkBytes};
  const auto scenario = [&]() -> Task<Result<>> {
    const std::string content(size_t{32} * kChunkBytes, 'x');
    CO_ASSIGN_OR_RETURN(const FileId large_file_id, co_await CreateFile("large", content));
    CO_ASSIGN_OR_RETURN(const FileId texture_id, co_await CreateFile("texture", "texels"));
    co_await WaitUntilStable();
    CO_RETURN_IF_ERROR(co_await Read(reader_, texture_id, 0, kChunkBytes));
    for (size_t offset = 0; offset < content.size(); offset += kChunkBytes) {
      CO_ASSIGN_OR_RETURN(const Buffer bytes, co_await Read(reader_, large_file_id, offset, kChunkBytes));
      EXPECT_EQ(bytes.GetView(), content.substr(offset, kChunkBytes));
    }
    const TimePoint start_time = reader_.scheduler.GetTime();
    CO_ASSIGN_OR_RETURN(const Buffer bytes, co_await Read(reader_, texture_id, 0, kChunkBytes));
    EXPECT_EQ(bytes.GetView(), "texels");
    EXPECT_LT(reader_.scheduler.GetTime() - start_time, kDelay);
    co_return {};
  };
  RunScenario(scenario());
}

}  // namespace
}  // namespace mendfs::client_caching_test
