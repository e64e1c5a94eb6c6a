// Compares the store with a model under concurrent reads, crashes, power loss and failed syncs.
#include <gtest/gtest.h>

#include <set>

#include "base/test_hooks.h"
#include "storage_fixture.h"

namespace mendfs::storage_random_test {
namespace {

class RecordingHooks final : public TestHooks {
 public:
  RecordingHooks() { test_hooks = this; }
  ~RecordingHooks() override { test_hooks = nullptr; }

  bool IsDisabled(SafetyRule rule) const override { return rule == disabled_rule; }
  void CountBranch(std::string_view name) override { branches.insert(name); }

  std::optional<SafetyRule> disabled_rule;
  std::set<std::string_view> branches;
};

class RandomRun : public SimulatedStore {
 public:
  explicit RandomRun(uint64_t seed) : SimulatedStore(seed), random_(seed) {
    options.memory_bytes = random_.DrawOneOf({32U << 10U, 256U << 10U, 4U << 20U});
    if (seed % 2 == 0) disk.KeepRedundancy();
  }

  // Returns whether each recovery showed a prefix of the steps that includes the acknowledged ones.
  bool RunCrashes(int crash_count) {
    for (int crash = 0; crash < crash_count; ++crash) {
      InterruptRecovery();
      if (Reopen() != 0) return false;
      while (model.GetStepCount() < store->GetCounter(0)) model.ApplyStep(seed, nullptr);
      if (model.GetStepCount() < acknowledged_step_count_ || ReadContent() != model) return false;
      acknowledged_step_count_ = model.GetStepCount();
      const StoreModel recovered_model = model;
      ++seed;  // The steps that were lost must differ from those that replace them.
      if (random_.DrawChance(0.9)) RunWorkload();
      EXPECT_TRUE(!failure || failure->code == EIO) << failure->message;
      model = recovered_model;
      Crash();
    }
    return lost_blobs.empty();
  }

 private:
  void Crash() {
    store.reset();
    if (random_.DrawChance(0.6)) disk.CutPower();
  }

  void InterruptRecovery() {
    if (random_.DrawChance(0.7)) return;
    TaskScope tasks;
    tasks.Spawn(StartOpening());
    Sleep(random_.DrawDuration(100us, 1ms));
    tasks.CancelAll();
    Crash();
  }

  void RunWorkload() {
    TaskScope tasks;
    tasks.Spawn(Mutate());
    tasks.Spawn(CheckScans());
    tasks.Spawn(CheckLookups());
    Sleep(random_.DrawDuration(1ms, 500ms));
    if (random_.DrawChance(0.2)) {
      disk.FailNextSync();
      while (!failure) Sleep(1ms);
    } else if (random_.DrawChance(0.3)) {
      tasks.CancelAll();
      Sleep(random_.DrawDuration(100ms, 15s));
      EXPECT_TRUE(ReadContent() == model);
    }
  }

  Task<> Mutate() {
    TaskScope acknowledgments;
    while (true) {
      model.ApplyStep(seed, store.get());
      if (scanned_table_) scanned_versions_.push_back(model.tables[*scanned_table_]);
      if (read_key_)
        read_versions_.push_back(model.blobs.contains(*read_key_) ? model.blobs.at(*read_key_) : "");
      acknowledgments.Spawn(Acknowledge(model.GetStepCount()));
      co_await host.Sleep(random_.DrawDuration(10us, 3ms));
    }
  }

  Task<> Acknowledge(int64_t step_count) {
    co_await store->WaitUntilDurable(store->GetPosition());
    acknowledged_step_count_ = std::max(acknowledged_step_count_, step_count);
  }

  Task<> CheckScans() {
    while (true) {
      const Table table = random_.DrawOneOf({Table::kRecords, Table::kTombstones});
      KeyRange range;
      if (random_.DrawChance(0.4)) range.begin = StoreModel::DrawKey(random_);
      if (random_.DrawChance(0.4)) range.end = StoreModel::DrawKey(random_);
      const size_t row_limit = random_.DrawOneOf({1, 3, 40, 1000});
      scanned_table_ = static_cast<size_t>(table);
      scanned_versions_ = {model.tables[*scanned_table_]};
      const std::vector<Row> rows = co_await store->Scan(table, range, row_limit);
      scanned_table_.reset();
      if (failure) co_return;
      EXPECT_LE(rows.size(), row_limit);
      if (rows.size() == row_limit) range.end = rows.back().key + '\0';
      CheckScannedRows(range, rows);
      co_await host.Sleep(random_.DrawDuration(100us, 10ms));
    }
  }

  void CheckScannedRows(const KeyRange& range, const std::vector<Row>& rows) {
    const auto is_in_range = [&](const std::string& key) {
      return key >= range.begin && (range.end.empty() || key < range.end);
    };
    RowMap scanned;
    for (const Row& row : rows) {
      EXPECT_TRUE(is_in_range(row.key) && (scanned.empty() || scanned.rbegin()->first < row.key));
      scanned[row.key] = row.value;
      EXPECT_TRUE(std::ranges::any_of(scanned_versions_, [&](const RowMap& version) {
        return version.contains(row.key) && version.at(row.key) == row.value;
      }));
    }
    for (const auto& row : scanned_versions_.front()) {
      const std::string& key = row.first;
      if (!is_in_range(key) || scanned.contains(key)) continue;
      EXPECT_TRUE(std::ranges::any_of(scanned_versions_,
                                      [&](const RowMap& version) { return !version.contains(key); }));
    }
  }

  Task<> CheckLookups() {
    while (!failure) {
      const std::string key = StoreModel::DrawKey(random_);
      const RowMap& records = model.tables[static_cast<size_t>(Table::kRecords)];
      EXPECT_EQ(store->Get(Table::kRecords, key),
                records.contains(key) ? std::optional(records.at(key)) : std::nullopt);
      EXPECT_EQ(store->GetBlobSize(key), model.blobs.contains(key) ? model.blobs.at(key).size() : 0);
      if (model.blobs.contains(key)) {
        const std::string expected = model.blobs.at(key);
        const uint32_t offset = random_.DrawBelow(expected.size() + 1);
        const uint32_t length = random_.DrawBelow(2 * expected.size());
        read_key_ = key;
        read_versions_ = {expected};
        const Result<BlobBytes> bytes = co_await store->ReadBlob(key, offset, length);
        read_key_.reset();
        // The result is that of some time during the call.
        const auto is_result_for = [&](std::string_view blob) {
          return bytes->GetView() == blob.substr(std::min<size_t>(offset, blob.size()), length);
        };
        if (!bytes) {
          EXPECT_TRUE(std::ranges::count(read_versions_, "") > 0);
        } else {
          EXPECT_TRUE(bytes->HasValidChecksums() && std::ranges::any_of(read_versions_, is_result_for));
        }
      }
      co_await host.Sleep(random_.DrawDuration(10us, 3ms));
    }
  }

  Random random_;
  int64_t acknowledged_step_count_ = 0;
  std::optional<size_t> scanned_table_;
  std::vector<RowMap> scanned_versions_;  // Of that table, during the running scan.
  std::optional<std::string> read_key_;
  std::vector<std::string> read_versions_;  // Of that blob, during the running read.
};

TEST(StorageRandomTest, MatchesModelAcrossCrashes) {
  RecordingHooks hooks;
  const uint64_t first_seed = 200 * static_cast<uint64_t>(GTEST_FLAG_GET(random_seed));
  for (uint64_t seed = first_seed; seed < first_seed + 200 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    EXPECT_TRUE(RandomRun(seed).RunCrashes(20));
  }
  for (const std::string_view branch :
       {"store writes a checkpoint", "store evacuates a segment", "store deletes a segment",
        "store joins the fragments of a blob", "recovery discards a batch with a torn blob"}) {
    EXPECT_TRUE(hooks.branches.contains(branch)) << branch;
  }
  EXPECT_FALSE(hooks.branches.contains("store evacuates a damaged segment"));
}

TEST(StorageRandomTest, DetectsAcknowledgmentWithoutSync) {
  RecordingHooks hooks;
  hooks.disabled_rule = SafetyRule::kAcknowledgeAfterSync;
  SimulatedStore run;
  ASSERT_EQ(run.Reopen(), 0);
  bool has_lost_steps = false;
  for (int attempt = 0; attempt < 10 && !has_lost_steps; ++attempt) {
    run.ApplyDurableSteps(3);
    run.store.reset();
    run.disk.CutPower();
    has_lost_steps = run.Reopen() != 0 || run.ReadContent() != run.model;
  }
  EXPECT_TRUE(has_lost_steps);
}

TEST(StorageRandomTest, IsDeterministic) {
  RandomRun first(7);
  RandomRun second(7);
  ASSERT_TRUE(first.RunCrashes(20) && second.RunCrashes(20));
  EXPECT_EQ(first.simulation.GetTraceHash(), second.simulation.GetTraceHash());
}

}  // namespace
}  // namespace mendfs::storage_random_test
