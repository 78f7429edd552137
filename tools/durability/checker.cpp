#include <fmt/format.h>

#include "durability/commands.h"
#include "durability/ledger.h"

namespace ridgeline::archive {
namespace {

constexpr Duration kPageTimeout = 60s;

struct Counts {
  std::uint64_t intact = 0;
  std::uint64_t altered = 0;
  std::uint64_t missing = 0;
};

ReadPage read_page(ArchiveSession& session, const ReadQuery& query) {
  std::optional<ReadPage> page;
  session.get_client().read_page(session.get_now(), query,
                                 [&](MonotonicTime /*now*/, ReadPage result) { page = std::move(result); });
  if (!session.run_until([&] { return page.has_value(); }, session.get_now() + kPageTimeout) || !page->is_answered)
    throw std::runtime_error(fmt::format("no archive node answered a read of camera {}", query.camera));
  return *std::move(page);
}

// Blocks that were never confirmed may be absent, but must not be altered either.
void check_camera(ArchiveSession& session, CameraId camera, std::set<BlockNumber> unread, Counts& counts) {
  for (std::optional query = ReadQuery{.camera = camera}; query;) {
    const ReadPage page = read_page(session, *query);
    for (const Block& block : page.blocks) {
      const BlockNumber number = block.header.id.to_number();
      const Block expected = make_test_block({camera, number});
      const bool is_saved = unread.erase(number) > 0;
      if (block.header == expected.header && std::ranges::equal(block.media.view(), expected.media.view())) {
        counts.intact += is_saved ? 1 : 0;
      } else {
        ++counts.altered;
        fmt::print("camera {}: block {} is altered\n", camera, number);
      }
    }
    query = page.next;
  }
  counts.missing += unread.size();
  if (!unread.empty())
    fmt::print("camera {}: {} blocks are missing, from {}\n", camera, unread.size(), *unread.begin());
}

}  // namespace

bool check_blocks(const DurabilityOptions& options) {
  const auto ledger = read_ledger(options.ledger_path);
  ArchiveSession session(1, options);
  const auto is_ready = [&](const ArchiveHealth& node) {
    return (node.is_reachable && node.is_reconciled) || node.node.index != options.only_node.value_or(node.node.index);
  };
  const bool is_reconciled =
      session.run_until([&] { return std::ranges::all_of(session.get_client().get_health({}), is_ready); },
                        session.get_now() + options.duration_s * 1s);
  Counts counts;
  for (const auto& [camera, numbers] : ledger) check_camera(session, camera, numbers, counts);
  const bool has_passed = is_reconciled && counts.altered + counts.missing == 0;
  fmt::print("{}: {} saved blocks are intact, {} missing and {} altered{}\n", has_passed ? "PASSED" : "FAILED",
             counts.intact, counts.missing, counts.altered, is_reconciled ? "" : "; not every node has reconciled");
  return has_passed;
}

}  // namespace ridgeline::archive
