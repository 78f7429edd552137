#include <deque>
#include <map>

#include "testbed/viewers/recorded_client.h"

namespace ridgeline {
namespace {

constexpr std::size_t kConcurrentRequestCount = 4;
// "Unavailable" is not an answer, so a camera is read again from its first unavailable page.
constexpr int kMaxPassCount = 5;
constexpr Duration kRetryDelay = 1s;
constexpr Duration kGatewayTimeout = 10s;

// One pass over one camera's footage.
struct Pass {
  ArchiveQuery query;
  int number = 1;
  MonotonicTime start_time = kDistantPast;
  std::optional<ArchiveQuery> first_unavailable_query;
};

class PagedReadBack final : public RecordedClient<ArchiveReadBack> {
 public:
  PagedReadBack(const NodeContext& context, const RecorderConfig& config, HistoryWriter& writer,
                const HistoryClock& clock)
      : RecordedClient(context, context.id.index, config.first_gateway, config.gateway_count, config.gateway_offset,
                       writer, clock),
        gateway_deadline_(context.boot_time + kGatewayTimeout) {
    for (const CameraId camera : list_cameras(config)) waiting_passes_.push_back({{camera, UtcTime{}, kEndOfFootage}});
  }

  [[nodiscard]] bool is_finished() const override { return waiting_passes_.empty() && open_passes_.empty(); }

  MonotonicTime poll(MonotonicTime now) override {
    const MonotonicTime client_deadline = RecordedClient::poll(now);
    if (!get_client().get_active_gateway()) {
      if (now >= gateway_deadline_) waiting_passes_.clear();
      return waiting_passes_.empty() ? client_deadline : std::min(client_deadline, gateway_deadline_);
    }
    gateway_deadline_ = now + kGatewayTimeout;
    while (get_next_request_time() <= now) {
      open_passes_.emplace(get_client().read_archive(now, waiting_passes_.front().query), waiting_passes_.front());
      waiting_passes_.pop_front();
    }
    const MonotonicTime next_client_deadline = RecordedClient::poll(now);
    return std::min(next_client_deadline, std::max(now, get_next_request_time()));
  }

 private:
  [[nodiscard]] MonotonicTime get_next_request_time() const {
    const bool can_request = !waiting_passes_.empty() && open_passes_.size() < kConcurrentRequestCount;
    return can_request ? waiting_passes_.front().start_time : kNever;
  }

  void handle_archive_page(MonotonicTime now, RequestId request, const ArchivePage& page) override {
    for (const Block& block : page.blocks) record_read_back(block);
    const auto entry = open_passes_.extract(request);
    RIDGELINE_CHECK(!entry.empty());
    Pass& pass = entry.mapped();
    if (page.outcome == ArchiveOutcome::kUnavailable && !pass.first_unavailable_query) {
      pass.first_unavailable_query = pass.query;
    }
    if (page.next && *page.next != pass.query) {
      pass.query = *page.next;
      waiting_passes_.push_front(pass);
    } else if (pass.first_unavailable_query && pass.number < kMaxPassCount) {
      waiting_passes_.push_back({*pass.first_unavailable_query, pass.number + 1, now + kRetryDelay});
    }
  }

  std::deque<Pass> waiting_passes_;
  std::map<RequestId, Pass> open_passes_;
  MonotonicTime gateway_deadline_;
};

}  // namespace

std::unique_ptr<ArchiveReadBack> make_archive_read_back(const NodeContext& context, const RecorderConfig& config,
                                                        HistoryWriter& writer, const HistoryClock& clock) {
  return std::make_unique<PagedReadBack>(context, config, writer, clock);
}

}  // namespace ridgeline
