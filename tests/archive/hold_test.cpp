#include <gmock/gmock.h>

#include "archive/archive_cluster.h"
#include "archive/hold_store.h"

namespace ridgeline::archive {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;
using testing::IsEmpty;

// Holds the blocks [begin, end) of `camera`.
Hold make_hold(CameraId camera, std::uint32_t begin, std::uint32_t end) {
  return {0, "Ridge fire", "ann", kStartUtc, {camera}, get_capture_utc(begin), get_capture_utc(end)};
}

template <typename Method, typename... Arguments>
HoldResult run_request(ArchiveCluster& cluster, Method method, Arguments... arguments) {
  std::optional<HoldResult> result;
  (cluster.get_client().*method)(cluster.get_time(), arguments...,
                                 [&](MonotonicTime, HoldResult answer) { result = std::move(answer); });
  EXPECT_TRUE(cluster.run_until([&] { return result.has_value(); }));
  return result.value();
}

Hold add_hold(ArchiveCluster& cluster, const Hold& hold) {
  const HoldResult result = run_request(cluster, &ArchiveClient::add_hold, hold);
  EXPECT_EQ(result.status, HoldStatus::kOk);
  return result.holds.at(0);
}

HoldStatus release_hold(ArchiveCluster& cluster, std::uint64_t id) {
  return run_request(cluster, &ArchiveClient::release_hold, id).status;
}

HoldResult list_holds(ArchiveCluster& cluster) { return run_request(cluster, &ArchiveClient::list_holds); }

void wipe_node(ArchiveCluster& cluster, std::uint32_t node) {
  cluster.stop_node(node);
  cluster.get_disk(node).wipe();
  cluster.start_node(node);
  EXPECT_TRUE(cluster.run_until_reconciled());
}

TEST(ArchiveHolds, AreDurableWhenConfirmedAndSurviveTheRebuildOfEveryNode) {
  ArchiveCluster cluster;
  const Hold hold = add_hold(cluster, make_hold(1, 0, 10));
  EXPECT_EQ(hold.name, "Ridge fire");
  for (std::uint32_t node = 0; node < 3; ++node) {
    cluster.stop_node(node);
    cluster.get_disk(node).lose_power();
    cluster.start_node(node);
  }
  ASSERT_TRUE(cluster.run_until_reconciled());
  for (std::uint32_t node = 0; node < 3; ++node) wipe_node(cluster, node);
  EXPECT_THAT(list_holds(cluster), FieldsAre(HoldStatus::kOk, ElementsAre(hold)));
}

TEST(ArchiveHolds, ReleaseIsNotUndoneByANodeThatMissedIt) {
  ArchiveCluster cluster;
  const Hold hold = add_hold(cluster, make_hold(1, 0, 10));
  cluster.stop_node(2);
  EXPECT_EQ(release_hold(cluster, hold.id), HoldStatus::kOk);
  cluster.start_node(2);
  ASSERT_TRUE(cluster.run_until_reconciled());
  wipe_node(cluster, 0);
  wipe_node(cluster, 1);
  EXPECT_THAT(list_holds(cluster), FieldsAre(HoldStatus::kOk, IsEmpty()));
  EXPECT_EQ(release_hold(cluster, hold.id), HoldStatus::kNotFound);
}

TEST(ArchiveHolds, AreUnavailableWithoutAQuorum) {
  ArchiveCluster cluster;
  cluster.stop_node(0);
  cluster.get_disk(1).set_sync_failing(true);
  EXPECT_EQ(run_request(cluster, &ArchiveClient::add_hold, make_hold(1, 0, 10)).status, HoldStatus::kUnavailable);
  cluster.stop_node(1);
  EXPECT_EQ(list_holds(cluster).status, HoldStatus::kUnavailable);
  EXPECT_EQ(release_hold(cluster, 123), HoldStatus::kUnavailable);
}

TEST(ArchiveHolds, ValidationNamesTheField) {
  Hold hold = make_hold(1, 0, 10);
  EXPECT_EQ(find_hold_error(hold), std::nullopt);
  EXPECT_THAT(find_hold_error(make_hold(1, 10, 10)), testing::Optional(testing::HasSubstr("end")));
  hold.cameras.clear();
  EXPECT_THAT(find_hold_error(hold), testing::Optional(testing::HasSubstr("cameras")));
  hold.name.resize(2000);
  EXPECT_THAT(find_hold_error(hold), testing::Optional(testing::HasSubstr("name must")));
}

}  // namespace
}  // namespace ridgeline::archive
