// Logs each operation that a cluster acknowledges, and later verifies that none was lost. Run it on a machine
// that the faults spare.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <array>
#include <atomic>
#include <fstream>
#include <map>
#include <mutex>
#include <random>
#include <thread>

#include "mendfs/blocking_client.h"
#include "tools/workload/frame_content.h"

namespace mendfs {
namespace {

constexpr size_t kMaxStepCount = 8;
constexpr size_t kMaxSmallWriteBytes = 4096;
// One write in kLargeWriteInterval has up to this size, which takes the log's other write path.
constexpr size_t kMaxLargeWriteBytes = size_t{512} << 10U;
constexpr size_t kLargeWriteInterval = 200;
constexpr size_t kMaxPrintedLossCount = 10;
constexpr std::chrono::milliseconds kDelayAfterError{100};

struct Options {
  std::string config_path;
  std::string log_path;
  std::string directory = "/durability";
  size_t thread_count = 64;
  double duration_seconds = 60;
};

enum class StepKind : uint8_t { kPublish, kAppend, kRename, kUnlink };
constexpr std::array kStepNames = {"publish", "append", "rename", "unlink"};

// The content under each of the two names of a file.
using FileState = std::array<std::optional<std::string>, 2>;

struct Step {
  StepKind kind = StepKind::kPublish;
  size_t name_index = 0;
  std::string bytes;
  FileState expected_state;  // After the step.
};

std::string MakePath(const Options& options, uint64_t file_number, size_t name_index) {
  return fmt::format("{}/{}/{}", options.directory, name_index, file_number);
}

// Each step is atomic. The steps depend only on `file_number`, so the log need not hold their content.
std::vector<Step> PlanSteps(uint64_t file_number) {
  std::mt19937_64 generator(file_number);
  std::vector<Step> steps(1 + generator() % kMaxStepCount);
  FileState state;
  size_t name_index = 0;
  for (Step& step : steps) {
    if (state[name_index]) step.kind = static_cast<StepKind>(generator() % kStepNames.size());
    step.name_index = name_index;
    const size_t max_bytes =
        generator() % kLargeWriteInterval == 0 ? kMaxLargeWriteBytes : kMaxSmallWriteBytes;
    const size_t byte_count = 1 + generator() % max_bytes;
    step.bytes = bench::MakeFrameContent(generator(), "", byte_count);
    if (step.kind == StepKind::kPublish) state[name_index] = step.bytes;
    if (step.kind == StepKind::kAppend) state[name_index] = state[name_index].value_or("") + step.bytes;
    if (step.kind == StepKind::kUnlink) state[name_index].reset();
    if (step.kind == StepKind::kRename) {
      std::swap(state[0], state[1]);
      name_index = 1 - name_index;
    }
    step.expected_state = state;
  }
  return steps;
}

Result<> ApplyStep(const BlockingClient& client, const Options& options, uint64_t file_number,
                   const Step& step) {
  const std::string path = MakePath(options, file_number, step.name_index);
  if (step.kind == StepKind::kUnlink) return client.Unlink(path);
  if (step.kind == StepKind::kRename) {
    return client.Rename(path, MakePath(options, file_number, 1 - step.name_index));
  }
  if (step.kind == StepKind::kPublish) {
    RETURN_IF_ERROR(client.PublishFile(path, step.bytes));
    return {};
  }
  ASSIGN_OR_RETURN(const FileHandle file, client.Open(path, O_WRONLY | O_APPEND));
  RETURN_IF_ERROR(client.Append(file, step.bytes));
  return {};
}

void RunThreads(size_t thread_count, const std::function<void()>& function) {
  std::vector<std::jthread> threads(thread_count);
  for (std::jthread& thread : threads) thread = std::jthread(function);
}

// A line of the log is: file number, count of its acknowledged steps, name of the latest step.
Result<> RecordOperations(const BlockingClient& client, const Options& options) {
  for (const char* suffix : {"", "/0", "/1"}) {
    const Result<Attributes> result = client.MakeDirectory(options.directory + suffix);
    if (!HasErrorCode(result, EEXIST)) RETURN_IF_ERROR(result);
  }
  std::ofstream log(options.log_path, std::ios::app);
  if (!log) return MakeError(errno, "cannot open {}", options.log_path);
  std::mutex mutex;
  std::map<std::string, uint64_t> count_by_outcome;
  const auto deadline =
      std::chrono::steady_clock::now() + std::chrono::duration<double>(options.duration_seconds);
  // Stops at the first error, so that at most one step of a file has an unknown outcome.
  const auto apply_steps = [&](uint64_t file_number) {
    size_t step_count = 0;
    return std::ranges::all_of(PlanSteps(file_number), [&](const Step& step) {
      const Result<> result = ApplyStep(client, options, file_number, step);
      const char* step_name = kStepNames[static_cast<size_t>(step.kind)];
      const std::lock_guard lock(mutex);
      ++count_by_outcome[result ? step_name : std::generic_category().message(result.error().code)];
      if (result) log << file_number << ' ' << ++step_count << ' ' << step_name << '\n' << std::flush;
      return result.has_value();
    });
  };
  RunThreads(options.thread_count, [&] {
    std::random_device device;
    while (std::chrono::steady_clock::now() < deadline) {
      if (!apply_steps(std::uniform_int_distribution<uint64_t>()(device))) {
        std::this_thread::sleep_for(kDelayAfterError);
      }
    }
  });
  for (const auto& [outcome, count] : count_by_outcome) fmt::print("{}: {}\n", outcome, count);
  if (!log) return MakeError(EIO, "cannot write {}", options.log_path);
  return {};
}

// The step that follows the acknowledged ones may have been applied too.
Result<> VerifyFile(const BlockingClient& client, const Options& options, uint64_t file_number,
                    size_t acknowledged_count) {
  FileState state;
  for (size_t name_index = 0; name_index < state.size(); ++name_index) {
    Result<std::string> content = client.ReadFile(MakePath(options, file_number, name_index));
    if (HasErrorCode(content, ENOENT)) continue;
    ASSIGN_OR_RETURN(state[name_index], std::move(content));
  }
  const std::vector<Step> steps = PlanSteps(file_number);
  for (const size_t step_count : {acknowledged_count, acknowledged_count + 1}) {
    if (step_count - 1 < steps.size() && steps[step_count - 1].expected_state == state) return {};
  }
  return MakeError(EBADMSG, "the state is not that after step {} of {}", acknowledged_count, steps.size());
}

Result<> VerifyOperations(const BlockingClient& client, const Options& options) {
  std::ifstream log(options.log_path);
  std::map<uint64_t, size_t> step_count_by_file;
  uint64_t operation_count = 0;
  std::string step_name;
  for (uint64_t file_number = 0; log >> file_number >> step_count_by_file[file_number] >> step_name;) {
    ++operation_count;
  }
  if (!log.eof() || operation_count == 0) {
    return MakeError(EINVAL, "line {} of {} is missing or malformed", operation_count + 1, options.log_path);
  }
  const std::vector<std::pair<uint64_t, size_t>> files(step_count_by_file.begin(), step_count_by_file.end());
  std::atomic<size_t> next_index = 0;
  std::atomic<size_t> loss_count = 0;
  RunThreads(options.thread_count, [&] {
    for (size_t index = next_index++; index < files.size(); index = next_index++) {
      const Result<> result = VerifyFile(client, options, files[index].first, files[index].second);
      if (result || ++loss_count > kMaxPrintedLossCount) continue;
      fmt::print("file {}: {}\n", files[index].first, FormatError(result.error()));
    }
  });
  fmt::print("{} acknowledged operations on {} files; {} files are wrong or unreadable\n", operation_count,
             files.size(), loss_count.load());
  if (loss_count > 0) return MakeError(EBADMSG, "acknowledged operations were lost");
  return {};
}

int RunCommand(int argument_count, char** arguments) {
  Options options;
  std::string mode;
  CLI::App app("Log acknowledged publishes, appends, renames and unlinks, or verify such a log");
  app.option_defaults()->always_capture_default();
  app.add_option("MODE", mode)->required()->check(CLI::IsMember({"record", "verify"}));
  app.add_option("--config", options.config_path, "The cluster's configuration file")->required();
  app.add_option("--log", options.log_path, "A local file, to which record appends")->required();
  app.add_option("--directory", options.directory, "A directory in the cluster, created if missing");
  app.add_option("--threads", options.thread_count, "Concurrent operations")->check(CLI::Range(1, 4096));
  app.add_option("--duration", options.duration_seconds, "Seconds to record")
      ->check(CLI::Range(0, 1'000'000));
  CLI11_PARSE(app, argument_count, arguments);
  const Result<> result = BlockingClient::Connect(options.config_path).and_then([&](const auto& client) {
    return mode == "record" ? RecordOperations(client, options) : VerifyOperations(client, options);
  });
  if (!result) fmt::print(stderr, "durability_check: {}\n", FormatError(result.error()));
  return result ? 0 : 1;
}

}  // namespace
}  // namespace mendfs

int main(int argument_count, char** arguments) { return mendfs::RunCommand(argument_count, arguments); }
