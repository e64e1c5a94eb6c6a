// Values that no client builds, and a way to store them as earlier releases did.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/test_hooks.h"
#include "client/session.h"

namespace mendfs {

struct InvalidRecord {
  std::string_view violation;  // A part of the error message of DecodeValidValue.
  Key key;
  Value value;
};

// Returns one record for each rule, on the keys of the given entry and file.
std::vector<InvalidRecord> MakeInvalidRecords(FileId directory_id, std::string_view name, FileId file_id);

// Sends one accept with a new ballot, and without a prepare, to the first replicas. Returns their statuses.
Task<std::vector<Status>> SendAccept(Session& session, Key key, std::string encoded_value,
                                     size_t replica_count = kReplicaCount);

// While it exists, the servers of this thread accept every value that DecodeValue accepts.
class UncheckedAccepts final : public TestHooks {
 public:
  UncheckedAccepts() { test_hooks = this; }
  UncheckedAccepts(const UncheckedAccepts&) = delete;
  UncheckedAccepts& operator=(const UncheckedAccepts&) = delete;
  ~UncheckedAccepts() override { test_hooks = nullptr; }

  bool IsDisabled(SafetyRule rule) const override { return rule == SafetyRule::kAcceptChecksValue; }
  void CountBranch(std::string_view /*name*/) override {}
};

}  // namespace mendfs
