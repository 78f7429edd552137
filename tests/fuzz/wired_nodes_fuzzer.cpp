// A viewer, two gateways and three archive nodes, with messages mutated in flight. One archive node has to catch up.
#include <list>

#include "archive/archive_node.h"
#include "client/viewer_client.h"
#include "fuzz/support.h"
#include "gateway/fake_receiver.h"
#include "gateway/gateway.h"
#include "testbed/simulator/simulated_file_system.h"
#include "testbed/simulator/wired_fabric.h"

namespace ridgeline {
namespace {

struct Host final : WiredNetwork {
  Host(NodeId node_id, WiredFabric& fabric, Mutator& edits)
      : id(node_id), endpoint(fabric.add_endpoint(id)), mutator(edits) {}

  void connect(NodeId peer) override { endpoint.connect(peer); }
  void disconnect(NodeId peer) override { endpoint.disconnect(peer); }
  [[nodiscard]] std::size_t get_backlog_bytes(NodeId peer) const override { return endpoint.get_backlog_bytes(peer); }
  void send(NodeId peer, Message message) override {
    const std::size_t type = message.header.at(1);
    const bool is_archive_protocol = id.role == Role::kArchive || peer.role == Role::kArchive;
    mutator.mutate_item((is_archive_protocol ? 32 : 0) + (type < 128 ? 0 : 16) + type % 16, message.header);
    endpoint.send(peer, std::move(message));
  }

  NodeId id;
  WiredEndpoint& endpoint;
  Mutator& mutator;
  SimulatedFileSystem disk;
  std::unique_ptr<Node> node;
  MonotonicTime deadline;
};

class WiredCluster final : private ViewerClient::Listener {
 public:
  explicit WiredCluster(Mutator& mutator) : mutator_(mutator) {
    for (std::uint32_t index = 0; index < 2; ++index) {
      start_archive_node(index);
      const NodeContext context = add_host({Role::kGateway, index});
      const GatewayConfig config{.camera_keys = {{0, {}}}, .gateway_count = 2, .archive_count = 3};
      hosts_.back().node =
          std::make_unique<Gateway>(context, config, [&](auto&, auto&, CameraReceiver::Listener& listener) {
            decoding_gateway_ = &listener;
            return std::make_unique<FakeReceiver>(listener);
          });
    }
    auto viewer = std::make_unique<ViewerClient>(add_host({Role::kViewer, 0}), ViewerClientConfig{{0, 1}},
                                                 static_cast<Listener&>(*this));
    viewer_ = viewer.get();
    viewer->subscribe(now_, 0);
    hosts_.back().node = std::move(viewer);
  }

  // Returns whether the viewer got both live and archived blocks.
  bool run_workload() {
    for (std::uint32_t sequence = 0; sequence < 10; ++sequence) {
      if (sequence == 2) start_archive_node(2);
      if (sequence == 7) {
        const ArchiveQuery query{
            .begin = clock_.get_utc(kFuzzStartTime), .end = clock_.get_utc(now_), .start_at_keyframe = true};
        viewer_->read_archive(now_, query);
        viewer_->read_timeline(now_, query);
      }
      decoding_gateway_->handle_block(now_, make_fuzz_block(0, sequence, now_ - 200ms), now_ - 200ms);
      decoding_gateway_->handle_camera_status(now_, {.next_block = {1, sequence + 1}, .route = {{}}});
      decoding_gateway_->handle_relay_telemetry(now_, {.links = {{}}});
      run_for(200ms);
    }
    return has_live_block_ && has_archived_block_;
  }

 private:
  NodeContext add_host(NodeId id) {
    Host& host = hosts_.emplace_back(id, fabric_, mutator_);
    host.endpoint.status.is_running = true;
    return {id, BootId{hosts_.size()}, now_, nullptr, &host, &host.disk, &clock_, &observer_};
  }

  void start_archive_node(std::uint32_t index) {
    const NodeContext context = add_host({Role::kArchive, index});
    hosts_.back().node = make_archive_node(context, {.retention = 8s});
  }

  void run_for(Duration duration) {
    for (Host& host : hosts_) host.deadline = now_;
    for (const MonotonicTime end = now_ + duration; now_ < end; now_ += 10ms) {
      for (Host& host : hosts_) {
        if (now_ < host.deadline && !host.endpoint.has_events()) continue;
        host.endpoint.dispatch_events(*host.node, now_);
        host.deadline = host.node->poll(now_);
      }
      fabric_.exchange_messages(now_.time_since_epoch());
    }
  }

  void handle_live_block(MonotonicTime /*now*/, const Block& /*block*/, Duration /*age*/) override {
    has_live_block_ = true;
  }
  void handle_archive_page(MonotonicTime /*now*/, RequestId /*request*/, const ArchivePage& page) override {
    has_archived_block_ = !page.blocks.empty();
  }

  Mutator& mutator_;
  MonotonicTime now_ = kFuzzStartTime;
  FixedWallClock clock_;
  Observer observer_;
  WiredFabric fabric_;
  std::list<Host> hosts_;
  CameraReceiver::Listener* decoding_gateway_ = nullptr;
  ViewerClient* viewer_ = nullptr;
  bool has_live_block_ = false;
  bool has_archived_block_ = false;
};

}  // namespace

void run_fuzz_input(ByteView input) {
  Mutator mutator(input);
  const bool has_succeeded = WiredCluster(mutator).run_workload();
  RIDGELINE_CHECK(mutator.has_edits() || has_succeeded);
}

}  // namespace ridgeline
