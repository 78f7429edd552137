#include "archive/fetch_server.h"

#include <algorithm>

namespace ridgeline::archive {
namespace {

constexpr std::size_t kMaxQueuedRequests = 1024;
constexpr std::size_t kMaxRequestRanges = 8192;
// Acks and heartbeats wait behind this much.
constexpr std::size_t kMaxBacklogBytes = std::size_t{4} << 20;
constexpr std::size_t kMinBlockCostBytes = 4096;
constexpr Duration kBacklogPollInterval = 1ms;

}  // namespace

bool FetchServer::add_request(NodeId peer, FetchRequest request) {
  std::deque<FetchRequest>& queue = queues_[peer];
  if (queue.size() >= kMaxQueuedRequests || request.ranges.size() > kMaxRequestRanges) return false;
  std::ranges::reverse(request.ranges);
  queue.push_back(std::move(request));
  return true;
}

std::vector<NodeId> FetchServer::list_waiting_peers() const {
  std::vector<NodeId> peers;
  peers.reserve(queues_.size());
  for (const auto& [peer, queue] : queues_) peers.push_back(peer);
  return peers;
}

MonotonicTime FetchServer::serve_peer(MonotonicTime now, NodeId peer, std::size_t max_bytes) {
  std::deque<FetchRequest>& queue = queues_.at(peer);
  for (std::size_t step_bytes = 0; !queue.empty();) {
    if (network_.get_backlog_bytes(peer) >= kMaxBacklogBytes) return now + kBacklogPollInterval;
    if (step_bytes >= max_bytes) return now;
    FetchRequest& request = queue.front();
    if (request.ranges.empty()) {
      network_.send(peer, encode_message(FetchEnd{request.exchange}));
      queue.pop_front();
    } else {
      step_bytes += std::max(send_next_block(now, peer, request), kMinBlockCostBytes);
    }
  }
  remove_peer(peer);
  return kNever;
}

std::size_t FetchServer::send_next_block(MonotonicTime now, NodeId peer, FetchRequest& request) {
  BlockStore& store = storage_.get_store();
  store.take_unreadable_file();
  const std::optional<StoredBlock> block = store.find_first_block(request.camera, request.ranges.back());
  std::optional<SharedBytes> media = block ? store.read_media(*block) : std::nullopt;
  const std::optional<FileNumber> unreadable_file = store.take_unreadable_file();
  // A peer would count as reconciled without the omitted blocks.
  if (unreadable_file && peer.role == Role::kArchive) storage_.get_files().require_persistent_errors(*unreadable_file);
  if (!block) {
    request.ranges.pop_back();
    return 0;
  }
  const RecordEntry& entry = block->entry;
  // After damage the range is not advanced: a chunk file may hold another copy.
  if (media || unreadable_file) request.ranges.back().begin = entry.get_number() + 1;
  if (media) {
    const Duration age = std::max(storage_.get_time(now) - entry.stored_at, Duration::zero());
    network_.send(
        peer, encode_message(FetchedBlock{request.exchange, {entry.header, std::move(*media)}, entry.checksum, age}));
    sent_bytes_ += entry.media_size;
  }
  return entry.media_size;
}

}  // namespace ridgeline::archive
