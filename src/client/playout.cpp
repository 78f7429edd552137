#include "client/playout.h"

#include <span>

#include "media/frame_record.h"

namespace ridgeline {
namespace {

// The main stream is behind the substream by up to a block even while both arrive.
constexpr Duration kMaxMainLag = 700ms;
// A camera's streams are dated separately, so a substream frame that is dated this much later may still be older.
constexpr Duration kMaxDateSkew = 400ms;
// No piece is delayed beyond this age of its block.
constexpr Duration kMaxDelayedAge = kLiveDeadline - 300ms;
// After this long without it, the main stream has stopped, and its codec no longer restricts a new output.
constexpr Duration kMainStreamTimeout = 5s;
// A slow consumer takes a piece whole, so a longer one is divided between its frames.
constexpr std::size_t kMaxPieceBytes = 16'000;

MonotonicTime get_last_frame_time(const Playout::Piece& piece) {
  return piece.capture_time + compute_last_frame_offset(piece.frames.header);
}

// Removes the first `frame_count` frames, of `size_bytes` and `duration`, from `piece`.
void skip_frames(Playout::Piece& piece, int frame_count, std::size_t size_bytes, Duration duration) {
  auto& [header, media] = piece.frames;
  media = media.slice(size_bytes, media.size() - size_bytes);
  piece.capture_time += duration;
  header.capture_time += duration;
  header.capture_utc += duration;
  header.duration -= duration;
  header.frame_count -= frame_count;
  header.is_keyframe = header.is_keyframe && frame_count == 0;
}

std::vector<Playout::Piece> split_piece(Playout::Piece rest) {
  std::vector<Playout::Piece> pieces;
  const auto frames = rest.frames.media.size() > kMaxPieceBytes ? parse_frame_records(rest.frames.media) : std::nullopt;
  for (std::size_t first = 0, next = 1; frames && next < frames->size(); ++next) {
    const auto measure_bytes_through = [&](std::size_t index) {
      const ByteView data = (*frames)[index].data.view();
      return static_cast<std::size_t>(data.data() + data.size() - rest.frames.media.view().data());
    };
    if (measure_bytes_through(next) <= kMaxPieceBytes) continue;
    auto& [header, media] = pieces.emplace_back(rest).frames;
    media = media.slice(0, measure_bytes_through(next - 1));
    header.frame_count = next - first;
    header.duration = std::max(
        0us, std::min(header.duration, from_ticks((*frames)[next].decode_ticks - (*frames)[first].decode_ticks)));
    skip_frames(rest, header.frame_count, media.size(), header.duration);
    first = next;
  }
  pieces.push_back(std::move(rest));
  return pieces;
}

}  // namespace

const std::map<std::string, StreamChoice> kStreamChoices = {
    {"main", StreamChoice::kMain}, {"substream", StreamChoice::kSubstream}, {"best", StreamChoice::kBest}};

SubscriptionOptions Playout::make_options(StreamChoice choice) {
  return {.has_early_frames = true,
          .has_recovered_blocks = true,
          .has_main_stream = choice != StreamChoice::kSubstream,
          .has_substream = choice != StreamChoice::kMain,
          .requests_substream = choice == StreamChoice::kSubstream};
}

void Playout::handle_early_frame(MonotonicTime now, const EarlyFrame& frame, Duration age) {
  const auto& blocks = blocks_[frame.header.stream];
  const auto entry = blocks.find(frame.header.id);
  const int held_count = entry == blocks.end() ? 0 : entry->second.header.frame_count;
  if (frame.get_index() == held_count) add_piece(now, frame.header, frame.record, age);
}

void Playout::add_block(MonotonicTime now, const Block& block, Duration age) {
  BufferedBlock& buffered = blocks_[block.header.stream][block.header.id];
  buffered.is_complete = true;
  const std::size_t offset = std::min(buffered.size_bytes, block.media.size());
  add_piece(now, block.header, block.media.slice(offset, block.media.size() - offset), age);
}

void Playout::add_piece(MonotonicTime now, const BlockHeader& header, SharedBytes media, Duration age) {
  BufferedBlock& buffered = blocks_[header.stream][header.id];
  const BlockHeader previous = std::exchange(buffered.header, header);
  const bool is_first = buffered.pieces.empty();
  input_times_[header.stream] = now;
  if (is_first) buffered.capture_time = now - age;
  if (is_first && header.is_keyframe) {
    const auto frames = parse_frame_records(media);
    if (frames && !frames->empty()) buffered.codec = frames->front().codec;
    if (buffered.codec) codecs_[header.stream] = buffered.codec;
  }
  if (!media.empty()) {
    buffered.size_bytes += media.size();
    Piece piece{{header, std::move(media)}, buffered.capture_time};
    skip_frames(piece, previous.frame_count, 0, previous.duration);
    for (Piece& part : split_piece(std::move(piece))) buffered.pieces.push_back({std::move(part), now});
  }
  remove_expired(now);
  handle_input();
}

// No container continues in another codec. Only the main stream is worth ending the consumer's output for.
bool Playout::can_play_substream(Codec codec) const {
  if (position_ && position_->stream == StreamKind::kSubstream) return true;
  if (!position_ && input_times_.substream > input_times_.main + kMainStreamTimeout) return true;
  return codec == codecs_.main.value_or(codec);
}

bool Playout::needs_substream() const {
  return choice_ == StreamChoice::kBest && main_arrival_time_ &&
         input_times_.main - *main_arrival_time_ > kLiveDeadline && can_play_substream() &&
         !find_keyframe(StreamKind::kMain, min_return_time_);
}

void Playout::remove_expired(MonotonicTime now) {
  // Past a block that has been returned whole, before it can expire.
  std::ignore = advance_to_next_piece();
  for (const StreamKind stream : kStreamKinds) {
    std::erase_if(blocks_[stream], [&](const auto& entry) { return now - entry.second.capture_time > kLiveDeadline; });
  }
  if (position_ && position_->piece_index > 0 && !blocks_[position_->stream].contains(position_->block))
    position_->is_expired = true;
}

bool Playout::advance_to_next_piece() {
  while (position_ && !position_->is_expired) {
    const auto entry = blocks_[position_->stream].find(position_->block);
    if (entry == blocks_[position_->stream].end()) break;
    const BufferedBlock& block = entry->second;
    if (position_->piece_index < block.pieces.size()) return true;
    if (!block.is_complete) break;
    position_ = {position_->stream, position_->block.get_successor()};
  }
  return false;
}

const Playout::BufferedPiece& Playout::get_piece(const Position& position) const {
  return blocks_[position.stream].at(position.block).pieces.at(position.piece_index);
}

// How much later than its date the substream's piece at `position` may have been captured. No frame arrives before its
// capture. Later pieces give no bound, since ingest gradually removes the error of a slow start.
Duration Playout::compute_substream_skew(const Position& position) const {
  Duration skew = kMaxDateSkew;
  for (const auto& [id, block] : blocks_.substream) {
    if (id > position.block) break;
    const std::size_t piece_count = id == position.block ? position.piece_index + 1 : block.pieces.size();
    for (const auto& [piece, arrival_time] : std::span(block.pieces).first(piece_count))
      skew = std::min(skew, arrival_time - get_last_frame_time(piece));
  }
  return std::max(skew, 1us);
}

// For a piece of the substream: by then a keyframe of the main stream that precedes it has probably arrived.
MonotonicTime Playout::compute_release_time(const Position& position, Duration margin) const {
  const auto& [piece, arrival_time] = get_piece(position);
  const MonotonicTime limit =
      blocks_.substream.at(position.block).capture_time + std::min(kMaxDelayedAge, kLiveDeadline - margin - 100ms);
  const Duration skew = compute_substream_skew(position);
  if (!blocks_.main.empty()) {
    // A main stream that arrives, but is further behind, would miss every keyframe.
    const auto& [id, newest] = *blocks_.main.rbegin();
    if (id >= unplayed_blocks_.main &&
        newest.capture_time + newest.header.duration <= get_last_frame_time(piece) + skew)
      return limit;
  }
  return std::min(arrival_time + kMaxMainLag + skew, limit);
}

std::optional<Playout::Position> Playout::find_keyframe(StreamKind stream, MonotonicTime earliest_time) const {
  for (auto entry = blocks_[stream].lower_bound(unplayed_blocks_[stream]); entry != blocks_[stream].end(); ++entry) {
    const BufferedBlock& block = entry->second;
    const bool is_playable = block.codec && (stream == StreamKind::kMain || can_play_substream(*block.codec));
    if (is_playable && block.capture_time >= earliest_time) return Position{stream, entry->first};
  }
  return std::nullopt;
}

// Where to continue when the next piece is absent.
std::optional<Playout::Position> Playout::find_restart(MonotonicTime now) const {
  const StreamKind stream = position_ ? position_->stream : StreamKind::kMain;
  if (const auto keyframe = find_keyframe(stream, kDistantPast)) return keyframe;
  if (stream == StreamKind::kSubstream || blocks_.substream.empty()) return std::nullopt;
  // The main stream still arrives, however far it is behind.
  if (now < last_arrival_time_ + kMaxMainLag) return std::nullopt;
  const BufferedBlock& newest = blocks_.substream.rbegin()->second;
  if (newest.capture_time + newest.header.duration < output_end_time_ + kMaxMainLag) return std::nullopt;
  return find_keyframe(StreamKind::kSubstream, output_end_time_ + kMaxDateSkew);
}

std::optional<Playout::Piece> Playout::take_piece(MonotonicTime now, Duration margin) {
  remove_expired(now + margin);
  release_time_ = kNever;
  std::optional<Position> next = advance_to_next_piece() ? position_ : find_restart(now);
  // The first piece after the main stream is not delayed, since the picture is frozen until then.
  if (choice_ == StreamChoice::kBest && (!position_ || position_->stream == StreamKind::kSubstream)) {
    if (const std::optional<Position> keyframe = find_keyframe(StreamKind::kMain, min_return_time_)) {
      if (!next || get_last_frame_time(get_piece(*next).piece) + compute_substream_skew(*next) >
                       get_piece(*keyframe).piece.capture_time)
        next = keyframe;
    } else if (next && now < compute_release_time(*next, margin)) {
      release_time_ = compute_release_time(*next, margin);
      return std::nullopt;
    }
  }
  if (!next) return std::nullopt;
  Piece piece = get_piece(*next).piece;
  piece.follows_gap = std::exchange(position_, next) != next;
  ++position_->piece_index;
  unplayed_blocks_[position_->stream] = position_->block.get_successor();
  last_arrival_time_ = get_piece(*next).arrival_time;
  if (next->stream == StreamKind::kMain) main_arrival_time_ = last_arrival_time_;
  if (next->stream == StreamKind::kSubstream)
    min_return_time_ = get_last_frame_time(piece) + compute_substream_skew(*next);
  output_end_time_ = piece.capture_time + piece.frames.header.duration;
  return piece;
}

}  // namespace ridgeline
