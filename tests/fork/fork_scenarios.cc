// Uses the library across fork. tests/cluster/test_library_fork.py runs it: fork_scenarios CONFIG SCENARIO.
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdlib>
#include <filesystem>
#include <map>
#include <optional>
#include <set>
#include <thread>

#include "base/result.h"
#include "mendfs/blocking_client.h"

namespace mendfs {
namespace {

constexpr unsigned kChildTimeoutSeconds = 30;

// Runs `body` in a child, which then runs the static destructors, and expects exit status 0.
void RunInChild(const std::function<void()>& body) {
  const pid_t child_id = fork();
  if (child_id == 0) {
    alarm(kChildTimeoutSeconds);
    body();
    std::exit(0);  // NOLINT(concurrency-mt-unsafe): the child has one thread.
  }
  int status = -1;
  MENDFS_CHECK(waitpid(child_id, &status, 0) == child_id && status == 0);
}

template <typename T>
bool IsInheritanceError(const Result<T>& result) {
  return HasErrorCode(result, ENOTCONN) && result.error().message.find("fork") != std::string::npos;
}

std::set<std::string> ListSockets() {
  std::set<std::string> sockets;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    std::error_code error;
    const std::string target = read_symlink(entry.path(), error);
    if (target.starts_with("socket:")) sockets.insert(target);
  }
  return sockets;
}

void CheckInheritedCalls(const char* config_path) {
  static const BlockingClient kClient = BlockingClient::Connect(config_path).value();
  std::optional<Client> asynchronous = Client::Connect(config_path).value();
  FileHandle file = kClient.Create("/frame").value();
  MENDFS_CHECK(kClient.SetLock(file, LockMode::kExclusive));
  Operation<Attributes> unstarted = asynchronous->Stat("/");
  RunInChild([] {});
  RunInChild([&] {
    MENDFS_CHECK(IsInheritanceError(kClient.Stat("/")));
    MENDFS_CHECK(IsInheritanceError(kClient.Write(file, 0, "child")));
    MENDFS_CHECK(IsInheritanceError(kClient.Close(file)));
    MENDFS_CHECK(IsInheritanceError(kClient.CreateSession().Stat("/")));
    MENDFS_CHECK(IsInheritanceError(std::move(unstarted).Wait()));
    int error_count = 0;
    asynchronous->Stat("/").Start(
        [&](const Result<Attributes>& result) { error_count += IsInheritanceError(result) ? 1 : 0; });
    MENDFS_CHECK(error_count == 1);

    const BlockingClient own = BlockingClient::Connect(config_path).value();
    MENDFS_CHECK(HasErrorCode(own.Stat(file), EBADF));
    file = {};
    asynchronous.reset();
    const FileHandle own_file = own.Open("/frame", O_RDWR).value();
    MENDFS_CHECK(HasErrorCode(own.SetLock(own_file, LockMode::kExclusive, {.is_blocking = false}), EAGAIN));
    MENDFS_CHECK(own.PublishFile("/child", "child"));
    RunInChild([&] { MENDFS_CHECK(IsInheritanceError(own.Stat("/"))); });
  });
  MENDFS_CHECK(kClient.Write(file, 0, "parent"));
  MENDFS_CHECK(kClient.ReadFile("/frame") == "parent" && kClient.ReadFile("/child") == "child");
  MENDFS_CHECK(std::move(unstarted).Wait());
}

void CheckConnections(const char* config_path) {
  const std::set<std::string> other_sockets = ListSockets();
  MENDFS_CHECK(BlockingClient::Connect(config_path).value().PublishFile("/closed", "frame"));
  // These take the descriptor numbers of the closed connections.
  std::array<int, 32> reused_descriptors{};
  for (int& descriptor : reused_descriptors) descriptor = dup(STDERR_FILENO);
  const BlockingClient client = BlockingClient::Connect(config_path).value();
  MENDFS_CHECK(client.PublishFile("/frame", "frame"));
  const std::set<std::string> parent_sockets = ListSockets();
  MENDFS_CHECK(parent_sockets.size() > other_sockets.size());
  RunInChild([&] {
    MENDFS_CHECK(ListSockets() == other_sockets);
    for (const int descriptor : reused_descriptors) MENDFS_CHECK(close(descriptor) == 0);
  });
  MENDFS_CHECK(client.PublishFile("/frame", "again"));
  MENDFS_CHECK(std::ranges::includes(ListSockets(), parent_sockets));
}

// The parent's threads keep opening connections and publishing while it forks.
void CheckForksUnderLoad(const char* config_path) {
  constexpr int kChildCount = 60;
  const std::set<std::string> other_sockets = ListSockets();
  const BlockingClient client = BlockingClient::Connect(config_path).value();
  std::atomic<bool> is_stopping = false;
  std::thread publisher([&] {
    while (!is_stopping) MENDFS_CHECK(client.CreateSession().PublishFile("/parent", "parent"));
  });
  for (int index = 0; index < kChildCount; ++index) {
    RunInChild([&] {
      MENDFS_CHECK(ListSockets() == other_sockets && IsInheritanceError(client.Stat("/")));
      MENDFS_CHECK(BlockingClient::Connect(config_path).value().PublishFile("/child", "child"));
    });
  }
  is_stopping = true;
  publisher.join();
}

}  // namespace
}  // namespace mendfs

int main(int argc, char** argv) {
  const std::map<std::string, void (*)(const char*)> scenarios = {{"calls", mendfs::CheckInheritedCalls},
                                                                  {"connections", mendfs::CheckConnections},
                                                                  {"load", mendfs::CheckForksUnderLoad}};
  MENDFS_CHECK(argc == 3 && scenarios.contains(argv[2]));
  scenarios.at(argv[2])(argv[1]);
}
