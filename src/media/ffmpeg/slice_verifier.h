#pragma once

#include <deque>

#include "media/parameter_set_store.h"

namespace ridgeline {

// Tells whether a frame's slices are complete, for frames whose transport leaves that open. A slice with missing or
// inserted bytes hardly ever decodes to its last block and ends exactly at its own stop bit.
class SliceVerifier {
 public:
  explicit SliceVerifier(Codec codec) : codec_(codec) {}

  // Takes every undamaged frame of one stream as Annex B, in decode order. Decodes nothing.
  void add_frame(ByteView frame);
  // Decodes the last frame twice, and usually once more for each slice. False if there is no frame, and for the
  // next two calls after a frame that was incomplete.
  [[nodiscard]] bool verify_last_frame();

 private:
  [[nodiscard]] bool is_last_frame_complete() const;

  Codec codec_;
  // Of the frames before last_frame_.
  ParameterSetStore parameter_sets_;
  // The start of the first slice of the frames before last_frame_, from which a decoder derives its reference lists.
  std::deque<Bytes> slice_headers_;
  Bytes last_frame_;
  int missing_success_count_ = 0;
};

}  // namespace ridgeline
