// mendfs bench publish.
#include <atomic>
#include <csignal>

#include "tools/bench/publish_benchmark.h"
#include "tools/cli/command.h"

namespace mendfs {
namespace {

struct BenchArguments {
  PublishBenchmarkOptions options;
  bool prints_json = false;
};

std::atomic<bool> is_interrupted = false;

Result<> RunBenchmark(BenchArguments arguments) {
  arguments.options.should_stop = [] { return is_interrupted.load(); };
  arguments.options.handle_start = [] {
    std::ignore = std::signal(SIGINT, [](int) {
      is_interrupted = true;
      std::ignore = std::signal(SIGINT, SIG_DFL);
    });
    std::fputs("Publishing; SIGINT ends the run early and prints its result.\n", stderr);
  };
  ASSIGN_OR_RETURN(const PublishBenchmarkResult result, RunPublishBenchmark(arguments.options));
  fmt::print("{}", arguments.prints_json ? FormatAsJson(result) : FormatAsText(result));
  if (result.error_count > 0) throw CLI::RuntimeError(1);
  return {};
}

void AddWorkloadOptions(CLI::App& command, PublishBenchmarkOptions& options) {
  command.add_flag("--unlink", options.unlinks_frames, "Remove frames at the rate of publishing");
  command.add_flag("--publish-file", options.uses_publish_file, "Use one PublishFile call for each frame");
  command.add_flag("--random-names", options.uses_random_names,
                   "Use temporary names that do not reveal the final name, instead of NAME.tmpN");
  command.add_flag("--never-paused", options.is_never_paused,
                   "Use leases in a virtual machine, like the mount option never_paused");
  command.add_option("--count", options.frame_count, "Publish this many frames and ignore --duration");
  command.add_option("--rate", options.rate_per_second, "Offer this many publishes per second (open loop)");
  command.add_option("--set", options.set_index, "Use only names that hash to this replica set");
  command.add_option("--threads", options.thread_count,
                     "Event loop threads; by default derived from the load");
  command.add_option("--sessions", options.session_count,
                     "Sessions, each with its own connections; by default one for each thread");
  command.add_option("--root", options.root_path,
                     "A directory that several runs can share; by default a new one");
  command.add_option("--shards", options.shard_count, "Shard count of the directories; by default inherited");
  command.add_option("--start-at", options.start_unix_seconds,
                     "Unix time of the start, at most an hour from now");
  command.add_flag("--histograms", options.reports_histograms, "Add each interval's latencies to the JSON");
  command.add_option("--log-calls-over", options.slow_call_milliseconds,
                     "Log the rounds of calls that take more milliseconds than this");
  command.option_defaults()->always_capture_default();
  command.add_option("--clients", options.client_count, "Concurrent publishers");
  command.add_option("--size", options.frame_bytes, "Bytes of each frame; K, M and G are powers of 1024")
      ->transform(CLI::AsSizeValue(/*kb_is_1000=*/false).description(""));
  command.add_option("--duration", options.duration_seconds, "Seconds");
  command.add_option("--directories", options.directory_count,
                     "Directories, chosen with a Zipf distribution");
  command.add_option("--raced-share", options.raced_share, "Share of frames renamed onto contended names");
  command.add_option("--verified-share", options.verified_share, "Share of frames read back during the run");
  command.add_option("--interval", options.interval_seconds, "Seconds of each interval of the timeline");
}

void AddBenchCommand(CLI::App& app) {
  const auto arguments = std::make_shared<BenchArguments>();
  CLI::App& bench = *app.add_subcommand("bench", "Measure a cluster")->require_subcommand(1);
  CLI::App& publish =
      *bench.add_subcommand("publish", "Create, write, close and rename frames, and verify them");
  publish.footer("Exits with status 1 if a call or a verification failed.");
  AddConfigOption(publish, arguments->options.config_path);
  AddJsonFlag(publish, arguments->prints_json);
  AddWorkloadOptions(publish, arguments->options);
  SetAction(publish, [arguments] { return RunBenchmark(*arguments); });
}

const CommandRegistration kBenchRegistration(AddBenchCommand);

}  // namespace
}  // namespace mendfs
