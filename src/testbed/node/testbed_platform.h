#pragma once

#include <filesystem>

#include "runtime/platform.h"
#include "testbed/history/history_observer.h"
#include "testbed/model/congestion_recorder.h"
#include "testbed/node/cpu_affinity.h"
#include "testbed/node/emulated_radio.h"
#include "testbed/node/isolating_network.h"

namespace ridgeline {

// Beside a node's configuration file: its links, as serialize_radio_spec() writes them.
inline constexpr std::string_view kRadioSpecFileName = "emulated_links.bin";

// The Platform of a process that `up` started. It adds the radio emulator, the faults and the history, and publishes
// the node's metrics. It wraps at most one radio, one network and one node.
class TestbedPlatform final : public Platform, private Node {
 public:
  // Blocks until the run starts. Throws ConfigError if the process did not inherit a control block with that slot.
  TestbedPlatform(NodeId id, std::size_t slot_index, std::filesystem::path node_directory,
                  std::string_view recorder_name);

  [[nodiscard]] const TestbedClock& get_clock() const override { return clock_; }
  Observer& get_observer() override { return observer_ ? *observer_ : Platform::get_observer(); }
  std::unique_ptr<UdpRadioDevice> make_radio_device(UdpTransport& transport) override;
  WiredNetwork& wrap_network(WiredNetwork& network) override {
    return network_.emplace(network, slot_.wired_sent_bytes);
  }
  Node& wrap_node(Node& node) override;
  SourceConditions get_source_conditions() override { return slot_.get_faults().source; }

  [[nodiscard]] const ControlBlock& get_control_block() const { return control_; }
  // Requires a run that records a history.
  HistoryWriter& get_history_writer() { return history_writer_.value(); }

 private:
  void handle_frame(MonotonicTime now, MonotonicTime arrival_time, ByteView frame) override {
    node_->handle_frame(now, arrival_time, frame);
  }
  void handle_connected(MonotonicTime now, NodeId peer) override;
  void handle_disconnected(MonotonicTime now, NodeId peer) override;
  void handle_message(MonotonicTime now, NodeId peer, const Message& message) override;
  MonotonicTime poll(MonotonicTime now) override;
  [[nodiscard]] Duration get_route_cpu_delay() const override { return node_->get_route_cpu_delay(); }
  void visit_metrics(const MetricVisitor& visitor) const override;

  NodeId id_;
  std::filesystem::path node_directory_;
  ControlBlock control_;
  NodeSlot& slot_;
  TestbedClock clock_;
  std::optional<HistoryWriter> history_writer_;
  std::optional<HistoryObserver> observer_;
  std::optional<IsolatingNetwork> network_;
  EmulatedRadio* radio_ = nullptr;
  std::optional<CongestionRecorder> congestion_recorder_;
  Node* node_ = nullptr;
  MonotonicTime next_publication_time_;
  std::optional<CpuAffinity> affinity_;
};

}  // namespace ridgeline
