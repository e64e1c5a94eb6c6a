// A render node that publishes and unlinks frames, and verifies each through another client.
#pragma once

#include <string>
#include <vector>

#include "support/simulated_cluster.h"

namespace mendfs {

class FramePublisher {
 public:
  // All publishers share `directory_id`, and have distinct values of `name_prefix`.
  FramePublisher(Session& session, Session& verifier, FileId directory_id, std::string name_prefix)
      : session_(session),
        verifier_(verifier),
        directory_id_(directory_id),
        name_prefix_(std::move(name_prefix)) {}

  // Publishes one frame, and unlinks a random earlier one once enough exist. Fails if any call fails.
  Task<Result<>> PublishFrame(Random& random);
  // Reads every frame that has not been unlinked.
  Task<Result<>> VerifyFrames();

  uint64_t GetPublishCount() const { return publish_count_; }
  size_t GetFrameCount() const { return permanent_indexes_.size() + recent_indexes_.size(); }

 private:
  std::string MakeFrameName(uint64_t frame_index) const;
  Task<Result<>> VerifyFrame(uint64_t frame_index);
  Task<Result<>> UnlinkFrame(uint64_t frame_index);

  Session& session_;
  Session& verifier_;
  FileId directory_id_;
  std::string name_prefix_;
  uint64_t publish_count_ = 0;
  std::vector<uint64_t> permanent_indexes_;
  std::vector<uint64_t> recent_indexes_;
};

}  // namespace mendfs
