#include "media/ffmpeg/separator_detector.h"

#include <algorithm>

#include "media/nal_unit.h"

namespace ridgeline {
namespace {

// The displaced last byte of a packet would equal a shorter separator too often.
constexpr std::size_t kMinSeparatorBytes = 2;
constexpr std::size_t kSuffixBytes = 4;
constexpr std::size_t kMinVerifiedFrameCount = 4;
// Needs no decoder. Displaced bytes would have to be the same in this many consecutive frames, or packets.
constexpr std::uint64_t kMinPaddedCount = 8;
// As rare by chance as the repeats that kMinVerifiedFrameCount needs.
constexpr std::size_t kMinRepeatCount = kMinVerifiedFrameCount + 1;
// For each session. Bounds the processor time, and the chance that damaged frames pass several times in a row.
constexpr int kMaxVerificationCount = 32;

Bytes copy_suffix(ByteView bytes) {
  const ByteView suffix = bytes.last(std::min(bytes.size(), kSuffixBytes));
  return {suffix.begin(), suffix.end()};
}

bool is_line_end(const Bytes& bytes) { return bytes == Bytes{'\r'} || bytes == Bytes{'\n'}; }

bool is_zero_padding(ByteView bytes) { return !bytes.empty() && bytes.front() == 0 && is_padding(bytes); }

}  // namespace

SeparatorDetector::SeparatorDetector(const SessionDescription& description, std::launch verification_policy)
    : verification_policy_(verification_policy),
      depacketizer_(description.codec, description.payload_type),
      codec_(description.codec),
      verifier_(description.codec) {
  verifier_.add_frame(description.parameter_sets);
}

void SeparatorDetector::add_packet(ByteView packet) {
  collect_verification();
  packet_suffix_ = copy_suffix(packet);
  depacketizer_.push_packet(packet);
  const std::optional<RtpPacket> header = parse_rtp_packet(packet);
  is_rtp_packet_ = header.has_value();
  if (header) {
    if (std::exchange(lacks_stray_bytes_, true)) {
      missing_repeat_counts_.at(has_marker_ ? 1 : 0) = kMinRepeatCount;
      candidate_packet_count_ = 0;
    }
    has_marker_ = header->has_marker;
    const std::int64_t ticks = depacketizer_.unwrap_timestamp(header->timestamp);
    if (std::exchange(packet_ticks_, ticks) != ticks) ++frame_index_;
  }
  while (const std::optional<AccessUnit> unit = depacketizer_.pop_access_unit()) {
    if (unit->codec != std::exchange(codec_, unit->codec)) verifier_ = SliceVerifier(codec_);
    if (is_start_point(*unit)) start_point_ticks_ = unit->presentation_ticks;
    if (unit->is_damaged || !start_point_ticks_) continue;
    verifier_.add_frame(unit->data);
    frame_ticks_ = unit->presentation_ticks;
    // Without reliable marker bits, a frame ends only with the packet after its stray bytes.
    start_verification();
  }
}

void SeparatorDetector::add_stray_bytes(const Bytes& stray_bytes) {
  check_zero_padding(stray_bytes);
  std::size_t& missing_count = missing_repeat_counts_.at(has_marker_ ? 1 : 0);
  if (std::exchange(lacks_stray_bytes_, false) && missing_count > 0) --missing_count;
  if (stray_bytes == separator_ || is_separator(stray_bytes, has_marker_)) return;
  const bool is_repeat = stray_bytes == candidate_ || (is_line_end(stray_bytes) && is_line_end(candidate_));
  candidate_ = stray_bytes;
  if (!is_repeat || frame_index_ > last_candidate_frame_index_ + 1) first_candidate_frame_index_ = frame_index_;
  last_candidate_frame_index_ = frame_index_;
  candidate_packet_count_ = is_repeat ? candidate_packet_count_ + 1 : 1;
  const std::uint64_t frame_count = frame_index_ + 1 - first_candidate_frame_index_;
  if (!is_repeat) {
    candidate_packet_suffix_.clear();
    verified_suffixes_.clear();
  } else if (is_padding(candidate_) && std::max(frame_count, candidate_packet_count_) >= kMinPaddedCount) {
    learn_candidate();
  } else {
    candidate_packet_suffix_ = packet_suffix_;
    candidate_ticks_ = packet_ticks_;
    start_verification();
  }
}

// A NAL unit never ends with a zero (H.264 7.4.1, H.265 7.4.2.1), but one fragment in 256 does.
void SeparatorDetector::check_zero_padding(const Bytes& stray_bytes) {
  pads_with_zeros_ |= is_rtp_packet_ && is_zero_padding(stray_bytes) &&
                      (has_marker_ || (stray_bytes.size() >= kMinSeparatorBytes && stray_bytes[1] == 0));
}

bool SeparatorDetector::is_separator(const Bytes& stray_bytes, bool has_marker) const {
  if ((pads_with_zeros_ && is_zero_padding(stray_bytes)) || line_ends_.contains(stray_bytes)) return true;
  if (separator_.empty() || stray_bytes != separator_) return false;
  // Where one byte follows every packet, a displaced byte makes two. Cameras pad with the others irregularly too.
  return separator_.size() >= kMinSeparatorBytes || missing_repeat_counts_.at(has_marker ? 1 : 0) == 0 ||
         separator_ == Bytes{' '} || is_padding(separator_);
}

void SeparatorDetector::learn_candidate() {
  separator_ = candidate_;
  if (is_line_end(candidate_)) line_ends_.insert(candidate_);
}

// Verifies the slice of the last packet that the candidate has followed.
void SeparatorDetector::start_verification() {
  if (verification_.valid() || verification_count_ == kMaxVerificationCount || candidate_packet_suffix_.empty() ||
      candidate_ticks_ != frame_ticks_) {
    return;
  }
  const std::optional<std::size_t> slice_index = verifier_.find_slice(candidate_packet_suffix_);
  if (!slice_index) return;
  Bytes slice_suffix = copy_suffix(verifier_.get_nal_unit(*slice_index));
  if (std::ranges::count(verified_suffixes_, slice_suffix) > 0) return;
  candidate_packet_suffix_.clear();
  ++verification_count_;
  verified_suffixes_.push_back(std::move(slice_suffix));
  verification_ = std::async(verification_policy_,
                             [verifier = verifier_, index = *slice_index] { return verifier.verify_slice(index); });
}

// If candidate_ has changed during the verification, verified_suffixes_ is empty.
void SeparatorDetector::collect_verification() {
  if (!verification_.valid() || verification_.wait_for(0s) == std::future_status::timeout) return;
  if (!verification_.get()) verified_suffixes_.clear();
  if (verified_suffixes_.size() >= kMinVerifiedFrameCount) learn_candidate();
}

}  // namespace ridgeline
