#include "archive/replicator.h"

#include "archive/record.h"

namespace ridgeline::archive {
namespace {

constexpr Duration kRetryInterval = 50ms;
constexpr Duration kSaveTimeout = 5s;
constexpr std::size_t kMaxBacklogBytes = std::size_t{16} << 20;

std::size_t get_queued_size(const Block& block) {
  constexpr std::size_t kEntryOverheadBytes = 384;
  return block.media.size() + kEntryOverheadBytes;
}

}  // namespace

void Replicator::add_block(MonotonicTime now, const Block& block) {
  const BlockKey key = get_key(block.header);
  if (links_.get_archive_count() == 0 || positions_.contains(key)) return;
  if (key.number == kEndBlockNumber || key.camera > kMaxNodeIndex || block.media.size() > kMaxBlockBytes ||
      !free_queue_space(now, get_queued_size(block))) {
    ++dropped_count_;
    return;
  }
  Entry entry{block, now, compute_checksum(block.media.view())};
  for (const ArchiveId node : select_replicas(key.camera, links_.get_archive_count())) entry.copies.push_back({node});
  for (const Copy& copy : entry.copies) resume_sending(copy.node);
  const auto position = queue_.emplace_hint(queue_.end(), ++added_count_, std::move(entry));
  positions_[key] = position;
  send_copies(*position);
  queue_bytes_ += get_queued_size(block);
}

// Under overload the oldest blocks are the ones about to be acked, so they are dropped only once they have timed out.
bool Replicator::free_queue_space(MonotonicTime now, std::size_t size_bytes) {
  while (queue_bytes_ + size_bytes > max_queue_bytes_) {
    if (queue_.empty() || now < queue_.begin()->second.arrival_time + kSaveTimeout) return false;
    remove_entry(queue_.begin());
    ++dropped_count_;
  }
  return true;
}

void Replicator::send_copies(Queue::value_type& item) {
  auto& [order, entry] = item;
  for (Copy& copy : entry.copies) {
    const ArchiveLinks::Link& link = links_.get_link(copy.node);
    if (copy.sent_generation == link.generation || !link.is_responsive() || !link.pong->is_writable ||
        first_waiting_.contains(copy.node)) {
      continue;
    }
    if (links_.get_backlog_bytes(copy.node) >= kMaxBacklogBytes) {
      first_waiting_[copy.node] = order;
      continue;
    }
    links_.send_message(copy.node, StoreRequest{entry.block, entry.checksum});
    copy.sent_generation = link.generation;
  }
}

void Replicator::resume_sending(ArchiveId node) {
  const auto waiting = first_waiting_.extract(node);
  if (!waiting) return;
  for (auto item = queue_.lower_bound(waiting.mapped()); item != queue_.end() && !first_waiting_.contains(node);
       ++item) {
    send_copies(*item);
  }
}

Replicator::Copy* Replicator::find_copy(const BlockKey& key, ArchiveId node) {
  const auto position = positions_.find(key);
  if (position == positions_.end()) return nullptr;
  auto& copies = position->second->second.copies;
  const auto copy = std::ranges::find(copies, node, &Copy::node);
  return copy == copies.end() ? nullptr : &*copy;
}

void Replicator::handle_reply(MonotonicTime now, ArchiveId node, const StoreReply& reply) {
  for (const BlockKey& key : reply.rejected) {
    if (Copy* copy = find_copy(key, node)) copy->sent_generation.reset();
  }
  for (const BlockKey& key : reply.durable) {
    if (Copy* copy = find_copy(key, node)) copy->acked_generation = links_.get_link(node).generation;
    finish_if_saved(now, key);
  }
  resume_sending(node);
}

int Replicator::count_valid_acks(MonotonicTime now, const Entry& entry) const {
  return static_cast<int>(std::ranges::count_if(entry.copies, [&](const Copy& copy) {
    const ArchiveLinks::Link& link = links_.get_link(copy.node);
    return copy.acked_generation == link.generation && link.has_ack_lease(now);
  }));
}

void Replicator::finish_if_saved(MonotonicTime now, const BlockKey& key) {
  const auto position = positions_.find(key);
  if (position == positions_.end()) return;
  const int copy_count = count_valid_acks(now, position->second->second);
  if (copy_count < get_quorum_size(links_.get_archive_count())) return;
  remove_entry(position->second);
  ++saved_count_;
  listener_.handle_saved(now, key.camera, BlockId::from_number(key.number), copy_count);
}

void Replicator::remove_entry(Queue::iterator position) {
  queue_bytes_ -= get_queued_size(position->second.block);
  positions_.erase(get_key(position->second.block.header));
  queue_.erase(position);
}

MonotonicTime Replicator::poll(MonotonicTime now) {
  if (queue_.empty()) return kNever;
  if (now < next_retry_time_) return next_retry_time_;
  next_retry_time_ = now + kRetryInterval;
  std::vector<BlockKey> saved_keys;
  first_waiting_.clear();
  for (auto& item : queue_) {
    send_copies(item);
    const Entry& entry = item.second;
    if (count_valid_acks(now, entry) >= get_quorum_size(links_.get_archive_count())) {
      saved_keys.push_back(get_key(entry.block.header));
    }
  }
  for (const BlockKey& key : saved_keys) finish_if_saved(now, key);
  return next_retry_time_;
}

void Replicator::visit_metrics(const MetricVisitor& visitor) const {
  visitor("archive_blocks_saved_total", static_cast<double>(saved_count_));
  visitor("archive_blocks_dropped_total", static_cast<double>(dropped_count_));
  visitor("archive_queue_bytes", static_cast<double>(queue_bytes_));
}

}  // namespace ridgeline::archive
