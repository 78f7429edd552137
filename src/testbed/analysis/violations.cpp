#include "testbed/analysis/violations.h"

#include <fmt/format.h>

#include <algorithm>
#include <limits>
#include <unordered_set>

#include "core/random.h"
#include "testbed/analysis/contention.h"
#include "testbed/analysis/delivery.h"
#include "testbed/analysis/exemptions.h"

namespace ridgeline::analysis {
namespace {

using Kind = ViewerEvent::Kind;

constexpr std::size_t kExampleCount = 8;
constexpr Duration kNoticeLimit = 3s;
constexpr Duration kRerouteLimit = 5s;
// Ingest cannot see the shortest delay from the IP camera, nor a camera node that of the route from its gateway.
constexpr Duration kAgeTolerance = 100ms;
constexpr Duration kDateTolerance = 1s;
// A block that is saved later than this after its capture was backfilled.
constexpr Duration kSaveLimit = 3s;
// Backfill that saves nothing for this long has stalled.
constexpr Duration kBackfillStallLimit = 15s;

// When a viewer was first told about a block.
struct NoticeTimes {
  Time range = kEndOfTime;
  Time stall = kEndOfTime;
};

// Returns one entry for each block of `stream.captured`.
std::vector<NoticeTimes> find_notice_times(const StreamHistory& stream, std::span<const ViewerEvent> events) {
  std::vector<NoticeTimes> times(stream.captured.size());
  const auto mark_blocks = [&](BlockNumber first, BlockNumber last, Time NoticeTimes::*field, Time time) {
    const auto first_block = std::ranges::lower_bound(stream.captured, first, {}, &BlockHistory::number);
    for (auto block = first_block; block != stream.captured.end() && block->number <= last; ++block) {
      // Otherwise one wide range at the start would excuse every later gap.
      if (field == &NoticeTimes::range && time < block->capture.time) continue;
      Time& notice_time = times[static_cast<std::size_t>(block - stream.captured.begin())].*field;
      notice_time = std::min(notice_time, time);
    }
  };
  for (auto event = events.begin(); event != events.end(); ++event) {
    if (event->kind == Kind::kMissingRange) {
      mark_blocks(event->block, event->last_block, &NoticeTimes::range, event->time);
    } else if (event->kind == Kind::kStallNotice) {
      const auto delivery = std::ranges::find(event, events.end(), Kind::kDelivered, &ViewerEvent::kind);
      const BlockNumber last = delivery == events.end() ? std::numeric_limits<BlockNumber>::max() : delivery->block;
      mark_blocks(event->block, last, &NoticeTimes::stall, event->time);
    }
  }
  return times;
}

// The period in which backfill must make progress.
Period get_backfill_window(const History& history) {
  return {history.drain_end - kSaveLimit - kBackfillStallLimit, history.drain_end - kSaveLimit};
}

// If so, the camera had a route, and the archive kept up.
bool is_live_video_saved(const StreamHistory& stream, Period window) {
  Duration saved_duration{};
  for (const BlockHistory& block : stream.captured) {
    if (block.saved_time && *block.saved_time - block.capture.time <= kSaveLimit)
      saved_duration += window.intersect(block.capture.get_period()).get_length();
  }
  return saved_duration >= window.get_length() * 95 / 100;
}

// Adds the violations of one stream of one camera to `violations`.
class StreamChecker {
 public:
  StreamChecker(const History& history, CameraId camera_id, bool is_substream, const Exemptions& exemptions,
                const std::set<CameraId>& contending_cameras, Violations& violations)
      : history_(history),
        camera_id_(camera_id),
        camera_(history.cameras.at(camera_id)),
        is_substream_(is_substream),
        stream_(is_substream ? camera_.substream : camera_.main),
        exemptions_(exemptions),
        contending_cameras_(contending_cameras),
        violations_(violations) {}

  void check_all() {
    check_numbering();
    for (const auto& [viewer, events] : stream_.viewer_events) {
      checked_viewer_ = viewer;
      check_deliveries(viewer, events);
      for (const ViewerEvent& event : events) check_claimed_times(viewer, event);
      for (const Subscription& subscription : find_subscriptions(history_, stream_, events)) {
        check_early_frames(viewer, subscription.events);
        check_notices(viewer, subscription);
      }
    }
    checked_viewer_.reset();
    if (is_substream_) return;
    for (const auto* blocks : {&stream_.captured, &stream_.uncaptured}) {
      for (const BlockHistory& block : *blocks) {
        check_release(block);
        check_archive(block);
      }
    }
    check_gaps();
    check_backfill();
  }

 private:
  template <typename... Arguments>
  void add(Violation violation, Time time, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    ViolationTally& tally = violations_[static_cast<std::size_t>(violation)];
    // Reservoir sampling.
    const std::uint64_t slot = tally.count < kExampleCount ? tally.count : mix_seed(0, tally.count) % (tally.count + 1);
    const bool is_first = tally.count++ == 0 || time < tally.first_time;
    if (!is_first && slot >= kExampleCount) return;
    const std::string description =
        fmt::format("time_us {}, camera {}{}: {}", time.count(), camera_id_, is_substream_ ? " substream" : "",
                    fmt::format(format, std::forward<Arguments>(arguments)...));
    if (slot == tally.examples.size() && slot < kExampleCount) tally.examples.emplace_back();
    if (slot < kExampleCount) tally.examples[slot] = {time, camera_id_, is_substream_, checked_viewer_, description};
    if (!is_first) return;
    tally.first_time = time;
    tally.first_description = description;
  }

  void check_numbering() {
    const BlockHistory* previous = nullptr;
    BlockNumber last_number = 0;
    BlockNumber last_archive_number = 0;
    for (const BlockHistory& block : stream_.captured) {
      if (!block.has_epoch) continue;
      if (block.capture_count > 1) {
        add(Violation::kDuplicate, block.capture.time, "{} captured blocks have the number {}", block.capture_count,
            block.number);
      }
      if (previous && block.capture == previous->capture) {
        add(Violation::kDuplicate, block.capture.time, "block {} repeats block {}", block.number, previous->number);
      }
      const bool is_out_of_order = block.number < last_number;
      if (is_out_of_order) {
        add(Violation::kOutOfOrder, block.capture.time, "block {} was captured after block {}", block.number,
            last_number);
      }
      if (!block.is_archive_only) last_number = block.number;
      if (block.is_archived() || block.is_archive_only) {
        const BlockNumber number = block.archive_number.value_or(block.number);
        if (number < last_archive_number && !is_out_of_order) {
          add(Violation::kOutOfOrder, block.capture.time, "block {} was archived before block {}", number,
              last_archive_number);
        }
        last_archive_number = number;
      }
      previous = &block;
    }
  }

  void check_deliveries(std::uint32_t viewer, std::span<const ViewerEvent> events) {
    std::unordered_set<BlockNumber> delivered;
    BlockNumber highest = 0;
    for (const ViewerEvent& event : events) {
      if (event.kind != Kind::kDelivered && event.kind != Kind::kPrimed && event.kind != Kind::kRecovered) continue;
      const BlockHistory* block = stream_.find_block(event.block);
      if (!block || !block->matches(event.digest)) {
        add(Violation::kCorrupt, event.time, "viewer {} got block {}, which {}", viewer, event.block,
            block ? "differs from the captured one" : "was never captured");
      }
      if (event.kind == Kind::kPrimed) continue;

      if (!delivered.insert(event.block).second) {
        add(Violation::kDuplicate, event.time, "viewer {} got block {} again", viewer, event.block);
      } else if (event.kind == Kind::kDelivered && event.block < highest) {
        add(Violation::kOutOfOrder, event.time, "viewer {} got block {} after block {}", viewer, event.block, highest);
      }
      if (event.kind == Kind::kRecovered) continue;
      highest = std::max(highest, event.block);
      if (block && event.time - block->capture.time > kDeliveryLimit) {
        add(Violation::kLate, event.time, "viewer {} got block {} {:.3f} ms after its capture", viewer, event.block,
            to_milliseconds(event.time - block->capture.time));
      }
    }
  }

  void check_date(const BlockHistory& block, std::optional<Duration> date, Time time, bool is_live) {
    if (!date || !history_.origin_date) return;
    const Duration error = *date - *history_.origin_date - block.capture.time;
    if (std::chrono::abs(error) <= kDateTolerance + history_.clock_error ||
        exemptions_.may_be_misdated(camera_id_, block) ||
        (is_live && exemptions_.may_precede_correction(camera_id_, block)))
      return;
    add(Violation::kWrongDate, time, "the date of block {} is {:+.3f} s from its true capture time", block.number,
        to_seconds(error));
  }

  void check_claimed_times(std::uint32_t viewer, const ViewerEvent& event) {
    const BlockHistory* block = event.is_live() ? stream_.find_block(event.block) : nullptr;
    if (!block) return;
    check_date(*block, event.date, event.time, /*is_live=*/true);
    const Duration true_age = event.time - block->capture.time;
    if (event.age && true_age - *event.age > kAgeTolerance + history_.clock_error) {
      add(Violation::kUnderstatedAge, event.time,
          "viewer {} was told that block {} was {:.0f} ms old, but it was {:.0f} ms old", viewer, event.block,
          to_milliseconds(*event.age), to_milliseconds(true_age));
    }
  }

  // A camera records a block when it closes it, which a fault or the end of the run prevents.
  [[nodiscard]] bool may_be_unclosed(const ViewerEvent& early_frames) const {
    const Period window{early_frames.time - kDeliveryLimit, early_frames.time + kDeliveryLimit};
    return window.end >= history_.drain_end ||
           std::ranges::any_of(find_down_periods(history_, {Role::kCamera, camera_id_}),
                               [&](Period period) { return window.contains(period.start); });
  }

  void check_early_frame_contents(std::uint32_t viewer, const ViewerEvent& event) {
    const BlockHistory* block = stream_.find_block(event.block);
    if (!block) {
      if (!may_be_unclosed(event)) {
        add(Violation::kCorrupt, event.time, "viewer {} got early frames of block {}, which was never captured", viewer,
            event.block);
      }
      return;
    }
    for (std::size_t offset = 0; offset < event.frame_digests.size(); ++offset) {
      const std::size_t frame = event.first_frame + offset;
      const Time time = event.frame_times[offset];
      const std::vector<FrameDigest>& digests = block->capture.frame_digests;
      if (frame >= digests.size() || digests[frame] != event.frame_digests[offset]) {
        add(Violation::kCorrupt, time, "viewer {} got early frame {} of block {}, which differs from the captured one",
            viewer, frame, event.block);
      }
      if (time - block->capture.time > kDeliveryLimit) {
        add(Violation::kLate, time, "viewer {} got early frame {} of block {} {:.3f} ms after the block's capture",
            viewer, frame, event.block, to_milliseconds(time - block->capture.time));
      }
    }
  }

  // Within a subscription, each block's early frames are a prefix of it, and precede it and everything later.
  void check_early_frames(std::uint32_t viewer, std::span<const ViewerEvent> events) {
    constexpr std::size_t kWholeBlock = std::numeric_limits<std::size_t>::max();
    // The latest block, and how many of its frames the application has.
    std::pair<BlockNumber, std::size_t> position{0, 0};
    for (const ViewerEvent& event : events) {
      if (!event.is_live()) continue;
      const auto [latest_block, frame_count] = position;
      if (event.kind == Kind::kDelivered) {
        if (event.block < latest_block && frame_count != kWholeBlock) {
          add(Violation::kOutOfOrder, event.time, "viewer {} got block {} after an early frame of block {}", viewer,
              event.block, latest_block);
        }
        position = std::max(position, {event.block, kWholeBlock});
        continue;
      }
      check_early_frame_contents(viewer, event);
      const Time time = event.frame_times.front();
      const std::size_t expected_frame = event.block == latest_block ? frame_count : 0;
      if (event.block < latest_block) {
        add(Violation::kOutOfOrder, time, "viewer {} got an early frame of block {} after block {}", viewer,
            event.block, latest_block);
      } else if (event.first_frame < expected_frame) {
        add(Violation::kDuplicate, time, "viewer {} got frame {} of block {} again", viewer, event.first_frame,
            event.block);
      } else if (event.first_frame > expected_frame) {
        add(Violation::kOutOfOrder, time, "viewer {} got early frame {} of block {} before frame {}", viewer,
            event.first_frame, event.block, expected_frame);
      }
      position = std::max(position, {event.block, event.first_frame + event.frame_times.size()});
    }
  }

  void check_notices(std::uint32_t viewer, const Subscription& subscription) {
    const std::vector<Outcome> outcomes = compute_outcomes(stream_, subscription.events);
    const std::vector<NoticeTimes> notice_times = find_notice_times(stream_, subscription.events);
    auto later_delivery = subscription.events.begin();
    for (std::size_t index = subscription.first_index; index < outcomes.size(); ++index) {
      const BlockHistory& block = stream_.captured[index];
      if (outcomes[index].is_delivered || !history_.is_measured(block)) continue;
      later_delivery = std::find_if(later_delivery, subscription.events.end(), [&](const ViewerEvent& event) {
        return event.kind == Kind::kDelivered && event.block >= block.number;
      });
      const auto [range_time, stall_time] = notice_times[index];
      const Time deadline = block.capture.time + kNoticeLimit;
      if (later_delivery != subscription.events.end() && range_time > later_delivery->time) {
        add(Violation::kUnreportedMissing, later_delivery->time,
            "viewer {} got block {} before a missing range covered block {}", viewer, later_delivery->block,
            block.number);
      } else if (deadline <= subscription.period.end && std::min(range_time, stall_time) > deadline) {
        add(Violation::kUnreportedMissing, deadline,
            "viewer {} had no missing range or stall notice for block {} 3 s after its capture", viewer, block.number);
      }
    }
  }

  void check_release(const BlockHistory& block) {
    if (!history_.is_simulated) return;
    for (const NodeEvent& release : block.released) {
      // A gateway that got the block from a peer has no decode to compare with.
      const auto decode = std::ranges::find(block.decoded, release.index, &NodeEvent::index);
      if (decode == block.decoded.end() || release.time <= decode->time) continue;
      // Nor has one that was stopped in between.
      const auto down_periods = find_down_periods(history_, {Role::kGateway, release.index});
      if (std::ranges::any_of(down_periods, [&](Period period) {
            return Period{decode->time - kPowerLossDelay, release.time}.contains(period.start);
          })) {
        continue;
      }
      add(Violation::kHeldBack, release.time, "gateway {} released block {} {} us after decoding it", release.index,
          block.number, (release.time - decode->time).count());
    }
  }

  void check_archive(const BlockHistory& block) {
    bool is_read_back = false;
    for (const ReadBack& read_back : block.read_backs) {
      if (block.matches(read_back.digest)) {
        is_read_back = true;
        check_date(block, read_back.date, read_back.time, /*is_live=*/false);
      } else {
        add(Violation::kCorrupt, read_back.time, "the archive returned block {} with bytes that were never captured",
            block.number);
      }
    }
    if (!block.saved_time) return;
    if (*block.saved_time + history_.clock_error < find_quorum_time(block, std::min(2U, history_.archive_count))) {
      add(Violation::kSavedWithoutQuorum, *block.saved_time,
          "block {} was saved before it was durable on two archive nodes", block.number);
    }
    if (!is_read_back && !exemptions_.may_be_absent(block)) {
      add(Violation::kSavedLost, *block.saved_time, "block {} was saved but not read back", block.number);
    }
  }

  // Counts the gaps of the recording viewer that has more of them.
  void check_gaps() {
    std::vector<Gap> worst_gaps;
    std::uint32_t worst_viewer = 0;
    for (const std::uint32_t viewer : history_.recording_viewers) {
      auto gaps = find_gaps(history_, camera_id_, compute_reception(camera_, viewer).shown_periods);
      std::erase_if(gaps,
                    [&](const Gap& gap) { return gap.period.get_length() - gap.exempt_duration <= kRerouteLimit; });
      if (gaps.size() <= worst_gaps.size()) continue;
      worst_gaps = std::move(gaps);
      worst_viewer = viewer;
    }
    for (const Gap& gap : worst_gaps) {
      add(Violation::kSlowReroute, gap.period.start,
          "viewer {} had no picture for {:.3f} s while the camera was reachable", worst_viewer,
          to_seconds(gap.period.get_length()));
    }
  }

  // Footage may wait for airtime, but not beyond the end of a run in whose last seconds its route had some to spare.
  void check_backfill() {
    const Period window = get_backfill_window(history_);
    const auto is_backfilled = [&](const BlockHistory& block) {
      return block.saved_time >= window.start &&
             block.capture.time<window.start&& * block.saved_time - block.capture.time> kSaveLimit;
    };
    const auto unsaved = std::ranges::find_if(stream_.captured, [&](const BlockHistory& block) {
      return history_.is_measured(block) && block.capture.time < window.start && !block.saved_time &&
             !exemptions_.may_be_lost_with_camera(camera_id_, block);
    });
    if (unsaved == stream_.captured.end() || std::ranges::any_of(stream_.captured, is_backfilled) ||
        contending_cameras_.contains(camera_id_) || !is_live_video_saved(stream_, window))
      return;
    add(Violation::kNeverSaved, unsaved->capture.time, "block {} was never saved, although there was spare capacity",
        unsaved->number);
  }

  const History& history_;
  CameraId camera_id_;
  const CameraHistory& camera_;
  bool is_substream_;
  const StreamHistory& stream_;
  const Exemptions& exemptions_;
  const std::set<CameraId>& contending_cameras_;
  Violations& violations_;
  std::optional<std::uint32_t> checked_viewer_;
};

// A gateway's file that lacks lines hides `saved` events, and no violation would reveal that.
std::optional<BlockNumber> find_delivery_without_gateway_events(const CameraHistory& camera) {
  for (const auto& [viewer, events] : camera.main.viewer_events) {
    for (const ViewerEvent& event : events) {
      const BlockHistory* block = event.kind == Kind::kDelivered ? camera.main.find_block(event.block) : nullptr;
      if (block && (block->decoded.empty() || block->released.empty())) return event.block;
    }
  }
  return std::nullopt;
}

// A system that saves nothing would otherwise keep promise 3.
bool is_nothing_saved(const History& history) {
  const auto is_on_wired_node = [](const Fault& fault) {
    return std::ranges::any_of(fault.nodes, is_wired, &NodeId::role);
  };
  if (history.archive_count == 0 || std::ranges::any_of(history.faults, is_on_wired_node)) return false;
  bool is_any_due = false;
  for (const auto& [camera_id, camera] : history.cameras) {
    for (const BlockHistory& block : camera.main.captured) {
      if (block.saved_time) return false;
      is_any_due |= !block.decoded.empty() && block.decoded.front().time + kSaveLimit < history.drain_end;
    }
  }
  return is_any_due;
}

}  // namespace

Violations find_violations(const History& history) {
  Violations violations;
  const Exemptions exemptions(history);
  const std::set<CameraId> contending_cameras = find_contending_cameras(history, get_backfill_window(history));
  for (const auto& [camera_id, camera] : history.cameras) {
    for (const bool is_substream : {false, true}) {
      StreamChecker(history, camera_id, is_substream, exemptions, contending_cameras, violations).check_all();
    }
  }
  if (is_nothing_saved(history)) {
    violations[static_cast<std::size_t>(Violation::kNeverSaved)] = {1, history.interval.start, "no block was saved"};
  }
  return violations;
}

std::optional<std::string> find_incompleteness(const History& history) {
  if (history.is_versioned && !history.is_finished) return "there is no \"finished\" event";
  bool has_measured_block = false;
  for (const auto& [camera_id, camera] : history.cameras) {
    has_measured_block |= std::ranges::any_of(camera.main.captured,
                                              [&](const BlockHistory& block) { return history.is_measured(block); });
    if (const auto block = history.is_versioned ? find_delivery_without_gateway_events(camera) : std::nullopt) {
      return fmt::format("camera {} block {} was delivered, but has no \"decoded\" or no \"released\" event", camera_id,
                         *block);
    }
  }
  if (!has_measured_block) return "no block was captured in the measured interval";
  return std::nullopt;
}

}  // namespace ridgeline::analysis
