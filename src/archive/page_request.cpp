// A page is read in two phases, so that media crosses the network once: every replica lists its blocks, and each block
// of the union is then fetched from one replica that has it.
#include <bitset>
#include <map>

#include "archive/client_request.h"
#include "archive/record.h"
#include "archive/time_ranges.h"

namespace ridgeline::archive {
namespace {

constexpr std::size_t kMaxPageBytes = std::size_t{16} << 20;
// How many blocks back start_at_keyframe looks.
constexpr std::uint32_t kMaxKeyframeDistance = 1024;

// Indexed like the camera's holders.
using ReplicaSet = std::bitset<kMaxHolderCount>;

struct PageSlot {
  ListedBlock listed;
  ReplicaSet holders;
  ReplicaSet tried;
  std::optional<Block> block;
};

// The union of the replicas' lists, up to `end`, the point that all of them have reached.
struct Listing {
  std::map<BlockNumber, PageSlot> slots;
  BlockNumber end = 0;
};

using ListQuery = QuorumQuery<ListRequest, ListReply>;

Listing merge_lists(const ListQuery& query) {
  const BlockRange requested = query.get_request().blocks;
  Listing listing{.end = requested.end};
  for (std::size_t replica = 0; replica < query.get_members().size(); ++replica) {
    const std::optional<ListReply>& reply = query.get_members()[replica].reply;
    if (!reply || reply->end <= requested.begin) continue;
    listing.end = std::min(listing.end, reply->end);
    for (const ListedBlock& listed : reply->blocks) {
      listing.slots.try_emplace(listed.number, PageSlot{listed}).first->second.holders.set(replica);
    }
  }
  std::erase_if(listing.slots,
                [&](const auto& slot) { return slot.first < requested.begin || slot.first >= listing.end; });
  return listing;
}

class PageRequest final : public ClientRequest {
 public:
  PageRequest(ArchiveLinks& links, ArchiveClient::RequestId id, const ReadQuery& query,
              ArchiveClient::PageCallback callback)
      : links_(links),
        query_(query),
        callback_(std::move(callback)),
        replicas_(links.get_placement().list_holders(query.camera)),
        preferred_replica_(id),
        exchange_(id << kRoundBits) {
    query_.keyframe_spacing = std::clamp(query.keyframe_spacing, {}, query.keyframes_only ? kMaxWireDuration : 0us);
    query_.page_bytes = std::clamp<std::size_t>(query.page_bytes, 1, kMaxPageBytes);
    if (query.start_at_keyframe) {
      start_listing(Phase::kFindingFirstBlock, {.blocks = get_blocks(), .times = get_times(), .max_bytes = 1});
    } else {
      start_page_listing();
    }
  }

  void handle_reply(ArchiveId node, const ArchiveMessage& message) override {
    if (phase_ != Phase::kFetching) {
      list_query_->handle_reply(node, message);
    } else if (const auto* end = std::get_if<FetchEnd>(&message)) {
      if (end->exchange == exchange_) fetch_generations_.erase(node);
    } else if (const auto* fetched = std::get_if<FetchedBlock>(&message)) {
      const auto slot = page_.slots.find(fetched->block.header.id.to_number());
      if (slot != page_.slots.end() && fetched->block.header.camera == query_.camera &&
          is_media_intact(fetched->block.media.view(), fetched->checksum)) {
        slot->second.block = fetched->block;
      }
    }
  }

  bool advance(MonotonicTime now) override {
    while (phase_ != Phase::kFetching) {
      if (!list_query_->advance(now)) return false;
      is_complete_ = is_complete_ && list_query_->is_complete();
      handle_listing(merge_lists(*list_query_));
    }
    std::erase_if(fetch_generations_,
                  [&](const auto& fetch) { return links_.get_link(fetch.first).generation != fetch.second; });
    return fetch_generations_.empty() && !fetch_remaining_blocks(now);
  }

  void deliver_result(MonotonicTime now) override {
    ReadPage page{.is_complete = is_complete_};
    for (auto& [number, slot] : page_.slots) {
      if (slot.block) page.blocks.push_back(std::move(*slot.block));
    }
    if (page.blocks.size() < page_.slots.size()) page.is_complete = false;
    if (page_.end < get_blocks().end) {
      page.next = query_;
      page.next->first_block = BlockId::from_number(page_.end);
    }
    callback_(now, std::move(page));
  }

 private:
  enum class Phase : std::uint8_t { kFindingFirstBlock, kFindingKeyframe, kListing, kFetching };

  [[nodiscard]] BlockRange get_blocks() const {
    return {query_.first_block.to_number(), std::min(query_.last_block.to_number(), kEndBlockNumber - 1) + 1};
  }
  [[nodiscard]] TimeRange get_times() const { return clamp_times({query_.start_utc, query_.end_utc}); }

  void start_listing(Phase phase, ListRequest request) {
    phase_ = phase;
    request.exchange = ++exchange_;
    request.camera = query_.camera;
    list_query_.emplace(links_, request);
  }

  void start_page_listing() {
    start_listing(Phase::kListing, {.blocks = get_blocks(),
                                    .times = get_times(),
                                    .keyframes_only = query_.keyframes_only,
                                    .keyframe_spacing = query_.keyframe_spacing,
                                    .max_bytes = static_cast<std::uint32_t>(query_.page_bytes),
                                    .lead_in_end = query_.lead_in_end.to_number(),
                                    .previous_keyframe_utc = query_.previous_keyframe_utc});
  }

  void handle_listing(const Listing& listing) {
    if (phase_ == Phase::kListing || (phase_ == Phase::kFindingFirstBlock && listing.slots.empty())) {
      select_page(listing);
      return;
    }
    BlockRange unsearched{listing.end, list_query_->get_request().blocks.end};
    if (phase_ == Phase::kFindingFirstBlock) {
      const ListedBlock& first = listing.slots.begin()->second.listed;
      query_.start_at_keyframe = false;
      query_.first_block = BlockId::from_number(first.number);
      query_.lead_in_end = query_.first_block.get_successor();
      const std::uint32_t distance =
          std::min(query_.first_block.sequence, first.is_keyframe ? 0 : kMaxKeyframeDistance);
      unsearched = {first.number - distance, first.number};
    } else if (!listing.slots.empty()) {
      query_.first_block = BlockId::from_number(listing.slots.rbegin()->first);
    }
    if (unsearched.is_empty()) {
      start_page_listing();
    } else {
      start_listing(
          Phase::kFindingKeyframe,
          {.blocks = unsearched, .keyframes_only = true, .max_bytes = std::numeric_limits<std::uint32_t>::max()});
    }
  }

  // The union can exceed the page size, and its keyframes can be closer together than each replica's.
  void select_page(const Listing& listing) {
    phase_ = Phase::kFetching;
    page_.end = listing.end;
    std::size_t page_bytes = 0;
    for (const auto& [number, slot] : listing.slots) {
      if (page_bytes >= query_.page_bytes) {
        page_.end = number;
        break;
      }
      const TimeRange skipped = get_skipped_times(query_.previous_keyframe_utc, query_.keyframe_spacing);
      if (skipped.contains(slot.listed.capture_utc)) continue;
      query_.previous_keyframe_utc = slot.listed.capture_utc;
      page_bytes += slot.listed.media_size;
      page_.slots.emplace_hint(page_.slots.end(), number, slot);
    }
  }

  // Prefers replicas that listed the block. One whose list was not awaited may have it too.
  [[nodiscard]] std::optional<std::size_t> select_source(const PageSlot& slot) const {
    std::optional<std::size_t> fallback;
    for (std::size_t step = 0; step < replicas_.size(); ++step) {
      const std::size_t replica = (preferred_replica_ + step) % replicas_.size();
      if (slot.tried[replica] || !links_.get_link(replicas_[replica]).is_established()) continue;
      if (slot.holders[replica]) return replica;
      fallback = replica;
    }
    return fallback;
  }

  // Returns false if no block remains that a node could send.
  bool fetch_remaining_blocks(MonotonicTime now) {
    struct Fetch {
      std::vector<BlockRange> ranges;
      std::size_t size_bytes = 0;
    };
    std::map<ArchiveId, Fetch> fetches;
    bool has_remaining_blocks = false;
    for (auto& [number, slot] : page_.slots) {
      const std::optional<std::size_t> source = slot.block ? std::nullopt : select_source(slot);
      if (!source) continue;
      has_remaining_blocks = true;
      auto& [ranges, size_bytes] = fetches[replicas_[*source]];
      if (links_.get_link(replicas_[*source]).fetch_window.is_full(now, size_bytes)) continue;
      slot.tried.set(*source);
      if (ranges.empty() || ranges.back().end != number) ranges.push_back({number, number});
      ++ranges.back().end;
      size_bytes += slot.listed.media_size;
    }
    std::erase_if(fetches, [](const auto& entry) { return entry.second.ranges.empty(); });
    if (!fetches.empty()) ++exchange_;
    for (auto& [node, fetch] : fetches) {
      links_.send_fetch(node, {exchange_, query_.camera, std::move(fetch.ranges)}, fetch.size_bytes);
      fetch_generations_[node] = links_.get_link(node).generation;
    }
    return has_remaining_blocks;
  }

  ArchiveLinks& links_;
  // Advances to the query of the next page.
  ReadQuery query_;
  ArchiveClient::PageCallback callback_;
  ArchiveIds replicas_;
  std::size_t preferred_replica_;
  std::uint64_t exchange_;
  Phase phase_ = Phase::kListing;
  std::optional<ListQuery> list_query_;
  Listing page_;
  // The link generation of each unfinished fetch.
  std::map<ArchiveId, std::uint64_t> fetch_generations_;
  bool is_complete_ = true;
};

}  // namespace

std::unique_ptr<ClientRequest> make_page_request(ArchiveLinks& links, ArchiveClient::RequestId id,
                                                 const ReadQuery& query, ArchiveClient::PageCallback callback) {
  return std::make_unique<PageRequest>(links, id, query, std::move(callback));
}

}  // namespace ridgeline::archive
