#pragma once

#include <deque>

#include "media/nal_unit.h"
#include "media/parameter_set_store.h"

namespace ridgeline {

// Tells whether a slice is complete. A slice with missing or inserted bytes seldom decodes to its last
// block and ends exactly at its own stop bit, but about 5% do if bytes were inserted near their end.
class SliceVerifier {
 public:
  explicit SliceVerifier(Codec codec) : codec_(codec) {}

  // Takes every undamaged frame of one stream as Annex B, in decode order. Decodes nothing.
  void add_frame(ByteView frame);
  // The index among the last frame's NAL units of the slice that contains `bytes`. Empty unless exactly one does.
  [[nodiscard]] std::optional<std::size_t> find_slice(ByteView bytes) const;
  [[nodiscard]] ByteView get_nal_unit(std::size_t index) const { return split_annex_b(last_frame_).at(index); }
  // Decodes the last frame 2 to 10 times. `slice_index` is from find_slice().
  [[nodiscard]] bool verify_slice(std::size_t slice_index) const;

 private:
  Codec codec_;
  // Of the frames before last_frame_.
  ParameterSetStore parameter_sets_;
  // The start of the first slice of the frames before last_frame_, from which a decoder derives its reference lists.
  std::deque<Bytes> slice_headers_;
  Bytes last_frame_;
};

}  // namespace ridgeline
