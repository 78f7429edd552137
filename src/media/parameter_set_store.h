#pragma once

#include <map>
#include <utility>

#include "media/nal_unit.h"

namespace ridgeline {

// Holds the latest parameter set of each kind and id. Bounded by the id ranges and a size limit per set.
class ParameterSetStore {
 public:
  // Ignores NAL units that are not well-formed parameter sets. Returns true if a sequence parameter set changed.
  bool update(Codec codec, const std::vector<ByteView>& nal_units);
  // Appends every set as Annex B, in the order in which a decoder needs them.
  void append_to(Bytes& stream) const;
  // Erases all sets but those that the first slice of `nal_units` uses, if an avcC record cannot hold them all.
  void fit_h264_record(const std::vector<ByteView>& nal_units);

 private:
  std::map<std::pair<NalKind, unsigned>, Bytes> parameter_sets_;
};

}  // namespace ridgeline
