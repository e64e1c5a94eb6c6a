// mendfs locate.
#include "client/transaction/entries.h"
#include "tools/admin/locate.h"
#include "tools/admin/reports.h"
#include "tools/cli/file_client.h"

namespace mendfs {
namespace {

struct LocateArguments {
  std::string path;
  bool prints_json = false;
};

Report MakePlacementReport(const Placement& placement) {
  Report report = {{"set", placement.set_index},
                   {"slot", placement.slot},
                   {"checked_blob_count", placement.checked_blob_count},
                   {"has_unchecked_blobs", placement.has_unchecked_blobs}};
  for (const ReplicaCopy& copy : placement.copies) {
    report["replicas"].push_back(
        {{"server", copy.server_index},
         {"address", copy.address},
         {"state", copy.state},
         {"missing_blob_count", copy.missing_blob_count ? Report(*copy.missing_blob_count) : nullptr}});
  }
  return report;
}

void PrintPlacement(std::string_view title, const Placement& placement) {
  fmt::print("{}: set {}, slot {}\n", title, placement.set_index, placement.slot);
  for (const ReplicaCopy& copy : placement.copies) {
    fmt::print("  server {:<4} {:<24} {}", copy.server_index, copy.address, copy.state);
    if (copy.missing_blob_count) {
      fmt::print(", has {} of {} blobs", placement.checked_blob_count - *copy.missing_blob_count,
                 placement.checked_blob_count);
    }
    fmt::print("\n");
  }
  if (placement.has_unchecked_blobs) fmt::print("  Not all blobs were checked; `mendfs fsck` checks all.\n");
}

// Prints the entry's placement even if the name is absent or its set has no quorum.
Task<Result<>> LocatePath(FileClient& client, const LocateArguments& arguments) {
  Report report = Report::object();
  const auto add_placement = [&](const char* field, std::string_view title, const Placement& placement) {
    report[field] = MakePlacementReport(placement);
    if (!arguments.prints_json) PrintPlacement(title, placement);
  };
  CO_ASSIGN_OR_RETURN(const Location location,
                      co_await ResolvePath(client.session, client.credentials, arguments.path));
  if (location.name.size() > kMaxNameBytes) co_return MakeError(ENAMETOOLONG);
  if (!IsDotName(location.name)) {
    add_placement("entry", "Entry",
                  co_await LocateKey(client.session, MakeEntryKey(location.directory_id, location.name)));
  }
  const Result<DirectoryEntry> entry = co_await LookUpEntry(client.session, client.credentials, location);
  if (entry) {
    report["file_id"] = entry->file_id;
    add_placement("data", fmt::format("Inode {} and its data", entry->file_id),
                  co_await LocateFile(client.session, entry->file_id));
    if (S_ISDIR(entry->type)) {
      report["shard_count"] = GetShardCount(entry->file_id);
      if (!arguments.prints_json) fmt::print("Shards: {}\n", GetShardCount(entry->file_id));
    }
  }
  if (arguments.prints_json) fmt::print("{}\n", SerializeReport(report));
  CO_RETURN_IF_ERROR(entry);
  co_return {};
}

void AddLocateCommand(CLI::App& app) {
  const auto arguments = std::make_shared<LocateArguments>();
  CLI::App& locate =
      *app.add_subcommand("locate", "Show which servers hold a name and its data, and their states");
  locate.add_option("PATH", arguments->path, "A path from the root of the file system")->required();
  AddJsonFlag(locate, arguments->prints_json);
  SetFileAction(locate, [arguments](FileClient& client) -> Task<Result<>> {
    co_return AddPath(arguments->path, co_await LocatePath(client, *arguments));
  });
}

const CommandRegistration kLocateRegistration(AddLocateCommand);

}  // namespace
}  // namespace mendfs
