#include "steering/pose_sei.h"

#include <fmt/format.h>

#include <algorithm>

#include "media/nal_unit.h"

namespace ridgeline {
namespace {

constexpr std::uint8_t kH264SeiHeader = 6;
constexpr std::uint8_t kH265PrefixSeiHeader = 39 << 1;
constexpr std::uint8_t kUserDataUnregistered = 5;
constexpr std::uint8_t kTrailingBits = 0x80;
// Its last character is the format's version.
constexpr std::string_view kUuid = "ridgeline-pose-1";

// The payload is text, so it needs no emulation prevention, and is shorter than 255 bytes.
Bytes make_sei_unit(Codec codec, ByteView slice, const std::optional<Pose>& pose) {
  std::string payload(kUuid);
  payload += pose ? fmt::format(R"({{"bearing_deg":{:.2f},"tilt_deg":{:.2f},"field_of_view_deg":{:.2f},"moving":{}}})",
                                pose->bearing_deg, pose->tilt_deg, pose->field_of_view_deg, pose->is_moving)
                  : "null";
  // An H.265 header's second byte has the temporal ID, which must be that of the picture.
  Bytes unit = codec == Codec::kH264 ? Bytes{kH264SeiHeader} : Bytes{kH265PrefixSeiHeader, slice[1]};
  unit.push_back(kUserDataUnregistered);
  unit.push_back(static_cast<std::uint8_t>(payload.size()));
  std::ranges::copy(payload, std::back_inserter(unit));
  unit.push_back(kTrailingBits);
  return unit;
}

// Returns false if `frame` has no slice, or no room.
bool insert_pose(const std::optional<Pose>& pose, VideoFrame& frame) {
  if (frame.codec == Codec::kSynthetic) return false;
  Bytes data;
  bool is_inserted = false;
  for (const ByteView unit : split_annex_b(frame.data.view())) {
    if (unit.size() > 1 && is_slice(classify_nal_unit(frame.codec, unit)) && !std::exchange(is_inserted, true)) {
      append_nal_unit(make_sei_unit(frame.codec, unit, pose), data);
    }
    append_nal_unit(unit, data);
  }
  if (!is_inserted || data.size() > kMaxVideoFrameBytes) return false;
  frame.data = SharedBytes(std::move(data));
  return true;
}

class PoseSeiSource final : public VideoSource {
 public:
  PoseSeiSource(std::unique_ptr<VideoSource> source, PoseLookup find_pose)
      : source_(std::move(source)), find_pose_(std::move(find_pose)) {}

  std::optional<CapturedFrame> read_frame(MonotonicTime now) override {
    std::optional<CapturedFrame> captured = source_->read_frame(now);
    if (!captured) return captured;
    const std::optional<Pose> pose = find_pose_(captured->capture_time);
    if ((captured->frame.is_keyframe || pose != written_pose_) && insert_pose(pose, captured->frame)) {
      written_pose_ = pose;
    }
    return captured;
  }
  [[nodiscard]] MonotonicTime get_next_read_time(MonotonicTime now) const override {
    return source_->get_next_read_time(now);
  }
  [[nodiscard]] GapCause get_pause_cause() const override { return source_->get_pause_cause(); }
  void set_power(SourcePower power) override { source_->set_power(power); }

 private:
  std::unique_ptr<VideoSource> source_;
  PoseLookup find_pose_;
  std::optional<Pose> written_pose_;
};

}  // namespace

std::unique_ptr<VideoSource> add_pose_sei(std::unique_ptr<VideoSource> source, PoseLookup find_pose) {
  return std::make_unique<PoseSeiSource>(std::move(source), std::move(find_pose));
}

std::string find_pose_text(const VideoFrame& frame) {
  // The payload's type and size precede it.
  const std::size_t payload_offset = get_nal_header_size(frame.codec) + 2;
  const std::uint8_t header = frame.codec == Codec::kH264 ? kH264SeiHeader : kH265PrefixSeiHeader;
  for (const ByteView unit : split_annex_b(frame.data.view())) {
    if (unit.size() <= payload_offset || unit[0] != header) continue;
    const std::string payload(unit.begin() + std::ptrdiff_t(payload_offset), unit.end() - 1);
    if (payload.starts_with(kUuid)) return payload.substr(kUuid.size());
  }
  return "";
}

}  // namespace ridgeline
