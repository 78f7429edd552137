#include <fmt/format.h>

#include "gateway/http/archive_reader.h"
#include "gateway/http/camera_pose.h"
#include "gateway/http/handlers.h"
#include "gateway/http/live_queue.h"
#include "gateway/http/local_client.h"
#include "gateway/http/request_parameters.h"
#include "gateway/http/utc_text.h"
#include "media/frame_record.h"
#include "steering/pose_sei.h"
#include "wire/block_header.h"

namespace ridgeline {
namespace {

// For a keyframe that this gateway or a peer has cached, and for one that a live camera has yet to send.
constexpr Duration kCachedKeyframeTimeout = 300ms;
constexpr Duration kNextKeyframeTimeout = 3s;
// A gateway primes with two keyframes if the later one has only just arrived.
constexpr Duration kNewerKeyframeTimeout = 20ms;
constexpr int kDefaultMaxAgeSeconds = 30;
constexpr int kMaxWidth = 8192;
constexpr std::size_t kMaxNearbyBlockCount = 16;
// By how much a camera's dates can be ahead of a gateway's while both are right.
constexpr Duration kMaxDateLead = 1s;
// A client may have rounded the start of the footage down.
constexpr Duration kMaxRoundingError = 1ms;

// The last of `blocks` that starts by `time` and lasts until it, or until a successor that follows without a hole.
// Null if `time` is in a gap.
const BlockHeader* find_block_at(const std::vector<Block>& blocks, UtcTime time) {
  const BlockHeader* found = nullptr;
  for (std::size_t index = 0; index < blocks.size(); ++index) {
    const BlockHeader& header = blocks[index].header;
    const bool has_successor = index + 1 < blocks.size() && blocks[index + 1].header.id == header.id.get_successor();
    UtcTime end = header.capture_utc + std::max<Duration>(header.duration, 1us);
    if (has_successor && blocks[index + 1].header.capture_utc - end < kMinHoleDuration)
      end = std::max(end, blocks[index + 1].header.capture_utc);
    if (header.capture_utc - (found == nullptr ? kMaxRoundingError : 0us) <= time && time < end) found = &header;
  }
  return found;
}

class SnapshotRequest {
 public:
  SnapshotRequest(Exchange& exchange, const PictureQuery& query)
      : exchange_(exchange),
        server_(exchange.server),
        query_(query),
        host_(server_, exchange.connection.get_executor()) {}

  Task<Picture> read_past_picture(UtcTime time) {
    ArchiveReader& reader = open_archive();
    // Consecutive blocks can overlap, or be apart, by less than a hole.
    const ArchiveQuery query{exchange_.camera, time - kMinHoleDuration, time + kMinHoleDuration};
    const std::vector<Block> blocks = co_await reader.read_first_blocks(query, kMaxNearbyBlockCount);
    const BlockHeader* header = find_block_at(blocks, time);
    if (header == nullptr) throw_for_empty_range(reader);
    is_date_estimated_ = has_estimated_date(*header);
    time = std::max(header->capture_utc, std::min(time, header->capture_utc + header->duration - 1us));
    reader.select_range(time, time + 1us, std::nullopt, header->is_keyframe ? header->id : BlockId{});
    std::optional<Picture> picture;
    if (const std::optional<Block> keyframe = co_await reader.read_block())
      picture = co_await decode_archived(*keyframe);
    if (!picture) throw_for_empty_range(reader);
    co_return *std::move(picture);
  }

  Task<Picture> read_latest_picture(Duration max_age) {
    const CameraSnapshot camera = co_await read_camera(exchange_);
    LiveQueue queue(exchange_.connection.get_executor(), max_age);
    LocalClient live_host(server_, exchange_.connection.get_executor());
    live_host.start(queue);
    live_host.use_client([&](ViewerClient& client, MonotonicTime now) {
      client.subscribe(now, camera.camera, {.is_keyframes_only = true, .is_recording = true});
    });
    const auto has_recent_video = [&](Duration age_limit) {
      return !camera.stall_cause || (camera.last_picture_age && *camera.last_picture_age <= age_limit);
    };
    if (has_recent_video(max_age)) co_await wait_for_keyframe(queue, camera.gop_duration, kCachedKeyframeTimeout);
    // A keyframe that missed its live deadline reaches only the archive.
    if (!picture_ || get_age() > camera.gop_duration + kLiveDeadline) co_await search_archive(max_age);
    // A picture also ages during the waits and its decoding.
    const auto has_picture = [&] { return picture_ && get_age() <= max_age; };
    if (!has_picture() && has_recent_video(kLiveDeadline))
      co_await wait_for_keyframe(queue, camera.gop_duration, kNextKeyframeTimeout);
    if (!has_picture()) {
      throw HttpError(http::status::service_unavailable, "no_picture",
                      fmt::format("camera {} has sent no keyframe that is known to be from the last {} s",
                                  camera.camera, max_age / 1s));
    }
    // The camera may have sent its first status during the waits.
    const CameraSnapshot latest = co_await read_camera(exchange_);
    picture_->is_age_unverified = camera.is_age_unverified || latest.is_age_unverified;
    co_return *std::move(picture_);
  }

  [[nodiscard]] bool is_date_estimated() const { return is_date_estimated_; }
  // Of the latest picture.
  [[nodiscard]] Duration get_age() const { return server_.get_now() - capture_time_; }

 private:
  // Any verified picture will do, so incomplete replies are accepted.
  ArchiveReader& open_archive() { return reader_.emplace(host_, exchange_.camera, /*allows_incomplete=*/true); }

  Task<std::optional<Picture>> decode_blocks(std::vector<Block> blocks) {
    const SlotPool::Slot slot = acquire_slot(server_.snapshot_slots);
    const auto encode = [blocks = std::move(blocks), query = query_]() -> std::optional<Picture> {
      std::optional<Snapshot> snapshot = make_jpeg_snapshot(blocks, query.max_width, query.quantizer);
      if (!snapshot) return std::nullopt;
      return Picture{*std::move(snapshot), find_pose_text(parse_leading_keyframe(blocks.front().media))};
    };
    co_return co_await call_on(server_.picture_workers.choose_executor(), encode);
  }

  Task<std::optional<Picture>> decode_archived(Block keyframe) {
    std::optional<Picture> picture = co_await decode_blocks(std::vector(1, keyframe));
    if (!picture) picture = co_await decode_blocks(co_await reader_->read_refresh_period(keyframe));
    co_return picture;
  }

  Task<> wait_for_keyframe(LiveQueue& queue, Duration gop_duration, Duration timeout) {
    std::optional<LiveQueue::Entry> newest;
    MonotonicTime now = server_.get_now();
    for (MonotonicTime deadline = now + timeout; now < deadline; now = server_.get_now()) {
      if (auto entry = queue.try_pop(now)) {
        newest = std::move(entry);
        deadline = now - newest->capture_time < gop_duration ? now : now + kNewerKeyframeTimeout;
      } else {
        co_await queue.wait_for_block(deadline - now);
      }
    }
    if (!newest) co_return;
    picture_ = co_await decode_blocks(std::vector(1, newest->block));
    picture_block_ = newest->block.header.id;
    if (picture_)
      capture_time_ = newest->capture_time + (picture_->snapshot.capture_utc - newest->block.header.capture_utc);
  }

  // Whether the keyframe after `keyframe`, if any, is dated between it and `utc`. If not, a clock has stepped back, and
  // the date of `keyframe` does not give its age.
  Task<bool> is_date_consistent(BlockHeader keyframe, UtcTime utc) {
    const ArchiveQuery query{.camera = exchange_.camera,
                             .begin = UtcTime::min(),
                             .end = UtcTime::max(),
                             .first_block = keyframe.id.get_successor(),
                             .keyframe_spacing = 0s};
    const std::vector<Block> later = co_await reader_->read_first_blocks(query, 1);
    co_return std::ranges::all_of(later, [&](const Block& block) {
      return block.header.capture_utc > keyframe.capture_utc && block.header.capture_utc <= utc + kMaxDateLead;
    });
  }

  Task<std::optional<MonotonicTime>> find_capture_time(BlockHeader header) {
    const auto find_time = [header](Gateway& gateway, MonotonicTime /*now*/) {
      return gateway.get_archive().find_capture_time(header);
    };
    co_return co_await server_.call_gateway(find_time);
  }

  Task<> search_archive(Duration max_age) {
    try {
      co_await read_newer_picture(max_age);
    } catch (const ArchiveUnavailableError&) {
      // The camera's next keyframe may still come.
    }
  }

  // Replaces picture_ if the archive has a newer one.
  Task<> read_newer_picture(Duration max_age) {
    const MonotonicTime now = server_.get_now();
    // Only a date finds an archived picture, so this gateway's own clock will not do.
    const auto find_utc = [now](Gateway& gateway, MonotonicTime /*call_time*/) {
      return gateway.find_confirmed_utc(now);
    };
    const std::optional<UtcTime> confirmed_utc = co_await server_.call_gateway(find_utc);
    if (!confirmed_utc) co_return;
    const UtcTime utc = *confirmed_utc;
    ArchiveReader& reader = open_archive();
    const UtcTime oldest = picture_ ? picture_->snapshot.capture_utc + 1us : utc - max_age;
    const ArchiveReader::Timeline timeline = co_await reader.read_timeline(oldest, utc);
    if (timeline.reply.spans.empty()) co_return;
    UtcTime end = timeline.reply.spans.back().end;
    // The newest keyframe of a gradual refresh may not have a whole picture yet.
    for (int attempt_count = 0; attempt_count < 2; ++attempt_count) {
      reader.select_range(end - kMinHoleDuration, end);
      const std::optional<Block> keyframe = co_await reader.read_block();
      if (!keyframe || keyframe->header.capture_utc < oldest || (picture_ && keyframe->header.id <= picture_block_))
        co_return;
      if (has_estimated_date(keyframe->header)) co_return;
      if (!co_await is_date_consistent(keyframe->header, utc + (server_.get_now() - now))) co_return;
      // The wall clocks may have stepped back since the picture was dated, so only its camera's clock bounds its age.
      const std::optional<MonotonicTime> capture_time = co_await find_capture_time(keyframe->header);
      if (!capture_time) co_return;
      if (std::optional<Picture> picture = co_await decode_archived(*keyframe)) {
        const Duration offset = picture->snapshot.capture_utc - keyframe->header.capture_utc;
        capture_time_ = std::min(now - (utc - picture->snapshot.capture_utc), *capture_time + offset);
        picture_ = std::move(picture);
        co_return;
      }
      end = keyframe->header.capture_utc;
    }
  }

  Exchange& exchange_;
  ServerState& server_;
  PictureQuery query_;
  std::optional<ArchiveReader> reader_;
  LocalClient host_;
  std::optional<Picture> picture_;
  // Of picture_.
  MonotonicTime capture_time_;
  BlockId picture_block_;
  bool is_date_estimated_ = false;
};

}  // namespace

Task<Picture> read_picture(Exchange& exchange, PictureQuery query) {
  SnapshotRequest source(exchange, query);
  Picture picture;
  if (query.time) {
    picture = co_await source.read_past_picture(*query.time);
  } else {
    picture = co_await source.read_latest_picture(query.max_age);
    picture.age = source.get_age();
  }
  picture.is_date_estimated = source.is_date_estimated();
  co_return picture;
}

Task<> send_picture(Exchange& exchange, const Picture& picture) {
  exchange.connection.set_header("Ridgeline-Capture-Time", format_utc(picture.snapshot.capture_utc));
  exchange.connection.set_header("Ridgeline-Dates-Estimated", picture.is_date_estimated ? "true" : "false");
  if (picture.age)
    exchange.connection.set_header("Ridgeline-Age-Unverified", picture.is_age_unverified ? "true" : "false");
  const Bytes& file = picture.snapshot.file;
  const std::string_view body(reinterpret_cast<const char*>(file.data()), file.size());
  co_await exchange.connection.send_response(http::status::ok, "image/jpeg", body);
}

Task<> handle_snapshot(Exchange& exchange) {
  const ParsedRequest& request = exchange.connection.get_request();
  PictureQuery query{.camera = exchange.camera, .max_width = get_integer_parameter(request, "width", 0, 16, kMaxWidth)};
  if (request.find_parameter("at")) {
    query.time = get_utc_parameter(request, "at");
  } else {
    query.max_age = get_integer_parameter(request, "max_age_s", kDefaultMaxAgeSeconds, 1, 24h / 1s) * 1s;
  }
  const Picture picture = co_await read_picture(exchange, query);
  const UtcTime capture_utc = picture.snapshot.capture_utc;
  std::optional<Pose> pose;
  if (picture.pose_text.empty()) {
    pose = co_await find_fixed_pose(exchange, capture_utc);
  } else {
    pose = parse_pose_text(picture.pose_text);
  }
  exchange.connection.set_header("Ridgeline-Pose", format_json(describe_pose(pose)));
  if (picture.age) {
    exchange.connection.set_header("Ridgeline-Age-Ms", std::to_string(*picture.age / 1ms));
    audit_repeated_request(exchange, "snapshot", {{"camera", exchange.camera}});
  } else {
    audit_request(exchange, "snapshot", {{"camera", exchange.camera}, {"at", format_utc(capture_utc)}});
  }
  co_await send_picture(exchange, picture);
}

}  // namespace ridgeline
