#include "tools/cli/archive/tree_copy.h"

#include "base/task_group.h"
#include "tools/cli/archive/session_pool.h"

namespace mendfs {
namespace {

// A limit on jobs that all directories share.
class JobLimit {
 public:
  JobLimit(Scheduler& scheduler, size_t max_count) : free_count_(max_count), released_(scheduler) {}

  Task<> Acquire() {
    while (free_count_ == 0) co_await released_.Wait();
    --free_count_;
  }

  void Release() {
    ++free_count_;
    released_.NotifyOne();
  }

 private:
  size_t free_count_;
  Signal released_;
};

class TreeWalk {
 public:
  TreeWalk(Scheduler& scheduler, SessionPool& pool, ArchiveState& state)
      : scheduler_(scheduler), pool_(pool), state_(state) {}

  Task<> CopyDirectory(DirectoryCopy& directory) {
    DeferredNames deferred;
    co_await CopySmallFiles(directory, deferred);
    TaskGroup children(scheduler_);
    children.Spawn(CopyLargeFiles(directory, deferred.large_files));
    for (const std::string& name : deferred.directories) {
      // A wait for the limit could deadlock, because ancestors count against it.
      if (directory_count_ < kMaxDirectoryCount) {
        children.Spawn(CopySubdirectory(directory, name));
      } else {
        co_await CopySubdirectory(directory, name);
      }
    }
    co_await children.WaitForAll();
    co_await RunStep([&](FileClient& client) { return directory.Finish(client); });
  }

 private:
  static constexpr size_t kBatchFileCount = 32;
  static constexpr size_t kMaxBatchCount = 32;
  static constexpr size_t kMaxLargeFileCount = 16;
  static constexpr size_t kMaxDirectoryCount = 128;

  // Runs `step` in the pool unless the copy has stopped, and reports its failure.
  Task<> RunStep(std::function<Task<Result<>>(FileClient&)> step) {
    if (state_.IsStopped()) co_return;
    co_await pool_.RunJob([&](FileClient& client) -> Task<> {
      if (const Result<> result = co_await step(client); !result) state_.ReportFailure(result.error());
    });
  }

  Task<> CopySmallFiles(DirectoryCopy& directory, DeferredNames& deferred) {
    TaskGroup batches(scheduler_);
    while (true) {
      std::vector<std::string> names;
      co_await RunStep([&](FileClient& client) -> Task<Result<>> {
        CO_ASSIGN_OR_RETURN(names, co_await directory.ListNextNames(client));
        co_return {};
      });
      if (names.empty()) break;
      for (size_t first = 0; first < names.size() && !state_.IsStopped(); first += kBatchFileCount) {
        const auto batch = std::span(names).subspan(first, std::min(kBatchFileCount, names.size() - first));
        co_await batch_limit_.Acquire();
        batches.Spawn(CopyBatch(directory, {batch.begin(), batch.end()}, batch_limit_, deferred));
      }
    }
    co_await batches.WaitForAll();
  }

  Task<> CopyLargeFiles(DirectoryCopy& directory, const std::vector<std::string>& names) {
    DeferredNames deferred;
    TaskGroup copies(scheduler_);
    for (const std::string& name : names) {
      co_await large_file_limit_.Acquire();
      copies.Spawn(CopyBatch(directory, {name}, large_file_limit_, deferred));
    }
    co_await copies.WaitForAll();
    // Such a file has been replaced by a directory meanwhile.
    for (const std::string& name : deferred.directories) co_await CopySubdirectory(directory, name);
  }

  // Releases `limit`.
  Task<> CopyBatch(DirectoryCopy& directory, std::vector<std::string> names, JobLimit& limit,
                   DeferredNames& output) {
    DeferredNames deferred;
    co_await RunStep([&](FileClient& client) -> Task<Result<>> {
      deferred = co_await directory.CopyFiles(client, names, /*defers_large_files=*/&limit == &batch_limit_);
      co_return {};
    });
    limit.Release();
    std::ranges::move(deferred.directories, std::back_inserter(output.directories));
    std::ranges::move(deferred.large_files, std::back_inserter(output.large_files));
  }

  Task<> CopySubdirectory(DirectoryCopy& parent, const std::string& name) {
    ++directory_count_;
    std::unique_ptr<DirectoryCopy> directory;
    co_await RunStep([&](FileClient& client) -> Task<Result<>> {
      CO_ASSIGN_OR_RETURN(directory, co_await parent.OpenSubdirectory(client, name));
      co_return {};
    });
    if (directory != nullptr) co_await CopyDirectory(*directory);
    --directory_count_;
  }

  Scheduler& scheduler_;
  SessionPool& pool_;
  ArchiveState& state_;
  JobLimit batch_limit_{scheduler_, kMaxBatchCount};
  JobLimit large_file_limit_{scheduler_, kMaxLargeFileCount};
  size_t directory_count_ = 0;
};

}  // namespace

Task<Result<>> CopyTree(FileClient& client, ArchiveState& state, DirectoryCopy& directory) {
  CO_ASSIGN_OR_RETURN(std::unique_ptr<SessionPool> pool, SessionPool::Start(client));
  TreeWalk walk(client.session.scheduler, *pool, state);
  co_await walk.CopyDirectory(directory);
  if (state.IsStoppedByOutage()) pool->SkipDrain();
  // This session answers the recalls of its leases meanwhile.
  co_await client.workers.Execute([&pool] { pool.reset(); });
  co_return {};
}

}  // namespace mendfs
