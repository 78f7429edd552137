#include "testbed/model/congestion_recorder.h"

namespace ridgeline {
namespace {

// Below this, a radio has room for as much traffic again.
constexpr double kMinBusyRatio = 0.5;

}  // namespace

CongestionRecorder::CongestionRecorder(NodeId id, RadioEmulator& emulator, Duration now)
    : id_(id), emulator_(emulator), sample_time_(now) {
  for (const RadioAirtime& radio : emulator.get_airtime()) busy_seconds_.push_back(radio.sum_seconds());
}

void CongestionRecorder::take_sample(Duration now, HistoryWriter& writer) {
  if (now < sample_time_ + kSampleInterval) return;
  const Duration start_time = std::exchange(sample_time_, now);
  for (std::size_t radio = 0; radio < busy_seconds_.size(); ++radio) {
    const double earlier_seconds = std::exchange(busy_seconds_[radio], emulator_.get_airtime()[radio].sum_seconds());
    const double busy_ratio = (busy_seconds_[radio] - earlier_seconds) / to_seconds(now - start_time);
    const std::vector<CameraId> cameras = emulator_.take_carried_cameras(radio);
    if (busy_ratio < kMinBusyRatio || cameras.empty()) continue;
    writer.write_congested(now, start_time, id_, radio, busy_ratio, cameras);
  }
}

}  // namespace ridgeline
