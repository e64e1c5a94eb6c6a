// Repeats one verified operation on numbered files of any POSIX file system, and prints one JSON line.
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <barrier>
#include <chrono>
#include <cmath>
#include <mutex>
#include <nlohmann/json.hpp>
#include <thread>

#include "frame_load/frame.h"

namespace frame_load {
namespace {

struct FileOptions {
  std::string operation;
  std::vector<std::string> directories;
  size_t file_count = 1;
  size_t file_size = 0;
  size_t read_size = kDefaultCallBytes;
  size_t thread_count = 1;
  double duration_seconds = 3600;
  bool repeats = false;
};

// Each operation returns the reason why it failed, or an empty string.
using Operation = std::string (*)(const FileOptions& options, const std::string& path, size_t file_index);

std::string CreateFile(const FileOptions& options, const std::string& path, size_t file_index) {
  Frame frame(options.file_size, '\0');
  FillFrame(frame, file_index, 0);
  return CreateFrameFile(path, frame);
}

std::string StatFile(const FileOptions& options, const std::string& path, size_t /*file_index*/) {
  struct stat attributes{};
  if (stat(path.c_str(), &attributes) != 0) return FormatErrno("stat");
  return std::cmp_equal(attributes.st_size, options.file_size) ? "" : "size_mismatch";
}

std::string StatMissingFile(const FileOptions& /*options*/, const std::string& path, size_t /*file_index*/) {
  struct stat attributes{};
  if (stat((path + ".missing").c_str(), &attributes) == 0) return "unexpected_file";
  return errno == ENOENT ? "" : FormatErrno("stat");
}

std::string ReadFile(const FileOptions& options, const std::string& path, size_t file_index) {
  return FindFrameError(path, options.file_size, {file_index, 0, 1}, options.read_size);
}

std::string MakeDirectory(const FileOptions& /*options*/, const std::string& path, size_t /*file_index*/) {
  return mkdir(path.c_str(), 0755) == 0 ? "" : FormatErrno("mkdir");
}

// Half of the draws go to the first eighth of the files.
size_t DrawSkewedIndex(uint64_t sequence, size_t file_count) {
  return static_cast<size_t>(std::pow(HashToUnitInterval(sequence), 3) * file_count);
}

int RunOperations(const FileOptions& options, Operation operation) {
  std::chrono::steady_clock::time_point start_time;
  std::barrier start_barrier(static_cast<ptrdiff_t>(options.thread_count),
                             [&]() noexcept { start_time = std::chrono::steady_clock::now(); });
  const auto get_elapsed_seconds = [&] {
    return std::chrono::duration<double>(std::chrono::steady_clock::now() - start_time).count();
  };
  std::atomic<uint64_t> next_sequence = 0;
  std::atomic<uint64_t> success_count = 0;
  std::mutex mutex;
  std::map<std::string, uint64_t> error_counts;
  const auto run_thread = [&](const std::string& directory) {
    if (operation == ReadFile) PrepareReadBuffer(options.file_size);
    start_barrier.arrive_and_wait();
    while (get_elapsed_seconds() < options.duration_seconds) {
      const uint64_t sequence = next_sequence++;
      const size_t file_index = options.repeats ? DrawSkewedIndex(sequence, options.file_count) : sequence;
      if (file_index >= options.file_count) return;
      const std::string error =
          operation(options, fmt::format("{}/file{}", directory, file_index), file_index);
      if (error.empty()) {
        ++success_count;
        continue;
      }
      const std::scoped_lock lock(mutex);
      ++error_counts[error];
    }
  };
  std::vector<std::jthread> threads(options.thread_count);
  for (size_t index = 0; index < threads.size(); ++index) {
    threads[index] = std::jthread(run_thread, options.directories[index % options.directories.size()]);
  }
  threads.clear();
  const nlohmann::json report = {
      {"operations", success_count.load()}, {"seconds", get_elapsed_seconds()}, {"errors", error_counts}};
  fmt::print("{}\n", report.dump());
  return error_counts.empty() ? 0 : 1;
}

int RunCommand(int argc, char** argv) {
  const std::map<std::string, Operation> operations = {{"create", CreateFile},
                                                       {"stat", StatFile},
                                                       {"stat-missing", StatMissingFile},
                                                       {"read", ReadFile},
                                                       {"mkdir", MakeDirectory}};
  FileOptions options;
  CLI::App app(
      "Applies OPERATION to file0, file1, ... and prints one JSON line. Exit status 1: a call failed.");
  app.add_option("OPERATION", options.operation)->required()->check(CLI::IsMember(operations));
  app.add_option("DIRECTORY", options.directories, "One directory, through one or more mount points")
      ->required();
  app.option_defaults()->always_capture_default();
  app.add_option("--files", options.file_count, "File count")->check(CLI::PositiveNumber);
  app.add_option("--size", options.file_size, "Bytes of each file: 0, or a multiple of 8 from 32")
      ->transform(CLI::AsSizeValue(false));
  app.add_option("--read-size", options.read_size, "Bytes of each read call")
      ->transform(CLI::AsSizeValue(false))
      ->check(CLI::PositiveNumber);
  app.add_option("--threads", options.thread_count, "Assigned round-robin to the directories")
      ->check(CLI::Range(1, 4096));
  app.add_option("--duration", options.duration_seconds, "No operation starts after this many seconds");
  app.add_flag("--repeat", options.repeats,
               "Draw files from a skewed distribution instead of using each once");
  app.callback([&] {
    const bool is_empty = options.file_size == 0 && options.operation != "read";
    if (!is_empty && (options.file_size < 32 || options.file_size % 8 != 0)) {
      throw CLI::ValidationError("--size must be a multiple of 8, at least 32");
    }
  });
  CLI11_PARSE(app, argc, argv);
  return RunOperations(options, operations.at(options.operation));
}

}  // namespace
}  // namespace frame_load

int main(int argc, char** argv) {
  try {
    return frame_load::RunCommand(argc, argv);
  } catch (const std::exception& error) {
    fmt::print(stderr, "file_load: {}\n", error.what());
    return 2;
  }
}
