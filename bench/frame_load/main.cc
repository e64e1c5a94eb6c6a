// Load generator that publishes frames on the mount points of any POSIX file system.
#include <fmt/format.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <cstdlib>
#include <ctime>

#include "load_generator.h"

namespace frame_load {
namespace {

void AddOptions(CLI::App& app, Options& options) {
  const CLI::Range positive(1, 1'000'000);
  app.add_option("MOUNT_POINT", options.mount_points, "Mount points of one namespace")->required();
  app.add_option("--run-name", options.run_name, "Top-level directory; must not exist");
  app.add_option("--max-frames", options.max_frame_count, "No frame starts after about this many attempts");
  app.option_defaults()->always_capture_default();
  app.add_option("--frame-size", options.frame_size, "Bytes; a multiple of 8, at least 32")
      ->transform(CLI::AsSizeValue(false));
  app.add_option("--write-size", options.write_size, "Bytes of each write call")
      ->transform(CLI::AsSizeValue(false))
      ->check(CLI::PositiveNumber);
  app.add_option("--rate", options.rate_per_second,
                 "Frames scheduled per second; latency counts from the scheduled start. 0: closed loop");
  app.add_option("--threads", options.thread_count, "Writers, assigned round-robin to the mount points")
      ->check(positive);
  app.add_option("--duration", options.duration_seconds,
                 "Seconds. With --rate, the backlog may take as long again");
  app.add_option("--grace", options.grace_seconds,
                 "Report threads still blocked this long after the last start");
  app.add_option("--directories", options.directory_count, "Directory count")->check(positive);
  app.add_option("--zipf", options.zipf_exponent, "Exponent of the directory skew; 0 is uniform");
  app.add_option("--race-fraction", options.race_fraction, "Fraction of frames that a race group publishes");
  app.add_option("--race-threads", options.race_thread_count, "Threads per race group; divides --threads");
  app.add_option("--verify-fraction", options.verify_fraction,
                 "Fraction of frames read through the next mount point right after the rename");
  app.add_option("--verify-after", options.verify_after_count,
                 "After the timed phase, read up to this many frames through the next mount point");
  app.add_option("--hot-names", options.hot_name_count, "Publish to this many fixed names; 0: unique names");
  app.add_option("--readers", options.reader_count, "Threads that stat, open and read the hot names");
  app.add_option("--fsync", options.fsync_file, "Call fsync on the file before close");
  app.add_option("--fsync-directory", options.fsync_directory, "Call fsync on the directory after rename");
  app.add_option("--temporary-style", options.temporary_style,
                 "suffix: NAME.tmpN; rsync: .NAME.tmpN; random: unrelated to NAME")
      ->check(CLI::IsMember({"suffix", "rsync", "random"}));
}

void ValidateOptions(const Options& options) {
  if (options.frame_size < 32 || options.frame_size % 8 != 0) {
    throw CLI::ValidationError("--frame-size must be a multiple of 8, at least 32");
  }
  if (options.race_fraction > 0 &&
      (options.race_thread_count < 2 || options.thread_count % options.race_thread_count != 0)) {
    throw CLI::ValidationError("--race-threads must be at least 2 and divide --threads");
  }
  if (options.reader_count > 0 && options.hot_name_count == 0) {
    throw CLI::ValidationError("--readers requires --hot-names");
  }
}

int RunLoad(const Options& options) {
  LoadGenerator generator(options);
  generator.CreateNamespace();
  generator.RunTimedPhase();
  fmt::print(stderr, "timed phase ended\n");
  generator.VerifyPublishedFrames();
  return generator.PrintReport() ? 0 : 1;
}

}  // namespace
}  // namespace frame_load

int main(int argc, char** argv) {
  CLI::App app("Publishes frames (open with O_EXCL, write, fsync, close, rename) and prints one JSON line.");
  app.footer(
      "Exit status: 0 completed (see \"errors\"), 1 verification failure, 2 usage or setup error,\n"
      "3 threads still blocked after --grace.");
  frame_load::Options options{.run_name = fmt::format("run-{}-{}", std::time(nullptr), getpid())};
  frame_load::AddOptions(app, options);
  try {
    app.parse(argc, argv);
    frame_load::ValidateOptions(options);
    return frame_load::RunLoad(options);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : 2;
  } catch (const std::exception& error) {
    fmt::print(stderr, "frame_load: {}\n", error.what());
    return 2;
  }
}
