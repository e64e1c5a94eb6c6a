#include "client/projects/trash_selection.h"

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <array>

#include "base/task_group.h"
#include "client/directory/read_directory.h"

namespace mendfs {
namespace {

// Between two removals of one series.
constexpr Duration kMaxSeriesGap = 30s;
// Between an accident and the removals of files that a job has created since.
constexpr Duration kMaxAccidentAge = 24h;
constexpr size_t kMaxConcurrentSiblingListings = 16;
constexpr size_t kMaxConcurrentSiblingReads = 256;
// SQLite applies these files to the database whose name they extend.
constexpr std::array<std::string_view, 3> kJournalSuffixes{"-journal", "-wal", "-shm"};
constexpr std::array<std::string_view, 5> kTemporarySuffixes{".lock", ".lck", ".pid", ".swp", ".tmp"};

// Returns an empty name if `name` is not that of a journal.
std::string_view FindDatabaseName(std::string_view name) {
  for (const std::string_view suffix : kJournalSuffixes) {
    if (name.ends_with(suffix)) return name.substr(0, name.size() - suffix.size());
  }
  return {};
}

bool IsJournal(const TrashItem& item) {
  return S_ISREG(item.type) && !FindDatabaseName(item.removal.name).empty();
}

// Unlike a rollback journal, a log that its program has removed changes nothing in the database of that time.
bool IsWriteAheadLog(const TrashItem& item) {
  return IsJournal(item) && !item.removal.name.ends_with("-journal");
}

bool HasTemporaryName(const TrashItem& item) {
  const auto has_suffix = [&](std::string_view suffix) { return item.removal.name.ends_with(suffix); };
  return IsJournal(item) || std::ranges::any_of(kTemporarySuffixes, has_suffix);
}

// A journal, or a temporary or lock file of the program that has removed it.
bool IsTransient(const TrashItem& item) {
  return IsJournal(item) || (item.removal.is_by_creator && HasTemporaryName(item));
}

// Consecutive removals by one thread or session.
struct RemovalSeries {
  const TrashItem* first_item = nullptr;
  Clock last_clock = 0;
  size_t item_count = 0;
  Clock min_link_clock = kMaxClock;
  bool has_only_temporary_names = true;
  bool is_transient = true;  // All of its items are.
  bool is_cleanup = true;    // The remover had created all of them.
  bool removes_path = false;
};

// When names were added to the directories with one path, and when their files were last written.
struct SiblingChanges {
  std::vector<Clock> link_clocks;
  std::vector<WallTime> modification_times;
  // The latest change of the name or the inode of each live file that has had a log.
  absl::flat_hash_map<std::string, std::optional<Clock>> clocks_by_database;

  // Up to `end`, or without it until now. REQUIRES: both lists are sorted.
  bool HasChangeAfter(const TrashItem& item, const TrashItem* end) const {
    const auto clock = std::ranges::upper_bound(link_clocks, item.removal.clock);
    const auto time = std::ranges::upper_bound(modification_times, item.time);
    return (clock != link_clocks.end() && (end == nullptr || *clock < end->removal.clock)) ||
           (time != modification_times.end() && (end == nullptr || *time < end->time));
  }
};

class RemovalClassifier {
 public:
  RemovalClassifier(Session& session, const TrashSearch& search, bool is_in_place)
      : session_(session), search_(search), is_in_place_(is_in_place) {}

  Task<Result<RemovalVerdicts>> Run() {
    GroupIntoSeries();
    ChooseAccident();
    FindEarlierAccident();
    RemovalVerdicts result{.database_indexes = PairJournals()};
    std::vector<Verdict> verdicts;
    verdicts.reserve(search_.matches.size());
    for (size_t index = 0; index < search_.matches.size(); ++index) {
      verdicts.push_back(result.database_indexes.contains(index) ? Verdict::kAccidental : Classify(index));
      if (verdicts.back() > Verdict::kIntended) RequestSiblings(search_.GetItem(search_.matches[index]));
    }
    CO_RETURN_IF_ERROR(co_await LoadSiblings());
    // The record of a directory follows its content, which shares its verdict.
    std::vector<bool>& is_intended = result.is_intended;
    is_intended.resize(verdicts.size());
    absl::flat_hash_set<FileId> intended_directory_ids;
    for (size_t index = verdicts.size(); index-- > 0;) {
      const TrashItem& item = search_.GetItem(search_.matches[index]);
      is_intended[index] =
          IsIntended(item, verdicts[index]) || (series_indexes_[index] != accident_index_ &&
                                                intended_directory_ids.contains(item.removal.directory_id));
      if (is_intended[index] && S_ISDIR(item.type)) intended_directory_ids.insert(item.removal.file_id);
    }
    for (const auto& [journal_index, database_index] : result.database_indexes)
      is_intended[journal_index] = is_intended[database_index];
    co_return result;
  }

 private:
  enum class Verdict : uint8_t {
    kAccidental,
    kIntended,
    // These mean kIntended if the named file has changed after the removal.
    kDependsOnDatabase,
    kDependsOnSiblings,
    kDependsOnSiblingsBeforeAccident,
  };

  void GroupIntoSeries() {
    absl::flat_hash_map<std::tuple<std::string_view, uint32_t, uint64_t>, size_t> latest_indexes;
    for (const TrashMatch& match : search_.matches) {
      const TrashItem& item = search_.GetItem(match);
      const Removal& removal = item.removal;
      const auto [latest, is_new] = latest_indexes.try_emplace(
          std::tuple(std::string_view(removal.host_name), removal.user_id, removal.remover_id));
      if (is_new || removal.clock > series_[latest->second].last_clock + kMaxSeriesGap.count()) {
        latest->second = series_.size();
        series_.push_back({&item});
      }
      series_indexes_.push_back(latest->second);
      RemovalSeries& series = series_[latest->second];
      series.last_clock = removal.clock;
      ++series.item_count;
      series.min_link_clock = std::min(series.min_link_clock, removal.link_id.clock);
      series.has_only_temporary_names &= HasTemporaryName(item);
      series.is_transient &= IsTransient(item);
      series.is_cleanup &= removal.is_by_creator || IsJournal(item);
      series.removes_path |= search_.IsAtPath(match);
    }
  }

  // Running jobs go on removing their own files after an accident.
  void ChooseAccident() {
    std::tuple<bool, bool, Clock> best_rank;
    Clock latest_clock = 0;
    for (size_t index = 0; index < series_.size(); ++index) {
      const RemovalSeries& series = series_[index];
      if (series.is_transient) continue;
      const std::tuple rank(!series.has_only_temporary_names, !series.is_cleanup || series.removes_path,
                            series.last_clock);
      if (rank >= best_rank) {
        best_rank = rank;
        accident_index_ = index;
      }
      if (series.last_clock >= latest_clock) {
        latest_clock = series.last_clock;
        latest_index_ = index;
      }
    }
  }

  // The `rm` of a shell script never removes files of its own. It is no accident, though, if it has removed
  // only files that are younger than a larger removal.
  void FindEarlierAccident() {
    for (size_t index = std::min(accident_index_, series_.size());
         index-- > 0 && accident_index_ != SIZE_MAX;) {
      const RemovalSeries& accident = series_[accident_index_];
      const RemovalSeries& series = series_[index];
      if (accident.removes_path) return;
      if ((!series.is_cleanup || series.removes_path) && !series.has_only_temporary_names &&
          series.item_count > accident.item_count &&
          series.first_item->removal.clock < accident.min_link_clock &&
          accident.last_clock <= series.last_clock + kMaxAccidentAge.count())
        accident_index_ = index;
    }
  }

  // Whether the journal was still in use when its database was removed.
  bool BelongsToDatabase(size_t journal_index, size_t database_index) const {
    const TrashItem& journal = search_.GetItem(search_.matches[journal_index]);
    const TrashMatch& database_match = search_.matches[database_index];
    const Removal& database = search_.GetItem(database_match).removal;
    const Removal& removal = journal.removal;
    if (removal.link_id.clock > database.clock || removal.clock < database.link_id.clock) return false;
    const bool has_same_remover = series_indexes_[journal_index] == series_indexes_[database_index];
    if (!removal.is_by_creator && (has_same_remover || removal.clock > database.clock)) return true;
    return IsWriteAheadLog(journal) && (has_same_remover || !removal.is_by_creator) &&
           database_match.modification_time <= journal.time;
  }

  absl::flat_hash_map<size_t, size_t> PairJournals() const {
    using Name = std::pair<FileId, std::string_view>;
    // Only the latest version of a database can return.
    absl::flat_hash_map<Name, std::optional<size_t>> latest_indexes;
    std::vector<std::pair<size_t, Name>> journals;
    for (size_t index = 0; index < search_.matches.size(); ++index) {
      const TrashItem& item = search_.GetItem(search_.matches[index]);
      if (!IsJournal(item) || search_.IsAtPath(search_.matches[index])) continue;
      journals.emplace_back(index, Name(item.removal.directory_id, FindDatabaseName(item.removal.name)));
      latest_indexes.try_emplace(journals.back().second);
    }
    for (size_t index = 0; index < search_.matches.size(); ++index) {
      const TrashItem& item = search_.GetItem(search_.matches[index]);
      const auto latest = latest_indexes.find(Name(item.removal.directory_id, item.removal.name));
      if (latest != latest_indexes.end() && S_ISREG(item.type)) latest->second = index;
    }
    absl::flat_hash_map<size_t, size_t> database_indexes;
    for (const auto& [index, name] : journals) {
      const std::optional<size_t> database_index = latest_indexes.at(name);
      if (database_index && BelongsToDatabase(index, *database_index))
        database_indexes[index] = *database_index;
    }
    return database_indexes;
  }

  // For all but the journals that belong to a removed database.
  Verdict Classify(size_t match_index) const {
    const TrashMatch& match = search_.matches[match_index];
    const TrashItem& item = search_.GetItem(match);
    const size_t series_index = series_indexes_[match_index];
    const RemovalSeries& series = series_[series_index];
    if (search_.IsAtPath(match) && (!S_ISDIR(item.type) || series.is_transient)) return Verdict::kAccidental;
    const bool is_accident = series_index == accident_index_;
    if (series.is_transient || (series.has_only_temporary_names && !is_accident)) return Verdict::kIntended;
    if (IsJournal(item)) {
      // An interrupted `rm -r` may have left the database.
      const bool may_be_needed =
          is_in_place_ && is_accident && IsWriteAheadLog(item) && !item.removal.is_by_creator;
      return may_be_needed ? Verdict::kDependsOnDatabase : Verdict::kIntended;
    }
    if (is_accident ? IsTransient(item) : HasTemporaryName(item)) return Verdict::kDependsOnSiblings;
    if (is_accident) return Verdict::kAccidental;
    if (series.is_cleanup && !series_[accident_index_].is_cleanup)
      return series_index == latest_index_ ? Verdict::kDependsOnSiblings : Verdict::kIntended;
    // The caller has said when the accident began.
    return search_.has_min_time ? Verdict::kAccidental : Verdict::kDependsOnSiblingsBeforeAccident;
  }

  const std::string& GetDirectoryPath(const TrashItem& item) const {
    return search_.directories.at(item.removal.directory_id).path;
  }

  bool IsIntended(const TrashItem& item, Verdict verdict) const {
    if (verdict <= Verdict::kIntended) return verdict == Verdict::kIntended;
    const SiblingChanges& siblings = siblings_by_path_.at(GetDirectoryPath(item));
    if (verdict == Verdict::kDependsOnDatabase) {
      const std::string name(FindDatabaseName(item.removal.name));
      return siblings.clocks_by_database.at(name).value_or(kMaxClock) > item.removal.clock;
    }
    return siblings.HasChangeAfter(
        item, verdict == Verdict::kDependsOnSiblings ? nullptr : series_[accident_index_].first_item);
  }

  void RequestSiblings(const TrashItem& item) {
    SiblingChanges& siblings = siblings_by_path_[GetDirectoryPath(item)];
    if (IsJournal(item))
      siblings.clocks_by_database.try_emplace(std::string(FindDatabaseName(item.removal.name)));
  }

  SiblingChanges* FindSiblings(FileId directory_id) {
    const auto directory = search_.directories.find(directory_id);
    if (directory == search_.directories.end()) return nullptr;
    const auto siblings = siblings_by_path_.find(directory->second.path);
    return siblings != siblings_by_path_.end() ? &siblings->second : nullptr;
  }

  Task<Result<>> LoadSiblings() {
    for (const TrashItem& item : search_.items) {
      if (SiblingChanges* siblings = FindSiblings(item.removal.directory_id))
        siblings->link_clocks.push_back(item.removal.link_id.clock);
    }
    for (const TrashMatch& match : search_.matches) {
      const TrashItem& item = search_.GetItem(match);
      SiblingChanges* siblings = FindSiblings(item.removal.directory_id);
      if (siblings != nullptr && match.modification_time <= item.time)
        siblings->modification_times.push_back(match.modification_time);
    }
    absl::btree_map<FileId, SiblingChanges*> live_directories;
    for (const auto& [directory_id, directory] : search_.directories) {
      SiblingChanges* siblings = FindSiblings(directory_id);
      if (siblings != nullptr && !directory.is_removed) live_directories[directory_id] = siblings;
    }
    TaskGroup reads(session_.scheduler);
    TaskGroup listings(session_.scheduler);
    for (const auto& [directory_id, siblings] : live_directories) {
      for (Key& guard_key : MakeGuardKeys(directory_id)) {
        co_await listings.WaitUntilBelow(kMaxConcurrentSiblingListings);
        if (!listings.HasFailed() && !reads.HasFailed())
          listings.Spawn(ListLiveSiblings(std::move(guard_key), *siblings, reads));
      }
    }
    CO_RETURN_IF_ERROR(co_await listings.Join());
    CO_RETURN_IF_ERROR(co_await reads.Join());
    for (auto& [path, siblings] : siblings_by_path_) {
      std::ranges::sort(siblings.link_clocks);
      std::ranges::sort(siblings.modification_times);
    }
    co_return {};
  }

  Task<Result<>> ListLiveSiblings(Key guard_key, SiblingChanges& siblings, TaskGroup& reads) {
    for (std::optional<std::string> next_name = ""; next_name && !reads.HasFailed();) {
      CO_ASSIGN_OR_RETURN(ShardLinks page,
                          co_await ReadShardLinks(session_, guard_key, *next_name, kMaxBatchCount));
      next_name = std::move(page.next_name);
      for (auto& [name, link] : page.links) {
        siblings.link_clocks.push_back(link.id.clock);
        if (!S_ISREG(link.type)) continue;
        co_await reads.WaitUntilBelow(kMaxConcurrentSiblingReads);
        reads.Spawn(ReadLiveSibling(std::move(name), link, siblings));
      }
    }
    co_return {};
  }

  Task<Result<>> ReadLiveSibling(std::string name, Link link, SiblingChanges& siblings) {
    CO_ASSIGN_OR_RETURN(const SnapshotPointer snapshot,
                        co_await session_.reader.Read(MakeInodeKey(link.file_id)));
    const Inode* inode = snapshot->value.FindInode();
    if (inode == nullptr) co_return {};
    siblings.modification_times.push_back(inode->modification_time);
    const auto database = siblings.clocks_by_database.find(name);
    if (database != siblings.clocks_by_database.end())
      database->second = std::max(link.id.clock, inode->change_clock);
    co_return {};
  }

  Session& session_;
  const TrashSearch& search_;
  bool is_in_place_;
  std::vector<RemovalSeries> series_;
  std::vector<size_t> series_indexes_;  // By match.
  // Both are SIZE_MAX if all series are transient.
  size_t accident_index_ = SIZE_MAX;
  size_t latest_index_ = SIZE_MAX;
  absl::node_hash_map<std::string, SiblingChanges> siblings_by_path_;
};

}  // namespace

Task<Result<RemovalVerdicts>> FindIntendedRemovals(Session& session, const TrashSearch& search,
                                                   bool is_in_place) {
  co_return co_await RemovalClassifier(session, search, is_in_place).Run();
}

}  // namespace mendfs
