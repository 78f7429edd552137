#include "gateway/http/live_feed.h"

#include "gateway/http/live_muxing.h"
#include "media/ffmpeg/transport_stream_editor.h"
#include "media/frame_record.h"
#include "media/nal_unit.h"

namespace ridgeline {
namespace {

constexpr Duration kAgeMarkInterval = 1s;

bool is_shareable(StreamChoice choice, bool is_recording) { return choice != StreamChoice::kBest && !is_recording; }

bool starts_closed_gop(const Block& keyframe) {
  const VideoFrame frame = parse_leading_keyframe(keyframe.media);
  return frame.codec == Codec::kSynthetic || contains_nal_kind(frame.codec, frame.data.view(), NalKind::kIdrSlice);
}

}  // namespace

LiveFeed::Reader::Reader(std::shared_ptr<LiveFeed> feed)
    : feed_(std::move(feed)), timer_(feed_->host_.get_executor()), next_index_(feed_->entry_index_) {
  if (!feed_->readers_.empty()) feed_->count_reader(1);
  feed_->readers_.insert(this);
}

// NOLINTNEXTLINE(bugprone-exception-escape): posting fails only when memory is exhausted.
LiveFeed::Reader::~Reader() {
  feed_->readers_.erase(this);
  if (!feed_->readers_.empty()) feed_->count_reader(-1);
}

const LiveFeed::Chunk* LiveFeed::Reader::take_chunk(MonotonicTime now, Duration margin) {
  LiveFeed& feed = *feed_;
  // One reader's line must not make video expire for the others.
  const Duration feed_margin = feed.readers_.size() == 1 ? margin : 0us;
  while (next_index_ < feed.get_end_index() || feed.append_chunk(now, feed_margin)) {
    needs_entry_point_ |= next_index_ < feed.first_index_;
    next_index_ = std::max(next_index_, feed.first_index_);
    const Chunk& chunk = feed.chunks_[next_index_++ - feed.first_index_];
    if (now + margin - chunk.capture_time > kLiveDeadline) {
      needs_entry_point_ = true;
    } else if (!needs_entry_point_ || chunk.is_entry_point) {
      needs_entry_point_ = false;
      return &chunk;
    } else if (chunk.is_keyframe) {
      throw MediaError("a viewer of a shared stream cannot resume in an open GOP, and must reconnect");
    }
  }
  return nullptr;
}

Task<> LiveFeed::Reader::wait_for_chunk(MonotonicTime now, MonotonicTime deadline) {
  co_await wait_for_timer(timer_, std::min(deadline, feed_->get_release_time()) - now);
}

std::shared_ptr<LiveFeed> LiveFeed::open_feed(ServerState& server, const asio::any_io_executor& executor,
                                              const CameraSnapshot& camera, StreamChoice choice, bool is_recording) {
  const bool is_shared = is_shareable(choice, is_recording);
  const LiveFeedTable::Key key{camera.camera, choice == StreamChoice::kSubstream, std::this_thread::get_id()};
  std::shared_ptr<LiveFeed> feed = is_shared ? server.live_feeds.find_feed(key) : nullptr;
  if (!feed || !feed->is_joinable_) {
    feed = std::make_shared<LiveFeed>(server, executor, camera, choice, is_recording);
    if (is_shared) server.live_feeds.set_feed(key, feed);
  }
  feed->is_age_unverified_ = camera.is_age_unverified;
  return feed;
}

LiveFeed::LiveFeed(ServerState& server, const asio::any_io_executor& executor, const CameraSnapshot& camera,
                   StreamChoice choice, bool is_recording)
    : Playout(choice),
      server_(server),
      camera_(camera.camera),
      is_joinable_(is_shareable(choice, is_recording)),
      is_age_unverified_(camera.is_age_unverified),
      age_mark_time_(server.get_now()),
      host_(server, executor) {
  SubscriptionOptions options = make_options(choice);
  options.is_recording = is_recording;
  host_.start(*this);
  host_.use_client([&](ViewerClient& client, MonotonicTime now) { client.subscribe(now, camera_, options); });
}

Task<> LiveFeed::update_age_mark() {
  const MonotonicTime now = server_.get_now();
  if (now - age_mark_time_ < kAgeMarkInterval) co_return;
  age_mark_time_ = now;
  const auto read_mark = [id = camera_](Gateway& gateway, MonotonicTime time) {
    return gateway.get_camera(time, id).value_or(CameraSnapshot{}).is_age_unverified;
  };
  is_age_unverified_ = co_await server_.call_gateway(read_mark);
}

void LiveFeed::handle_input() {
  for (Reader* reader : readers_) reader->timer_.cancel();
}

bool LiveFeed::append_chunk(MonotonicTime now, Duration margin) try {
  if (muxer_error_) std::rethrow_exception(muxer_error_);
  const std::optional<Piece> piece = take_piece(now, margin);
  if (needs_substream() != has_requested_substream_) {
    has_requested_substream_ = !has_requested_substream_;
    host_.use_client([&](ViewerClient& client, MonotonicTime time) {
      client.set_substream_request(time, camera_, has_requested_substream_);
    });
  }
  if (!piece) return false;
  Chunk chunk{.capture_time = piece->capture_time, .is_keyframe = piece->frames.header.is_keyframe};
  mux_live_piece(*muxer_, *piece, chunk.bytes);
  const bool is_closed = chunk.is_keyframe && starts_closed_gop(piece->frames);
  // The muxer adapts an open GOP only to the gaps that it has seen, so later viewers get their own.
  is_joinable_ &= is_closed || !chunk.is_keyframe;
  // Until the muxer's first output, any reader can start.
  chunk.is_entry_point = is_closed || tables_.empty();
  if (tables_.empty()) std::ranges::copy(get_leading_tables(chunk.bytes), std::back_inserter(tables_));
  const bool is_shared = is_joinable_ || readers_.size() > 1;
  for (; !chunks_.empty() && (!is_shared || now - chunks_.front().capture_time > kLiveDeadline); ++first_index_)
    chunks_.pop_front();
  if (chunk.is_entry_point) entry_index_ = get_end_index();
  chunks_.push_back(std::move(chunk));
  return true;
} catch (const MediaError&) {
  is_joinable_ = false;
  muxer_error_ = std::current_exception();
  throw;
}

// The feed's subscription counts as its first reader.
void LiveFeed::count_reader(int increment) {
  asio::post(server_.loop.get_io_context(), [&server = server_, id = camera_, increment] {
    server.gateway->add_shared_viewers(server.get_now(), id, increment);
    server.loop.request_poll();
  });
}

}  // namespace ridgeline
