#include "client/archive_requests.h"

#include <algorithm>

namespace ridgeline {
namespace {

constexpr Duration kNoGatewayTimeout = 5s;
constexpr int kMaxAttemptCount = 4;

}  // namespace

RequestId ArchiveRequests::add_request(MonotonicTime now, bool is_timeline, const ArchiveQuery& query) {
  const RequestId id = next_id_++;
  requests_[id] = {.message = {id, is_timeline, query}, .start_time = now};
  return id;
}

void ArchiveRequests::handle_reply(MonotonicTime /*now*/, const ArchiveBlock& message) {
  const auto request = requests_.find(message.request);
  if (request != requests_.end()) request->second.blocks.push_back(message.block);
}

void ArchiveRequests::handle_reply(MonotonicTime /*now*/, const ArchivePageFailure& message) {
  const auto request = requests_.find(message.request);
  if (request != requests_.end()) request->second.failure = ReadFailure::kNoArchiveNode;
}

void ArchiveRequests::handle_reply(MonotonicTime now, const ArchivePageEnd& message) {
  auto request = requests_.extract(message.request);
  if (request.empty()) return;
  const ArchivePage page{std::move(request.mapped().blocks), message.outcome, message.next, request.mapped().failure};
  listener_.handle_archive_page(now, message.request, page);
}

void ArchiveRequests::handle_reply(MonotonicTime /*now*/, const TimelineDates& message) {
  const auto request = requests_.find(message.request);
  if (request != requests_.end()) request->second.dates = message;
}

void ArchiveRequests::handle_reply(MonotonicTime now, const TimelineReply& message) {
  const auto request = requests_.extract(message.request);
  if (!request.empty()) listener_.handle_timeline(now, message.request, message, request.mapped().dates);
}

void ArchiveRequests::handle_failover() {
  for (auto& [id, request] : requests_) {
    request.is_sent = false;
    request.blocks.clear();
    request.failure.reset();
    request.dates = {};
  }
}

void ArchiveRequests::poll(MonotonicTime now) {
  std::vector<ArchiveRequest> failed;
  std::size_t open_count = 0;
  for (auto& [id, request] : requests_) {
    if (++open_count > kMaxOpenRequestCount && selector_.get_active()) break;
    const bool is_expired = std::min(selector_.get_silence(now), now - request.start_time) >= kNoGatewayTimeout;
    if (is_expired || (!request.is_sent && request.attempt_count == kMaxAttemptCount)) {
      failed.push_back(request.message);
    } else if (!request.is_sent && selector_.get_active()) {
      request.is_sent = true;
      ++request.attempt_count;
      selector_.send(request.message);
    }
  }
  for (const ArchiveRequest& request : failed) fail_request(now, request);
}

void ArchiveRequests::fail_request(MonotonicTime now, const ArchiveRequest& request) {
  if (request.is_timeline) {
    handle_reply(now, TimelineReply{.request = request.request,
                                    .unavailable_spans = {{request.query.begin, request.query.end}}});
  } else {
    requests_.at(request.request).failure = ReadFailure::kNoGateway;
    handle_reply(now, ArchivePageEnd{.request = request.request});
  }
}

}  // namespace ridgeline
