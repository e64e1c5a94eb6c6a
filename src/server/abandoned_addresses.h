// The addresses from which an operator has moved a server. A membership names only the address of a member,
// so nothing else stops the old machine of a server that is in no set.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "protocol/membership_messages.h"
#include "storage/store.h"

namespace mendfs {

class AbandonedAddresses {
 public:
  explicit AbandonedAddresses(Store& store);

  bool Contains(uint32_t server_index, const std::string& address) const;
  // The caller waits for the store's position.
  Task<> RecordMove(const RecordMoveRequest& move);

 private:
  struct ServerAddress {
    uint32_t server_index = 0;
    std::string address;

    bool operator==(const ServerAddress&) const = default;
  };

  Store& store_;
  std::vector<ServerAddress> addresses_;
};

}  // namespace mendfs
