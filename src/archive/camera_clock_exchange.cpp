#include "archive/camera_clock_exchange.h"

namespace ridgeline::archive {
namespace {

// Omits the samples that `bound` cannot convert.
std::vector<CameraClockSample> convert_samples(const std::vector<CameraClockSample>& samples, const ClockBound& bound) {
  std::vector<CameraClockSample> converted;
  for (const CameraClockSample& sample : samples) {
    if (const std::optional<MonotonicTime> time = bound.compute_earliest_local_time(sample.local_time))
      converted.push_back({sample.camera, sample.boot_id, sample.camera_time, *time});
  }
  return converted;
}

}  // namespace

void CameraClockExchange::handle_pong(MonotonicTime now, ArchiveId node, const Pong& pong) {
  Peer& peer = peers_[node];
  peer.clock.add_sample(pong.ping_time, pong.send_time);
  ClockBound own_clock;
  own_clock.add_sample(pong.send_time, now);
  const CameraClockReport report{convert_samples(table_.list_changes(peer.sent_version), own_clock)};
  if (!report.samples.empty()) network_.send(to_node_id(node), encode_message(report));
}

void CameraClockExchange::handle_report(MonotonicTime now, ArchiveId node, const CameraClockReport& report) {
  for (const CameraClockSample& sample : convert_samples(report.samples, peers_[node].clock))
    table_.add_sample(now, sample);
}

}  // namespace ridgeline::archive
