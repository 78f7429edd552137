#include "archive/replicator.h"

#include "archive/record.h"

namespace ridgeline::archive {
namespace {

constexpr Duration kRetryInterval = 50ms;
// A block that has waited this long goes to a quorum only, so a backlog drains at 3/2 of one node's rate.
constexpr Duration kMaxThirdCopyDelay = 200ms;
// After this long without any ack from its node, a copy no longer stands for the quorum.
constexpr Duration kAckTimeout = 1s;
// Nodes that are down for less may be about to ack what they were sent.
constexpr Duration kStallTimeout = 5s;
// A camera without a block for this long is dark, or uses another gateway. Shorter than the alert's delay.
constexpr Duration kCameraTimeout = 30s;

std::size_t get_queued_size(const Block& block) {
  constexpr std::size_t kEntryOverheadBytes = 384;
  return block.media.size() + kEntryOverheadBytes;
}

}  // namespace

void Replicator::add_block(MonotonicTime now, const Block& block) {
  const BlockKey key = get_key(block.header);
  if (links_.get_archive_count() == 0 || positions_.contains(key)) return;
  record_camera_block(now, key.camera);
  if (key.number == kEndBlockNumber || key.camera > kMaxNodeIndex || block.media.size() > kMaxBlockBytes ||
      !free_queue_space(get_queued_size(block))) {
    ++dropped_count_;
    return;
  }
  Entry entry{block, now, compute_checksum(block.media.view())};
  for (const ArchiveId node : links_.get_placement().list_replicas(key.camera)) entry.copies.push_back({node});
  const auto position = queue_.emplace_hint(queue_.end(), ++added_count_, std::move(entry));
  positions_[key] = position;
  send_copies(now, *position);
  queue_bytes_ += get_queued_size(block);
}

void Replicator::record_camera_block(MonotonicTime now, CameraId camera) {
  if (links_.get_archive_count() > 0 && camera <= kMaxNodeIndex) block_times_[camera] = now;
}

bool Replicator::free_queue_space(std::size_t size_bytes) {
  for (; queue_bytes_ + size_bytes > max_queue_bytes_; stalled_entries_.pop_back()) {
    if (stalled_entries_.empty()) return false;
    const auto position = queue_.find(stalled_entries_.back());
    if (position == queue_.end()) continue;
    remove_entry(position);
    ++dropped_count_;
  }
  return true;
}

Replicator::Channel& Replicator::get_channel(ArchiveId node) {
  Channel& channel = channels_[node];
  const std::uint64_t generation = links_.get_link(node).generation;
  if (channel.generation != generation) channel = {.generation = generation};
  return channel;
}

bool Replicator::can_send(const Copy& copy) const {
  const ArchiveLinks::Link& link = links_.get_link(copy.node);
  return link.is_responsive() && link.pong->is_writable;
}

bool Replicator::needs_another_copy(MonotonicTime now, const Entry& entry) {
  const auto is_expected = [&](const Copy& copy) {
    const std::uint64_t generation = links_.get_link(copy.node).generation;
    const MonotonicTime progress_time = std::max(copy.send_time, get_channel(copy.node).window.get_ack_time());
    return can_send(copy) && copy.sent_generation == generation &&
           (copy.acked_generation == generation || now < progress_time + kAckTimeout);
  };
  return now < entry.arrival_time + kMaxThirdCopyDelay ||
         std::ranges::count_if(entry.copies, is_expected) < get_quorum_size();
}

void Replicator::send_copies(MonotonicTime now, Queue::value_type& item) {
  auto& [order, entry] = item;
  const BlockKey key = get_key(entry.block.header);
  for (Copy& copy : entry.copies) {
    Channel& channel = get_channel(copy.node);
    // A block that was queued again may still be in flight from before, perhaps with other content.
    if (channel.first_waiting || copy.sent_generation == channel.generation || !can_send(copy) ||
        !needs_another_copy(now, entry) || channel.window.has_request(key)) {
      continue;
    }
    if (channel.window.is_full(now)) {
      channel.first_waiting = order;
      continue;
    }
    links_.send_message(copy.node, StoreRequest{entry.block, entry.checksum});
    channel.window.add_request(key, get_queued_size(entry.block));
    copy.sent_generation = channel.generation;
    copy.send_time = now;
  }
}

void Replicator::resume_sending(MonotonicTime now, ArchiveId node) {
  Channel& channel = get_channel(node);
  const std::optional<Queue::key_type> first = std::exchange(channel.first_waiting, std::nullopt);
  if (!first) return;
  for (auto item = queue_.lower_bound(*first); item != queue_.end() && !channel.first_waiting; ++item) {
    send_copies(now, *item);
  }
}

Duration Replicator::get_queue_delay(MonotonicTime now, ArchiveId node) const {
  const auto channel = channels_.find(node);
  if (channel == channels_.end() || !channel->second.first_waiting) return {};
  const auto first = queue_.lower_bound(*channel->second.first_waiting);
  return first == queue_.end() ? Duration::zero() : now - first->second.arrival_time;
}

Replicator::Copy* Replicator::find_sent_copy(const BlockKey& key, ArchiveId node) {
  const auto position = positions_.find(key);
  if (position == positions_.end()) return nullptr;
  auto& copies = position->second->second.copies;
  const auto copy = std::ranges::find(copies, node, &Copy::node);
  return copy == copies.end() || copy->sent_generation != links_.get_link(node).generation ? nullptr : &*copy;
}

void Replicator::handle_reply(MonotonicTime now, ArchiveId node, const StoreReply& reply) {
  auto& window = get_channel(node).window;
  for (const BlockKey& key : reply.rejected) {
    window.remove_request(now, key, false);
    if (Copy* copy = find_sent_copy(key, node)) copy->sent_generation.reset();
  }
  for (const BlockKey& key : reply.conflicting) {
    window.remove_request(now, key, false);
    if (find_sent_copy(key, node) != nullptr) handle_conflict(key, node);
  }
  for (const BlockKey& key : reply.durable) {
    window.remove_request(now, key, true);
    if (Copy* copy = find_sent_copy(key, node)) {
      copy->acked_generation = copy->sent_generation;
      positions_.at(key)->second.last_ack_time = now;
    }
    finish_if_saved(now, key);
  }
  // A node that rejects blocks gets more only after kRetryInterval.
  if (reply.rejected.empty()) resume_sending(now, node);
}

void Replicator::handle_conflict(const BlockKey& key, ArchiveId node) {
  const auto position = positions_.at(key);
  std::vector<Copy>& copies = position->second.copies;
  std::erase_if(copies, [&](const Copy& copy) { return copy.node == node; });
  if (std::ssize(copies) >= get_quorum_size()) return;
  remove_entry(position);
  ++dropped_count_;
}

// The lease need only cover the time at which the acks arrived. On a congested link, the pong that proves it comes
// later than the lease's end.
int Replicator::count_valid_acks(const Entry& entry) const {
  return static_cast<int>(std::ranges::count_if(entry.copies, [&](const Copy& copy) {
    const ArchiveLinks::Link& link = links_.get_link(copy.node);
    return copy.acked_generation == link.generation && link.has_ack_lease(entry.last_ack_time);
  }));
}

void Replicator::finish_if_saved(MonotonicTime now, const BlockKey& key) {
  const auto position = positions_.find(key);
  if (position == positions_.end()) return;
  const int copy_count = count_valid_acks(position->second->second);
  if (copy_count < get_quorum_size()) return;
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
  poll_time_ = now;
  if (now < next_retry_time_) return next_retry_time_;
  for (auto& [node, channel] : channels_) channel.first_waiting.reset();
  stalled_entries_.clear();
  if (queue_.empty()) return kNever;
  next_retry_time_ = now + kRetryInterval;
  std::vector<BlockKey> saved_keys;
  for (auto& item : queue_) {
    send_copies(now, item);
    const Entry& entry = item.second;
    if (count_valid_acks(entry) >= get_quorum_size()) {
      saved_keys.push_back(get_key(entry.block.header));
    } else if (now >= entry.arrival_time + kStallTimeout && std::ranges::count_if(entry.copies, [&](const Copy& copy) {
                                                              return can_send(copy);
                                                            }) < get_quorum_size()) {
      stalled_entries_.push_back(item.first);
    }
  }
  std::ranges::reverse(stalled_entries_);
  for (const BlockKey& key : saved_keys) finish_if_saved(now, key);
  return next_retry_time_;
}

void Replicator::visit_metrics(const MetricVisitor& visitor) const {
  visitor("archive_blocks_saved_total", static_cast<double>(saved_count_));
  visitor("archive_blocks_dropped_total", static_cast<double>(dropped_count_));
  const auto lacks_quorum = [&](const auto& entry) {
    return poll_time_ < entry.second + kCameraTimeout &&
           std::ranges::count_if(links_.get_placement().list_replicas(entry.first),
                                 [&](ArchiveId node) { return can_send({node}); }) < get_quorum_size();
  };
  visitor("archive_cameras_without_quorum", static_cast<double>(std::ranges::count_if(block_times_, lacks_quorum)));
  visitor("archive_queue_bytes", static_cast<double>(queue_bytes_));
}

}  // namespace ridgeline::archive
