#pragma once

#include <array>
#include <optional>
#include <vector>

#include "fountain/code.h"
#include "wire/camera_messages.h"

namespace ridgeline {

// Collects the symbols of one camera's blocks. It keeps counting a block's symbols after it has decoded, since the
// camera sizes its redundancy from how many arrive.
class BlockAssembler {
 public:
  // Longer than a block's pacing window plus its time in the mesh.
  static constexpr Duration kAssemblyLifetime = 2600ms;

  enum class Outcome { kAdded, kDuplicate, kRejected };
  struct Result {
    Outcome outcome = Outcome::kAdded;
    // Set by the symbol that completes the block.
    std::optional<Bytes> sealed_block;
  };
  // `is_congested` and `sole_link_wait` are those of the symbol's packet.
  Result add_symbol(MonotonicTime now, const Symbol& symbol, bool is_congested, SoleLinkWait sole_link_wait);

  // A queue has dropped a symbol of this live block.
  void mark_congested(BlockId block);

  struct Summary {
    BlockId block;
    ReceptionReport report;
  };
  // Removes the expired assemblies, and returns the summaries of the live ones.
  std::vector<Summary> remove_expired(MonotonicTime now);

  // Symbols of this live block will be ignored once its assembly has expired. Call it only for a verified block.
  void mark_verified(BlockId block);

 private:
  struct Assembly {
    BlockId block;
    std::uint8_t attempt = 0;
    std::uint8_t code = 0;
    std::size_t symbol_size = 0;
    MonotonicTime expiry_time;
    // Empty once decoded.
    std::optional<FountainDecoder> decoder;
    std::vector<bool> is_received;
    bool is_congested = false;
    SoleLinkWait sole_link_wait{};
    bool is_verified = false;
  };

  [[nodiscard]] std::size_t predict_block_size() const;

  // Oldest first.
  std::vector<Assembly> assemblies_;
  BlockId last_expired_block_;
  // Of the last live blocks that decoded, newest first.
  std::array<std::size_t, 3> recent_block_sizes_{};
  // A drop notice can arrive before its block's first symbol.
  std::optional<BlockId> last_congested_block_;
};

}  // namespace ridgeline
