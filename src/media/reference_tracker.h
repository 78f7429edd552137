#pragma once

#include <memory>
#include <optional>

#include "media/nal_unit.h"

namespace ridgeline {

// What a picture's slice header says about the pictures before it.
struct ReferenceStatus {
  bool has_missing_reference = false;
  // H.264's frame_num has a gap, which the sequence parameter set allows.
  bool has_allowed_gap = false;
  // An H.264 picture that restarts the order counts without being an IDR.
  bool resets_order_count = false;
  // The period of H.264's frame_num, or 0.
  std::int64_t frame_number_period = 0;
  // The period of the order count in the slice header, or 0 if it has none.
  std::int64_t order_count_period = 0;
};

// Follows a stream's reference pictures through its slice headers, without decoding.
class ReferenceTracker {
 public:
  virtual ~ReferenceTracker() = default;

  // Takes every undamaged frame in decode order. Empty if it has no picture, or its parameter sets or its slice header
  // are absent or malformed.
  std::optional<ReferenceStatus> add_frame(const std::vector<ByteView>& nal_units);
  [[nodiscard]] Codec get_codec() const { return codec_; }

 protected:
  explicit ReferenceTracker(Codec codec) : codec_(codec) {}

 private:
  // Each `reader` is at the start of the NAL unit header.
  virtual void add_sequence_parameter_set(BitReader reader) = 0;
  virtual void add_picture_parameter_set(BitReader reader) = 0;
  virtual std::optional<ReferenceStatus> add_picture(BitReader reader) = 0;

  Codec codec_;
};

std::unique_ptr<ReferenceTracker> make_h264_reference_tracker();
std::unique_ptr<ReferenceTracker> make_h265_reference_tracker();

}  // namespace ridgeline
