#include "testbed/analysis/checker.h"

#include <fmt/format.h>

#include <algorithm>

#include "testbed/analysis/delivery.h"
#include "testbed/analysis/violations.h"

namespace ridgeline {
namespace {

using namespace analysis;
using Status = Verdict::Status;

constexpr std::array<std::string_view, 5> kPromiseTitles = {"bit-exact or reported missing",
                                                            "in order, once, within 2 s", "saved blocks survive",
                                                            "decodes at 30% symbol loss", "reroutes within 5 s"};
// Indexed by Status.
constexpr std::array<std::string_view, 3> kStatusNames = {"holds", "VIOLATED", "not applicable"};

Verdict judge_violations(const Violations& violations, std::initializer_list<Violation> kinds) {
  std::vector<std::string> counts;
  const ViolationTally* first = nullptr;
  for (const Violation kind : kinds) {
    const auto index = static_cast<std::size_t>(kind);
    const ViolationTally& tally = violations[index];
    if (tally.count == 0) continue;
    counts.push_back(fmt::format("{} {}", tally.count, kViolationNames[index]));
    if (!first || tally.first_time < first->first_time) first = &tally;
  }
  if (!first) return {Status::kHolds};
  return {Status::kViolated, fmt::format("{}; first at {}", fmt::join(counts, ", "), first->first_description)};
}

Verdict judge_decoding(const History& history) {
  if (!history.is_retransmission_disabled) return {Status::kNotApplicable, "link_retry_limit is not 0"};
  if (!history.faults.empty()) return {Status::kNotApplicable, "the scenario has events"};

  std::uint64_t sent_count = 0;
  std::uint64_t undecoded_count = 0;
  std::tuple<Time, CameraId, BlockNumber> first_undecoded{kEndOfTime, 0, 0};
  for (const auto& [camera_id, camera] : history.cameras) {
    const SymbolStatistics statistics = compute_symbol_statistics(history, camera.main);
    if (statistics.lost_symbol_count * 100 > statistics.sent_symbol_count * 30) continue;
    sent_count += statistics.sent_block_count;
    undecoded_count += statistics.undecoded_blocks.size();
    for (const BlockHistory* block : statistics.undecoded_blocks) {
      first_undecoded = std::min(first_undecoded, {block->capture.time, camera_id, block->number});
    }
  }
  if (sent_count == 0) return {Status::kNotApplicable, "no camera had a symbol loss of at most 30%"};

  const std::string figure = fmt::format("{} of {} blocks decoded", sent_count - undecoded_count, sent_count);
  if (undecoded_count * 100 <= sent_count) return {Status::kHolds, figure};
  const auto [time, camera_id, number] = first_undecoded;
  return {Status::kViolated, fmt::format("{}; first at time_us {}, camera {}: block {} was not decoded", figure,
                                         time.count(), camera_id, number)};
}

}  // namespace

bool CheckResult::is_passed() const {
  return !history_error && std::ranges::find(verdicts, Status::kViolated, &Verdict::status) == verdicts.end();
}

CheckResult check_history(const std::filesystem::path& output_directory) {
  using enum Violation;
  try {
    const History history = read_history(output_directory);
    const Violations violations = find_violations(history);
    return {find_incompleteness(history),
            {judge_violations(violations, {kCorrupt, kUnreportedMissing, kWrongDate}),
             judge_violations(violations, {kDuplicate, kOutOfOrder, kLate, kHeldBack, kUnderstatedAge}),
             judge_violations(violations, {kSavedLost, kSavedWithoutQuorum, kNeverSaved}), judge_decoding(history),
             judge_violations(violations, {kSlowReroute})}};
  } catch (const HistoryError& error) {
    return {.history_error = error.what()};
  }
}

std::string format_check_result(const CheckResult& result) {
  std::string text;
  for (std::size_t index = 0; index < result.verdicts.size(); ++index) {
    const Verdict& verdict = result.verdicts[index];
    text += fmt::format("promise {} ({}): ", index + 1, kPromiseTitles[index]);
    if (result.history_error && verdict.status != Status::kViolated) {
      text += "unknown\n";
      continue;
    }
    text += kStatusNames[static_cast<std::size_t>(verdict.status)];
    text += verdict.detail.empty() ? "\n" : fmt::format(": {}\n", verdict.detail);
  }
  if (result.history_error) text += fmt::format("the history cannot pass: {}\n", *result.history_error);
  return text;
}

}  // namespace ridgeline
