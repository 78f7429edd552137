#include "gateway/archive_proxy.h"

#include <algorithm>

namespace ridgeline {
namespace {

ReadQuery make_read_query(const ArchiveQuery& query, std::size_t page_bytes) {
  return {.camera = query.camera,
          .first_block = query.first_block,
          .start_utc = query.begin,
          .end_utc = query.end,
          .start_at_keyframe = query.start_at_keyframe,
          .keyframes_only = query.keyframe_spacing.has_value(),
          .keyframe_spacing = query.keyframe_spacing.value_or(Duration::zero()),
          .page_bytes = page_bytes};
}

}  // namespace

ArchiveProxy::~ArchiveProxy() {
  for (const auto& [request, archive_request] : open_requests_) archive_.cancel_request(archive_request.id);
}

void ArchiveProxy::add_request(const ArchiveRequest& request) {
  if (open_requests_.contains(request.request) ||
      std::ranges::count(waiting_requests_, request.request, &ArchiveRequest::request) > 0) {
    return;
  }
  const ArchiveQuery& query = request.query;
  const bool is_refused =
      open_requests_.size() + waiting_requests_.size() >= kMaxOpenRequestCount || query.end < query.begin;
  if (is_refused && request.is_timeline) {
    send_timeline(request.request, {.ranges = {{query.begin, query.end, FootageState::kUnavailable}}});
  } else if (is_refused) {
    send_page(request, {});
  } else {
    waiting_requests_.push_back(request);
  }
}

std::size_t ArchiveProxy::count_requested_bytes() const {
  std::size_t total_bytes = 0;
  for (const auto& [request, archive_request] : open_requests_) total_bytes += archive_request.page_bytes;
  return total_bytes;
}

void ArchiveProxy::start_next_request(MonotonicTime now) {
  const ArchiveRequest request = waiting_requests_.front();
  waiting_requests_.pop_front();
  const ArchiveQuery& query = request.query;
  if (request.is_timeline) {
    open_requests_[request.request].id = archive_.query_timeline(
        now, query.camera, query.begin, query.end,
        [this, id = request.request](MonotonicTime, const auto& timeline) { send_timeline(id, timeline); });
  } else {
    // About 100 ms of the connection.
    const std::size_t page_bytes = std::clamp<std::size_t>(viewer_.get_window_bytes() / 4, kPageBytes, kMaxPageBytes);
    open_requests_[request.request].page_bytes = page_bytes;
    read_page(now, request, make_read_query(query, page_bytes), {.is_complete = true});
  }
}

void ArchiveProxy::read_page(MonotonicTime now, const ArchiveRequest& request, const ReadQuery& query,
                             ReadPage earlier) {
  open_requests_[request.request].id =
      archive_.read_page(now, query, [this, request, earlier = std::move(earlier)](MonotonicTime time, ReadPage page) {
        page.blocks.insert(page.blocks.begin(), earlier.blocks.begin(), earlier.blocks.end());
        page.is_complete = page.is_complete && earlier.is_complete;
        finish_page(time, request, std::move(page));
      });
}

// An ArchiveQuery cannot carry the time from which the keyframe spacing counts. So the next page starts with a keyframe
// that the spacing has selected, and the selection does not depend on where pages end.
void ArchiveProxy::finish_page(MonotonicTime now, const ArchiveRequest& request, ReadPage page) {
  if (page.is_answered && page.next && page.next->keyframe_spacing > 0s && !page.blocks.empty()) {
    if (page.blocks.size() == 1) {
      const ReadQuery next = *page.next;
      return read_page(now, request, next, std::move(page));
    }
    page.next->first_block = page.blocks.back().header.id;
    page.next->start_at_keyframe = false;
    page.blocks.pop_back();
  }
  send_page(request, page);
}

void ArchiveProxy::send_page(const ArchiveRequest& request, const ReadPage& page) {
  open_requests_.erase(request.request);
  for (const Block& block : page.blocks) viewer_.send(ArchiveBlock{request.request, block});
  if (!page.is_answered) viewer_.send(ArchivePageFailure{request.request});
  ArchivePageEnd end{request.request, page.is_complete ? ArchiveOutcome::kComplete : ArchiveOutcome::kUnavailable};
  if (page.next) {
    end.next = ArchiveQuery{page.next->camera,      page.next->start_utc,         page.next->end_utc,
                            page.next->first_block, page.next->start_at_keyframe, request.query.keyframe_spacing};
  }
  viewer_.send(end);
}

void ArchiveProxy::send_timeline(RequestId request, const ArchiveTimeline& timeline) {
  open_requests_.erase(request);
  TimelineDates dates{.request = request};
  for (const auto& [begin, end] : timeline.estimated_dates) dates.estimated_spans.push_back({begin, end});
  if (!dates.estimated_spans.empty()) viewer_.send(dates);
  TimelineReply reply{.request = request, .outcome = ArchiveOutcome::kComplete};
  for (const auto& [begin, end, state] : timeline.ranges) {
    if (state == FootageState::kNoFootage) continue;
    (state == FootageState::kFootage ? reply.spans : reply.unavailable_spans).push_back({begin, end});
    if (state == FootageState::kUnavailable) reply.outcome = ArchiveOutcome::kUnavailable;
  }
  viewer_.send(reply);
}

}  // namespace ridgeline
