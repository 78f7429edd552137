#include "testbed/simulator/cluster.h"

namespace ridgeline {
namespace {

constexpr std::size_t kViewersPerTask = 4;

}  // namespace

Cluster::Cluster(const Scenario& scenario, const Topology& topology, const std::vector<HostSpec>& hosts,
                 const std::filesystem::path& output_directory, std::size_t thread_count)
    : medium_(topology, kMaxRadioBacklog + scenario.radio.hop_delay) {
  for (const HostSpec& spec : hosts) {
    SimulatedHost::Config config{spec.id, scenario.seed, output_directory, spec.make_node, spec.first_boot_time};
    if (has_radio(spec.id.role)) {
      config.medium = &medium_;
      config.site_index = topology.get_site_index(spec.id);
      config.radio_spec = make_radio_spec(scenario, topology, spec.id);
    }
    if (spec.id.role != Role::kRelay && spec.id.role != Role::kCamera) {
      config.wired = &fabric_.add_endpoint(spec.id);
      config.wired->status.read_rate = spec.wired_read_rate.value_or(config.wired->status.read_rate);
    }
    hosts_[spec.id] = std::make_unique<SimulatedHost>(std::move(config));
  }
  for (const Site& site : topology.sites) {
    site_ids_.push_back(site.id);
    site_hosts_.push_back(&get_host(site.id));
  }
  for (std::size_t region = 0; region < medium_.get_region_count(); ++region) {
    task_hosts_.emplace_back();
    for (const std::uint32_t site : medium_.get_sites(region)) task_hosts_.back().push_back(site_hosts_[site]);
  }
  std::size_t viewer_count = 0;
  for (const auto& [id, host] : hosts_) {
    if (has_radio(id.role)) continue;
    if (id.role == Role::kArchive || viewer_count++ % kViewersPerTask == 0) task_hosts_.emplace_back();
    task_hosts_.back().push_back(host.get());
  }
  pool_.emplace(thread_count, task_hosts_.size(), [this](std::size_t task) { run_task(task); });
}

void Cluster::run_step() {
  // After the caller's changes between two steps, so that a fault applies to the messages in flight.
  fabric_.exchange_messages(now_);
  now_ += kStep;
  pool_->run_round();
}

void Cluster::run_task(std::size_t task) {
  if (task < medium_.get_region_count()) {
    medium_.receive_frames(task, now_, [&](std::uint32_t sender, std::uint32_t receiver, ByteView frame) {
      site_hosts_[receiver]->receive_frame(now_, site_ids_[sender], frame);
    });
  }
  for (SimulatedHost* host : task_hosts_[task]) host->run_step(now_);
}

}  // namespace ridgeline
