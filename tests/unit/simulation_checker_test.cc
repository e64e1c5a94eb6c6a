// Shows on handwritten histories that the checker accepts what is allowed and rejects each kind of violation.
#include <gtest/gtest.h>
#include <sys/stat.h>

#include <algorithm>
#include <string>
#include <utility>
#include <vector>

#include "simulation/file_reduction.h"
#include "simulation/history_checker.h"
#include "support/random.h"

namespace mendfs::simulation_checker_test {
namespace {

using enum OperationType;

constexpr FileId kRoot = 1000;

class HistoryCheckerTest : public testing::Test {
 protected:
  // Appends an operation that starts after all earlier ones have returned.
  RecordedOperation& Add(RecordedOperation operation, int error_code = 0) {
    operation.number = history_.size() + 1;
    operation.call_index = EventIndex{10} * operation.number;
    operation.return_index = operation.call_index + 1;
    operation.error_code = error_code;
    return history_.emplace_back(std::move(operation));
  }

  // The id of a new file is the number of its operation.
  FileId AddFile(const Location& location, OperationType type = kCreate) {
    RecordedOperation& operation = Add({.type = type, .location = location});
    operation.attributes = {.file_id = operation.number, .mode = S_IFREG, .group_id = operation.number};
    return operation.number;
  }

  RecordedOperation& AddLookUp(const std::string& name, FileId file_id) {
    return Add({.type = kLookUpEntry, .location = {kRoot, name}, .file_id = file_id},
               file_id == 0 ? ENOENT : 0);
  }

  RecordedOperation& AddRename(const std::string& source, const std::string& destination,
                               int error_code = 0) {
    return Add({.type = kRename, .location = {kRoot, source}, .destination = {kRoot, destination}},
               error_code);
  }

  RecordedOperation& AddWrite(FileId file_id, std::string bytes, int error_code = 0) {
    return Add({.type = kWrite, .file_id = file_id, .bytes = std::move(bytes)}, error_code);
  }

  RecordedOperation& AddRead(FileId file_id, std::string bytes) {
    return Add({.type = kRead, .file_id = file_id, .length = 100, .bytes = std::move(bytes)});
  }

  testing::AssertionResult IsAccepted() const {
    const Result<> result = CheckHistory(history_, kRoot);
    if (result) return testing::AssertionSuccess();
    EXPECT_EQ(result.error().code, EILSEQ);
    return testing::AssertionFailure() << result.error().message;
  }

 private:
  History history_;
};

TEST_F(HistoryCheckerTest, RejectsStaleRead) {
  const FileId file_id = AddFile({kRoot, "a"});
  AddWrite(file_id, "old");
  AddWrite(file_id, "new");
  AddRead(file_id, "new");
  EXPECT_TRUE(IsAccepted());
  AddRead(file_id, "old");
  EXPECT_FALSE(IsAccepted());
}

TEST_F(HistoryCheckerTest, RejectsReplacedFileUnderTheHotName) {
  const FileId first_id = AddFile({kRoot, "a"});
  const FileId second_id = AddFile({kRoot, "b"});
  RecordedOperation& first_rename = AddRename("a", "hot");
  first_rename.return_index = AddRename("b", "hot").return_index + 1;
  AddLookUp("hot", first_id);
  EXPECT_TRUE(IsAccepted());
  AddLookUp("hot", second_id);
  EXPECT_FALSE(IsAccepted());
}

TEST_F(HistoryCheckerTest, RejectsAbsentHotName) {
  AddFile({kRoot, "a"});
  AddRename("a", "hot", EIO);
  AddLookUp("hot", 0);
  EXPECT_TRUE(IsAccepted());
  AddLookUp("hot", 1);
  EXPECT_TRUE(IsAccepted());
  AddLookUp("hot", 0);
  EXPECT_FALSE(IsAccepted());
}

TEST_F(HistoryCheckerTest, RejectsSourceThatOutlivesItsRenameOntoTheHotName) {
  const FileId file_id = AddFile({kRoot, "a"});
  AddRename("a", "hot");
  AddLookUp("a", 0);
  EXPECT_TRUE(IsAccepted());
  AddLookUp("a", file_id);
  EXPECT_FALSE(IsAccepted());
}

TEST_F(HistoryCheckerTest, RejectsOldParentAfterAMoveHasReturned) {
  const FileId moved_id = AddFile({kRoot, "a"}, kMakeDirectory);
  const FileId parent_id = AddFile({kRoot, "b"}, kMakeDirectory);
  RecordedOperation& move = Add({.type = kRename, .location = {kRoot, "a"}, .destination = {parent_id, "a"}});
  const RecordedOperation old_parent{.type = kLookUpEntry, .location = {moved_id, ".."}, .file_id = kRoot};
  move.return_index = Add(old_parent).return_index + 1;
  Add({.type = kLookUpEntry, .location = {moved_id, ".."}, .file_id = parent_id});
  EXPECT_TRUE(IsAccepted());
  Add(old_parent);
  EXPECT_FALSE(IsAccepted());
}

TEST_F(HistoryCheckerTest, RejectsUnwrittenZeros) {
  const FileId file_id = AddFile({kRoot, "a"});
  AddWrite(file_id, "ab");
  Add({.type = kTruncate, .file_id = file_id, .offset = 3});
  RecordedOperation& read = AddRead(file_id, std::string("ab\0", 3));
  EXPECT_TRUE(IsAccepted());
  read.bytes = std::string(3, '\0');
  EXPECT_FALSE(IsAccepted());
}

TEST_F(HistoryCheckerTest, AppliesUnknownOutcomeLateButOnlyOnce) {
  const FileId file_id = AddFile({kRoot, "a"});
  Add({.type = kAppend, .file_id = file_id, .bytes = "x"}, EIO);
  AddRead(file_id, "");
  AddRead(file_id, "x");
  EXPECT_TRUE(IsAccepted());
  AddRead(file_id, "xx");
  EXPECT_FALSE(IsAccepted());
}

TEST_F(HistoryCheckerTest, RejectsEffectOfRefusedWrite) {
  const FileId file_id = AddFile({kRoot, "a"});
  AddWrite(file_id, "x", EROFS);
  AddRead(file_id, "x");
  EXPECT_FALSE(IsAccepted());
}

TEST_F(HistoryCheckerTest, AcceptsEitherWinnerOfConcurrentRenamesButNoChangeOfWinner) {
  const FileId first = AddFile({kRoot, "a"});
  const FileId second = AddFile({kRoot, "b"});
  AddRename("a", "hot").return_index += 11;
  AddRename("b", "hot");
  AddLookUp("hot", first);
  EXPECT_TRUE(IsAccepted());
  AddLookUp("hot", second);
  EXPECT_FALSE(IsAccepted());
}

TEST_F(HistoryCheckerTest, RejectsRenameThatIsNotAtomic) {
  const FileId file_id = AddFile({kRoot, "a"});
  AddRename("a", "b").return_index += 100;
  AddLookUp("b", file_id);
  EXPECT_TRUE(IsAccepted());
  AddLookUp("a", file_id);
  EXPECT_FALSE(IsAccepted());
}

TEST_F(HistoryCheckerTest, RejectsDirectoryCycle) {
  const FileId first = AddFile({kRoot, "a"}, kMakeDirectory);
  const FileId second = AddFile({kRoot, "b"}, kMakeDirectory);
  Add({.type = kRename, .location = {kRoot, "a"}, .destination = {second, "a"}});
  RecordedOperation& cycle =
      Add({.type = kRename, .location = {kRoot, "b"}, .destination = {first, "b"}}, EINVAL);
  EXPECT_TRUE(IsAccepted());
  cycle.error_code = 0;
  EXPECT_FALSE(IsAccepted());
}

TEST_F(HistoryCheckerTest, RejectsRemovalOfNonEmptyDirectory) {
  AddFile({AddFile({kRoot, "a"}, kMakeDirectory), "b"});
  RecordedOperation& removal = Add({.type = kRemoveDirectory, .location = {kRoot, "a"}}, ENOTEMPTY);
  EXPECT_TRUE(IsAccepted());
  removal.error_code = 0;
  EXPECT_FALSE(IsAccepted());
}

TEST_F(HistoryCheckerTest, RejectsShortAndRepetitiveListings) {
  const FileId file_id = AddFile({kRoot, "a"});
  RecordedOperation& listing = Add({.type = kList, .location = {kRoot, ""}});
  EXPECT_FALSE(IsAccepted());
  listing.entries.push_back({"a", file_id});
  EXPECT_TRUE(IsAccepted());
  listing.entries.push_back({"a", file_id});
  EXPECT_FALSE(IsAccepted());
}

TEST_F(HistoryCheckerTest, AcceptsStaleHandleOnlyByIdOfUnlinkedFile) {
  const FileId file_id = AddFile({kRoot, "a"});
  RecordedOperation& unlink = Add({.type = kUnlink, .location = {kRoot, "a"}});
  Add({.type = kRead, .file_id = file_id}, ESTALE);
  EXPECT_TRUE(IsAccepted());
  unlink.error_code = EROFS;
  EXPECT_FALSE(IsAccepted());
  unlink.error_code = 0;
  Add({.type = kLookUp, .location = {kRoot, "a"}}, ESTALE);
  EXPECT_FALSE(IsAccepted());
}

TEST_F(HistoryCheckerTest, AttributesUnknownFileIdOnlyToCreationOfUnknownOutcome) {
  RecordedOperation& creation = Add({.type = kCreate, .location = {kRoot, "a"}}, EIO);
  AddLookUp("a", 77);
  EXPECT_TRUE(IsAccepted());
  creation.error_code = EROFS;
  EXPECT_FALSE(IsAccepted());
}

// A history of one file. The operations take effect in order, and each overlaps up to `overlap` on either
// side.
History DrawFileHistory(Random& random, size_t operation_count, size_t overlap, double read_probability,
                        size_t file_bytes, char max_byte) {
  History history;
  FileModel::State state;
  for (size_t index = 0; index < operation_count; ++index) {
    const bool is_read = index + 1 == operation_count || random.DrawChance(read_probability);
    const EventIndex effect_index = 3 * (overlap + index) + 1;
    RecordedOperation& operation = history.emplace_back(RecordedOperation{
        .type = is_read ? kRead : random.DrawOneOf({kWrite, kWrite, kWrite, kAppend, kTruncate, kPunchHole}),
        .call_index = effect_index - 1 - 3 * random.DrawBelow(overlap + 1),
        .return_index = effect_index + 1 + 3 * random.DrawBelow(overlap + 1),
        .offset = is_read && random.DrawChance(0.7) ? 0 : random.DrawBelow(file_bytes),
        .length = static_cast<uint32_t>(random.DrawBetween(1, is_read ? 2 * file_bytes : 4)),
        .error_code = 0});
    if (is_read) {
      for (const char16_t value : state.bytes.Read(operation.offset, operation.length))
        operation.bytes += static_cast<char>(value);
      continue;
    }
    if (operation.type == kAppend) operation.offset = state.bytes.GetSize();
    if (operation.type == kAppend || operation.type == kWrite)
      operation.bytes.assign(operation.length, static_cast<char>(random.DrawBelow(max_byte + 1)));
    if (random.DrawBelow(operation_count) < 2) operation.error_code = EIO;
    if (operation.error_code == 0 || random.DrawChance(0.5)) FileModel::Apply({&operation, true}, state);
  }
  return history;
}

std::optional<Counterexample> SearchFileHistory(const History& history, bool is_reduced,
                                                SearchLimits limits = {}) {
  std::vector<FileModel::Step> steps;
  for (const RecordedOperation& operation : history)
    steps.push_back({&operation, IsMutation(operation.type)});
  const FileReduction reduction = is_reduced ? ReduceFileSteps({}, steps) : FileReduction();
  if (reduction.unexplained_operation != nullptr)
    return Counterexample{reduction.unexplained_operation, true};
  return LinearizabilitySearch<FileModel>({}, std::move(steps), reduction.constraints)
      .FindCounterexample({}, limits);
}

TEST(FileReductionTest, ChangesNoVerdict) {
  constexpr uint64_t kSeedCount = 20000;
  size_t rejected_count = 0;
  for (uint64_t seed = 0; seed < kSeedCount; ++seed) {
    Random random(seed);
    History history = DrawFileHistory(random, 12, 3, 0.3, 6, random.DrawOneOf<char>({2, 100}));
    ASSERT_FALSE(SearchFileHistory(history, true)) << seed;
    // Exchanging the intervals of two operations may or may not leave a linearization.
    RecordedOperation& first = history[random.DrawBelow(history.size())];
    RecordedOperation& second = history[random.DrawBelow(history.size())];
    std::swap(first.call_index, second.call_index);
    std::swap(first.return_index, second.return_index);
    const bool is_rejected = SearchFileHistory(history, false).has_value();
    ASSERT_EQ(SearchFileHistory(history, true).has_value(), is_rejected) << seed;
    rejected_count += is_rejected ? 1 : 0;
  }
  EXPECT_GT(rejected_count, kSeedCount / 20);
}

History DrawContendedHistory(uint64_t seed) {
  Random random(seed);
  return DrawFileHistory(random, 200, 10, 0.03, 30, 126);
}

TEST(FileReductionTest, DecidesManyConcurrentWrites) {
  for (uint64_t seed = 0; seed < 20; ++seed)
    EXPECT_FALSE(SearchFileHistory(DrawContendedHistory(seed), true)) << seed;
}

TEST(FileReductionTest, MemoryOfTheSearchDoesNotGrowWithTheFileSize) {
  constexpr uint32_t kScale = 10'000;
  History history = DrawContendedHistory(0);
  for (RecordedOperation& operation : history) {
    operation.offset *= kScale;
    operation.length *= kScale;
    for (const char byte : std::exchange(operation.bytes, {})) operation.bytes.append(kScale, byte);
  }
  EXPECT_FALSE(SearchFileHistory(history, true, {.queue_bytes = size_t{16} << 20U}));
}

TEST(FileModelTest, MatchesAPlainString) {
  Random random(1);
  FileModel::State state;
  std::u16string expected;
  for (const RecordedOperation& operation : DrawFileHistory(random, 5000, 0, 0, 20, 2)) {
    const FileModel::Step step{&operation, true};
    if (operation.type == kRead || !FileModel::Apply(step, state)) continue;
    const size_t offset = operation.type == kAppend ? expected.size() : operation.offset;
    if (operation.type == kTruncate) expected.resize(offset);
    if (operation.type == kWrite || operation.type == kAppend) {
      expected.resize(std::max(expected.size(), offset + operation.length));
      expected.replace(offset, operation.length, step.written_bytes);
    }
    if (operation.type == kPunchHole && offset < expected.size())
      std::fill_n(&expected[offset], std::min<size_t>(operation.length, expected.size() - offset), 0);
    ASSERT_EQ(state.bytes.Read(0, SIZE_MAX), expected);
    ASSERT_EQ(state.bytes.Read(expected.size() / 2, 3), expected.substr(expected.size() / 2, 3));
    ASSERT_EQ(state.GetHash(), RunLengthBytes(expected).GetHash(0));
  }
}

TEST(FileReductionTest, PlainSearchStopsAtItsMemoryLimit) {
  const History history = DrawContendedHistory(0);
  const std::optional<Counterexample> counterexample =
      SearchFileHistory(history, false, {.configuration_count = SIZE_MAX, .queue_bytes = size_t{4} << 20U});
  EXPECT_TRUE(counterexample && !counterexample->is_proven);
}

}  // namespace
}  // namespace mendfs::simulation_checker_test
