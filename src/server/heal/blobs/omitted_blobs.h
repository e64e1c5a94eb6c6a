// While a replica rebuilds, a full peer stores the rewrite of an undecided value without its blobs, which
// then have one copy. See journal/bugs/omitted-blobs-have-one-copy.md.
#pragma once

#include "server/heal/blobs/blob_copier.h"

namespace mendfs {

// Copies the latest writes of the files that a peer without space lacks. Starts no further copy after
// Timing::operation_timeout. REQUIRES: the learner has all records.
Task<> CopyOmittedBlobs(HealContext& context, BlobCopier& copier);

}  // namespace mendfs
