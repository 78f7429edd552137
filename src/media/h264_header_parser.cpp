#include "media/h264_header_parser.h"

#include <algorithm>
#include <bit>

namespace ridgeline {
namespace {

using Counter = H264SliceHeader::Counter;
using PictureParameters = H264HeaderParser::PictureParameters;

constexpr std::array<std::uint32_t, 13> kProfilesWithChromaFormat{44,  83,  86,  100, 110, 118, 122,
                                                                  128, 134, 135, 138, 139, 244};
constexpr std::uint32_t kIdrType = 5;
constexpr std::uint32_t kMaxReferenceIndex = 31;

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

Counter read_counter(BitReader& reader, std::size_t bit_count) {
  const std::size_t bit_offset = reader.get_bit_offset();
  return {reader.read_bits(bit_count), bit_offset, bit_count};
}

}  // namespace

// 7.3.2.1.1.
H264HeaderParser::SequenceParameters H264HeaderParser::read_sequence_parameters(BitReader& reader) {
  SequenceParameters sequence;
  const std::uint32_t profile = reader.read_bits(16) & 0xFF;
  reader.read_bits(16);
  sequence.id = reader.read_bounded(31);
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
  reader.read_bits(sequence.has_only_frames ? 1 : 2);
  if (reader.read_flag()) reader.skip_exp_golomb(4);  // The cropping rectangle.
  return sequence;
}

void H264HeaderParser::add_sequence_parameter_set(BitReader reader) {
  const SequenceParameters sequence = read_sequence_parameters(reader);
  if (reader.is_valid()) sequences_[sequence.id] = sequence;
}

// 7.3.2.2.
void H264HeaderParser::add_picture_parameter_set(BitReader reader) {
  reader.read_bits(8);
  const std::uint32_t id = reader.read_bounded(255);
  PictureParameters picture{.sequence_id = reader.read_bounded(31)};
  picture.uses_cabac = reader.read_flag();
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
std::optional<H264SliceHeader> H264HeaderParser::parse_slice_header(BitReader reader) const {
  H264SliceHeader header{.is_reference = reader.read_bits(3) != 0};
  const std::uint32_t type = reader.read_bits(5);
  // Data partitions B and C have no header.
  if (type == 3 || type == 4) return std::nullopt;
  header.is_idr = type == kIdrType;
  reader.skip_exp_golomb(1);
  // By slice_type: P, B, I, SP, SI.
  constexpr std::array<std::size_t, 5> kListCounts{1, 2, 0, 1, 0};
  const std::size_t list_count = kListCounts.at(reader.read_bounded(9) % kListCounts.size());
  header.is_intra = list_count == 0;
  const auto match = pictures_.find(reader.read_exp_golomb());
  if (match == pictures_.end() || !sequences_.contains(match->second.sequence_id)) return std::nullopt;
  const PictureParameters& picture = match->second;
  const SequenceParameters& sequence = sequences_.at(picture.sequence_id);
  header.allows_gaps = sequence.allows_gaps;
  header.uses_cabac = picture.uses_cabac;
  reader.read_bits(sequence.has_color_planes ? 2 : 0);
  header.frame_number = read_counter(reader, sequence.frame_number_bits);
  const bool is_field = !sequence.has_only_frames && reader.read_flag();
  if (is_field) reader.read_flag();
  if (header.is_idr) reader.skip_exp_golomb(1);
  header.order_count = read_counter(reader, sequence.order_count_bits);
  if (!reader.is_valid()) return std::nullopt;
  if (!header.is_reference || header.is_idr) return header;

  const bool has_bottom_delta = picture.has_bottom_field_order_count && !is_field;
  if (sequence.has_order_count_delta) reader.skip_exp_golomb(1);
  if (has_bottom_delta && (sequence.order_count_type == 0 || sequence.has_order_count_delta)) reader.skip_exp_golomb(1);
  if (picture.has_redundant_count) reader.skip_exp_golomb(1);
  if (list_count > 0) skip_reference_lists(reader, list_count, sequence.has_chroma, picture);
  header.resets_counters = read_reset_operation(reader);
  return header;
}

}  // namespace ridgeline
