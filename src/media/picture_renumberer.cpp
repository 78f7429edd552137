#include "media/picture_renumberer.h"

#include <algorithm>

#include "media/aspect_ratio_variant.h"
#include "media/nal_unit.h"

namespace ridgeline {
namespace {

using Counter = H264SliceHeader::Counter;

// The order counts of a frame's two fields.
constexpr std::int64_t kFrameOrderStep = 2;

void shift_counter(std::int64_t shift, Counter& counter) {
  counter.value = (counter.value + shift) & (counter.get_period() - 1);
}

// Returns `slice` with the counters of `header`.
Bytes write_counters(const H264SliceHeader& header, ByteView slice) {
  Bytes payload = remove_emulation_prevention(slice);
  for (const Counter& counter : {header.frame_number, header.order_count}) {
    for (std::size_t index = 0; index < counter.bit_count; ++index) {
      const std::size_t offset = counter.bit_offset + index;
      const unsigned mask = 0x80U >> offset % 8;
      std::uint8_t& byte = payload.at(offset / 8);
      byte = (counter.value >> (counter.bit_count - 1 - index) & 1) != 0 ? byte | mask : byte & ~mask;
    }
  }
  return add_emulation_prevention(payload);
}

}  // namespace

void PictureRenumberer::renumber_frame(VideoFrame& frame, Gap gap) {
  if (frame.codec != Codec::kH264) return;
  std::vector<ByteView> nal_units = split_annex_b(frame.data.view());
  std::vector<Bytes> new_units;
  for (ByteView& nal_unit : nal_units) {
    const NalKind kind = classify_nal_unit(frame.codec, nal_unit);
    if (kind == NalKind::kSequenceParameterSet) parser_.add_sequence_parameter_set(BitReader(nal_unit));
    if (kind == NalKind::kPictureParameterSet) parser_.add_picture_parameter_set(BitReader(nal_unit));
    std::optional<H264SliceHeader> header =
        is_slice(kind) ? parser_.parse_slice_header(BitReader(nal_unit)) : std::nullopt;
    if (!header) continue;
    const bool follows_reset = reference_ && reference_->resets_counters && is_first_slice(frame.codec, nal_unit);
    const bool is_resuming = gap == Gap::kCertain || (gap == Gap::kPossible && !is_continuous(*header));
    gap = Gap::kNone;
    if (is_resuming && reference_ && !header->is_intra) varies_aspect_ratio_ = !varies_aspect_ratio_;
    varies_aspect_ratio_ &= !header->is_idr;
    if (header->is_idr || follows_reset || is_resuming) frame_number_shift_ = order_count_shift_ = 0;
    if (is_resuming && !header->is_idr) continue_numbers(*header);
    // libavcodec hides a refresh only if a gap in frame_num precedes it, and starts as if it had just decoded -1.
    if (is_resuming && !header->is_intra &&
        (header->frame_number.value + frame_number_shift_) % header->frame_number.get_period() == 0) {
      ++frame_number_shift_;
    }
    shift_counter(frame_number_shift_, header->frame_number);
    shift_counter(order_count_shift_, header->order_count);
    record_picture(*header);
    if (frame_number_shift_ != 0 || order_count_shift_ != 0)
      nal_unit = new_units.emplace_back(write_counters(*header, nal_unit));
  }
  for (ByteView& nal_unit : nal_units) {
    if (varies_aspect_ratio_ && classify_nal_unit(frame.codec, nal_unit) == NalKind::kSequenceParameterSet) {
      nal_unit = new_units.emplace_back(vary_aspect_ratio(nal_unit));
    }
  }
  if (new_units.empty()) return;
  Bytes data;
  for (const ByteView nal_unit : nal_units) append_nal_unit(nal_unit, data);
  frame.data = SharedBytes(std::move(data));
}

// A pause of the encoder looks like a gap, and the pictures after it may refer to those before.
bool PictureRenumberer::is_continuous(H264SliceHeader header) const {
  if (!reference_) return false;
  shift_counter(frame_number_shift_ - reference_->frame_number.value, header.frame_number);
  shift_counter(order_count_shift_ - reference_->order_count.value, header.order_count);
  const Counter& order_count = header.order_count;
  return header.frame_number.value == 1 &&
         (order_count.bit_count == 0 ||
          (order_count.value > order_count_lead_ && order_count.value <= order_count.get_period() / 2));
}

// An order count that is not in the header follows frame_num, and never goes back.
void PictureRenumberer::continue_numbers(const H264SliceHeader& header) {
  if (!reference_ || header.order_count.bit_count == 0 ||
      header.order_count.bit_count != reference_->order_count.bit_count ||
      header.frame_number.bit_count != reference_->frame_number.bit_count) {
    return;
  }
  const bool is_reset = reference_->resets_counters;
  const std::int64_t step = std::min(order_count_lead_ + kFrameOrderStep, header.order_count.get_period() / 2);
  frame_number_shift_ = (is_reset ? 0 : reference_->frame_number.value) + 1 - header.frame_number.value;
  order_count_shift_ = (is_reset ? 0 : reference_->order_count.value) + step - header.order_count.value;
}

void PictureRenumberer::record_picture(const H264SliceHeader& header) {
  // As a decoder unwraps it (8.2.1.1).
  const std::int64_t period = header.order_count.get_period();
  std::int64_t step = reference_ ? (header.order_count.value - reference_->order_count.value) & (period - 1) : 0;
  if (step > period / 2) step -= period;
  order_count_lead_ = std::max(order_count_lead_, step);
  if (!header.is_reference) return;
  order_count_lead_ = header.is_idr || header.resets_counters ? 0 : order_count_lead_ - step;
  reference_ = header;
}

}  // namespace ridgeline
