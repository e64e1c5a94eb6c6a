// Measures one store on a real directory, without the network. Prints one line of name=value pairs.
#include <sys/resource.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <array>
#include <ctime>
#include <deque>

#include "base/task_group.h"
#include "runtime/event_loop.h"
#include "server/disk/posix_disk.h"
#include "server/storage/bytes.h"

namespace mendfs {
namespace {

struct Options {
  std::string directory;
  std::string workload;
  uint64_t operation_count = 100'000;
  size_t concurrency = 64;
  size_t blob_bytes = 4096;
  uint64_t retained_count = 0;
};

double GetCpuSeconds(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) / 1e9;
}

double ToMicroseconds(Duration duration) {
  return std::chrono::duration<double, std::micro>(duration).count();
}

// Like a register key: 11 bytes that look random, and a name.
std::string MakeKey(uint64_t number, char kind, std::string_view name) {
  const uint64_t hash = ComputeChecksum(AsBytes(number), kind);
  return std::string(AsBytes(hash).substr(0, 2)).append(1, kind).append(AsBytes(number)).append(name);
}

class Benchmark {
 public:
  Benchmark(EventLoop& loop, Store& store, const Options& options)
      : loop_(loop), store_(store), options_(options), next_number_(store.GetCounter(0)) {
    std::string bytes;
    while (bytes.size() < options.blob_bytes + 400) bytes.append(AsBytes(loop.DrawRandom()));
    blob_ = Buffer::Copy(bytes).Slice(0, options.blob_bytes);
    // Versions and attributes are mostly small integers.
    value_ = bytes.substr(0, 100) + std::string(200, '\0');
  }

  Task<> Run() {
    TaskScope background;
    background.Spawn(MeasureStalls());
    background.Spawn(ScanWorkTables());
    const TimePoint start = loop_.GetTime();
    const double thread_start = GetCpuSeconds(CLOCK_THREAD_CPUTIME_ID);
    const double process_start = GetCpuSeconds(CLOCK_PROCESS_CPUTIME_ID);
    TaskGroup workers(loop_);
    for (size_t index = 0; index < options_.concurrency; ++index) workers.Spawn(RunWorker());
    co_await workers.WaitForAll();
    const auto count = static_cast<double>(latencies_.size());
    const double rate = count / ToMicroseconds(loop_.GetTime() - start) * 1e6;
    fmt::print("per_second={:.0f} blob_mb_per_second={:.0f} scheduler_us={:.1f} cpu_us={:.1f} ", rate,
               rate * options_.blob_bytes / 1e6,
               (GetCpuSeconds(CLOCK_THREAD_CPUTIME_ID) - thread_start) / count * 1e6,
               (GetCpuSeconds(CLOCK_PROCESS_CPUTIME_ID) - process_start) / count * 1e6);
    fmt::print("max_tick_cpu_us={:.0f} ", max_tick_cpu_seconds_ * 1e6);
    std::ranges::sort(latencies_);
    rusage usage{};
    getrusage(RUSAGE_SELF, &usage);
    fmt::print("p50_us={:.0f} p99_us={:.0f} max_us={:.0f} max_stall_us={:.0f} max_rss_mib={} log_mib={}\n",
               latencies_[latencies_.size() / 2], latencies_[latencies_.size() * 99 / 100], latencies_.back(),
               ToMicroseconds(max_stall_), usage.ru_maxrss >> 10U, store_.GetStatistics().log_bytes >> 20U);
  }

 private:
  Task<> RunWorker() {
    while (started_count_++ < options_.operation_count) {
      // A network delivers large blobs over several turns.
      if (options_.blob_bytes >= 65536) co_await loop_.Sleep(loop_.DrawDuration(4ms));
      const TimePoint start = loop_.GetTime();
      co_await RunOperation();
      co_await store_.WaitUntilDurable(store_.GetPosition());
      latencies_.push_back(static_cast<float>(ToMicroseconds(loop_.GetTime() - start)));
    }
  }

  Task<> RunOperation() {
    if (options_.workload == "lookup") co_return co_await LookUp();
    if (options_.workload == "drain") co_return co_await DrainBacklog();
    const uint64_t number = next_number_++;
    store_.AddToCounter(0, 1);
    if (options_.workload == "backlog")
      co_return store_.Insert(Table::kPendingNext, MakeKey(number, 'i', ""), "");
    store_.PutBlob(MakeKey(number, 'i', "blob identifier."), blob_);
    if (options_.workload == "publish") Publish(number);
    if (options_.retained_count != 0 && number >= options_.retained_count)
      Unlink(number - options_.retained_count);
  }

  // What one replica does for a publish: three registers, each written twice, one of them dropped.
  void Publish(uint64_t number) {
    const std::array keys{MakeKey(number, 'i', ""), MakeKey(number, 'e', "frame.000123.exr"),
                          MakeKey(number, 't', ".frame.000123.exr.8f3a")};
    const std::string shard_key = MakeKey(number % 1024, 'g', "");
    if (number < 1024) store_.Insert(Table::kShards, shard_key, "");
    for (const std::string& key : keys) {
      MENDFS_CHECK(!store_.Get(Table::kRecords, key));
      store_.Insert(Table::kRecords, key, value_);
      store_.Replace(Table::kRecords, key, value_);
      for (int round = 0; round < 2; ++round) {
        store_.Replace(Table::kShards, shard_key, std::string_view(value_).substr(0, 32));
        for (const Table table : {Table::kPendingNext, Table::kPendingPrevious, Table::kUnsettled}) {
          store_.Insert(table, key, "");
          if (round == 0 || table != Table::kUnsettled) store_.Erase(table, key);
        }
      }
      unsettled_keys_.push_back(key);
    }
    store_.Erase(Table::kRecords, keys[2]);
    // These rows live for 2,500 publishes.
    for (; unsettled_keys_.size() > 7500; unsettled_keys_.pop_front()) {
      store_.Erase(Table::kUnsettled, unsettled_keys_.front());
    }
  }

  void Unlink(uint64_t number) {
    store_.EraseBlob(MakeKey(number, 'i', "blob identifier."));
    if (options_.workload != "publish") return;
    store_.Erase(Table::kRecords, MakeKey(number, 'i', ""));
    store_.Erase(Table::kRecords, MakeKey(number, 'e', "frame.000123.exr"));
  }

  // Reads the record and lists the blobs of a random file.
  Task<> LookUp() {
    const std::string key = MakeKey(loop_.DrawRandom() % next_number_, 'i', "");
    MENDFS_CHECK(store_.Get(Table::kRecords, key));
    const std::vector<std::string> blob_keys = co_await store_.ListBlobs({key, key + '\xff'}, 100);
    MENDFS_CHECK(blob_keys.size() == 1);
    co_await loop_.Yield();
  }

  // Erases the first 1,000 rows, while another row arrives at a random key.
  Task<> DrainBacklog() {
    for (const Row& row : co_await store_.Scan(Table::kPendingNext, {}, 1000)) {
      if (store_.Get(Table::kPendingNext, row.key)) store_.Erase(Table::kPendingNext, row.key);
    }
    store_.Insert(Table::kPendingNext, MakeKey(loop_.DrawRandom(), 'n', ""), "");
  }

  Task<> ScanWorkTables() {
    while (true) {
      co_await loop_.Sleep(200ms);
      for (const Table table : {Table::kPendingNext, Table::kUnsettled})
        co_await store_.Scan(table, {}, 1000);
    }
  }

  Task<> MeasureStalls() {
    while (true) {
      const TimePoint deadline = loop_.GetTime() + 5ms;
      const double cpu_start = GetCpuSeconds(CLOCK_THREAD_CPUTIME_ID);
      co_await loop_.SleepUntil(deadline);
      max_stall_ = std::max(max_stall_, loop_.GetTime() - deadline);
      max_tick_cpu_seconds_ =
          std::max(max_tick_cpu_seconds_, GetCpuSeconds(CLOCK_THREAD_CPUTIME_ID) - cpu_start);
    }
  }

  EventLoop& loop_;
  Store& store_;
  const Options& options_;
  uint64_t next_number_;
  uint64_t started_count_ = 0;
  Buffer blob_;
  std::string value_;
  std::deque<std::string> unsettled_keys_;
  std::vector<float> latencies_;
  Duration max_stall_{};
  double max_tick_cpu_seconds_ = 0;  // Between two ticks of the timer. Preemption does not count.
};

[[noreturn]] void ExitOnError(const Error& error) {
  fmt::print(stderr, "{}\n", FormatError(error));
  std::_Exit(EXIT_FAILURE);
}

void RunBenchmark(const Options& options) {
  EventLoop loop;
  PosixDisk disk(loop, options.directory);
  const TimePoint start = loop.GetTime();
  const auto store = loop.RunUntilComplete(OpenStore(loop, disk, {}, {.handle_failure = ExitOnError}));
  if (!store) ExitOnError(store.error());
  if (options.workload == "lookup" && (*store)->GetRowCount(Table::kRecords) == 0) {
    ExitOnError({EINVAL, "the lookup workload needs a directory that the publish workload has filled"});
  }
  fmt::print("open_ms={:.0f} ", ToMicroseconds(loop.GetTime() - start) / 1e3);
  loop.RunUntilComplete(Benchmark(loop, **store, options).Run());
}

}  // namespace
}  // namespace mendfs

int main(int argc, char** argv) {
  mendfs::Options options;
  CLI::App app("Measures one store. A later run continues on the store that an earlier run left.");
  app.add_option("directory", options.directory)->required();
  app.add_option("workload", options.workload)
      ->required()
      ->check(CLI::IsMember({"publish", "blob", "lookup", "backlog", "drain"}));
  app.add_option("--count", options.operation_count, "Operations")->check(CLI::PositiveNumber);
  app.add_option("--concurrency", options.concurrency, "Operations in flight")->check(CLI::Range(1, 65536));
  app.add_option("--size", options.blob_bytes, "Bytes per blob")->check(CLI::Range(1, 1 << 20));
  app.add_option("--retain", options.retained_count, "Unlink all but this many files; 0 keeps all");
  CLI11_PARSE(app, argc, argv);
  mendfs::RunBenchmark(options);
}
