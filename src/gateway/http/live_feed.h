#pragma once

#include <deque>
#include <set>

#include "client/playout.h"
#include "gateway/http/local_client.h"
#include "media/ffmpeg/muxer.h"

namespace ridgeline {

// One subscription to a camera and its MPEG-TS, for the readers on one thread. The first reader that needs a piece
// muxes it. A reader that joins or falls behind continues at an IDR picture; see journal/live-ts.md.
class LiveFeed final : private Playout {
 public:
  struct Chunk {
    Bytes bytes;
    // As in Playout::Piece.
    MonotonicTime capture_time;
    bool is_keyframe = false;
    // It decodes whichever earlier chunks a reader has had.
    bool is_entry_point = false;
  };

  class Reader {
   public:
    explicit Reader(std::shared_ptr<LiveFeed> feed);
    Reader(const Reader&) = delete;
    Reader& operator=(const Reader&) = delete;
    ~Reader();  // NOLINT(bugprone-exception-escape)

    // Null if there is none yet. Valid until the next suspension. `margin` is as in Playout::take_piece(). Throws
    // MediaError if the video cannot be muxed, or if this reader would have to resume in a shared open GOP.
    const Chunk* take_chunk(MonotonicTime now, Duration margin);
    // Returns by `deadline`, or sooner if take_chunk() may have a result.
    Task<> wait_for_chunk(MonotonicTime now, MonotonicTime deadline);

   private:
    friend class LiveFeed;

    std::shared_ptr<LiveFeed> feed_;
    asio::steady_timer timer_;
    std::uint64_t next_index_;
    bool needs_entry_point_ = true;
  };

  // A feed for a recorder or for StreamChoice::kBest is never shared: what it plays depends on its reader's line.
  static std::shared_ptr<LiveFeed> open_feed(ServerState& server, const asio::any_io_executor& executor,
                                             const CameraSnapshot& camera, StreamChoice choice, bool is_recording);
  LiveFeed(ServerState& server, const asio::any_io_executor& executor, const CameraSnapshot& camera,
           StreamChoice choice, bool is_recording);

  // Returns at once, except for one call a second.
  Task<> update_age_mark();
  [[nodiscard]] bool is_age_unverified() const { return is_age_unverified_; }
  // What must precede any chunk but the first.
  [[nodiscard]] ByteView get_tables() const { return tables_; }

 private:
  void handle_input() override;
  // Returns false if the playout has no piece.
  bool append_chunk(MonotonicTime now, Duration margin);
  void count_reader(int increment);
  [[nodiscard]] std::uint64_t get_end_index() const { return first_index_ + chunks_.size(); }

  ServerState& server_;
  CameraId camera_;
  bool is_joinable_;
  bool is_age_unverified_;
  MonotonicTime age_mark_time_;
  bool has_requested_substream_ = false;
  std::unique_ptr<Muxer> muxer_ = make_muxer(Container::kMpegTs);
  std::exception_ptr muxer_error_;
  Bytes tables_;
  // Those within kLiveDeadline, while another reader may need them.
  std::deque<Chunk> chunks_;
  std::uint64_t first_index_ = 0;
  // Of the newest entry point.
  std::uint64_t entry_index_ = 0;
  std::set<Reader*> readers_;
  LocalClient host_;
};

}  // namespace ridgeline
