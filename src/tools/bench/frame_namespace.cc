#include "tools/bench/frame_namespace.h"

#include <algorithm>
#include <random>

#include "config/config.h"
#include "protocol/keys.h"
#include "tools/bench/client_tasks.h"

namespace mendfs::bench {
namespace {

constexpr size_t kMaxConcurrentDirectories = 64;

// Another process with the same root may have created the directory.
Task<> MakeDirectory(const Client& client, std::string path, uint32_t shard_count,
                     Result<Attributes>& output) {
  output = co_await client.Stat(path);
  if (!output) output = co_await client.MakeDirectory(path, 0755, shard_count);
  if (HasErrorCode(output, EEXIST)) output = co_await client.Stat(path);
}

tl::unexpected<Error> MakeSetupError(const std::string& path, const Error& error) {
  return MakeError(error.code, "cannot create directory {}{}{}", path, error.message.empty() ? "" : ": ",
                   error.message);
}

}  // namespace

Result<FrameNamespace> FrameNamespace::Create(const Client& client, const PublishBenchmarkOptions& options) {
  ASSIGN_OR_RETURN(Config config, LoadConfig(options.config_path));
  const size_t set_count = config.cluster_map.set_addresses.size();
  if (options.set_index >= set_count) {
    return MakeError(EINVAL, "--set is {}, and the cluster has {} sets", *options.set_index, set_count);
  }
  FrameNamespace names;
  names.cluster_map_ = std::move(config.cluster_map);
  names.set_index_ = options.set_index;
  std::random_device device;
  names.shard_count_ = options.shard_count;
  names.root_path_ =
      options.root_path.empty() ? fmt::format("/bench-{:08x}{:08x}", device(), device()) : options.root_path;
  if (const auto root = client.MakeDirectory(names.root_path_).Wait(); !root && root.error().code != EEXIST) {
    return MakeSetupError(names.root_path_, root.error());
  }
  for (size_t created_count = 0; names.directories_.size() < options.directory_count;) {
    const size_t count =
        std::min(options.directory_count - names.directories_.size(), kMaxConcurrentDirectories);
    RETURN_IF_ERROR(names.AddDirectories(client, created_count, count));
    created_count += count;
  }
  return names;
}

// A directory with no shard on the selected set stays unused.
Result<> FrameNamespace::AddDirectories(const Client& client, size_t first_number, size_t count) {
  const auto make_path = [&](size_t index) {
    return fmt::format("{}/shot{}", root_path_, first_number + index);
  };
  std::vector<Result<Attributes>> results(count);
  std::vector<ClientTask> tasks;
  tasks.reserve(count);
  for (size_t index = 0; index < count; ++index) {
    tasks.push_back({client, MakeDirectory(client, make_path(index), shard_count_, results[index])});
  }
  RunClientTasks(std::move(tasks));
  for (size_t index = 0; index < count; ++index) {
    if (!results[index]) return MakeSetupError(make_path(index), results[index].error());
    const FileId file_id = results[index]->file_id;
    if (std::ranges::any_of(MakeGuardKeys(file_id),
                            [this](const Key& key) { return IsInSelectedSet(key); })) {
      directories_.push_back({make_path(index), file_id});
    }
  }
  return {};
}

bool FrameNamespace::IsInSelectedSet(std::string_view key) const {
  return !set_index_ || cluster_map_.GetInitialSetIndex(GetSlot(key)) == *set_index_;
}

std::string FrameNamespace::MakePath(size_t directory_index, std::string_view stem) const {
  const Directory& directory = directories_[directory_index];
  std::string name(stem);
  for (size_t suffix = 0; set_index_ && !IsInSelectedSet(MakeEntryKey(directory.file_id, name)); ++suffix) {
    name = fmt::format("{}.{}", stem, suffix);
  }
  return fmt::format("{}/{}", directory.path, name);
}

}  // namespace mendfs::bench
