// H.264 numbers its reference pictures consecutively, so a gap in frame_num shows a missing one (7.4.3).

#include <algorithm>
#include <array>
#include <bit>
#include <map>

#include "media/reference_tracker.h"

namespace ridgeline {
namespace {

constexpr std::array<std::uint32_t, 13> kProfilesWithChromaFormat{44,  83,  86,  100, 110, 118, 122,
                                                                  128, 134, 135, 138, 139, 244};
constexpr std::uint32_t kIdrType = 5;
constexpr std::uint32_t kMaxReferenceIndex = 31;

struct SequenceParameters {
  bool has_color_planes = false;
  bool has_chroma = true;
  std::uint32_t frame_number_bits = 0;
  std::uint32_t order_count_type = 0;
  std::uint32_t order_count_bits = 0;
  bool has_order_count_delta = false;
  bool allows_gaps = false;
  bool has_only_frames = true;
};

struct PictureParameters {
  std::uint32_t sequence_id = 0;
  bool has_bottom_field_order_count = false;
  std::array<std::uint32_t, 2> max_reference_indexes{};
  bool weights_p_slices = false;
  bool weights_b_slices = false;
  bool has_redundant_count = false;
};

// 7.3.2.1.1.1.
void skip_scaling_list(BitReader& reader, int size) {
  std::uint32_t scale = 8;
  for (; size > 0 && scale != 0; --size) {
    const std::uint32_t code = reader.read_exp_golomb();
    scale = (code % 2 == 1 ? scale + (code + 1) / 2 : scale - code / 2) % 256;
  }
}

// 7.3.2.2.
void skip_slice_groups(BitReader& reader) {
  const std::uint32_t max_group = reader.read_bounded(7);
  if (max_group == 0) return;
  const std::uint32_t map_type = reader.read_bounded(6);
  if (map_type == 0) reader.skip_exp_golomb(max_group + 1);
  if (map_type == 2) reader.skip_exp_golomb(std::size_t{2} * max_group);
  if (map_type >= 3 && map_type <= 5) {
    reader.read_flag();
    reader.skip_exp_golomb(1);
  }
  if (map_type == 6) reader.read_bits((std::size_t{reader.read_bounded(1 << 18)} + 1) * std::bit_width(max_group));
}

// From direct_spatial_mv_pred_flag to the end of pred_weight_table (7.3.3). `list_count` is 1 for P and 2 for B.
void skip_reference_lists(BitReader& reader, std::size_t list_count, bool has_chroma, PictureParameters picture) {
  if (list_count == 2) reader.read_flag();
  const auto max_indexes = std::span(picture.max_reference_indexes).first(list_count);
  if (reader.read_flag()) {
    for (std::uint32_t& max_index : max_indexes) max_index = reader.read_bounded(kMaxReferenceIndex);
  }
  for (std::size_t list_index = 0; list_index < list_count; ++list_index) {
    if (!reader.read_flag()) continue;
    while (reader.read_bounded(3) != 3 && reader.is_valid()) reader.skip_exp_golomb(1);
  }
  if (!(list_count == 2 ? picture.weights_b_slices : picture.weights_p_slices)) return;
  reader.skip_exp_golomb(has_chroma ? 2 : 1);
  for (const std::uint32_t max_index : max_indexes) {
    for (std::uint32_t index = 0; index <= max_index; ++index) {
      if (reader.read_flag()) reader.skip_exp_golomb(2);
      if (has_chroma && reader.read_flag()) reader.skip_exp_golomb(4);
    }
  }
}

// Returns whether dec_ref_pic_marking has memory management control operation 5 (7.3.3.3).
bool read_reset_operation(BitReader& reader) {
  if (!reader.read_flag()) return false;
  while (const std::uint32_t operation = reader.read_bounded(6)) {
    if (operation == 5 || !reader.is_valid()) return reader.is_valid();
    reader.skip_exp_golomb(operation == 3 ? 2 : 1);
  }
  return false;
}

class H264ReferenceTracker final : public ReferenceTracker {
 public:
  H264ReferenceTracker() : ReferenceTracker(Codec::kH264) {}

 private:
  // 7.3.2.1.1.
  void add_sequence_parameter_set(BitReader reader) override {
    SequenceParameters sequence;
    const std::uint32_t profile = reader.read_bits(16) & 0xFF;
    reader.read_bits(16);
    const std::uint32_t id = reader.read_bounded(31);
    if (std::ranges::count(kProfilesWithChromaFormat, profile) > 0) {
      const std::uint32_t chroma_format = reader.read_bounded(3);
      sequence.has_color_planes = chroma_format == 3 && reader.read_flag();
      sequence.has_chroma = chroma_format != 0 && !sequence.has_color_planes;
      reader.skip_exp_golomb(2);
      reader.read_flag();
      const int list_count = chroma_format == 3 ? 12 : 8;
      const bool has_scaling_lists = reader.read_flag();
      for (int index = 0; has_scaling_lists && index < list_count; ++index) {
        if (reader.read_flag()) skip_scaling_list(reader, index < 6 ? 16 : 64);
      }
    }
    sequence.frame_number_bits = reader.read_bounded(12) + 4;
    sequence.order_count_type = reader.read_bounded(2);
    if (sequence.order_count_type == 0) sequence.order_count_bits = reader.read_bounded(12) + 4;
    if (sequence.order_count_type == 1) {
      sequence.has_order_count_delta = !reader.read_flag();
      reader.skip_exp_golomb(2);
      reader.skip_exp_golomb(reader.read_bounded(255));
    }
    reader.skip_exp_golomb(1);
    sequence.allows_gaps = reader.read_flag();
    reader.skip_exp_golomb(2);
    sequence.has_only_frames = reader.read_flag();
    if (reader.is_valid()) sequences_[id] = sequence;
  }

  // 7.3.2.2.
  void add_picture_parameter_set(BitReader reader) override {
    reader.read_bits(8);
    const std::uint32_t id = reader.read_bounded(255);
    PictureParameters picture{.sequence_id = reader.read_bounded(31)};
    reader.read_flag();
    picture.has_bottom_field_order_count = reader.read_flag();
    skip_slice_groups(reader);
    for (std::uint32_t& max_index : picture.max_reference_indexes) max_index = reader.read_bounded(kMaxReferenceIndex);
    picture.weights_p_slices = reader.read_flag();
    picture.weights_b_slices = reader.read_bits(2) == 1;
    reader.skip_exp_golomb(3);
    reader.read_bits(2);
    picture.has_redundant_count = reader.read_flag();
    if (reader.is_valid()) pictures_[id] = picture;
  }

  // 7.3.3.
  std::optional<ReferenceStatus> add_picture(BitReader reader) override {
    const bool is_reference = reader.read_bits(3) != 0;
    const bool is_idr = reader.read_bits(5) == kIdrType;
    reader.skip_exp_golomb(1);
    const std::uint32_t slice_type = reader.read_bounded(9) % 5;
    const auto picture = pictures_.find(reader.read_exp_golomb());
    if (picture == pictures_.end() || !sequences_.contains(picture->second.sequence_id)) return std::nullopt;
    const SequenceParameters& sequence = sequences_.at(picture->second.sequence_id);
    reader.read_bits(sequence.has_color_planes ? 2 : 0);
    const std::uint32_t frame_number = reader.read_bits(sequence.frame_number_bits);
    if (!reader.is_valid()) return std::nullopt;

    ReferenceStatus status{.frame_number_period = std::int64_t{1} << sequence.frame_number_bits,
                           .order_count_period = sequence.order_count_type == 0 ? 1 << sequence.order_count_bits : 0};
    if (!is_idr && reference_number_) {
      const bool is_next = frame_number == (*reference_number_ + 1) % status.frame_number_period;
      // Decoders accept a stream whose frame_num never changes.
      const bool has_gap = !is_next && (frame_number != *reference_number_ || has_increased_);
      (sequence.allows_gaps ? status.has_allowed_gap : status.has_missing_reference) = has_gap;
      has_increased_ |= is_next;
      if (has_gap) reference_number_ = (frame_number + status.frame_number_period - 1) % status.frame_number_period;
    }
    if (!is_reference) return status;
    status.resets_order_count = !is_idr && read_reset(reader, slice_type, sequence, picture->second);
    reference_number_ = status.resets_order_count ? 0 : frame_number;
    return status;
  }

  // `reader` is behind the frame_num of a reference picture that is not an IDR.
  static bool read_reset(BitReader& reader, std::uint32_t slice_type, const SequenceParameters& sequence,
                         const PictureParameters& picture) {
    const bool is_field = !sequence.has_only_frames && reader.read_flag();
    reader.read_bits((is_field ? 1 : 0) + sequence.order_count_bits);
    const bool has_bottom_delta = picture.has_bottom_field_order_count && !is_field;
    if (sequence.has_order_count_delta) reader.skip_exp_golomb(1);
    if (has_bottom_delta && (sequence.order_count_type == 0 || sequence.has_order_count_delta)) {
      reader.skip_exp_golomb(1);
    }
    if (picture.has_redundant_count) reader.skip_exp_golomb(1);
    // By slice_type: P, B, I, SP, SI.
    constexpr std::array<std::size_t, 5> kListCounts{1, 2, 0, 1, 0};
    const std::size_t list_count = kListCounts.at(slice_type);
    if (list_count > 0) skip_reference_lists(reader, list_count, sequence.has_chroma, picture);
    return read_reset_operation(reader);
  }

  std::map<std::uint32_t, SequenceParameters> sequences_;
  std::map<std::uint32_t, PictureParameters> pictures_;
  // PrevRefFrameNum.
  std::optional<std::int64_t> reference_number_;
  bool has_increased_ = false;
};

}  // namespace

std::unique_ptr<ReferenceTracker> make_h264_reference_tracker() { return std::make_unique<H264ReferenceTracker>(); }

}  // namespace ridgeline
