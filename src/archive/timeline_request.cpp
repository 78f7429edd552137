#include "archive/client_request.h"
#include "archive/time_ranges.h"

namespace ridgeline::archive {
namespace {

constexpr std::ptrdiff_t kMaxRangeCount = 4096;

class TimelineRequestState final : public ClientRequest {
 public:
  TimelineRequestState(ArchiveLinks& links, ArchiveClient::RequestId id, CameraId camera, TimeRange times,
                       ArchiveClient::TimelineCallback callback)
      : links_(links),
        times_(clamp_times(times)),
        callback_(std::move(callback)),
        query_(links, {id << kRoundBits, camera, times_}) {}

  void handle_reply(ArchiveId node, const ArchiveMessage& message) override { query_.handle_reply(node, message); }

  bool advance(MonotonicTime now) override {
    while (query_.advance(now)) {
      TimelineRequest next = query_.get_request();
      UtcTime end = times_.end;
      for (const auto& member : query_.get_members()) {
        if (!member.reply) continue;
        footage_.insert(footage_.end(), member.reply->footage.begin(), member.reply->footage.end());
        end = std::min(end, member.reply->end);
      }
      footage_ = merge_time_ranges(std::move(footage_), times_, resolution_);
      if (std::ssize(footage_) > kMaxRangeCount) {
        resolution_ = std::max(resolution_, (times_.end - times_.begin) / kMaxRangeCount);
        footage_ = merge_time_ranges(std::move(footage_), times_, resolution_);
      }
      const bool has_progressed = end > next.times.begin;
      is_complete_ = is_complete_ && query_.is_complete() && has_progressed;
      if (end == times_.end || !has_progressed) return true;
      ++next.exchange;
      next.times.begin = end;
      query_ = {links_, next};
    }
    return false;
  }

  void deliver_result(MonotonicTime now) override {
    const FootageState gap_state = is_complete_ ? FootageState::kNoFootage : FootageState::kUnavailable;
    std::vector<TimelineRange> ranges;
    UtcTime position = times_.begin;
    for (const TimeRange& range : footage_) {
      if (position < range.begin) ranges.push_back({position, range.begin, gap_state});
      ranges.push_back({range.begin, range.end, FootageState::kFootage});
      position = range.end;
    }
    if (position < times_.end) ranges.push_back({position, times_.end, gap_state});
    callback_(now, std::move(ranges));
  }

 private:
  ArchiveLinks& links_;
  TimeRange times_;
  ArchiveClient::TimelineCallback callback_;
  QuorumQuery<TimelineRequest, TimelineReply> query_;
  std::vector<TimeRange> footage_;
  Duration resolution_ = kMinHoleDuration;
  bool is_complete_ = true;
};

}  // namespace

std::unique_ptr<ClientRequest> make_timeline_request(ArchiveLinks& links, ArchiveClient::RequestId id, CameraId camera,
                                                     TimeRange times, ArchiveClient::TimelineCallback callback) {
  return std::make_unique<TimelineRequestState>(links, id, camera, times, std::move(callback));
}

}  // namespace ridgeline::archive
