#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "core/node.h"
#include "wire/viewer_messages.h"

namespace ridgeline {

struct ViewerClientConfig {
  // In order of preference. The client returns to an earlier gateway once that has recovered.
  std::vector<GatewayId> gateways;
};

// Subscribes to each camera at the gateway that decodes it, reads the archive, and fails over between gateways.
// Every block captured during a subscription is delivered in order, once and within kLiveDeadline, or is reported
// missing. Uses context.network. The owner forwards every Node call, and calls poll() after any other method.
class ViewerClient final : public Node {
 public:
  // Callbacks may call any method of the client but those of Node.
  class Listener {
   public:
    virtual ~Listener() = default;

    // `age` counts from the capture of the first frame, and is never underestimated.
    virtual void handle_live_block(MonotonicTime /*now*/, const Block& /*block*/, Duration /*age*/) {}
    // Only with SubscriptionOptions::has_early_frames. The block follows whole, in handle_live_block(), or is reported
    // missing. `age` is that of the block's first frame.
    virtual void handle_early_frame(MonotonicTime /*now*/, const EarlyFrame& /*frame*/, Duration /*age*/) {}
    // Only with SubscriptionOptions::has_recovered_blocks. The block has been reported missing. It is for the decoder
    // only, and must not be shown as live.
    virtual void handle_recovered_block(MonotonicTime /*now*/, const Block& /*block*/, Duration /*age*/) {}
    // As handle_missing(), for the substream. Its blocks and frames reach the other callbacks, with
    // BlockHeader::stream.
    virtual void handle_missing_substream(MonotonicTime /*now*/, CameraId /*camera*/, BlockId /*first*/,
                                          BlockId /*last*/, GapCause /*cause*/) {}
    // As handle_stall(), for the substream, but no fault: a camera sends it only while the main stream falls short.
    // Only for a subscription that also has the main stream.
    virtual void handle_idle_substream(MonotonicTime /*now*/, CameraId /*camera*/, BlockId /*first*/) {}
    // A block captured before the subscription, of any age. These come first and start at a keyframe, so that a
    // decoder has a picture at once.
    virtual void handle_priming_block(MonotonicTime /*now*/, const Block& /*block*/, Duration /*age*/) {}
    // Blocks `first` to `last`, inclusive, will not be delivered. The range may span epochs, and `first` is {0, 0} if
    // no earlier block is known. Not called for keyframes-only subscriptions.
    virtual void handle_missing(MonotonicTime /*now*/, CameraId /*camera*/, BlockId /*first*/, BlockId /*last*/,
                                GapCause /*cause*/) {}
    // Nothing from `first` on has arrived. Repeated if the cause changes. The next early frame, live block or
    // range of the main stream ends the stall. A subscription without the main stream gets this for its substream.
    virtual void handle_stall(MonotonicTime /*now*/, CameraId /*camera*/, BlockId /*first*/, GapCause /*cause*/) {}

    // One page in reply to read_archive(), in capture order.
    virtual void handle_archive_page(MonotonicTime /*now*/, RequestId /*request*/, const ArchivePage& /*page*/) {}
    virtual void handle_timeline(MonotonicTime /*now*/, RequestId /*request*/, const TimelineReply& /*reply*/,
                                 const TimelineDates& /*dates*/) {}
  };

  // `listener` must outlive the client.
  ViewerClient(const NodeContext& context, const ViewerClientConfig& config, Listener& listener);
  ~ViewerClient() override;

  // Replaces any subscription to `camera`. The first block of a keyframes-only one is the camera's latest keyframe.
  void subscribe(MonotonicTime now, CameraId camera, SubscriptionOptions options = {});
  // Changes SubscriptionOptions::requests_substream. Unlike a new subscription, this repeats no GOP.
  void set_substream_request(MonotonicTime now, CameraId camera, bool is_requested);
  void unsubscribe(MonotonicTime now, CameraId camera);

  // Requests one page. While ArchivePage::next is set, the caller passes it to another call when it is ready for more.
  // Every request gets exactly one reply; it is kUnavailable if no gateway answers.
  RequestId read_archive(MonotonicTime now, const ArchiveQuery& query);
  RequestId read_timeline(MonotonicTime now, const ArchiveQuery& query);

  // Empty while no gateway answers.
  [[nodiscard]] std::optional<GatewayId> get_active_gateway() const;
  // The ID of the gateway at which `camera` was last subscribed.
  [[nodiscard]] std::optional<GatewayId> find_serving_gateway(CameraId camera) const;

  void handle_connected(MonotonicTime now, NodeId peer) override;
  void handle_disconnected(MonotonicTime now, NodeId peer) override;
  // An empty `message` says that a large one is still arriving.
  void handle_message(MonotonicTime now, NodeId peer, const Message& message) override;
  MonotonicTime poll(MonotonicTime now) override;
  void visit_metrics(const MetricVisitor& visitor) const override;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace ridgeline
