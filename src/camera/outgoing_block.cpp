#include "camera/outgoing_block.h"

namespace ridgeline {
namespace {

struct Pacing {
  Duration interval;
  // This many available symbols leave in an interval, however few the even share is.
  std::size_t min_burst_count;
};
// Short against the pacing window, and long enough that relays handle several frames per wake-up.
constexpr Pacing kWindowPacing{33ms, 0};
// Just under a frame interval at 30 frames a second, so that a frame never waits for the previous one's burst.
constexpr Pacing kFillPacing{30ms, 8};
// A paced block has no common due time. This outlasts most pauses in fades.
constexpr Duration kPacedTimeToDue = 500ms;

// The reception overhead that 99% of blocks stay within.
std::size_t count_overhead_symbols(CodeKind code, std::size_t source_count) {
  if (code == CodeKind::kRobustSoliton) return static_cast<std::size_t>(9 * std::sqrt(source_count));
  return code == CodeKind::kTunedBinary ? 7 : 0;
}

}  // namespace

OutgoingBlock::OutgoingBlock(Parameters parameters, std::size_t first_frame_size, const SealScope& scope,
                             SealNonce nonce)
    : parameters_(std::move(parameters)), sealer_(scope, nonce) {
  if (first_frame_size > parameters_.plan.symbol_size * kMaxSourceSymbolCount / 2) {
    parameters_.plan.symbol_size = kMaxSymbolBytes;
  }
}

void OutgoingBlock::append(ByteView media, std::size_t estimated_final_size) {
  sealer_.append(media);
  sealed_size_ = estimated_final_size;
}

void OutgoingBlock::reschedule(MonotonicTime close_time, MonotonicTime due_time) {
  parameters_.close_time = close_time;
  parameters_.due_time = due_time;
}

void OutgoingBlock::close(const BlockHeader& header) {
  sealer_.append(encode_block_trailer(header));
  sealer_.finish();
  sealed_size_ = sealer_.get_sealed().size();
  is_closed_ = true;
}

std::size_t OutgoingBlock::count_source_symbols() const {
  return ridgeline::count_source_symbols(sealed_size_, parameters_.plan.symbol_size);
}

std::size_t OutgoingBlock::count_symbols() const {
  const CodingPlan& plan = parameters_.plan;
  const std::size_t needed_count = count_source_symbols() + count_overhead_symbols(plan.code, count_source_symbols());
  const double send_ratio = parameters_.is_keyframe ? plan.keyframe_send_ratio : plan.send_ratio;
  const auto count = static_cast<std::size_t>(std::ceil(send_ratio * static_cast<double>(needed_count)));
  return std::max(sent_count_, count + plan.extra_symbol_count);
}

// Spreads the unsent symbols evenly up to an end time, so that one fade hits few of them. Without a pacing window that
// is the block's close, which costs no latency and keeps a large frame out of relays' queues.
std::size_t OutgoingBlock::count_due_symbols(MonotonicTime now) {
  const CodingPlan& plan = parameters_.plan;
  const bool has_window = plan.pacing_window > 0us;
  const std::size_t filled_count = is_systematic(plan.code) ? sealer_.get_sealed().size() / plan.symbol_size : 0;
  const std::size_t available_count = (is_closed_ ? count_symbols() : filled_count) - sent_count_;
  if (is_closed_ && !has_window) return available_count;
  if (deadline_ != kNever && now < deadline_) return 0;

  const Pacing& pacing = has_window ? kWindowPacing : kFillPacing;
  const MonotonicTime end_time = has_window ? parameters_.start_time + plan.pacing_window : parameters_.close_time;
  const auto interval_count = static_cast<std::size_t>(std::max<std::int64_t>(1, (end_time - now) / pacing.interval));
  const std::size_t even_count = (count_symbols() - sent_count_ + interval_count / 2) / interval_count;
  const std::size_t count = std::min(available_count, std::max(pacing.min_burst_count, even_count));
  deadline_ = has_window || count < available_count ? now + pacing.interval : kNever;
  return count;
}

std::size_t OutgoingBlock::send_symbols(MonotonicTime now, MeshNode& mesh) {
  const CodingPlan& plan = parameters_.plan;
  const ByteView sealed = sealer_.get_sealed();
  const std::size_t end_id = sent_count_ + count_due_symbols(now);
  std::size_t sent_bytes = 0;
  const auto send = [&](ByteView data) {
    const Symbol symbol{parameters_.id,
                        parameters_.attempt,
                        static_cast<std::uint8_t>(plan.code),
                        static_cast<std::uint16_t>(sent_count_++),
                        plan.symbol_size,
                        is_closed_ ? sealed.size() : 0,
                        data};
    mesh.send_packet(now, parameters_.packet_header, encode_symbol(symbol),
                     plan.pacing_window > 0us ? now + kPacedTimeToDue : parameters_.due_time);
    sent_bytes += data.size();
  };

  while (is_systematic(plan.code) && sent_count_ < end_id && sent_count_ * plan.symbol_size < sealed.size()) {
    const ByteView rest = sealed.subspan(sent_count_ * plan.symbol_size);
    send(rest.first(std::min(rest.size(), plan.symbol_size)));
  }
  if (sent_count_ < end_id) {
    Bytes repair((end_id - sent_count_) * plan.symbol_size);
    encode_symbols(plan.code, sealed, plan.symbol_size, static_cast<std::uint32_t>(sent_count_), repair);
    for (std::size_t offset = 0; offset < repair.size(); offset += plan.symbol_size) {
      send(ByteView(repair).subspan(offset, plan.symbol_size));
    }
  }
  return sent_bytes;
}

}  // namespace ridgeline
