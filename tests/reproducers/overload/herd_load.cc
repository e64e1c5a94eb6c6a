// Runs one workload on many library sessions, and prints the calls and errors of each second.
// Usage: herd_load CONFIG WORKLOAD [NAME=VALUE]...
#include <mendfs/client.h>
#include <unistd.h>

#include <atomic>
#include <coroutine>
#include <cstdio>
#include <cstring>
#include <map>
#include <mutex>
#include <random>
#include <thread>

using namespace mendfs;
using namespace std::chrono_literals;
using std::string;
using std::to_string;

std::map<string, string> options;
double GetNumber(const string& name, double fallback) {
  return options.contains(name) ? std::stod(options[name]) : fallback;
}
double GetTime() {
  return std::chrono::duration<double>(std::chrono::steady_clock::now().time_since_epoch()).count();
}

struct Coroutine {
  struct promise_type {
    Coroutine get_return_object() { return {}; }
    std::suspend_never initial_suspend() { return {}; }
    std::suspend_never final_suspend() noexcept { return {}; }
    void return_void() {}
    void unhandled_exception() { std::terminate(); }
  };
};

struct Statistics {
  long count = 0;
  double max_latency = 0;
};
std::mutex mutex;
std::map<string, Statistics> interval_calls, total_calls;
std::map<string, long> interval_errors, total_errors;
std::map<string, string> error_examples;
std::atomic<long> running_count, ready_count;
std::atomic<bool> is_started, is_stopped, has_failed;
string workload, root, tag;

void RecordError(const string& name, const string& message) {
  std::lock_guard lock(mutex);
  has_failed = true;
  ++interval_errors[name], ++total_errors[name];
  if (error_examples.emplace(name, message).second) printf("FIRST %s: %s\n", name.c_str(), message.c_str());
}

// Awaits an operation. An error other than `allowed_code` and `second_allowed_code` is counted.
template <typename T>
struct Call {
  const char* name;
  Operation<T> operation;
  int allowed_code, second_allowed_code;
  std::optional<Result<T>> result;
  double start_time = 0;
  Call(const char* name, Operation<T> operation, int allowed_code = 0, int second_allowed_code = 0)
      : name(name),
        operation(std::move(operation)),
        allowed_code(allowed_code),
        second_allowed_code(second_allowed_code) {}
  bool await_ready() { return false; }
  void await_suspend(std::coroutine_handle<> handle) {
    start_time = GetTime();
    std::move(operation).Start([this, handle](Result<T> value) {
      result.emplace(std::move(value));
      handle.resume();
    });
  }
  Result<T> await_resume() {
    if (name == nullptr) return std::move(*result);
    const double latency = GetTime() - start_time;
    if (!*result && result->error().code != allowed_code && result->error().code != second_allowed_code) {
      const char* code = strerrorname_np(result->error().code);
      RecordError(string(name) + ":" + (code ? code : to_string(result->error().code)),
                  result->error().message + " after " + to_string(latency) + " s");
    }
    std::lock_guard lock(mutex);
    for (auto* calls : {&interval_calls, &total_calls}) {
      Statistics& statistics = (*calls)[name];
      ++statistics.count;
      statistics.max_latency = std::max(statistics.max_latency, latency);
    }
    return std::move(*result);
  }
};
#define SLEEP(seconds) \
  co_await Call<void>(nullptr, client.Sleep(std::chrono::nanoseconds(long((seconds) * 1e9))))

std::map<string, uint64_t> appended_records;
std::atomic<int> exclusive_count, shared_count;
std::atomic<long> winner_count;

void Prepare(Client& client) {
  std::ignore =
      client.PublishFile(root + "/file", string(100, 'x'), {.rename_mode = RenameMode::kNoReplace}).Wait();
  std::ignore = client.PublishFile(root + "/log", "", {.rename_mode = RenameMode::kNoReplace}).Wait();
  if (workload == "scan")
    std::ignore =
        client.PublishFile(root + "/big", string(size_t(GetNumber("file_mib", 256)) << 20, 'x')).Wait();
  if (workload == "churn")
    for (int index = 0; index < GetNumber("files", 200); ++index)
      std::ignore = client.PublishFile(root + "/f" + to_string(index), "x").Wait();
}

Coroutine RunWorker(Client& client, int index) {
  std::mt19937 random(index + getpid() * 7919);
  const string id = tag + "-" + to_string(index);
  const long round_count = GetNumber("rounds", 1e9);
  const double pause = GetNumber("pause", 0);
  const size_t size = GetNumber("size", 64);
  const auto draw = [&] { return random() / 4294967296.0; };
  co_await Call("connect", client.Stat(root + "/file"));
  ++ready_count;
  while (!is_started) SLEEP(0.1);
  FileHandle file;
  if (workload == "append" || workload == "overwrite" || workload == "lock" || workload == "trylock" ||
      workload == "shared" || workload == "mixedlock" || workload == "tail" || workload == "rangelock") {
    const bool is_log = workload == "append" || workload == "tail" || GetNumber("on_log", 0);
    if (auto opened = co_await Call("open", client.Open(root + (is_log ? "/log" : "/file"), O_RDWR)))
      file = *opened;
  }
  if (workload == "keeplock") {
    if (auto created = co_await Call("create", client.Create(root + "/locked" + to_string(index))))
      file = *created;
    co_await Call("lock", client.SetLock(file, LockMode::kExclusive));
    while (!is_stopped) SLEEP(1);
    co_await Call("write", client.Write(file, 0, "x"));
  }
  if (workload == "shared") co_await Call("lock", client.SetLock(file, LockMode::kShared));
  if (workload == "rangelock")
    co_await Call("lock",
                  client.SetLock(file, LockMode::kExclusive, {.offset = uint64_t(index), .length = 1}));
  for (long round = 0; round < round_count && !is_stopped; ++round) {
    const string name = id + "-" + to_string(round);
    if (pause > 0) SLEEP(2 * pause * draw());
    if (workload == "append" || workload == "openappend") {
      if (workload == "openappend") {
        auto opened = co_await Call("open", client.Open(root + "/log", O_WRONLY | O_APPEND | O_CREAT));
        if (!opened) continue;
        file = *opened;
      }
      string record = name;
      record.resize(size, '.');
      if (auto offset = co_await Call("append", client.Append(file, record))) {
        std::lock_guard lock(mutex);
        appended_records[record] = *offset;
      }
    } else if (workload == "overwrite") {
      co_await Call("write", client.Write(file, index * size, string(size, 'a' + round % 26)));
    } else if (workload == "tail") {
      if (auto attributes = co_await Call("stat", client.Stat(file)))
        co_await Call("read", client.Read(file,
                                          GetNumber("whole", 0)
                                              ? 0
                                              : attributes->size - std::min<uint64_t>(attributes->size, 4096),
                                          GetNumber("whole", 0) ? attributes->size : 4096));
    } else if (workload == "shared" || workload == "rangelock") {
      co_await Call("read", client.Read(file, 0, 10));
    } else if (workload == "lock" || workload == "trylock" || workload == "mixedlock") {
      const bool is_shared = workload == "mixedlock" && draw() < GetNumber("shared_share", 0.99);
      LockOptions lock_options{.is_blocking = workload != "trylock"};
      const auto locked = co_await Call(
          is_shared ? "shlock" : "lock",
          client.SetLock(file, is_shared ? LockMode::kShared : LockMode::kExclusive, lock_options),
          workload == "trylock" ? EAGAIN : 0);
      if (!locked) continue;
      ++(is_shared ? shared_count : exclusive_count);
      if (exclusive_count > (is_shared ? 0 : 1) || (!is_shared && shared_count > 0))
        RecordError("exclusion", "two holders");
      SLEEP(GetNumber("hold", 0));
      if (is_shared)
        co_await Call("read", client.Read(file, 0, 10));
      else
        co_await Call("write", client.Write(file, 0, name));
      --(is_shared ? shared_count : exclusive_count);
      co_await Call("unlock", client.SetLock(file, LockMode::kUnlocked));
    } else if (workload == "race" || workload == "frames") {
      const string target = root + "/" + (workload == "race" ? "file" : name),
                   temporary = target + ".tmp" + name;
      auto created = co_await Call("create", client.Create(temporary));
      if (!created) continue;
      co_await Call("write", client.Write(*created, 0, string(size, 'x')));
      co_await Call("close", client.Close(*created));
      co_await Call("rename", client.Rename(temporary, target));
      if (GetNumber("read", 0)) co_await Call("readfile", client.ReadFile(target));
      if (GetNumber("unlink", 0)) co_await Call("unlink", client.Unlink(target));
    } else if (workload == "publish") {
      co_await Call("publish", client.PublishFile(root + "/file", string(size, 'x')));
    } else if (workload == "readfile") {
      co_await Call("readfile", client.ReadFile(root + "/file"));
    } else if (workload == "scan") {
      if (!file.state) {
        if (auto opened = co_await Call("open", client.Open(root + "/big")))
          file = *opened;
        else
          continue;
      }
      co_await Call("read", client.Read(file,
                                        ((round + index * long(GetNumber("stride", 0))) * size) %
                                            (uint64_t(GetNumber("file_mib", 256)) << 20),
                                        size));
    } else if (workload == "rewrite") {
      if (!file.state) {
        if (auto opened = co_await Call("create", client.Create(root + "/" + id)))
          file = *opened;
        else
          continue;
      }
      co_await Call("write", client.Write(file, 0, string(size, 'x')));
    } else if (workload == "stat") {
      co_await Call("stat", client.Stat(root + "/file"));
    } else if (workload == "link") {
      if (co_await Call("link", client.CreateHardLink(root + "/file", root + "/" + name)) &&
          GetNumber("unlink", 0))
        co_await Call("unlink", client.Unlink(root + "/" + name));
    } else if (workload == "truncate") {
      auto opened = co_await Call("open", client.Open(root + "/file", O_WRONLY | O_CREAT | O_TRUNC));
      if (opened) co_await Call("write", client.Write(*opened, 0, string(size, 'x')));
    } else if (workload == "touch") {
      AttributeChanges changes{.modification_time = kCurrentTime};
      const string path = GetNumber("directory", 0) ? root : root + "/file";
      co_await Call("touch", client.SetAttributes(path, changes));
    } else if (workload == "chmod") {
      AttributeChanges changes{.mode = 0777};
      co_await Call("chmod", client.SetAttributes(root, changes));
    } else if (workload == "mkdirlock") {
      if (co_await Call("mkdir", client.MakeDirectory(root + "/lock"), EEXIST)) {
        if (++exclusive_count > 1) RecordError("exclusion", "two holders");
        SLEEP(GetNumber("hold", 0.001));
        --exclusive_count;
        co_await Call("rmdir", client.RemoveDirectory(root + "/lock"));
      }
    } else if (workload == "filelock") {
      if (co_await Call("create", client.Create(root + "/lock"), EEXIST)) {
        if (++exclusive_count > 1) RecordError("exclusion", "two holders");
        SLEEP(GetNumber("hold", 0.001));
        --exclusive_count;
        co_await Call("unlink", client.Unlink(root + "/lock"));
      }
    } else if (workload == "movedir") {
      co_await Call("mkdir", client.MakeDirectory(root + "/" + name + ".tmp"));
      if (GetNumber("across", 1)) co_await Call("mkdirp", client.MakeDirectory(root + "/done"), EEXIST);
      co_await Call("rename", client.Rename(root + "/" + name + ".tmp",
                                            root + (GetNumber("across", 1) ? "/done/" : "/") + name));
    } else if (workload == "racedir") {
      const string temporary = root + "/" + name + ".tmp";
      co_await Call("mkdir", client.MakeDirectory(temporary));
      co_await Call("publish", client.PublishFile(temporary + "/x", "x"));
      if (!co_await Call("rename", client.Rename(temporary, root + "/cache" + to_string(round)), ENOTEMPTY)) {
        co_await Call("unlink", client.Unlink(temporary + "/x"));
        co_await Call("rmdir", client.RemoveDirectory(temporary));
      }
    } else if (workload == "scratch") {
      // Each task removes its own file, and then tries to remove the shared directory.
      co_await Call("mkdir", client.MakeDirectory(root + "/scratch"), EEXIST);
      if (co_await Call("create", client.Create(root + "/scratch/" + name), ENOENT))
        co_await Call("unlink", client.Unlink(root + "/scratch/" + name));
      co_await Call("rmdir", client.RemoveDirectory(root + "/scratch"), ENOTEMPTY, ENOENT);
    } else if (workload == "claim") {
      if (index == 0) co_await Call("publish", client.PublishFile(root + "/task", "x"));
      co_await Call("rename", client.Rename(root + "/task", root + "/" + name), ENOENT);
    } else if (workload == "churn") {
      if (auto opened = co_await Call(
              "open", client.Open(root + "/f" + to_string(random() % int(GetNumber("files", 200))))))
        file = *opened;
    } else if (workload == "probelock") {
      const string path = root + "/locked" + to_string(random() % long(GetNumber("files", 1)));
      auto opened = co_await Call("open", client.Open(path, O_RDWR));
      const LockOptions lock_options{.is_blocking = false};
      if (opened &&
          co_await Call("lock", client.SetLock(*opened, LockMode::kExclusive, lock_options), EAGAIN))
        RecordError("granted_twice", "got the exclusive lock on " + path + ", whose holder is running");
    } else if (workload == "list") {
      co_await Call("list", client.ReadDirectory(root));
    } else if (workload == "hold") {
      static std::vector<FileHandle> files;
      if (auto created = co_await Call("create", client.Create(root + "/" + name))) {
        if (GetNumber("lock", 0)) co_await Call("lock", client.SetLock(*created, LockMode::kExclusive));
        std::lock_guard lock(mutex);
        files.push_back(*created);
      }
    }
  }
  while (GetNumber("stay", 0) && !is_stopped) SLEEP(1);
  if (file.state) co_await Call("close", client.Close(file));
  --running_count;
}

void Verify(Client& client) {
  std::unique_lock lock(mutex);
  const auto records = appended_records;
  lock.unlock();
  if (records.empty()) return;
  const Result<string> content = client.ReadFile(root + "/log").Wait();
  if (!content) return RecordError("verify", content.error().message);
  for (auto& [record, offset] : records)
    if (offset > content->size() || content->compare(offset, record.size(), record) != 0)
      RecordError("lost_record", record);
  printf("log has %zu records, %zu acknowledged\n", content->size() / records.begin()->first.size(),
         records.size());
}

int main(int argument_count, char** arguments) {
  setvbuf(stdout, nullptr, _IOLBF, 0);
  workload = arguments[2];
  for (int index = 3; index < argument_count; ++index) {
    const string argument = arguments[index];
    options[argument.substr(0, argument.find('='))] = argument.substr(argument.find('=') + 1);
  }
  root = options.contains("root") ? options["root"] : "/" + workload + to_string(getpid());
  tag = to_string(getpid());
  const int session_count = GetNumber("sessions", 1000), thread_count = GetNumber("threads", 4),
            depth = GetNumber("depth", 1);
  ClientOptions client_options;
  client_options.outage_timeout = std::chrono::seconds(long(GetNumber("outage_timeout", 0)));
  client_options.slow_call_threshold = std::chrono::milliseconds(long(GetNumber("slow_call_ms", 0)));
  auto& clients = *new std::vector<Client>;
  clients.reserve(session_count);
  for (int index = 0; index < session_count; ++index)
    clients.push_back(index < thread_count ? Client::Connect(arguments[1], client_options).value()
                                           : clients[index % thread_count].CreateSession(client_options));
  std::ignore = clients[0].MakeDirectory(root, 0777).Wait();
  Prepare(clients[0]);
  running_count = session_count * depth;
  for (int index = 0; index < session_count * depth; ++index) {
    if (index < session_count && index % 100 == 0)
      while (ready_count + 200 < index) std::this_thread::sleep_for(1ms);
    Client& client = clients[index % session_count];
    client.Sleep(0ns).Start([&client, index](Result<>) { RunWorker(client, index); });
  }
  while (ready_count < session_count * depth) std::this_thread::sleep_for(10ms);
  printf("STARTED %s\n", root.c_str());
  is_started = true;
  const double start_time = GetTime(), duration = GetNumber("seconds", 20),
               interval = GetNumber("interval", 2);
  const auto print_counts = [](auto& calls, auto& errors) {
    for (auto& [name, statistics] : calls)
      printf(" %s=%ld/%.1fs", name.c_str(), statistics.count, statistics.max_latency);
    for (auto& [name, count] : errors) printf(" ERROR %s=%ld", name.c_str(), count);
    printf("\n");
  };
  for (double print_time = start_time + interval;
       running_count > 0 && GetTime() < start_time + duration + GetNumber("drain_seconds", 60);) {
    std::this_thread::sleep_for(20ms);
    is_stopped = GetTime() > start_time + duration || (has_failed && GetNumber("stops_at_error", 0));
    if (GetTime() < print_time) continue;
    print_time += interval;
    std::lock_guard lock(mutex);
    printf("%5.1f running=%ld", GetTime() - start_time, running_count.load());
    print_counts(interval_calls, interval_errors);
    interval_calls.clear(), interval_errors.clear();
  }
  const double elapsed = GetTime() - start_time;
  Verify(clients[0]);
  std::lock_guard lock(mutex);
  printf("TOTAL %.1f s unfinished=%ld", elapsed, running_count.load());
  print_counts(total_calls, total_errors);
  _exit(total_errors.empty() && running_count == 0 ? 0 : 1);
}
