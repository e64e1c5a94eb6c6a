// Enforces the limits of projects without a request for each change. A server keeps a rounded figure of what
// is left in the project's root. A client that has added that much by itself asks the sets for the usage. See
// journal/projects-usage.md.
#pragma once

#include "client/operations.h"
#include "client/projects/project_cache.h"
#include "client/projects/usage.h"

namespace mendfs {

struct QuotaCharge {
  FileId project_id = 0;
  uint64_t byte_count = 0;
  uint64_t file_count = 0;
  uint64_t uncounted_bytes = 0;  // Of a removed file, which limit only its own writes.
};

// The charge of a write to `range`. An overwrite in a file without holes has none.
QuotaCharge MakeWriteCharge(const Inode& inode, ByteRange range);

// Admits any charge while some of the limit is left. Fails with EDQUOT, or with kNeedsQuotaCheck.
Result<> TryChargeQuota(Session& session, const QuotaCharge& charge);
// The same, but waits instead of failing with kNeedsQuotaCheck. Fails with EBUSY if a set with a quorum has
// no current counts within Timing::operation_timeout.
Task<Result<>> ChargeQuota(Session& session, QuotaCharge charge);

// Whether that many bytes would be admitted without a request, by the latest known settings.
bool IsQuotaKnownToAdmit(Session& session, FileId project_id, uint64_t byte_count);

// Charges nothing, and fails with EDQUOT if less than `byte_count` is left.
Task<Result<>> CheckQuotaHasBytes(Session& session, FileId project_id, uint64_t byte_count);

// Makes the available amounts of `settings` follow `usage`. They change only when what is left falls below
// them, or reaches four times as much, because each change recalls the leases on the project's root.
void UpdateAvailableAmounts(ProjectSettings& settings, FileId project_id, const ClusterUsage& usage);

// GetCapacity, within the limits of the file's project.
Task<Result<Capacity>> GetCapacityAt(Session& session, FileId file_id);

}  // namespace mendfs
