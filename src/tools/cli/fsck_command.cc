// mendfs fsck.

#include <fmt/ranges.h>

#include "tools/admin/fsck.h"
#include "tools/admin/reports.h"
#include "tools/cli/command.h"
#include "tools/cli/command_client.h"

namespace mendfs {
namespace {

struct FsckArguments {
  std::filesystem::path config_path;
  bool prints_json = false;
};

void PrintJson(const FsckReport& report) {
  Report problems = Report::array();
  for (const FsckProblem& problem : report.problems) {
    problems.push_back({{"key", FormatKey(problem.key)}, {"description", problem.description}});
  }
  Report damaged_files = Report::array();
  for (const DamagedFile& file : report.damaged_files) {
    Report ranges = Report::array();
    for (const ByteRange& range : file.lost_ranges)
      ranges.push_back({{"offset", range.begin}, {"length", range.end - range.begin}});
    damaged_files.push_back({{"inode", file.file_id}, {"paths", file.paths}, {"lost_ranges", ranges}});
  }
  const Report summary = {{"problem_count", report.problem_count},
                          {"file_count", report.file_count},
                          {"directory_count", report.directory_count},
                          {"blob_count", report.blob_count},
                          {"orphan_count", report.orphan_count},
                          {"tombstone_count", report.tombstone_count},
                          {"misplaced_record_count", report.misplaced_record_count},
                          {"problems", problems},
                          {"damaged_files", damaged_files}};
  fmt::print("{}\n", SerializeReport(summary));
}

void PrintText(const FsckReport& report) {
  for (const FsckProblem& problem : report.problems) {
    fmt::print("{}: {}\n", FormatKey(problem.key), problem.description);
  }
  for (const DamagedFile& file : report.damaged_files) {
    const std::string names =
        file.paths.empty() ? "no name" : fmt::format("{:?}", fmt::join(file.paths, ", "));
    for (const ByteRange& range : file.lost_ranges)
      fmt::print("{} (inode {}): bytes {} to {} are lost\n", names, file.file_id, range.begin, range.end - 1);
  }
  if (report.misplaced_record_count > 0) {
    fmt::print(
        "{} records are on the wrong set, where no client reads them. A client of an earlier release wrote "
        "them with other [[sets]] in its configuration.\n",
        report.misplaced_record_count);
  }
  fmt::print("Checked {} files, {} directories and {} blobs on all replicas: {} problems.\n",
             report.file_count, report.directory_count, report.blob_count, report.problem_count);
}

Result<> CheckCluster(const FsckArguments& arguments) {
  ASSIGN_OR_RETURN(const std::unique_ptr<CommandClient> client,
                   CommandClient::Connect(arguments.config_path));
  ASSIGN_OR_RETURN(const FsckReport report, client->loop.RunUntilComplete(RunFsck(client->session)));
  (arguments.prints_json ? PrintJson : PrintText)(report);
  if (report.problem_count > 0) throw CLI::RuntimeError(1);
  return {};
}

void AddFsckCommand(CLI::App& app) {
  const auto arguments = std::make_shared<FsckArguments>();
  CLI::App& command = *app.add_subcommand("fsck", "Compare the replicas and check the namespace, online");
  command.footer(
      "Changes nothing, and exits with status 1 if it finds a problem. Every server must be voting.\n"
      "A repair that is still owed counts as a problem, so run `mendfs heal wait` first.");
  AddConfigOption(command, arguments->config_path);
  AddJsonFlag(command, arguments->prints_json);
  SetAction(command, [arguments] { return CheckCluster(*arguments); });
}

const CommandRegistration kFsckRegistration(AddFsckCommand);

}  // namespace
}  // namespace mendfs
