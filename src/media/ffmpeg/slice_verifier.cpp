// libavcodec reports neither where a CABAC slice has ended nor whether its end flag was set. Both follow from the
// decoded pictures of altered copies. An arithmetic code selects an interval, and the end flag selects the top 2 units
// of it, where a unit is the stop bit (H.264 9.3.4.5, H.265 9.3.4.3.5). So the picture of a complete slice does not
// depend on any bit after the stop bit, and changes if the code is increased slightly.

#include "media/ffmpeg/slice_verifier.h"

extern "C" {
#include <libavutil/imgutils.h>
#include <libavutil/pixdesc.h>
}

#include <algorithm>
#include <boost/container_hash/hash.hpp>
#include <random>

#include "media/ffmpeg/libav.h"
#include "media/h264_header_parser.h"

namespace ridgeline {
namespace {

constexpr std::size_t kSliceHeaderCount = 12;
constexpr std::size_t kMaxSliceHeaderBytes = 128;
// More than the decoder reads ahead.
constexpr std::size_t kSuffixBytes = 16;
// In units of the stop bit. Neighboring codes can give the same picture, above all in H.265's merge mode.
constexpr unsigned kMaxH264Increment = 64;
constexpr unsigned kMaxH265Increment = 8192;
constexpr unsigned kIncrementCount = 8;

// Calls `function` with each row of each plane.
template <typename Function>
void visit_rows(const AVFrame& picture, Function function) {
  const auto format = static_cast<AVPixelFormat>(picture.format);
  for (int plane = 0; plane < av_pix_fmt_count_planes(format); ++plane) {
    const int row_count = AV_CEIL_RSHIFT(picture.height, plane == 0 ? 0 : av_pix_fmt_desc_get(format)->log2_chroma_h);
    const auto row_bytes = static_cast<std::size_t>(av_image_get_linesize(format, picture.width, plane));
    for (std::ptrdiff_t row = 0; row < row_count; ++row) {
      function(MutableByteView(picture.data[plane] + row * picture.linesize[plane], row_bytes));
    }
  }
}

// Noise in a reference picture makes every motion vector visible, and in a new picture every block that is not decoded.
void fill_with_noise(const AVFrame& picture, std::uint32_t seed) {
  constexpr std::size_t kMaxNoiseOffset = 4096;
  // A sample of over 8 bits has its high bits in its second byte.
  const bool has_wide_samples = av_pix_fmt_desc_get(static_cast<AVPixelFormat>(picture.format))->comp[0].depth > 8;
  std::minstd_rand random(seed);
  Bytes noise(static_cast<std::size_t>(picture.linesize[0]) + kMaxNoiseOffset);
  for (std::size_t index = 0; index < noise.size(); ++index) {
    noise[index] = has_wide_samples && index % 2 == 1 ? 1 : static_cast<std::uint8_t>(random());
  }
  visit_rows(picture, [&](MutableByteView row) {
    std::ranges::copy(ByteView(noise).subspan(random() % (kMaxNoiseOffset / 2) * 2, row.size()), row.begin());
  });
}

// Decodes one frame without the pictures that it refers to.
class IsolatedDecoder {
 public:
  // `preamble` makes the decoder allocate the reference pictures. `seed` selects the noise that new pictures start as.
  IsolatedDecoder(Codec codec, const std::vector<Bytes>& preamble, std::uint32_t seed)
      : seed_(seed), context_(take_ownership(avcodec_alloc_context3(avcodec_find_decoder(to_codec_id(codec))))) {
    silence_libav_log();
    context_->max_pixels = kMaxPixelCount;
    context_->error_concealment = 0;
    context_->skip_loop_filter = AVDISCARD_ALL;
    context_->opaque = this;
    context_->get_buffer2 = allocate_picture;
    check_result(avcodec_open2(context_.get(), nullptr, nullptr), "cannot open the decoder");
    for (const Bytes& frame : preamble) send_frame(frame);
    std::uint32_t reference_seed = 100;
    for (const auto& picture : std::exchange(pictures_, {})) fill_with_noise(*picture, ++reference_seed);
  }
  IsolatedDecoder(const IsolatedDecoder&) = delete;
  IsolatedDecoder& operator=(const IsolatedDecoder&) = delete;

  // Empty if the decoder reports an error. May be called once.
  std::optional<std::size_t> hash_picture(ByteView frame) {
    context_->err_recognition = AV_EF_EXPLODE | AV_EF_AGGRESSIVE;
    fills_pictures_ = true;
    if (!send_frame(frame) || pictures_.empty()) return std::nullopt;
    // H.264 allocates substitutes for missing references before the picture itself, and H.265 after it.
    const AVFrame& picture = context_->codec_id == AV_CODEC_ID_H264 ? *pictures_.back() : *pictures_.front();
    std::size_t hash = 0;
    visit_rows(picture, [&](ByteView row) {
      boost::hash_combine(hash, std::hash<std::string_view>{}({reinterpret_cast<const char*>(row.data()), row.size()}));
    });
    return hash;
  }

 private:
  static int allocate_picture(AVCodecContext* context, AVFrame* picture, int flags) {
    auto& decoder = *static_cast<IsolatedDecoder*>(context->opaque);
    if (const int result = avcodec_default_get_buffer2(context, picture, flags); result < 0) return result;
    LibavPointer<AVFrame> clone(av_frame_clone(picture));
    if (!clone) return AVERROR(ENOMEM);
    if (decoder.fills_pictures_) fill_with_noise(*clone, decoder.seed_);
    decoder.pictures_.push_back(std::move(clone));
    return 0;
  }

  bool send_frame(ByteView frame) {
    int result = avcodec_send_packet(context_.get(), make_padded_packet(frame).get());
    const auto output = take_ownership(av_frame_alloc());
    while (result >= 0) result = avcodec_receive_frame(context_.get(), output.get());
    return result == AVERROR(EAGAIN);
  }

  std::uint32_t seed_;
  bool fills_pictures_ = false;
  std::vector<LibavPointer<AVFrame>> pictures_;
  LibavPointer<AVCodecContext> context_;
};

// Adds `increment` units to the code of `slice`, and continues it with bytes of `suffix_value`.
Bytes alter_slice(ByteView slice, unsigned increment, std::uint8_t suffix_value) {
  Bytes payload = remove_emulation_prevention(slice);
  // cabac_zero_words.
  while (payload.size() > 1 && payload.back() == 0) payload.pop_back();
  // x264 may set the last alignment bit.
  const unsigned last_bits = payload.back() == 1 ? 1 : payload.back() & 0xFEU;
  unsigned carry = increment * (last_bits & -last_bits);
  for (auto byte = payload.rbegin(); byte != payload.rend() && carry != 0; ++byte) {
    carry += *byte;
    *byte = static_cast<std::uint8_t>(carry);
    carry >>= 8;
  }
  payload.insert(payload.end(), kSuffixBytes, suffix_value);
  payload.push_back(0x80);
  return add_emulation_prevention(payload);
}

bool uses_cabac(Codec codec, ByteView stream) {
  if (codec != Codec::kH264) return true;
  H264HeaderParser parser;
  for (const ByteView nal_unit : split_annex_b(stream)) {
    const NalKind kind = classify_nal_unit(codec, nal_unit);
    if (kind == NalKind::kSequenceParameterSet) parser.add_sequence_parameter_set(BitReader(nal_unit));
    if (kind == NalKind::kPictureParameterSet) parser.add_picture_parameter_set(BitReader(nal_unit));
    if (is_slice(kind)) return parser.parse_slice_header(BitReader(nal_unit)).value_or(H264SliceHeader{}).uses_cabac;
  }
  return false;
}

}  // namespace

void SliceVerifier::add_frame(ByteView frame) {
  const std::vector<ByteView> nal_units = split_annex_b(last_frame_);
  if (parameter_sets_.update(codec_, nal_units)) slice_headers_.clear();
  const auto slice =
      std::ranges::find_if(nal_units, [&](ByteView nal_unit) { return is_slice(classify_nal_unit(codec_, nal_unit)); });
  if (slice != nal_units.end()) {
    if (slice_headers_.size() == kSliceHeaderCount) slice_headers_.pop_front();
    append_nal_unit(slice->first(std::min(slice->size(), kMaxSliceHeaderBytes)), slice_headers_.emplace_back());
  }
  last_frame_.assign(frame.begin(), frame.end());
}

std::optional<std::size_t> SliceVerifier::find_slice(ByteView bytes) const {
  const auto is_match = [&](ByteView nal_unit) {
    return is_slice(classify_nal_unit(codec_, nal_unit)) && !std::ranges::search(nal_unit, bytes).empty();
  };
  const std::vector<ByteView> nal_units = split_annex_b(last_frame_);
  if (std::ranges::count_if(nal_units, is_match) != 1) return std::nullopt;
  return std::ranges::find_if(nal_units, is_match) - nal_units.begin();
}

bool SliceVerifier::verify_slice(std::size_t slice_index) const {
  Bytes parameter_sets;
  parameter_sets_.append_to(parameter_sets);
  const auto prepend_sets = [&](const Bytes& frame) {
    Bytes stream = parameter_sets;
    ByteWriter(stream).write_bytes(frame);
    return stream;
  };
  std::vector<Bytes> preamble;
  std::ranges::transform(slice_headers_, std::back_inserter(preamble), prepend_sets);
  const Bytes frame = prepend_sets(last_frame_);
  const std::vector<ByteView> nal_units = split_annex_b(frame);
  const ByteView& slice = nal_units.at(split_annex_b(parameter_sets).size() + slice_index);
  const bool is_cabac = uses_cabac(codec_, frame);
  const auto hash_altered_frame = [&](std::uint32_t seed, std::uint8_t suffix_value, unsigned increment = 0) {
    Bytes altered;
    for (const ByteView& nal_unit : nal_units) {
      const bool is_altered = is_cabac && &nal_unit == &slice;
      append_nal_unit(is_altered ? ByteView(alter_slice(nal_unit, increment, suffix_value)) : nal_unit, altered);
    }
    return IsolatedDecoder(codec_, preamble, seed).hash_picture(altered);
  };

  const std::optional<std::size_t> hash = hash_altered_frame(/*seed=*/1, 0x00);
  if (!hash || hash != hash_altered_frame(/*seed=*/2, 0xFF)) return false;
  // The decoder itself checks where a CAVLC slice ends.
  if (!is_cabac) return true;
  const unsigned max_increment = codec_ == Codec::kH264 ? kMaxH264Increment : kMaxH265Increment;
  for (unsigned count = kIncrementCount; count > 0; --count) {
    if (hash != hash_altered_frame(/*seed=*/1, 0xA7, max_increment / kIncrementCount * count)) return true;
  }
  return false;
}

}  // namespace ridgeline
