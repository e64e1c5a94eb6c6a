// What a server does with a store that it cannot serve: it salvages the index, or sets the store aside.
#pragma once

#include "server/node/node.h"
#include "server/node/server.h"

namespace mendfs {

// Replaces the index of the closed store with its readable rows. Fails with EUCLEAN if that cannot help.
Task<Result<>> SalvageStore(Disk& disk, const NodeOptions& options);

// A store that was set aside may hold the last or the second copy of a blob. `server` takes its missing blobs
// from there while no peer has all. It is deleted once `server` has every blob again or, if the space is
// needed for that, once both peers have or, segment by segment, once `server` has taken its blobs.
Task<> DeleteOldStoresWhenRedundant(Scheduler& scheduler, Network& network, Disk& disk,
                                    const NodeOptions& options, Server& server);

// True if a store keeps the intact chunks of the blob beside damaged ones.
bool IsDivisibleBlob(const Network& network, std::string_view blob_key);

}  // namespace mendfs
