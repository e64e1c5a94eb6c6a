// Makes the tables of a replica consistent again after a salvage of its index has lost some of their rows.
#pragma once

#include "server/storage/index_salvage.h"
#include "server/storage/store.h"

namespace mendfs {

SalvageHints MakeSalvageHints();

// Derives the lost rows of the other tables from the records, and enters the lost records in LostKeys. Does
// nothing without lost ranges, and may be interrupted. Fails with ESTALE if the pending marks of lost
// records are lost too: the store must be rebuilt, and a second salvage cannot help.
// REQUIRES: no replica is open on `store`.
Task<Result<>> RepairTables(Scheduler& scheduler, Store& store, size_t replica_index);

}  // namespace mendfs
