// A simulated set with an administrator and a reporting client, for tests of status and check-stop.
#pragma once

#include <gmock/gmock.h>

#include <string>
#include <vector>

#include "client/health/reachability_reporter.h"
#include "tools/admin/check_stop.h"
#include "tools/admin/health.h"
#include "unit/simulation_fixture.h"

namespace mendfs {

// The operations are not recorded, so each scenario ends with RemoveFiles.
class HealthRun : public DirectedRun {
 public:
  explicit HealthRun(uint64_t seed = 1) : DirectedRun({}, seed) {
    mount_.tasks.Spawn(ReportReachability(mount_.GetSession().cluster, "node7"));
  }

 protected:
  static constexpr size_t kWriteBytes = size_t{48} << 10U;  // Too large to travel with its record.

  Task<HealSummary> FetchSummary() { co_return (co_await FetchHealSummary(monitor_.GetSession())).value(); }
  Task<Assessment> Assess() { co_return AssessHealth(co_await FetchSummary()); }

  Task<> ExpectHealth(Health expected, std::string expected_problem = "") {
    const Assessment assessment = co_await Assess();
    EXPECT_EQ(GetHealthName(assessment.health), GetHealthName(expected))
        << testing::PrintToString(assessment.problems);
    if (!expected_problem.empty())
      EXPECT_THAT(assessment.problems, testing::Contains(testing::HasSubstr(expected_problem)));
  }

  // Returns the reason of a refusal, or an empty string.
  Task<std::string> FindStopRefusal(size_t server_index) {
    const Result<> result =
        co_await CheckStop(client_.GetSession(), monitor_.GetSession(), {server_index}, 10s);
    co_return result ? "" : FormatError(result.error());
  }

  Task<FileId> CreateFile() {
    names_.push_back(fmt::format("file{}", names_.size()));
    const Location location{kRootId, names_.back()};
    const Result<Attributes> file =
        co_await Create(mount_.GetSession(), {}, location, {.mode = S_IFREG | 0644});
    EXPECT_TRUE(file) << FormatError(file.error());
    co_return file.value_or(Attributes{}).file_id;
  }

  static Task<Result<uint64_t>> WriteBytes(SimulatedClient& client, FileId file_id,
                                           std::optional<uint64_t> offset, size_t byte_count = kWriteBytes) {
    return Write(client.GetSession(), {}, file_id, offset, Buffer::Adopt(std::string(byte_count, 'x')));
  }

  Task<> WriteFiles(size_t file_count) {
    for (size_t index = 0; index < file_count; ++index) {
      const FileId file_id = co_await CreateFile();
      EXPECT_TRUE(co_await WriteBytes(mount_, file_id, 0));
      file_ids_.push_back(file_id);
    }
  }

  Task<> ExpectFilesReadable() {
    SimulatedClient& reader = cluster_.AddClient("reader");
    for (const FileId file_id : file_ids_) {
      const Result<Buffer> bytes = co_await Read(reader.GetSession(), file_id, 0, kWriteBytes);
      EXPECT_EQ(bytes.value_or(Buffer()).GetSize(), kWriteBytes);
    }
  }

  Task<> RemoveFiles() {
    EXPECT_TRUE(co_await WaitForHeal(client_.GetSession()));
    for (const std::string& name : names_)
      EXPECT_TRUE(co_await Unlink(client_.GetSession(), {}, {kRootId, name}));
  }

  void WipeServer(size_t server_index) {
    GetServer(server_index).Crash(CrashType::kProcess);
    GetServer(server_index).disk.Wipe();
    GetServer(server_index).Start();
  }

  SimulatedClient& monitor_ = cluster_.AddClient("monitor");
  SimulatedClient& mount_ = cluster_.AddClient("mount");
  std::vector<std::string> names_;
  std::vector<FileId> file_ids_;  // Of WriteFiles.
};

}  // namespace mendfs
