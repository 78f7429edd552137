#pragma once

#include <array>
#include <map>
#include <optional>

#include "media/bit_reader.h"

namespace ridgeline {

struct H264SliceHeader {
  // A counter of fixed width, which wraps.
  struct Counter {
    [[nodiscard]] std::int64_t get_period() const { return std::int64_t{1} << bit_count; }

    std::int64_t value = 0;
    // From the start of the NAL unit, without emulation prevention bytes.
    std::size_t bit_offset = 0;
    // 0 if the header has no such counter.
    std::size_t bit_count = 0;
  };

  bool is_reference = false;
  bool is_idr = false;
  bool is_intra = false;
  bool allows_gaps = false;
  bool uses_cabac = false;
  // Memory management control operation 5, after which both counters restart.
  bool resets_counters = false;
  Counter frame_number;
  Counter order_count;
};

// Parses the part of H.264's slice headers that numbers the pictures. Each `reader` is at the start of a NAL unit.
class H264HeaderParser {
 public:
  struct SequenceParameters {
    std::uint32_t id = 0;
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
    bool uses_cabac = false;
    bool has_bottom_field_order_count = false;
    std::array<std::uint32_t, 2> max_reference_indexes{};
    bool weights_p_slices = false;
    bool weights_b_slices = false;
    bool has_redundant_count = false;
  };

  // Leaves `reader` at vui_parameters_present_flag.
  static SequenceParameters read_sequence_parameters(BitReader& reader);
  // These ignore a malformed parameter set.
  void add_sequence_parameter_set(BitReader reader);
  void add_picture_parameter_set(BitReader reader);
  // Empty if the header or its parameter sets are absent or malformed.
  [[nodiscard]] std::optional<H264SliceHeader> parse_slice_header(BitReader reader) const;

 private:
  std::map<std::uint32_t, SequenceParameters> sequences_;
  std::map<std::uint32_t, PictureParameters> pictures_;
};

}  // namespace ridgeline
