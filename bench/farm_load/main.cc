// Runs the steps of a render job on many mounts of one or more machines, with one thread for each mount.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <future>
#include <map>

#include "render_task.h"

namespace farm_load {
namespace {

constexpr const char* kStepHelp =
    R"(Steps, which start on all mounts at once, 1 s after the SECONDS of the previous one:
  mkdir:SECONDS         create one shared output directory, three levels deep, and publish a frame in it;
                        in a second such step the directory exists
  assets:SECONDS        read the same 50 small files, each after two misses
  list:SECONDS          list one directory of 200 frames
  create:SECONDS        open one new file with O_CREAT
  shared:SECONDS        take a shared flock on one file, read it, and close it
  exclusive:SECONDS     the same with an exclusive flock
  execute:SECONDS       run one program, a copy of /bin/true
  publish:SECONDS:RATE  publish and unlink RATE frames a second in one of 64 shared directories (Zipf)
  scatter:SECONDS:RATE  the same, with each frame in another directory
  job:SECONDS           publish --frames frames in a closed loop, however long that takes, and keep them
  paced:SECONDS         the same in an open loop, spread over SECONDS
  verify:SECONDS        read the frames that another task has published with the same --job and options
  idle:SECONDS
Exit status: 0 no error, 1 a failed call or a wrong answer, 2 usage or setup error.)";

Step ParseStep(const std::string& text) {
  const std::map<std::string, StepType> types = {
      {"mkdir", StepType::kMkdir},       {"assets", StepType::kAssets},
      {"list", StepType::kList},         {"publish", StepType::kPublish},
      {"scatter", StepType::kScatter},   {"job", StepType::kJob},
      {"paced", StepType::kPacedJob},    {"verify", StepType::kVerifyJob},
      {"idle", StepType::kIdle},         {"create", StepType::kCreate},
      {"shared", StepType::kSharedLock}, {"exclusive", StepType::kExclusiveLock},
      {"execute", StepType::kExecute}};
  const std::vector<std::string> fields = CLI::detail::split(text, ':');
  const auto parse_field = [&](size_t index, double& value) {
    return CLI::detail::lexical_cast(fields[index], value) && value > 0 && value <= 1e6;
  };
  if (const auto type = types.find(fields.front()); type != types.end()) {
    Step step{.text = text, .type = type->second};
    const bool has_rate = step.type == StepType::kPublish || step.type == StepType::kScatter;
    if (fields.size() == (has_rate ? 3 : 2) && parse_field(1, step.duration_seconds) &&
        (!has_rate || parse_field(2, step.rate_per_second)))
      return step;
  }
  throw CLI::ValidationError(fmt::format("--steps has '{}'; expected a step that --help lists", text));
}

void AddRunOptions(CLI::App& command, Options& options) {
  command.footer(kStepHelp);
  command
      .add_option_function<std::vector<std::string>>(
          "--steps",
          [&](const std::vector<std::string>& texts) {
            for (const std::string& text : texts) options.steps.push_back(ParseStep(text));
          },
          "Separated by commas")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->required();
  command.add_option("--start-at", options.start_unix_seconds, "Unix seconds; default: in 1 s");
  command.option_defaults()->always_capture_default();
  command.add_option("--index", options.machine_index, "Of this machine, below --count");
  command.add_option("--count", options.machine_count, "Machines");
  command.add_option("--verifiers", options.verifier_count,
                     "The last mount points only read frames back, and their requests are not counted");
  command
      .add_option("--verify-fraction", options.verify_fraction,
                  "Of the frames of publish, scatter and verify steps")
      ->check(CLI::Range(0.0, 1.0));
  command.add_option("--frame-size", options.frame_size, "Bytes")
      ->transform(CLI::AsSizeValue(false))
      ->check(CLI::Range(32U, 1U << 30U));
  command.add_option("--write-size", options.write_size, "Bytes of each write call")
      ->transform(CLI::AsSizeValue(false))
      ->check(CLI::PositiveNumber);
}

void AddJobOptions(CLI::App& command, Options& options) {
  command.add_option("--job", options.job_name, "Prefix of the names of a job's frames; default: --start-at");
  command.add_option("--frames", options.frame_count, "Of each task in a job")->check(CLI::PositiveNumber);
  command.add_option("--directories", options.directory_count, "That a job uses (Zipf)")
      ->check(CLI::Range(size_t{1}, kDirectoryCount));
  command.add_option("--racers", options.racer_count, "Tasks of a job that rename onto one name")
      ->check(CLI::PositiveNumber);
  command
      .add_option("--raced-fraction", options.raced_fraction, "Of a job's frames; all of them are verified")
      ->check(CLI::Range(0.0, 1.0));
}

void CompleteRunOptions(Options& options) {
  if (options.machine_index >= options.machine_count)
    throw CLI::ValidationError("--index must be below --count");
  if (options.verifier_count == 0 || options.verifier_count >= options.mount_points.size())
    throw CLI::ValidationError("--verifiers must be at least 1 and below the number of mount points");
  const double now = mendfs::bench::Seconds(std::chrono::system_clock::now().time_since_epoch()).count();
  if (options.start_unix_seconds == 0 && options.machine_count == 1) options.start_unix_seconds = now + 1;
  if (options.start_unix_seconds < now || options.start_unix_seconds > now + 3600)
    throw CLI::ValidationError("--start-at must be within the next hour, and is required with --count");
  if (options.job_name.empty()) options.job_name = fmt::format("{:.3f}", options.start_unix_seconds);
}

Report RunTasks(const Options& options) {
  Report report{
      .workload = fmt::format("--start-at {:.3f} --count {} --depth {} --frame-size {} --write-size {}",
                              options.start_unix_seconds, options.machine_count, options.depth,
                              options.frame_size, options.write_size),
      .machine_count = options.machine_count,
      .machine_indexes = {options.machine_index},
      .task_count = options.GetTaskCount(),
      .steps = std::vector<StepResult>(options.steps.size())};
  for (const Step& step : options.steps) report.step_names.push_back(step.text);
  std::vector<std::future<std::vector<StepResult>>> tasks(report.task_count);
  for (size_t index = 0; index < tasks.size(); ++index) {
    tasks[index] =
        std::async(std::launch::async, [&, index] { return RenderTask(options, index).RunSteps(); });
  }
  for (auto& task : tasks) {
    const std::vector<StepResult> results = task.get();
    for (size_t index = 0; index < results.size(); ++index) report.steps[index].Merge(results[index]);
  }
  return report;
}

Report MergeReports(const std::vector<std::string>& paths) {
  Report report = ReadReport(paths.front());
  for (size_t index = 1; index < paths.size(); ++index) report.Merge(ReadReport(paths[index]));
  if (report.machine_indexes.size() != report.machine_count) {
    throw std::runtime_error(fmt::format("the reports cover {} machines; expected {}",
                                         report.machine_indexes.size(), report.machine_count));
  }
  return report;
}

int RunCommand(int argc, char** argv) {
  CLI::App app("Measures a render farm. Latency counts from the scheduled start.");
  Options options;
  std::vector<std::string> report_paths;
  CLI::App* prepare = app.require_subcommand(1)->add_subcommand("prepare", "Create the shared tree, once");
  CLI::App* run = app.add_subcommand("run", "Run the steps, and print one JSON line");
  for (CLI::App* command : {prepare, run}) {
    command->add_option("MOUNT_POINT", options.mount_points, "Of one namespace")->required();
    command->add_option("--depth", options.depth, "Of the shared directories")
        ->capture_default_str()
        ->check(CLI::Range(4, 64));
  }
  AddRunOptions(*run, options);
  AddJobOptions(*run, options);
  run->callback([&] { CompleteRunOptions(options); });
  app.add_subcommand("merge", "Merge the output of all machines")
      ->add_option("FILE", report_paths)
      ->required();
  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : 2;
  }
  if (!prepare->parsed())
    return PrintReport(run->parsed() ? RunTasks(options) : MergeReports(report_paths)) ? 0 : 1;
  PrepareTree(options);
  return 0;
}

}  // namespace
}  // namespace farm_load

int main(int argc, char** argv) {
  try {
    return farm_load::RunCommand(argc, argv);
  } catch (const std::exception& error) {
    fmt::print(stderr, "farm_load: {}\n", error.what());
    return 2;
  }
}
