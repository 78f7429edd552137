#include "media/field_encoder.h"

#include <bit>

#include "media/nal_unit.h"

namespace ridgeline {
namespace {

// The syntax elements are those of H.264, section 7.3. No value here needs emulation prevention.
class NalWriter {
 public:
  explicit NalWriter(std::uint8_t header) : bytes_{header} {}

  void write_bits(unsigned value, int bit_count) {
    while (bit_count-- > 0) {
      if (free_bit_count_ == 0) bytes_.push_back(0);
      free_bit_count_ = (free_bit_count_ + 7) % 8;
      bytes_.back() |= (value >> bit_count & 1) << free_bit_count_;
    }
  }
  void write_exp_golomb(std::initializer_list<unsigned> values) {
    for (const unsigned value : values) write_bits(value + 1, 2 * static_cast<int>(std::bit_width(value + 1)) - 1);
  }
  void write_pcm_samples(std::uint8_t value) {
    free_bit_count_ = 0;
    bytes_.insert(bytes_.end(), 384, value);
  }
  void finish(Bytes& stream) {
    write_bits(1, 1);
    append_nal_unit(bytes_, stream);
  }

 private:
  Bytes bytes_;
  int free_bit_count_ = 0;
};

// Main profile, with one macroblock in each field.
void append_parameter_sets(Bytes& stream) {
  NalWriter sps(0x67);
  sps.write_bits(0x4D'40'1E, 24);
  sps.write_exp_golomb({0, 0, 2, 1});  // The id, a 4-bit frame_num, pic_order_cnt_type 2 and one reference frame.
  sps.write_bits(0, 1);
  sps.write_exp_golomb({0, 0});
  sps.write_bits(0b00100, 5);  // frame_mbs_only_flag is 0.
  sps.finish(stream);

  NalWriter pps(0x68);
  pps.write_bits(0b11'00'111'000'111'000, 16);  // Every element is 0.
  pps.finish(stream);
}

}  // namespace

// A top field is an I_PCM macroblock, or skips it. A bottom field is always I_PCM.
Bytes encode_field_pictures(int frame_count) {
  Bytes stream;
  for (unsigned field_index = 0; field_index < 2U * frame_count; ++field_index) {
    const bool is_idr = field_index % 20 == 0;
    const unsigned is_bottom = field_index % 2;
    if (is_idr) append_parameter_sets(stream);
    NalWriter slice(is_idr ? 0x65 : 0x61);
    slice.write_exp_golomb({0, is_idr ? 2U : 0U, 0});
    slice.write_bits(field_index % 20 / 2 << 2 | 2 | is_bottom, 6);  // frame_num, field_pic_flag, bottom_field_flag.
    if (is_idr) slice.write_exp_golomb({field_index});
    slice.write_bits(0, is_idr ? 2 : 3);  // Default reference lists and marking.
    slice.write_exp_golomb({0});
    if (is_idr || is_bottom != 0) {
      is_idr ? slice.write_exp_golomb({25}) : slice.write_exp_golomb({0, 30});
      slice.write_pcm_samples(static_cast<std::uint8_t>(20 + field_index));
    } else {
      slice.write_exp_golomb({1});
    }
    slice.finish(stream);
  }
  return stream;
}

}  // namespace ridgeline
