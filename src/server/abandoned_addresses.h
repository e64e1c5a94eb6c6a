// The addresses from which an operator has moved a server. A membership names only the address of a member,
// so nothing else stops the old machine of a server that is in no set.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "protocol/membership_messages.h"
#include "storage/store.h"

namespace mendfs {

// After each change, the caller waits for the store's position.
class AbandonedAddresses {
 public:
  explicit AbandonedAddresses(Store& store);

  bool Contains(uint32_t server_index, const std::string& address) const;
  // Sorted by clock.
  const std::vector<ServerMove>& GetMoves() const { return moves_; }
  Task<> RecordMove(const RecordMoveRequest& request);
  // Forgets the moves away from the addresses of `map`. REQUIRES: the server is stopped.
  void EraseConfiguredAddresses(const ClusterMap& map);

 private:
  void Save();

  Store& store_;
  std::vector<ServerMove> moves_;
};

}  // namespace mendfs
