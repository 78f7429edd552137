#include "gateway/http/archive_reader.h"

namespace ridgeline {
namespace {

// Enough to outlast the failover from one gateway or archive node to another.
constexpr int kMaxPageRetryCount = 3;
constexpr Duration kPageRetryDelay = 500ms;
constexpr Duration kMaxRefreshPeriod = 30s;

[[noreturn]] void throw_for_unavailable_page(const ArchivePage& page) {
  if (!page.failure)
    throw IncompleteFootageError("too few archive nodes answered to confirm that the footage is complete");
  throw ArchiveUnavailableError(page.failure == ReadFailure::kNoGateway ? "no gateway answered a read of the archive"
                                                                        : "no archive node answered");
}

}  // namespace

ArchiveReader::ArchiveReader(ClientHost& host, CameraId camera, bool allows_incomplete)
    : host_(host),
      camera_(camera),
      allows_incomplete_(allows_incomplete),
      pages_(host.get_executor()),
      timelines_(host.get_executor()) {
  host.start(*this);
}

Task<ArchiveReader::Timeline> ArchiveReader::read_timeline(UtcTime begin, UtcTime end) {
  const ArchiveQuery query{.camera = camera_, .begin = begin, .end = end};
  host_.use_client([query](ViewerClient& client, MonotonicTime now) { client.read_timeline(now, query); });
  Timeline timeline = co_await timelines_.pop();
  TimelineReply& reply = timeline.reply;
  // A request that no gateway answered says nothing about any part of the range.
  if (reply.outcome == ArchiveOutcome::kUnavailable && reply.spans.empty() && reply.unavailable_spans.empty()) {
    reply.unavailable_spans = {{begin, end}};
  }
  co_return timeline;
}

void ArchiveReader::select_range(UtcTime begin, UtcTime end, std::optional<Duration> keyframe_spacing,
                                 BlockId first_block) {
  ready_blocks_.clear();
  filter_ = {};
  last_block_.reset();
  lead_in_block_.reset();
  next_page_ = request_page({.camera = camera_,
                             .begin = begin,
                             .end = end,
                             .first_block = first_block,
                             .start_at_keyframe = true,
                             .keyframe_spacing = keyframe_spacing});
}

Task<std::optional<Block>> ArchiveReader::read_block() {
  while (ready_blocks_.empty()) {
    if (!next_page_) co_return std::nullopt;
    ArchivePage page = co_await wait_for_page(*next_page_);
    const std::optional<ArchiveQuery> next = admit_page(next_page_->query, std::move(page));
    next_page_ = next ? std::optional(request_page(*next)) : std::nullopt;
  }
  Block block = std::move(ready_blocks_.front());
  ready_blocks_.pop_front();
  co_return block;
}

std::optional<ArchiveQuery> ArchiveReader::admit_page(ArchiveQuery query, ArchivePage page) {
  for (Block& block : page.blocks) {
    const BlockId id = block.header.id;
    if (filter_.admit_block(block.header)) {
      ready_blocks_.push_back(std::move(block));
    } else if (last_block_ && id != last_block_->get_successor() && block.header.capture_utc <= query.begin &&
               lead_in_block_ < id) {
      lead_in_block_ = id;
      // After a step back of its clock, the footage enters the range again, and needs another lead-in.
      query.first_block = last_block_->get_successor();
      query.start_at_keyframe = true;
      return query;
    }
    last_block_ = id;
  }
  return page.next;
}

Task<std::vector<Block>> ArchiveReader::read_first_blocks(ArchiveQuery query, std::size_t min_count) {
  std::vector<Block> blocks;
  for (std::optional next = query; next && blocks.size() < min_count;) {
    const PageRequest request = request_page(*next);
    ArchivePage page = co_await wait_for_page(request);
    next = page.next;
    std::ranges::move(page.blocks, std::back_inserter(blocks));
  }
  co_return blocks;
}

Task<std::vector<Block>> ArchiveReader::read_refresh_period(Block keyframe) {
  const UtcTime begin = keyframe.header.capture_utc;
  std::optional query = ArchiveQuery{camera_, begin, begin + kMaxRefreshPeriod, keyframe.header.id.get_successor()};
  std::vector<Block> blocks;
  blocks.push_back(std::move(keyframe));
  while (query) {
    const PageRequest request = request_page(*query);
    ArchivePage page = co_await wait_for_page(request);
    query = page.next;
    for (Block& block : page.blocks) {
      if (block.header.id != blocks.back().header.id.get_successor()) co_return blocks;
      blocks.push_back(std::move(block));
      // One refresh ends, at the latest, where the next begins.
      if (blocks.back().header.is_keyframe) co_return blocks;
    }
  }
  co_return blocks;
}

void ArchiveReader::handle_archive_page(MonotonicTime /*now*/, RequestId request, const ArchivePage& page) {
  pages_.get_sender().push({request, page});
}

void ArchiveReader::handle_timeline(MonotonicTime /*now*/, RequestId /*request*/, const TimelineReply& reply,
                                    const TimelineDates& dates) {
  timelines_.get_sender().push({reply, dates});
}

ArchiveReader::PageRequest ArchiveReader::request_page(const ArchiveQuery& query) {
  PageRequest request{.query = query};
  host_.use_client([&](ViewerClient& client, MonotonicTime now) { request.id = client.read_archive(now, query); });
  return request;
}

Task<ArchivePage> ArchiveReader::wait_for_page(PageRequest request) {
  asio::steady_timer timer(host_.get_executor());
  for (int retry_count = 0;; ++retry_count) {
    while (!early_pages_.contains(request.id)) early_pages_.insert(co_await pages_.pop());
    ArchivePage page = std::move(early_pages_.extract(request.id).mapped());
    if (page.outcome == ArchiveOutcome::kComplete) co_return page;
    if (allows_incomplete_ && !page.failure) {
      is_complete_ = false;
      co_return page;
    }
    if (retry_count == kMaxPageRetryCount) throw_for_unavailable_page(page);
    co_await wait_for_timer(timer, kPageRetryDelay);
    request = request_page(request.query);
  }
}

void throw_for_empty_range(const ArchiveReader& reader) {
  if (reader.is_complete()) throw NoFootageError("the archive has no playable footage of this camera at that time");
  throw ArchiveUnavailableError("no footage was found, but too few archive nodes answered to rule it out");
}

}  // namespace ridgeline
