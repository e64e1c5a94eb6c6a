// The feature levels in a server's store, whatever its role. The required level is the version of the stored
// formats: a program that does not support it refuses the store.
#pragma once

#include <string_view>

#include "base/network.h"
#include "server/storage/store.h"

namespace mendfs {

// The row of FeatureLevels in Table::kMetadata. It is absent while both are 0.
inline constexpr std::string_view kFeatureLevelsKey = "replica levels";

FeatureLevels LoadFeatureLevels(Store& store);
void SaveFeatureLevels(Store& store, const FeatureLevels& levels);
// Fails with EPROTO if the store needs a later release than `program`.
Result<> CheckStoredFeatureLevels(Store& store, const ProgramInfo& program);

// While it exists, the store has every level that the process knows. So the log holds a level before any data
// in its formats.
class FeatureLevelRecorder {
 public:
  FeatureLevelRecorder(Store& store, Network& network);
  FeatureLevelRecorder(const FeatureLevelRecorder&) = delete;
  FeatureLevelRecorder& operator=(const FeatureLevelRecorder&) = delete;
  ~FeatureLevelRecorder() { tracker_.handle_rise = nullptr; }

 private:
  FeatureLevelTracker& tracker_;
};

}  // namespace mendfs
