// The packet payloads that cameras and gateways exchange. docs/camera-protocol.md has the byte layouts.
// Decoders ignore unknown flags and trailing bytes, so that later versions can append fields.
#pragma once

#include <optional>
#include <vector>

#include "core/block.h"
#include "core/node_info.h"
#include "core/reserve_status.h"
#include "wire/radio_frame.h"

namespace ridgeline {

inline constexpr std::size_t kSymbolHeaderBytes = 14;
inline constexpr std::size_t kSymbolSizeUnit = 8;
inline constexpr std::size_t kMaxSymbolBytes =
    (kMaxPacketPayloadBytes - kSymbolHeaderBytes) / kSymbolSizeUnit * kSymbolSizeUnit;
inline constexpr std::uint8_t kMaxAttempt = 15;
inline constexpr std::uint8_t kSymbolRoundCount = 8;

// Names one sealing of one of a camera's blocks. Only symbols with the same ID can be decoded together.
struct SealedBlockId {
  StreamKind stream = StreamKind::kMain;
  BlockId block;
  // 0 when the block is sent live. Each backfill seals the block anew.
  std::uint8_t attempt = 0;

  [[nodiscard]] bool is_live() const { return attempt == 0; }
  bool operator==(const SealedBlockId&) const = default;
};

// One fountain symbol of a sealed block.
struct Symbol {
  SealedBlockId sealed_block;
  // Changes when source symbols are sent again, so that relays do not drop them as duplicates.
  std::uint8_t round = 0;
  std::uint16_t id = 0;
  std::size_t symbol_size = 0;
  // 0 while the block is filling.
  std::size_t source_count = 0;
  // At most symbol_size bytes. The remaining ones are zero.
  ByteView data;
};

// Omits the trailing zeros of `symbol.data`.
Bytes encode_symbol(const Symbol& symbol);
std::optional<Symbol> decode_symbol(ByteView payload);

// The camera's clock read `camera_time` when it received feedback that was stamped `gateway_time`.
struct ClockEcho {
  BootId gateway_boot_id{};
  MonotonicTime gateway_time;
  MonotonicTime camera_time;
};

// What a camera needs of its gateway's capacity.
struct RateDemand {
  // With repair symbols.
  double main_bytes_per_second = 0;
  // What the camera sends in place of its main stream: the substream, or refresh keyframes.
  double floor_bytes_per_second = 0;
  // The standing queue on its route.
  Duration queue_delay{};
};

// What a gateway allows each of its cameras.
struct RateGrant {
  static constexpr double kMaxShortage = 10;

  // An unwatched camera may send e times less of its main stream per unit.
  double shortage = 0;
  std::optional<double> max_backfill_bytes_per_second;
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
  // As in CameraStatus.
  std::uint64_t lost_block_count = 0;
  bool has_substream = false;
  Duration frame_interval{};
  NodeInfo info;
  // Asks for the first archived block of this camera from this ID on.
  std::optional<BlockId> archive_query;
  // Of either stream. See CapturedFrame.
  bool is_age_unverified = false;
  RateDemand demand;
  ReserveStatus reserve;
};

Bytes encode_status(const StatusMessage& status);
std::optional<StatusMessage> decode_status(ByteView plaintext);

// How the symbols of one live block of the main stream arrived.
struct ReceptionReport {
  // The low 16 bits of the block's sequence number.
  std::uint16_t sequence = 0;
  std::uint16_t received_count = 0;
  // Lost symbols whose predecessor and successor arrived. Unlike fades, such losses grow with symbol size.
  std::uint8_t isolated_loss_count = 0;
  // A symbol crossed a congested relay, so the block's losses may be queue drops.
  bool is_congested = false;
};

// The recent live blocks of one stream and one camera boot that a gateway has decoded.
struct Confirmations {
  std::uint32_t newest_sequence = 0;
  // Bit i stands for newest_sequence - i.
  std::uint32_t bitmap = 0;

  void add_block(std::uint32_t sequence);
  [[nodiscard]] bool contains(std::uint32_t sequence) const;
};

// A live block whose symbols have stopped arriving, although it has not decoded.
struct OverdueBlock {
  StreamKind stream = StreamKind::kMain;
  // The low 16 bits of the block's sequence number.
  std::uint16_t sequence = 0;
  // The camera derives the missing count from this, since the gateway may not know the block's size.
  std::uint16_t received_count = 0;
};

struct SavedRange {
  BlockId first;
  std::uint32_t block_count = 0;

  [[nodiscard]] bool contains(BlockId block) const { return block.to_number() - first.to_number() < block_count; }
};

inline constexpr std::size_t kMaxReceptionReports = 8;
inline constexpr std::size_t kMaxSavedRanges = 8;
inline constexpr std::size_t kMaxOverdueBlocks = 8;

struct ArchiveAnswer {
  // As in StatusMessage::archive_query.
  BlockId query;
  // Empty if the archive certainly has no such block.
  std::optional<BlockHeader> header;
};

// Gateway to camera.
struct FeedbackMessage {
  // The low 32 bits of the seal counter of the latest status.
  std::uint32_t status_counter = 0;
  // Nonzero if the camera must adopt this epoch.
  std::uint32_t granted_epoch = 0;
  MonotonicTime gateway_time;
  UtcTime gateway_utc;
  std::uint8_t watcher_count = 0;
  // The gateway has a ClockEcho of this boot, so it can judge the age of its blocks.
  bool has_clock_bound = false;
  std::vector<ReceptionReport> reports;
  std::vector<SavedRange> saved_ranges;
  // Empty if the gateway knows of no change to the pin.
  std::optional<bool> is_pinned;
  // A viewer wants the substream even while the main stream arrives.
  bool is_substream_requested = false;
  PerStream<Confirmations> confirmations;
  std::vector<OverdueBlock> overdue_blocks;
  // Most wired nodes have agreed with `gateway_utc`.
  bool is_utc_confirmed = false;
  // The gateway reaches too few writable archive nodes to save this camera's blocks.
  bool lacks_archive_quorum = false;
  // The gateway's wired link has no room for this camera.
  bool is_turned_away = false;
  std::optional<ArchiveAnswer> archive_answer;
  RateGrant grant;
  // Not encoded. The camera sets how much later than `gateway_utc` the gateway's time may be.
  Duration utc_uncertainty{};
};

Bytes encode_feedback(const FeedbackMessage& feedback);
std::optional<FeedbackMessage> decode_feedback(ByteView plaintext);

}  // namespace ridgeline
