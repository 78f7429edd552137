#include "media/parameter_set_store.h"

#include <algorithm>

namespace ridgeline {
namespace {

constexpr std::size_t kMaxParameterSetBytes = 8192;

}  // namespace

bool ParameterSetStore::update(Codec codec, const std::vector<ByteView>& nal_units) {
  bool has_sequence_changed = false;
  for (const ByteView nal_unit : nal_units) {
    const NalKind kind = classify_nal_unit(codec, nal_unit);
    if (!is_parameter_set(kind) || nal_unit.size() > kMaxParameterSetBytes) continue;
    const std::optional<unsigned> id = parse_parameter_set_id(codec, nal_unit);
    if (!id) continue;
    Bytes& stored = parameter_sets_[{kind, *id}];
    if (std::ranges::equal(stored, nal_unit)) continue;
    stored.assign(nal_unit.begin(), nal_unit.end());
    has_sequence_changed |= kind == NalKind::kSequenceParameterSet;
  }
  return has_sequence_changed;
}

void ParameterSetStore::append_to(Bytes& stream) const {
  for (const auto& [key, nal_unit] : parameter_sets_) append_nal_unit(nal_unit, stream);
}

}  // namespace ridgeline
