#include "camera/outgoing_block.h"

#include <cmath>

#include "fountain/code.h"

namespace ridgeline {
namespace {

// A burst may exceed its even share by this much, so that frames of ordinary size leave whole.
constexpr std::size_t kBurstMarginCount = 8;
// A larger burst is spread even if it is flushed, since it would overflow the relays' queues.
constexpr std::size_t kMaxFlushedCount = 192;
// About half of a long route's block. It includes the keyframe, which is most of its block's bytes.
constexpr Duration kHeadDuration = 150ms;

}  // namespace

OutgoingBlock::OutgoingBlock(BlockSealer sealer, const CodingPlan& plan, MonotonicTime end_time)
    : sealer_(std::move(sealer)), plan_(plan), end_time_(end_time) {}

void OutgoingBlock::append_segment(const MediaSegment& segment, std::size_t estimated_media_size,
                                   const BurstPolicy& policy) {
  sealer_.append_segment(segment);
  is_closed_ = segment.is_last;
  const bool ends_burst = !plan_.is_paced() && segment.duration - released_duration_ >= policy.interval;
  if (ends_burst && policy.is_flushed) sealer_.pad_symbol(plan_.symbol_size);
  estimated_size_ = std::max(sealer_.get_sealed().size(), is_closed_ ? 0 : estimated_media_size);
  if (ends_burst) release_burst(segment.duration, policy.is_flushed);
}

void OutgoingBlock::release_burst(Duration block_duration, bool is_flushed) {
  const std::size_t filled_count = sealer_.get_sealed().size() / plan_.symbol_size - released_count_;
  const Duration elapsed = block_duration - released_duration_;
  const std::size_t even_count = (count_source_symbols() - released_count_) * elapsed /
                                 std::max({1us, elapsed, kBlockDuration - released_duration_});
  const bool is_whole = is_flushed && filled_count <= kMaxFlushedCount;
  released_count_ += is_whole ? filled_count : std::min(filled_count, even_count + kBurstMarginCount);
  released_duration_ = block_duration;
  if (!is_closed_ && block_duration < kHeadDuration) head_count_ = released_count_;
}

bool OutgoingBlock::has_room(std::size_t frame_size) const {
  // For the record's and the segments' overhead, and for padding.
  constexpr std::size_t kReservedCount = 4;
  return is_closed_ ||
         sealer_.get_sealed().size() + frame_size <= (kMaxSourceSymbolCount - kReservedCount) * plan_.symbol_size;
}

std::size_t OutgoingBlock::count_source_symbols() const {
  return ridgeline::count_source_symbols(estimated_size_, plan_.symbol_size);
}

std::size_t OutgoingBlock::count_planned_symbols() const {
  const auto count =
      static_cast<std::size_t>(std::ceil(plan_.send_ratio * static_cast<double>(count_source_symbols())));
  return std::max(sent_count_, count + plan_.extra_symbol_count);
}

// A paced block spreads its unsent symbols evenly, so that one fade hits few of them.
std::size_t OutgoingBlock::count_due_symbols(MonotonicTime now, bool is_held) {
  std::size_t end_id = plan_.is_paced() ? sealer_.get_sealed().size() / plan_.symbol_size : released_count_;
  if (is_closed_) end_id = is_held ? count_source_symbols() - 1 : count_planned_symbols();
  const std::size_t available_count = std::max(end_id, sent_count_) - sent_count_;
  if (!plan_.is_paced()) return available_count;
  if (deadline_ != kNever && now < deadline_) return 0;

  const auto interval_count =
      static_cast<std::size_t>(std::max<std::int64_t>(1, (end_time_ - now) / plan_.pacing_interval));
  deadline_ = now + plan_.pacing_interval;
  return std::min(available_count, (count_planned_symbols() - sent_count_ + interval_count / 2) / interval_count);
}

void OutgoingBlock::send_due_symbols(MonotonicTime now, bool is_held, const SymbolSink& sink, std::size_t max_count) {
  const std::size_t end_id = sent_count_ + std::min(count_due_symbols(now, is_held), max_count);
  const ByteView sealed = sealer_.get_sealed();
  for (; sent_count_ < end_id && sent_count_ * plan_.symbol_size < sealed.size(); ++sent_count_) {
    const ByteView rest = sealed.subspan(sent_count_ * plan_.symbol_size);
    send_symbol(sent_count_, rest.first(std::min(rest.size(), plan_.symbol_size)), sink);
  }
  send_repair_symbols(end_id - sent_count_, sink);
  sent_count_ = end_id;
  if (is_finished()) deadline_ = kNever;
}

void OutgoingBlock::send_repair_symbols(std::size_t count, const SymbolSink& sink) {
  const std::size_t first_id = count_source_symbols() + repair_count_;
  count = std::min(count, kMaxSymbolId + 1 - first_id);
  if (count == 0) return;
  Bytes symbols(count * plan_.symbol_size);
  encode_symbols(sealer_.get_sealed(), plan_.symbol_size, static_cast<std::uint32_t>(first_id), symbols);
  for (std::size_t index = 0; index < count; ++index) {
    send_symbol(first_id + index, ByteView(symbols).subspan(index * plan_.symbol_size, plan_.symbol_size), sink);
  }
  repair_count_ += count;
}

void OutgoingBlock::restart() {
  sent_count_ = head_count_ = 0;
  round_ = (round_ + 1) % kSymbolRoundCount;
  deadline_ = kNever;
}

void OutgoingBlock::send_symbol(std::size_t id, ByteView data, const SymbolSink& sink) const {
  sink({sealer_.get_id(), round_, static_cast<std::uint16_t>(id), plan_.symbol_size,
        is_closed_ ? count_source_symbols() : 0, data});
}

}  // namespace ridgeline
