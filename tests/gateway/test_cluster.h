// Real gateways, archive nodes and viewer clients on the simulator's wired network, with a scripted radio side.
#pragma once

#include <gmock/gmock.h>

#include <list>

#include "client/viewer_client.h"
#include "gateway/fake_receiver.h"
#include "gateway/gateway.h"
#include "testbed/simulator/simulated_file_system.h"
#include "testbed/simulator/wired_fabric.h"

namespace ridgeline {

struct TestHost {
  NodeId id;
  WiredEndpoint* endpoint = nullptr;
  SimulatedFileSystem disk;
  std::unique_ptr<Node> node;
  MonotonicTime clock_origin;
};

struct TestCamera {
  // Blocks are lost while this is empty or the gateway is not running.
  std::optional<GatewayId> gateway;
  Duration block_duration = 100ms;
  // From the end of a block to its decoding.
  Duration transit_time = 50ms;
  std::size_t block_bytes = 2000;
  std::size_t extra_keyframe_bytes = 0;
  // If set, a substream block accompanies each automatic block.
  std::optional<std::size_t> substream_block_bytes;
  std::uint32_t gop_block_count = 20;
  // Sends one every 500 ms while it has a gateway. Like a real camera's, they report a pause 1 s after the last frame.
  bool sends_statuses = false;
  BlockId next_block{7, 0};
  BlockId next_substream_block{7, 1'000'000};
  // The first two frames of each block arrive halfway through `transit_time`.
  bool has_early_frames = false;
  Duration next_capture_time{};
  // Cluster time.
  std::map<BlockId, Duration> capture_times;
  // Of both streams, whose IDs differ.
  std::map<BlockId, Block> blocks;
};

struct ViewerRecord {
  enum class Kind : std::uint8_t { kLive, kPriming, kMissing, kStall };
  Kind kind{};
  // Cluster time.
  Duration time{};
  CameraId camera = 0;
  BlockId first;
  BlockId last;
  GapCause cause{};
};

class TestCluster;

struct TestViewer final : ViewerClient::Listener {
  TestViewer(TestCluster& owner, TestHost& viewer_host) : cluster(owner), host(viewer_host) {}

  void subscribe(CameraId camera, SubscriptionOptions options = {});
  [[nodiscard]] ViewerClient& get_client() const { return static_cast<ViewerClient&>(*host.node); }
  [[nodiscard]] MonotonicTime get_time() const;
  [[nodiscard]] std::vector<ViewerRecord> get_records(ViewerRecord::Kind kind) const;
  // Checks order, uniqueness, the live deadline and the reporting of gaps against what the cameras captured.
  void check_promises() const;

  void handle_live_block(MonotonicTime now, const Block& block, Duration age) override;
  void handle_early_frame(MonotonicTime now, const EarlyFrame& frame, Duration age) override;
  void handle_recovered_block(MonotonicTime now, const Block& block, Duration age) override;
  void handle_missing_substream(MonotonicTime now, CameraId camera, BlockId first, BlockId last,
                                GapCause cause) override;
  void handle_idle_substream(MonotonicTime now, CameraId camera, BlockId first) override;
  void handle_priming_block(MonotonicTime now, const Block& block, Duration age) override;
  void handle_missing(MonotonicTime now, CameraId camera, BlockId first, BlockId last, GapCause cause) override;
  void handle_stall(MonotonicTime now, CameraId camera, BlockId first, GapCause cause) override;
  void handle_archive_page(MonotonicTime now, RequestId request, const ArchivePage& page) override;
  void handle_timeline(MonotonicTime now, RequestId request, const TimelineReply& reply,
                       const TimelineDates& dates) override;

  // Checks the bytes and the age of a block, or of its early frame `block.media`.
  void check_media(const Block& block, std::size_t offset, Duration age) const;
  std::vector<ViewerRecord>& get_stream_records(StreamKind stream) {
    return stream == StreamKind::kMain ? records : substream_records;
  }

  TestCluster& cluster;
  TestHost& host;
  std::map<CameraId, Duration> subscribe_times;
  std::vector<ViewerRecord> records;
  std::vector<ViewerRecord> substream_records;
  // Of both streams.
  std::map<std::pair<CameraId, BlockId>, int> early_frame_counts;
  std::set<std::pair<CameraId, BlockId>> recovered_blocks;
  std::map<RequestId, ArchivePage> pages;
  std::map<RequestId, TimelineReply> timelines;
};

class TestCluster final : private WallClock, private Observer {
 public:
  static constexpr CameraId kCameraCount = 32;
  static constexpr UtcTime kStartUtc{1'800'000'000s};

  // The last `viewer_gateway_count` gateways have no radio.
  explicit TestCluster(std::uint32_t gateway_count, std::uint32_t archive_count = 3, Duration wired_delay = {},
                       std::uint32_t viewer_gateway_count = 0);

  TestCamera& add_camera(CameraId camera, GatewayId gateway);
  // If `listener` is set, it gets the client's callbacks instead of the returned viewer.
  TestViewer& add_viewer(const std::vector<GatewayId>& gateways, ViewerClient::Listener* listener = nullptr);
  void run_for(Duration duration);

  void start_gateway(GatewayId gateway);
  void kill_gateway(GatewayId gateway);
  // For pausing and isolating.
  WiredEndpoint::Status& get_status(GatewayId gateway) { return gateways_[gateway]->endpoint->status; }

  TestHost& get_archive_host(std::uint32_t node) { return *std::next(hosts_.begin(), node); }
  WiredEndpoint& get_endpoint(GatewayId gateway) { return *gateways_[gateway]->endpoint; }
  std::multiset<NodeId>& get_partitioned_peers(GatewayId gateway) {
    return gateways_[gateway]->endpoint->partitioned_peers;
  }

  // A block of `camera` that ends now, with the next sequence number.
  Block capture_block(CameraId camera, StreamKind stream = StreamKind::kMain);
  // Frames `begin` to `end`, exclusive, of the three of `block`.
  void decode_frames(GatewayId gateway, const Block& block, int begin, int end);
  // The status that `camera` would send now.
  void send_status(GatewayId gateway, CameraId camera, std::optional<GapCause> pause_cause = {});
  void decode_block(GatewayId gateway, const Block& block);

  [[nodiscard]] Duration get_time() const { return time_; }
  [[nodiscard]] MonotonicTime get_time(GatewayId gateway) const { return gateways_[gateway]->clock_origin + time_; }
  Gateway& get_gateway(GatewayId gateway) { return static_cast<Gateway&>(*gateways_[gateway]->node); }
  FakeReceiver& get_receiver(GatewayId gateway) { return *receivers_[gateway]; }

  std::map<CameraId, TestCamera> cameras;
  std::vector<BlockId> released_blocks;
  // From Observer::on_saved().
  std::set<std::pair<CameraId, BlockId>> saved_blocks;
  // Of all nodes.
  std::vector<std::string> log_lines;
  // Applies to the gateways that start later.
  std::set<NodeId> retired_nodes;
  // Of every node's wall clock.
  Duration utc_step{};

 private:
  struct BlockInTransit {
    GatewayId gateway = 0;
    Block block;
    bool is_complete = true;
  };

  [[nodiscard]] UtcTime get_utc(MonotonicTime /*now*/) const override { return kStartUtc + time_ + utc_step; }
  void on_released(CameraId /*camera*/, BlockId block) override { released_blocks.push_back(block); }
  void on_saved(CameraId camera, BlockId block) override { saved_blocks.emplace(camera, block); }
  TestHost& add_host(NodeId id);
  NodeContext boot_host(TestHost& host);
  void run_cameras();
  [[nodiscard]] MonotonicTime get_capture_time(GatewayId gateway, const Block& block) const;

  std::uint32_t archive_count_;
  std::uint32_t radio_gateway_count_;
  Random random_{1};
  Duration time_{};
  WiredFabric fabric_;
  std::list<TestViewer> viewers_;
  std::list<TestHost> hosts_;
  std::vector<TestHost*> gateways_;
  std::vector<FakeReceiver*> receivers_;
  std::multimap<Duration, BlockInTransit> in_transit_;
};

double get_metric(const Node& node, std::string_view name);

}  // namespace ridgeline
