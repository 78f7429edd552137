#include "archive/client_request.h"
#include "archive/footage_summary.h"
#include "archive/time_ranges.h"

namespace ridgeline::archive {
namespace {

constexpr std::ptrdiff_t kMaxRangeCount = 4096;

// A union of ranges inside `bounds`. Beyond kMaxRangeCount ranges, it joins those that are close, so it suits
// only marks that may safely cover too much.
class BoundedRangeSet {
 public:
  explicit BoundedRangeSet(TimeRange bounds) : bounds_(bounds) {}

  void add_ranges(const std::vector<TimeRange>& ranges) {
    ranges_.insert(ranges_.end(), ranges.begin(), ranges.end());
    ranges_ = merge_time_ranges(std::move(ranges_), bounds_, resolution_);
    if (std::ssize(ranges_) <= kMaxRangeCount) return;
    resolution_ = std::max(resolution_, (bounds_.end - bounds_.begin) / kMaxRangeCount);
    ranges_ = merge_time_ranges(std::move(ranges_), bounds_, resolution_);
  }
  [[nodiscard]] const std::vector<TimeRange>& get_ranges() const { return ranges_; }

 private:
  TimeRange bounds_;
  std::vector<TimeRange> ranges_;
  Duration resolution_ = kMinHoleDuration;
};

void append_ranges(std::vector<TimeRange>& target, const std::vector<TimeRange>& ranges) {
  target.insert(target.end(), ranges.begin(), ranges.end());
}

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
        if (member.reply) end = std::min(end, member.reply->end);
      }
      const bool has_progressed = end > next.times.begin;
      merge_replies({next.times.begin, has_progressed ? end : times_.end});
      is_complete_ = is_complete_ && query_.is_complete() && has_progressed;
      if (end == times_.end || !has_progressed) return true;
      ++next.exchange;
      next.times.begin = end;
      query_ = {links_, next};
    }
    return false;
  }

  void deliver_result(MonotonicTime now) override {
    callback_(now, {footage_.list_ranges(is_complete_), estimated_.get_ranges()});
  }

 private:
  // No later round covers `times`.
  void merge_replies(TimeRange times) {
    std::vector<TimeRange> footage;
    std::vector<TimeRange> estimated;
    for (const auto& member : query_.get_members()) {
      if (!member.reply) continue;
      append_ranges(footage, member.reply->footage);
      append_ranges(estimated, member.reply->estimated);
    }
    footage_.append_footage(merge_time_ranges(std::move(footage), times, kMinHoleDuration));
    estimated_.add_ranges(estimated);
  }

  ArchiveLinks& links_;
  TimeRange times_;
  ArchiveClient::TimelineCallback callback_;
  QuorumQuery<TimelineRequest, TimelineReply> query_;
  FootageSummary footage_{times_};
  BoundedRangeSet estimated_{times_};
  bool is_complete_ = true;
};

}  // namespace

std::unique_ptr<ClientRequest> make_timeline_request(ArchiveLinks& links, ArchiveClient::RequestId id, CameraId camera,
                                                     TimeRange times, ArchiveClient::TimelineCallback callback) {
  return std::make_unique<TimelineRequestState>(links, id, camera, times, std::move(callback));
}

}  // namespace ridgeline::archive
