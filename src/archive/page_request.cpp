// A page is read in two phases, so that media crosses the network once: every replica lists its blocks, and each block
// of the union is then fetched from one replica that has it.
#include <bitset>
#include <map>

#include "archive/client_request.h"
#include "archive/record.h"
#include "archive/time_ranges.h"
#include "core/random.h"

namespace ridgeline::archive {
namespace {

constexpr std::size_t kMaxPageBytes = std::size_t{16} << 20;
// How many blocks back start_at_keyframe looks: at first, and at most. Each further search goes eight times as far.
constexpr BlockNumber kFirstKeyframeDistance = 8;
constexpr std::uint32_t kMaxKeyframeDistance = 1024;

// Round trips that differ by less are those of one site.
constexpr Duration kRoundTripResolution = 5ms;
// More than a seek needs.
constexpr std::size_t kMinLongReadBlockCount = 16;
constexpr Duration kMaxPreferredWait = 20ms;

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
        exchange_(id << kRoundBits) {
    query_.keyframe_spacing = std::clamp(query.keyframe_spacing, {}, query.keyframes_only ? kMaxWireDuration : 0us);
    query_.page_bytes = std::clamp<std::size_t>(query.page_bytes, 1, kMaxPageBytes);
    if (query.start_at_keyframe) {
      start_first_block_listing(get_blocks());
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
      if (!list_query_->advance(now) || is_awaiting_preferred_replica(now)) return false;
      is_complete_ = is_complete_ && list_query_->is_complete();
      is_answered_ = is_answered_ && std::ranges::any_of(list_query_->get_members(),
                                                         [](const auto& member) { return member.reply.has_value(); });
      handle_listing(merge_lists(*list_query_));
    }
    const auto is_interrupted = [&](const auto& fetch) {
      return links_.get_link(fetch.first).generation != fetch.second;
    };
    if (std::erase_if(fetch_generations_, is_interrupted) > 0) has_lost_source_ = true;
    return fetch_generations_.empty() && !fetch_remaining_blocks(now);
  }

  void deliver_result(MonotonicTime now) override {
    ReadPage page{.is_complete = is_complete_};
    for (auto& [number, slot] : page_.slots) {
      if (slot.block) page.blocks.push_back(std::move(*slot.block));
    }
    const bool has_every_block = page.blocks.size() == page_.slots.size();
    if (!has_every_block) page.is_complete = false;
    page.is_answered = is_answered_ && (has_every_block || !has_lost_source_);
    if (page_.end < get_blocks().end) {
      page.next = query_;
      page.next->first_block = BlockId::from_number(page_.end);
      page.next->start_at_keyframe = page_.end < lead_in_end_;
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

  void start_first_block_listing(BlockRange blocks) {
    start_listing(Phase::kFindingFirstBlock, {.blocks = blocks, .times = get_times(), .max_bytes = 1});
  }

  void start_page_listing() {
    start_listing(Phase::kListing, {.blocks = get_blocks(),
                                    .times = get_times(),
                                    .keyframes_only = query_.keyframes_only,
                                    .keyframe_spacing = query_.keyframe_spacing,
                                    .max_bytes = static_cast<std::uint32_t>(query_.page_bytes),
                                    .lead_in_end = lead_in_end_,
                                    .previous_keyframe_utc = query_.previous_keyframe_utc});
  }

  void handle_listing(const Listing& listing) {
    const BlockRange unsearched{listing.end, list_query_->get_request().blocks.end};
    if (phase_ == Phase::kFindingKeyframe) {
      for (const auto& [number, slot] : listing.slots) earlier_blocks_[number] = slot.listed.is_keyframe;
      search_lead_in(unsearched);
    } else if (phase_ == Phase::kFindingFirstBlock && !listing.slots.empty()) {
      begin_lead_in_search(listing.slots.begin()->second.listed);
    } else if (phase_ == Phase::kFindingFirstBlock && !unsearched.is_empty()) {
      start_first_block_listing(unsearched);
    } else {
      select_page(listing);
    }
  }

  void begin_lead_in_search(const ListedBlock& first) {
    lead_in_end_ = first.number + 1;
    earlier_blocks_ = {{first.number, first.is_keyframe}};
    searched_begin_ = first.number;
    search_lead_in({0, 0});
  }

  // Walks back from the first block, through those that are listed.
  void search_lead_in(BlockRange unsearched) {
    if (!unsearched.is_empty()) {
      return start_listing(Phase::kFindingKeyframe,
                           {.blocks = unsearched, .max_bytes = std::numeric_limits<std::uint32_t>::max()});
    }
    const BlockNumber first = lead_in_end_ - 1;
    BlockNumber begin = first;
    while (!earlier_blocks_.at(begin) && earlier_blocks_.contains(begin - 1)) --begin;
    // The previous page can have ended inside the lead-in.
    const bool is_found = earlier_blocks_.at(begin) || begin == get_blocks().begin;
    const BlockNumber limit =
        std::max(first - std::min(BlockId::from_number(first).sequence, kMaxKeyframeDistance), get_blocks().begin);
    if (!is_found && begin == searched_begin_ && begin > limit) {
      searched_begin_ = first - std::min(std::max(kFirstKeyframeDistance, 8 * (first - begin)), first - limit);
      return search_lead_in({searched_begin_, begin});
    }
    query_.first_block = BlockId::from_number(is_found ? begin : first);
    start_page_listing();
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

  // In a long read, passing over a replica whose list is merely the last would waste what it has read ahead.
  bool is_awaiting_preferred_replica(MonotonicTime now) {
    const auto& members = list_query_->get_members();
    const auto has_long_list = [](const auto& member) {
      return member.reply && member.reply->blocks.size() >= kMinLongReadBlockCount;
    };
    if (phase_ != Phase::kListing || std::ranges::none_of(members, has_long_list)) return false;
    if (!quorum_time_) quorum_time_ = now;
    for (std::size_t replica = 0; replica < members.size() && now < *quorum_time_ + kMaxPreferredWait; ++replica) {
      const ArchiveLinks::Link& link = links_.get_link(members[replica].node);
      const bool is_preferred =
          query_.keyframes_only || replica == select_preferred_holder({query_.camera, 0}, members.size());
      if (is_preferred && !members[replica].reply && link.is_responsive() &&
          link.round_trip.get_base_delay() + link.round_trip.get_queue_delay(now) < kMaxPreferredWait)
        return true;
    }
    return false;
  }

  // Prefers replicas that listed the block, and then near ones. One whose list was not awaited may have it too. Among
  // equals, a camera keeps its replica, which reads ahead, and keyframes are spread over the disks of all.
  [[nodiscard]] std::optional<std::size_t> select_source(const PageSlot& slot) const {
    const std::uint64_t rotation =
        select_preferred_holder({query_.camera, query_.keyframes_only ? slot.listed.number : 0}, replicas_.size());
    std::optional<std::size_t> best;
    for (std::size_t step = 0; step < replicas_.size(); ++step) {
      const std::size_t replica = (rotation + step) % replicas_.size();
      const ArchiveLinks::Link& link = links_.get_link(replicas_[replica]);
      if (slot.tried[replica] || !link.is_established()) continue;
      const bool is_better = !best || (slot.holders[replica] != slot.holders[*best]
                                           ? slot.holders[replica]
                                           : link.round_trip.get_base_delay() + kRoundTripResolution <
                                                 links_.get_link(replicas_[*best]).round_trip.get_base_delay());
      if (is_better) best = replica;
    }
    return best;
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
      if (!slot.block && !source && (slot.holders & ~slot.tried).any()) has_lost_source_ = true;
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
  std::uint64_t exchange_;
  Phase phase_ = Phase::kListing;
  std::optional<ListQuery> list_query_;
  // When enough replicas had listed the page.
  std::optional<MonotonicTime> quorum_time_;
  Listing page_;
  // The link generation of each unfinished fetch.
  std::map<ArchiveId, std::uint64_t> fetch_generations_;
  bool is_complete_ = true;
  // Every listing has had a reply.
  bool is_answered_ = true;
  // A node has failed between listing a block and sending it.
  bool has_lost_source_ = false;
  // The successor of the first block that overlaps the time range.
  BlockNumber lead_in_end_ = 0;
  // Whether each listed block up to that one is a keyframe, and the start of the range that has been listed.
  std::map<BlockNumber, bool> earlier_blocks_;
  BlockNumber searched_begin_ = 0;
};

}  // namespace

std::unique_ptr<ClientRequest> make_page_request(ArchiveLinks& links, ArchiveClient::RequestId id,
                                                 const ReadQuery& query, ArchiveClient::PageCallback callback) {
  return std::make_unique<PageRequest>(links, id, query, std::move(callback));
}

}  // namespace ridgeline::archive
