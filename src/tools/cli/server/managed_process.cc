#include "tools/cli/server/managed_process.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <poll.h>
#include <unistd.h>

extern "C" {  // glibc 2.36 omits the linkage specification.
#include <sys/pidfd.h>
}

#include <algorithm>
#include <array>
#include <chrono>
#include <csignal>
#include <fstream>

#include "tools/cli/local_file.h"

namespace mendfs {
namespace {

using std::chrono::steady_clock;

constexpr std::chrono::seconds kTerminationTimeout(10);
constexpr std::chrono::seconds kKillTimeout(60);
constexpr flock kWholeFileLock{.l_type = F_WRLCK, .l_whence = SEEK_SET};

// Runs between fork and exec, so every call is async-signal-safe. Returns only on failure, with errno set.
void ExecuteDetached(const char* pid_path, const char* log_path, char* const* arguments) {
  setsid();
  const int input = open("/dev/null", O_RDONLY);
  if (input < 0) return;
  const int log = open(log_path, O_WRONLY | O_CREAT | O_APPEND | O_NOFOLLOW, 0600);
  if (log < 0 || dup2(input, STDIN_FILENO) < 0 || dup2(log, STDOUT_FILENO) < 0 ||
      dup2(log, STDERR_FILENO) < 0 || chdir("/") != 0 ||
      close_range(STDERR_FILENO + 1, ~0U, CLOSE_RANGE_CLOEXEC) != 0) {
    return;
  }
  const int pid_file = open(pid_path, O_WRONLY | O_CREAT | O_NOFOLLOW, 0644);
  if (pid_file >= 0 && fcntl(pid_file, F_SETLK, &kWholeFileLock) == 0) execv(arguments[0], arguments);
}

// Returns a pidfd, or -1 if the process is not running.
int OpenProcess(const ManagedProcess& process) {
  const std::optional<pid_t> process_id = process.FindProcessId();
  const int descriptor = process_id ? pidfd_open(*process_id, 0) : -1;
  if (descriptor < 0 || process.FindProcessId() == process_id) return descriptor;
  close(descriptor);
  return -1;
}

bool WaitForExit(int process_descriptor, steady_clock::time_point deadline) {
  const auto timeout = std::chrono::ceil<std::chrono::milliseconds>(deadline - steady_clock::now());
  pollfd request{.fd = process_descriptor, .events = POLLIN};
  return poll(&request, 1, std::max<int>(0, timeout.count())) == 1;
}

}  // namespace

ManagedProcess::ManagedProcess(const std::filesystem::path& directory, std::string name)
    : name_(std::move(name)),
      pid_path_(absolute(directory) / "run" / (name_ + ".pid")),
      log_path_(absolute(directory) / "logs" / (name_ + ".log")) {}

std::optional<pid_t> ManagedProcess::FindProcessId() const {
  const int pid_file = open(pid_path_.c_str(), O_RDONLY | O_CLOEXEC);
  if (pid_file < 0) return std::nullopt;
  flock lock = kWholeFileLock;
  const bool is_locked = fcntl(pid_file, F_GETLK, &lock) == 0 && lock.l_type != F_UNLCK;
  close(pid_file);
  return is_locked ? std::optional(lock.l_pid) : std::nullopt;
}

Result<> ManagedProcess::Start(std::vector<std::string> arguments) const {
  create_directories(pid_path_.parent_path());
  create_directories(log_path_.parent_path());
  arguments.insert(arguments.begin(), std::filesystem::read_symlink("/proc/self/exe"));
  std::vector<char*> pointers(arguments.size() + 1);
  std::ranges::transform(arguments, pointers.begin(), [](std::string& argument) { return argument.data(); });

  std::array<int, 2> error_pipe{};
  if (pipe2(error_pipe.data(), O_CLOEXEC) != 0) return MakeError(errno, "cannot create a pipe");
  const pid_t child_id = fork();
  if (child_id == 0) {
    ExecuteDetached(pid_path_.c_str(), log_path_.c_str(), pointers.data());
    _exit(write(error_pipe[1], &errno, sizeof(errno)) < 0 ? 2 : 1);
  }
  int error_code = child_id < 0 ? errno : 0;
  close(error_pipe[1]);
  const bool has_failed = read(error_pipe[0], &error_code, sizeof(error_code)) != 0 || child_id < 0;
  close(error_pipe[0]);
  if (has_failed) {
    return MakeError(error_code, "cannot start {} with pid file {} and log {}", name_, pid_path_.string(),
                     log_path_.string());
  }
  ASSIGN_OR_RETURN(const LocalFile pid_file,
                   LocalFile::OpenArgument(pid_path_, O_WRONLY | O_TRUNC | O_NOFOLLOW));
  return pid_file.Write(fmt::format("{}\n", child_id));
}

Result<> ManagedProcess::SendSignal(int signal_number) const {
  const int descriptor = OpenProcess(*this);
  if (descriptor < 0) return MakeError(ESRCH, "{} is not running", name_);
  const absl::Cleanup close_descriptor = [descriptor] { close(descriptor); };
  if (pidfd_send_signal(descriptor, signal_number, nullptr, 0) == 0) return {};
  return MakeError(errno, "cannot signal {}", name_);
}

std::string ManagedProcess::DescribeLog() const {
  std::ifstream log(log_path_);
  std::string last_line;
  for (std::string line; std::getline(log, line);) last_line = line;
  return fmt::format("{} ends with: {}", log_path_.string(), last_line);
}

Result<> StopProcesses(std::span<const ManagedProcess> processes, int signal_number) {
  std::vector<int> descriptors(processes.size());
  std::ranges::transform(processes, descriptors.begin(), OpenProcess);
  const absl::Cleanup close_descriptors = [&] { std::ranges::for_each(descriptors, close); };
  for (size_t index = 0; index < processes.size(); ++index) {
    if (descriptors[index] < 0) continue;
    if (pidfd_send_signal(descriptors[index], signal_number, nullptr, 0) != 0 && errno != ESRCH) {
      return MakeError(errno, "cannot signal {}", processes[index].GetName());
    }
    pidfd_send_signal(descriptors[index], SIGCONT, nullptr, 0);
  }
  const steady_clock::time_point deadline = steady_clock::now() + kTerminationTimeout;
  for (size_t index = 0; index < processes.size(); ++index) {
    if (descriptors[index] < 0 || WaitForExit(descriptors[index], deadline)) continue;
    pidfd_send_signal(descriptors[index], SIGKILL, nullptr, 0);
    if (!WaitForExit(descriptors[index], steady_clock::now() + kKillTimeout)) {
      return MakeError(ETIMEDOUT, "{} did not exit after SIGKILL", processes[index].GetName());
    }
  }
  return {};
}

}  // namespace mendfs
