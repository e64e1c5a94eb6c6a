// A detached mendfs process with a log file and a pid file. The process holds a POSIX lock on the pid file,
// and the kernel reports the holder, so a stale pid file never leads to another process.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/result.h"

namespace mendfs {

class ManagedProcess {
 public:
  // Uses `directory`/run/`name`.pid and `directory`/logs/`name`.log.
  ManagedProcess(const std::filesystem::path& directory, std::string name);

  const std::string& GetName() const { return name_; }
  std::optional<pid_t> FindProcessId() const;

  // Runs this executable with `arguments`, in a new session and with none of the caller's descriptors.
  Result<> Start(std::vector<std::string> arguments) const;
  // Fails with ESRCH if the process is not running.
  Result<> SendSignal(int signal_number) const;
  // Returns the path and the last line of the log.
  std::string DescribeLog() const;

 private:
  std::string name_;
  std::filesystem::path pid_path_;
  std::filesystem::path log_path_;
};

// Sends `signal_number` to the processes that run, paused ones included, and returns once all have exited.
// Sends SIGKILL to those that remain after a timeout.
Result<> StopProcesses(std::span<const ManagedProcess> processes, int signal_number);

}  // namespace mendfs
