#pragma once

#include <cstddef>
#include <vector>

// Each function prints a Markdown table with rows for the given values of K.
namespace ridgeline {

using SourceCounts = std::vector<std::size_t>;

struct Channel {
  double loss_ratio = 0.3;
  // Mean number of consecutive lost symbols. 0 selects independent loss.
  double burst_length = 0;
};

struct TransferOptions {
  double loss_ratio = 0;
  std::size_t symbol_size = 1360;
  // As in live video, only the last source symbol and the repair symbols state the block size.
  bool is_block_size_late = false;
  // As in real traffic, the last source symbol is partial, and every eighth one is overtaken by its successor.
  bool is_irregular = false;
  // The decoder's expected_block_size, relative to the block's size.
  double expected_size_ratio = 1;
};

void print_overhead_table(const SourceCounts& source_counts, Channel channel, std::size_t trial_count);
void print_kernel_ratio_table(const SourceCounts& source_counts, const TransferOptions& options);
void print_peer_speed_table(const SourceCounts& source_counts, const TransferOptions& options);

}  // namespace ridgeline
