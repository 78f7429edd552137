#pragma once

#include "client/viewer_client.h"
#include "testbed/viewers/viewer_recorder.h"
#include "testbed/viewers/viewers.h"

namespace ridgeline {

// Covers footage that a stepped wall clock has labeled.
inline constexpr UtcTime kEndOfFootage{std::chrono::sys_days{std::chrono::year{9999} / 1 / 1}};

// Implements `Interface`, a Node, with a ViewerClient whose live events go to the history under `viewer`.
template <typename Interface>
class RecordedClient : public Interface, protected ViewerClient::Listener {
 public:
  void handle_connected(MonotonicTime now, NodeId peer) override { client_.handle_connected(now, peer); }
  void handle_disconnected(MonotonicTime now, NodeId peer) override { client_.handle_disconnected(now, peer); }
  void handle_message(MonotonicTime now, NodeId peer, const Message& message) override {
    client_.handle_message(now, peer, message);
  }
  MonotonicTime poll(MonotonicTime now) override {
    recorder_.flush_stalled_frames();
    return client_.poll(now);
  }
  void visit_metrics(const MetricVisitor& visitor) const override { client_.visit_metrics(visitor); }

 protected:
  RecordedClient(const NodeContext& context, ViewerId viewer, GatewayId first_gateway, std::uint32_t gateway_count,
                 GatewayId gateway_offset, HistoryWriter& writer, const HistoryClock& clock)
      : recorder_(viewer, context.boot_id, writer, clock),
        client_(context, make_config(first_gateway, gateway_count, gateway_offset), *this) {}

  // Adds recovered blocks and the substream to `options`.
  void subscribe(MonotonicTime now, CameraId camera, SubscriptionOptions options) {
    options.has_recovered_blocks = options.has_substream = true;
    recorder_.record_subscribed(camera, options.has_early_frames);
    client_.subscribe(now, camera, options);
  }
  void unsubscribe(MonotonicTime now, CameraId camera) {
    recorder_.record_unsubscribed(camera);
    client_.unsubscribe(now, camera);
  }
  void record_read_back(const Block& block) { recorder_.record_read_back(block); }
  ViewerClient& get_client() { return client_; }

 private:
  static ViewerClientConfig make_config(GatewayId first_gateway, std::uint32_t gateway_count,
                                        GatewayId gateway_offset) {
    RIDGELINE_CHECK(gateway_count > 0);
    ViewerClientConfig config;
    for (std::uint32_t offset = 0; offset < gateway_count; ++offset) {
      config.gateways.push_back(gateway_offset + (first_gateway + offset) % gateway_count);
    }
    return config;
  }

  void handle_early_frame(MonotonicTime now, const EarlyFrame& frame, Duration age) override {
    recorder_.record_early_frame(now, frame, age);
  }
  void handle_live_block(MonotonicTime now, const Block& block, Duration age) override {
    recorder_.record_delivered(now, block, age);
  }
  void handle_recovered_block(MonotonicTime /*now*/, const Block& block, Duration /*age*/) override {
    recorder_.record_recovered(block);
  }
  void handle_priming_block(MonotonicTime /*now*/, const Block& block, Duration /*age*/) override {
    recorder_.record_primed(block);
  }
  void handle_missing(MonotonicTime /*now*/, CameraId camera, BlockId first, BlockId last, GapCause cause) override {
    record_missing(camera, StreamKind::kMain, first, last, cause);
  }
  void handle_missing_substream(MonotonicTime /*now*/, CameraId camera, BlockId first, BlockId last,
                                GapCause cause) override {
    record_missing(camera, StreamKind::kSubstream, first, last, cause);
  }
  void handle_idle_substream(MonotonicTime /*now*/, CameraId camera, BlockId first) override {
    record_missing(camera, StreamKind::kSubstream, first, std::nullopt, GapCause::kCameraSilent);
  }
  void handle_stall(MonotonicTime /*now*/, CameraId camera, BlockId first, GapCause cause) override {
    record_missing(camera, StreamKind::kMain, first, std::nullopt, cause);
  }

  void record_missing(CameraId camera, StreamKind stream, BlockId first, std::optional<BlockId> last, GapCause cause) {
    recorder_.record_missing(camera, stream, first, last, cause, client_.find_serving_gateway(camera));
  }

  ViewerRecorder recorder_;
  ViewerClient client_;
};

inline std::vector<CameraId> list_cameras(const RecorderConfig& config) {
  RIDGELINE_CHECK(config.part_index < config.part_count);
  std::vector<CameraId> cameras;
  for (CameraId camera = config.part_index; camera < config.camera_count; camera += config.part_count) {
    cameras.push_back(camera);
  }
  return cameras;
}

}  // namespace ridgeline
