#include "mesh/reverse_paths.h"

#include <gmock/gmock.h>

#include "mesh/scheduler.h"

namespace ridgeline {
namespace {

using testing::ElementsAre;

constexpr NodeId kSource{Role::kRelay, 9};
constexpr NodeId kUpstream{Role::kRelay, 1};
constexpr NodeId kDetour{Role::kRelay, 2};
constexpr MonotonicTime kStart{100s};

TEST(ReversePaths, FollowTheShortestOfConcurrentPacketsAndThenTheNewest) {
  ReversePaths paths;
  PacketHeader header{.endpoint = kSource};
  EXPECT_FALSE(paths.set_next_hop(header));
  paths.record_packet(kStart, {.header = {.hop_count = 3, .endpoint = kSource}}, kUpstream);
  const DataFrame frame{.header = {.hop_count = 4, .endpoint = kSource}, .digest = 5};
  paths.record_packet(kStart + 10ms, frame, kDetour);
  ASSERT_TRUE(paths.set_next_hop(header));
  EXPECT_THAT(header.route, ElementsAre(kUpstream));
  paths.record_packet(kStart + 30s, frame, kDetour);
  ASSERT_TRUE(paths.set_next_hop(header));
  EXPECT_THAT(header.route, ElementsAre(kDetour));
}

TEST(ReversePaths, ForgetASilentSource) {
  ReversePaths paths;
  PacketHeader header{.endpoint = kSource};
  paths.record_packet(kStart, {.header = header}, kUpstream);
  paths.record_packet(kStart + 80s, {.header = {.endpoint = kUpstream}}, kUpstream);
  EXPECT_TRUE(paths.set_next_hop(header));
  paths.record_packet(kStart + 160s, {.header = {.endpoint = kUpstream}}, kUpstream);
  EXPECT_FALSE(paths.set_next_hop(header));
}

TEST(ManagementReply, YieldsToLiveVideoForALimitedTimeAndPrecedesBackfill) {
  Scheduler scheduler;
  const MonotonicTime now = kStart + 500ms;
  const auto push_packet = [&](PacketKind kind, Duration origin_offset) {
    scheduler.push(now, make_packet({.kind = kind}, Bytes(10), kStart + origin_offset, 0, kSource));
  };
  push_packet(PacketKind::kBackfill, 0ms);
  push_packet(PacketKind::kManagementReply, 0ms);
  push_packet(PacketKind::kVideo, 300ms);
  push_packet(PacketKind::kVideo, 500ms);
  std::vector<PacketKind> kinds;
  while (!scheduler.empty()) kinds.push_back(scheduler.pop(0)->header.kind);
  EXPECT_THAT(kinds,
              ElementsAre(PacketKind::kVideo, PacketKind::kManagementReply, PacketKind::kVideo, PacketKind::kBackfill));
}

}  // namespace
}  // namespace ridgeline
