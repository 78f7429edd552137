#include "media/nal_unit.h"

#include <algorithm>
#include <array>
#include <cstring>

namespace ridgeline {
namespace {

constexpr std::array<std::uint8_t, 3> kStartCode = {0, 0, 1};
constexpr std::uint8_t kEmulationPreventionByte = 3;

// H.264 table 7-1.
NalKind classify_h264_type(unsigned type) {
  if (type >= 1 && type <= 4) return NalKind::kOtherSlice;
  if (type == 5) return NalKind::kIdrSlice;
  if (type == 7) return NalKind::kSequenceParameterSet;
  if (type == 8) return NalKind::kPictureParameterSet;
  return type == 9 || type == 12 ? NalKind::kPadding : NalKind::kOther;
}

// H.265 table 7-1.
NalKind classify_h265_type(unsigned type) {
  if (type >= 17 && type <= 20) return NalKind::kIdrSlice;
  if (type == 16 || type == 21) return NalKind::kOpenGopSlice;
  if (type < 32) return NalKind::kOtherSlice;
  if (type == 32) return NalKind::kVideoParameterSet;
  if (type == 33) return NalKind::kSequenceParameterSet;
  if (type == 34) return NalKind::kPictureParameterSet;
  return type == 35 || type == 38 ? NalKind::kPadding : NalKind::kOther;
}

// Returns stream.size() if there is none. A vectorized search for the last byte is several times faster than memmem().
std::size_t find_start_code(ByteView stream) {
  for (std::size_t end = kStartCode.size() - 1; end < stream.size(); ++end) {
    const void* match = std::memchr(&stream[end], kStartCode.back(), stream.size() - end);
    if (match == nullptr) break;
    end = static_cast<std::size_t>(static_cast<const std::uint8_t*>(match) - stream.data());
    if (stream[end - 1] == 0 && stream[end - 2] == 0) return end - 2;
  }
  return stream.size();
}

void copy_prefixed_nal_units(ByteReader& reader, std::size_t count, std::size_t length_field_bytes, Bytes& stream) {
  for (; count > 0 && reader.is_valid(); --count) {
    append_nal_unit(reader.read_bytes(read_big_endian(reader, length_field_bytes)), stream);
  }
}

}  // namespace

std::size_t read_big_endian(ByteReader& reader, std::size_t size_bytes) {
  std::size_t value = 0;
  for (const std::uint8_t byte : reader.read_bytes(size_bytes)) value = value << 8 | byte;
  return value;
}

std::uint32_t skip_h265_sps_prefix(BitReader& reader) {
  constexpr std::size_t kProfileBits = 88;
  constexpr std::size_t kLevelBits = 8;
  reader.read_bits(4);  // sps_video_parameter_set_id
  const std::uint32_t sub_layer_count = reader.read_bits(3);
  reader.read_bits(1 + kProfileBits + kLevelBits);
  if (sub_layer_count == 0) return 0;
  std::size_t sub_layer_bits = 0;
  for (std::uint32_t index = 0; index < sub_layer_count; ++index) {
    sub_layer_bits += reader.read_bits(1) * kProfileBits;
    sub_layer_bits += reader.read_bits(1) * kLevelBits;
  }
  reader.read_bits(2 * (8 - sub_layer_count) + sub_layer_bits);
  return sub_layer_count;
}

NalKind classify_nal_unit(Codec codec, ByteView nal_unit) {
  if (codec == Codec::kH264) return classify_h264_type(nal_unit[0] & 0x1FU);
  const bool is_base_layer = nal_unit.size() >= 2 && (nal_unit[0] & 1) == 0 && nal_unit[1] >> 3 == 0;
  return is_base_layer ? classify_h265_type(nal_unit[0] >> 1 & 0x3FU) : NalKind::kOther;
}

bool is_first_slice(Codec codec, ByteView nal_unit) {
  // The first bit is set for first_mb_in_slice = 0 in H.264, and is first_slice_segment_in_pic_flag in H.265.
  const std::size_t offset = get_nal_header_size(codec);
  return nal_unit.size() > offset && (nal_unit[offset] & 0x80) != 0;
}

std::optional<unsigned> parse_parameter_set_id(Codec codec, ByteView nal_unit) {
  const NalKind kind = classify_nal_unit(codec, nal_unit);
  BitReader reader(nal_unit);
  reader.read_bits(8 * get_nal_header_size(codec));
  unsigned id_limit = codec == Codec::kH264 ? 256 : 64;
  if (kind == NalKind::kSequenceParameterSet && codec == Codec::kH264) {
    reader.read_bits(24);  // Profile, constraint flags and level.
    id_limit = 32;
  } else if (kind == NalKind::kSequenceParameterSet) {
    skip_h265_sps_prefix(reader);
    id_limit = 16;
  }
  const unsigned id = kind == NalKind::kVideoParameterSet ? reader.read_bits(4) : reader.read_exp_golomb();
  if (!reader.is_valid() || id >= id_limit) return std::nullopt;
  return id;
}

Bytes remove_emulation_prevention(ByteView nal_unit) {
  Bytes payload;
  int zero_count = 0;
  for (const std::uint8_t byte : nal_unit) {
    if (zero_count < 2 || byte != kEmulationPreventionByte) payload.push_back(byte);
    zero_count = byte == 0 ? zero_count + 1 : 0;
  }
  return payload;
}

Bytes add_emulation_prevention(ByteView payload) {
  Bytes output;
  int zero_count = 0;
  for (const std::uint8_t byte : payload) {
    if (zero_count == 2 && byte <= kEmulationPreventionByte) {
      output.push_back(kEmulationPreventionByte);
      zero_count = 0;
    }
    output.push_back(byte);
    zero_count = byte == 0 ? zero_count + 1 : 0;
  }
  if (output.back() == 0) output.push_back(kEmulationPreventionByte);
  return output;
}

bool contains_nal_kind(Codec codec, ByteView stream, NalKind kind) {
  return std::ranges::any_of(split_annex_b(stream),
                             [&](ByteView nal_unit) { return classify_nal_unit(codec, nal_unit) == kind; });
}

void convert_to_broken_link(Codec codec, MutableByteView access_unit) {
  constexpr std::uint8_t kBlaNoLeadingPictures = 18;
  for (const ByteView nal_unit : split_annex_b(access_unit)) {
    if (classify_nal_unit(codec, nal_unit) != NalKind::kOpenGopSlice) continue;
    access_unit[static_cast<std::size_t>(nal_unit.data() - access_unit.data())] = kBlaNoLeadingPictures << 1;
  }
}

Bytes replace_broken_link(ByteView access_unit) {
  constexpr unsigned kFirstBla = 16;
  constexpr unsigned kLastBla = 18;
  constexpr std::uint8_t kCra = 21;
  constexpr std::array<std::uint8_t, 2> kEndOfSequence{36 << 1, 1};
  Bytes output;
  append_nal_unit(kEndOfSequence, output);
  bool has_broken_link = false;
  for (const ByteView nal_unit : split_annex_b(access_unit)) {
    append_nal_unit(nal_unit, output);
    const unsigned type = nal_unit[0] >> 1;
    if (type < kFirstBla || type > kLastBla) continue;
    output[output.size() - nal_unit.size()] = kCra << 1;
    has_broken_link = true;
  }
  return has_broken_link ? output : Bytes(access_unit.begin(), access_unit.end());
}

std::vector<ByteView> split_annex_b(ByteView stream) {
  std::vector<ByteView> nal_units;
  stream = stream.subspan(find_start_code(stream));
  while (!stream.empty()) {
    stream = stream.subspan(kStartCode.size());
    ByteView nal_unit = stream.first(find_start_code(stream));
    stream = stream.subspan(nal_unit.size());
    while (!nal_unit.empty() && nal_unit.back() == 0) nal_unit = nal_unit.first(nal_unit.size() - 1);
    if (!nal_unit.empty()) nal_units.push_back(nal_unit);
  }
  return nal_units;
}

void append_nal_unit(ByteView nal_unit, Bytes& stream) {
  ByteWriter writer(stream);
  writer.write<std::uint8_t>(0);
  writer.write_bytes(kStartCode);
  writer.write_bytes(nal_unit);
}

// ISO/IEC 14496-15 defines both records.
std::optional<DecoderConfiguration> parse_decoder_configuration(Codec codec, ByteView extradata) {
  if (find_start_code(extradata) <= 1) return DecoderConfiguration{0, Bytes(extradata.begin(), extradata.end())};

  DecoderConfiguration configuration;
  ByteReader reader(extradata);
  reader.read_bytes(codec == Codec::kH264 ? 4 : 21);
  configuration.length_field_bytes = (reader.read<std::uint8_t>() & 3U) + 1;
  if (codec == Codec::kH264) {
    copy_prefixed_nal_units(reader, reader.read<std::uint8_t>() & 0x1FU, 2, configuration.parameter_sets);
    copy_prefixed_nal_units(reader, reader.read<std::uint8_t>(), 2, configuration.parameter_sets);
  } else {
    for (int array_count = reader.read<std::uint8_t>(); array_count > 0; --array_count) {
      reader.read_bytes(1);  // The array's NAL unit type.
      copy_prefixed_nal_units(reader, read_big_endian(reader, 2), 2, configuration.parameter_sets);
    }
  }
  if (!reader.is_valid()) return std::nullopt;
  return configuration;
}

bool append_sample_as_annex_b(ByteView sample, std::size_t length_field_bytes, Bytes& stream) {
  if (length_field_bytes == 0) {
    ByteWriter(stream).write_bytes(sample);
    return true;
  }
  ByteReader reader(sample);
  while (reader.is_valid() && reader.get_remaining_size() > 0) {
    copy_prefixed_nal_units(reader, 1, length_field_bytes, stream);
  }
  return reader.is_valid();
}

}  // namespace ridgeline
