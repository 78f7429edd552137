#include "gateway/stream_buffer.h"

#include <algorithm>

namespace ridgeline {
namespace {

// Gateways bound a capture time differently, so each keeps its state longer than another can refer to it.
constexpr Duration kRetention = kMaxRecoveryAge + 1s;

StreamBuffer::Audience merge_duplicate(bool& is_known_local, bool is_local) {
  return is_local && !std::exchange(is_known_local, true) ? StreamBuffer::Audience::kPeers
                                                          : StreamBuffer::Audience::kNone;
}

}  // namespace

StreamBuffer::Audience StreamBuffer::add_block(MonotonicTime now, const LiveBlock& block) {
  const BlockId id = block.block.header.id;
  const auto [recent, is_new] = recent_blocks_.try_emplace(id, RecentBlock{now, block.is_local});
  if (!is_new) return merge_duplicate(recent->second.is_local, block.is_local);
  open_blocks_.erase(id);
  cache_.add_block(now, block);
  return Audience::kAll;
}

StreamBuffer::Audience StreamBuffer::add_frame(const LiveFrame& frame) {
  const BlockHeader& header = frame.live.block.header;
  const int index = header.frame_count - 1;
  if (recent_blocks_.contains(header.id) || find_frame_offset(header.id, index) != frame.offset ||
      frame.offset + frame.live.block.media.size() > kMaxBlockBytes) {
    return Audience::kNone;
  }
  std::vector<LiveFrame>& frames = open_blocks_[header.id];
  if (index < std::ssize(frames)) return merge_duplicate(frames[index].live.is_local, frame.live.is_local);
  frames.push_back(frame);
  return Audience::kAll;
}

void StreamBuffer::add_late_block(const LiveBlock& block) { late_blocks_.push_back(block); }

std::vector<LiveBlock> StreamBuffer::take_late_blocks(BlockId live_block) {
  const auto is_earlier = [&](const LiveBlock& late) { return late.block.header.id < live_block; };
  std::vector<LiveBlock> blocks;
  std::ranges::copy_if(late_blocks_, std::back_inserter(blocks), is_earlier);
  std::erase_if(late_blocks_, is_earlier);
  return blocks;
}

void StreamBuffer::remove_expired(MonotonicTime now) {
  std::erase_if(recent_blocks_, [&](const auto& entry) { return now - entry.second.arrival_time > kRetention; });
  std::erase_if(open_blocks_,
                [&](const auto& entry) { return now - entry.second.front().live.earliest_capture_time > kRetention; });
  std::erase_if(late_blocks_,
                [&](const LiveBlock& block) { return now - block.earliest_capture_time > kMaxRecoveryAge; });
  std::erase_if(recovered_blocks_,
                [&](const auto& entry) { return now - entry.second.earliest_capture_time > kMaxRecoveryAge; });
}

void StreamBuffer::clear_cache() {
  cache_ = {};
  recent_blocks_.clear();
}

std::optional<std::uint32_t> StreamBuffer::find_frame_offset(BlockId block, int index) const {
  if (index == 0) return 0;
  const auto entry = open_blocks_.find(block);
  if (entry == open_blocks_.end() || index < 0 || index > std::ssize(entry->second)) return std::nullopt;
  return entry->second[index - 1].get_end();
}

std::optional<SharedBytes> StreamBuffer::join_media(BlockId block, std::uint32_t offset,
                                                    const SharedBytes& rest) const {
  if (offset == 0) return rest;
  const auto entry = open_blocks_.find(block);
  if (entry == open_blocks_.end() || entry->second.back().get_end() < offset) return std::nullopt;
  Bytes media;
  media.reserve(offset + rest.size());
  for (const LiveFrame& frame : entry->second) {
    const ByteView record = frame.live.block.media.view();
    const ByteView part = record.first(std::min<std::size_t>(record.size(), offset - media.size()));
    media.insert(media.end(), part.begin(), part.end());
  }
  media.insert(media.end(), rest.view().begin(), rest.view().end());
  return SharedBytes(std::move(media));
}

}  // namespace ridgeline
