#include <fmt/format.h>

#include <fstream>

#include "core/error.h"
#include "durability/commands.h"
#include "durability/ledger.h"

namespace ridgeline::archive {
namespace {

std::string describe_nodes(const std::vector<ArchiveHealth>& nodes) {
  std::vector<std::string_view> states;
  states.reserve(nodes.size());
  for (const ArchiveHealth& node : nodes)
    states.emplace_back(!node.is_reachable ? "down" : node.is_reconciled ? "reconciled" : "repairing");
  return fmt::format("{}", fmt::join(states, " "));
}

}  // namespace

void record_blocks(const DurabilityOptions& options) {
  std::ofstream ledger(options.ledger_path, std::ios::app);
  if (!ledger) throw ConfigError("cannot write --ledger " + options.ledger_path.string());
  ledger.exceptions(std::ios::badbit | std::ios::failbit);
  std::uint64_t saved_count = 0;
  ArchiveSession session(0, options);
  session.saved_callback = [&](BlockKey key) {
    ledger << format_ledger_line(key) << std::flush;
    ++saved_count;
  };
  // A later run gets a later epoch.
  const auto epoch = static_cast<std::uint32_t>(std::time(nullptr));
  const MonotonicTime start = session.get_now();
  const std::uint32_t block_count = options.duration_s * 1s / kTestBlockDuration * options.camera_count;
  std::string states;
  for (std::uint32_t index = 0; index < block_count; ++index) {
    session.run_until([] { return false; }, start + kTestBlockDuration * index / options.camera_count);
    const BlockKey key{index % options.camera_count, BlockId{epoch, index / options.camera_count}.to_number()};
    session.get_client().store_block(session.get_now(), make_test_block(key));
    const std::string new_states = describe_nodes(session.get_client().get_health(session.get_now()));
    if (std::exchange(states, new_states) == new_states) continue;
    fmt::print("{:.1f} s: {}; {} saved\n", to_seconds(session.get_now() - start), states, saved_count);
    std::fflush(stdout);
  }
  session.run_until([&] { return saved_count == block_count; }, session.get_now() + 5s);
  fmt::print("{} of {} blocks were confirmed as saved\n", saved_count, block_count);
}

}  // namespace ridgeline::archive
