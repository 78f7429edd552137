#include "testbed/simulator/simulated_host.h"

#include <fmt/format.h>

#include "testbed/model/run_outputs.h"
#include "testbed/model/seeds.h"

namespace ridgeline {
namespace {

constexpr std::size_t kMaxBufferedFrameCount = 2048;
constexpr std::uint64_t kMaxOperationsBeforePowerLoss = 6;
// A relay is larger, but the fields that every frame touches come first.
constexpr std::size_t kNodePrefetchBytes = 1536;

}  // namespace

SimulatedHost::SimulatedHost(Config config)
    : wake_time_(config.first_boot_time),
      wired_(config.wired),
      medium_(config.medium),
      id_(config.id),
      config_(std::move(config)),
      random_(derive_seed(derive_seed(config_.seed, SeedStream::kBoots), config_.id)),
      file_system_(derive_seed(derive_seed(config_.seed, SeedStream::kDisks), config_.id)),
      history_(config_.output_directory, make_recorder_name(config_.id), HistoryMode::kBuffered),
      observer_(config_.id, history_, *this) {}

// An exception that would end a node's process ends the simulation, since no scenario should cause one.
template <typename Call>
void SimulatedHost::guard_call(Duration now, Call call) {
  now_ = now;
  try {
    call();
  } catch (const PowerLossInterrupt&) {
    has_lost_power_ = true;
    apply_faults();
  } catch (const ConfigError&) {
    throw;
  } catch (const std::exception& error) {
    throw std::runtime_error(
        fmt::format("{} failed at {} s: {}", to_string(config_.id), to_seconds(now), error.what()));
  }
}

void SimulatedHost::receive_frame(Duration now, NodeId sender, ByteView frame) {
  if (!node_ || faults_.blocks_frame(sender, id_)) return;
  if (is_suspended_ || !buffered_frames_.empty()) {
    if (buffered_frames_.size() < kMaxBufferedFrameCount) buffered_frames_.emplace_back(frame.begin(), frame.end());
    return;
  }
  wake_time_ = now;
  guard_call(now, [&] { node_->handle_frame(clock_->to_monotonic(now), clock_->to_monotonic(now), frame); });
}

void SimulatedHost::run_node(Duration now) {
  if (is_suspended_) return;
  guard_call(now, [&] {
    if (!node_) boot_node();
    const MonotonicTime node_time = clock_->to_monotonic(now);
    for (const Bytes& frame : std::exchange(buffered_frames_, {})) node_->handle_frame(node_time, node_time, frame);
    if (wired_ != nullptr) wired_->dispatch_events(*node_, node_time);
    wake_time_ = clock_->to_testbed(node_->poll(node_time));
  });
}

void SimulatedHost::boot_node() {
  const BootId boot_id{random_()};
  clock_.emplace(boot_id, kSimulationStartUtc);
  if (medium_ != nullptr) radio_.emplace(config_.radio_spec, boot_id, *clock_, static_cast<Sink&>(*this));
  apply_faults();
  node_ = config_.make_node(*this, {.id = config_.id,
                                    .boot_id = boot_id,
                                    .boot_time = clock_->to_monotonic(now_),
                                    .radio = radio_ ? &*radio_ : nullptr,
                                    .network = wired_,
                                    .file_system = &file_system_,
                                    .wall_clock = &*clock_,
                                    .observer = &observer_});
}

void SimulatedHost::kill_node() {
  MetricMap metrics;
  add_metrics(metrics);
  std::erase_if(metrics, [](const auto& metric) { return !is_counter(metric.first); });
  earlier_boot_counters_ = std::move(metrics);
  node_.reset();
  radio_.reset();
  clock_.reset();
  buffered_frames_.clear();
  if (wired_ != nullptr) wired_->reset();
  if (medium_ != nullptr) medium_->cancel_frames(id_);
  wake_time_ = 0us;
}

void SimulatedHost::set_faults(const NodeFaults& faults) {
  if (faults.is_radio_isolated && medium_ != nullptr) medium_->cancel_frames(id_);
  faults_ = faults;
  if (faults.is_down && !is_losing_power_) kill_node();
  if (!buffered_frames_.empty()) wake_time_ = 0us;
  apply_faults();
}

void SimulatedHost::apply_faults() {
  is_suspended_ = faults_.is_paused || has_lost_power_ || (faults_.is_down && !is_losing_power_);
  file_system_.set_full(faults_.is_disk_full);
  file_system_.set_sync_failing(faults_.is_fsync_failing);
  if (clock_) clock_->set_wall_clock_offset(faults_.clock_offset);
  if (radio_) radio_->set_rate_factor(faults_.rate_factor);
  if (wired_ == nullptr) return;
  wired_->status.is_running = clock_ && !is_suspended_;
  wired_->status.is_isolated = faults_.is_wired_isolated;
}

void SimulatedHost::set_partitioned(NodeId peer, bool is_partitioned) {
  if (is_partitioned) {
    wired_->partitioned_peers.insert(peer);
  } else {
    wired_->partitioned_peers.extract(peer);
  }
}

void SimulatedHost::begin_power_loss() {
  has_lost_power_ = has_lost_power_ || !node_;
  is_losing_power_ = true;
  file_system_.arm_power_loss(random_.draw_index(kMaxOperationsBeforePowerLoss));
}

void SimulatedHost::finish_power_loss() {
  if (!is_losing_power_) return;
  kill_node();
  file_system_.lose_power();
  is_losing_power_ = has_lost_power_ = false;
  apply_faults();
}

void SimulatedHost::call_node(Duration now, const std::function<void(Node&, MonotonicTime)>& action) {
  if (!node_) return;
  guard_call(now, [&] { action(*node_, clock_->to_monotonic(now)); });
  wake_time_ = now;
}

void SimulatedHost::deliver_frame(std::size_t link_index, Duration arrival_time, ByteView frame) {
  const NodeId receiver = radio_->get_neighbor(link_index);
  if (!faults_.blocks_frame(id_, receiver)) medium_->send_frame(now_, id_, receiver, arrival_time, frame);
}

void SimulatedHost::prefetch_node() const {
  if (!node_ || !radio_) return;
  prefetch_bytes(node_.get(), kNodePrefetchBytes);
  radio_->prefetch_links();
}

void SimulatedHost::add_metrics(MetricMap& metrics) const {
  const MetricVisitor add_metric = [&](std::string_view name, double value) { metrics[std::string(name)] += value; };
  for (const auto& [name, value] : earlier_boot_counters_) add_metric(name, value);
  if (node_) node_->visit_metrics(add_metric);
  if (radio_) visit_radio_counters(radio_->get_counters(), add_metric);
}

double SimulatedHost::get_metric(std::string_view name) const {
  double result = 0;
  if (node_) node_->visit_metrics([&](std::string_view key, double value) { result += key == name ? value : 0; });
  return result;
}

}  // namespace ridgeline
