// The H.264 and H.265 syntax that ingest needs: framing, NAL unit types and parameter set ids.
#pragma once

#include <optional>
#include <vector>

#include "core/byte_io.h"
#include "media/bit_reader.h"
#include "media/video_source.h"

namespace ridgeline {

// The parameter sets are listed in the order in which a decoder needs them.
enum class NalKind : std::uint8_t {
  kVideoParameterSet,
  kSequenceParameterSet,
  kPictureParameterSet,
  // An IDR slice, or an H.265 BLA_N_LP or BLA_W_RADL slice. Nothing after it refers to an earlier picture.
  kIdrSlice,
  // An H.265 CRA or BLA_W_LP slice. The leading pictures after it may refer to earlier pictures.
  kOpenGopSlice,
  kOtherSlice,
  // Access unit delimiters and filler data, which decoders ignore.
  kPadding,
  kOther,
};

constexpr bool is_parameter_set(NalKind kind) { return kind <= NalKind::kPictureParameterSet; }
constexpr bool is_slice(NalKind kind) { return kind >= NalKind::kIdrSlice && kind <= NalKind::kOtherSlice; }
constexpr std::size_t get_nal_header_size(Codec codec) { return codec == Codec::kH264 ? 1 : 2; }

std::size_t read_big_endian(ByteReader& reader, std::size_t size_bytes);
// Skips from the end of the NAL unit header to sps_seq_parameter_set_id (H.265 7.3.2.2 and 7.3.3). Returns
// sps_max_sub_layers_minus1.
std::uint32_t skip_h265_sps_prefix(BitReader& reader);

// In this file a `nal_unit` is not empty and has no start code.
NalKind classify_nal_unit(Codec codec, ByteView nal_unit);
// Requires a slice. True if it holds the first block of its picture.
bool is_first_slice(Codec codec, ByteView nal_unit);
// Requires a parameter set. Empty if it is truncated or its id is out of range.
std::optional<unsigned> parse_parameter_set_id(Codec codec, ByteView nal_unit);
// H.264 7.4.1 and H.265 7.4.2.
Bytes remove_emulation_prevention(ByteView nal_unit);
Bytes add_emulation_prevention(ByteView payload);

// `access_unit` and `stream` are Annex B.
bool contains_nal_kind(Codec codec, ByteView stream, NalKind kind);
// Relabels each kOpenGopSlice. The picture decodes to the same samples, but resets the decoder as an IDR does, so no
// leading picture may follow it.
void convert_to_broken_link(Codec codec, MutableByteView access_unit);
// Relabels an H.265 BLA picture as CRA, behind an end of sequence, which resets the decoder alike. Returns any other
// `access_unit` unchanged.
Bytes replace_broken_link(ByteView access_unit);
std::vector<ByteView> split_annex_b(ByteView stream);
void append_nal_unit(ByteView nal_unit, Bytes& stream);

// How a container or an SDP frames its NAL units, and the parameter sets that it carries out of band.
struct DecoderConfiguration {
  // The size of the length prefix of each NAL unit, or 0 for Annex B.
  std::size_t length_field_bytes = 0;
  // Annex B.
  Bytes parameter_sets;
};

// `extradata` is empty, Annex B, or an avcC or hvcC record. Empty if the record is truncated.
std::optional<DecoderConfiguration> parse_decoder_configuration(Codec codec, ByteView extradata);
// Appends `sample` to `stream` as Annex B. Returns false if a length prefix exceeds the sample.
bool append_sample_as_annex_b(ByteView sample, std::size_t length_field_bytes, Bytes& stream);

}  // namespace ridgeline
