#pragma once

#include "testbed/up/host_agent.h"
#include "testbed/up/host_channel.h"
#include "testbed/up/run_ending.h"
#include "testbed/up/supervisor.h"

namespace ridgeline {

// The supervisor of host 0. It keeps the run's time, resolves the faults, and gathers every host's history and metrics.
class Coordinator final : public Supervisor, private HostChannel::Listener {
 public:
  // The arguments must outlive the coordinator.
  Coordinator(boost::asio::io_context& io_context, const RunPlan& plan);

  bool poll() override;
  bool handle_interrupt() override;
  void announce_failure(const std::string& message) override;
  [[nodiscard]] std::optional<ReportInputs> make_report_inputs() const override;

 private:
  struct Host {
    HostStatus status;
    // On the steady clock.
    Duration last_status_time{};
    std::size_t sent_fault_count = 0;
    // The largest while the host's nodes ran.
    Duration clock_uncertainty{};
    bool has_run = false;
    bool is_lost = false;
    // The counters of the host's earlier boots.
    RoleMetrics earlier_totals;
    HostMeasurement earlier_measurement;
  };

  void handle_connected(std::size_t host_index) override { hosts_[host_index].sent_fault_count = 0; }
  void handle_status(std::size_t host_index, HostStatus&& status) override;
  void handle_history_part(const std::string& file_name, std::uint64_t offset, ByteView bytes) override;

  [[nodiscard]] Duration get_time() const { return read_steady_clock() - orders_.start_time; }
  // Whether `condition` holds on every host that is not lost.
  [[nodiscard]] bool holds_on_hosts(bool HostStatus::*condition) const;
  [[nodiscard]] double count_saved_blocks() const;
  [[nodiscard]] bool is_any_member_awaited() const;
  [[nodiscard]] bool is_phase_over();
  void enter_next_phase();
  void apply_due_faults();
  void detect_lost_hosts();
  void report_progress();
  void send_orders(std::size_t host_index);
  void broadcast_orders();

  const RunPlan& plan_;
  FaultSchedule schedule_;
  // Without the faults.
  RunOrders orders_;
  std::vector<FaultOrder> fault_orders_;
  HostAgent agent_;
  HistoryWriter writer_;
  FaultRecorder recorder_;
  std::vector<Host> hosts_;
  std::optional<HostChannel> channel_;
  Duration interval_end_;
  SettlingDetector settling_;
  Duration read_back_start_{};
  // On the steady clock.
  Duration phase_start_time_ = read_steady_clock();
  Duration next_progress_time_{};
  bool is_ready_ = false;
};

}  // namespace ridgeline
