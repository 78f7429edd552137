#pragma once

#include <functional>
#include <limits>
#include <memory>
#include <optional>
#include <vector>

#include "archive/placement.h"
#include "core/node.h"
#include "wire/archive_messages.h"

namespace ridgeline {

struct ArchiveClientConfig {
  // Must equal ArchiveConfig::archive_count. With 0, blocks are discarded and every read is incomplete.
  std::uint32_t archive_count = 3;
  // Bounds the blocks that are not yet saved. Beyond it blocks are dropped, and their cameras backfill them.
  std::size_t max_queue_bytes = std::size_t{256} << 20;
  archive::PlacementConfig placement;
};

// Selects the blocks of `camera` that are in the block range and overlap the time range. The defaults select all.
struct ReadQuery {
  CameraId camera = 0;
  // Both inclusive.
  BlockId first_block;
  BlockId last_block = BlockId::from_number(std::numeric_limits<std::uint64_t>::max());
  // `end_utc` is exclusive.
  UtcTime start_utc = UtcTime::min();
  UtcTime end_utc = UtcTime::max();
  // Adds the lead-in: the blocks of the first selected block's GOP that precede it, from `first_block` on, unless one
  // of them is absent.
  bool start_at_keyframe = false;
  // For time-lapse: only keyframe blocks, captured at least `keyframe_spacing` apart.
  bool keyframes_only = false;
  Duration keyframe_spacing{};
  // A page ends with the block that reaches this size. At most 16 MiB are used.
  std::size_t page_bytes = std::size_t{4} << 20;
  // Carried from page to page in ReadPage::next; see archive::ListRequest.
  std::optional<UtcTime> previous_keyframe_utc;
};

struct ReadPage {
  // Verified, in BlockId order, without duplicates. May be empty although `next` is set.
  std::vector<Block> blocks;
  // The query for the next page. Empty after the last page.
  std::optional<ReadQuery> next;
  // True if no saved block can be absent from this page. If false, too few archive nodes are both reachable and
  // caught up: `blocks` has all that the reachable nodes hold, and a gap means "unavailable", not "no footage".
  bool is_complete = false;
  // False if no node answered, or one failed before it had sent its blocks. The page then says nothing about the
  // footage that it lacks, nor does an empty `next` about the end of the range.
  bool is_answered = false;
};

enum class FootageState : std::uint8_t {
  kFootage,
  kNoFootage,
  kUnavailable,
  // Footage with more holes than the timeline can list. It is kUnavailable if too few nodes have answered.
  kPartial,
};

struct TimelineRange {
  UtcTime start_utc;
  UtcTime end_utc;
  FootageState state = FootageState::kUnavailable;
  bool operator==(const TimelineRange&) const = default;
};

struct ArchiveTimeline {
  // Consecutive, and cover the whole query.
  std::vector<TimelineRange> ranges;
  std::vector<archive::TimeRange> estimated_dates;
};

// One archive node, as of its last heartbeat.
struct ArchiveHealth {
  NodeId node;
  // Connected and answering heartbeats. If false, the other fields are out of date.
  bool is_reachable = false;
  // False after a failed write or sync, until one succeeds, and while compaction is far behind.
  bool is_writable = false;
  // Has reconciled with every other archive node since its boot and since it last found damage.
  bool is_reconciled = false;
  // The quota or a full disk deletes footage before the retention period ends.
  bool is_retention_shortened = false;
  std::uint64_t used_bytes = 0;
  Duration oldest_footage_age{};
  // The node's wall clock at the time of the call, or up to `utc_uncertainty` less. Empty unless the node is reachable.
  std::optional<UtcTime> utc;
  NodeInfo info;
  Duration utc_uncertainty{};
  std::vector<archive::DiskStatus> disks;
};

using archive::Hold;

inline constexpr std::size_t kMaxHoldCount = 10'000;

// Names the first invalid field of `hold`, if any.
std::optional<std::string> find_hold_error(const Hold& hold);

enum class HoldStatus : std::uint8_t {
  kOk,
  // Too few archive nodes answered. A list may lack holds, and a change may or may not take effect.
  kUnavailable,
  kNotFound,
  // kMaxHoldCount holds exist.
  kTooMany,
};

struct HoldResult {
  HoldStatus status = HoldStatus::kUnavailable;
  // The hold that was added or released, or all holds in order of `created_utc`.
  std::vector<Hold> holds;
};

// Of the blocks that a gateway stores or passes on.
struct StoreTraffic {
  // How long they wait for the network.
  Duration queue_delay{};
  // Since boot, counting a block once for each time that it has left.
  std::uint64_t delivered_bytes = 0;
  // The part that was passed on for peers.
  std::uint64_t carried_bytes = 0;
};

// A gateway's side of the archive. The gateway forwards the connection events of all wired nodes and the messages of
// archive nodes, and calls poll() from its own poll(), after any other call on this object. The Listener's handlers
// and callbacks run inside handle_message() or poll() only, and may call any method below.
class ArchiveClient : public Node {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;

    // The block is durable on `copy_count` nodes, and its camera may delete it. `copy_count` is at least 2, which makes
    // the block saved, unless archive_count is 1. Repeats if the block is stored again.
    virtual void handle_saved(MonotonicTime now, CameraId camera, BlockId block, int copy_count) = 0;
    // An archive node that has just connected has stored blocks of `camera` up to `epoch`.
    virtual void handle_stored_epoch(MonotonicTime now, CameraId camera, std::uint32_t epoch) = 0;

    // A peer gateway that can pass the block on to the archive: it has the media before any message that is sent after
    // this call, and soon enough for a block that has been queued for `age`.
    virtual std::optional<GatewayId> prepare_carrier(MonotonicTime /*now*/, const BlockHeader& /*header*/,
                                                     Duration /*age*/) {
      return std::nullopt;
    }
    // The media of a block that a peer has lately sent as live video.
    [[nodiscard]] virtual std::optional<SharedBytes> find_live_media(const BlockHeader& /*header*/) const {
      return std::nullopt;
    }
  };

  using RequestId = std::uint64_t;
  using PageCallback = std::function<void(MonotonicTime now, ReadPage page)>;
  using TimelineCallback = std::function<void(MonotonicTime now, ArchiveTimeline timeline)>;
  using HoldCallback = std::function<void(MonotonicTime now, HoldResult result)>;

  // Sends `block` to its camera's archive nodes, and retries until it is saved. Idempotent.
  virtual void store_block(MonotonicTime now, const Block& block) = 0;
  // Of the blocks that no peer passes on, so that a backlog leaves room for live video. Requires a positive rate.
  virtual void set_store_rate_limit(MonotonicTime now, std::optional<DataRate> limit) = 0;
  // Returns false unless `message`, from a peer gateway or an archive node, concerns the forwarding of a block.
  virtual bool handle_forwarding_message(MonotonicTime now, const Message& message) = 0;
  // For a block that is not stored. The metric archive_cameras_without_quorum counts the cameras with a recent block.
  virtual void record_camera_block(MonotonicTime now, CameraId camera) = 0;

  // Calls `callback` exactly once, unless cancelled. No state is kept between pages, so the caller controls the flow
  // by when it asks for ReadPage::next. Requests beyond 32 wait their turn; the caller bounds their number.
  virtual RequestId read_page(MonotonicTime now, const ReadQuery& query, PageCallback callback) = 0;
  // Calls `callback` exactly once, unless cancelled, with the timeline of [start_utc, end_utc). Gaps
  // shorter than kMinHoleDuration count as footage. With over 4096 gaps, runs of short ranges become kPartial.
  virtual RequestId query_timeline(MonotonicTime now, CameraId camera, UtcTime start_utc, UtcTime end_utc,
                                   TimelineCallback callback) = 0;
  // Each calls `callback` exactly once, unless cancelled. kOk for a change means that it is durable on a quorum of each
  // camera's nodes. add_hold() assigns `hold.id` if that is 0, and requires that find_hold_error() finds nothing. It
  // gives kNotFound for the id of a released hold.
  virtual RequestId add_hold(MonotonicTime now, Hold hold, HoldCallback callback) = 0;
  virtual RequestId release_hold(MonotonicTime now, std::uint64_t hold_id, HoldCallback callback) = 0;
  virtual RequestId list_holds(MonotonicTime now, HoldCallback callback) = 0;
  // Does nothing if the request has finished.
  virtual void cancel_request(RequestId request) = 0;

  // Shares `sample` with the archive nodes, and through them with the other gateways.
  virtual void add_camera_clock(MonotonicTime now, const archive::CameraClockSample& sample) = 0;
  // On this gateway's clock, and never later than the truth, whatever the wall clocks do. Empty unless a node that has
  // had a sample of the block's boot has passed it on.
  virtual std::optional<MonotonicTime> find_capture_time(const BlockHeader& header) = 0;

  // True once every archive node has reported its epochs. Stays false while one is down, so use it with a timeout.
  [[nodiscard]] virtual bool has_learned_epochs() const = 0;
  [[nodiscard]] virtual StoreTraffic get_store_traffic(MonotonicTime now) const = 0;
  // Omits retired nodes.
  [[nodiscard]] virtual std::vector<ArchiveHealth> get_health(MonotonicTime now) const = 0;
};

// Dials the archive nodes through context.network, from the first poll(). `listener` must outlive the client.
std::unique_ptr<ArchiveClient> make_archive_client(const NodeContext& context, const ArchiveClientConfig& config,
                                                   ArchiveClient::Listener& listener);

}  // namespace ridgeline
