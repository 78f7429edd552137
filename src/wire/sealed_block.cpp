#include "wire/sealed_block.h"

#include <algorithm>

#include "wire/block_header.h"

namespace ridgeline {
namespace {

// Later versions may add types, which older gateways verify and skip.
enum class SegmentType : std::uint8_t { kPadding, kHeader, kMedia, kTrailer, kProvisionalDate };

constexpr std::size_t kSizeBytes = 3;
constexpr std::size_t kOffsetBytes = 3;
// A segment's prefix is authenticated but not encrypted. It starts with the type and the plaintext's size.
constexpr std::size_t kCommonPrefixBytes = 1 + kSizeBytes;
constexpr std::size_t kMediaPrefixBytes = kCommonPrefixBytes + 2 + 4 + kOffsetBytes;
constexpr Duration kMaxCaptureOffset{(1 << 8 * kOffsetBytes) - 1};

bool has_media(SegmentType type) { return type == SegmentType::kMedia || type == SegmentType::kTrailer; }

Bytes start_prefix(SegmentType type, std::size_t plaintext_size) {
  Bytes prefix;
  prefix.reserve(kMediaPrefixBytes);
  ByteWriter writer(prefix);
  writer.write(type);
  writer.write(plaintext_size, kSizeBytes);
  return prefix;
}

// The subkey binds the camera and the boot, and the nonce binds the sealing and the segment's index.
Bytes make_associated_data(const SealedBlockId& id, ByteView prefix) {
  Bytes data;
  data.reserve(sizeof(id) + prefix.size());
  ByteWriter writer(data);
  writer.write(id.stream);
  writer.write(id.block.to_number());
  writer.write(id.attempt);
  writer.write_bytes(prefix);
  return data;
}

}  // namespace

BlockSealer::BlockSealer(const Key& camera_key, SealNonce nonce, const BlockHeader& header, std::uint8_t attempt,
                         std::size_t expected_media_size)
    : id_{header.stream, header.id, attempt}, cipher_({camera_key, header.camera}, nonce) {
  expected_media_size = std::min(expected_media_size, kMaxBlockBytes);
  sealed_.reserve(expected_media_size * 5 / 4 + kMaxSymbolBytes);
  ByteWriter writer(sealed_);
  write_seal_nonce(writer, nonce);
  Bytes plaintext;
  ByteWriter plaintext_writer(plaintext);
  write_block_header(plaintext_writer, header);
  plaintext_writer.write(expected_media_size, kSizeBytes);
  seal_segment(start_prefix(SegmentType::kHeader, plaintext.size()), plaintext);
}

void BlockSealer::mark_date_provisional() { seal_segment(start_prefix(SegmentType::kProvisionalDate, 0), {}); }

void BlockSealer::append_segment(const MediaSegment& segment) {
  Bytes prefix = start_prefix(segment.is_last ? SegmentType::kTrailer : SegmentType::kMedia, segment.records.size());
  ByteWriter writer(prefix);
  writer.write(segment.frame_count);
  writer.write(static_cast<std::uint32_t>(segment.duration.count()));
  writer.write(std::clamp(segment.capture_offset, 0us, kMaxCaptureOffset).count(), kOffsetBytes);
  seal_segment(prefix, segment.records);
}

void BlockSealer::pad_symbol(std::size_t symbol_size) {
  sealed_.resize((sealed_.size() + symbol_size - 1) / symbol_size * symbol_size);
}

void BlockSealer::seal_segment(ByteView prefix, ByteView plaintext) {
  ByteWriter(sealed_).write_bytes(prefix);
  cipher_.seal_segment(segment_count_++, make_associated_data(id_, prefix), plaintext, sealed_);
}

bool BlockOpener::open_prefix(ByteView prefix, std::vector<EarlyFrame>& frames) {
  return open_segments(prefix, &frames);
}

std::optional<Block> BlockOpener::open_block(ByteView sealed) {
  if (media_->empty()) reserve_media(sealed.size());
  if (!open_segments(sealed, nullptr) || !is_complete_) return std::nullopt;
  return Block{header_, SharedBytes(media_, *media_)};
}

bool BlockOpener::open_segments(ByteView sealed, std::vector<EarlyFrame>* frames) {
  if (!cipher_) {
    if (sealed.size() < kSealNonceBytes) return true;
    ByteReader reader(sealed);
    cipher_.emplace(scope_, read_seal_nonce(reader));
    offset_ = kSealNonceBytes;
  }
  while (!is_complete_) {
    while (offset_ < sealed.size() && SegmentType{sealed[offset_]} == SegmentType::kPadding) ++offset_;
    const ByteView rest = sealed.subspan(offset_);
    ByteReader reader(rest);
    const auto type = reader.read<SegmentType>();
    const std::size_t body_size = reader.read<std::size_t>(kSizeBytes) + kSealTagBytes;
    const std::size_t prefix_size = has_media(type) ? kMediaPrefixBytes : kCommonPrefixBytes;
    if (rest.size() < prefix_size + body_size) return true;
    if ((type == SegmentType::kHeader) != (segment_count_ == 0)) return false;

    const ByteView prefix = rest.first(prefix_size);
    const ByteView body = rest.subspan(prefix_size, body_size);
    if (!(has_media(type) ? open_media(prefix, body, frames) : open_header(prefix, body))) return false;
    offset_ += prefix_size + body_size;
    has_provisional_date_ |= type == SegmentType::kProvisionalDate;
    is_complete_ = type == SegmentType::kTrailer;
  }
  return true;
}

// Also skips a segment of an unknown type.
bool BlockOpener::open_header(ByteView prefix, ByteView sealed) {
  Bytes plaintext(sealed.size() - kSealTagBytes);
  if (!open_segment(prefix, sealed, plaintext)) return false;
  if (segment_count_ > 1) return true;
  ByteReader reader(plaintext);
  header_ = read_block_header(reader);
  header_.stream = id_.stream;
  expected_media_size_ = std::min(reader.read<std::size_t>(kSizeBytes), kMaxBlockBytes);
  return reader.is_valid() && header_.camera == scope_.camera && header_.id == id_.block;
}

bool BlockOpener::open_media(ByteView prefix, ByteView sealed, std::vector<EarlyFrame>* frames) {
  const std::size_t start = media_->size();
  const std::size_t end = start + sealed.size() - kSealTagBytes;
  if (end > kMaxBlockBytes) return false;
  if (end > media_->capacity()) reserve_media(std::max(end, expected_media_size_) * 5 / 4);
  media_->resize(end);
  const MutableByteView records = MutableByteView(*media_).subspan(start);
  if (!open_segment(prefix, sealed, records)) return false;

  ByteReader reader(prefix.subspan(kCommonPrefixBytes));
  header_.frame_count = reader.read<std::uint16_t>();
  header_.duration = Duration{reader.read<std::uint32_t>()};
  const Duration capture_offset{reader.read<std::int64_t>(kOffsetBytes)};
  // A segment of several frames ends the block's early frames.
  if (frames != nullptr && header_.frame_count == early_frame_count_ + 1 && !records.empty()) {
    ++early_frame_count_;
    frames->push_back({header_, SharedBytes(media_, records), capture_offset});
  }
  return true;
}

bool BlockOpener::open_segment(ByteView prefix, ByteView sealed, MutableByteView plaintext) {
  return cipher_->open_segment(segment_count_++, make_associated_data(id_, prefix), sealed, plaintext);
}

// Early frames keep the previous buffer alive.
void BlockOpener::reserve_media(std::size_t size_bytes) {
  auto media = std::make_shared<Bytes>();
  media->reserve(size_bytes);
  media->assign(media_->begin(), media_->end());
  media_ = std::move(media);
}

}  // namespace ridgeline
