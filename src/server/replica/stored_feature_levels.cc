#include "server/replica/stored_feature_levels.h"

#include <spdlog/spdlog.h>

#include "base/codec.h"
#include "base/test_hooks.h"

namespace mendfs {

FeatureLevels LoadFeatureLevels(Store& store) {
  const std::optional<std::string> row = store.Get(Table::kMetadata, kFeatureLevelsKey);
  return row ? DecodeTrusted<FeatureLevels>(*row) : FeatureLevels();
}

void SaveFeatureLevels(Store& store, const FeatureLevels& levels) {
  const FeatureLevels stored = LoadFeatureLevels(store);
  if (levels == stored) return;
  spdlog::info("feature level {} is required, and level {} is usable", levels.required, levels.usable);
  store.InsertOrReplace(Table::kMetadata, kFeatureLevelsKey, Encode(levels), stored != FeatureLevels());
}

Result<> CheckStoredFeatureLevels(Store& store, const ProgramInfo& program) {
  const FeatureLevel level = LoadFeatureLevels(store).required;
  if (level <= program.max_feature_level || !IsEnabled(SafetyRule::kOutdatedProgramRefusesStore)) return {};
  return MakeError(
      EPROTO,
      "the directory requires feature level {}, and this program (mendfs {}) supports only level "
      "{}; a finalized upgrade cannot be rolled back",
      level, program.release, program.max_feature_level);
}

FeatureLevelRecorder::FeatureLevelRecorder(Store& store, Network& network)
    : tracker_(network.feature_levels) {
  if (IsEnabled(SafetyRule::kFeatureLevelsAreStored)) network.LearnFeatureLevels(LoadFeatureLevels(store));
  tracker_.handle_rise = [this, &store] { SaveFeatureLevels(store, tracker_.Get()); };
  // The process may have learned a level with its previous store.
  if (tracker_.Get() != FeatureLevels()) tracker_.handle_rise();
}

}  // namespace mendfs
