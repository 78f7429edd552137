#pragma once

#include <functional>
#include <map>

#include "management/channel_packets.h"

namespace ridgeline {

enum class CallOutcome : std::uint8_t {
  kAnswered,
  // The gateway has no management secret.
  kNotConfigured,
  // The node has not answered at all, so the request had no effect.
  kUnreachable,
  // The node has stopped answering. It may have run the request, but will not do so from now on.
  kTimedOut,
  // The node has restarted since it first answered. The earlier boot may have run the request.
  kNodeRestarted,
};

struct CallResult {
  CallOutcome outcome = CallOutcome::kAnswered;
  Bytes response;
};

// A gateway's end of the control channel. It also carries the packets of its peers' calls.
class ChannelClient {
 public:
  struct Transport {
    // Drops `payload` if this gateway knows no path to `node`.
    std::function<void(MonotonicTime now, NodeId node, ByteView payload)> send_to_node;
    // Drops `message` if `peer` is not connected.
    std::function<void(GatewayId peer, Message message)> send_to_peer;
  };
  using ResultHandler = std::function<void(CallResult result)>;

  ChannelClient(GatewayId self, BootId boot_id, std::uint32_t gateway_count,
                const std::optional<Key>& management_secret, Transport transport);

  [[nodiscard]] const std::optional<Key>& get_management_secret() const { return management_secret_; }
  // Of the nodes whose management key has been replaced.
  void set_key_generations(std::map<NodeId, std::uint32_t> generations) { key_generations_ = std::move(generations); }
  // `handler` learns of the nodes that ask any gateway for a call.
  void set_notification_handler(std::function<void(NodeId node)> handler) {
    notification_handler_ = std::move(handler);
  }

  // Calls `result_handler` once, within kCallTimeout. `request` has at most kMaxCallMessageBytes. poll() must follow.
  // Calls `contact_handler`, if it is set, when the node first answers: from then on, it may run the request.
  void start_call(MonotonicTime now, NodeId node, Bytes request, ResultHandler result_handler,
                  std::function<void()> contact_handler = {});
  // `payload` has arrived by radio, and has not been verified. Sends what it makes due.
  void handle_node_packet(MonotonicTime now, NodeId node, ByteView payload);
  // Returns false if `message` is not one of the channel's.
  bool handle_peer_message(MonotonicTime now, GatewayId peer, const Message& message);
  MonotonicTime poll(MonotonicTime now);

 private:
  struct Call {
    NodeId node;
    Bytes request;
    ResultHandler result_handler;
    std::function<void()> contact_handler;
    MonotonicTime deadline;
    std::optional<CallValidity> validity;
    // When `validity` was set. A reply to an older packet may be from an earlier boot of the node.
    MonotonicTime upload_time;
    std::vector<bool> is_uploaded;
    MessageAssembler response;
    // By segment index, for the present phase: hello, upload or download.
    std::map<std::uint32_t, MonotonicTime> send_times;
    Duration round_trip_time{};
    // The gateway that has carried the last reply. Empty after a timeout, so that all gateways try.
    std::optional<GatewayId> radio_gateway;
  };
  using Calls = std::map<std::uint64_t, Call>;

  [[nodiscard]] Key derive_key(NodeId node) const;
  void handle_reply(MonotonicTime now, GatewayId radio_gateway, NodeId node, ByteView payload);
  void handle_notification(MonotonicTime now, GatewayId radio_gateway, NodeId node, ByteView payload);
  static std::vector<std::uint32_t> list_window_indexes(const Call& call);
  // Returns the time of the next retransmission.
  MonotonicTime send_due_packets(MonotonicTime now, std::uint64_t call_id, Call& call);
  void send_request(MonotonicTime now, const Call& call, const ChannelRequest& request);
  void finish_call(Calls::iterator call, CallResult result);

  GatewayId self_;
  BootId boot_id_;
  std::uint32_t gateway_count_;
  std::optional<Key> management_secret_;
  std::map<NodeId, std::uint32_t> key_generations_;
  Transport transport_;
  std::uint64_t call_count_ = 0;
  std::uint64_t seal_counter_ = 0;
  Calls calls_;
  // No call has work before this.
  MonotonicTime deadline_ = kNever;
  std::function<void(NodeId node)> notification_handler_;
};

}  // namespace ridgeline
