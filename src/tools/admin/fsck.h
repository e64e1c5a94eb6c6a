// The online consistency check behind `mendfs fsck`. It changes nothing.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "client/session.h"

namespace mendfs {

struct FsckProblem {
  Key key;
  std::string description;
};

// A file with bytes that no member of its set has.
struct DamagedFile {
  FileId file_id = 0;
  std::vector<ByteRange> lost_ranges;
  std::vector<std::string> paths;  // Empty if it has no name.
};

struct FsckReport {
  uint64_t file_count = 0;
  uint64_t directory_count = 0;
  uint64_t blob_count = 0;
  // These two await their timeouts and are no problems.
  uint64_t orphan_count = 0;
  uint64_t tombstone_count = 0;
  // On another set than their key's, from a client of an earlier release with a wrong map. No client reads
  // them, and they are no problems.
  uint64_t misplaced_record_count = 0;
  uint64_t problem_count = 0;
  std::vector<FsckProblem> problems;       // The first thousand.
  std::vector<DamagedFile> damaged_files;  // All of them. Each is also a problem.
};

// Compares the three replicas of every register, checks that each replica holds exactly the referenced blobs,
// and checks the links between entries, inodes and guards, and that one set owns each slot. Memory grows with
// the directories and the problems. A scan is no snapshot, so a finding is reported only if it persists, with
// its records unchanged, for longer than servers take to settle. Needs the admin key. Fails with EAGAIN if a
// replica does not vote at the start, or stops for half an hour.
Task<Result<FsckReport>> RunFsck(Session& session);

}  // namespace mendfs
