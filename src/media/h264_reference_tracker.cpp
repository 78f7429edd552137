// H.264 numbers its reference pictures consecutively, so a gap in frame_num shows a missing one (7.4.3).

#include "media/h264_header_parser.h"
#include "media/reference_tracker.h"

namespace ridgeline {
namespace {

class H264ReferenceTracker final : public ReferenceTracker {
 public:
  H264ReferenceTracker() : ReferenceTracker(Codec::kH264) {}

 private:
  void add_sequence_parameter_set(BitReader reader) override { parser_.add_sequence_parameter_set(reader); }
  void add_picture_parameter_set(BitReader reader) override { parser_.add_picture_parameter_set(reader); }

  std::optional<ReferenceStatus> add_picture(BitReader reader) override {
    const std::optional<H264SliceHeader> header = parser_.parse_slice_header(reader);
    if (!header) return std::nullopt;
    const std::int64_t frame_number = header->frame_number.value;
    const std::int64_t period = header->frame_number.get_period();
    ReferenceStatus status{
        .resets_order_count = header->resets_counters,
        .frame_number_period = period,
        .order_count_period = header->order_count.bit_count > 0 ? header->order_count.get_period() : 0};
    if (!header->is_idr && reference_number_) {
      const bool is_next = frame_number == (*reference_number_ + 1) % period;
      // Decoders accept a stream whose frame_num never changes.
      const bool has_gap = !is_next && (frame_number != *reference_number_ || has_increased_);
      (header->allows_gaps ? status.has_allowed_gap : status.has_missing_reference) = has_gap;
      has_increased_ |= is_next;
      if (has_gap) reference_number_ = (frame_number + period - 1) % period;
    }
    if (header->is_reference) reference_number_ = header->resets_counters ? 0 : frame_number;
    return status;
  }

  H264HeaderParser parser_;
  // PrevRefFrameNum.
  std::optional<std::int64_t> reference_number_;
  bool has_increased_ = false;
};

}  // namespace

std::unique_ptr<ReferenceTracker> make_h264_reference_tracker() { return std::make_unique<H264ReferenceTracker>(); }

}  // namespace ridgeline
