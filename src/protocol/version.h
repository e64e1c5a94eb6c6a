// The identifiers that order and name changes.
#pragma once

#include <compare>
#include <cstdint>

#include "cluster/logical_clock.h"
#include "cluster/membership.h"

namespace mendfs {

// Random, and different for each session.
using ProposerId = uint64_t;

// Unique, because a proposer's clock never repeats.
struct OperationId {
  Clock clock = 0;
  ProposerId proposer = 0;

  auto operator<=>(const OperationId&) const = default;
};

struct Ballot {
  Epoch epoch = 0;
  Clock clock = 0;
  ProposerId proposer = 0;

  auto operator<=>(const Ballot&) const = default;
};

// The owner of a ballot sends sequence n + 1 only after sequence n is chosen.
struct Version {
  Ballot ballot;
  uint32_t sequence = 0;  // 0 means that the key has no record.

  bool HasRecord() const { return sequence != 0; }
  auto operator<=>(const Version&) const = default;
};

// Names immutable bytes within one file by the accept that first carried them. Later accepts can extend a
// growable blob, so its id names a prefix: the first `size` bytes. See journal/growing-blobs.md.
struct BlobId {
  static constexpr uint16_t kGrowableFlag = 1U << 15U;  // In `index`.

  Version version;
  uint16_t index = 0;
  uint32_t size = 0;

  bool IsGrowable() const { return (index & kGrowableFlag) != 0; }
  // Is equal for all prefixes of a blob, and keeps the order of different blobs.
  BlobId GetIdentity() const { return {version, index, IsGrowable() ? 0 : size}; }
  bool IsSameBlob(const BlobId& other) const { return GetIdentity() == other.GetIdentity(); }
  auto operator<=>(const BlobId&) const = default;
};

}  // namespace mendfs
