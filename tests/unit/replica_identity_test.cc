// The log positions by which peers detect that a replica has lost a batch.
#include <gtest/gtest.h>

#include "server/replica/identity.h"
#include "storage_fixture.h"

namespace mendfs::replica_identity_test {
namespace {

class IdentityTest : public ::testing::Test, public SimulatedStore {
 public:
  using SimulatedStore::Run;

 protected:
  void SetUp() override { ASSERT_EQ(Reopen(), 0); }

  Identity MakeIdentity(ReplicaMetadata metadata) {
    return {host, *store, {}, std::move(metadata), "s0:1", [](const Error&) {}};
  }

  Result<ReplicaMetadata> LoadOwnMetadata() {
    return LoadMetadata(*store, {"cluster", {{"s0:1", "s1:1", "s2:1"}}}, 0);
  }
};

TEST_F(IdentityTest, RefusesAPeerThatRecoveredOnePositionLessThanItAnnounced) {
  Identity identity = MakeIdentity({.is_learner = false, .member_id = 0});
  PeerHeader header{.member_index = 1, .state = ReplicaState::kVoting, .boot_id = 1, .position = 7};
  ASSERT_TRUE(identity.ObserveHeader(header));
  header.boot_id = 2;
  header.boot_position = 6;
  EXPECT_FALSE(identity.ObserveHeader(header));
  header.boot_position = 7;
  EXPECT_TRUE(identity.ObserveHeader(header));
}

TEST_F(IdentityTest, RecoversExactlyTheAnnouncedPositionAfterEachRestart) {
  Identity identity = MakeIdentity(LoadOwnMetadata().value());
  identity.StartVoting();
  Sync();
  const LogPosition position = store->GetPosition();
  EXPECT_EQ(identity.AnnouncePosition().position, position);
  Run(store->WaitUntilDurable(store->GetPosition()));
  for (int restart_count = 0; restart_count < 2; ++restart_count) {
    ASSERT_EQ(Reopen(), 0);
    EXPECT_EQ(MakeIdentity(LoadOwnMetadata().value()).MakeHeader().boot_position, position);
  }
}

TEST_F(IdentityTest, RefusesALaterReplicaFormat) {
  SaveMetadata(*store, {.format_version = kReplicaFormatVersion + 1});
  EXPECT_TRUE(HasErrorCode(LoadOwnMetadata(), EPROTO));
}

}  // namespace
}  // namespace mendfs::replica_identity_test
