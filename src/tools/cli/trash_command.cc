// mendfs trash list and restore.
#include <absl/time/clock.h>
#include <absl/time/time.h>

#include "client/change_times.h"
#include "client/projects/trash_restore.h"
#include "client/transaction/entries.h"
#include "tools/admin/reports.h"
#include "tools/cli/file_client.h"
#include "tools/cli/terminal.h"
#include "tools/cli/time_argument.h"
#include "tools/cli/user_names.h"

namespace mendfs {
namespace {

struct TrashArguments {
  std::string path;
  std::optional<std::string> since_text;
  std::optional<std::string> until_text;
  std::optional<std::string> destination_path;
  bool prints_json = false;
  bool restores_all = false;
};

constexpr const char* kRemovalTimeFormat = "%Y-%m-%d %H:%M:%E6S";
constexpr uint64_t kMaxPrintedOmissionCount = 20;

Task<Result<TrashSearch>> SearchArguments(FileClient& client, const TrashArguments& arguments) {
  TrashQuery query{arguments.path};
  CO_ASSIGN_OR_RETURN(query.min_time, ParseRemovalTime(arguments.since_text, "--since"));
  CO_ASSIGN_OR_RETURN(query.max_time, ParseRemovalTime(arguments.until_text, "--until"));
  // A time that was copied from a listing includes its item.
  if (query.max_time) query.max_time = AddTimeOffset(*query.max_time, 999);
  co_return co_await SearchTrash(client.session, client.credentials, std::move(query));
}

std::string_view GetItemTypeName(uint32_t type) {
  if (S_ISDIR(type)) return "directory";
  if (S_ISLNK(type)) return "symlink";
  return S_ISREG(type) ? "file" : "special";
}

void PrintTrashJson(const TrashSearch& search) {
  UserNames names;
  fmt::print("{{\"items\":[");
  for (const TrashMatch& match : search.matches) {
    const TrashItem& item = search.items[match.item_index];
    const Removal& removal = item.removal;
    const Report report = {
        {"path", search.GetPath(match)},
        {"type", GetItemTypeName(item.type)},
        {"size", match.size},
        {"owner_id", match.owner_id},
        {"removed_at", absl::FormatTime(absl::FromUnixNanos(item.time), absl::UTCTimeZone())},
        {"removed_by_user_id", removal.user_id},
        {"removed_by_user", names.GetName(removal.user_id)},
        {"removed_by_host", removal.host_name},
        {"was_replaced", removal.is_replacement}};
    fmt::print("{}{}", &match == search.matches.data() ? "" : ",", SerializeReport(report));
  }
  fmt::print("]}}\n");
}

void PrintTrashTable(const TrashSearch& search) {
  constexpr const char* kFormat = "{:<26}  {:<8}  {:<24} {:>10}  {}{}\n";
  fmt::print(kFormat, "TIME", "CHANGE", "BY", "SIZE", "PATH", "");
  UserNames names;
  const absl::TimeZone zone = absl::LocalTimeZone();
  for (const TrashMatch& match : search.matches) {
    const TrashItem& item = search.items[match.item_index];
    const Removal& removal = item.removal;
    fmt::print(kFormat, absl::FormatTime(kRemovalTimeFormat, absl::FromUnixNanos(item.time), zone),
               removal.is_replacement ? "replaced" : "removed",
               EscapeName(names.GetName(removal.user_id) + "@" + removal.host_name),
               S_ISDIR(item.type) ? "-" : FormatBytes(match.size), EscapeName(search.GetPath(match)),
               S_ISDIR(item.type) ? "/" : "");
  }
}

Task<Result<>> RunTrashList(FileClient& client, const TrashArguments& arguments) {
  CO_ASSIGN_OR_RETURN(const TrashSearch search, co_await SearchArguments(client, arguments));
  if (arguments.prints_json) {
    PrintTrashJson(search);
  } else if (search.matches.empty()) {
    fmt::print(stderr,
               "The trash has nothing from this path that you may see. Paths omit the mount point.\n");
  } else {
    PrintTrashTable(search);
  }
  co_return {};
}

Task<Result<Location>> ResolveRestoreDestination(FileClient& client, const std::string& path) {
  CO_ASSIGN_OR_RETURN(Location location, co_await ResolvePath(client.session, client.credentials, path));
  CO_RETURN_IF_ERROR(co_await OpenParent(client.session, client.credentials, location));
  if (IsDotName(location.name)) co_return MakeError(EINVAL, "--to must end with the new name");
  co_return location;
}

Task<Result<>> RunTrashRestore(FileClient& client, const TrashArguments& arguments) {
  uint64_t omission_count = 0;
  const auto report_omission = [&](const std::string& path) {
    if (++omission_count <= kMaxPrintedOmissionCount) fmt::print("Left out {}\n", EscapeName(path));
  };
  RestoreOptions options{.restores_all = arguments.restores_all,
                         .report_omission = report_omission,
                         .count_file = [&] { ++client.file_count; },
                         .report_failure =
                             [](const std::string& path, const Error& error) {
                               fmt::print(stderr, "mendfs: {}\n", FormatError(AddPath(path, error)));
                             }};
  if (const std::optional<std::string>& path = arguments.destination_path) {
    CO_ASSIGN_OR_RETURN(options.destination,
                        AddPath(*path, co_await ResolveRestoreDestination(client, *path)));
  }
  CO_ASSIGN_OR_RETURN(const TrashSearch search, co_await SearchArguments(client, arguments));
  if (search.matches.empty()) {
    co_return MakeError(ENOENT,
                        "the trash has nothing from this path that you may see; paths omit the mount point");
  }
  CO_ASSIGN_OR_RETURN(const RestoreCounts counts,
                      co_await RestoreTrash(client.session, client.credentials, search, std::move(options)));
  fmt::print("Restored {} files and {} directories.\n", counts.file_count, counts.directory_count);
  if (counts.superseded_count > 0) {
    fmt::print(
        "{} files stay in the trash, because other files have their names. --to restores them elsewhere.\n",
        counts.superseded_count);
  }
  if (counts.omitted_count > 0) {
    fmt::print(
        "{} paths were left out, because they seem to have been removed on purpose. Name one, or pass --all, "
        "to restore it.\n",
        counts.omitted_count);
  }
  if (counts.failure_count > 0)
    co_return MakeError(ECANCELED, "{} items were not restored, and stay in the trash", counts.failure_count);
  if (counts.superseded_count + counts.omitted_count > 0 && counts.file_count + counts.directory_count == 0)
    co_return MakeError(EEXIST, "nothing was restored");
  co_return {};
}

template <auto Run>
CLI::App& AddTrashSubcommand(CLI::App& trash, const char* name, const char* description,
                             const std::shared_ptr<TrashArguments>& arguments) {
  CLI::App& command = *trash.add_subcommand(name, description);
  command
      .add_option("PATH", arguments->path,
                  "The former path of a file or a tree, from the root of the file system")
      ->required();
  command
      .add_option("--since", arguments->since_text,
                  "Only removals from this local time on, such as \"2027-01-31 14:30\", or within this age, "
                  "such as 2h")
      ->type_name("TIME");
  command.add_option("--until", arguments->until_text, "Only removals up to this time or age")
      ->type_name("TIME");
  SetFileAction(command, [arguments](FileClient& client) -> Task<Result<>> {
    co_return AddPath(arguments->path, co_await Run(client, *arguments));
  });
  return command;
}

void AddTrashCommand(CLI::App& app) {
  CLI::App& trash =
      *app.add_subcommand("trash", "List and restore the files that were removed from projects");
  trash.require_subcommand(1);
  trash.footer("`mendfs project set --trash-seconds` turns the trash on.");
  const auto arguments = std::make_shared<TrashArguments>();
  CLI::App& list = AddTrashSubcommand<RunTrashList>(
      trash, "list", "Show what was removed at or below a path, and by whom", arguments);
  AddJsonFlag(list, arguments->prints_json);
  CLI::App& restore = AddTrashSubcommand<RunTrashRestore>(
      trash, "restore", "Put back what was removed at or below a path", arguments);
  restore.add_option("--to", arguments->destination_path, "Restore PATH under this path instead")
      ->type_name("PATH");
  restore.add_flag("--all", arguments->restores_all,
                   "Also restore what was removed on purpose, such as journals and lock files");
  restore.footer("Replaces no file. Of several versions of a file, the one that was removed last returns.");
}

const CommandRegistration kTrashRegistration(AddTrashCommand);

}  // namespace
}  // namespace mendfs
