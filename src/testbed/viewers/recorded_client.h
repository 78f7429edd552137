#pragma once

#include "client/viewer_client.h"
#include "testbed/viewers/viewers.h"

namespace ridgeline {

// Implements `Interface`, a Node, with a ViewerClient whose live events go to the history under `viewer`.
template <typename Interface>
class RecordedClient : public Interface, protected ViewerClient::Listener {
 public:
  void handle_connected(MonotonicTime now, NodeId peer) override { client_.handle_connected(now, peer); }
  void handle_disconnected(MonotonicTime now, NodeId peer) override { client_.handle_disconnected(now, peer); }
  void handle_message(MonotonicTime now, NodeId peer, const Message& message) override {
    client_.handle_message(now, peer, message);
  }
  MonotonicTime poll(MonotonicTime now) override { return client_.poll(now); }
  void visit_metrics(const MetricVisitor& visitor) const override { client_.visit_metrics(visitor); }

 protected:
  RecordedClient(const NodeContext& context, ViewerId viewer, GatewayId first_gateway, std::uint32_t gateway_count,
                 HistoryWriter& writer, const HistoryClock& clock)
      : viewer_(viewer),
        writer_(writer),
        clock_(clock),
        client_(context, make_config(first_gateway, gateway_count), *this) {}

  void subscribe(MonotonicTime now, CameraId camera, SubscriptionOptions options = {}) {
    writer_.write_subscribed(clock_.get_testbed_time(), viewer_, camera);
    client_.subscribe(now, camera, options);
  }
  void unsubscribe(MonotonicTime now, CameraId camera) {
    writer_.write_unsubscribed(clock_.get_testbed_time(), viewer_, camera);
    client_.unsubscribe(now, camera);
  }
  void record_read_back(const Block& block) { writer_.write_read_back(clock_.get_testbed_time(), block); }
  ViewerClient& get_client() { return client_; }

 private:
  static ViewerClientConfig make_config(GatewayId first_gateway, std::uint32_t gateway_count) {
    RIDGELINE_CHECK(gateway_count > 0);
    ViewerClientConfig config;
    for (std::uint32_t offset = 0; offset < gateway_count; ++offset) {
      config.gateways.push_back((first_gateway + offset) % gateway_count);
    }
    return config;
  }

  void handle_live_block(MonotonicTime /*now*/, const Block& block, Duration /*age*/) override {
    writer_.write_delivered(clock_.get_testbed_time(), viewer_, block);
  }
  void handle_priming_block(MonotonicTime /*now*/, const Block& block, Duration /*age*/) override {
    writer_.write_primed(clock_.get_testbed_time(), viewer_, block);
  }
  void handle_missing(MonotonicTime /*now*/, CameraId camera, BlockId first, BlockId last, GapCause cause) override {
    writer_.write_missing(clock_.get_testbed_time(), viewer_, camera, first, last, cause);
  }
  void handle_stall(MonotonicTime /*now*/, CameraId camera, BlockId first, GapCause cause) override {
    writer_.write_missing(clock_.get_testbed_time(), viewer_, camera, first, std::nullopt, cause);
  }

  ViewerId viewer_;
  HistoryWriter& writer_;
  const HistoryClock& clock_;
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
