// Changes to the store of a stopped simulated server.
#pragma once

#include <gtest/gtest.h>

#include <functional>

#include "server/node/offline_changes.h"
#include "support/simulated_cluster.h"

namespace mendfs {

inline Task<> ChangeStore(SimulatedServer& server, std::function<void(Store&)> change_store,
                          bool adopts_copy = false) {
  StoreOptions options = server.GetOptions().store;
  options.adopts_copy |= adopts_copy;
  const auto store = (co_await OpenStore(server.host, server.disk, options, {})).value();
  change_store(*store);
  co_await store->SealLog();
}

// Like `server adopt`.
inline Task<> AdoptStore(SimulatedServer& server) {
  return ChangeStore(
      server, [&server](Store& store) { EXPECT_TRUE(AdoptReplica(server.host, store, server.GetOptions())); },
      /*adopts_copy=*/true);
}

}  // namespace mendfs
