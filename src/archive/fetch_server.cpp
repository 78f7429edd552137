#include "archive/fetch_server.h"

#include <algorithm>

namespace ridgeline::archive {
namespace {

constexpr std::size_t kMaxQueuedRequests = 1024;
constexpr std::size_t kMaxRequestRanges = 8192;
// Acks and heartbeats wait behind this much.
constexpr std::size_t kMaxBacklogBytes = std::size_t{4} << 20;
constexpr std::size_t kMinBlockCostBytes = 4096;
constexpr std::size_t kMaxActiveRequests = 64;
constexpr std::size_t kMaxPrefetchedDirectories = 128;
// Of one request: what is read before it is sent, and the unit in which that is renewed.
constexpr std::size_t kMaxPrefetchedBytes = std::size_t{16} << 20;
constexpr std::size_t kPrefetchStepBytes = std::size_t{2} << 20;
// More than a seek needs. A gateway that reads so many consecutive blocks is exporting.
constexpr BlockNumber kMinSequentialBlockCount = 16;
constexpr Duration kBacklogPollInterval = 1ms;

}  // namespace

bool FetchServer::add_request(NodeId peer, FetchRequest request) {
  std::list<Fetch>& queue = queues_[peer];
  if (queue.size() >= kMaxQueuedRequests || request.ranges.size() > kMaxRequestRanges) return false;
  std::ranges::reverse(request.ranges);
  const bool is_sequential = std::ranges::any_of(
      request.ranges, [](BlockRange range) { return range.end - range.begin >= kMinSequentialBlockCount; });
  queue.push_back({request, request.ranges, is_sequential});
  return true;
}

std::vector<NodeId> FetchServer::list_waiting_peers() const {
  std::vector<NodeId> peers;
  peers.reserve(queues_.size());
  for (const auto& [peer, queue] : queues_) peers.push_back(peer);
  return peers;
}

MonotonicTime FetchServer::serve_peer(MonotonicTime now, NodeId peer, std::size_t max_bytes) {
  std::list<Fetch>& queue = queues_.at(peer);
  std::size_t step_bytes = 0;
  std::size_t waiting_count = 0;
  for (auto fetch = queue.begin(); fetch != queue.end() && waiting_count < kMaxActiveRequests;) {
    if (network_.get_backlog_bytes(peer) >= kMaxBacklogBytes) return now + kBacklogPollInterval;
    if (step_bytes >= max_bytes) return now;
    if (fetch->request.ranges.empty()) {
      network_.send(peer, encode_message(FetchEnd{fetch->request.exchange}));
      fetch = queue.erase(fetch);
      continue;
    }
    std::size_t size_bytes = 0;
    const bool has_advanced = fetch->waiter.try_run(now, [&] {
      prefetch_blocks(peer, *fetch);
      size_bytes = send_next_block(now, peer, fetch->request);
    });
    if (has_advanced) {
      step_bytes += std::max(size_bytes, kMinBlockCostBytes);
    } else {
      ++waiting_count;
      ++fetch;
    }
  }
  if (queue.empty()) remove_peer(peer);
  return kNever;
}

void FetchServer::prefetch_blocks(NodeId peer, Fetch& fetch) {
  BlockStore& store = storage_.get_store();
  const CameraId camera = fetch.request.camera;
  const BlockRange next = fetch.request.ranges.back();
  while (!fetch.prefetches.empty() && fetch.prefetches.front().end <= next.begin) fetch.prefetches.pop_front();
  std::size_t prefetched_bytes = 0;
  for (const Prefetch& prefetch : fetch.prefetches) prefetched_bytes += prefetch.size_bytes;
  const IoClass io_class = peer.role == Role::kGateway ? IoClass::kRead : IoClass::kBackground;
  // A time-lapse has each block in another record.
  if (io_class == IoClass::kRead && std::exchange(fetch.is_new, false)) {
    for (std::size_t index = 0; index < std::min(fetch.unread_ranges.size(), kMaxPrefetchedDirectories); ++index)
      store.prefetch_directories(camera, fetch.unread_ranges.rbegin()[static_cast<std::ptrdiff_t>(index)], {}, {}, 1);
  }
  while (!fetch.unread_ranges.empty() && prefetched_bytes < kMaxPrefetchedBytes) {
    const BlockRange last = fetch.unread_ranges.front();
    Prefetch prefetch;
    prefetch.size_bytes =
        store.prefetch_media(camera, fetch.unread_ranges, kPrefetchStepBytes, io_class, prefetch.tasks);
    if (fetch.unread_ranges.empty() && io_class == IoClass::kRead && fetch.is_sequential)
      store.read_ahead({camera, last.end});
    if (prefetch.size_bytes == 0) return;
    prefetch.end = fetch.unread_ranges.empty() ? kEndBlockNumber : fetch.unread_ranges.back().begin;
    prefetched_bytes += prefetch.size_bytes;
    fetch.prefetches.push_back(std::move(prefetch));
  }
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
