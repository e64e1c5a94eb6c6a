// The directories of one benchmark run, and the choice of frame names in them.
#pragma once

#include <cstddef>
#include <string>
#include <string_view>
#include <vector>

#include "cluster/cluster_map.h"
#include "mendfs/client.h"
#include "tools/bench/publish_benchmark.h"

namespace mendfs::bench {

class FrameNamespace {
 public:
  // Creates the run's root and options.directory_count subdirectories, unless they exist.
  static Result<FrameNamespace> Create(const Client& client, const PublishBenchmarkOptions& options);

  const std::string& GetRootPath() const { return root_path_; }
  size_t GetSetCount() const { return cluster_map_.set_addresses.size(); }

  // Returns the path of `stem` in a directory. With options.set_index, a suffix makes it hash to that set.
  std::string MakePath(size_t directory_index, std::string_view stem) const;

 private:
  struct Directory {
    std::string path;
    FileId file_id = 0;
  };

  Result<> AddDirectories(const Client& client, size_t first_number, size_t count);
  bool IsInSelectedSet(std::string_view key) const;

  ClusterMap cluster_map_;
  std::optional<size_t> set_index_;
  uint32_t shard_count_ = 0;
  std::string root_path_;
  std::vector<Directory> directories_;
};

}  // namespace mendfs::bench
