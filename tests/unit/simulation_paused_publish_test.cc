// PublishFile survives a pause that exceeds the lifetime of an unreported orphan.
#include <gtest/gtest.h>

#include "client/operations.h"
#include "unit/simulation_fixture.h"

namespace mendfs::simulation_paused_publish_test {
namespace {

// The parameter is the number of chunks.
class PausedPublishTest : public testing::TestWithParam<size_t>, public DirectedRun {};

TEST_P(PausedPublishTest, PauseBeforeTheLinkCausesNoError) {
  const auto scenario = [&]() -> Task<> {
    EXPECT_TRUE(co_await WaitForHeal(client_.GetSession()));
    SimulatedClient& publisher = cluster_.AddClient("publisher");
    const Location location{kRootId, "frame"};
    size_t chunk_count = 0;
    const ContentSource read_content = [&]() -> Task<Result<Buffer>> {
      EXPECT_LE(chunk_count, GetParam());
      co_return Buffer::Copy(chunk_count++ < GetParam() ? "x" : "");
    };
    bool has_paused = false;
    const LocationSource pause_once = [&]() -> Task<Result<Location>> {
      if (std::exchange(has_paused, true)) co_return location;
      publisher.host.SetFrozen(true);
      co_await Sleep(1min);
      publisher.host.SetFrozen(false);
      co_return location;
    };
    const CallContext call(publisher.GetSession().cluster.tracer.calls);
    const Result<Attributes> published = co_await PublishFile(
        publisher.GetSession(), {}, location, 0644, RenameMode::kNoReplace, read_content, pause_once);
    EXPECT_TRUE(published) << FormatError(published.error());
    if (!published) co_return;
    EXPECT_EQ((co_await LookUp(client_.GetSession(), {}, location)).value().file_id, published->file_id);
    const Buffer content = (co_await Read(client_.GetSession(), published->file_id, 0, 100)).value();
    EXPECT_EQ(content.GetView(), std::string(GetParam(), 'x'));
  };
  ASSERT_TRUE(simulation_.Run(scenario(), 1h));
}

INSTANTIATE_TEST_SUITE_P(ChunkCounts, PausedPublishTest, testing::Values(0, 4, 5));

}  // namespace
}  // namespace mendfs::simulation_paused_publish_test
