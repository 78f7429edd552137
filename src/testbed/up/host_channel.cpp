#include "testbed/up/host_channel.h"

template <>
struct nlohmann::adl_serializer<ridgeline::Duration> {
  static void to_json(json& document, ridgeline::Duration value) { document = value.count(); }
  static void from_json(const json& document, ridgeline::Duration& value) {
    value = ridgeline::Duration{document.get<std::int64_t>()};
  }
};

namespace ridgeline {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SourceConnection, speed, buffer_duration)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SourceConditions, bitrate_factor, connection)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(StealSettings, share, burst)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(NodeFaults, is_down, is_paused, is_radio_isolated, is_wired_isolated,
                                   has_one_way_links, is_focused, rate_factor, throttle_end_time, source, steal,
                                   clock_offset)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(FaultOrder, phase, action, event_index, faults)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RunOrders, run_id, phase, start_time, start_utc, first_fault_index, faults, error)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(NodeId, role, index)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RadioAirtime, times_ns)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(NodeUsage, id, cpu_seconds, run_queue_seconds, disk_wait_seconds, wired_sent_bytes,
                                   radios, counters)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(CoreSeconds, busy, steal)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(HostMeasurement, metrics, core_count, core_seconds)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(HostStatus, boot_id, fingerprint, wall_clock_offset, clock_uncertainty, is_loaded,
                                   is_running, is_read_back_finished, is_collected, forwarded_counts, totals,
                                   measurement, usage, error)

namespace {

using nlohmann::json;

// A message's header starts with its kind. A clock request adds the sender's steady time, and the reply appends host
// 0's steady and wall times. A history part adds the offset and the file name.
enum class MessageKind : std::uint8_t { kOrders, kStatus, kClockRequest, kClockReply, kHistoryPart };

constexpr std::size_t kMaxUploadBacklogBytes = std::size_t{16} << 20;

// The wired network names its peers by NodeId. Supervisors have a key of their own, so no node can pass for one.
NodeId to_peer(std::size_t host_index) { return {Role::kViewer, static_cast<std::uint32_t>(host_index)}; }

TcpNetworkConfig make_network_config(const RunPlan& plan) {
  const SocketAddress& address = plan.placement.get_hosts().front().address;
  TcpNetworkConfig config{to_peer(plan.options.host_index), plan.secret.derive_key("supervisors")};
  if (plan.options.host_index == 0) config.listen_address = plan.placement.get_listen_address(address);
  config.peers[to_peer(0)] = address;
  return config;
}

Message encode_message(MessageKind kind, const json& document) {
  return {{static_cast<std::uint8_t>(kind)}, SharedBytes(json::to_cbor(document))};
}

}  // namespace

HostChannel::HostChannel(boost::asio::io_context& io_context, const RunPlan& plan, Listener& listener)
    : listener_(listener),
      host_count_(plan.placement.get_hosts().size()),
      loop_(io_context, clock_),
      network_(loop_, make_network_config(plan)) {
  loop_.start(*this);
  if (plan.options.host_index != 0) network_.connect(to_peer(0));
}

void HostChannel::send_orders(std::size_t host_index, const RunOrders& orders) {
  network_.send(to_peer(host_index), encode_message(MessageKind::kOrders, orders));
}

void HostChannel::request_clock_sample() {
  Message message{{static_cast<std::uint8_t>(MessageKind::kClockRequest)}};
  ByteWriter(message.header).write(read_steady_clock().count());
  network_.send(to_peer(0), std::move(message));
}

void HostChannel::handle_clock_reply(ByteReader& reader) {
  const Duration uncertainty = (read_steady_clock() - reader.read_time<Duration>()) / 2;
  const Duration steady_offset = reader.read_time<Duration>() + uncertainty - read_steady_clock();
  const Duration wall_offset = reader.read_time<Duration>() + uncertainty - read_wall_clock();
  listener_.handle_clock_sample({steady_offset, wall_offset, uncertainty});
}

void HostChannel::send_status(const HostStatus& status) {
  network_.send(to_peer(0), encode_message(MessageKind::kStatus, status));
}

void HostChannel::send_history_part(const std::string& file_name, std::uint64_t offset, Bytes bytes) {
  Message message{.body = SharedBytes(std::move(bytes))};
  ByteWriter writer(message.header);
  writer.write(MessageKind::kHistoryPart);
  writer.write(offset);
  message.header.insert(message.header.end(), file_name.begin(), file_name.end());
  network_.send(to_peer(0), std::move(message));
}

bool HostChannel::can_send_more() const {
  return is_connected_ && network_.get_backlog_bytes(to_peer(0)) < kMaxUploadBacklogBytes;
}

void HostChannel::handle_connected(MonotonicTime /*now*/, NodeId peer) {
  if (peer.index >= host_count_) return network_.disconnect(peer);
  is_connected_ = true;
  listener_.handle_connected(peer.index);
}

void HostChannel::handle_message(MonotonicTime /*now*/, NodeId peer, const Message& message) {
  ByteReader reader(message.header);
  const MessageKind kind = reader.read_enum(MessageKind::kHistoryPart);
  if (kind == MessageKind::kOrders) return listener_.handle_orders(json::from_cbor(message.body.view()));
  if (kind == MessageKind::kStatus) return listener_.handle_status(peer.index, json::from_cbor(message.body.view()));
  if (kind == MessageKind::kClockReply) return handle_clock_reply(reader);
  if (kind == MessageKind::kClockRequest) {
    Message reply{{static_cast<std::uint8_t>(MessageKind::kClockReply)}};
    ByteWriter writer(reply.header);
    for (const Duration time : {reader.read_time<Duration>(), read_steady_clock(), read_wall_clock()}) {
      writer.write(time.count());
    }
    return network_.send(peer, std::move(reply));
  }
  const auto offset = reader.read<std::uint64_t>();
  const ByteView name = reader.read_remaining();
  listener_.handle_history_part(std::string(name.begin(), name.end()), offset, message.body.view());
}

}  // namespace ridgeline
