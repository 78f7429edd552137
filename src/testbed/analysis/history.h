// A run's history in memory. The analysis shares no logic and no limit with the product that it judges.
#pragma once

#include <algorithm>
#include <filesystem>
#include <map>
#include <optional>
#include <set>
#include <stdexcept>
#include <string>
#include <vector>

#include "core/ids.h"
#include "core/units.h"

namespace ridgeline::analysis {

// Since the origin of the test bed's clock.
using Time = Duration;
// Bounds every time in a history, so that sums and differences cannot overflow.
inline constexpr Time kEndOfTime{std::int64_t{1} << 60};

using BlockNumber = std::uint64_t;
// A hash of the `digest` string.
using Digest = std::size_t;
using FrameDigest = std::uint64_t;

// Excludes `end`.
struct Period {
  Time start{};
  Time end{};

  [[nodiscard]] bool contains(Time time) const { return start <= time && time < end; }
  [[nodiscard]] Duration get_length() const { return std::max(end - start, Duration{}); }
  [[nodiscard]] Period intersect(Period other) const {
    return {std::max(start, other.start), std::min(end, other.end)};
  }
};

struct Capture {
  Time time{};
  Duration duration{};
  std::uint64_t size_bytes = 0;
  bool is_keyframe = false;
  Digest digest = 0;
  // Of each frame: the time from `time` to its capture, and its digest if the history has them.
  std::vector<Duration> frame_offsets;
  std::vector<FrameDigest> frame_digests;

  [[nodiscard]] Period get_period() const { return {time, time + duration}; }
  bool operator==(const Capture&) const = default;
};

// An event on the gateway or archive node with this index.
struct NodeEvent {
  Time time{};
  std::uint32_t index = 0;
};

struct ReadBack {
  Time time{};
  Digest digest = 0;
  // The capture time in the block's header, since 1970.
  std::optional<Duration> date;
  bool has_estimated_date = false;
};

// Everything recorded about one block, except by viewers. Event lists are in time order.
struct BlockHistory {
  // A block that never got an epoch, or `is_archive_only`, has the number that follows its predecessor's.
  BlockNumber number = 0;
  // Replaces `number` in the archive.
  std::optional<BlockNumber> archive_number;
  bool has_epoch = true;
  // It was captured before the handshake, and got its epoch later.
  bool has_late_epoch = false;
  // It was never live, and got its epoch only after a later block had been numbered under a lower one.
  bool is_archive_only = false;
  // The first `captured` event, its time, and how many there were.
  Capture capture;
  Time numbering_time{};
  int capture_count = 0;
  // When the camera node first recorded it. After a source's stall, that is long after its capture.
  Time close_time{};
  // How many of the later ones had the first one's time and digest.
  int repeat_count = 0;

  std::uint64_t sent_symbol_count = 0;
  bool is_shed = false;
  // Does not count toward a slow reroute. No event sets it: a fault campaign does, where promise 5 does not apply.
  bool is_exempt = false;
  std::optional<std::uint64_t> received_symbol_count;
  std::vector<NodeEvent> decoded;
  std::vector<NodeEvent> released;
  std::vector<NodeEvent> durable;
  std::optional<Time> saved_time;
  std::vector<ReadBack> read_backs;

  [[nodiscard]] bool is_archived() const { return !durable.empty() || saved_time || !read_backs.empty(); }
  [[nodiscard]] bool matches(Digest digest) const { return capture_count > 0 && digest == capture.digest; }
};

struct ViewerEvent {
  enum class Kind : std::uint8_t {
    kSubscribed,
    kUnsubscribed,
    kPrimed,
    kEarlyFrames,
    kDelivered,
    kRecovered,
    kMissingRange,
    kStallNotice
  };

  Kind kind = Kind::kSubscribed;
  Time time{};
  BlockNumber block = 0;
  // Of a missing range, which starts at `block`.
  BlockNumber last_block = 0;
  Digest digest = 0;
  // When the application got each frame, from `first_frame` on. May be empty for a delivery.
  std::vector<Time> frame_times;
  // Of early frames, one for each of `frame_times`.
  std::vector<FrameDigest> frame_digests;
  std::size_t first_frame = 0;
  // What the application was told: the block's age at `time`, and its capture time since 1970.
  std::optional<Duration> age;
  std::optional<Duration> date;
  // Of a missing range or a stall notice: its cause, and the gateway that served the subscription.
  std::string cause;
  std::optional<std::uint32_t> gateway;

  [[nodiscard]] bool is_live() const { return kind == Kind::kEarlyFrames || kind == Kind::kDelivered; }
};

// One stream of one camera.
struct StreamHistory {
  // In capture order.
  std::vector<BlockHistory> captured;
  // Blocks that other events name but that the camera never recorded.
  std::vector<BlockHistory> uncaptured;
  // By viewer, in time order. Has an entry for every recording viewer. Both streams have each subscription.
  std::map<std::uint32_t, std::vector<ViewerEvent>> viewer_events;
  // Block numbers with their indices in `captured`, sorted.
  std::vector<std::pair<BlockNumber, std::size_t>> index_by_number;

  [[nodiscard]] std::optional<std::size_t> find_index(BlockNumber number) const;
  // Null if the block was never captured.
  [[nodiscard]] const BlockHistory* find_block(BlockNumber number) const;
};

struct CameraHistory {
  StreamHistory main;
  StreamHistory substream;
  // Without a radio path to a running gateway.
  std::vector<Period> unreachable_periods;
};

struct Fault {
  Time time{};
  std::string action;
  std::vector<NodeId> nodes;
  bool is_undo = false;
};

// A radio was busy or deferring for at least half of `period`.
struct Congestion {
  Period period;
  NodeId node;
  std::uint32_t radio = 0;
  double busy_ratio = 0;
  // Whose video it sent meanwhile, ascending.
  std::vector<CameraId> cameras;

  [[nodiscard]] bool has_camera(CameraId camera) const { return std::ranges::binary_search(cameras, camera); }
};

struct History {
  Period interval;
  std::vector<std::uint32_t> recording_viewers;
  std::set<std::uint32_t> slow_viewers;
  // Whether the interval event has a `version`, which commits its writer to the optional events.
  bool is_versioned = false;
  bool is_simulated = true;
  bool is_retransmission_disabled = false;
  bool is_finished = false;
  std::uint32_t gateway_count = 2;
  std::uint32_t archive_count = 3;
  // The true date at time 0, since 1970.
  std::optional<Duration> origin_date;

  // Until when viewers were running, and until when a saved block must be in the read-back.
  Time drain_end{};
  Time read_back_start{};
  // Nor need a block that first became durable before this time, or before the last `retention_bytes` of media did.
  Time retention_start = -kEndOfTime;
  std::optional<std::uint64_t> retention_bytes;
  // The most by which the clocks of two hosts can have differed. 0 on one host.
  Duration clock_error{};

  // In time order.
  std::vector<Fault> faults;
  std::map<CameraId, CameraHistory> cameras;
  std::vector<Congestion> congestions;

  // Neither recording nor slow.
  [[nodiscard]] bool is_ordinary_viewer(std::uint32_t viewer) const {
    return !slow_viewers.contains(viewer) && std::ranges::count(recording_viewers, viewer) == 0;
  }
  [[nodiscard]] bool is_measured(const BlockHistory& block) const { return interval.contains(block.capture.time); }
};

class HistoryError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// Reads OUTPUT_DIRECTORY/history/*.jsonl. Throws HistoryError if a line is malformed or the interval is missing.
History read_history(const std::filesystem::path& output_directory);

}  // namespace ridgeline::analysis
