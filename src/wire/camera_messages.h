// The packet payloads that cameras and gateways exchange. docs/radio-protocol.md has the byte layouts.
#pragma once

#include <optional>
#include <vector>

#include "core/block.h"
#include "wire/radio_frame.h"

namespace ridgeline {

inline constexpr std::size_t kSymbolHeaderBytes = 15;
static_assert(kDropNoticeBytes > kSymbolHeaderBytes);
inline constexpr std::size_t kSymbolSizeUnit = 16;
inline constexpr std::size_t kMaxSymbolBytes =
    (kMaxPacketPayloadBytes - kSymbolHeaderBytes) / kSymbolSizeUnit * kSymbolSizeUnit;
inline constexpr std::uint8_t kMaxAttempt = 63;

// One fountain symbol of a sealed block.
struct Symbol {
  BlockId block;
  // 0 when the block is sent live. Each backfill seals the block anew, so its symbols must not mix with earlier ones.
  std::uint8_t attempt = 0;
  // A CodeKind.
  std::uint8_t code = 0;
  std::uint16_t id = 0;
  std::size_t symbol_size = 0;
  // 0 while the block is filling.
  std::size_t sealed_size = 0;
  // At most symbol_size bytes; the last source symbol is not padded.
  ByteView data;
};

Bytes encode_symbol(const Symbol& symbol);
std::optional<Symbol> decode_symbol(ByteView payload);

// A block's plaintext is its media followed by its header, which is complete only when the block closes.
Bytes encode_block_trailer(const BlockHeader& header);
std::optional<Block> decode_block(const SharedBytes& plaintext);

// The camera's clock read `camera_time` when it received feedback that was stamped `gateway_time`.
struct ClockEcho {
  BootId gateway_boot_id{};
  MonotonicTime gateway_time;
  MonotonicTime camera_time;
};

// Camera to gateway. The first one of a boot requests an epoch.
struct StatusMessage {
  // Until the boot has an epoch, next_block.epoch is the last one that the camera's disk recalls.
  bool has_epoch = false;
  // The camera sends its video to this gateway.
  bool is_primary = false;
  // The camera treats itself as watched. The gateway repeats its feedback until this is right.
  bool is_watched = false;
  BlockId next_block;
  std::optional<GapCause> pause_cause;
  double symbol_loss = 0;
  Duration gop_duration{};
  std::uint64_t unsaved_bytes = 0;
  std::optional<ClockEcho> echo;
  // The last FeedbackMessage::is_pinned of this boot.
  bool is_pinned = false;
};

Bytes encode_status(const StatusMessage& status);
std::optional<StatusMessage> decode_status(ByteView plaintext);

// How the symbols of one live block arrived.
struct ReceptionReport {
  // The low 16 bits of the block's sequence number.
  std::uint16_t sequence = 0;
  std::uint16_t received_count = 0;
  // Lost symbols whose predecessor and successor arrived. Unlike fades, such losses grow with symbol size.
  std::uint8_t isolated_loss_count = 0;
  // A symbol crossed a congested relay, so the block's losses may be queue drops.
  bool is_congested = false;
  // That of the symbol that completed the block.
  SoleLinkWait sole_link_wait{};
};

struct SavedRange {
  BlockId first;
  std::uint32_t block_count = 0;
};

inline constexpr std::size_t kMaxReceptionReports = 8;
inline constexpr std::size_t kMaxSavedRanges = 8;

// Gateway to camera.
struct FeedbackMessage {
  // The low 32 bits of the seal counter of the latest status.
  std::uint32_t status_counter = 0;
  // Nonzero if the camera must adopt this epoch.
  std::uint32_t granted_epoch = 0;
  MonotonicTime gateway_time;
  UtcTime gateway_utc;
  bool is_watched = false;
  // The gateway has a ClockEcho of this boot, so it can judge the age of its blocks.
  bool has_clock_bound = false;
  std::vector<ReceptionReport> reports;
  std::vector<SavedRange> saved_ranges;
  // The gateway knows a later epoch than the one that the status recalled from the camera's disk.
  bool is_disk_outdated = false;
  // Empty if the gateway knows of no change to the pin.
  std::optional<bool> is_pinned;
  // The low bits of the sequence number of the last block that this gateway decoded in time for viewers.
  std::uint16_t delivered_sequence = 0;
  // Live symbols have just arrived past their due time, so the camera should lengthen its blocks.
  bool is_video_late = false;
};

Bytes encode_feedback(const FeedbackMessage& feedback);
std::optional<FeedbackMessage> decode_feedback(ByteView plaintext);

}  // namespace ridgeline
