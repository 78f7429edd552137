#include "media/parameter_set_store.h"

#include <algorithm>

namespace ridgeline {
namespace {

constexpr std::size_t kMaxParameterSetBytes = 8192;
// The counts in an avcC record have 5 and 8 bits, so each is one short of the range of ids.
constexpr std::ptrdiff_t kMaxRecordSequenceSetCount = 31;
constexpr std::ptrdiff_t kMaxRecordPictureSetCount = 255;

// Returns the Exp-Golomb code with `index` after the header of an H.264 NAL unit.
unsigned read_code(ByteView nal_unit, std::size_t index) {
  BitReader reader(nal_unit);
  reader.read_bits(8);
  reader.skip_exp_golomb(index);
  return reader.read_exp_golomb();
}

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

void ParameterSetStore::fit_h264_record(const std::vector<ByteView>& nal_units) {
  const auto count_sets = [&](NalKind kind) {
    return std::ranges::count_if(parameter_sets_, [&](const auto& entry) { return entry.first.first == kind; });
  };
  if (count_sets(NalKind::kSequenceParameterSet) <= kMaxRecordSequenceSetCount &&
      count_sets(NalKind::kPictureParameterSet) <= kMaxRecordPictureSetCount) {
    return;
  }
  const auto slice =
      std::ranges::find_if(nal_units, [](ByteView unit) { return is_slice(classify_nal_unit(Codec::kH264, unit)); });
  if (slice == nal_units.end()) return;
  const std::pair picture_key(NalKind::kPictureParameterSet, read_code(*slice, 2));
  if (!parameter_sets_.contains(picture_key)) return;
  const std::pair sequence_key(NalKind::kSequenceParameterSet, read_code(parameter_sets_.at(picture_key), 1));
  std::erase_if(parameter_sets_,
                [&](const auto& entry) { return entry.first != picture_key && entry.first != sequence_key; });
}

}  // namespace ridgeline
