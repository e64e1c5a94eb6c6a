// A simulated cluster for the tests of projects, whose operations take paths.
#pragma once

#include <gmock/gmock.h>

#include <map>
#include <string>
#include <vector>

#include "client/operations.h"
#include "client/projects/project_list.h"
#include "client/projects/settings.h"
#include "client/projects/trash_restore.h"
#include "unit/disabled_rule.h"
#include "unit/simulation_fixture.h"

namespace mendfs {

class ProjectRun : public DirectedRun {
 public:
  explicit ProjectRun(const SimulatedClusterOptions& options = {.set_count = 2}) : DirectedRun(options) {}

 protected:
  // The final check includes fsck's check of the usage. A run with a disabled rule omits it.
  void RunScenario(Task<> scenario) {
    const auto run = [&]() -> Task<> {
      EXPECT_TRUE(co_await WaitForHeal(session_));
      co_await scenario;
      if (hooks_.rule) co_return;
      const Result<> result = co_await RunFinalCheck(session_, recorder_);
      EXPECT_TRUE(result) << result.error().message;
    };
    EXPECT_TRUE(simulation_.Run(run(), 10h));
  }

  template <typename T>
  static T ExpectValue(Result<T> result) {
    EXPECT_TRUE(result) << FormatError(result.error());
    return std::move(result).value_or(T{});
  }
  static void ExpectSuccess(const Result<>& result) { EXPECT_TRUE(result) << FormatError(result.error()); }

  Task<Location> Locate(std::string path) { co_return ExpectValue(co_await ResolvePath(session_, {}, path)); }

  Task<Result<Attributes>> StatPath(std::string path) {
    CO_ASSIGN_OR_RETURN(const Location location, co_await ResolvePath(session_, {}, path));
    CO_ASSIGN_OR_RETURN(const DirectoryEntry entry, co_await LookUpEntry(session_, {}, location));
    co_return co_await GetAttributes(session_, entry.file_id);
  }

  Task<FileId> AddDirectory(std::string path, uint32_t permissions = 0777, Credentials credentials = {},
                            uint32_t shard_count = 2) {
    const NewFile directory{.mode = S_IFDIR | permissions, .shard_count = shard_count};
    ExpectValue(co_await Create(session_, credentials, co_await Locate(path), directory));
    co_return ExpectValue(co_await StatPath(path)).file_id;
  }

  Task<FileId> AddProject(std::string path, ProjectChanges changes = {}) {
    const FileId project_id = co_await AddDirectory(std::move(path));
    ExpectSuccess(co_await SetProject(session_, project_id, changes));
    co_return project_id;
  }

  static Task<Result<Attributes>> Publish(Session& session, Location location, std::string content,
                                          Credentials credentials = {}) {
    const ContentSource read_content = [&]() -> Task<Result<Buffer>> {
      co_return Buffer::Copy(std::exchange(content, {}));
    };
    co_return co_await PublishFile(session, credentials, location, 0640, RenameMode::kReplace, read_content);
  }

  Task<FileId> AddFile(std::string path, std::string content, Credentials credentials = {}) {
    const Location location = co_await Locate(std::move(path));
    co_return ExpectValue(co_await Publish(session_, location, std::move(content), credentials)).file_id;
  }

  // Returns the error's name if the file cannot be read.
  Task<std::string> ReadPath(std::string path) {
    const Result<Attributes> attributes = co_await StatPath(std::move(path));
    if (!attributes) co_return strerrorname_np(attributes.error().code);
    co_return std::string(
        ExpectValue(co_await Read(session_, attributes->file_id, 0, kMaxAtomicBytes)).GetView());
  }

  Task<std::vector<DirectoryEntry>> ListEntries(FileId directory_id) {
    std::vector<DirectoryEntry> entries;
    for (DirectoryCursor cursor;;) {
      std::vector<DirectoryEntry> page = ExpectValue(co_await ReadDirectory(session_, directory_id, cursor));
      if (page.empty()) co_return entries;
      std::ranges::move(page, std::back_inserter(entries));
    }
  }

  // As `rm -r` does.
  Task<> RemoveTree(std::string path, Credentials credentials = {}) {
    const Attributes attributes = ExpectValue(co_await StatPath(path));
    const Location location = co_await Locate(path);
    if (!S_ISDIR(attributes.mode)) {
      ExpectSuccess(co_await Unlink(session_, credentials, location));
      co_return;
    }
    for (const DirectoryEntry& entry : co_await ListEntries(attributes.file_id))
      co_await RemoveTree(path + "/" + entry.name, credentials);
    ExpectSuccess(co_await RemoveDirectory(session_, credentials, location));
  }

  // What the usage of a project without hard links and trash must be.
  Task<UsageCounts> CountTree(FileId directory_id) {
    UsageCounts counts;
    for (const DirectoryEntry& entry : co_await ListEntries(directory_id)) {
      if (S_ISDIR(entry.type)) {
        counts.Add(co_await CountTree(entry.file_id));
        ++counts.directory_count;
      } else {
        counts.Add({ExpectValue(co_await GetAttributes(session_, entry.file_id)).allocated_bytes, 1});
      }
    }
    co_return counts;
  }

  Task<UsageCounts> GetUsage(FileId project_id) {
    co_return ExpectValue(co_await DescribeProject(session_, project_id)).usage;
  }

  // After the clients have settled their changes.
  Task<UsageCounts> GetSettledUsage(FileId project_id) {
    co_await Sleep(1s);
    co_return co_await GetUsage(project_id);
  }

  Task<std::vector<std::string>> ListTrash(std::string path, Credentials credentials = {}) {
    const TrashQuery query{std::move(path)};
    const TrashSearch search = ExpectValue(co_await SearchTrash(session_, credentials, query));
    std::vector<std::string> paths;
    paths.reserve(search.matches.size());
    for (const TrashMatch& match : search.matches) paths.push_back(search.GetPath(match));
    co_return paths;
  }

  static Task<Result<RestoreCounts>> TryRestore(Session& session, TrashQuery query,
                                                Credentials credentials = {}, RestoreOptions options = {}) {
    CO_ASSIGN_OR_RETURN(const TrashSearch search,
                        co_await SearchTrash(session, credentials, std::move(query)));
    co_return co_await RestoreTrash(session, credentials, search, std::move(options));
  }

  Task<RestoreCounts> Restore(std::string path, Credentials credentials = {}, RestoreOptions options = {}) {
    const TrashQuery query{std::move(path)};
    co_return ExpectValue(co_await TryRestore(session_, query, credentials, std::move(options)));
  }

  DisabledRule hooks_;
  Session& session_ = client_.GetSession();
  SimulatedClient& worker_ = cluster_.AddClient("worker");
};

inline void PrintTo(const UsageCounts& counts, std::ostream* stream) {
  *stream << fmt::format("{} bytes, {} files, {} directories; trash: {} bytes, {} files", counts.used_bytes,
                         counts.file_count, counts.directory_count, counts.trash_bytes,
                         counts.trash_file_count);
}

}  // namespace mendfs
