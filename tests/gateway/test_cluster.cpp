#include "gateway/test_cluster.h"

#include <numeric>

#include "archive/archive_node.h"
#include "testbed/simulator/step.h"

namespace ridgeline {
namespace {

using Kind = ViewerRecord::Kind;

constexpr Duration kNoticeLimit = 3s;

// Returns when the viewer was first told about `block`, and checks that nothing overtook a report of it.
Duration find_notice_time(const std::vector<ViewerRecord>& records, CameraId camera, BlockId block) {
  Duration notice_time = Duration::max();
  for (const ViewerRecord& record : records) {
    if (record.camera != camera) continue;
    if (record.kind == Kind::kStall) {
      if (record.first <= block) notice_time = std::min(notice_time, record.time);
    } else if (record.last >= block) {
      EXPECT_LE(record.first, block) << "camera " << camera << " skipped block " << block.sequence << " silently";
      EXPECT_NE(record.kind, Kind::kPriming);
      return std::min(notice_time, record.time);
    } else if (record.kind == Kind::kLive) {
      // A live block ends a stall.
      notice_time = Duration::max();
    }
  }
  return notice_time;
}

}  // namespace

void TestViewer::subscribe(CameraId camera, SubscriptionOptions options) {
  subscribe_times[camera] = cluster.get_time();
  get_client().subscribe(get_time(), camera, options);
}

MonotonicTime TestViewer::get_time() const { return host.clock_origin + cluster.get_time(); }

std::vector<ViewerRecord> TestViewer::get_records(Kind kind) const {
  std::vector<ViewerRecord> selected = records;
  std::erase_if(selected, [&](const ViewerRecord& record) { return record.kind != kind; });
  return selected;
}

void TestViewer::check_promises() const {
  std::map<CameraId, BlockId> last_blocks;
  for (const ViewerRecord& record : records) {
    if (record.kind == Kind::kStall) continue;
    ASSERT_TRUE(!last_blocks.contains(record.camera) || record.first > last_blocks[record.camera]);
    last_blocks[record.camera] = record.last;
  }
  for (const auto& [camera, subscribe_time] : subscribe_times) {
    for (const auto& [block, capture_time] : cluster.cameras.at(camera).capture_times) {
      if (capture_time < subscribe_time) continue;
      const Duration notice_time = std::min(find_notice_time(records, camera, block), cluster.get_time());
      ASSERT_LE(notice_time - capture_time, kNoticeLimit) << "camera " << camera << " block " << block.sequence;
    }
  }
}

void TestViewer::handle_live_block(MonotonicTime /*now*/, const Block& block, Duration age) {
  const BlockHeader& header = block.header;
  check_media(block, 0, age);
  EXPECT_EQ(block.media.size(), cluster.cameras.at(header.camera).blocks.at(header.id).media.size());
  EXPECT_LE(age, kLiveDeadline);
  get_stream_records(header.stream).push_back({Kind::kLive, cluster.get_time(), header.camera, header.id, header.id});
}

void TestViewer::check_media(const Block& block, std::size_t offset, Duration age) const {
  const Block& expected = cluster.cameras.at(block.header.camera).blocks.at(block.header.id);
  EXPECT_EQ(block.header.stream, expected.header.stream);
  EXPECT_TRUE(std::ranges::equal(block.media.view(), expected.media.slice(offset, block.media.size()).view()));
  EXPECT_GE(age, cluster.get_time() - (expected.header.capture_utc - TestCluster::kStartUtc));
}

void TestViewer::handle_early_frame(MonotonicTime /*now*/, const EarlyFrame& frame, Duration age) {
  const BlockHeader& header = frame.header;
  check_media({header, frame.record}, frame.get_index() * frame.record.size(), age);
  EXPECT_LE(age, kLiveDeadline);
  EXPECT_EQ(frame.get_index(), (early_frame_counts[{header.camera, header.id}]++));
  for (const ViewerRecord& record : get_stream_records(header.stream)) {
    ASSERT_FALSE(record.camera == header.camera && record.kind != Kind::kStall && record.last >= header.id);
  }
}

void TestViewer::handle_recovered_block(MonotonicTime /*now*/, const Block& block, Duration age) {
  const BlockHeader& header = block.header;
  check_media(block, 0, age);
  EXPECT_TRUE(recovered_blocks.emplace(header.camera, header.id).second);
  EXPECT_TRUE(std::ranges::any_of(get_stream_records(header.stream), [&](const ViewerRecord& record) {
    return record.camera == header.camera && record.kind == Kind::kMissing && record.first <= header.id &&
           header.id <= record.last;
  }));
}

void TestViewer::handle_missing_substream(MonotonicTime /*now*/, CameraId camera, BlockId first, BlockId last,
                                          GapCause cause) {
  substream_records.push_back({Kind::kMissing, cluster.get_time(), camera, first, last, cause});
}

void TestViewer::handle_idle_substream(MonotonicTime /*now*/, CameraId camera, BlockId first) {
  substream_records.push_back({Kind::kStall, cluster.get_time(), camera, first, first});
}

void TestViewer::handle_priming_block(MonotonicTime /*now*/, const Block& block, Duration /*age*/) {
  get_stream_records(block.header.stream)
      .push_back({Kind::kPriming, cluster.get_time(), block.header.camera, block.header.id, block.header.id});
}

void TestViewer::handle_missing(MonotonicTime /*now*/, CameraId camera, BlockId first, BlockId last, GapCause cause) {
  records.push_back({Kind::kMissing, cluster.get_time(), camera, first, last, cause});
}

void TestViewer::handle_stall(MonotonicTime /*now*/, CameraId camera, BlockId first, GapCause cause) {
  records.push_back({Kind::kStall, cluster.get_time(), camera, first, first, cause});
}

void TestViewer::handle_archive_page(MonotonicTime /*now*/, RequestId request, const ArchivePage& page) {
  EXPECT_TRUE(pages.emplace(request, page).second);
}

void TestViewer::handle_timeline(MonotonicTime /*now*/, RequestId request, const TimelineReply& reply,
                                 const TimelineDates& /*dates*/) {
  EXPECT_TRUE(timelines.emplace(request, reply).second);
}

TestCluster::TestCluster(std::uint32_t gateway_count, std::uint32_t archive_count, Duration wired_delay,
                         std::uint32_t viewer_gateway_count)
    : archive_count_(archive_count),
      radio_gateway_count_(gateway_count - viewer_gateway_count),
      fabric_(wired_delay),
      receivers_(gateway_count) {
  for (std::uint32_t index = 0; index < archive_count; ++index) {
    TestHost& host = add_host({Role::kArchive, index});
    host.node = make_archive_node(boot_host(host), {.archive_count = archive_count});
  }
  for (GatewayId index = 0; index < gateway_count; ++index) gateways_.push_back(&add_host({Role::kGateway, index}));
  for (GatewayId index = 0; index < gateway_count; ++index) start_gateway(index);
}

TestCamera& TestCluster::add_camera(CameraId camera, GatewayId gateway) {
  return cameras[camera] = {.gateway = gateway, .next_capture_time = time_ + camera * 3ms};
}

TestViewer& TestCluster::add_viewer(const std::vector<GatewayId>& gateways, ViewerClient::Listener* listener) {
  TestHost& host = add_host({Role::kViewer, static_cast<std::uint32_t>(viewers_.size())});
  TestViewer& viewer = viewers_.emplace_back(*this, host);
  host.node = std::make_unique<ViewerClient>(boot_host(host), ViewerClientConfig{gateways},
                                             listener != nullptr ? *listener : viewer);
  return viewer;
}

void TestCluster::run_for(Duration duration) {
  for (const Duration end = time_ + duration; time_ < end; time_ += kStep) {
    run_cameras();
    for (TestHost& host : hosts_) {
      if (!host.endpoint->status.is_running) continue;
      host.endpoint->dispatch_events(*host.node, host.clock_origin + time_);
      host.node->poll(host.clock_origin + time_);
    }
    fabric_.exchange_messages(time_);
  }
}

void TestCluster::start_gateway(GatewayId gateway) {
  GatewayConfig config{.gateway_count = static_cast<std::uint32_t>(gateways_.size()),
                       .archive_count = archive_count_,
                       .retired_nodes = retired_nodes,
                       .has_radio = gateway < radio_gateway_count_};
  for (CameraId camera = 0; camera < kCameraCount; ++camera) config.camera_keys[camera] = {};
  const auto make_receiver = [&](const NodeContext&, const MeshConfig&, CameraReceiver::Listener& listener) {
    auto receiver = std::make_unique<FakeReceiver>(listener);
    receivers_[gateway] = receiver.get();
    return receiver;
  };
  gateways_[gateway]->node = std::make_unique<Gateway>(boot_host(*gateways_[gateway]), config, make_receiver);
}

void TestCluster::kill_gateway(GatewayId gateway) {
  gateways_[gateway]->node.reset();
  gateways_[gateway]->endpoint->reset();
  get_status(gateway).is_running = false;
}

Block TestCluster::capture_block(CameraId camera_id, StreamKind stream) {
  TestCamera& camera = cameras.at(camera_id);
  BlockId& next_block = stream == StreamKind::kMain ? camera.next_block : camera.next_substream_block;
  const BlockId id = std::exchange(next_block, next_block.get_successor());
  const Duration capture_time = time_ - camera.block_duration;
  if (stream == StreamKind::kMain) camera.capture_times[id] = capture_time;
  const bool is_keyframe = id.sequence % camera.gop_block_count == 0;
  const std::size_t main_bytes = camera.block_bytes + (is_keyframe ? camera.extra_keyframe_bytes : 0);
  Bytes media(stream == StreamKind::kMain ? main_bytes : camera.substream_block_bytes.value_or(main_bytes));
  std::iota(media.begin(), media.end(), static_cast<std::uint8_t>(id.sequence));
  return camera.blocks[id] = {{.camera = camera_id,
                               .id = id,
                               .capture_time = MonotonicTime{1h + capture_time},
                               .capture_utc = kStartUtc + capture_time,
                               .duration = camera.block_duration,
                               .frame_count = 3,
                               .is_keyframe = is_keyframe,
                               .stream = stream},
                              SharedBytes(std::move(media))};
}

void TestCluster::decode_frames(GatewayId gateway, const Block& block, int begin, int end) {
  const std::size_t record_bytes = block.media.size() / block.header.frame_count;
  for (int index = begin; index < end && get_status(gateway).is_running; ++index) {
    EarlyFrame frame{block.header, block.media.slice(index * record_bytes, record_bytes)};
    frame.header.frame_count = static_cast<std::uint16_t>(index + 1);
    receivers_[gateway]->listener.handle_early_frame(get_time(gateway), frame, get_capture_time(gateway, block));
  }
}

void TestCluster::send_status(GatewayId gateway, CameraId camera, std::optional<GapCause> pause_cause) {
  if (!get_status(gateway).is_running) return;
  receivers_[gateway]->listener.handle_camera_status(get_time(gateway),
                                                     {camera, cameras.at(camera).next_block, pause_cause});
}

void TestCluster::decode_block(GatewayId gateway, const Block& block) {
  if (!get_status(gateway).is_running) return;
  receivers_[gateway]->listener.handle_block(get_time(gateway), block, get_capture_time(gateway, block));
}

MonotonicTime TestCluster::get_capture_time(GatewayId gateway, const Block& block) const {
  return gateways_[gateway]->clock_origin + (block.header.capture_utc - kStartUtc);
}

TestHost& TestCluster::add_host(NodeId id) {
  hosts_.push_back({.id = id, .endpoint = &fabric_.add_endpoint(id), .disk = SimulatedFileSystem()});
  return hosts_.back();
}

NodeContext TestCluster::boot_host(TestHost& host) {
  host.clock_origin = MonotonicTime{from_seconds(random_.draw_uniform(1, 1e6))};
  host.endpoint->status.is_running = true;
  return {.id = host.id,
          .boot_id = BootId{random_()},
          .boot_time = host.clock_origin + time_,
          .network = host.endpoint,
          .file_system = &host.disk,
          .wall_clock = this,
          .observer = this,
          .log_warning = [this](std::string_view line) { log_lines.emplace_back(line); }};
}

void TestCluster::run_cameras() {
  for (auto& [id, camera] : cameras) {
    if (camera.sends_statuses && camera.gateway && time_ % 500ms < kStep) {
      const bool is_paused = time_ < camera.next_capture_time && !camera.capture_times.empty() &&
                             time_ > camera.capture_times.rbegin()->second + camera.block_duration + 1s;
      send_status(*camera.gateway, id, is_paused ? std::optional(GapCause::kCameraSilent) : std::nullopt);
    }
    if (time_ - camera.block_duration < camera.next_capture_time) continue;
    camera.next_capture_time = time_;
    for (const StreamKind stream : kStreamKinds) {
      if (stream == StreamKind::kSubstream && !camera.substream_block_bytes) continue;
      const Block block = capture_block(id, stream);
      if (!camera.gateway) continue;
      if (camera.has_early_frames)
        in_transit_.insert({time_ + camera.transit_time / 2, {*camera.gateway, block, false}});
      in_transit_.insert({time_ + camera.transit_time, {*camera.gateway, block}});
    }
  }
  for (; !in_transit_.empty() && in_transit_.begin()->first <= time_; in_transit_.erase(in_transit_.begin())) {
    const auto& [gateway, block, is_complete] = in_transit_.begin()->second;
    is_complete ? decode_block(gateway, block) : decode_frames(gateway, block, 0, 2);
  }
}

double get_metric(const Node& node, std::string_view name) {
  std::optional<double> result;
  node.visit_metrics([&](std::string_view visited_name, double value) {
    if (visited_name == name) result = value;
  });
  return result.value();
}

}  // namespace ridgeline
