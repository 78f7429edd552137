#include "gateway/radio/block_assembler.h"

#include <algorithm>

namespace ridgeline {
namespace {

// Bounds the memory that forged symbols can take. A camera at 30 blocks a second needs 78.
constexpr std::size_t kMaxAssemblyCount = 128;

ReceptionReport make_report(BlockId block, const std::vector<bool>& is_received, bool is_congested,
                            SoleLinkWait sole_link_wait) {
  std::size_t isolated_loss_count = 0;
  for (std::size_t id = 1; id + 1 < is_received.size(); ++id) {
    isolated_loss_count += !is_received[id] && is_received[id - 1] && is_received[id + 1] ? 1 : 0;
  }
  return {static_cast<std::uint16_t>(block.sequence),
          static_cast<std::uint16_t>(std::count(is_received.begin(), is_received.end(), true)),
          static_cast<std::uint8_t>(std::min<std::size_t>(isolated_loss_count, 255)), is_congested, sole_link_wait};
}

}  // namespace

BlockAssembler::Result BlockAssembler::add_symbol(MonotonicTime now, const Symbol& symbol, bool is_congested,
                                                  SoleLinkWait sole_link_wait) {
  const auto match = std::find_if(assemblies_.rbegin(), assemblies_.rend(), [&](const Assembly& assembly) {
    return assembly.block == symbol.block && assembly.attempt == symbol.attempt;
  });
  const bool is_new = match == assemblies_.rend();
  if (is_new) {
    if (symbol.attempt == 0 && symbol.block <= last_expired_block_) return {Outcome::kDuplicate};
    if (assemblies_.size() == kMaxAssemblyCount) return {Outcome::kRejected};
    assemblies_.push_back(
        {symbol.block, symbol.attempt, symbol.code, symbol.symbol_size, now + kAssemblyLifetime,
         FountainDecoder(static_cast<CodeKind>(symbol.code), symbol.symbol_size, predict_block_size())});
  }
  Assembly& assembly = is_new ? assemblies_.back() : *match;
  if (symbol.code != assembly.code || symbol.symbol_size != assembly.symbol_size) return {Outcome::kRejected};

  if (symbol.id >= assembly.is_received.size()) assembly.is_received.resize(symbol.id + 1);
  if (assembly.is_received[symbol.id]) return {Outcome::kDuplicate};
  assembly.is_received[symbol.id] = true;
  assembly.is_congested |= is_congested || symbol.block == last_congested_block_;
  if (!assembly.decoder || !assembly.decoder->add_symbol(symbol.id, symbol.sealed_size, symbol.data)) return {};
  assembly.sole_link_wait = sole_link_wait;
  Bytes sealed_block = std::exchange(assembly.decoder, std::nullopt)->take_block();
  if (symbol.attempt == 0) recent_block_sizes_ = {sealed_block.size(), recent_block_sizes_[0], recent_block_sizes_[1]};
  return {Outcome::kAdded, std::move(sealed_block)};
}

// The median, which ignores a keyframe.
std::size_t BlockAssembler::predict_block_size() const {
  const auto [first, second, third] = recent_block_sizes_;
  return std::clamp(third, std::min(first, second), std::max(first, second));
}

void BlockAssembler::mark_congested(BlockId block) {
  last_congested_block_ = block;
  for (Assembly& assembly : assemblies_) assembly.is_congested |= assembly.block == block;
}

void BlockAssembler::mark_verified(BlockId block) {
  for (Assembly& assembly : assemblies_) assembly.is_verified |= assembly.block == block && assembly.attempt == 0;
}

std::vector<BlockAssembler::Summary> BlockAssembler::remove_expired(MonotonicTime now) {
  std::vector<Summary> summaries;
  auto assembly = assemblies_.begin();
  for (; assembly != assemblies_.end() && assembly->expiry_time <= now; ++assembly) {
    if (assembly->attempt != 0) continue;
    summaries.push_back({assembly->block, make_report(assembly->block, assembly->is_received, assembly->is_congested,
                                                      assembly->sole_link_wait)});
    if (assembly->is_verified) last_expired_block_ = std::max(last_expired_block_, assembly->block);
  }
  assemblies_.erase(assemblies_.begin(), assembly);
  return summaries;
}

}  // namespace ridgeline
