// Programs that use the library. tests/cluster/test_library_programs.py runs them: library_scenarios CONFIG
// SCENARIO.
#include <openssl/crypto.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <functional>
#include <latch>
#include <map>
#include <optional>
#include <thread>
#include <vector>

#include "base/result.h"
#include "mendfs/blocking_client.h"

namespace mendfs {
namespace {

constexpr uint32_t kUserId = 61001;

std::optional<Client> global_client;

// The large write opens a further connection after main has returned.
void PublishWithGlobalClient(const char* config_path) {
  global_client.emplace(Client::Connect(config_path, {.shutdown_timeout = std::chrono::minutes(1)}).value());
  MENDFS_CHECK(global_client->Stat("/").Wait());
  global_client->PublishFile("/frame", std::string(kMaxAtomicBytes, 'x')).Start([](const auto& /*result*/) {
  });
}

// Like a program that has a slow exit handler, uses OpenSSL, and then loads the library with dlopen.
[[gnu::constructor(101)]] void InitializeOpenSslBeforeLibrary() {
  if (std::getenv("INITIALIZE_OPENSSL_FIRST") == nullptr) return;  // NOLINT(concurrency-mt-unsafe)
  MENDFS_CHECK(std::atexit([] { std::this_thread::sleep_for(std::chrono::seconds(1)); }) == 0);
  OPENSSL_init_crypto(OPENSSL_INIT_LOAD_CRYPTO_STRINGS, nullptr);
}

void ExitBesidePublish(const char* config_path) {
  const Client client = Client::Connect(config_path).value();
  MENDFS_CHECK(client.Stat("/").Wait());
  client.PublishFile("/frame", std::string(kMaxAtomicBytes, 'x')).Start([](const auto& /*result*/) {});
  std::exit(0);  // NOLINT(concurrency-mt-unsafe): the scenario.
}

// Holds the lock until its standard input ends.
void PrintLockedFile(const char* config_path) {
  const BlockingClient client = BlockingClient::Connect(config_path).value();
  const FileHandle file = client.Open("/frame", O_RDWR).value();
  MENDFS_CHECK(client.SetLock(file, LockMode::kExclusive));
  std::fputs(client.Read(file, 0, kMaxAtomicBytes).value().c_str(), stdout);
  std::fflush(stdout);
  std::ignore = std::getchar();
}

void LogSlowCall(const char* config_path) {
  const ClientOptions options{.slow_call_threshold = std::chrono::milliseconds(1)};
  const BlockingClient client = BlockingClient::Connect(config_path, options).value();
  MENDFS_CHECK(client.PublishFile("/frame", std::string(size_t{16} * kMaxAtomicBytes, 'x')));
}

void CheckIdentityOfEachCall(const char* config_path) {
  const Client client = Client::Connect(config_path).value();
  MENDFS_CHECK(client.PublishFile("/private", "content", {.permissions = 0600}).Wait());
  MENDFS_CHECK(seteuid(kUserId) == 0);
  MENDFS_CHECK(client.PublishFile("/own", "content").Wait().value().user_id == kUserId);
  Operation<std::string> read_of_user = client.ReadFile("/private");
  MENDFS_CHECK(seteuid(0) == 0);
  MENDFS_CHECK(HasErrorCode(std::move(read_of_user).Wait(), EACCES));
  MENDFS_CHECK(client.ReadFile("/private").Wait() == "content");
}

void ForkBesideDestruction(const char* config_path) {
  constexpr int kChildCount = 300;
  constexpr unsigned kChildTimeoutSeconds = 60;
  const auto publish_files = [&](const std::stop_token& stop, const std::string& path) {
    while (!stop.stop_requested())
      MENDFS_CHECK(BlockingClient::Connect(config_path).value().PublishFile(path, "content"));
  };
  // Initializes the function-local statics, whose guards a child could otherwise inherit locked.
  MENDFS_CHECK(BlockingClient::Connect(config_path).value().PublishFile("/first", "content"));
  const std::jthread first_thread(publish_files, "/first");
  const std::jthread second_thread(publish_files, "/second");
  for (int index = 0; index < kChildCount; ++index) {
    if (fork() == 0) {
      alarm(kChildTimeoutSeconds);
      _exit(BlockingClient::Connect(config_path).value().Stat("/") ? 0 : 1);
    }
    int status = -1;
    MENDFS_CHECK(wait(&status) > 0 && status == 0);
  }
}

void ReadBeyondMemoryLimit(const char* config_path) {
  constexpr uint64_t kSpareBytes = uint64_t{256} << 20U;
  const BlockingClient client = BlockingClient::Connect(config_path).value();
  MENDFS_CHECK(client.PublishFile("/sparse", "x") && client.Truncate("/sparse", 400 * kSpareBytes));
  const rlimit limit{kSpareBytes, kSpareBytes};
  MENDFS_CHECK(setrlimit(RLIMIT_DATA, &limit) == 0);
  MENDFS_CHECK(HasErrorCode(client.ReadFile("/sparse"), ENOMEM));
  MENDFS_CHECK(client.PublishFile("/frame", "content") && client.ReadFile("/frame") == "content");
}

void ConnectAtDescriptorLimit(const char* config_path) {
  for (rlim_t descriptor_count = STDERR_FILENO + 1;; ++descriptor_count) {
    rlimit limit{};
    MENDFS_CHECK(getrlimit(RLIMIT_NOFILE, &limit) == 0);
    limit.rlim_cur = descriptor_count;
    MENDFS_CHECK(setrlimit(RLIMIT_NOFILE, &limit) == 0);
    const Result<BlockingClient> client = BlockingClient::Connect(config_path);
    if (client) return;
    MENDFS_CHECK(HasErrorCode(client, EMFILE));
  }
}

void SetSpecialAttributes(const char* config_path) {
  constexpr auto kUnchangedId = static_cast<uint32_t>(-1);
  const BlockingClient client = BlockingClient::Connect(config_path).value();
  MENDFS_CHECK(client.PublishFile("/frame", "content"));
  MENDFS_CHECK(client.SetAttributes("/frame", {.user_id = kUserId, .group_id = kUnchangedId}));
  const Attributes attributes = client.SetAttributes("/frame", {.user_id = kUnchangedId}).value();
  MENDFS_CHECK(attributes.user_id == kUserId && attributes.group_id == getegid());
  MENDFS_CHECK(client.CreateSymlink("frame", "/link"));
  MENDFS_CHECK(
      HasErrorCode(client.SetAttributes("/link", {.mode = 0600}, SymlinkMode::kNoFollow), EOPNOTSUPP));
}

// Calls on a closed handle complete without the network, as those under a lease do.
void SleepBesideLocalCalls(const char* config_path) {
  constexpr int kChainCount = 256;
  constexpr size_t kMaxCallsPerSleep = 50000;
  const Client client = Client::Connect(config_path).value();
  std::latch remaining(kChainCount);
  size_t call_count = 0;
  int sleep_count = 0;
  const std::function<void()> continue_chain = [&] {
    client.Stat(FileHandle()).Start([&](const auto& /*result*/) {
      MENDFS_CHECK(++call_count < kMaxCallsPerSleep);
      sleep_count < 10 ? continue_chain() : remaining.count_down();
    });
  };
  const std::function<void()> continue_sleeps = [&] {
    client.Sleep(std::chrono::nanoseconds(1)).Start([&](const auto& /*result*/) {
      for (int index = 0; sleep_count == 0 && index < kChainCount; ++index) continue_chain();
      call_count = 0;
      if (++sleep_count < 10) continue_sleeps();
    });
  };
  continue_sleeps();
  remaining.wait();
}

// Repeats calls through the symbolic link /latest until the standard input ends.
void CallThroughLink(const char* config_path) {
  constexpr int kThreadCount = 32;
  const BlockingClient client = BlockingClient::Connect(config_path).value();
  MENDFS_CHECK(client.Stat("/latest"));
  std::vector<std::jthread> threads;
  threads.reserve(kThreadCount);
  for (int index = 0; index < kThreadCount; ++index) {
    threads.emplace_back([&](const std::stop_token& stop) {
      while (!stop.stop_requested()) MENDFS_CHECK(!HasErrorCode(client.Unlink("/latest/absent"), ESTALE));
    });
  }
  std::puts("started");
  std::fflush(stdout);
  std::ignore = std::getchar();
}

// Starts all operations, and then waits for them.
template <typename MakeOperation>
void RunAtOnce(int operation_count, MakeOperation make_operation) {
  std::latch remaining(operation_count);
  for (int index = 0; index < operation_count; ++index) {
    make_operation(index).Start([&](const auto& result) {
      if (!result) std::fputs((FormatError(result.error()) + "\n").c_str(), stdout);
      remaining.count_down();
    });
  }
  remaining.wait();
}

void QueueWrites(const char* config_path) {
  constexpr size_t kWriteCount = 40000;
  constexpr size_t kBlockBytes = 256;
  const Client client = Client::Connect(config_path).value();
  const FileHandle file = client.Create("/frame").Wait().value();
  RunAtOnce(kWriteCount, [&](size_t index) {
    return client.Write(file, index * kBlockBytes, std::string(kBlockBytes, 'x'));
  });
  MENDFS_CHECK(client.ReadFile("/frame").Wait() == std::string(kWriteCount * kBlockBytes, 'x'));
}

void PublishSmallPieces(const char* config_path) {
  int remaining_count = 20000;
  const ByteSource source = [&](const Callback<std::string>& deliver) {
    deliver(std::string(remaining_count > 0 ? 16 : 0, 'x'));
    --remaining_count;
  };
  MENDFS_CHECK(BlockingClient::Connect(config_path).value().PublishFile("/frame", source));
}

void QueuePublishes(const char* config_path) {
  const Client client = Client::Connect(config_path).value();
  RunAtOnce(6000, [&](int /*index*/) { return client.PublishFile("/frame", "content"); });
}

void QueueRenames(const char* config_path) {
  constexpr int kFileCount = 6000;
  const Client client = Client::Connect(config_path).value();
  for (int first = 0; first < kFileCount; first += kFileCount / 60) {
    RunAtOnce(kFileCount / 60,
              [&](int index) { return client.PublishFile(fmt::format("/{}", first + index), "content"); });
  }
  RunAtOnce(kFileCount, [&](int index) { return client.Rename(fmt::format("/{}", index), "/frame"); });
}

void QueueLinks(const char* config_path) {
  const Client client = Client::Connect(config_path).value();
  MENDFS_CHECK(client.PublishFile("/frame", "content").Wait());
  RunAtOnce(2000, [&](int index) { return client.CreateHardLink("/frame", fmt::format("/{}", index)); });
}

}  // namespace
}  // namespace mendfs

int main(int argc, char** argv) {
  const std::map<std::string, void (*)(const char*)> scenarios = {
      {"global_client", mendfs::PublishWithGlobalClient},
      {"exit", mendfs::ExitBesidePublish},
      {"print_locked_file", mendfs::PrintLockedFile},
      {"slow_call", mendfs::LogSlowCall},
      {"identity", mendfs::CheckIdentityOfEachCall},
      {"fork", mendfs::ForkBesideDestruction},
      {"memory_limit", mendfs::ReadBeyondMemoryLimit},
      {"descriptor_limit", mendfs::ConnectAtDescriptorLimit},
      {"special_attributes", mendfs::SetSpecialAttributes},
      {"local_calls", mendfs::SleepBesideLocalCalls},
      {"call_through_link", mendfs::CallThroughLink},
      {"queued_writes", mendfs::QueueWrites},
      {"small_pieces", mendfs::PublishSmallPieces},
      {"queued_publishes", mendfs::QueuePublishes},
      {"queued_renames", mendfs::QueueRenames},
      {"queued_links", mendfs::QueueLinks}};
  MENDFS_CHECK(argc == 3 && scenarios.contains(argv[2]));
  scenarios.at(argv[2])(argv[1]);
}
