// mendfs project set, remove and usage.
#include <unistd.h>

#include "client/projects/membership.h"
#include "client/projects/project_list.h"
#include "client/projects/settings.h"
#include "tools/admin/project_report.h"
#include "tools/cli/file_client.h"
#include "tools/cli/terminal.h"
#include "tools/cli/user_names.h"

namespace mendfs {
namespace {

struct ProjectArguments {
  std::string path;
  ProjectChanges changes;
  bool prints_json = false;
};

Task<Result<FileId>> ResolveProjectDirectory(Session& session, const Credentials& credentials,
                                             const std::string& path) {
  CO_ASSIGN_OR_RETURN(const Location location,
                      co_await ResolvePath(session, credentials, path, /*follows_last=*/true));
  CO_ASSIGN_OR_RETURN(const DirectoryEntry entry, co_await LookUpEntry(session, credentials, location));
  if (!S_ISDIR(entry.type)) co_return MakeError(ENOTDIR);
  co_return entry.file_id;
}

Task<Result<>> RunProjectSet(FileClient& client, const ProjectArguments& arguments) {
  CO_ASSIGN_OR_RETURN(const FileId directory_id,
                      co_await ResolveProjectDirectory(client.session, {}, arguments.path));
  co_return co_await SetProject(client.session, directory_id, arguments.changes,
                                [&] { ++client.file_count; });
}

Task<Result<>> RunProjectRemove(FileClient& client, const ProjectArguments& arguments) {
  CO_ASSIGN_OR_RETURN(const FileId directory_id,
                      co_await ResolveProjectDirectory(client.session, {}, arguments.path));
  co_return co_await RemoveProject(client.session, directory_id, [&] { ++client.file_count; });
}

void PrintProjectTable(std::span<const ProjectReport> projects) {
  constexpr const char* kFormat = "{:>10} {:>10} {:>12} {:>12} {:>12} {:>10} {:>14}  {}\n";
  fmt::print(kFormat, "USED", "MAX BYTES", "FILES", "DIRECTORIES", "MAX FILES", "TRASH", "TRASH SECONDS",
             "PROJECT");
  for (const auto& [path, settings, usage, usage_by_user] : projects) {
    fmt::print(kFormat, FormatBytes(usage.used_bytes),
               settings.max_bytes != 0 ? FormatBytes(settings.max_bytes) : "-", usage.file_count,
               usage.directory_count, settings.max_files != 0 ? std::to_string(settings.max_files) : "-",
               FormatBytes(usage.trash_bytes),
               settings.trash_seconds != 0 ? std::to_string(settings.trash_seconds) : "-", EscapeName(path));
  }
  for (const ProjectReport& project : projects) {
    if (!project.settings.is_labeling) continue;
    fmt::print(
        "The counts of {} are incomplete until `mendfs project set` or `remove` has finished. Run it again "
        "if it was interrupted.\n",
        EscapeName(project.path));
  }
}

void PrintProjectWithUsers(const ProjectReport& project, bool prints_json) {
  std::vector<std::pair<uint32_t, UsageCounts>> users(project.usage_by_user.begin(),
                                                      project.usage_by_user.end());
  std::ranges::sort(users, std::greater(),
                    [](const auto& user) { return std::pair(user.second.used_bytes, user.first); });
  UserNames names;
  if (prints_json) {
    Report report = MakeProjectReport(project);
    report["users"] = Report::array();
    for (const auto& [user_id, counts] : users) {
      report["users"].push_back({{"user_id", user_id}, {"user", names.GetName(user_id)}});
      AddUsageFields(counts, report["users"].back());
    }
    fmt::print("{}\n", SerializeReport(report));
    return;
  }
  PrintProjectTable({&project, 1});
  if (users.empty()) return;
  constexpr const char* kFormat = "{:>10} {:>12} {:>12} {:>10}  {}\n";
  fmt::print("\n");
  fmt::print(kFormat, "USED", "FILES", "DIRECTORIES", "TRASH", "OWNER");
  for (const auto& [user_id, counts] : users) {
    fmt::print(kFormat, FormatBytes(counts.used_bytes), counts.file_count, counts.directory_count,
               FormatBytes(counts.trash_bytes), EscapeName(names.GetName(user_id)));
  }
}

Task<Result<>> ShowProject(FileClient& client, const ProjectArguments& arguments) {
  CO_ASSIGN_OR_RETURN(const FileId directory_id,
                      co_await ResolveProjectDirectory(client.session, client.credentials, arguments.path));
  CO_ASSIGN_OR_RETURN(const FileId project_id, co_await FindEnclosingProject(client.session, directory_id));
  if (project_id == 0)
    co_return MakeError(EINVAL, "the directory is in no project; see `mendfs project set`");
  CO_ASSIGN_OR_RETURN(const ProjectReport project, co_await DescribeProject(client.session, project_id));
  PrintProjectWithUsers(project, arguments.prints_json);
  co_return {};
}

Task<Result<>> ShowAllProjects(FileClient& client, bool prints_json) {
  CO_ASSIGN_OR_RETURN(const std::vector<ProjectReport> projects,
                      co_await ListProjects(client.session, client.credentials));
  if (prints_json) {
    Report reports = Report::array();
    for (const ProjectReport& project : projects) reports.push_back(MakeProjectReport(project));
    fmt::print("{}\n", SerializeReport({{"projects", reports}}));
  } else if (projects.empty()) {
    fmt::print("There are no projects. `mendfs project set` creates one.\n");
  } else {
    PrintProjectTable(projects);
  }
  co_return {};
}

// Root can do anything with the client key. Any other user needs the admin key.
template <auto Run>
CLI::App& AddProjectChange(CLI::App& project, const char* name, const char* description,
                           const std::shared_ptr<ProjectArguments>& arguments) {
  CLI::App& command = *project.add_subcommand(name, description);
  command.add_option("PATH", arguments->path, "A directory, from the root of the file system")->required();
  const auto action = [arguments](FileClient& client) -> Task<Result<>> {
    co_return AddPath(arguments->path, co_await Run(client, *arguments));
  };
  SetFileAction(command, action, geteuid() == 0 ? Role::kClient : Role::kAdmin);
  return command;
}

void AddProjectCommand(CLI::App& app) {
  CLI::App& project =
      *app.add_subcommand("project", "Give a directory tree a quota and a trash, and show its usage");
  project.require_subcommand(1);
  const auto arguments = std::make_shared<ProjectArguments>();
  ProjectChanges& changes = arguments->changes;

  CLI::App& set =
      AddProjectChange<RunProjectSet>(project, "set", "Create a project, or change its settings", arguments);
  set.add_option("--max-bytes", changes.max_bytes, "The quota of bytes, such as 50TB or 1TiB; 0 removes it")
      ->transform(CLI::AsSizeValue(/*kb_is_1000=*/true).description(""))
      ->check(CLI::Range(uint64_t{0}, kMaxQuota).description(""));
  set.add_option("--max-files", changes.max_files, "The quota of files and directories; 0 removes it")
      ->check(CLI::Range(uint64_t{0}, kMaxQuota).description(""));
  // The trash makes a removal reversible. It is off because each removal then takes about twice as long, and
  // frees its space only later. Turn it on where files cannot be recomputed. See journal/projects-trash.md.
  set.add_option("--trash-seconds", changes.trash_seconds,
                 "Keep removed files for this long; 0 turns the trash off")
      ->check(CLI::Range(uint64_t{0}, kMaxTrashSeconds).description(""));
  // This makes a replacement reversible too. It is off because each replacing publish then costs a link, and
  // each version takes space. Turn it on where programs save by rename. See journal/projects-trash.md.
  set.add_flag("--trash-replaced,!--no-trash-replaced", changes.keeps_replaced_files,
               "Also keep the files that a rename replaces, which slows those renames");
  set.add_flag("--relabel", changes.relabels,
               "Add the files of an existing project again, if fsck asks for it");
  set.footer("The tree may have content and be in use. A setting that is not given stays as it is.");

  AddProjectChange<RunProjectRemove>(project, "remove", "End a project, and keep its files", arguments);

  CLI::App& usage =
      *project.add_subcommand("usage", "Show the bytes and files of all projects, or of the users in one");
  const CLI::Option* path = usage.add_option("PATH", arguments->path,
                                             "A directory of the project, from the root of the file system");
  AddJsonFlag(usage, arguments->prints_json);
  SetFileAction(usage, [arguments, path](FileClient& client) -> Task<Result<>> {
    if (path->empty()) co_return co_await ShowAllProjects(client, arguments->prints_json);
    co_return AddPath(arguments->path, co_await ShowProject(client, *arguments));
  });
}

const CommandRegistration kProjectRegistration(AddProjectCommand);

}  // namespace
}  // namespace mendfs
