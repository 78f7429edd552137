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

void print_overhead_table(const SourceCounts& source_counts, Channel channel, std::size_t trial_count);
void print_code_speed_table(const SourceCounts& source_counts, double loss_ratio);
void print_kernel_ratio_table(const SourceCounts& source_counts, double loss_ratio);
void print_peer_speed_table(const SourceCounts& source_counts, double loss_ratio);

}  // namespace ridgeline
