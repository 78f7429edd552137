#include "archive/replicator.h"

#include "archive/record.h"
#include "archive/store_forwarder.h"

namespace ridgeline::archive {
namespace {

constexpr Duration kRetryInterval = 50ms;
// A block that has waited this long goes to a quorum only, so a backlog drains at 3/2 of one node's rate.
constexpr Duration kMaxThirdCopyDelay = 200ms;
// A forwarded copy that a later one has overtaken is lost once its carrier has made no progress for this long plus
// twice that one's latency, much as in TCP's RACK. A slow link or disk delays all copies, and so causes no resend.
constexpr Duration kReorderTolerance = 100ms;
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

bool Replicator::detect_loss(MonotonicTime now, ArchiveId node, Transfer& transfer) {
  // A node that is paused reads the copy when it resumes.
  if (!links_.get_link(node).is_responsive()) transfer.progress_time = now;
  if (!transfer.has_passed_carrier) {
    const Ack& ack = carrier_acks_[transfer.carrier];
    transfer.progress_time = std::max(transfer.progress_time, ack.time);
    transfer.has_passed_carrier = ack.send_time > transfer.send_time;
  }
  Channel& channel = get_channel(node);
  if (const Ack& ack = channel.carrier_acks[transfer.carrier]; ack.send_time <= transfer.send_time)
    transfer.progress_time = std::max(transfer.progress_time, ack.time);
  const Ack& newest = channel.newest_ack;
  if (newest.send_time <= transfer.send_time) return now >= std::max(transfer.progress_time, newest.time) + kAckTimeout;
  return now >= transfer.progress_time + kReorderTolerance + 2 * (newest.time - newest.send_time);
}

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

void Replicator::set_rate_limit(MonotonicTime now, std::optional<DataRate> limit) {
  RIDGELINE_CHECK(!limit || limit->bits_per_second > 0);
  rate_limit_ = limit;
  release_time_ = std::min(release_time_, now + kAckTimeout);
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

int Replicator::count_expected_copies(MonotonicTime now, const Entry& entry) {
  return static_cast<int>(std::ranges::count_if(entry.copies, [&](const Copy& copy) {
    const Channel& channel = get_channel(copy.node);
    if (!can_send(copy)) return false;
    if (copy.acked_generation == channel.generation) return true;
    if (entry.has_lost_copy || copy.sent_generation != channel.generation) return false;
    const auto transfer = channel.transfers.find(get_key(entry.block.header));
    return transfer != channel.transfers.end() &&
           now < std::max(transfer->second.progress_time, channel.window.get_ack_time()) + kAckTimeout;
  }));
}

void Replicator::send_copies(MonotonicTime now, Queue::value_type& item) {
  auto& [order, entry] = item;
  const int missing_count = get_quorum_size() - count_expected_copies(now, entry);
  if (missing_count <= 0) return;
  const BlockKey key = get_key(entry.block.header);
  ArchiveIds targets;
  ArchiveIds full_nodes;
  for (const Copy& copy : entry.copies) {
    const Channel& channel = get_channel(copy.node);
    if (!can_send(copy) || copy.acked_generation == channel.generation || channel.transfers.contains(key)) continue;
    (channel.first_waiting || channel.window.is_full(now) ? full_nodes : targets).push_back(copy.node);
  }
  // Waiting for a window costs less than a second crossing of the link.
  if (std::ssize(targets) < missing_count && !full_nodes.empty()) {
    for (const ArchiveId node : full_nodes) {
      std::optional<Queue::key_type>& first_waiting = get_channel(node).first_waiting;
      first_waiting = first_waiting.value_or(order);
    }
    return;
  }
  if (targets.empty()) return;
  if (entry.has_been_sent || now < entry.arrival_time + kMaxThirdCopyDelay) {
    // The last node of a chain acks last, so its window is often still full when the others have opened.
    std::ranges::copy_if(full_nodes, std::back_inserter(targets),
                         [&](ArchiveId node) { return !get_channel(node).window.is_overfull(now); });
  } else if (std::ssize(targets) > missing_count) {
    std::ranges::sort(targets, {}, [&](ArchiveId node) { return get_channel(node).transfers.size(); });
    targets.resize(missing_count);
  }

  const std::optional<NodeId> carrier = send_block(now, entry, targets);
  if (!carrier) return;
  if (rate_limit_ && carrier->role == Role::kArchive) {
    release_time_ = std::max(release_time_, now - 2 * kRetryInterval) +
                    std::chrono::ceil<Duration>(compute_transmission_time(entry.block.media.size(), *rate_limit_));
  }
  resent_count_ += std::exchange(entry.has_been_sent, true) ? 1 : 0;
  entry.has_lost_copy = false;
  entry.awaits_first_ack = true;
  for (const ArchiveId node : targets) {
    Channel& channel = get_channel(node);
    channel.window.add_request(key, get_queued_size(entry.block));
    channel.transfers[key] = {now, *carrier, now};
    find_copy(key, node)->sent_generation = channel.generation;
    links_.mark_busy(node);
  }
}

std::optional<NodeId> Replicator::send_block(MonotonicTime now, const Entry& entry, const ArchiveIds& targets) {
  const BlockHeader& header = entry.block.header;
  if (const auto peer =
          entry.has_been_sent ? std::nullopt : listener_.prepare_carrier(now, header, now - entry.arrival_time)) {
    network_.send({Role::kGateway, *peer},
                  encode_forwarding_message(ForwardRequest{self_, targets, {{header}, entry.checksum}}));
    return NodeId{Role::kGateway, *peer};
  }
  if (rate_limit_ && now < release_time_) return std::nullopt;
  const ArchiveId node = choose_next_hop(now, links_, targets, header.camera);
  const StoreRequest request{entry.block, entry.checksum};
  sent_bytes_ += entry.block.media.size();
  network_.send(to_node_id(node), targets.size() == 1
                                      ? encode_message(request)
                                      : encode_forwarding_message(ForwardRequest{self_, targets, request}));
  return to_node_id(node);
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
  const auto entry = channels_.find(node);
  if (entry == channels_.end() || entry->second.generation != links_.get_link(node).generation) return {};
  const Channel& channel = entry->second;
  const auto first = channel.first_waiting ? queue_.lower_bound(*channel.first_waiting) : queue_.end();
  MonotonicTime oldest_time = first == queue_.end() ? now : first->second.arrival_time;
  for (const auto& [key, transfer] : channel.transfers) {
    if (transfer.carrier != to_node_id(node)) oldest_time = std::min(oldest_time, transfer.send_time);
  }
  return now - oldest_time;
}

std::optional<Duration> Replicator::find_delivery_delay(MonotonicTime now) const {
  std::optional<Duration> delay;
  std::uint64_t waiting_count = 0;
  for (auto item = queue_.rbegin(); item != queue_.rend(); ++item) {
    const Entry& entry = item->second;
    if (entry.has_ack ||
        std::ranges::count_if(entry.copies, [&](const Copy& copy) { return can_send(copy); }) < get_quorum_size())
      continue;
    const bool is_majority = 2 * ++waiting_count > added_count_ - item->first + 1;
    delay = is_majority ? now - entry.arrival_time : delay.value_or(Duration::zero());
  }
  return delay;
}

Replicator::Entry* Replicator::find_entry(const BlockKey& key) {
  const auto position = positions_.find(key);
  return position == positions_.end() ? nullptr : &position->second->second;
}

Replicator::Copy* Replicator::find_copy(const BlockKey& key, ArchiveId node) {
  Entry* entry = find_entry(key);
  if (entry == nullptr) return nullptr;
  const auto copy = std::ranges::find(entry->copies, node, &Copy::node);
  return copy == entry->copies.end() ? nullptr : &*copy;
}

void Replicator::cancel_transfer(MonotonicTime now, ArchiveId node, const BlockKey& key) {
  Channel& channel = get_channel(node);
  channel.window.remove_request(now, key, /*is_acked=*/false);
  channel.transfers.erase(key);
  if (Copy* copy = find_copy(key, node)) copy->sent_generation.reset();
}

template <typename Predicate>
void Replicator::cancel_forwarded_transfers(MonotonicTime now, const Predicate& is_lost) {
  for (const auto& entry : channels_) {
    const ArchiveId node = entry.first;
    Channel& channel = get_channel(node);
    std::vector<BlockKey> keys;
    for (auto& [key, transfer] : channel.transfers) {
      if (transfer.carrier != to_node_id(node) && is_lost(node, transfer)) keys.push_back(key);
    }
    for (const BlockKey& key : keys) {
      cancel_transfer(now, node, key);
      if (Entry* queued = find_entry(key)) queued->has_lost_copy = true;
    }
  }
}

void Replicator::remove_carrier(MonotonicTime now, NodeId carrier) {
  cancel_forwarded_transfers(now, [&](ArchiveId, const Transfer& transfer) { return transfer.carrier == carrier; });
  next_retry_time_ = now;
}

void Replicator::handle_failure(MonotonicTime now, const ForwardFailure& failure) {
  for (const ArchiveId node : failure.targets) {
    if (!links_.is_peer(to_node_id(node))) continue;
    const Channel& channel = get_channel(node);
    const auto transfer = channel.transfers.find(failure.key);
    if (transfer != channel.transfers.end() && transfer->second.carrier != to_node_id(node))
      cancel_transfer(now, node, failure.key);
  }
  if (const auto position = positions_.find(failure.key); position != positions_.end())
    send_copies(now, *position->second);
}

void Replicator::handle_reply(MonotonicTime now, ArchiveId node, const StoreReply& reply) {
  for (const BlockKey& key : reply.rejected) cancel_transfer(now, node, key);
  for (const BlockKey& key : reply.conflicting) {
    const Copy* copy = find_copy(key, node);
    const bool was_sent = copy != nullptr && copy->sent_generation == get_channel(node).generation;
    cancel_transfer(now, node, key);
    if (was_sent) handle_conflict(key, node);
  }
  for (const StoreAck& ack : reply.durable) handle_ack(now, node, ack);
  // A node that rejects blocks gets more only after kRetryInterval.
  if (reply.rejected.empty()) resume_sending(now, node);
}

// The ack may be for a copy that was given up as lost, or for an earlier block with the same key and other content.
void Replicator::handle_ack(MonotonicTime now, ArchiveId node, const StoreAck& ack) {
  Channel& channel = get_channel(node);
  channel.window.remove_request(now, ack.key, /*is_acked=*/true);
  if (const auto transfer = channel.transfers.extract(ack.key)) {
    const MonotonicTime send_time = transfer.mapped().send_time;
    const NodeId carrier = transfer.mapped().carrier;
    for (Ack* newest : {&channel.newest_ack, &channel.carrier_acks[carrier], &carrier_acks_[carrier]}) {
      if (send_time >= newest->send_time) *newest = {send_time, now};
    }
  }
  Copy* copy = find_copy(ack.key, node);
  Entry* entry = find_entry(ack.key);
  if (copy == nullptr || entry->checksum != ack.checksum) return;
  entry->has_ack = true;
  // Once for each time that the block has left.
  if (std::exchange(entry->awaits_first_ack, false)) acked_bytes_ += entry->block.media.size();
  if (std::exchange(copy->acked_generation, channel.generation) != channel.generation) entry->last_ack_time = now;
  finish_if_saved(now, ack.key);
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
  cancel_forwarded_transfers(now, [&](ArchiveId node, Transfer& transfer) { return detect_loss(now, node, transfer); });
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
  visitor("archive_blocks_resent_total", static_cast<double>(resent_count_));
  visitor("archive_bytes_sent_total", static_cast<double>(sent_bytes_));
  const auto lacks_quorum = [&](const auto& entry) {
    return poll_time_ < entry.second + kCameraTimeout &&
           std::ranges::count_if(links_.get_placement().list_replicas(entry.first),
                                 [&](ArchiveId node) { return can_send({node}); }) < get_quorum_size();
  };
  visitor("archive_cameras_without_quorum", static_cast<double>(std::ranges::count_if(block_times_, lacks_quorum)));
  visitor("archive_queue_bytes", static_cast<double>(queue_bytes_));
}

}  // namespace ridgeline::archive
