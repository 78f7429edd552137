#include "management/channel_client.h"

#include "core/error.h"

namespace ridgeline {
namespace {

// Limits a call to about 4 KB per round trip.
constexpr std::size_t kWindowSegmentCount = 4;
// Links retry by themselves, so a packet is lost only with its path.
constexpr Duration kMinRetransmissionTimeout = 1s;
// By then, the mesh has dropped the request or its reply.
constexpr Duration kMaxRetransmissionTimeout = 4s;

}  // namespace

ChannelClient::ChannelClient(GatewayId self, BootId boot_id, std::uint32_t gateway_count,
                             const std::optional<Key>& management_secret, Transport transport)
    : self_(self),
      boot_id_(boot_id),
      gateway_count_(gateway_count),
      management_secret_(management_secret),
      transport_(std::move(transport)) {}

Key ChannelClient::derive_key(NodeId node) const {
  const auto generation = key_generations_.find(node);
  return derive_management_key(*management_secret_, node,
                               generation == key_generations_.end() ? 0 : generation->second);
}

void ChannelClient::start_call(MonotonicTime now, NodeId node, Bytes request, ResultHandler result_handler,
                               std::function<void()> contact_handler) {
  RIDGELINE_CHECK(request.size() <= kMaxCallMessageBytes);
  if (!management_secret_) return result_handler({CallOutcome::kNotConfigured});
  Call& call = calls_[++call_count_] = {node, std::move(request), std::move(result_handler), std::move(contact_handler),
                                        now + kCallTimeout};
  call.is_uploaded.resize(count_segments(call.request.size()));
  deadline_ = now;
}

void ChannelClient::handle_node_packet(MonotonicTime now, NodeId node, ByteView payload) {
  const std::optional<GatewayId> caller = peek_calling_gateway(payload);
  if (caller == self_ || caller == kNoCallingGateway) return handle_reply(now, self_, node, payload);
  if (!caller || *caller >= gateway_count_) return;
  transport_.send_to_peer(*caller, encode_forwarded_packet({false, node, {payload.begin(), payload.end()}}));
}

bool ChannelClient::handle_peer_message(MonotonicTime now, GatewayId peer, const Message& message) {
  const std::optional<ForwardedPacket> packet = parse_forwarded_packet(message);
  if (!packet) return false;
  if (packet->is_request) {
    transport_.send_to_node(now, packet->node, packet->payload);
  } else {
    handle_reply(now, peer, packet->node, packet->payload);
  }
  return true;
}

void ChannelClient::handle_notification(MonotonicTime now, GatewayId radio_gateway, NodeId node, ByteView payload) {
  if (!management_secret_ || !is_notification(derive_key(node), payload)) return;
  if (notification_handler_) notification_handler_(node);
  // A call that has waited for the node has a path now.
  for (auto& [call_id, call] : calls_) {
    if (call.node != node || call.validity) continue;
    call.send_times.clear();
    deadline_ = std::min(deadline_, send_due_packets(now, call_id, call));
  }
  for (GatewayId peer = 0; radio_gateway == self_ && peer < gateway_count_; ++peer) {
    if (peer != self_)
      transport_.send_to_peer(peer, encode_forwarded_packet({false, node, {payload.begin(), payload.end()}}));
  }
}

void ChannelClient::handle_reply(MonotonicTime now, GatewayId radio_gateway, NodeId node, ByteView payload) {
  if (peek_calling_gateway(payload) == kNoCallingGateway) return handle_notification(now, radio_gateway, node, payload);
  if (calls_.empty()) return;
  const auto reply = open_reply(derive_key(node), boot_id_, payload);
  if (!reply) return;
  const CallHeader header = std::visit([](const auto& value) { return value.header; }, *reply);
  const auto entry = calls_.find(header.call_id);
  if (entry == calls_.end() || entry->second.node != node) return;
  Call& call = entry->second;
  const std::vector<std::uint32_t> previous_window = list_window_indexes(call);
  const bool had_validity = call.validity.has_value();

  if (const auto* hello = std::get_if<HelloReply>(&*reply); hello && !call.validity) {
    // The node's clock has advanced since `node_time`, so the call expires there before it does here.
    call.validity = {hello->node_boot_id, hello->node_time + (call.deadline - now)};
    call.send_times.clear();
    call.upload_time = now;
    if (call.contact_handler) call.contact_handler();
  } else if (hello && hello->node_boot_id != call.validity->node_boot_id && header.send_time >= call.upload_time) {
    return finish_call(entry, {CallOutcome::kNodeRestarted});
  } else if (const auto* ack = std::get_if<UploadAck>(&*reply); ack && ack->index < call.is_uploaded.size()) {
    call.is_uploaded[ack->index] = true;
  } else if (const auto* download = std::get_if<DownloadReply>(&*reply)) {
    if (call.response.get_segment_count() == 0) call.send_times.clear();
    call.response.add_segment(download->segment);
    if (call.response.is_complete()) return finish_call(entry, {CallOutcome::kAnswered, call.response.get_message()});
  }
  // A duplicate or a replay says nothing about the path.
  if (had_validity && list_window_indexes(call) == previous_window) return;
  call.round_trip_time = now - header.send_time;
  call.radio_gateway = radio_gateway;
  deadline_ = std::min(deadline_, send_due_packets(now, header.call_id, call));
}

MonotonicTime ChannelClient::poll(MonotonicTime now) {
  if (now < deadline_) return calls_.empty() ? kNever : deadline_;
  deadline_ = kNever;
  for (auto next = calls_.begin(); next != calls_.end();) {
    const auto entry = next++;
    Call& call = entry->second;
    if (now >= call.deadline) {
      finish_call(entry, {call.validity ? CallOutcome::kTimedOut : CallOutcome::kUnreachable});
    } else {
      deadline_ = std::min({deadline_, call.deadline, send_due_packets(now, entry->first, call)});
    }
  }
  return deadline_;
}

std::vector<std::uint32_t> ChannelClient::list_window_indexes(const Call& call) {
  if (!call.validity) return {0};
  const bool is_downloading = call.response.get_segment_count() > 0;
  const std::size_t segment_count = is_downloading ? call.response.get_segment_count() : call.is_uploaded.size();
  std::vector<std::uint32_t> indexes;
  for (std::uint32_t index = 0; index < segment_count && indexes.size() < kWindowSegmentCount; ++index) {
    if (!(is_downloading ? call.response.has_segment(index) : call.is_uploaded[index])) indexes.push_back(index);
  }
  return indexes;
}

MonotonicTime ChannelClient::send_due_packets(MonotonicTime now, std::uint64_t call_id, Call& call) {
  const Duration timeout = std::clamp(2 * call.round_trip_time, kMinRetransmissionTimeout, kMaxRetransmissionTimeout);
  const CallHeader header{call_id, now};
  MonotonicTime retransmission_time = kNever;
  for (const std::uint32_t index : list_window_indexes(call)) {
    const auto [entry, is_new] = call.send_times.try_emplace(index, now);
    if (is_new || now - entry->second >= timeout) {
      if (!is_new) call.radio_gateway.reset();
      entry->second = now;
      if (!call.validity) {
        send_request(now, call, HelloRequest{header});
      } else if (call.response.get_segment_count() == 0) {
        send_request(now, call, UploadRequest{header, *call.validity, make_segment(call.request, index)});
      } else {
        send_request(now, call, DownloadRequest{header, *call.validity, index});
      }
    }
    retransmission_time = std::min(retransmission_time, entry->second + timeout);
  }
  return retransmission_time;
}

void ChannelClient::send_request(MonotonicTime now, const Call& call, const ChannelRequest& request) {
  const Key key = derive_key(call.node);
  for (GatewayId gateway = 0; gateway < gateway_count_; ++gateway) {
    if (call.radio_gateway.value_or(gateway) != gateway) continue;
    // Each copy is sealed anew, or duplicate filters would drop all but one.
    const Bytes payload = seal_request(key, self_, {boot_id_, ++seal_counter_}, request);
    if (gateway == self_) {
      transport_.send_to_node(now, call.node, payload);
    } else {
      transport_.send_to_peer(gateway, encode_forwarded_packet({true, call.node, payload}));
    }
  }
}

void ChannelClient::finish_call(Calls::iterator call, CallResult result) {
  const ResultHandler result_handler = std::move(call->second.result_handler);
  calls_.erase(call);
  result_handler(std::move(result));
}

}  // namespace ridgeline
