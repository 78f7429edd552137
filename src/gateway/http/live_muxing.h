#pragma once

#include "client/playout.h"
#include "media/ffmpeg/muxer.h"

namespace ridgeline {

// Appends `piece` to the live output of `muxer`, whose timestamps then do not depend on any wall clock.
inline void mux_live_piece(Muxer& muxer, Playout::Piece piece, Bytes& output) {
  if (piece.follows_gap) muxer.mark_gap();
  // A muxer measures the time across a camera's reboot by this field.
  piece.frames.header.capture_utc = UtcTime{piece.capture_time.time_since_epoch()};
  muxer.write_block(piece.frames, output);
}

}  // namespace ridgeline
