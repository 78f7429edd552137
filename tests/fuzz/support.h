// In a fuzz target every checksum and radio tag is 0, and sealing neither encrypts nor verifies. The linker substitutes
// those functions, so the product has no switch for it.
#pragma once

#include <algorithm>
#include <array>
#include <map>

#include "core/node.h"

namespace ridgeline {

inline constexpr MonotonicTime kFuzzStartTime{100s};

// Each target defines this.
void run_fuzz_input(ByteView input);

// Requires that whatever `decode` accepts can be encoded, and then survives a round trip unchanged.
template <typename Input, typename Decode, typename Encode>
void check_round_trip(const Input& input, const Decode& decode, const Encode& encode) {
  const auto decoded = decode(input);
  if (!decoded) return;
  const Bytes encoded = encode(*decoded);
  const auto decoded_again = decode(encoded);
  RIDGELINE_CHECK(decoded_again && encode(*decoded_again) == encoded);
}

// Reads the fuzzer's input as a list of edits to valid frames, messages or files. That reaches states for which the
// fuzzer would otherwise have to guess a whole exchange. An edit names a channel, and which of its items to change.
class Mutator {
 public:
  explicit Mutator(ByteView input);

  // Applies the edits for the next item of `channel`.
  void mutate_item(std::size_t channel, Bytes& item);
  // Without edits, a target requires that its workload succeeds, so that it cannot silently stop covering anything.
  [[nodiscard]] bool has_edits() const { return !edits_.empty(); }

 private:
  static constexpr std::size_t kChannelCount = 64;
  enum class Operation : std::uint8_t { kOverwrite, kAdd, kInsert, kTruncate, kReplay };
  struct Edit {
    Operation operation;
    std::size_t offset;
    ByteView bytes;
  };
  struct Channel {
    std::size_t item_count = 0;
    Bytes first_item;
  };

  // By channel and item index.
  std::multimap<std::pair<std::size_t, std::size_t>, Edit> edits_;
  std::array<Channel, kChannelCount> channels_;
};

// Replaces each file with its mutation. Each file is a channel.
void mutate_files(FileSystem& file_system, Mutator& mutator);

Block make_fuzz_block(CameraId camera, std::uint32_t sequence, MonotonicTime capture_time);

struct FixedWallClock final : WallClock {
  [[nodiscard]] UtcTime get_utc(MonotonicTime now) const override {
    return UtcTime{1'800'000'000s} + now.time_since_epoch();
  }
};

}  // namespace ridgeline
