#include "gateway/radio/block_assembler.h"

#include <algorithm>

namespace ridgeline {
namespace {

// Two streams of 30 keyframes a second need 168.
constexpr std::size_t kMaxLiveAssemblyCount = 256;
constexpr std::size_t kMaxBackfillAssemblyCount = 128;
constexpr Duration kMaxFadeWait = 6s;
constexpr std::uint64_t kMaxOverlappingBlockCount = 3;
// A camera has sent all of a block's symbols by then.
constexpr Duration kHeavyLossDelay = 1100ms;
// That later block starts when the camera has sent nearly all of them. Until it arrives, a fade may only delay them.
constexpr std::uint64_t kHeavyLossBlockDistance = 2;
constexpr std::size_t kMinHeavyLossSymbolCount = 8;
constexpr double kMaxHeavyLossReceivedShare = 0.4;

}  // namespace

BlockAssembler::Outcome BlockAssembler::add_symbol(const Arrival& arrival, const Symbol& symbol, Events& events) {
  const SealedBlockId& id = symbol.sealed_block;
  Assembly* assembly = find_assembly(id);
  if (!assembly) {
    if (id.is_live() && id.block <= expired_blocks_[id.stream]) return Outcome::kDuplicate;
    assembly = add_assembly(arrival.time, symbol);
  }
  if (!assembly || symbol.symbol_size != assembly->symbol_size) return Outcome::kRejected;

  if (symbol.id >= assembly->is_received.size()) assembly->is_received.resize(symbol.id + 1);
  if (assembly->is_received[symbol.id]) return Outcome::kDuplicate;
  assembly->is_received[symbol.id] = true;
  ++assembly->received_count;
  assembly->is_congested |= arrival.is_congested;
  assembly->is_closed |= symbol.source_count != 0;
  assembly->overdue_time = arrival.time + kOverdueDelay;
  // A large block is backfilled over several seconds.
  if (!id.is_live()) assembly->expiry_time = arrival.time + kAssemblyLifetime;
  if (!assembly->decoding || decode_symbol(*assembly, symbol, arrival.needs_early_frames && id.is_live(), events)) {
    return Outcome::kAdded;
  }
  end_decoding(*assembly);
  return Outcome::kRejected;
}

BlockAssembler::Assembly* BlockAssembler::find_assembly(const SealedBlockId& id) {
  std::vector<Assembly>& assemblies = id.is_live() ? live_assemblies_ : backfill_assemblies_;
  const auto match = std::ranges::find(assemblies.rbegin(), assemblies.rend(), id, &Assembly::id);
  return match == assemblies.rend() ? nullptr : &*match;
}

BlockAssembler::Assembly* BlockAssembler::add_assembly(MonotonicTime now, const Symbol& symbol) {
  const SealedBlockId& id = symbol.sealed_block;
  if (id.is_live()) {
    if (live_assemblies_.size() == kMaxLiveAssemblyCount) return nullptr;
    // The first symbol of a block shows that the earlier ones are closed.
    for (Assembly& other : live_assemblies_)
      other.is_closed |= other.id.stream == id.stream && other.id.block < id.block;
  } else if (id.stream != StreamKind::kMain) {
    return nullptr;
  } else if (backfill_assemblies_.size() == kMaxBackfillAssemblyCount) {
    end_decoding(backfill_assemblies_.front());
    backfill_assemblies_.erase(backfill_assemblies_.begin());
  }
  auto decoding = std::make_unique<Decoding>(
      Decoding{FountainDecoder(symbol.symbol_size, symbol.source_count == 0 ? sealed_sizes_[id.stream] : 0),
               {camera_key_, camera_, id}});
  return &(id.is_live() ? live_assemblies_ : backfill_assemblies_)
              .emplace_back(Assembly{id, symbol.symbol_size, now + kAssemblyLifetime, std::move(decoding)});
}

// Returns false if the block is not authentic.
bool BlockAssembler::decode_symbol(Assembly& assembly, const Symbol& symbol, bool needs_early_frames, Events& events) {
  auto& [decoder, opener] = *assembly.decoding;
  if (decoder.add_symbol(symbol.id, symbol.source_count * symbol.symbol_size, symbol.data)) {
    const Bytes sealed = decoder.take_block();
    std::optional<Block> block = opener.open_block(sealed);
    if (!block) return false;
    if (assembly.id.is_live()) sealed_sizes_[assembly.id.stream] = sealed.size();
    events.emplace_back(DecodedBlock{*std::move(block), assembly.id.is_live(), opener.has_provisional_date()});
    assembly.is_verified = true;
    end_decoding(assembly);
    return true;
  }
  const bool is_authentic = !needs_early_frames || opener.open_prefix(decoder.get_source_prefix(), early_frames_);
  for (EarlyFrame& frame : early_frames_) events.emplace_back(std::move(frame));
  early_frames_.clear();
  memory_bytes_ -= assembly.memory_bytes;
  assembly.memory_bytes = decoder.get_memory_bytes() + opener.get_memory_bytes();
  memory_bytes_ += assembly.memory_bytes;
  return is_authentic;
}

void BlockAssembler::end_decoding(Assembly& assembly) {
  assembly.decoding.reset();
  memory_bytes_ -= std::exchange(assembly.memory_bytes, 0);
}

void BlockAssembler::abandon_largest_block() {
  Assembly* largest = nullptr;
  for (std::vector<Assembly>* const assemblies : {&backfill_assemblies_, &live_assemblies_}) {
    for (Assembly& assembly : *assemblies) {
      if (!largest || assembly.memory_bytes > largest->memory_bytes) largest = &assembly;
    }
  }
  RIDGELINE_CHECK(largest != nullptr);
  end_decoding(*largest);
}

void BlockAssembler::sweep_assemblies(MonotonicTime now, Events& events) {
  for (std::vector<Assembly>* const assemblies : {&backfill_assemblies_, &live_assemblies_}) {
    auto assembly = assemblies->begin();
    for (; assembly != assemblies->end() && is_expired(now, *assembly); ++assembly) {
      end_decoding(*assembly);
      const auto& [stream, block, attempt] = assembly->id;
      if (!assembly->id.is_live()) continue;
      if (stream == StreamKind::kMain) events.emplace_back(Summary{camera_, block, make_report(*assembly)});
      if (assembly->is_verified) expired_blocks_[stream] = std::max(expired_blocks_[stream], block);
    }
    assemblies->erase(assemblies->begin(), assembly);
  }

  OverdueReport report{camera_};
  for (Assembly& assembly : live_assemblies_) {
    if (has_heavy_loss(now, assembly) && !std::exchange(assembly.is_loss_reported, true))
      events.emplace_back(HeavyLossReport{camera_, make_report(assembly)});
    if (!assembly.decoding || !assembly.is_closed || now < assembly.overdue_time) continue;
    if (report.blocks.size() == kMaxOverdueBlocks) break;
    assembly.overdue_time = now + kOverdueReportInterval;
    report.blocks.push_back(
        {assembly.id.stream, static_cast<std::uint16_t>(assembly.id.block.sequence), assembly.received_count});
  }
  if (!report.blocks.empty()) events.emplace_back(std::move(report));
}

bool BlockAssembler::is_expired(MonotonicTime now, const Assembly& assembly) const {
  if (now < assembly.expiry_time) return false;
  const SealedBlockId& id = assembly.id;
  // A decoded block waits too, since its report would count the symbols that a fade has delayed as lost.
  const bool may_get_symbols = awaits_late_symbols_ && id.is_live() && id.stream == StreamKind::kMain;
  if (!may_get_symbols || now >= assembly.expiry_time + kMaxFadeWait) return true;
  return has_later_block(id, kMaxOverlappingBlockCount + 1);
}

// Relays send the oldest packets first, so no more symbols follow those of a much later block.
bool BlockAssembler::has_later_block(const SealedBlockId& id, std::uint64_t min_distance) const {
  return std::ranges::any_of(live_assemblies_, [&](const Assembly& other) {
    return other.id.stream == id.stream && other.id.block.to_number() >= id.block.to_number() + min_distance;
  });
}

// Unlike a low count, gaps before the highest symbol ID are no sign of a queue.
bool BlockAssembler::has_heavy_loss(MonotonicTime now, const Assembly& assembly) const {
  const std::size_t sent_count = assembly.is_received.size();
  return assembly.decoding && assembly.id.stream == StreamKind::kMain && !assembly.is_congested &&
         now - (assembly.expiry_time - kAssemblyLifetime) >= kHeavyLossDelay &&
         sent_count >= kMinHeavyLossSymbolCount &&
         assembly.received_count < kMaxHeavyLossReceivedShare * static_cast<double>(sent_count) &&
         has_later_block(assembly.id, kHeavyLossBlockDistance);
}

ReceptionReport BlockAssembler::make_report(const Assembly& assembly) {
  const std::vector<bool>& is_received = assembly.is_received;
  std::size_t isolated_loss_count = 0;
  for (std::size_t id = 1; id + 1 < is_received.size(); ++id) {
    isolated_loss_count += !is_received[id] && is_received[id - 1] && is_received[id + 1] ? 1 : 0;
  }
  return {static_cast<std::uint16_t>(assembly.id.block.sequence), assembly.received_count,
          static_cast<std::uint8_t>(std::min<std::size_t>(isolated_loss_count, 255)), assembly.is_congested};
}

}  // namespace ridgeline
