// Programs that use the library. tests/cluster/test_library_programs.py runs them: library_scenarios CONFIG
// SCENARIO.
#include <grp.h>
#include <openssl/crypto.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <functional>
#include <latch>
#include <map>
#include <optional>
#include <random>
#include <thread>
#include <vector>

#include "base/result.h"
#include "mendfs/blocking_client.h"
#include "protocol/stored_acl.h"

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

Acl ChooseAcl(std::mt19937& generator) {
  Acl acl;
  const auto add_entry = [&](AclTag tag, uint32_t id = kNoAclId) {
    acl.push_back({tag, static_cast<uint32_t>(generator() % 8), id});
  };
  const auto add_named_entries = [&](AclTag tag) {
    for (uint32_t id = kUserId; id < kUserId + 3; ++id) {
      if (generator() % 3 == 0) add_entry(tag, id);
    }
  };
  add_entry(AclTag::kOwner);
  add_named_entries(AclTag::kUser);
  add_entry(AclTag::kOwningGroup);
  add_named_entries(AclTag::kGroup);
  add_entry(AclTag::kMask);
  add_entry(AclTag::kOther);
  return acl;
}

// Returns the errno, or 0.
int OpenLocalFile(const UserIdentity& identity, const std::string& path, int flags) {
  const std::vector<uint32_t>& group_ids = identity.supplementary_group_ids;
  MENDFS_CHECK(setgroups(group_ids.size(), group_ids.data()) == 0 && setegid(identity.group_id) == 0 &&
               seteuid(identity.user_id) == 0);
  const int descriptor = open(path.c_str(), flags, 0644);
  const int error_code = descriptor < 0 ? errno : close(descriptor);
  MENDFS_CHECK(seteuid(0) == 0 && setegid(0) == 0);
  return error_code;
}

// The local files are beside the cluster's directory.
void CompareAclsWithLocalDisk(const char* config_path) {
  const std::string local_root = std::filesystem::path(config_path).parent_path().parent_path();
  const BlockingClient root = BlockingClient::Connect(config_path).value();
  const std::vector<UserIdentity> identities = {{kUserId, kUserId},
                                                {kUserId + 1, kUserId + 1, {kUserId + 2}},
                                                {kUserId + 3, kUserId, {kUserId + 1, kUserId + 2}},
                                                {kUserId + 4, kUserId + 4}};
  std::vector<BlockingClient> clients;
  clients.reserve(identities.size());
  for (const UserIdentity& identity : identities)
    clients.push_back(root.CreateSession({.identity = identity}));
  std::mt19937 generator(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp): the scenario is reproducible.
  for (int index = 0; index < 100; ++index) {
    const std::string directory = "/" + std::to_string(index);
    const std::string local_directory = local_root + directory;
    MENDFS_CHECK(root.MakeDirectory(directory) && mkdir(local_directory.c_str(), 0755) == 0);
    MENDFS_CHECK(root.SetAttributes(directory, {.group_id = kUserId}) &&
                 chown(local_directory.c_str(), 0, kUserId) == 0);
    for (const AclType type : {AclType::kAccess, AclType::kDefault}) {
      const Acl acl = ChooseAcl(generator);
      const std::string bytes = EncodeAcl(acl);
      MENDFS_CHECK(setxattr(local_directory.c_str(), GetAclName(type), bytes.data(), bytes.size(), 0) == 0);
      MENDFS_CHECK(root.SetAcl(directory, type, {acl.rbegin(), acl.rend()}) &&
                   root.GetAcl(directory, type) == acl);
    }
    const std::string frame = directory + "/frame";
    MENDFS_CHECK(root.PublishFile(frame, "", {.permissions = 0644}));
    MENDFS_CHECK(OpenLocalFile({}, local_root + frame, O_CREAT) == 0);
    for (size_t user_index = 0; user_index < identities.size(); ++user_index) {
      const std::string new_path = directory + "/" + std::to_string(user_index);
      for (const auto& [path, flags] : {std::pair(directory, O_RDONLY), std::pair(frame, O_RDONLY),
                                        std::pair(frame, O_RDWR), std::pair(new_path, O_CREAT)}) {
        const Result<FileHandle> file = clients[user_index].Open(path, flags);
        MENDFS_CHECK((file ? 0 : file.error().code) ==
                     OpenLocalFile(identities[user_index], local_root + path, flags));
      }
    }
  }
  MENDFS_CHECK(HasErrorCode(clients[0].SetAcl("/0", AclType::kAccess, {}), EPERM));
  MENDFS_CHECK(HasErrorCode(root.SetAcl("/0", AclType::kAccess, {{AclTag::kOwner, R_OK}}), EINVAL));
  MENDFS_CHECK(root.SetAcl("/0", AclType::kAccess, {}) && root.GetAcl("/0", AclType::kAccess) == Acl());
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
      {"acls", mendfs::CompareAclsWithLocalDisk},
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
