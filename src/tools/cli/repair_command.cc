// mendfs repair.
#include <atomic>

#include "base/task_group.h"
#include "runtime/worker_pool.h"
#include "tools/admin/repair_tree.h"
#include "tools/cli/command.h"
#include "tools/cli/command_client.h"
#include "tools/cli/terminal.h"

namespace mendfs {
namespace {

struct RepairArguments {
  std::filesystem::path config_path;
  bool is_dry_run = false;
};

Result<> RunRepair(const RepairArguments& arguments) {
  ASSIGN_OR_RETURN(const auto client, CommandClient::Connect(arguments.config_path));
  size_t problem_count = 0;
  // A slow reader of the output must not stop the event loop. One thread keeps the order.
  std::atomic<bool> has_failed = false;
  WorkerPool printer(client->loop, 1);
  TaskGroup prints(client->loop);
  const auto report_problem = [&](const std::string& path, std::string_view problem) {
    ++problem_count;
    const std::string line = fmt::format("{}: {}\n", EscapeName(path), EscapeName(problem));
    prints.Spawn(printer.Execute([line, &has_failed] {
      if (std::fputs(line.c_str(), stdout) < 0 || std::fflush(stdout) != 0) has_failed = true;
    }));
  };
  const auto flush_reports = [&]() -> Task<bool> {
    co_await printer.Execute([] {});
    co_return !has_failed;
  };
  const TreeRepairOptions options{arguments.is_dry_run, report_problem, flush_reports};
  const Result<> repaired = client->loop.RunUntilComplete(RepairTree(client->session, options));
  client->loop.RunUntilComplete(prints.WaitForAll());
  RETURN_IF_ERROR(repaired);
  client->loop.RunUntilComplete(client->session.Drain());
  fmt::print("{} {} problems.\n", arguments.is_dry_run ? "Found" : "Repaired", problem_count);
  return {};
}

void AddRepairCommand(CLI::App& app) {
  const auto arguments = std::make_shared<RepairArguments>();
  CLI::App& repair =
      *app.add_subcommand("repair", "Make the namespace usable again after `server recover` lost data");
  repair.footer(
      "Prints and removes the names of lost files and the duplicate names of lost renames, and restores "
      "lost\n"
      "links, parents and directory shards. Files that have lost their name appear in /lost+found.\n"
      "Needs the admin key.");
  AddConfigOption(repair, arguments->config_path);
  repair.add_flag("--dry-run", arguments->is_dry_run, "Only print the paths");
  SetAction(repair, [arguments] { return RunRepair(*arguments); });
}

const CommandRegistration kRepairRegistration(AddRepairCommand);

}  // namespace
}  // namespace mendfs
