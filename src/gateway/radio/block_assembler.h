#pragma once

#include <optional>
#include <variant>
#include <vector>

#include "fountain/code.h"
#include "wire/sealed_block.h"

namespace ridgeline {

// Turns one camera's symbols into verified frames and blocks. It keeps counting a live block's symbols after it has
// decoded, since the camera sizes its redundancy from how many arrive.
class BlockAssembler {
 public:
  // Longer than the time for which a camera repairs a block.
  static constexpr Duration kAssemblyLifetime = 2800ms;
  // Most fades are shorter, and link retries then complete the block.
  static constexpr Duration kOverdueDelay = 100ms;
  static constexpr Duration kOverdueReportInterval = 300ms;

  struct DecodedBlock {
    Block block;
    // False for backfill.
    bool is_live = false;
    bool has_provisional_date = false;
  };
  // How the symbols of a live block of the main stream arrived.
  struct Summary {
    CameraId camera = 0;
    BlockId block;
    ReceptionReport report;
  };
  struct OverdueReport {
    CameraId camera = 0;
    std::vector<OverdueBlock> blocks;
  };
  // Precedes the Summary of a block that has lost most of its symbols to the radio.
  struct HeavyLossReport {
    CameraId camera = 0;
    ReceptionReport report;
  };
  using Events = std::vector<std::variant<EarlyFrame, DecodedBlock, Summary, OverdueReport, HeavyLossReport>>;

  struct Arrival {
    MonotonicTime time;
    // The packet's mark.
    bool is_congested = false;
    bool needs_early_frames = false;
  };
  enum class Outcome { kAdded, kDuplicate, kRejected };

  // If `awaits_late_symbols`, relays keep video through long fades, and so an interrupted block may still complete.
  explicit BlockAssembler(CameraId camera, bool awaits_late_symbols = false)
      : camera_(camera), awaits_late_symbols_(awaits_late_symbols) {}

  void set_key(const Key& camera_key) { camera_key_ = camera_key; }
  Outcome add_symbol(const Arrival& arrival, const Symbol& symbol, Events& events);
  // Removes the expired assemblies, and reports them and the overdue ones.
  void sweep_assemblies(MonotonicTime now, Events& events);

  // Of the undecoded blocks.
  [[nodiscard]] std::size_t get_memory_bytes() const { return memory_bytes_; }
  // Requires get_memory_bytes() > 0.
  void abandon_largest_block();

 private:
  struct Decoding {
    FountainDecoder decoder;
    BlockOpener opener;
  };
  struct Assembly {
    SealedBlockId id;
    std::size_t symbol_size = 0;
    MonotonicTime expiry_time;
    // Null once the block has been decoded or abandoned.
    std::unique_ptr<Decoding> decoding;
    std::size_t memory_bytes = 0;
    std::vector<bool> is_received;
    std::uint16_t received_count = 0;
    MonotonicTime overdue_time = kNever;
    // A symbol has shown that the camera has closed the block.
    bool is_closed = false;
    bool is_congested = false;
    bool is_verified = false;
    bool is_loss_reported = false;
  };

  Assembly* find_assembly(const SealedBlockId& id);
  Assembly* add_assembly(MonotonicTime now, const Symbol& symbol);
  bool decode_symbol(Assembly& assembly, const Symbol& symbol, bool needs_early_frames, Events& events);
  void end_decoding(Assembly& assembly);
  [[nodiscard]] bool is_expired(MonotonicTime now, const Assembly& assembly) const;
  [[nodiscard]] bool has_later_block(const SealedBlockId& id, std::uint64_t min_distance) const;
  [[nodiscard]] bool has_heavy_loss(MonotonicTime now, const Assembly& assembly) const;
  [[nodiscard]] static ReceptionReport make_report(const Assembly& assembly);

  CameraId camera_;
  bool awaits_late_symbols_;
  Key camera_key_{};
  // Oldest first. Backfill has its own limit, so it cannot displace live blocks.
  std::vector<Assembly> live_assemblies_;
  std::vector<Assembly> backfill_assemblies_;
  // The newest verified live block whose assembly has expired.
  PerStream<BlockId> expired_blocks_;
  // Of the last block that decoded.
  PerStream<std::size_t> sealed_sizes_{};
  std::size_t memory_bytes_ = 0;
  std::vector<EarlyFrame> early_frames_;
};

}  // namespace ridgeline
