#pragma once

#include <map>

#include "core/bytes.h"

namespace ridgeline::archive {

// Holds pieces of one file that arrive in any order, and returns them as contiguous runs. It sweeps the file
// cyclically, so each region has accumulated for a whole sweep when its turn comes.
class WriteBuffer {
 public:
  struct Run {
    std::uint64_t offset = 0;
    std::size_t size_bytes = 0;
    std::vector<SharedBytes> pieces;
  };

  // Requires that `bytes` overlaps no other piece.
  void add_piece(std::uint64_t offset, SharedBytes bytes);
  // Ends the run at a gap, or with the piece that reaches `max_bytes`. Requires get_size() > 0.
  Run take_next_run(std::size_t max_bytes);
  // Takes back the bytes of `run` after its last sector boundary, if they are less than its last piece. The next run
  // there then starts with them, so that the file system need not read the sector to complete it.
  void retain_partial_sector(Run& run);
  [[nodiscard]] std::size_t get_size() const { return size_bytes_; }

 private:
  std::map<std::uint64_t, SharedBytes> pieces_;
  std::size_t size_bytes_ = 0;
  std::uint64_t sweep_offset_ = 0;
};

}  // namespace ridgeline::archive
