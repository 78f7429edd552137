#include "peers/video_probe.h"

#include "testbed/model/node_configs.h"

namespace ridgeline {
namespace {

// Seven MPEG-TS packets, the usual payload of SRT and RIST.
constexpr std::size_t kPayloadBytes = 1316;
// A frame's last datagram overlaps the previous one if it would be shorter, so that its contents identify it.
constexpr std::size_t kMinPayloadBytes = 16;

std::size_t hash_datagram(ByteView datagram) {
  return std::hash<std::string_view>{}({reinterpret_cast<const char*>(datagram.data()), datagram.size()});
}

}  // namespace

VideoProbe::VideoProbe(const Scenario& scenario)
    : scenario_(scenario), source_(make_synthetic_source_config(scenario, build_topology(scenario), 0)) {}

void VideoProbe::add_frame(const CapturedFrame& captured) {
  const ByteView data = captured.frame.data.view();
  Frame& frame = frames_.emplace_back(captured.capture_time.time_since_epoch(), data.size());
  for (std::size_t offset = 0; offset < data.size(); offset += kPayloadBytes) {
    const std::size_t end = std::min(offset + kPayloadBytes, data.size());
    const ByteView payload = data.first(end).last(std::min(end, std::max(end - offset, kMinPayloadBytes)));
    const Bytes& datagram = unsent_datagrams_.emplace_back(payload.begin(), payload.end());
    frame_indexes_[hash_datagram(datagram)] = frames_.size() - 1;
    ++frame.missing_datagram_count;
  }
  next_send_time_ = std::max(next_send_time_, frame.capture_time);
}

std::optional<Bytes> VideoProbe::take_datagram(Duration time) {
  while (const std::optional<CapturedFrame> captured = source_.read_frame(MonotonicTime{time})) add_frame(*captured);
  if (unsent_datagrams_.empty() || time < next_send_time_) return std::nullopt;
  Bytes datagram = std::move(unsent_datagrams_.front());
  unsent_datagrams_.pop_front();
  next_send_time_ += std::chrono::floor<Duration>(compute_transmission_time(datagram.size(), scenario_.radio.rate));
  return datagram;
}

void VideoProbe::handle_datagram(Duration time, ByteView datagram) {
  const auto entry = frame_indexes_.extract(hash_datagram(datagram));
  if (!entry) return;
  Frame& frame = frames_[entry.mapped()];
  --frame.missing_datagram_count;
  frame.arrival_time = time;
}

nlohmann::json VideoProbe::make_report() const {
  nlohmann::json latencies_ms = nlohmann::json::array();
  std::size_t video_bytes = 0;
  for (const Frame& frame : frames_) {
    if (frame.capture_time < scenario_.warmup || frame.capture_time >= scenario_.get_interval_end()) continue;
    video_bytes += frame.size_bytes;
    latencies_ms.push_back(nullptr);
    if (frame.missing_datagram_count == 0)
      latencies_ms.back() = to_seconds(frame.arrival_time - frame.capture_time) * 1000;
  }
  return {{"video_bytes", video_bytes}, {"frame_latencies_ms", latencies_ms}};
}

}  // namespace ridgeline
