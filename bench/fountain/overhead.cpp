#include <fmt/core.h>

#include <numeric>

#include "fountain/tables.h"
#include "fountain/test_block.h"

namespace ridgeline {
namespace {

// Overhead does not depend on the symbol size, so the trials use the smallest that ISA-L vectorizes.
constexpr std::size_t kSymbolSize = 64;

// A two-state Markov chain whose stationary loss is channel.loss_ratio.
bool draw_next_loss(Channel channel, bool was_lost, Random& random) {
  if (channel.burst_length == 0) return random.draw_bernoulli(channel.loss_ratio);
  const double recovery_probability = 1 / channel.burst_length;
  return random.draw_bernoulli(was_lost ? 1 - recovery_probability
                                        : recovery_probability * channel.loss_ratio / (1 - channel.loss_ratio));
}

// Symbols are sent in order from id 0, as a camera sends them.
std::size_t measure_overhead(const TestBlock& block, Channel channel, Random& random) {
  FountainDecoder decoder = block.make_decoder();
  std::size_t received_count = 0;
  bool is_lost = random.draw_bernoulli(channel.loss_ratio);
  for (std::uint32_t symbol_id = 0;; ++symbol_id, is_lost = draw_next_loss(channel, is_lost, random)) {
    if (is_lost) continue;
    ++received_count;
    if (block.send_symbol(symbol_id, decoder)) break;
  }
  RIDGELINE_CHECK(decoder.take_block() == block.bytes);
  return received_count - block.source_count;
}

}  // namespace

void print_overhead_table(const SourceCounts& source_counts, Channel channel, std::size_t trial_count) {
  fmt::print("| K | mean overhead, symbols | 99th percentile |\n| --- | --- | --- |\n");
  for (const std::size_t source_count : source_counts) {
    const TestBlock block(source_count * kSymbolSize, kSymbolSize);
    Random random(source_count);
    std::vector<std::size_t> overheads(trial_count);
    std::ranges::generate(overheads, [&] { return measure_overhead(block, channel, random); });
    std::ranges::sort(overheads);
    fmt::print("| {} | {:.3f} | {} |\n", source_count,
               std::accumulate(overheads.begin(), overheads.end(), 0.0) / trial_count,
               overheads[trial_count * 99 / 100]);
  }
}

}  // namespace ridgeline
