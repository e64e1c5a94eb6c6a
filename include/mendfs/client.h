// The mendfs client library. docs/library.md has examples.
#pragma once

#include <fcntl.h>

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "mendfs/acl.h"
#include "mendfs/operation.h"
#include "mendfs/result.h"
#include "mendfs/types.h"

namespace mendfs {

class ClientSession;
struct FileHandleState;

struct UserIdentity {
  uint32_t user_id = 0;
  uint32_t group_id = 0;
  std::vector<uint32_t> supplementary_group_ids;
};

struct ClientOptions {
  // The default is the effective identity that the process has at each call.
  std::optional<UserIdentity> identity;
  // Destruction waits this long for outstanding operations. The rest end with ECANCELED, outcome unknown.
  std::chrono::milliseconds shutdown_timeout{5000};
  // Operations that take longer are logged with their rounds, to stderr or to the spdlog logger "mendfs". It
  // is 0, which logs none, because the program owns its stderr. Set it to find the cause of a high latency.
  // See journal/client-counters.md.
  std::chrono::milliseconds slow_call_threshold{0};
  // Without leases, every lookup and read asks a quorum. See also is_never_paused.
  bool uses_leases = true;
  // An operation on a replica set without a quorum waits this long for it, from 0 to a year. It is 0
  // because the refusal tells a program of the outage within seconds. Set it where jobs should outlast an
  // outage. See journal/outage-wait.md.
  std::chrono::milliseconds outage_timeout{0};
  // A virtual machine uses leases only with this, because a pause stops its clock, so that an expired lease
  // appears valid. Set it in a guest that is never paused, saved or migrated: a cached lookup or read then
  // needs no round trip. See journal/paused-virtual-machines.md.
  bool is_never_paused = false;
};

// An open file of one client. Copies share it, and it is closed by Close or with its last copy. It stays
// readable and writable after its name is unlinked or replaced.
struct FileHandle {
  std::shared_ptr<const FileHandleState> state;
};

struct PublishOptions {
  uint32_t permissions = 0644;
  RenameMode rename_mode = RenameMode::kReplace;
};

struct LockOptions {
  uint64_t offset = 0;
  uint64_t length = 0;      // 0 covers all later offsets.
  bool is_blocking = true;  // Otherwise a conflict is EAGAIN.
};

// Called on the client's thread for each piece of a file. It must call `deliver` once, at any time and from
// any thread. An empty piece ends the file, and an error abandons it.
using ByteSource = std::function<void(Callback<std::string> deliver)>;

enum class SymlinkMode : uint8_t { kFollow, kNoFollow };

// Thread-safe. Paths start at the root of the file system, and permissions are not reduced by a umask.
// A change is durable when its result arrives. `Reply` is Operation for Client and Result for BlockingClient.
// In a child of fork, every call on an inherited client fails with ENOTCONN, and its destruction does
// nothing.
template <template <typename> class Reply>
class BasicClient {
 public:
  // Reads the configuration and the client key, and starts one thread. Servers are contacted on first use.
  static Result<BasicClient> Connect(const std::filesystem::path& config_path,
                                     const ClientOptions& options = {});
  // Returns a client with its own connections, caches and identity, which shares this client's thread.
  BasicClient CreateSession(const ClientOptions& options = {}) const;

  BasicClient(BasicClient&& other) noexcept = default;
  // Completes or cancels the outstanding operations. REQUIRES: not called on the client's thread.
  ~BasicClient();

  // `flags` is O_RDONLY, O_WRONLY or O_RDWR, with any of O_CREAT, O_EXCL, O_TRUNC, O_APPEND, O_NOFOLLOW and
  // O_DIRECTORY, as for open(2).
  Reply<FileHandle> Open(std::string path, int flags = O_RDONLY, uint32_t permissions = 0644) const;
  // Open with O_RDWR | O_CREAT | O_EXCL.
  Reply<FileHandle> Create(std::string path, uint32_t permissions = 0644) const;
  // Later operations on `file` fail with EBADF. There is nothing to flush.
  Reply<void> Close(FileHandle file) const;

  // Read, Write and Append are atomic up to kMaxAtomicBytes. A larger call is a sequence of such pieces.
  // Returns fewer than `length` bytes only at the end of the file.
  Reply<std::string> Read(FileHandle file, uint64_t offset, size_t length) const;
  // Ignores `offset` if the file was opened with O_APPEND.
  Reply<void> Write(FileHandle file, uint64_t offset, std::string bytes) const;
  // Returns the offset of the first byte.
  Reply<uint64_t> Append(FileHandle file, std::string bytes) const;
  // Open, Read to the end, and Close.
  Reply<std::string> ReadFile(std::string path) const;
  // Locks or unlocks a range, as F_OFD_SETLKW does on a mount. Closing `file` releases its locks. Once a lock
  // has been lost, I/O on `file` fails with EIO.
  Reply<void> SetLock(FileHandle file, LockMode mode, LockOptions options = {}) const;

  // Atomically makes `path` a new file with the given content, of any size.
  Reply<Attributes> PublishFile(std::string path, std::string bytes, PublishOptions options = {}) const;
  Reply<Attributes> PublishFile(std::string path, ByteSource source, PublishOptions options = {}) const;

  Reply<Attributes> Stat(std::string path, SymlinkMode mode = SymlinkMode::kFollow) const;
  Reply<Attributes> Stat(FileHandle file) const;
  Reply<Attributes> SetAttributes(std::string path, AttributeChanges changes,
                                  SymlinkMode mode = SymlinkMode::kFollow) const;
  Reply<Attributes> SetAttributes(FileHandle file, AttributeChanges changes) const;
  Reply<Attributes> Truncate(std::string path, uint64_t size) const;
  Reply<Attributes> Truncate(FileHandle file, uint64_t size) const;
  // Returns an empty ACL if the file has none, which for kAccess means that its mode alone decides.
  Reply<Acl> GetAcl(std::string path, AclType type) const;
  // Takes the entries in any order. An empty ACL removes it. An access ACL also sets the permission bits.
  Reply<void> SetAcl(std::string path, AclType type, Acl acl) const;

  Reply<void> Unlink(std::string path) const;
  Reply<void> Rename(std::string source, std::string destination,
                     RenameMode mode = RenameMode::kReplace) const;
  Reply<Attributes> CreateHardLink(std::string existing_path, std::string new_path) const;
  Reply<Attributes> CreateSymlink(std::string target, std::string path) const;
  Reply<std::string> ReadSymlink(std::string path) const;

  // `shard_count` bounds the replica sets that hold the entries: a power of two up to 128, or 0 to inherit.
  Reply<Attributes> MakeDirectory(std::string path, uint32_t permissions = 0755,
                                  uint32_t shard_count = 0) const;
  Reply<void> RemoveDirectory(std::string path) const;
  // Returns all entries but "." and "..", in no particular order.
  Reply<std::vector<DirectoryEntry>> ReadDirectory(std::string path) const;

  // For backoff and pacing in callbacks, which must not block.
  Reply<void> Sleep(std::chrono::nanoseconds duration) const;

 private:
  explicit BasicClient(std::shared_ptr<ClientSession> session) : session_(std::move(session)) {}

  std::shared_ptr<ClientSession> session_;
};

// client.Stat("/shots").Start([](Result<Attributes> attributes) { ... });
using Client = BasicClient<Operation>;

}  // namespace mendfs
