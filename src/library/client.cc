// Wraps each library coroutine as an Operation, and derives the blocking client from that.
#include "mendfs/client.h"

#include <sys/stat.h>

#include <algorithm>
#include <future>
#include <type_traits>

#include "config/config.h"
#include "library/client_call.h"
#include "library/file_operations.h"
#include "library/path_operations.h"

namespace mendfs {

template <typename T>
struct Operation<T>::State {
  std::shared_ptr<ClientSession> session;
  Task<Result<T>> task;
};

template <typename T>
Operation<T>::Operation(std::unique_ptr<State> state) : state_(std::move(state)) {}
template <typename T>
Operation<T>::Operation(Operation&& other) noexcept = default;
template <typename T>
Operation<T>::~Operation() = default;

template <typename T>
void Operation<T>::Start(Callback<T> callback) && {
  const std::unique_ptr<State> state = std::move(state_);  // The callback may destroy this object.
  MENDFS_CHECK(state != nullptr);
  state->session->StartOperation(std::move(state->task), std::move(callback));
}

template <typename T>
Result<T> Operation<T>::Wait() && {
  MENDFS_CHECK(state_ != nullptr);
  if (state_->session->IsOnOwnThread()) return MakeError(EDEADLK, "a callback made a blocking call");
  const auto promise = std::make_shared<std::promise<Result<T>>>();
  std::future<Result<T>> future = promise->get_future();
  std::move(*this).Start([promise](Result<T> result) { promise->set_value(std::move(result)); });
  return future.get();
}

template class Operation<void>;
template class Operation<Acl>;
template class Operation<Attributes>;
template class Operation<FileHandle>;
template class Operation<std::string>;
template class Operation<std::vector<DirectoryEntry>>;
template class Operation<uint64_t>;

namespace {

constexpr Duration kMaxSleep = 24h * 365 * 100;

template <typename T, typename... Parameters>
Task<Result<T>> RunCall(ClientSession& client, Credentials credentials,
                        Task<Result<T>> (*coroutine)(const ClientCall&, Parameters...),
                        std::type_identity_t<Parameters>... arguments) {
  const ClientCall call{client, credentials};
  co_return co_await coroutine(call, std::move(arguments)...);
}

// Returns the Operation that runs coroutine(call, arguments...), or for a blocking client its Result.
template <template <typename> class Reply, typename T, typename... Parameters, typename... Arguments>
Reply<T> MakeReply(const std::shared_ptr<ClientSession>& session,
                   Task<Result<T>> (*coroutine)(const ClientCall&, Parameters...), Arguments&&... arguments) {
  MENDFS_CHECK(session != nullptr);
  Operation<T> operation(std::make_unique<typename Operation<T>::State>(
      session,
      RunCall(*session, session->GetCredentials(), coroutine, std::forward<Arguments>(arguments)...)));
  if constexpr (std::is_same_v<Reply<T>, Operation<T>>) {
    return operation;
  } else if constexpr (std::is_same_v<T, FileHandle>) {
    Result<FileHandle> file = std::move(operation).Wait();
    if (file) file->state->is_blocking = true;
    return file;
  } else {
    return std::move(operation).Wait();
  }
}

Task<Result<>> SleepFor(const ClientCall& call, Duration duration) {
  const TraceSpan span(call.GetSession().cluster.tracer, "sleep", TraceSpan::ExcludedWait());
  co_await call.client.GetScheduler().Sleep(std::clamp(duration, Duration::zero(), kMaxSleep));
  co_return {};
}

}  // namespace

template <template <typename> class Reply>
Result<BasicClient<Reply>> BasicClient<Reply>::Connect(const std::filesystem::path& config_path,
                                                       const ClientOptions& options) {
  if (options.outage_timeout < 0ms || options.outage_timeout > kMaxOutageTimeout) {
    return MakeError(EINVAL, "outage_timeout is {} ms, and must be from 0 to {} s",
                     options.outage_timeout.count(), kMaxOutageTimeout.count());
  }
  RETURN_IF_ERROR(CheckTiming({}));
  ASSIGN_OR_RETURN(const Config config, LoadConfig(config_path));
  ASSIGN_OR_RETURN(const NetworkOptions network_options, config.MakeNetworkOptions(Role::kClient));
  ASSIGN_OR_RETURN(const auto thread, StartClientThread(config.cluster_map, network_options));
  return BasicClient(ClientSession::Create(thread, options, /*reports_reachability=*/true));
}

template <template <typename> class Reply>
BasicClient<Reply> BasicClient<Reply>::CreateSession(const ClientOptions& options) const {
  if (session_->IsInherited()) return BasicClient(session_);
  return BasicClient(ClientSession::Create(session_->GetThread(), options));
}

template <template <typename> class Reply>
BasicClient<Reply>::~BasicClient() {
  if (session_) session_->Shutdown();
}

template <template <typename> class Reply>
Reply<FileHandle> BasicClient<Reply>::Open(std::string path, int flags, uint32_t permissions) const {
  return MakeReply<Reply>(session_, library::OpenPath, std::move(path), flags, permissions);
}

template <template <typename> class Reply>
Reply<FileHandle> BasicClient<Reply>::Create(std::string path, uint32_t permissions) const {
  return Open(std::move(path), O_RDWR | O_CREAT | O_EXCL, permissions);
}

template <template <typename> class Reply>
Reply<void> BasicClient<Reply>::Close(FileHandle file) const {
  return MakeReply<Reply>(session_, library::CloseFile, std::move(file));
}

template <template <typename> class Reply>
Reply<std::string> BasicClient<Reply>::Read(FileHandle file, uint64_t offset, size_t length) const {
  return MakeReply<Reply>(session_, library::ReadRange, std::move(file), offset, length);
}

template <template <typename> class Reply>
Reply<void> BasicClient<Reply>::Write(FileHandle file, uint64_t offset, std::string bytes) const {
  return MakeReply<Reply>(session_, library::WriteRange, std::move(file), offset, std::move(bytes));
}

template <template <typename> class Reply>
Reply<uint64_t> BasicClient<Reply>::Append(FileHandle file, std::string bytes) const {
  return MakeReply<Reply>(session_, library::AppendBytes, std::move(file), std::move(bytes));
}

template <template <typename> class Reply>
Reply<std::string> BasicClient<Reply>::ReadFile(std::string path) const {
  return MakeReply<Reply>(session_, library::ReadPath, std::move(path));
}

template <template <typename> class Reply>
Reply<void> BasicClient<Reply>::SetLock(FileHandle file, LockMode mode, LockOptions options) const {
  return MakeReply<Reply>(session_, library::SetFileLock, std::move(file), mode, options);
}

template <template <typename> class Reply>
Reply<Attributes> BasicClient<Reply>::PublishFile(std::string path, std::string bytes,
                                                  PublishOptions options) const {
  return MakeReply<Reply>(session_, library::PublishBytes, std::move(path), std::move(bytes), options);
}

template <template <typename> class Reply>
Reply<Attributes> BasicClient<Reply>::PublishFile(std::string path, ByteSource source,
                                                  PublishOptions options) const {
  return MakeReply<Reply>(session_, library::PublishStream, std::move(path), std::move(source), options);
}

template <template <typename> class Reply>
Reply<Attributes> BasicClient<Reply>::Stat(std::string path, SymlinkMode mode) const {
  return MakeReply<Reply>(session_, library::StatPath, std::move(path), mode);
}

template <template <typename> class Reply>
Reply<Attributes> BasicClient<Reply>::Stat(FileHandle file) const {
  return MakeReply<Reply>(session_, library::StatFile, std::move(file));
}

template <template <typename> class Reply>
Reply<Attributes> BasicClient<Reply>::SetAttributes(std::string path, AttributeChanges changes,
                                                    SymlinkMode mode) const {
  return MakeReply<Reply>(session_, library::SetPathAttributes, std::move(path), changes, mode);
}

template <template <typename> class Reply>
Reply<Attributes> BasicClient<Reply>::SetAttributes(FileHandle file, AttributeChanges changes) const {
  return MakeReply<Reply>(session_, library::SetFileAttributes, std::move(file), changes);
}

template <template <typename> class Reply>
Reply<Attributes> BasicClient<Reply>::Truncate(std::string path, uint64_t size) const {
  return SetAttributes(std::move(path), {.size = size});
}

template <template <typename> class Reply>
Reply<Attributes> BasicClient<Reply>::Truncate(FileHandle file, uint64_t size) const {
  return SetAttributes(std::move(file), {.size = size});
}

template <template <typename> class Reply>
Reply<Acl> BasicClient<Reply>::GetAcl(std::string path, AclType type) const {
  return MakeReply<Reply>(session_, library::GetPathAcl, std::move(path), type);
}

template <template <typename> class Reply>
Reply<void> BasicClient<Reply>::SetAcl(std::string path, AclType type, Acl acl) const {
  return MakeReply<Reply>(session_, library::SetPathAcl, std::move(path), type, std::move(acl));
}

template <template <typename> class Reply>
Reply<void> BasicClient<Reply>::Unlink(std::string path) const {
  return MakeReply<Reply>(session_, library::UnlinkPath, std::move(path));
}

template <template <typename> class Reply>
Reply<void> BasicClient<Reply>::Rename(std::string source, std::string destination, RenameMode mode) const {
  return MakeReply<Reply>(session_, library::RenamePath, std::move(source), std::move(destination), mode);
}

template <template <typename> class Reply>
Reply<Attributes> BasicClient<Reply>::CreateHardLink(std::string existing_path, std::string new_path) const {
  return MakeReply<Reply>(session_, library::LinkPath, std::move(existing_path), std::move(new_path));
}

template <template <typename> class Reply>
Reply<Attributes> BasicClient<Reply>::CreateSymlink(std::string target, std::string path) const {
  return MakeReply<Reply>(session_, library::CreatePath, std::move(path),
                          NewFile{.mode = S_IFLNK | ACCESSPERMS, .symlink_target = std::move(target)});
}

template <template <typename> class Reply>
Reply<std::string> BasicClient<Reply>::ReadSymlink(std::string path) const {
  return MakeReply<Reply>(session_, library::ReadSymlinkPath, std::move(path));
}

template <template <typename> class Reply>
Reply<Attributes> BasicClient<Reply>::MakeDirectory(std::string path, uint32_t permissions,
                                                    uint32_t shard_count) const {
  return MakeReply<Reply>(session_, library::CreatePath, std::move(path),
                          NewFile{.mode = S_IFDIR | (permissions & ALLPERMS), .shard_count = shard_count});
}

template <template <typename> class Reply>
Reply<void> BasicClient<Reply>::RemoveDirectory(std::string path) const {
  return MakeReply<Reply>(session_, library::RemoveDirectoryPath, std::move(path));
}

template <template <typename> class Reply>
Reply<std::vector<DirectoryEntry>> BasicClient<Reply>::ReadDirectory(std::string path) const {
  return MakeReply<Reply>(session_, library::ListDirectory, std::move(path));
}

template <template <typename> class Reply>
Reply<void> BasicClient<Reply>::Sleep(std::chrono::nanoseconds duration) const {
  return MakeReply<Reply>(session_, SleepFor, duration);
}

template class BasicClient<Operation>;
template class BasicClient<Result>;

}  // namespace mendfs
