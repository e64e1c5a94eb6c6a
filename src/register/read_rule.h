// Decides from the replies of one or more polls which version a linearizable read may return.
#pragma once

#include <array>
#include <optional>
#include <vector>

#include "protocol/messages.h"

namespace mendfs {

using ReadReplies = std::array<std::optional<ReadReply>, kReplicaCount>;

class ReadRule {
 public:
  // Returns a reply whose version is chosen and at or above every version chosen before the first poll.
  const ReadReply* FindResult(const ReadReplies& replies, const ReplyRecoveryCounts& recovery_counts) const;
  // Keeps the replies of a poll that ended without a result, before the next poll is sent.
  void FinishPoll(ReadReplies replies, const ReplyRecoveryCounts& recovery_counts) {
    earlier_polls_.push_back({std::move(replies), recovery_counts});
  }
  size_t GetPollCount() const { return earlier_polls_.size(); }

 private:
  struct Poll {
    ReadReplies replies;
    ReplyRecoveryCounts recovery_counts;
  };

  std::vector<Poll> earlier_polls_;
};

// Returns the value of a reply. Without a record, its history is unknown up to `horizon`.
Result<Value> DecodeReplyValue(const Key& key, const ReadReply& reply, Clock horizon);

}  // namespace mendfs
