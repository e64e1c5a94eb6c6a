// The one definition of damage: stored bytes are wrong or missing, or a disk that otherwise works cannot read
// them. Every read of the store reports that as EUCLEAN. Any other error says nothing about the stored bytes.
#pragma once

#include <memory>

#include "server/storage/disk.h"

namespace mendfs {

// ENOENT is a missing file.
inline bool IsDamage(const Error& error) { return error.code == EUCLEAN || error.code == ENOENT; }

// Linux reports a bad sector with one of these codes, depending on the driver, the file system and O_DIRECT.
// It uses the same codes for a lost path or a dead disk.
template <typename T>
bool HasDeviceError(const Result<T>& result) {
  const int code = result ? 0 : result.error().code;
  return code == EIO || code == ENODATA || code == EILSEQ || code == EREMOTEIO || code == EBADMSG;
}

// Blocks. Returns read(), but turns a device error into EUCLEAN if it repeats although the disk passes a
// probe between any two attempts, and into EIO if a probe fails.
template <typename Read>
std::invoke_result_t<Read> ReadOrDetectDamage(Volume& volume, const Read& read) {
  // With two, the first attempt could fall into one outage and the second into the next.
  constexpr int kAttemptCount = 3;
  for (int attempt_count = 1;; ++attempt_count) {
    auto result = read();
    if (!HasDeviceError(result)) return result;
    if (attempt_count == kAttemptCount)
      return MakeError(EUCLEAN, "a sector is unreadable: {}", FormatError(result.error()));
    if (const Result<> probe = volume.ProbeDisk(); !probe)
      return MakeError(EIO, "the disk does not work: {}", FormatError(probe.error()));
  }
}

// Blocks. Like Volume::ReadSegment without the cache, but an unreadable block reads as wrong bytes, which
// checksums then attribute to a blob or a batch.
Result<size_t> ReadSegmentAroundDamage(Volume& volume, SegmentNumber number, uint64_t offset,
                                       std::span<char> output);

// Applies ReadOrDetectDamage to each read of `index`.
std::unique_ptr<Index> MakeDamageDetectingIndex(Volume& volume, std::unique_ptr<Index> index);

}  // namespace mendfs
