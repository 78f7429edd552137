#include "gateway/http/archive_reader.h"

namespace ridgeline {
namespace {

// Enough to outlast the failover from one gateway or archive node to another.
constexpr int kMaxPageRetryCount = 3;
constexpr Duration kPageRetryDelay = 500ms;

}  // namespace

ArchiveReader::ArchiveReader(ClientHost& host, CameraId camera, bool allows_incomplete)
    : host_(host),
      camera_(camera),
      allows_incomplete_(allows_incomplete),
      pages_(host.get_executor()),
      timelines_(host.get_executor()) {
  host.start(*this);
}

Task<TimelineReply> ArchiveReader::read_timeline(UtcTime begin, UtcTime end) {
  const ArchiveQuery query{.camera = camera_, .begin = begin, .end = end};
  host_.use_client([query](ViewerClient& client, MonotonicTime now) { client.read_timeline(now, query); });
  TimelineReply reply = co_await timelines_.pop();
  // A request that no gateway answered says nothing about any part of the range.
  if (reply.outcome == ArchiveOutcome::kUnavailable && reply.spans.empty() && reply.unavailable_spans.empty()) {
    reply.unavailable_spans = {{begin, end}};
  }
  co_return reply;
}

void ArchiveReader::select_range(UtcTime begin, UtcTime end, std::optional<Duration> keyframe_spacing) {
  query_ = ArchiveQuery{
      .camera = camera_, .begin = begin, .end = end, .start_at_keyframe = true, .keyframe_spacing = keyframe_spacing};
  request_page();
}

Task<std::optional<Block>> ArchiveReader::read_block() {
  while (ready_blocks_.empty()) {
    if (!query_) co_return std::nullopt;
    ArchivePage page = co_await wait_for_page();
    query_ = page.next;
    if (query_) request_page();
    for (Block& block : page.blocks) {
      if (filter_.admit_block(block.header)) ready_blocks_.push_back(std::move(block));
    }
  }
  Block block = std::move(ready_blocks_.front());
  ready_blocks_.pop_front();
  co_return block;
}

void ArchiveReader::handle_archive_page(MonotonicTime /*now*/, RequestId /*request*/, const ArchivePage& page) {
  pages_.get_sender().push(page);
}

void ArchiveReader::handle_timeline(MonotonicTime /*now*/, RequestId /*request*/, const TimelineReply& reply) {
  timelines_.get_sender().push(reply);
}

void ArchiveReader::request_page() {
  host_.use_client([this](ViewerClient& client, MonotonicTime now) { client.read_archive(now, *query_); });
}

Task<ArchivePage> ArchiveReader::wait_for_page() {
  asio::steady_timer timer(host_.get_executor());
  for (int retry_count = 0;; ++retry_count) {
    ArchivePage page = co_await pages_.pop();
    if (page.outcome == ArchiveOutcome::kComplete) co_return page;
    if (allows_incomplete_) {
      is_complete_ = false;
      co_return page;
    }
    if (retry_count == kMaxPageRetryCount) {
      throw ArchiveUnavailableError("too few archive nodes answered to confirm that the footage is complete");
    }
    co_await wait_for_timer(timer, kPageRetryDelay);
    request_page();
  }
}

}  // namespace ridgeline
