#include <gtest/gtest.h>

#include <cmath>
#include <queue>
#include <thread>

#include "camera/camera.h"
#include "camera/faulty_file_system.h"
#include "core/clock_bound.h"
#include "gateway/radio/camera_receiver.h"
#include "gateway/radio/camera_session.h"
#include "media/frame_record.h"
#include "mesh/fake_radio.h"
#include "mesh/relay.h"
#include "testbed/simulator/simulated_file_system.h"
#include "wire/block_header.h"
#include "wire/byte_mutations.h"
#include "wire/radio_frame.h"

namespace ridgeline {
namespace {

constexpr MonotonicTime kStartTime{100s};
constexpr Duration kFrameDuration = 40ms;
constexpr int kGopFrameCount = 25;
constexpr int kLargeFrameIndex = 4 * kGopFrameCount;
constexpr Key kMeshKey{1};
constexpr Key kCameraKey{2};
// A line in which only adjacent nodes are in radio range.
constexpr std::array<NodeId, 3> kNodeIds = {{{Role::kCamera, 5}, {Role::kRelay, 0}, {Role::kGateway, 0}}};

Bytes make_frame_data(std::int64_t index) {
  return make_random_bytes(index == kLargeFrameIndex ? kMaxVideoFrameBytes : 2000, index);
}

// Reads the frame's type and the packet's kind, since decoding needs the sender's clock.
bool has_kind(ByteView bytes, PacketKind kind) { return (bytes[0] & 7) == 0 && PacketKind(bytes[8] & 15) == kind; }

struct Period {
  MonotonicTime start = kNever;
  MonotonicTime end = kNever;

  [[nodiscard]] bool contains(MonotonicTime time) const { return start <= time && time < end; }
};

// decode_ticks is the frame's index. The frames of `stall` arrive after it, at 20 times real time. A time step of
// over an hour has no frames.
class ScriptedSource final : public VideoSource {
 public:
  ScriptedSource(MonotonicTime start_time, Period stall, Period uncertain_period = {})
      : frame_count_((start_time - kStartTime) / kFrameDuration), stall_(stall), uncertain_period_(uncertain_period) {}

  std::optional<CapturedFrame> read_frame(MonotonicTime now) override {
    if (now < get_next_read_time(now)) return std::nullopt;
    if (now - get_next_read_time(now) > 1h) frame_count_ = (now - kStartTime) / kFrameDuration;
    const std::int64_t index = frame_count_++;
    const bool is_uncertain = uncertain_period_.contains(now);
    return CapturedFrame{
        {Codec::kSynthetic, index % kGopFrameCount == 0, index, index, SharedBytes(make_frame_data(index))},
        kStartTime + index * kFrameDuration,
        kFrameDuration,
        false,
        GapCause::kSourceDamaged,
        is_uncertain,
        is_uncertain};
  }
  [[nodiscard]] MonotonicTime get_next_read_time(MonotonicTime /*now*/) const override {
    const MonotonicTime time = kStartTime + frame_count_ * kFrameDuration;
    return time < stall_.start ? time : std::max(time, stall_.end + (time - stall_.start) / 20);
  }

 private:
  std::int64_t frame_count_;
  Period stall_;
  // Its frames have an unverified age and an estimated date.
  Period uncertain_period_;
};

struct DelayedFrame {
  MonotonicTime arrival_time;
  std::size_t node_index = 0;
  Bytes bytes;
};

struct OffsetWallClock final : WallClock {
  [[nodiscard]] UtcTime get_utc(MonotonicTime now) const override {
    return std::chrono::sys_days{std::chrono::June / 1 / 2027} + now.time_since_epoch() + error;
  }
  Duration error{};
};

class RadioPathTest : public testing::Test, public CameraReceiver::Listener {
 protected:
  void handle_block(MonotonicTime now, const Block& block, std::optional<MonotonicTime> capture_time) override {
    if (block.header.stream == StreamKind::kSubstream) return substream_headers.push_back(block.header);
    if (refuses_block(block.header.id)) return;
    headers.emplace(block.header.id, block.header);
    const std::vector<VideoFrame> frames = parse_frame_records(block.media).value();
    for (const VideoFrame& frame : frames) {
      EXPECT_TRUE(std::ranges::equal(frame.data.view(), make_frame_data(frame.decode_ticks))) << frame.decode_ticks;
      if (capture_time) live_latencies[frame.decode_ticks] = now - *capture_time;
    }
    receiver->mark_saved(block.header.camera, block.header.id);
  }
  void handle_archive_query(MonotonicTime now, CameraId camera_id, BlockId query) override {
    if (!answers_archive_queries) return;
    const auto first = headers.lower_bound(query);
    receiver->set_archive_answer(now, camera_id,
                                 {query, first == headers.end() ? std::nullopt : std::optional(first->second)});
  }
  void handle_provisional_block(MonotonicTime /*now*/, const Block& /*block*/,
                                MonotonicTime /*capture_time*/) override {
    ++provisional_block_count;
  }
  void handle_early_frame(MonotonicTime now, const EarlyFrame& early, MonotonicTime capture_time) override {
    EXPECT_EQ(early.get_index(), early_frame_counts[early.header.stream][early.header.id]++);
    const VideoFrame frame = parse_frame_records(early.record).value().at(0);
    EXPECT_TRUE(std::ranges::equal(frame.data.view(), make_frame_data(frame.decode_ticks))) << frame.decode_ticks;
    early_latencies.push_back(now - capture_time - early.capture_offset);
  }
  void handle_camera_status(MonotonicTime /*now*/, const CameraStatus& status) override {
    route = status.route;
    last_status = status;
  }
  void handle_camera_clock(MonotonicTime /*now*/, CameraId /*camera*/, BootId boot_id, MonotonicTime camera_time,
                           MonotonicTime gateway_time) override {
    camera_clocks[boot_id].add_sample(gateway_time, camera_time);
  }
  void handle_relay_telemetry(MonotonicTime /*now*/, const RelayTelemetry& /*telemetry*/) override {}

  NodeContext make_context(std::size_t index) {
    return {kNodeIds[index], BootId{++boot_count}, time,      &radios[index],   nullptr,
            &disk,           &wall_clocks[index],  &observer, run_in_background};
  }

  void boot_camera(Period stall = {}) {
    const CameraConfig config{{{0, 0}, kMeshKey}, kCameraKey, spool_quota_bytes, [&](const std::string& message) {
                                warnings.push_back(message);
                              }};
    NodeContext context = make_context(0);
    context.run_in_background = run_disk_task;
    camera = make_camera(context, config, std::make_unique<ScriptedSource>(time, stall, uncertain_period),
                         has_substream ? std::make_unique<ScriptedSource>(time, Period{}) : nullptr);
  }

  void start_network(const Key& key_at_gateway = kCameraKey) {
    boot_camera();
    relay = make_relay(make_context(1), {{500, 0}, kMeshKey});
    receiver = make_camera_receiver(make_context(2), {{1000, 0}, kMeshKey}, *this);
    receiver->set_camera_keys({{kNodeIds[0].index, key_at_gateway}});
    receiver->enable_epoch_grants();
  }

  void run_network(const Key& key_at_gateway, double loss_rate) {
    start_network(key_at_gateway);
    run_for(8s, loss_rate);
  }

  void run_for(Duration duration, double loss_rate = 0) {
    const std::array<Node*, 3> nodes = {camera.get(), relay.get(), receiver.get()};
    for (const MonotonicTime end_time = time + duration; time < end_time; time += 500us) {
      if (background_task && random.draw_bernoulli(0.2)) std::thread(std::exchange(background_task, {})).join();
      for (; !delayed_frames.empty() && delayed_frames.front().arrival_time <= time; delayed_frames.pop())
        nodes[delayed_frames.front().node_index]->handle_frame(time, time, delayed_frames.front().bytes);
      for (std::size_t sender = 0; sender < nodes.size(); ++sender) {
        nodes[sender]->poll(time);
        while (const auto transmission = radios[sender].take_transmission(time)) {
          for (const std::size_t index : {sender - 1, sender + 1}) {
            if (index >= nodes.size() || transmission->receiver.value_or(kNodeIds[index]) != kNodeIds[index]) continue;
            if (index == 2 && held_statuses && has_kind(transmission->frame, PacketKind::kStatus)) {
              held_statuses->emplace_back(transmission->frame.begin(), transmission->frame.end());
              continue;
            }
            if (link_delay > 0s) {
              delayed_frames.push({time + link_delay, index, {transmission->frame.begin(), transmission->frame.end()}});
              continue;
            }
            const MonotonicTime arrival_time = time - (index == 2 ? gateway_socket_wait : 0s);
            if (index == 0 && has_kind(transmission->frame, PacketKind::kFeedback))
              time += std::exchange(pause_on_first_feedback, 0s);
            if (!random.draw_bernoulli(loss_rate)) nodes[index]->handle_frame(time, arrival_time, transmission->frame);
          }
        }
      }
    }
    if (background_task) std::exchange(background_task, {})();
  }

  // Captures for 8 s without a route and is off for 2 s, twice. Returns each boot's date error in seconds.
  std::vector<int> run_reboots_without_a_route(const std::array<Duration, 2>& wall_clock_steps) {
    wall_clocks[0].error = -1000h;
    start_network();
    for (const Duration step : wall_clock_steps) {
      run_for(8s, 1);
      time += 2s;
      wall_clocks[0].error += step;
      boot_camera();
    }
    run_for(30s);
    std::vector<int> errors_s;
    const BlockHeader* previous = nullptr;
    for (const auto& [id, header] : headers) {
      if (previous) {
        EXPECT_GE(header.capture_time, previous->capture_time + previous->duration);
        EXPECT_EQ(id.to_number() == previous->id.to_number() + 1, header.boot_id == previous->boot_id);
      }
      if (!previous || header.boot_id != previous->boot_id) errors_s.push_back(compute_date_error_s(header));
      EXPECT_EQ(compute_date_error_s(header), errors_s.back());
      previous = &header;
    }
    return errors_s;
  }

  [[nodiscard]] int compute_date_error_s(const BlockHeader& header) const {
    return static_cast<int>(std::lround(to_seconds(header.capture_utc - wall_clocks[2].get_utc(header.capture_time))));
  }

  // Runs a boot that reaches no gateway and stops cleanly. Returns how many frames it has captured.
  int run_offline_boot(Duration duration) {
    boot_camera();
    run_for(duration, 1);
    camera->stop(time);
    time += 2s;
    return static_cast<int>(duration / kFrameDuration) + 1;
  }

  // Also expects that the archive has no block twice, out of capture order or misdated.
  void expect_archived_frames(BootId boot, int expected_count) const {
    int frame_count = 0;
    MonotonicTime end_time = kDistantPast;
    for (const auto& [id, header] : headers) {
      EXPECT_GE(header.capture_time, std::exchange(end_time, header.capture_time + header.duration));
      EXPECT_EQ(compute_date_error_s(header), 0);
      frame_count += header.boot_id == boot ? header.frame_count : 0;
    }
    EXPECT_EQ(frame_count, expected_count);
  }

  void expect_live_delivery() {
    for (int index = kLargeFrameIndex - kGopFrameCount; index <= kLargeFrameIndex + kGopFrameCount; ++index) {
      ASSERT_TRUE(live_latencies.contains(index)) << "frame " << index;
      EXPECT_LT(live_latencies[index], kLiveDeadline) << "frame " << index;
    }
    EXPECT_EQ(route, std::vector<NodeId>{kNodeIds[1]});
  }

  MonotonicTime time = kStartTime;
  Duration pause_on_first_feedback{};
  // If set, the frames with statuses go here instead of to the gateway.
  std::optional<std::vector<Bytes>> held_statuses;
  Duration gateway_socket_wait{};
  // If positive, every frame arrives after this delay, and none is lost.
  Duration link_delay{};
  std::queue<DelayedFrame> delayed_frames;
  bool answers_archive_queries = true;
  std::function<bool(BlockId)> refuses_block = [](BlockId /*block*/) { return false; };
  BackgroundRunner run_disk_task;
  Random random{1};
  std::uint64_t boot_count = 0;
  std::array<FakeRadio, 3> radios;
  std::array<OffsetWallClock, 3> wall_clocks;
  SimulatedFileSystem file_system;
  FaultyFileSystem disk{file_system};
  int provisional_block_count = 0;
  std::map<BootId, ClockBound> camera_clocks;
  Observer observer;
  BackgroundRunner run_in_background;
  // Runs between two steps of the network, while the receiver waits for it.
  std::function<void()> background_task;
  std::unique_ptr<Node> camera;
  std::unique_ptr<Node> relay;
  std::unique_ptr<CameraReceiver> receiver;
  std::map<BlockId, BlockHeader> headers;
  // By frame index.
  std::map<std::int64_t, Duration> live_latencies;
  std::vector<NodeId> route;
  std::uint64_t spool_quota_bytes = CameraConfig{}.spool_quota_bytes;
  bool has_substream = false;
  Period uncertain_period;
  std::vector<BlockHeader> substream_headers;
  std::map<StreamKind, std::map<BlockId, int>> early_frame_counts;
  std::vector<Duration> early_latencies;
  CameraStatus last_status;
  std::vector<std::string> warnings;
};

TEST_F(RadioPathTest, LargestFrameArrivesLiveAndBitExact) {
  run_network(kCameraKey, 0);
  expect_live_delivery();
}

TEST_F(RadioPathTest, LargestFrameArrivesLiveAndBitExactOverLossyLinks) {
  run_network(kCameraKey, 0.1);
  expect_live_delivery();
}

TEST_F(RadioPathTest, BlocksDecodedInTheBackgroundArriveLiveAndBitExact) {
  run_in_background = [&](std::function<void()> task) {
    EXPECT_FALSE(std::exchange(background_task, std::move(task)));
  };
  run_network(kCameraKey, 0.1);
  expect_live_delivery();
  EXPECT_GT(get_metric(*receiver, "symbols_delivered_hops_2_total"), 1000);
}

TEST_F(RadioPathTest, OnlyAWatchedCamerasFramesArriveBeforeTheirBlockCloses) {
  run_network(kCameraKey, 0);
  EXPECT_TRUE(early_latencies.empty());
  receiver->set_watcher_count(time, kNodeIds[0].index, 1);
  run_for(1s);
  early_latencies.clear();
  run_for(4s);
  // A block's last frame arrives with the block.
  EXPECT_EQ(early_latencies.size(), 4 * (kGopFrameCount - 2U));
  EXPECT_LT(std::ranges::max(early_latencies), kFrameDuration);
}

TEST_F(RadioPathTest, SubstreamCoversAStallOfTheMainStreamFromAKeyframeAndThenStops) {
  const Period stall{kStartTime + 10700ms, kStartTime + 14s};
  has_substream = true;
  start_network();
  boot_camera(stall);
  run_for(8s);
  // The substream also covers the handshake.
  substream_headers.clear();
  run_for(12s);
  ASSERT_FALSE(substream_headers.empty());
  EXPECT_TRUE(substream_headers.front().is_keyframe);
  EXPECT_EQ(substream_headers.front().capture_time, kStartTime + 10s);
  for (std::size_t index = 1; index < substream_headers.size(); ++index) {
    EXPECT_EQ(substream_headers[index].id, substream_headers[index - 1].id.get_successor());
  }
  EXPECT_GE(substream_headers.back().capture_time + substream_headers.back().duration, stall.end);
  EXPECT_LT(substream_headers.back().capture_time, stall.end + 2s);
  EXPECT_TRUE(last_status.has_substream);
  EXPECT_EQ(last_status.frame_interval, kFrameDuration);
}

TEST_F(RadioPathTest, RequestedSubstreamIsSentBesideTheMainStream) {
  has_substream = true;
  run_network(kCameraKey, 0);
  substream_headers.clear();
  receiver->set_substream_requested(time, kNodeIds[0].index, true);
  run_for(3s);
  EXPECT_GE(substream_headers.size(), 5U);
}

TEST_F(RadioPathTest, StoppingDuringAnOutageLosesNoFrame) {
  run_network(kCameraKey, 0);
  run_for(4300ms, 1);
  camera->stop(time);
  const std::int64_t expected_count = (time - kStartTime) / kFrameDuration + 1;
  const BootId boot_id = headers.begin()->second.boot_id;
  file_system.lose_power();
  boot_camera();
  run_for(30s);
  std::int64_t frame_count = 0;
  for (const auto& [id, header] : headers) frame_count += header.boot_id == boot_id ? header.frame_count : 0;
  EXPECT_EQ(frame_count, expected_count);
}

TEST_F(RadioPathTest, SpoolLossIsLoggedAndReported) {
  spool_quota_bytes = 4 << 20;
  run_network(kCameraKey, 0);
  EXPECT_EQ(last_status.lost_block_count, 0U);
  run_for(90s, 1);
  run_for(10s);
  EXPECT_GT(last_status.lost_block_count, 0U);
  EXPECT_EQ(last_status.lost_block_count, get_metric(*camera, "spool_discarded_blocks_total"));
  ASSERT_EQ(warnings.size(), 1U);
  EXPECT_NE(warnings[0].find("video.spool_quota_mib"), std::string::npos);
}

TEST_F(RadioPathTest, SpoolLossIsReportedAfterARestartInTheOutageAndThenForgotten) {
  time += 5s;
  spool_quota_bytes = 200'000;
  start_network();
  run_offline_boot(8s);
  const double discarded_count = get_metric(*camera, "spool_discarded_blocks_total");
  ASSERT_GT(discarded_count, 0);
  spool_quota_bytes = 1 << 30;
  for (const double expected_count : {discarded_count, 0.0}) {
    boot_camera();
    run_for(15s);
    EXPECT_EQ(last_status.lost_block_count, expected_count);
  }
}

// The parameter is the duration in seconds of the boot that the disk does not recall. It backfills none, some or all of
// the pending blocks.
class UnrecalledBootTest : public RadioPathTest, public testing::WithParamInterface<int> {
 protected:
  UnrecalledBootTest() {
    time += 5s;
    start_network();
    frame_count = run_offline_boot(12s);
    offline_boot = BootId{boot_count};
  }

  void run_unrecalled_boot() {
    boot_camera();
    disk.is_unreadable = GetParam() == 0;
    run_for(std::max(4, GetParam()) * 1s);
    disk.is_unreadable = false;
    time += 2s;
  }

  int frame_count = 0;
  BootId offline_boot{};
};
INSTANTIATE_TEST_SUITE_P(Durations, UnrecalledBootTest, testing::Values(0, 4, 20));

TEST_P(UnrecalledBootTest, PendingBlocksOfARestoredDiskAreArchivedOnceAndInOrder) {
  const SimulatedFileSystem::Snapshot backup = file_system.take_snapshot();
  run_unrecalled_boot();
  file_system.restore_snapshot(backup);
  const int new_frame_count = run_offline_boot(4s);
  const BootId new_boot{boot_count};
  boot_camera();
  run_for(30s);
  expect_archived_frames(offline_boot, frame_count);
  expect_archived_frames(new_boot, new_frame_count);
}

TEST_P(UnrecalledBootTest, PendingBlocksOfAReadOnlyDiskAreArchivedOnceAndInOrder) {
  disk.is_read_only = true;
  run_unrecalled_boot();
  disk.is_read_only = false;
  boot_camera();
  run_for(30s);
  expect_archived_frames(offline_boot, frame_count);
}

TEST_F(RadioPathTest, PendingBlocksOfADiskThatIsPutBackAreArchivedBeforeTheFootageOfItsReplacement) {
  time += 5s;
  start_network();
  run_for(5s);
  std::map<BootId, int> frame_counts;
  for (int count = 0; count < 2; ++count) {
    const int frame_count = run_offline_boot(4s);
    frame_counts[BootId{boot_count}] = frame_count;
  }
  const SimulatedFileSystem::Snapshot old_disk = file_system.take_snapshot();
  file_system.wipe();
  boot_camera();
  run_for(20s);
  camera.reset();
  file_system.restore_snapshot(old_disk);
  time += 2s;
  boot_camera();
  run_for(30s);
  for (const auto& [boot, frame_count] : frame_counts) expect_archived_frames(boot, frame_count);
}

TEST_F(RadioPathTest, PendingBlocksOfANewDiskDoNotGetTheEpochOfEarlierFootageWhoseStartHasExpired) {
  time += 5s;
  start_network();
  run_for(12s);
  headers.erase(headers.begin(), std::prev(headers.end(), 4));
  file_system.wipe();
  time += 2s;
  const int frame_count = run_offline_boot(4s);
  const BootId offline_boot{boot_count};
  boot_camera();
  run_for(15s);
  expect_archived_frames(offline_boot, frame_count);
}

TEST_F(RadioPathTest, ArchiveLookupTimesOutOnlyAtAGatewayThatCanSave) {
  time += 5s;
  answers_archive_queries = false;
  start_network();
  receiver->set_cameras_without_quorum({kNodeIds[0].index});
  const int frame_count = run_offline_boot(4s);
  const BootId offline_boot{boot_count};
  boot_camera();
  run_for(40s);
  receiver->set_cameras_without_quorum({});
  run_for(110s);
  expect_archived_frames(offline_boot, 0);
  run_for(25s);
  expect_archived_frames(offline_boot, frame_count);
}

TEST_F(RadioPathTest, ArchiveOutageDoesNotLowerTheBackfillRate) {
  time += 5s;
  start_network();
  receiver->set_cameras_without_quorum({kNodeIds[0].index});
  refuses_block = [](BlockId /*block*/) { return true; };
  run_for(60s);
  receiver->set_cameras_without_quorum({});
  refuses_block = [](BlockId /*block*/) { return false; };
  run_for(50s);
  EXPECT_LT(last_status.unsaved_bytes, 100'000U);
}

TEST_F(RadioPathTest, LiveVideoContinuesWhileTheDiskStalls) {
  time += 5s;
  bool is_stalled = false;
  std::vector<std::function<void()>> stalled_tasks;
  run_disk_task = [&](std::function<void()> task) {
    if (!is_stalled) return task();
    stalled_tasks.push_back(std::move(task));
  };
  run_network(kCameraKey, 0);
  run_for(5s, 1);
  is_stalled = true;
  const int call_count = disk.call_count;
  run_for(10s);
  EXPECT_EQ(disk.call_count, call_count);
  EXPECT_TRUE(live_latencies.contains((time - 1s - kStartTime) / kFrameDuration));
  for (const auto& task : stalled_tasks) task();
  camera.reset();
}

TEST_F(RadioPathTest, StatusThatWaitedInTheGatewaysSocketIsNotRecorded) {
  run_network(kCameraKey, 0);
  for (const Duration wait : {400ms, 600ms}) {
    gateway_socket_wait = wait;
    last_status = {};
    run_for(1500ms);
    EXPECT_EQ(last_status.next_block.epoch != 0, wait < 500ms);
  }
}

// The parameter is the number of seconds for which the returning gateway has neither a confirmed time nor the archive.
class OutageDriftTest : public RadioPathTest, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(Durations, OutageDriftTest, testing::Values(0, 20));

TEST_P(OutageDriftTest, IsCorrectedInTheFootageOfTheOutage) {
  run_network(kCameraKey, 0);
  run_for(4s, 1);
  time += 4h;
  // 139 ppm.
  wall_clocks[2].error = 2s;
  const MonotonicTime begin_time = time;
  run_for(8s, 1);
  receiver->set_clock_confirmed(false);
  receiver->set_cameras_without_quorum({kNodeIds[0].index});
  run_for(GetParam() * 1s);
  receiver->set_clock_confirmed(true);
  receiver->set_cameras_without_quorum({});
  const MonotonicTime end_time = time;
  run_for(30s);
  Duration archived_duration{};
  for (const auto& [id, header] : headers) {
    // The gateway's clock had no error before the time step.
    EXPECT_EQ(compute_date_error_s(header), header.capture_time < begin_time ? -2 : 0);
    if (Period{begin_time, end_time}.contains(header.capture_time)) archived_duration += header.duration;
  }
  EXPECT_GE(archived_duration, end_time - begin_time - 1s);
}

class OutageEndTest : public RadioPathTest {
 protected:
  // The camera's clock gains `drift` in 4 hours.
  void run_outage(Duration drift = 2s) {
    run_network(kCameraKey, 0);
    run_for(4s, 1);
    time += 4h;
    wall_clocks[2].error = -drift;
    outage_end = {time, time + 8s};
    run_for(8s, 1);
  }

  void expect_corrected_dates() {
    run_for(30s);
    int block_count = 0;
    for (const auto& [id, header] : headers) {
      if (!outage_end.contains(header.capture_time)) continue;
      ++block_count;
      EXPECT_EQ(compute_date_error_s(header), 0);
      EXPECT_FALSE(has_estimated_date(header));
    }
    EXPECT_GT(block_count, 0);
  }

  // `delay` applies to each way between the camera and the gateway.
  void run_on_slow_route(Duration duration, Duration delay) {
    link_delay = delay / 2;
    run_for(duration);
  }

  // Of the archived blocks that were captured in `period`.
  struct DateCounts {
    int total = 0;
    int estimated = 0;
    // Off by over 1 s, and not marked.
    int misdated = 0;
  };
  [[nodiscard]] DateCounts count_dates(Period period) const {
    DateCounts counts;
    for (const auto& [id, header] : headers) {
      if (!period.contains(header.capture_time)) continue;
      ++counts.total;
      if (has_estimated_date(header)) {
        ++counts.estimated;
      } else if (std::chrono::abs(header.capture_utc - wall_clocks[2].get_utc(header.capture_time)) > 1s) {
        ++counts.misdated;
      }
    }
    return counts;
  }

  Period outage_end;
};

TEST_F(OutageEndTest, GatewayThatSavesWithoutAMajorityCorrectsTheDrift) {
  run_outage();
  receiver->set_clock_confirmed(false);
  expect_corrected_dates();
}

TEST_F(OutageEndTest, ImpreciseTimeOfAWrongGatewayDoesNotKeepDatesProvisional) {
  run_outage();
  wall_clocks[2].error = 1h;
  receiver->set_clock_confirmed(false);
  run_for(20s);
  provisional_block_count = 0;
  // A feedback is as uncertain as the last status that has arrived is old.
  for (int step = 0; step < 10; ++step) {
    held_statuses.emplace();
    run_for(1s);
    held_statuses.reset();
    run_for(1s);
  }
  EXPECT_EQ(provisional_block_count, 0);
  EXPECT_GT(headers.rbegin()->second.capture_time, time - 2s);
}

TEST_F(OutageEndTest, SlowFirstExchangeDoesNotHideTheDrift) {
  run_outage();
  held_statuses.emplace();
  run_for(3s);
  const std::vector<Bytes> statuses = std::exchange(held_statuses, std::nullopt).value();
  ASSERT_FALSE(statuses.empty());
  receiver->handle_frame(time, time, statuses.front());
  expect_corrected_dates();
}

TEST_F(OutageEndTest, CorrectsDriftJustOutsideTheRangeOfSlowExchanges) {
  run_outage(1150ms);
  run_on_slow_route(40s, 700ms);
  const DateCounts counts = count_dates({outage_end.start, time});
  EXPECT_GT(count_dates(outage_end).total, 10);
  EXPECT_EQ(counts.misdated, 0);
  EXPECT_EQ(counts.estimated, 0);
}

TEST_F(OutageEndTest, SlowRouteMarksNothingIfTheErrorIsWithinASecond) {
  run_outage(0s);
  run_on_slow_route(20s, 700ms);
  expect_corrected_dates();
}

TEST_F(OutageEndTest, MarksDatesIfTheRangeOfSlowExchangesHidesTheDrift) {
  run_outage(1100ms);
  run_on_slow_route(30s, 1200ms);
  run_on_slow_route(60s, 0s);
  const DateCounts counts = count_dates(outage_end);
  EXPECT_GT(counts.total, 10);
  EXPECT_EQ(counts.estimated, counts.total);
  const DateCounts early_counts = count_dates({kStartTime, kStartTime + 1h});
  EXPECT_GT(early_counts.total, 20);
  EXPECT_EQ(early_counts.estimated, 0);
}

TEST_F(OutageEndTest, MarksOfAnOutageSurviveARestart) {
  run_outage(1100ms);
  refuses_block = [](BlockId /*block*/) { return true; };
  run_on_slow_route(30s, 1200ms);
  boot_camera();
  refuses_block = [](BlockId /*block*/) { return false; };
  run_on_slow_route(60s, 0s);
  const DateCounts counts = count_dates(outage_end);
  EXPECT_GT(counts.total, 10);
  EXPECT_EQ(counts.estimated, counts.total);
}

TEST_F(OutageEndTest, MarksLaterFootageWhileEachWayTakesOverASecond) {
  run_outage(1100ms);
  run_on_slow_route(40s, 1200ms);
  const DateCounts counts = count_dates({time - 20s, time});
  ASSERT_GT(counts.total, 0);
  EXPECT_EQ(counts.misdated, 0);
  run_on_slow_route(90s, 0s);
  const DateCounts later_counts = count_dates({time - 20s, time});
  EXPECT_GT(later_counts.total, 0);
  EXPECT_EQ(later_counts.estimated + later_counts.misdated, 0);
}

TEST_F(OutageEndTest, PassesOnTheMarksOfTheVideoSource) {
  run_network(kCameraKey, 0);
  uncertain_period = {time + 10s, time + 20s};
  boot_camera();
  for (const bool is_uncertain : {false, true, false}) {
    run_for(5s);
    const MonotonicTime end_time = time;
    run_for(3s);
    EXPECT_EQ(last_status.is_age_unverified, is_uncertain);
    const DateCounts counts = count_dates({end_time - 2s, end_time});
    EXPECT_GT(counts.total, 0);
    EXPECT_EQ(counts.estimated, is_uncertain ? counts.total : 0);
    run_for(2s);
  }
}

TEST_F(OutageEndTest, MarksTheFootageOfAnUnconfirmedTimeWithoutSendingItTwice) {
  run_network(kCameraKey, 0);
  receiver->set_clock_confirmed(false);
  wall_clocks[2].error = 1h;
  boot_camera();
  const MonotonicTime boot_time = time;
  run_for(5s, 1);
  run_for(15s);
  provisional_block_count = 0;
  run_for(5s);
  EXPECT_EQ(provisional_block_count, 0);
  const Period unconfirmed_period{boot_time, time};
  wall_clocks[2].error = 0s;
  receiver->set_clock_confirmed(true);
  run_for(20s);
  const DateCounts counts = count_dates(unconfirmed_period);
  EXPECT_GT(counts.estimated, 40);
  EXPECT_EQ(counts.misdated, 0);
  EXPECT_EQ(count_dates({time - 10s, time}).estimated, 0);
}

TEST_F(RadioPathTest, DriftOfABootThatEndsInALongOutageIsCorrectedByTheNextBoot) {
  run_network(kCameraKey, 0);
  run_for(4s, 1);
  time += 4h;
  wall_clocks[2].error = 2s;
  const Period outage_end{time, time + 8s};
  run_for(8s, 1);
  camera->stop(time);
  boot_camera();
  run_for(30s);
  const auto block =
      std::ranges::find_if(headers, [&](const auto& entry) { return outage_end.contains(entry.second.capture_time); });
  ASSERT_NE(block, headers.end());
  EXPECT_EQ(compute_date_error_s(block->second), 0);
  EXPECT_FALSE(has_estimated_date(block->second));
}

TEST_F(RadioPathTest, BlockThatTheArchiveRefusesDoesNotThrottleBackfill) {
  time += 5s;
  refuses_block = [](BlockId block) { return block.sequence < 4; };
  start_network();
  run_for(120s);
  run_for(20s, 1);
  run_for(60s);
  EXPECT_LT(last_status.unsaved_bytes, 250'000U);
}

TEST_F(RadioPathTest, FootageIsNotArchivedWithTheTimeOfAGatewayThatHasNeitherAMajorityNorTheArchive) {
  time += 5s;
  const MonotonicTime boot_time = time;
  wall_clocks[2].error = -1h;
  start_network();
  receiver->set_clock_confirmed(false);
  receiver->set_cameras_without_quorum({kNodeIds[0].index});
  run_for(10s);
  EXPECT_GT(provisional_block_count, 10);
  wall_clocks[2].error = 0s;
  receiver->set_clock_confirmed(true);
  receiver->set_cameras_without_quorum({});
  run_for(20s);
  const BlockHeader& last = headers.rbegin()->second;
  expect_archived_frames(last.boot_id,
                         static_cast<int>((last.capture_time + last.duration - boot_time) / kFrameDuration));
}

TEST_F(RadioPathTest, ViewerRaisesOnlyAProvisionalEpochAndOnlyAFewTimes) {
  const auto is_epoch_raised = [&](Duration lead) {
    const auto epoch = static_cast<std::uint32_t>(last_status.next_block.epoch + lead / 1s);
    receiver->observe_viewer_epoch(time, kNodeIds[0].index, epoch);
    run_for(4s);
    return last_status.next_block.epoch > epoch;
  };
  const auto set_gateway_alone = [&](bool is_alone) {
    receiver->set_clock_confirmed(!is_alone);
    receiver->set_cameras_without_quorum(is_alone ? std::set{kNodeIds[0].index} : std::set<CameraId>{});
  };
  time += 5s;
  start_network();
  run_for(4s);
  set_gateway_alone(true);
  EXPECT_FALSE(is_epoch_raised(1h));

  start_network();
  set_gateway_alone(true);
  run_for(10s);
  EXPECT_FALSE(is_epoch_raised(31 * 24h));
  for (const bool expected : {true, true, true, false}) EXPECT_EQ(is_epoch_raised(1h), expected);
}

TEST_F(RadioPathTest, NewDiskGetsAnEpochAboveTheFloorOfAGatewayWhoseClockWentBack) {
  time += 5s;
  start_network();
  run_for(3s);
  const std::uint32_t previous_epoch = last_status.next_block.epoch;
  ASSERT_NE(previous_epoch, 0U);
  file_system.wipe();
  wall_clocks[2].error = -10min;
  last_status = {};
  start_network();
  receiver->set_epoch_floor(previous_epoch);
  run_for(8s);
  EXPECT_GT(last_status.next_block.epoch, previous_epoch);
}

// The archive would refuse the second boot's blocks, since they would have the IDs of the first one's.
TEST_F(RadioPathTest, GatewaysWhoseClocksAreBehindOneEpochFloorGrantDifferentEpochs) {
  time += 5s;
  const std::uint32_t floor = convert_to_epoch(wall_clocks[2].get_utc(time) + 24h);
  std::set<std::uint32_t> epochs;
  for (int count = 0; count < 2; ++count) {
    file_system.wipe();
    start_network();
    receiver->set_epoch_floor(floor);
    run_for(8s);
    EXPECT_GT(last_status.next_block.epoch, floor);
    epochs.insert(last_status.next_block.epoch);
  }
  EXPECT_EQ(epochs.size(), 2U);
}

// No node that takes part knows the last epoch.
TEST_F(RadioPathTest, NewDiskTakesItsEpochFromItsWallClockIfANewGatewaysClockIsBehind) {
  time += 5s;
  start_network();
  run_for(3s);
  const std::uint32_t previous_epoch = last_status.next_block.epoch;
  file_system.wipe();
  wall_clocks[2].error = -10min;
  last_status = {};
  start_network();
  run_for(8s);
  ASSERT_NE(previous_epoch, 0U);
  ASSERT_NE(last_status.next_block.epoch, 0U);
  EXPECT_GT(last_status.next_block.epoch, previous_epoch);
}

// The parameter is whether the camera node restarts before the gateway reaches the archive.
class LowEpochTest : public RadioPathTest, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(Restarts, LowEpochTest, testing::Bool());

TEST_P(LowEpochTest, FootageIsArchivedUnderTheEpochThatIsGrantedOnceTheArchiveAnswers) {
  time += 5s;
  start_network();
  run_for(5s);
  const std::uint32_t previous_epoch = last_status.next_block.epoch;
  file_system.wipe();
  wall_clocks[0].error = wall_clocks[2].error = -10min;
  const MonotonicTime boot_time = time;
  start_network();
  const BootId boot{boot_count - 2};
  receiver->set_clock_confirmed(false);
  receiver->set_cameras_without_quorum({kNodeIds[0].index});
  run_for(10s);
  ASSERT_LT(last_status.next_block.epoch, previous_epoch);
  if (GetParam()) {
    camera->stop(time);
    time += 2s;
    boot_camera();
  }
  wall_clocks[2].error = 0s;
  receiver->observe_epoch(kNodeIds[0].index, previous_epoch);
  receiver->set_clock_confirmed(true);
  receiver->set_cameras_without_quorum({});
  run_for(25s);
  const BlockHeader& last = headers.rbegin()->second;
  const Duration duration = GetParam() ? 10s + kFrameDuration : last.capture_time + last.duration - boot_time;
  expect_archived_frames(boot, static_cast<int>(duration / kFrameDuration));
}

TEST_F(RadioPathTest, BlocksOfADiskThatIsRestoredToATimeOfProvisionalDatesAreArchivedOnce) {
  time += 5s;
  start_network();
  const BootId boot{boot_count - 2};
  receiver->set_clock_confirmed(false);
  receiver->set_cameras_without_quorum({kNodeIds[0].index});
  run_for(10s);
  const SimulatedFileSystem::Snapshot backup = file_system.take_snapshot();
  receiver->set_clock_confirmed(true);
  receiver->set_cameras_without_quorum({});
  run_for(20s);
  int frame_count = 0;
  for (const auto& [id, header] : headers) frame_count += header.frame_count;
  camera.reset();
  file_system.restore_snapshot(backup);
  time += 2s;
  boot_camera();
  run_for(20s);
  expect_archived_frames(boot, frame_count);
}

TEST_F(RadioPathTest, BootThatEndsBesideAWrongGatewayIsDatedByTheNextBoot) {
  time += 5s;
  wall_clocks[2].error = -1h;
  start_network();
  receiver->set_clock_confirmed(false);
  receiver->set_cameras_without_quorum({kNodeIds[0].index});
  run_for(8s);
  camera->stop(time);
  const MonotonicTime stop_time = time;
  wall_clocks[2].error = 0s;
  start_network();
  run_for(20s);
  ASSERT_FALSE(headers.empty());
  ASSERT_LT(headers.begin()->second.capture_time, stop_time);
  EXPECT_EQ(compute_date_error_s(headers.begin()->second), 0);
  EXPECT_FALSE(has_estimated_date(headers.begin()->second));
}

// All nodes share one monotonic clock here.
TEST_F(RadioPathTest, StatusesBoundTheCaptureTimeOfEveryBlock) {
  start_network();
  run_for(8s, 1);
  run_for(10s);
  boot_camera();
  run_for(10s);
  ASSERT_EQ(camera_clocks.size(), 2U);
  ASSERT_FALSE(headers.empty());
  for (const auto& [id, header] : headers) {
    const MonotonicTime bound =
        camera_clocks.at(header.boot_id).compute_earliest_local_time(header.capture_time).value();
    EXPECT_LE(bound, header.capture_time);
    EXPECT_GT(bound, header.capture_time - 100ms);
  }
}

TEST_F(RadioPathTest, GatewayWithAnotherCameraKeyAcceptsNothing) {
  run_network(Key{3}, 0);
  EXPECT_TRUE(headers.empty());
  EXPECT_TRUE(route.empty());
  EXPECT_GT(get_metric(*receiver, "packets_rejected_total"), 0);
}

TEST_F(RadioPathTest, BootsWithoutAHandshakeAreDatedByAWallClockThatIsWrongButKeepsRunning) {
  EXPECT_EQ(run_reboots_without_a_route({0s, 0s}), (std::vector{0, 0, 0}));
}

TEST_F(RadioPathTest, BootsWithoutAHandshakeAreDatedBackToBackIfTheWallClockIsResetOrSet) {
  // Each reboot takes 2 s, and loses the last 2.5 s of video.
  EXPECT_EQ(run_reboots_without_a_route({-10s, 24h * 365 * 50}), (std::vector{9, 4, 0}));
  for (const auto& [id, header] : headers) EXPECT_EQ(has_estimated_date(header), compute_date_error_s(header) != 0);
}

TEST_F(RadioPathTest, FeedbackThatWaitedForAPausedCameraDoesNotDateFootage) {
  pause_on_first_feedback = 5s;
  start_network();
  run_for(15s);
  EXPECT_EQ(pause_on_first_feedback, 0s);
  ASSERT_FALSE(headers.empty());
  for (const auto& [id, header] : headers) ASSERT_EQ(compute_date_error_s(header), 0);
}

TEST_F(RadioPathTest, FirstFeedbackDatesFootageWithoutItsDelay) {
  pause_on_first_feedback = 900ms;
  run_network(kCameraKey, 0);
  ASSERT_FALSE(headers.empty());
  for (const auto& [id, header] : headers) ASSERT_EQ(compute_date_error_s(header), 0);
}

TEST_F(RadioPathTest, FirstConfirmedFeedbackDatesFootageWithoutItsDelay) {
  wall_clocks[2].error = 1h;
  start_network();
  receiver->set_clock_confirmed(false);
  run_for(5s);
  wall_clocks[2].error = 0s;
  receiver->set_clock_confirmed(true);
  pause_on_first_feedback = 1500ms;
  run_for(10s);
  EXPECT_EQ(compute_date_error_s(headers.rbegin()->second), 0);
}

TEST_F(RadioPathTest, GatewayWhoseClockWasResetLeavesTimeForAnotherToAnswerFirst) {
  wall_clocks[2].error = -24h * 365 * 50;
  start_network();
  run_for(2s);
  EXPECT_TRUE(headers.empty());
  run_for(2s);
  EXPECT_FALSE(live_latencies.empty());
}

TEST_F(RadioPathTest, BurstAfterAStallFormsWholeBlocksAndExpiredOnesAreBackfilled) {
  const Period stall{kStartTime + 8s, kStartTime + 11500ms};
  start_network();
  boot_camera(stall);
  run_for(20s);
  int frame_count = 0;
  for (const auto& [id, header] : headers) {
    if (!stall.contains(header.capture_time)) continue;
    frame_count += header.frame_count;
    EXPECT_GE(header.frame_count, 4);
    const std::int64_t index = (header.capture_time - kStartTime) / kFrameDuration;
    if (stall.end - header.capture_time >= kLiveDeadline) {
      EXPECT_FALSE(live_latencies.contains(index));
    }
    if (stall.end - header.capture_time <= 1500ms) {
      EXPECT_LT(live_latencies.at(index), kLiveDeadline);
    }
  }
  EXPECT_GE(frame_count * kFrameDuration, stall.end - stall.start);
}

TEST_F(RadioPathTest, SourcePauseIsReportedWithoutWaitingForThePeriodicStatus) {
  start_network();
  for (const Duration offset : {0ms, 160ms, 320ms}) {
    const MonotonicTime pause_time = time + 4s + offset;
    boot_camera({pause_time, kNever - 1h});
    run_for(pause_time + 950ms - time);
    EXPECT_EQ(last_status.pause_cause, std::nullopt);
    run_for(150ms);
    EXPECT_EQ(last_status.pause_cause, GapCause::kCameraSilent);
  }
}

}  // namespace
}  // namespace ridgeline
