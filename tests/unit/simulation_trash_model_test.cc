// Random removals, links, renames, restores and changes of settings, beside crashes and slot moves. After
// each round, the names, the trash and the usage must equal those of a plain model.
#include <set>

#include "base/task_group.h"
#include "client/projects/registry.h"
#include "simulation/slot_moves.h"
#include "unit/projects_fixture.h"

namespace mendfs::simulation_trash_model_test {
namespace {

constexpr uint64_t kLongTrashSeconds = 1'000'000;
constexpr int kRoundCount = 5;
constexpr int kOperationsPerRound = 40;

using NamedFiles = std::multiset<std::pair<std::string, FileId>>;

std::string GetParentPath(const std::string& path) { return path.substr(0, path.rfind('/')); }

// One project, whose directories are all in its root.
struct ProjectModel {
  struct Item {
    std::string path;
    FileId file_id = 0;
    bool follows_renames = true;  // Its directory has not been removed.
  };

  std::string path;
  FileId project_id = 0;
  bool is_trash_on = true;
  bool keeps_replaced_files = false;
  std::vector<std::string> directories;
  std::map<std::string, FileId> names;
  std::vector<Item> items;  // The oldest first.
  std::map<FileId, uint64_t> sizes;

  void RemoveName(const std::string& name, bool is_replacement) {
    const auto node = names.extract(name);
    if (node && is_trash_on && (keeps_replaced_files || !is_replacement))
      items.push_back({name, node.mapped()});
  }

  void RenameDirectory(std::string& directory, const std::string& new_path) {
    const auto rename = [&](std::string& name) {
      if (GetParentPath(name) == directory) name.replace(0, directory.size(), new_path);
    };
    for (const auto& [name, file_id] : std::exchange(names, {})) {
      std::string new_name = name;
      rename(new_name);
      names[new_name] = file_id;
    }
    for (Item& item : items) {
      if (item.follows_renames) rename(item.path);
    }
    directory = new_path;
  }

  void Restore(const std::string& searched_path) {
    std::set<std::string> occupied_paths;
    for (size_t index = items.size(); index-- > 0;) {
      const Item& item = items[index];
      if (item.path != searched_path && GetParentPath(item.path) != searched_path) continue;
      if (occupied_paths.contains(item.path) ||
          names.try_emplace(item.path, item.file_id).first->second != item.file_id) {
        occupied_paths.insert(item.path);
      } else {
        items.erase(items.begin() + index);
      }
    }
  }

  UsageCounts ComputeUsage() const {
    UsageCounts usage{.directory_count = directories.size()};
    std::set<FileId> counted_ids;
    for (const auto& [name, file_id] : names) {
      if (counted_ids.insert(file_id).second) usage.Add({sizes.at(file_id), 1});
    }
    for (const Item& item : items) {
      if (counted_ids.insert(item.file_id).second)
        usage.Add({.trash_bytes = sizes.at(item.file_id), .trash_file_count = 1});
    }
    return usage;
  }
};

class TrashModelTest : public testing::TestWithParam<uint64_t>, public ProjectRun {
 protected:
  Task<> CreateProjects() {
    for (ProjectModel& project : projects_) {
      project.project_id = co_await AddProject(project.path, {.trash_seconds = kLongTrashSeconds});
      for (int index = 0; index < 2; ++index) {
        project.directories.push_back(MakeDirectoryPath(project));
        co_await AddDirectory(project.directories.back());
      }
    }
  }

  std::string MakeDirectoryPath(const ProjectModel& project) {
    return fmt::format("{}/shot{}", project.path, directory_count_++);
  }

  std::string DrawPath(const ProjectModel& project) {
    const std::string& directory = random_.DrawElement(project.directories);
    return fmt::format("{}/{}", directory, random_.DrawBelow(5));
  }

  Task<> PublishFrame(ProjectModel& project, std::string path) {
    const uint64_t size = random_.DrawBelow(5000);
    const FileId file_id = co_await AddFile(path, std::string(size, 'x'));
    project.RemoveName(path, /*is_replacement=*/true);
    project.names[path] = file_id;
    project.sizes[file_id] = size;
  }

  Task<> LinkOrRename(ProjectModel& project, std::string path, bool is_rename) {
    if (project.names.empty()) co_return;
    const auto [source, file_id] = random_.DrawElement(project.names);
    const Location location = co_await Locate(path);
    if (!is_rename) {
      const Result<Attributes> result = co_await CreateHardLink(session_, {}, file_id, location);
      EXPECT_EQ(result ? 0 : result.error().code,
                project.names.try_emplace(path, file_id).second ? 0 : EEXIST);
      co_return;
    }
    ExpectSuccess(co_await Rename(session_, {}, co_await Locate(source), location, RenameMode::kReplace));
    if (const auto existing = project.names.find(path);
        existing != project.names.end() && existing->second == file_id)
      co_return;
    project.RemoveName(path, /*is_replacement=*/true);
    project.names.erase(source);
    project.names[path] = file_id;
  }

  Task<> RemoveFrame(ProjectModel& project, std::string path) {
    const Result<> result = co_await Unlink(session_, {}, co_await Locate(path));
    EXPECT_EQ(result ? 0 : result.error().code, project.names.contains(path) ? 0 : ENOENT);
    project.RemoveName(path, /*is_replacement=*/false);
  }

  Task<> RestorePath(ProjectModel& project, std::string path) {
    EXPECT_EQ((co_await Restore(path, {}, {.restores_all = true})).failure_count, 0) << path;
    project.Restore(path);
  }

  Task<> RemoveAndRecreateDirectory(ProjectModel& project, std::string directory) {
    // The earlier items would get the path of an unknown directory.
    if (!project.is_trash_on) co_return;
    co_await RemoveTree(directory);
    for (const auto& [name, file_id] : std::map(project.names)) {
      if (GetParentPath(name) == directory) project.RemoveName(name, /*is_replacement=*/false);
    }
    for (ProjectModel::Item& item : project.items)
      item.follows_renames &= GetParentPath(item.path) != directory;
    if (random_.DrawChance(0.5)) {
      co_await RestorePath(project, directory);
    } else {
      co_await AddDirectory(directory);
    }
  }

  Task<> RenameDirectory(ProjectModel& project) {
    std::string& directory = project.directories[random_.DrawBelow(project.directories.size())];
    const std::string new_path = MakeDirectoryPath(project);
    const Location source = co_await Locate(directory);
    ExpectSuccess(co_await Rename(session_, {}, source, co_await Locate(new_path), {}));
    project.RenameDirectory(directory, new_path);
  }

  Task<> ChangeSettings(ProjectModel& project, uint64_t trash_seconds) {
    project.is_trash_on = trash_seconds != 0;
    project.keeps_replaced_files = random_.DrawChance(0.5);
    const ProjectChanges changes{.trash_seconds = trash_seconds,
                                 .keeps_replaced_files = project.keeps_replaced_files};
    ExpectSuccess(co_await SetProject(session_, project.project_id, changes));
  }

  Task<> RunOperation(ProjectModel& project) {
    const std::string path = DrawPath(project);
    const uint64_t number = random_.DrawBelow(100);
    if (number < 30) {
      co_await PublishFrame(project, path);
    } else if (number < 55) {
      co_await LinkOrRename(project, path, number < 40);
    } else if (number < 80) {
      co_await RemoveFrame(project, path);
    } else if (number < 89) {
      co_await RestorePath(project, number < 86 ? path : GetParentPath(path));
    } else if (number < 93) {
      co_await RemoveAndRecreateDirectory(project, GetParentPath(path));
    } else if (number < 96) {
      co_await RenameDirectory(project);
    } else {
      co_await ChangeSettings(project, number == 96 ? 0 : kLongTrashSeconds);
    }
  }

  Task<> CrashServer(size_t server_index, bool wipes_disk, Duration delay) {
    co_await Sleep(delay);
    SimulatedServer& server = GetServer(server_index);
    server.Crash(CrashType::kProcess);
    if (wipes_disk) server.disk.Wipe();
    co_await Sleep(2s);
    server.Start();
  }

  Task<> MoveProjectSlots(size_t set_index) {
    std::set<Slot> slots{GetSlot(MakeEntryKey(kRootId, kRegistryName))};
    for (const RegisteredProject& project : ExpectValue(co_await ListRegisteredProjects(session_))) {
      for (const FileId directory_id : {project.project_id, project.trash_directory_id})
        slots.insert({GetSlot(MakeGuardKey(directory_id, 0)), GetSlot(MakeGuardKey(directory_id, 1))});
    }
    for (const auto& [name, file_id] : std::map(projects_[0].names))
      slots.insert(GetSlot(MakeInodeKey(file_id)));
    co_await MoveSlots(administrator_.GetSession(), std::vector(slots.begin(), slots.end()), set_index);
  }

  // The present items expire, and those that follow do not, although the cluster is then down for longer.
  Task<> ExpireItems(ProjectModel& project) {
    co_await Sleep(170s);
    project.items.clear();
    for (int count = 0; count < 5; ++count) co_await RemoveFrame(project, DrawPath(project));
    for (SimulatedServer& server : cluster_.servers) server.Crash(CrashType::kProcess);
    co_await Sleep(100s);
    for (SimulatedServer& server : cluster_.servers) server.Start();
    EXPECT_TRUE(co_await WaitForHeal(session_));
    co_await ChangeSettings(project, 60);
    co_await Sleep(10s);
    co_await ChangeSettings(project, kLongTrashSeconds);
  }

  Task<> CompareWithModel(const ProjectModel& project) {
    std::map<std::string, FileId> names;
    for (const DirectoryEntry& directory : co_await ListEntries(project.project_id)) {
      for (const DirectoryEntry& entry : co_await ListEntries(directory.file_id))
        names[fmt::format("{}/{}/{}", project.path, directory.name, entry.name)] = entry.file_id;
    }
    EXPECT_EQ(names, project.names);
    NamedFiles items;
    const TrashQuery query{project.path};
    const TrashSearch search = ExpectValue(co_await SearchTrash(worker_.GetSession(), {}, query));
    for (const TrashMatch& match : search.matches) {
      const TrashItem& item = search.GetItem(match);
      if (!S_ISDIR(item.type)) items.emplace(search.GetPath(match), item.file_id);
    }
    NamedFiles expected_items;
    for (const ProjectModel::Item& item : project.items) expected_items.emplace(item.path, item.file_id);
    EXPECT_EQ(items, expected_items);
    EXPECT_EQ(co_await GetSettledUsage(project.project_id), project.ComputeUsage());
  }

  Task<> RunRounds() {
    co_await CreateProjects();
    for (int round = 0; round < kRoundCount && !HasFailure(); ++round) {
      TaskGroup faults(client_.host);
      if (random_.DrawChance(0.7)) {
        const size_t server_index = random_.DrawBelow(cluster_.servers.size());
        const bool wipes_disk = random_.DrawChance(0.3);
        faults.Spawn(CrashServer(server_index, wipes_disk, random_.DrawDuration(1ms, 200ms)));
      }
      if (random_.DrawChance(0.5)) faults.Spawn(MoveProjectSlots(random_.DrawBelow(2)));
      for (int count = 0; count < kOperationsPerRound; ++count)
        co_await RunOperation(projects_[random_.DrawBelow(projects_.size())]);
      co_await faults.WaitForAll();
      ExpectSuccess(co_await WaitForMoves(session_));
      EXPECT_TRUE(co_await WaitForHeal(session_));
      if (round == 2) co_await ExpireItems(projects_[0]);
      for (const ProjectModel& project : projects_) co_await CompareWithModel(project);
    }
  }

 private:
  Random random_{GetParam()};
  SimulatedClient& administrator_ = cluster_.AddClient("administrator", Role::kAdmin);
  std::array<ProjectModel, 2> projects_{{{"/first"}, {"/second"}}};
  int directory_count_ = 0;
};

TEST_P(TrashModelTest, EqualsThePlainModel) { RunScenario(RunRounds()); }

INSTANTIATE_TEST_SUITE_P(Seeds, TrashModelTest, testing::Range<uint64_t>(1, 9));

}  // namespace
}  // namespace mendfs::simulation_trash_model_test
