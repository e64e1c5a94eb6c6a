// The mendfs executable: process-wide setup and command dispatch.
#include <fcntl.h>
#include <spdlog/cfg/env.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>
#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <span>

#include "base/program_info.h"
#include "runtime/standard_error_sink.h"
#include "tools/cli/command.h"

namespace {

constexpr int kUsageExitStatus = 2;

// A server holds one descriptor for each client connection.
void RaiseDescriptorLimit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

// Otherwise a socket or a store's file would take the number of a closed stream, and receive its output. The
// opposite access mode makes each use fail, as that of a closed stream does.
void ReserveStandardDescriptors() {
  for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (fcntl(descriptor, F_GETFD) < 0) open("/dev/null", descriptor == STDIN_FILENO ? O_WRONLY : O_RDONLY);
  }
}

// Unlike fmt::print, it does not throw if the standard error cannot be written.
int ReportFailure(std::string_view message) {
  std::fputs(fmt::format("mendfs: {}\n", message).c_str(), stderr);
  return 1;
}

// CLI11 would discard it as the end of a subcommand, and the command would use a default path.
void RejectSubcommandTerminator(std::span<char* const> arguments) {
  for (const std::string_view argument : arguments) {
    if (argument == "--") return;
    if (argument == "++") throw CLI::ValidationError("++", "write this name as ./++, or after --");
  }
}

}  // namespace

int main(int argc, char** argv) {
  ReserveStandardDescriptors();
  RaiseDescriptorLimit();
  std::signal(SIGPIPE, SIG_IGN);
  spdlog::default_logger()->sinks() = {std::make_shared<mendfs::StandardErrorSink<std::mutex>>()};
  spdlog::cfg::load_env_levels();

  CLI::App app("A replicated file system that repairs itself while clients keep writing.", "mendfs");
  app.set_version_flag("--version", "mendfs " + mendfs::GetBuildInfo().release);
  app.require_subcommand(1);
  mendfs::AddRegisteredCommands(app);
  try {
    RejectSubcommandTerminator(std::span(argv, argc));
    app.parse(argc, argv);
    return std::fflush(stdout) == 0 && std::ferror(stdout) == 0
               ? 0
               : ReportFailure("cannot write the standard output");
  } catch (const CLI::RuntimeError& error) {
    return error.get_exit_code();
  } catch (const CLI::ParseError& error) {
    // CLI11 checks requirements first, but an unknown argument is usually the cause of a missing one.
    const std::vector<std::string> unknown = app.remaining(/*recurse=*/true);
    const bool is_unknown_first = error.get_exit_code() != 0 && !unknown.empty();
    const int status = is_unknown_first ? app.exit(CLI::ExtrasError(unknown)) : app.exit(error);
    return status == 0 ? 0 : kUsageExitStatus;
  } catch (const std::exception& error) {
    return ReportFailure(error.what());
  }
}
