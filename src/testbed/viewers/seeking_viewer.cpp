#include "core/random.h"
#include "testbed/viewers/recorded_client.h"

namespace ridgeline {
namespace {

constexpr Duration kReadDuration = 10s;
// Only for a camera without footage.
constexpr Duration kRetryDelay = 100ms;

class SeekingViewer final : public RecordedClient<Node> {
 public:
  SeekingViewer(const NodeContext& context, const RecorderConfig& config, HistoryWriter& writer,
                const HistoryClock& clock)
      : RecordedClient(context, context.id.index, config.first_gateway, config.gateway_count, config.gateway_offset,
                       writer, clock),
        random_(static_cast<std::uint64_t>(context.boot_id)),
        camera_count_(config.camera_count),
        seek_time_(camera_count_ > 0 ? context.boot_time : kNever) {}

  MonotonicTime poll(MonotonicTime now) override {
    if (now >= seek_time_) {
      seek_time_ = kNever;
      camera_ = static_cast<CameraId>(random_.draw_index(camera_count_));
      get_client().read_timeline(now, {camera_, UtcTime{}, kEndOfFootage});
    }
    const MonotonicTime client_deadline = RecordedClient::poll(now);
    return std::min(client_deadline, seek_time_);
  }

  void visit_metrics(const MetricVisitor& visitor) const override {
    RecordedClient::visit_metrics(visitor);
    visitor("archive_seeks_total", static_cast<double>(seek_count_));
    visitor("archive_read_bytes_total", static_cast<double>(read_bytes_));
  }

 private:
  void handle_timeline(MonotonicTime now, RequestId /*request*/, const TimelineReply& reply,
                       const TimelineDates& /*dates*/) override {
    Duration total{};
    for (const auto& [begin, end] : reply.spans) total += end - begin;
    if (total <= 0us) {
      seek_time_ = now + kRetryDelay;
      return;
    }
    Duration offset(random_.draw_index(total.count()));
    auto span = reply.spans.begin();
    for (; offset >= span->end - span->begin; ++span) offset -= span->end - span->begin;
    const UtcTime begin = span->begin + offset;
    get_client().read_archive(
        now, {.camera = camera_, .begin = begin, .end = begin + kReadDuration, .start_at_keyframe = true});
  }

  void handle_archive_page(MonotonicTime now, RequestId /*request*/, const ArchivePage& page) override {
    for (const Block& block : page.blocks) read_bytes_ += block.media.size();
    if (page.next && !page.failure) {
      get_client().read_archive(now, *page.next);
    } else {
      seek_count_ += page.failure ? 0 : 1;
      seek_time_ = now;
    }
  }

  Random random_;
  std::uint32_t camera_count_;
  MonotonicTime seek_time_;
  CameraId camera_ = 0;
  std::uint64_t seek_count_ = 0;
  std::uint64_t read_bytes_ = 0;
};

}  // namespace

std::unique_ptr<Node> make_seeking_viewer(const NodeContext& context, const RecorderConfig& config,
                                          HistoryWriter& writer, const HistoryClock& clock) {
  return std::make_unique<SeekingViewer>(context, config, writer, clock);
}

}  // namespace ridgeline
