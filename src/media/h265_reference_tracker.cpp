// Each H.265 picture lists the pictures that the decoder must hold, so a missing one shows by its order count (8.3.2).

#include <algorithm>
#include <bit>
#include <map>
#include <set>

#include "media/reference_tracker.h"

namespace ridgeline {
namespace {

constexpr std::uint32_t kMinRandomAccessType = 16;
constexpr std::uint32_t kMinIdrType = 19;
constexpr std::uint32_t kCraType = 21;
constexpr std::uint32_t kMaxRandomAccessType = 23;
constexpr std::uint32_t kMaxReferenceCount = 16;
constexpr std::uint32_t kMaxOrderCountDelta = 1 << 15;

struct Reference {
  // From the current picture's order count.
  std::int64_t delta = 0;
  // Otherwise the picture is only kept for later ones.
  bool is_used = false;
};

// The earlier pictures and then the later ones, each nearest first.
using ReferenceSet = std::vector<Reference>;

struct SequenceParameters {
  bool has_color_planes = false;
  std::uint32_t order_count_bits = 0;
  std::vector<ReferenceSet> reference_sets;
};

struct PictureParameters {
  std::uint32_t sequence_id = 0;
  bool has_output_flag = false;
  std::uint32_t extra_header_bits = 0;
};

// 7.3.4.
void skip_scaling_lists(BitReader& reader) {
  for (int size_id = 0; size_id < 4; ++size_id) {
    const std::size_t code_count = (size_id == 0 ? 16 : 64) + (size_id > 1 ? 1 : 0);
    for (int count = size_id == 3 ? 2 : 6; count > 0; --count)
      reader.skip_exp_golomb(reader.read_flag() ? code_count : 1);
  }
}

// 7.3.7 and 7.4.8.
ReferenceSet read_reference_set(BitReader& reader, const std::vector<ReferenceSet>& earlier_sets, bool is_in_slice) {
  ReferenceSet references;
  if (earlier_sets.empty() || !reader.read_flag()) {
    const std::uint32_t earlier_count = reader.read_bounded(kMaxReferenceCount);
    const std::uint32_t later_count = reader.read_bounded(kMaxReferenceCount);
    for (const int sign : {-1, 1}) {
      std::int64_t delta = 0;
      for (std::uint32_t count = sign < 0 ? earlier_count : later_count; count > 0; --count) {
        delta += sign * (std::int64_t{reader.read_bounded(kMaxOrderCountDelta)} + 1);
        references.push_back({delta, reader.read_flag()});
      }
    }
    return references;
  }
  const auto last_index = static_cast<std::uint32_t>(earlier_sets.size() - 1);
  ReferenceSet candidates = earlier_sets[last_index - (is_in_slice ? reader.read_bounded(last_index) : 0)];
  candidates.emplace_back();
  const int sign = reader.read_flag() ? -1 : 1;
  const std::int64_t offset = sign * (std::int64_t{reader.read_bounded(kMaxOrderCountDelta)} + 1);
  for (const Reference& candidate : candidates) {
    const Reference reference{candidate.delta + offset, reader.read_flag()};
    if ((reference.is_used || reader.read_flag()) && reference.delta != 0) references.push_back(reference);
  }
  std::ranges::sort(references, {}, [](const Reference& reference) {
    return std::pair(reference.delta > 0, std::abs(reference.delta));
  });
  return references;
}

class H265ReferenceTracker final : public ReferenceTracker {
 public:
  H265ReferenceTracker() : ReferenceTracker(Codec::kH265) {}

 private:
  // 7.3.2.2.
  void add_sequence_parameter_set(BitReader reader) override {
    SequenceParameters sequence;
    reader.read_bits(16);
    const std::size_t sub_layer_count = skip_h265_sps_prefix(reader) + 1;
    const std::uint32_t id = reader.read_bounded(15);
    sequence.has_color_planes = reader.read_bounded(3) == 3 && reader.read_flag();
    reader.skip_exp_golomb(2);
    if (reader.read_flag()) reader.skip_exp_golomb(4);  // The conformance window.
    reader.skip_exp_golomb(2);
    sequence.order_count_bits = reader.read_bounded(12) + 4;
    reader.skip_exp_golomb(3 * (reader.read_flag() ? sub_layer_count : 1) + 6);
    const bool uses_scaling_lists = reader.read_flag();
    if (uses_scaling_lists && reader.read_flag()) skip_scaling_lists(reader);
    reader.read_bits(2);
    if (reader.read_flag()) {  // PCM.
      reader.read_bits(8);
      reader.skip_exp_golomb(2);
      reader.read_flag();
    }
    for (std::uint32_t count = reader.read_bounded(64); count > 0; --count) {
      sequence.reference_sets.push_back(read_reference_set(reader, sequence.reference_sets, /*is_in_slice=*/false));
    }
    if (reader.is_valid()) sequences_[id] = std::move(sequence);
  }

  // 7.3.2.3.
  void add_picture_parameter_set(BitReader reader) override {
    reader.read_bits(16);
    const std::uint32_t id = reader.read_bounded(63);
    PictureParameters picture{.sequence_id = reader.read_bounded(15)};
    reader.read_flag();
    picture.has_output_flag = reader.read_flag();
    picture.extra_header_bits = reader.read_bits(3);
    if (reader.is_valid()) pictures_[id] = picture;
  }

  // 7.3.6.1.
  std::optional<ReferenceStatus> add_picture(BitReader reader) override {
    const std::uint32_t type = reader.read_bits(16) >> 9 & 0x3F;
    const bool is_random_access = type >= kMinRandomAccessType && type <= kMaxRandomAccessType;
    reader.read_bits(is_random_access ? 2 : 1);
    const auto picture = pictures_.find(reader.read_exp_golomb());
    if (picture == pictures_.end() || !sequences_.contains(picture->second.sequence_id)) return std::nullopt;
    const SequenceParameters& sequence = sequences_.at(picture->second.sequence_id);
    reader.read_bits(picture->second.extra_header_bits);
    reader.skip_exp_golomb(1);
    reader.read_bits((picture->second.has_output_flag ? 1 : 0) + (sequence.has_color_planes ? 2 : 0));
    const bool is_idr = type >= kMinIdrType && type < kCraType;
    const std::int64_t order_count = is_idr ? 0 : reader.read_bits(sequence.order_count_bits);
    const std::optional<ReferenceSet> references = is_idr ? ReferenceSet{} : read_slice_references(reader, sequence);
    if (!references || !reader.is_valid()) return std::nullopt;

    ReferenceStatus status{.order_count_period = std::int64_t{1} << sequence.order_count_bits};
    if (is_random_access && type != kCraType) order_counts_.clear();
    std::set<std::int64_t> kept_counts{order_count};
    for (const Reference& reference : *references) {
      const std::int64_t count = (order_count + reference.delta) & (status.order_count_period - 1);
      if (order_counts_.contains(count)) {
        kept_counts.insert(count);
      } else {
        // A CRA picture keeps pictures for its leading pictures.
        status.has_missing_reference |= is_random_access ? type == kCraType : reference.is_used;
      }
    }
    order_counts_ = std::move(kept_counts);
    return status;
  }

  static std::optional<ReferenceSet> read_slice_references(BitReader& reader, const SequenceParameters& sequence) {
    const std::vector<ReferenceSet>& sets = sequence.reference_sets;
    if (!reader.read_flag()) return read_reference_set(reader, sets, /*is_in_slice=*/true);
    const std::size_t index = sets.empty() ? 0 : reader.read_bits(std::bit_width(sets.size() - 1));
    return index < sets.size() ? std::optional(sets[index]) : std::nullopt;
  }

  std::map<std::uint32_t, SequenceParameters> sequences_;
  std::map<std::uint32_t, PictureParameters> pictures_;
  // Of the short-term reference pictures, modulo the period.
  std::set<std::int64_t> order_counts_;
};

}  // namespace

std::unique_ptr<ReferenceTracker> make_h265_reference_tracker() { return std::make_unique<H265ReferenceTracker>(); }

}  // namespace ridgeline
