// Reads many fragments in the order of the disk, on repair threads and within the background budget.
#pragma once

#include <vector>

#include "server/storage/blob_layout.h"

namespace mendfs {

struct StoreCore;
struct FragmentSpan;

class FragmentReader {
 public:
  explicit FragmentReader(StoreCore& core) : core_(core) {}

  // Returns the verified bytes of each fragment, also of an unwritten one. It does not handle damage.
  Task<std::vector<Result<BlobBytes>>> ReadFragments(std::vector<StoredFragment> fragments);

 private:
  Task<> ReadInOneJob(std::vector<FragmentSpan> spans, std::vector<Result<BlobBytes>>& output);

  StoreCore& core_;
  Duration average_read_latency_ = 10ms;  // That of a hard disk, until it has been measured.
};

}  // namespace mendfs
