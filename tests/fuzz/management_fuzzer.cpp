// The control channel's packets and operations, the files of a desired state, and what a node's neighbors send its
// agent.
#include "fuzz/support.h"
#include "management/channel_server.h"
#include "management/launcher.h"
#include "management/node_agent.h"
#include "testbed/simulator/simulated_file_system.h"
#include "wire/radio_frame.h"

namespace ridgeline {
namespace {

constexpr NodeId kNode{Role::kRelay, 1};

// The node, its gateway and its one neighbor. Everything that the node receives passes through the mutator.
class Exchange final : FilesHost, MeshPort, Radio {
 public:
  explicit Exchange(ByteView input) : mutator_(input) {}

  void run_update() {
    boot_node();
    run_for(3s);
    call_node({.files = make_bundle_node({signer_}, {kNode, 2, {"node", "keys"}}).files,
               .tickets = {{kNode, ticket_}},
               .region_tickets = {{kNode, ticket_}},
               .manifest = release_.signed_manifest});
    run_for(1s);
    call_node({.activated_release_serial = 1, .confirmed_files_serial = 2});
    agent_.reset();
    mutate_files(disk_, mutator_);
    boot_node();
    const NodeStatus status = agent_->get_status(now_);
    RIDGELINE_CHECK(mutator_.has_edits() || (status.files.running_serial == 2 && status.release.running_serial == 1 &&
                                             mesh_key_change_count_ == 3));
  }

 private:
  enum Channel : std::uint8_t { kOperation = 16, kRequestPacket, kNeighborPacket, kUnkeyedFrame };

  void boot_node() {
    AgentConfig config{kNode, BootId{1}, now_, signer_.derive_provisioning_key(kNode), signer_.get_public_key()};
    config.log_message = [](std::string_view /*message*/) {};
    launch_release(disk_, "", {}, [&](const ReleaseProgram& program) {
      // No input may run other bytes than the signed ones.
      RIDGELINE_CHECK(program.bytes == program_);
      config.running_release_serial = program.serial;
      return std::nullopt;
    });
    agent_.emplace(config, disk_, static_cast<FilesHost&>(*this));
    agent_->set_radio(*this);
    tickets_.set_tickets({{kNode, ticket_}});
    tickets_.set_region_tickets({{kNode, ticket_}, {{Role::kRelay, 2}, ticket_}});
  }

  Bytes mutate_bytes(Channel channel, ByteView bytes) {
    Bytes item(bytes.begin(), bytes.end());
    mutator_.mutate_item(channel, item);
    return item;
  }

  void call_node(SyncRequest request) {
    request.revert_timeout = 60s;
    const Bytes message = mutate_bytes(kOperation, encode_operation_request(request));
    ++call_count_;
    for (std::uint32_t index = 0; index < count_segments(message.size()); ++index) {
      const UploadRequest upload{{call_count_}, {1, now_ + 1s}, make_segment(message, index)};
      server_.answer_packet(now_, mutate_bytes(kRequestPacket, seal_request({}, 0, {}, upload)));
    }
  }

  Bytes answer_call(MonotonicTime now, ByteView message) {
    const std::optional<OperationRequest> request = parse_operation_request(message);
    const auto* const sync = request ? std::get_if<SyncRequest>(&*request) : nullptr;
    return sync != nullptr ? encode_operation_response(agent_->sync_state(now, *sync)) : Bytes();
  }

  void run_for(Duration duration) {
    for (const MonotonicTime end_time = now_ + duration; now_ < end_time; now_ += 100ms) {
      agent_->poll(now_, *this);
      for (const Bytes& payload : std::exchange(packets_, {})) neighbor_.handle_packet(now_, kNode, payload);
      neighbor_.poll(now_, *this);
      for (const Bytes& payload : std::exchange(packets_, {})) agent_->handle_neighbor_packet(now_, {}, payload);
    }
  }

  [[nodiscard]] LinkSettings check_files(const NodeConfigText& /*text*/) const override { return {}; }
  [[nodiscard]] bool needs_restart(const NodeConfigText& /*running*/, const NodeConfigText& /*text*/) const override {
    return false;
  }
  void reload_files(const NodeConfigText& /*text*/) override {}

  [[nodiscard]] bool has_route() const override { return false; }
  [[nodiscard]] Duration get_packet_wait() const override { return 0us; }
  [[nodiscard]] std::vector<NeighborSummary> list_neighbors(MonotonicTime /*now*/) const override { return {{{}, 1}}; }
  std::optional<Duration> send_to_neighbor(MonotonicTime /*now*/, NodeId /*neighbor*/,
                                           std::span<const Bytes> payloads) override {
    for (const Bytes& payload : payloads) {
      RIDGELINE_CHECK(payload.size() <= kMaxPacketPayloadBytes);
      packets_.push_back(mutate_bytes(kNeighborPacket, payload));
    }
    return 100us;
  }
  void send_to_gateway(MonotonicTime /*now*/, ByteView /*payload*/) override {}
  void start_draining(MonotonicTime /*now*/) override {}
  void replace_mesh_keys(MonotonicTime /*now*/, const MeshKeys& /*keys*/) override { ++mesh_key_change_count_; }

  void send(MonotonicTime now, NodeId /*neighbor*/, ByteView frame) override {
    agent_->handle_unkeyed_frame(now, mutate_bytes(kUnkeyedFrame, frame));
  }
  void broadcast(MonotonicTime now, ByteView frame) override {
    tickets_.answer_request(now, mutate_bytes(kUnkeyedFrame, frame), *this);
  }

  Mutator mutator_;
  MonotonicTime now_ = kFuzzStartTime;
  Signer signer_{Key{}};
  Bytes program_ = Bytes(3000, 7);
  Release release_ = make_release(signer_, 1, {{{}, 0, 3000}}, program_);
  Bytes ticket_ = seal_ticket(signer_.derive_provisioning_key(kNode), 1, {1}, {});
  SimulatedFileSystem disk_;
  std::optional<NodeAgent> agent_;
  ChannelServer server_{{}, BootId{1}, std::bind_front(&Exchange::answer_call, this)};
  ImageServer neighbor_{[this](std::uint64_t /*serial*/, std::uint32_t /*chunk_index*/) { return release_.image; }};
  TicketServer tickets_;
  std::vector<Bytes> packets_;
  std::uint64_t call_count_ = 0;
  int mesh_key_change_count_ = 0;
};

}  // namespace

void run_fuzz_input(ByteView input) {
  check_round_trip(input, parse_operation_request, encode_operation_request);
  check_round_trip(input, parse_operation_response, encode_operation_response);
  check_round_trip(input, parse_fleet_bundle, encode_fleet_bundle);
  check_round_trip(input, parse_release, encode_release);
  open_desired_files({}, input);
  open_gateway_ticket({}, input);
  if (const std::optional<ReleaseManifest> manifest = parse_manifest(input)) extract_program(*manifest, input, {});
  parse_forwarded_packet({{input.begin(), input.end()}});
  open_request({}, input);
  open_reply({}, {}, input);
  Exchange(input).run_update();
}

}  // namespace ridgeline
