#pragma once

#include "testbed/up/host_agent.h"
#include "testbed/up/host_channel.h"
#include "testbed/up/supervisor.h"

namespace ridgeline {

// The supervisor of every host but host 0. It follows the coordinator's orders, carries on through a partition, and
// after a restart rejoins the same run on its old data.
class Member final : public Supervisor, private HostChannel::Listener {
 public:
  // The arguments must outlive the member.
  Member(boost::asio::io_context& io_context, const RunPlan& plan);

  bool poll() override;
  void announce_failure(const std::string& message) override;

 private:
  // Sends this host's history files to the coordinator.
  struct Upload {
    std::vector<std::filesystem::path> remaining_files;
    std::uint64_t offset = 0;
  };

  void handle_connected(std::size_t /*host_index*/) override { upload_.reset(); }
  void handle_orders(const RunOrders& orders) override;
  void handle_clock_sample(const ClockSample& sample) override;

  void join_run();
  void follow_orders();
  void continue_upload();
  [[nodiscard]] Duration get_clock_uncertainty() const;
  [[nodiscard]] HostStatus make_status() const;

  const RunPlan& plan_;
  BootId boot_id_ = draw_boot_id();
  HostChannel channel_;
  // With the faults that have not been applied.
  std::optional<RunOrders> orders_;
  std::size_t received_fault_count_ = 0;
  std::optional<HostAgent> agent_;
  std::size_t clock_sample_count_ = 0;
  // The most precise sample, given the drift since then, and its time on the steady clock.
  ClockSample clock_;
  Duration clock_sample_time_ = read_steady_clock();
  std::optional<Upload> upload_;
  // On the steady clock.
  Duration last_orders_time_ = read_steady_clock();
  Duration next_message_time_{};
  bool is_status_next_ = true;
  bool has_failed_ = false;
};

}  // namespace ridgeline
