#pragma once

#include <map>
#include <string>

#include "client/viewer_client.h"
#include "media/video_source.h"

namespace ridgeline {

enum class StreamChoice : std::uint8_t { kMain, kSubstream, kBest };

// By the names in the API.
extern const std::map<std::string, StreamChoice> kStreamChoices;

// Orders one camera's subscription for a player that shows every frame it is given, such as one of MPEG-TS. It returns
// only frames that decode, each once, and none of a block older than kLiveDeadline. So a recovered block helps only
// within that age, and a consumer that falls behind resumes at a keyframe.
class Playout : public ViewerClient::Listener {
 public:
  struct Piece {
    // Consecutive frames of a block, with a header that covers only them.
    Block frames;
    // Of the first of them. Never later than the truth.
    MonotonicTime capture_time;
    // The piece starts with a keyframe, and does not continue the previous one.
    bool follows_gap = false;
  };

  Playout() = default;
  explicit Playout(StreamChoice choice) : choice_(choice) {}

  [[nodiscard]] static SubscriptionOptions make_options(StreamChoice choice);

  void handle_live_block(MonotonicTime now, const Block& block, Duration age) override { add_block(now, block, age); }
  void handle_priming_block(MonotonicTime now, const Block& block, Duration age) override {
    add_block(now, block, age);
  }
  void handle_recovered_block(MonotonicTime now, const Block& block, Duration age) override {
    add_block(now, block, age);
  }
  void handle_early_frame(MonotonicTime now, const EarlyFrame& frame, Duration age) override;

  // Returns the main stream where it can, and otherwise a substream of the same codec. With kBest, the substream is
  // delayed, so that the main stream can take over at a keyframe without repeating any time. `margin` is the time that
  // the consumer needs to deliver a piece, by which blocks expire sooner.
  std::optional<Piece> take_piece(MonotonicTime now, Duration margin = 0us);
  // When the piece that the last take_piece() has delayed is due; kNever if there is none.
  [[nodiscard]] MonotonicTime get_release_time() const { return release_time_; }
  // False if the substream's last keyframe had another codec than the main stream that plays or is awaited.
  [[nodiscard]] bool can_play_substream() const { return !codecs_.substream || can_play_substream(*codecs_.substream); }
  // With kBest: the main stream arrives, but a gap has broken its GOP. If that gap was on the wired side, the camera
  // does not know of it, and sends its substream only on request.
  [[nodiscard]] bool needs_substream() const;
  // Its main stream begins with a wait for a keyframe, which is no gap.
  void handle_new_subscription() { main_arrival_time_.reset(); }

 protected:
  // take_piece() may have a result.
  virtual void handle_input() {}

 private:
  struct BufferedPiece {
    Piece piece;
    MonotonicTime arrival_time;
  };
  struct BufferedBlock {
    MonotonicTime capture_time;
    // Of all frames so far.
    BlockHeader header;
    std::size_t size_bytes = 0;
    std::vector<BufferedPiece> pieces;
    // Only of a keyframe block that is well formed.
    std::optional<Codec> codec;
    bool is_complete = false;
  };
  struct Position {
    StreamKind stream{};
    BlockId block;
    std::size_t piece_index = 0;
    // The block has expired unfinished. If it is added again, its pieces differ.
    bool is_expired = false;
    bool operator==(const Position&) const = default;
  };

  void add_block(MonotonicTime now, const Block& block, Duration age);
  // `media` follows the bytes held of the block, and `header` ends with it.
  void add_piece(MonotonicTime now, const BlockHeader& header, SharedBytes media, Duration age);
  [[nodiscard]] bool can_play_substream(Codec codec) const;
  void remove_expired(MonotonicTime now);
  // Advances position_ past whole blocks. Returns whether its piece exists.
  [[nodiscard]] bool advance_to_next_piece();
  [[nodiscard]] const BufferedPiece& get_piece(const Position& position) const;
  [[nodiscard]] Duration compute_substream_skew(const Position& position) const;
  [[nodiscard]] MonotonicTime compute_release_time(const Position& position, Duration margin) const;
  // The first keyframe block of `stream` that has not been returned and was captured at `earliest_time` or later.
  [[nodiscard]] std::optional<Position> find_keyframe(StreamKind stream, MonotonicTime earliest_time) const;
  [[nodiscard]] std::optional<Position> find_restart(MonotonicTime now) const;

  StreamChoice choice_ = StreamChoice::kBest;
  PerStream<std::map<BlockId, BufferedBlock>> blocks_;
  // Of the next piece.
  std::optional<Position> position_;
  // The successor of the last block of each stream that a piece was returned from.
  PerStream<BlockId> unplayed_blocks_;
  // Of the last keyframe of each stream, even if that was too old to play.
  PerStream<std::optional<Codec>> codecs_;
  // When media of each stream last arrived.
  PerStream<MonotonicTime> input_times_{kDistantPast, kDistantPast};
  // Of the last piece that has been returned.
  MonotonicTime last_arrival_time_ = kDistantPast;
  MonotonicTime output_end_time_ = kDistantPast;
  // Of the last piece of the main stream that has been returned.
  std::optional<MonotonicTime> main_arrival_time_;
  // A main frame of this date or later follows every substream frame that has been returned.
  MonotonicTime min_return_time_ = kDistantPast;
  MonotonicTime release_time_ = kNever;
};

}  // namespace ridgeline
