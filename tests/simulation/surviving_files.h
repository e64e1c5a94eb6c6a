// Which files the stores of a stopped cluster still have after a rollback. No server may erase those.
#pragma once

#include <set>
#include <vector>

#include "support/simulated_cluster.h"

namespace mendfs {

// A recovery from a member that lacks a blob loses data, after which no heal ends. REQUIRES: it is stopped.
Task<bool> HasAllBlobs(SimulatedServer& server, std::set<Slot> slots);

// `sets` has the stopped members of each set that have a store. A file survives if the newest owner of its
// slot has it on all of them. Without such an owner, it survives if every set with records of the slot does,
// apart from those that had begun to erase them. Slots with an undecided gate are omitted, and so are
// inodes that have no settled link there, apart from `open_file_ids`.
Task<std::set<FileId>> ListSurvivingFiles(const Simulation& simulation,
                                          std::vector<std::vector<SimulatedServer*>> sets,
                                          std::set<Slot> slots, std::set<FileId> open_file_ids);

}  // namespace mendfs
