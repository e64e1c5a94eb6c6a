// The mendfs executable: process-wide setup and command dispatch.
#include <spdlog/cfg/env.h>
#include <spdlog/sinks/stdout_color_sinks.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include <csignal>

#include "cli/command.h"

namespace {

constexpr int kUsageExitStatus = 2;

// A server holds one descriptor for each client connection.
void RaiseDescriptorLimit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

}  // namespace

int main(int argc, char** argv) {
  RaiseDescriptorLimit();
  std::signal(SIGPIPE, SIG_IGN);
  spdlog::default_logger()->sinks() = {std::make_shared<spdlog::sinks::stderr_color_sink_mt>()};
  spdlog::cfg::load_env_levels();

  CLI::App app("A replicated file system that repairs itself while clients keep writing.", "mendfs");
  app.set_version_flag("--version", "mendfs " MENDFS_VERSION);
  app.require_subcommand(1);
  mendfs::AddRegisteredCommands(app);
  try {
    app.parse(argc, argv);
    return 0;
  } catch (const CLI::RuntimeError& error) {
    return error.get_exit_code();
  } catch (const CLI::ParseError& error) {
    // CLI11 checks requirements first, but an unknown argument is usually the cause of a missing one.
    const std::vector<std::string> unknown = app.remaining(/*recurse=*/true);
    const bool is_unknown_first = error.get_exit_code() != 0 && !unknown.empty();
    const int status = is_unknown_first ? app.exit(CLI::ExtrasError(unknown)) : app.exit(error);
    return status == 0 ? 0 : kUsageExitStatus;
  } catch (const std::exception& error) {
    fmt::print(stderr, "mendfs: {}\n", error.what());
    return 1;
  }
}
