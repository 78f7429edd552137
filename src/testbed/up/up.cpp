#include "testbed/up/up.h"

#include <fmt/format.h>

#include <boost/asio/signal_set.hpp>

#include "runtime/directory_lock.h"
#include "testbed/model/capacity_limit.h"
#include "testbed/up/coordinator.h"
#include "testbed/up/member.h"

namespace ridgeline {
namespace {

constexpr Duration kPollInterval = 5ms;
// For the last message to the other hosts.
constexpr Duration kFlushDuration = 100ms;

// Receives the signals that ask the run to stop.
class InterruptListener {
 public:
  explicit InterruptListener(boost::asio::io_context& io_context) : signals_(io_context, SIGINT, SIGTERM, SIGHUP) {
    wait_for_signal();
  }
  bool take_interrupt() { return std::exchange(is_pending_, false); }

 private:
  void wait_for_signal() {
    signals_.async_wait([this](boost::system::error_code error, int /*signal_number*/) {
      is_pending_ = !error;
      if (!error) wait_for_signal();
    });
  }

  boost::asio::signal_set signals_;
  bool is_pending_ = false;
};

// Returns false if a signal stopped the run.
bool supervise_run(boost::asio::io_context& io_context, InterruptListener& interrupts, Supervisor& supervisor) try {
  while (supervisor.poll()) {
    io_context.run_for(kPollInterval);
    if (!interrupts.take_interrupt() || supervisor.handle_interrupt()) continue;
    supervisor.announce_failure("interrupted");
    io_context.run_for(kFlushDuration);
    return false;
  }
  io_context.run_for(kFlushDuration);
  return true;
} catch (const std::exception& error) {
  supervisor.announce_failure(error.what());
  io_context.run_for(kFlushDuration);
  throw;
}

void warn_about_hosts(const RunPlan& plan, const nlohmann::ordered_json& hosts) {
  for (std::size_t index = 0; index < hosts.size(); ++index) {
    const std::string name = hosts.size() == 1 ? "this host" : fmt::format("host {}", index);
    if (hosts[index]["overload"].is_string()) {
      plan.report_warning(fmt::format("{} was overloaded: {}. The results reflect the host, not the radio links.", name,
                                      hosts[index]["overload"].get<std::string>()));
    }
    if (!hosts[index]["has_history"].get<bool>()) {
      plan.report_warning(name + " was lost at the end, so the history lacks what its nodes recorded");
    }
  }
}

}  // namespace

UpResult run_scenario(const Scenario& scenario, const UpOptions& options) {
  const RunPlan plan(scenario, options);
  const FileDescriptor output_lock = lock_directory(plan.options.output_directory);
  const std::filesystem::path endpoints_path = plan.options.output_directory / "endpoints.json";
  std::filesystem::remove(endpoints_path);

  std::optional<ReportInputs> inputs;
  {
    boost::asio::io_context io_context{1};
    InterruptListener interrupts(io_context);
    std::unique_ptr<Supervisor> supervisor;
    if (options.host_index == 0) {
      supervisor = std::make_unique<Coordinator>(io_context, plan);
    } else {
      supervisor = std::make_unique<Member>(io_context, plan);
    }
    if (!supervise_run(io_context, interrupts, *supervisor)) return {.is_interrupted = true};
    inputs = supervisor->make_report_inputs();
  }
  if (!inputs) return {};
  warn_about_hosts(plan, inputs->extra_fields["hosts"]);
  inputs->capacity_limit_mbit_s =
      find_reported_capacity_limit(plan.scenario, plan.topology, options.is_capacity_limit_requested);
  return {.report = write_report(plan.options.output_directory, *inputs)};
}

}  // namespace ridgeline
