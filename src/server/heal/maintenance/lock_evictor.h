// Measures for how long each holder of a file lock has been silent, and evicts those that no client asks for.
#pragma once

#include <map>

#include "server/heal/heal_context.h"

namespace mendfs {

// An early eviction costs a client its locks but never safety, because its I/O is fenced.
class LockEvictor {
 public:
  explicit LockEvictor(HealContext& context) : context_(context) {}

  // Never returns.
  Task<> Run();
  SilentHolders FindSilentHolders(const Key& inode_key) const;

 private:
  Task<> SweepLockedFiles();
  LockHolders LoadHolders(const Key& inode_key) const;

  HealContext& context_;
  std::map<LockRenewal, TimePoint> first_sweep_times_;  // Of the latest renewal of each holder.
};

}  // namespace mendfs
