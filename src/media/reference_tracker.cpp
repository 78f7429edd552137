#include "media/reference_tracker.h"

namespace ridgeline {

std::optional<ReferenceStatus> ReferenceTracker::add_frame(const std::vector<ByteView>& nal_units) {
  std::optional<ReferenceStatus> status;
  for (const ByteView nal_unit : nal_units) {
    const NalKind kind = classify_nal_unit(codec_, nal_unit);
    if (kind == NalKind::kSequenceParameterSet) add_sequence_parameter_set(BitReader(nal_unit));
    if (kind == NalKind::kPictureParameterSet) add_picture_parameter_set(BitReader(nal_unit));
    if (!is_slice(kind) || !is_first_slice(codec_, nal_unit)) continue;
    // The second field of a pair only updates the state.
    const std::optional<ReferenceStatus> picture_status = add_picture(BitReader(nal_unit));
    if (!status) status = picture_status;
  }
  return status;
}

}  // namespace ridgeline
