// Finds the sets whose recent changes of names may be missing from the directory inodes of this replica's
// set. A reader then takes the stamps from the shards on those sets. See journal/directory-stamps.md.
#pragma once

#include <deque>
#include <vector>

#include "server/heal/heal_context.h"

namespace mendfs {

class SummaryMonitor {
 public:
  explicit SummaryMonitor(HealContext& context) : context_(context) {}

  // Inserts those sets of the directory's shards into the sorted `set_indexes`. Also starts or prolongs the
  // polling of all its sets, each of which is listed until its first reply.
  void AddUnpublishedSets(FileId directory_id, std::vector<uint32_t>& set_indexes);

 private:
  // A set with shards of the directories.
  struct Source {
    // Every change that it acknowledged before this time is in the inodes.
    TimePoint publication_time = TimePoint::min();
    TimePoint listing_expiry = TimePoint::min();  // See Timing::GetUnpublishedOverlap.
    TimePoint use_time;
    bool is_polled = false;
  };

  // A source with an earlier publication_time is late.
  TimePoint GetMinPublicationTime() const;
  // Returns the latest time that two replicas of the set confirm, and at least `known_time`.
  Task<TimePoint> FetchPublicationTime(size_t set_index, TimePoint known_time);
  Task<> PollSet(size_t set_index);

  HealContext& context_;
  std::deque<Source> sources_;  // By set index. It grows with the layout, while polls refer to its elements.
  TaskScope polls_;
};

}  // namespace mendfs
