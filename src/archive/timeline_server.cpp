#include "archive/timeline_server.h"

#include "archive/time_ranges.h"

namespace ridgeline::archive {
namespace {

constexpr std::size_t kMaxQueuedRequests = 16384;
constexpr std::size_t kMaxTimelineRows = 8192;

std::vector<TimeRange> list_estimates(ExtentIndex& index, std::span<const Extent> log_extents,
                                      const TimelineRequest& request, const TimelineReply& reply) {
  const TimeRange times{request.times.begin, reply.end};
  std::vector<TimeRange> estimated = index.list_estimated_times(request.camera, times);
  for (const Extent& extent : log_extents) {
    if (extent.has_estimated_dates) estimated.push_back(extent.times);
  }
  return merge_time_ranges(std::move(estimated), times, kMinHoleDuration);
}

}  // namespace

TimelineReply list_footage(ExtentIndex& index, std::span<const Extent> log_extents, const TimelineRequest& request) {
  TimelineReply reply{.exchange = request.exchange, .end = request.times.end};
  std::vector<TimeRange> footage;
  index.visit_extents(request.camera, request.times, [&](const Extent& extent) {
    const bool is_full = footage.size() >= kMaxTimelineRows && footage.back().end < extent.times.end;
    if (is_full) {
      reply.end = std::min(reply.end, footage.back().end);
    } else {
      footage.push_back(extent.times);
    }
    return !is_full;
  });
  if (reply.end < request.times.end) {
    // After a step back of the clock, an extent that ends later can begin before `reply.end`. No later reply has that
    // part.
    TimeRange overlap{reply.end, reply.end};
    index.visit_extents(request.camera, TimeRange{reply.end, reply.end + 1us}, [&](const Extent& extent) {
      overlap.begin = std::min(overlap.begin, extent.times.begin);
      return true;
    });
    if (overlap.begin < overlap.end) footage.push_back(overlap);
  }
  for (const Extent& extent : log_extents) footage.push_back(extent.times);
  reply.footage = merge_time_ranges(std::move(footage), request.times, kMinHoleDuration);
  return reply;
}

bool TimelineServer::add_request(NodeId gateway, const TimelineRequest& request) {
  if (requests_.size() >= kMaxQueuedRequests) return false;
  requests_.push_back({gateway, request});
  return true;
}

void TimelineServer::remove_peer(NodeId gateway) {
  std::erase_if(requests_, [&](const Request& request) { return request.gateway == gateway; });
}

void TimelineServer::finish_query() {
  if (requests_.empty() || !requests_.front().answer || storage_.get_index().is_busy()) return;
  // Throws if the query has failed.
  storage_.get_index().wait_for_index();
  const Request request = std::move(requests_.front());
  requests_.pop_front();
  auto& [reply, has_expired_blocks] = *request.answer;
  if (has_expired_blocks) network_.send(request.gateway, encode_message(ExpiryNotice{reply.exchange}));
  network_.send(request.gateway, encode_message(std::move(reply)));
}

// The log and the coverage are taken now, which is the state that the task finds the index in.
void TimelineServer::start_query(const std::function<Coverage(CameraId)>& get_coverage) {
  while (!requests_.empty() && !requests_.front().answer) {
    const TimelineRequest request = requests_.front().fields;
    const auto answer = requests_.front().answer = std::make_shared<Answer>();
    storage_.get_index().start_task(
        [request, answer, coverage = get_coverage(request.camera),
         log_extents = storage_.get_store().list_log_extents(request.camera)](ExtentIndex& index) {
          answer->reply = list_footage(index, log_extents, request);
          answer->reply.coverage = coverage;
          answer->reply.estimated = list_estimates(index, log_extents, request, answer->reply);
          answer->has_expired_blocks = index.has_expired_after(request.camera, request.times.begin);
        });
    finish_query();
  }
}

}  // namespace ridgeline::archive
