// The caches of a kernel above a mount, as LeaseExport and PageLeases must assume them to behave.
#pragma once

#include <map>
#include <string>
#include <utility>

#include "client/lease_export.h"
#include "simulation/history.h"
#include "simulation/page_cache.h"

namespace mendfs {

// Must be destroyed before its session.
class KernelCache {
 public:
  explicit KernelCache(Session& session);

  // Returns true if it has stored the result of a lookup or getattr in `operation`.
  bool Answer(RecordedOperation& operation);
  // Caches the result of a successful operation for as long as LeaseExport allows.
  void Fill(const RecordedOperation& operation);
  PageCache& GetPageCache() { return page_cache_; }

 private:
  // The kernel sees a reply, and starts its timeout, when the calling thread runs again.
  template <typename T>
  struct Cached {
    T value;
    TimePoint start_time;
    TimePoint expiry;
  };

  template <typename T>
  Cached<T> MakeCached(T value, Duration timeout);
  bool InvalidateAttributes(FileId file_id);
  Duration GetTimerLag() const;
  Task<> SendNextRequest(LeaseExport::ThreadId thread_id, TimePoint time);

  Session& session_;
  std::map<FileId, Cached<Attributes>> attributes_;
  std::map<std::pair<FileId, std::string>, Cached<FileId>> entries_;
  LeaseExport leases_;
  PageCache page_cache_{session_};
  LeaseExport::ThreadId last_thread_id_ = LeaseExport::kUnknownThreadId;
  TaskScope threads_;
};

}  // namespace mendfs
