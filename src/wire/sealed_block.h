// A block on the radio: a nonce, and then separately authenticated segments, so that a gateway can verify each frame
// before the block is complete. Zero bytes may separate segments. docs/camera-protocol.md has the byte layout.
#pragma once

#include <memory>
#include <vector>

#include "wire/camera_messages.h"
#include "wire/sealing.h"

namespace ridgeline {

// The next whole frames of a block.
struct MediaSegment {
  ByteView records;
  // The block's totals, including these frames.
  std::uint16_t frame_count = 0;
  Duration duration{};
  // From the capture of the block's first frame to that of the first of these.
  Duration capture_offset{};
  // The block's trailer. It may be without frames.
  bool is_last = false;
};

class BlockSealer {
 public:
  // Seals `header`, whose frame_count and duration the segments replace. `expected_media_size` affects only speed.
  BlockSealer(const Key& camera_key, SealNonce nonce, const BlockHeader& header, std::uint8_t attempt,
              std::size_t expected_media_size);

  // Tells the gateway to leave the block to backfill, which may correct its date.
  void mark_date_provisional();
  void append_segment(const MediaSegment& segment);
  // Appends zeros up to a multiple of `symbol_size`.
  void pad_symbol(std::size_t symbol_size);

  [[nodiscard]] const SealedBlockId& get_id() const { return id_; }
  [[nodiscard]] ByteView get_sealed() const { return sealed_; }

 private:
  void seal_segment(ByteView prefix, ByteView plaintext);

  SealedBlockId id_;
  SegmentCipher cipher_;
  std::uint32_t segment_count_ = 0;
  Bytes sealed_;
};

// Verifies and decrypts each segment once, directly into the block's media, which its early frames share.
class BlockOpener {
 public:
  BlockOpener(const Key& camera_key, CameraId camera, SealedBlockId id) : scope_{camera_key, camera}, id_(id) {}

  // `prefix` is the start of the sealed block, and at least as long as in earlier calls. Appends the newly verified
  // frames to `frames`. Returns false if a segment is not authentic; no call may follow then.
  bool open_prefix(ByteView prefix, std::vector<EarlyFrame>& frames);
  // Empty unless `sealed` is authentic and includes the trailer. No call may follow.
  std::optional<Block> open_block(ByteView sealed);

  [[nodiscard]] bool has_provisional_date() const { return has_provisional_date_; }
  [[nodiscard]] std::size_t get_memory_bytes() const { return media_->size(); }

 private:
  bool open_segments(ByteView sealed, std::vector<EarlyFrame>* frames);
  bool open_header(ByteView prefix, ByteView sealed);
  bool open_media(ByteView prefix, ByteView sealed, std::vector<EarlyFrame>* frames);
  bool open_segment(ByteView prefix, ByteView sealed, MutableByteView plaintext);
  void reserve_media(std::size_t size_bytes);

  SealScope scope_;
  SealedBlockId id_;
  std::optional<SegmentCipher> cipher_;
  // Where the next segment or its padding starts.
  std::size_t offset_ = 0;
  std::uint32_t segment_count_ = 0;
  BlockHeader header_;
  std::size_t expected_media_size_ = 0;
  std::shared_ptr<Bytes> media_ = std::make_shared<Bytes>();
  int early_frame_count_ = 0;
  bool has_provisional_date_ = false;
  bool is_complete_ = false;
};

}  // namespace ridgeline
