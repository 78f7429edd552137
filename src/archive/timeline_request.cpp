#include <map>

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

  void handle_reply(ArchiveId node, const ArchiveMessage& message) override {
    const auto* notice = std::get_if<EstimateNotice>(&message);
    if (notice != nullptr && notice->exchange == query_.get_request().exchange) notices_[node] = *notice;
    query_.handle_reply(node, message);
  }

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
    callback_(now, {footage_.list_ranges(is_complete_), estimated_.get_ranges(), unchecked_.get_ranges()});
  }

 private:
  // No later round covers `times`.
  void merge_replies(TimeRange times) {
    const auto normalize = [&](const std::vector<TimeRange>& ranges) {
      return merge_time_ranges(ranges, times, kMinHoleDuration);
    };
    std::vector<TimeRange> footage;
    std::vector<TimeRange> estimated;
    std::vector<TimeRange> checked;
    for (const auto& member : query_.get_members()) {
      if (!member.reply) continue;
      append_ranges(footage, member.reply->footage);
      const auto notice = notices_.find(member.node);
      if (notice == notices_.end()) continue;
      append_ranges(estimated, notice->second.estimated);
      const std::vector<TimeRange> covered =
          merge_time_ranges(member.reply->footage, {times.begin, member.reply->end}, kMinHoleDuration);
      append_ranges(checked, subtract_time_ranges(covered, normalize(notice->second.unchecked)));
    }
    notices_.clear();
    footage_.append_footage(normalize(footage));
    estimated_.add_ranges(estimated);
    unchecked_.add_ranges(subtract_time_ranges(normalize(footage), normalize(checked)));
  }

  ArchiveLinks& links_;
  TimeRange times_;
  ArchiveClient::TimelineCallback callback_;
  QuorumQuery<TimelineRequest, TimelineReply> query_;
  // Of the current round.
  std::map<ArchiveId, EstimateNotice> notices_;
  FootageSummary footage_{times_};
  BoundedRangeSet estimated_{times_};
  BoundedRangeSet unchecked_{times_};
  bool is_complete_ = true;
};

}  // namespace

std::unique_ptr<ClientRequest> make_timeline_request(ArchiveLinks& links, ArchiveClient::RequestId id, CameraId camera,
                                                     TimeRange times, ArchiveClient::TimelineCallback callback) {
  return std::make_unique<TimelineRequestState>(links, id, camera, times, std::move(callback));
}

}  // namespace ridgeline::archive
