#include <CLI/CLI.hpp>
#include <cstdio>

#include "fountain/code.h"
#include "fountain/tables.h"

int main(int argc, char** argv) try {
  using namespace ridgeline;
  SourceCounts source_counts{1, 2, 4, 8, 16, 32, 64, 128, 256};
  Channel channel;
  TransferOptions transfer;
  std::size_t trial_count = 5000;

  CLI::App app("Measures the fountain code on one core");
  app.require_subcommand(1)->fallthrough()->option_defaults()->always_capture_default();
  app.add_option("-k,--source-counts", source_counts, "Values of K")
      ->delimiter(',')
      ->check(CLI::Range(std::size_t{1}, kMaxSourceSymbolCount));
  app.add_option("--loss", channel.loss_ratio, "Share of symbols lost")->check(CLI::Range(0.0, 0.9));
  app.add_option("--symbol-size", transfer.symbol_size, "Bytes per symbol in the timed tables")
      ->check(CLI::Range(std::size_t{64}, kMaxSymbolSize));
  app.add_flag("--late-size", transfer.is_block_size_late, "State the block size only from the last source symbol on");
  app.add_option("--expected-size", transfer.expected_size_ratio, "Predicted block size, relative to the real one")
      ->check(CLI::Range(0.0, 100.0));
  app.parse_complete_callback([&] { transfer.loss_ratio = channel.loss_ratio; });

  CLI::App* overhead = app.add_subcommand("overhead", "Symbols needed beyond K");
  overhead->add_option("--burst", channel.burst_length, "Mean burst length in symbols; 0 for independent loss")
      ->check(CLI::Range(0.0, 100.0));
  overhead->add_option("--trials", trial_count, "Blocks per cell")->check(CLI::PositiveNumber);
  overhead->callback([&] { print_overhead_table(source_counts, channel, trial_count); });
  CLI::App* kernel = app.add_subcommand("kernel", "The code beside ISA-L's bare kernel");
  kernel->add_flag("--irregular", transfer.is_irregular, "Halve the last source symbol; reorder one symbol in eight");
  kernel->callback([&] { print_kernel_ratio_table(source_counts, transfer); });
  app.add_subcommand("peers", "The code beside ISA-L Reed-Solomon and lcrq")->callback([&] {
    print_peer_speed_table(source_counts, transfer);
  });
  CLI11_PARSE(app, argc, argv);
  return 0;
} catch (const std::exception& error) {
  std::fprintf(stderr, "fountain_bench: %s\n", error.what());
  return 1;
}
