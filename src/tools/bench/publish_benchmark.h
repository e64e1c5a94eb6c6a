// The frame publishing benchmark: create, write, close and rename through the public library.
#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"

namespace mendfs {

// Each comment starts with the command line option.
struct PublishBenchmarkOptions {
  std::filesystem::path config_path;  // --config
  size_t client_count = 64;           // --clients: concurrent publishers.
  uint64_t frame_bytes = 4096;        // --size
  double duration_seconds = 10;       // --duration
  uint64_t frame_count = 0;           // --count: publish this many frames and ignore the duration. 0: off.
  size_t thread_count = 0;            // --threads: event-loop threads. 0: derived from --clients and --size.
  size_t session_count = 0;           // --sessions: sessions, each with its own connections. 0: one a thread.
  double rate_per_second = 0;         // --rate: open loop at this offered rate. 0: closed loop.
  size_t directory_count = 100;       // --directories: chosen with a Zipf distribution.
  double raced_share = 0.05;          // --raced-share: share of frames renamed onto contended names.
  double verified_share = 0.01;       // --verified-share: share of frames read back during the run.
  bool unlinks_frames = false;        // --unlink: remove frames at the rate of publishing.
  bool uses_publish_file = false;     // --publish-file: one PublishFile call instead of four calls.
  bool uses_random_names = false;     // --random-names: temporary names are not of the form NAME.tmpN.
  bool is_never_paused = false;       // --never-paused: see ClientOptions::is_never_paused.
  std::optional<size_t> set_index;    // --set: use only names that hash to this replica set.
  double interval_seconds = 1;        // --interval: resolution of the timeline.
  std::string root_path;            // --root: a directory that several processes can share. Empty: a new one.
  uint32_t shard_count = 0;         // --shards: of the directories of the frames. 0: inherited.
  double start_unix_seconds = 0;    // --start-at: after the setup, wait for this time.
  bool reports_histograms = false;  // --histograms: lets the results of several processes be merged.
  uint32_t slow_call_milliseconds = 0;  // --log-calls-over: see ClientOptions::slow_call_threshold.
  std::function<void()> handle_start;   // Optional. Called when the setup has finished.
  std::function<bool()> should_stop;    // Optional, and thread-safe. True ends the run early.
};

// The publishes that completed in one interval.
struct PublishInterval {
  double start_seconds = 0;
  uint64_t publish_count = 0;
  uint64_t error_count = 0;
  double p50_ms = 0;
  double p99_ms = 0;
  double max_ms = 0;
  std::map<uint64_t, uint64_t> count_by_microseconds;  // Only with reports_histograms.
};

struct PublishBenchmarkResult {
  PublishBenchmarkOptions options;  // With the derived thread_count and session_count.
  std::string directory;            // The run's directory in the file system.
  double start_unix_seconds = 0;
  double elapsed_seconds = 0;
  uint64_t publish_count = 0;
  double publishes_per_second = 0;
  double megabytes_per_second = 0;
  // Of whole publishes, failed ones included. In an open loop, from the scheduled start.
  double p50_ms = 0;
  double p99_ms = 0;
  double max_ms = 0;
  double max_call_ms = 0;  // The slowest single library call.
  // Failed calls and failed verifications. The command should exit with a failure status unless it is 0.
  uint64_t error_count = 0;
  std::map<std::string, uint64_t> error_counts_by_name;  // By errno name. EBADMSG: wrong content.
  std::string first_error;
  uint64_t verified_during_count = 0;
  uint64_t verified_after_count = 0;
  uint64_t verification_failure_count = 0;
  double cpu_microseconds_per_publish = 0;  // Of the whole benchmark process.
  std::vector<PublishInterval> timeline;
};

// Blocks until the run and its verification have finished. Fails only on bad options or during setup.
Result<PublishBenchmarkResult> RunPublishBenchmark(const PublishBenchmarkOptions& options);

// Both end with a newline. The JSON form is one line.
std::string FormatAsJson(const PublishBenchmarkResult& result);
std::string FormatAsText(const PublishBenchmarkResult& result);

}  // namespace mendfs
