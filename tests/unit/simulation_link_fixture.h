// A simulated cluster whose connections retransmit like TCP, for tests of slow and unreliable links.
#pragma once

#include <gtest/gtest.h>

#include <algorithm>
#include <string>
#include <vector>

#include "base/task_group.h"
#include "client/operations.h"
#include "unit/simulation_fixture.h"

namespace mendfs {

inline constexpr size_t kMebibyte = size_t{1} << 20U;
inline constexpr uint64_t kMegabitBytes = 125'000;

// Its operations bypass the recorded history, which could not hold their bytes, so it removes its files
// before the final check.
class SimulatedLinkTest : public testing::Test, public DirectedRun {
 protected:
  explicit SimulatedLinkTest(size_t set_count = 1) : DirectedRun(MakeOptions(set_count)) {}

  void RunScenario(Task<> scenario) { ExpectCorrectRun(RunAndRemoveFiles(std::move(scenario))); }

  static Buffer MakeContent(size_t byte_count) { return Buffer::Adopt(std::string(byte_count, 'x')); }
  Duration GetTime() const { return simulation_.GetTrueTime(); }
  HostLink& GetLink(const SimulatedHost& host) { return cluster_.fabric.GetLink(host); }
  SimulatedTraffic GetTraffic(const SimulatedHost& host) { return cluster_.fabric.GetTraffic(host); }

  Task<FileId> CreateFile(SimulatedClient& client, size_t mebibyte_count = 0) {
    const Location location = locations_.emplace_back(kRootId, std::to_string(locations_.size()));
    size_t chunk_count = 0;
    const ContentSource read_content = [&]() -> Task<Result<Buffer>> {
      co_return chunk_count++ < mebibyte_count ? mebibyte_ : Buffer();
    };
    const Result<Attributes> attributes =
        co_await PublishFile(client.GetSession(), {}, location, 0644, RenameMode::kReplace, read_content);
    co_return attributes.value().file_id;
  }

  // Both return the errno, or 0.
  static Task<int> TryWrite(SimulatedClient& client, FileId file_id, Buffer bytes) {
    const Result<uint64_t> result = co_await Write(client.GetSession(), {}, file_id, 0, std::move(bytes), {});
    co_return result ? 0 : result.error().code;
  }
  static Task<int> TryRead(SimulatedClient& client, FileId file_id, uint64_t offset, size_t byte_count) {
    const Result<Buffer> bytes = co_await Read(client.GetSession(), file_id, offset, byte_count);
    if (!bytes) co_return bytes.error().code;
    EXPECT_EQ(bytes->GetSize(), byte_count);
    EXPECT_EQ(bytes->GetView().find_first_not_of('x'), std::string_view::npos);
    co_return 0;
  }

  static Task<> ReadFile(SimulatedClient& client, FileId file_id, size_t mebibyte_count) {
    for (size_t index = 0; index < mebibyte_count; ++index)
      EXPECT_EQ(co_await TryRead(client, file_id, index * kMebibyte, kMebibyte), 0);
  }

  // Writes repeatedly until it is cancelled. An unfinished write counts too.
  Task<> MeasureWrites(SimulatedClient& client, FileId file_id, size_t byte_count) {
    for (Duration& start_time = write_start_times_.emplace_back();; co_await client.host.Sleep(10ms)) {
      start_time = GetTime();
      EXPECT_EQ(co_await TryWrite(client, file_id, mebibyte_.Slice(0, byte_count)), 0);
      longest_write_ = std::max(longest_write_, GetTime() - start_time);
    }
  }
  Duration GetLongestWrite() const {
    return std::max(longest_write_, GetTime() - std::ranges::min(write_start_times_));
  }

  // Gives the client a lock and an open unlinked file.
  Task<> HoldFiles(SimulatedClient& client) {
    Session& session = client.GetSession();
    HeldFiles& held = held_files_.emplace_back(&client);
    held.lock_caller.file_id = co_await CreateFile(client);
    const auto refuse_wait = [] { return Result<>(MakeError(EAGAIN)); };
    EXPECT_TRUE(co_await session.file_locks.SetLock(held.lock_caller,
                                                    {.lock = {LockMode::kExclusive, {0, 1}}}, refuse_wait));
    held.unlinked_id = co_await CreateFile(client);
    held.handle = session.KeepOpen(held.unlinked_id);
    EXPECT_TRUE(co_await Unlink(session, {}, locations_.back()));
    locations_.pop_back();
  }

  Task<> ExpectFilesStillHeld() {
    for (HeldFiles& held : held_files_) {
      EXPECT_EQ(co_await TryWrite(*held.client, held.unlinked_id, MakeContent(1)), 0);
      const Result<SnapshotPointer> locked =
          co_await held.client->GetSession().reader.Read(MakeInodeKey(held.lock_caller.file_id));
      EXPECT_EQ(locked.value()->value.FindInode()->lock_holders.size(), 1);
    }
  }

  // Drops or restores all packets between two hosts.
  void SetCutOff(const SimulatedHost& host, const SimulatedHost& other, bool is_cut_off) {
    const auto change = is_cut_off ? &NetworkFabric::Block : &NetworkFabric::Unblock;
    (cluster_.fabric.*change)(host, other);
    (cluster_.fabric.*change)(other, host);
  }

  SimulatedClient& mount_ = cluster_.AddClient("mount");
  const Buffer mebibyte_ = MakeContent(kMebibyte);

 private:
  struct HeldFiles {
    SimulatedClient* client = nullptr;
    LockCaller lock_caller;
    FileId unlinked_id = 0;
    std::shared_ptr<void> handle;
  };

  static SimulatedClusterOptions MakeOptions(size_t set_count) {
    SimulatedClusterOptions options{.set_count = set_count};
    options.store.segment_bytes = 16 * kMebibyte;
    options.disk.capacity_bytes = 4096 * kMebibyte;
    options.network.keepalive_timeout = 30s;
    options.network.retransmit_timeout = 200ms;
    return options;
  }

  Task<> RunAndRemoveFiles(Task<> scenario) {
    co_await scenario;
    for (const HeldFiles& held : held_files_) co_await held.client->GetSession().Drain();
    held_files_.clear();
    for (const Location& location : locations_)
      EXPECT_TRUE(co_await Unlink(client_.GetSession(), {}, location));
  }

  std::vector<Location> locations_;
  std::deque<HeldFiles> held_files_;
  std::deque<Duration> write_start_times_;
  Duration longest_write_{};
};

}  // namespace mendfs
