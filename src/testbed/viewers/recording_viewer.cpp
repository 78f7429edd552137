#include <utility>

#include "testbed/viewers/recorded_client.h"

namespace ridgeline {
namespace {

class RecordingViewer final : public RecordedClient<Node> {
 public:
  RecordingViewer(const NodeContext& context, ViewerId viewer, const RecorderConfig& config, HistoryWriter& writer,
                  const HistoryClock& clock)
      : RecordedClient(context, viewer, config.first_gateway, config.gateway_count, config.gateway_offset, writer,
                       clock),
        pending_cameras_(list_cameras(config)) {}

  MonotonicTime poll(MonotonicTime now) override {
    for (const CameraId camera : std::exchange(pending_cameras_, {})) subscribe(now, camera, {.is_recording = true});
    return RecordedClient::poll(now);
  }

 private:
  std::vector<CameraId> pending_cameras_;
};

}  // namespace

std::unique_ptr<Node> make_recording_viewer(const NodeContext& context, ViewerId viewer, const RecorderConfig& config,
                                            HistoryWriter& writer, const HistoryClock& clock) {
  return std::make_unique<RecordingViewer>(context, viewer, config, writer, clock);
}

}  // namespace ridgeline
