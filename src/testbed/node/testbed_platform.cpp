#include "testbed/node/testbed_platform.h"

#include <fmt/format.h>
#include <sys/resource.h>

#include <thread>

#include "runtime/text_file.h"

namespace ridgeline {
namespace {

// A node publishes when it is awake anyway, so its metrics can be older than this while it is idle.
constexpr Duration kPublicationInterval = 100ms;
// A deployed gateway has a machine to itself. Here its radio thread needs most of a core, which a fair share among
// thousands of runnable relays and cameras does not give it (journal/mesh.md).
constexpr int kFieldNodeNiceIncrement = 12;

NodeSlot& join_run(const ControlBlock& control, std::size_t slot_index) {
  if (slot_index >= control.get_slots().size()) {
    throw ConfigError(
        fmt::format("the test bed slot must be below {}, got {}", control.get_slots().size(), slot_index));
  }
  NodeSlot& slot = control.get_slots()[slot_index];
  slot.state = NodeSlot::State::kWaitingForStart;
  control.wait_for_start();
  std::this_thread::sleep_for(slot.first_boot_time - control.get_host_time());
  return slot;
}

}  // namespace

TestbedPlatform::TestbedPlatform(NodeId id, std::size_t slot_index, std::filesystem::path node_directory,
                                 std::string_view recorder_name)
    : id_(id),
      node_directory_(std::move(node_directory)),
      control_(FileDescriptor(kControlBlockDescriptor)),
      slot_(join_run(control_, slot_index)),
      clock_(control_, slot_, get_boot_id()) {
  if (id.role == Role::kRelay || id.role == Role::kCamera) {
    check_system_call(::setpriority(PRIO_PROCESS, 0, ::getpriority(PRIO_PROCESS, 0) + kFieldNodeNiceIncrement),
                      "setpriority");
  }
  const std::string_view output_directory = control_.get_header().output_directory.data();
  if (output_directory.empty()) return;
  history_writer_.emplace(output_directory, recorder_name, HistoryMode::kUnbuffered);
  observer_.emplace(id, *history_writer_, clock_);
}

std::unique_ptr<UdpRadioDevice> TestbedPlatform::make_radio_device(UdpTransport& transport) {
  const std::filesystem::path path = node_directory_ / kRadioSpecFileName;
  const std::string bytes = read_text_file(path);
  std::optional<RadioSpec> spec = parse_radio_spec(Bytes(bytes.begin(), bytes.end()));
  if (!spec) throw ConfigError(path.string() + ": malformed link specification");
  auto radio = std::make_unique<EmulatedRadio>(transport, id_, *std::move(spec), get_boot_id(), clock_, slot_);
  radio_ = radio.get();
  radio_->get_emulator().count_airtime_in(slot_.airtime);
  // A gateway sends no video, and its radio belongs to another thread.
  if (history_writer_ && id_.role != Role::kGateway) {
    congestion_recorder_.emplace(id_, radio_->get_emulator(), clock_.get_testbed_time());
  }
  if (slot_.sector_offset) affinity_.emplace(*slot_.sector_offset);
  return radio;
}

Node& TestbedPlatform::wrap_node(Node& node) {
  node_ = &node;
  if (network_) network_->set_isolated(clock_.get_now(), slot_.get_faults().is_wired_isolated, node);
  slot_.state = NodeSlot::State::kRunning;
  return *this;
}

void TestbedPlatform::handle_connected(MonotonicTime now, NodeId peer) {
  if (!network_ || network_->admit_connected(peer)) node_->handle_connected(now, peer);
}

void TestbedPlatform::handle_disconnected(MonotonicTime now, NodeId peer) {
  if (!network_ || network_->admit_disconnected(peer)) node_->handle_disconnected(now, peer);
}

void TestbedPlatform::handle_message(MonotonicTime now, NodeId peer, const Message& message) {
  if (!network_ || network_->admit_message(peer)) node_->handle_message(now, peer, message);
}

MonotonicTime TestbedPlatform::poll(MonotonicTime now) {
  if (network_) network_->set_isolated(now, slot_.get_faults().is_wired_isolated, *node_);
  const MonotonicTime deadline = node_->poll(now);
  if (affinity_) affinity_->update(now, radio_->take_max_frame_delay());
  if (now >= next_publication_time_) {
    next_publication_time_ = now + kPublicationInterval;
    visit_metrics([this](std::string_view name, double value) { slot_.metrics.add_metric(name, value); });
    slot_.metrics.publish_metrics();
    if (congestion_recorder_) congestion_recorder_->take_sample(clock_.get_testbed_time(), *history_writer_);
  }
  // An idle wired node must still notice that its isolation has ended.
  return network_ ? std::min(deadline, next_publication_time_) : deadline;
}

void TestbedPlatform::visit_metrics(const MetricVisitor& visitor) const {
  // A gateway's radio belongs to another thread, and the node reports its metrics.
  if (radio_ != nullptr && id_.role != Role::kGateway) radio_->visit_metrics(visitor);
  node_->visit_metrics(visitor);
}

}  // namespace ridgeline
