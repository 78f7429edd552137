#include "media/ffmpeg/separator_detector.h"

#include <algorithm>

namespace ridgeline {
namespace {

// The displaced last byte of a packet would equal a separator of one byte too often. A space is exempt, because a
// camera that pads with it would otherwise have no video.
constexpr std::size_t kMinSeparatorBytes = 2;
constexpr std::size_t kSuffixBytes = 4;
constexpr std::size_t kMinVerifiedFrameCount = 4;
// For each session. Bounds the processor time, and the chance that damaged frames pass several times in a row.
constexpr int kMaxVerificationCount = 32;

Bytes copy_suffix(ByteView bytes) {
  const ByteView suffix = bytes.last(std::min(bytes.size(), kSuffixBytes));
  return {suffix.begin(), suffix.end()};
}

}  // namespace

SeparatorDetector::SeparatorDetector(const SessionDescription& description, std::launch verification_policy)
    : verification_policy_(verification_policy),
      depacketizer_(description.codec, description.payload_type),
      codec_(description.codec),
      verifier_(description.codec) {
  verifier_.add_frame(description.parameter_sets);
}

void SeparatorDetector::add_packet(ByteView packet) {
  if (!is_active_) return;
  collect_verification();
  packet_suffix_ = copy_suffix(packet);
  depacketizer_.push_packet(packet);
  while (const std::optional<AccessUnit> unit = depacketizer_.pop_access_unit()) {
    if (unit->codec != std::exchange(codec_, unit->codec)) verifier_ = SliceVerifier(codec_);
    has_start_point_ |= is_start_point(*unit);
    if (unit->is_damaged || !has_start_point_) continue;
    verifier_.add_frame(unit->data);
    frame_suffix_ = copy_suffix(unit->data);
    // Without reliable marker bits, a frame ends only with the packet after its stray bytes.
    start_verification();
  }
}

void SeparatorDetector::add_stray_bytes(const Bytes& stray_bytes) {
  is_active_ = true;
  if (stray_bytes != std::exchange(candidate_, stray_bytes)) {
    candidate_packet_suffix_.clear();
    verified_suffixes_.clear();
  } else if (candidate_.size() >= kMinSeparatorBytes || candidate_ == Bytes{' '}) {
    candidate_packet_suffix_ = packet_suffix_;
    start_verification();
  }
}

void SeparatorDetector::start_verification() {
  if (verification_.valid() || verification_count_ == kMaxVerificationCount || candidate_packet_suffix_.empty() ||
      frame_suffix_ != candidate_packet_suffix_ || std::ranges::count(verified_suffixes_, frame_suffix_) > 0) {
    return;
  }
  ++verification_count_;
  verified_suffixes_.push_back(std::exchange(candidate_packet_suffix_, {}));
  verification_ = std::async(verification_policy_, [verifier = verifier_] { return verifier.verify_last_frame(); });
}

// If candidate_ has changed during the verification, verified_suffixes_ is empty.
void SeparatorDetector::collect_verification() {
  if (!verification_.valid() || verification_.wait_for(0s) == std::future_status::timeout) return;
  if (!verification_.get()) verified_suffixes_.clear();
  if (verified_suffixes_.size() == kMinVerifiedFrameCount) separator_ = candidate_;
}

}  // namespace ridgeline
