// The packets of the control channel. docs/management.md describes the protocol.
#pragma once

#include <variant>

#include "core/wired_network.h"
#include "wire/sealing.h"

namespace ridgeline {

inline constexpr std::size_t kSegmentBytes = 960;
// Of a request or a response.
inline constexpr std::size_t kMaxCallMessageBytes = std::size_t{64} << 10;
// Exceeds a relay's telemetry interval, within which the mesh learns a new path to it.
inline constexpr Duration kCallTimeout = 40s;

// A part of a request or a response.
struct Segment {
  std::uint32_t message_bytes = 0;
  std::uint32_t index = 0;
  Bytes data;
};

// An empty message has one segment.
std::size_t count_segments(std::size_t message_bytes);
// Requires index < count_segments(message.size()).
Segment make_segment(ByteView message, std::uint32_t index);

class MessageAssembler {
 public:
  // Ignores a duplicate, and a segment that contradicts its own size or an earlier segment's.
  void add_segment(const Segment& segment);
  [[nodiscard]] bool has_segment(std::size_t index) const { return index < is_received_.size() && is_received_[index]; }
  // 0 before the first segment.
  [[nodiscard]] std::size_t get_segment_count() const { return is_received_.size(); }
  [[nodiscard]] bool is_complete() const { return received_count_ > 0 && received_count_ == is_received_.size(); }
  [[nodiscard]] const Bytes& get_message() const { return message_; }

 private:
  Bytes message_;
  std::vector<bool> is_received_;
  std::size_t received_count_ = 0;
};

// Limits a call to one boot of the node, and to the time for which its gateway waits.
struct CallValidity {
  std::uint64_t node_boot_id = 0;
  // On the node's clock.
  MonotonicTime expiry_time;
};

// In every packet. A reply repeats the request's.
struct CallHeader {
  // Unique within a boot of the gateway.
  std::uint64_t call_id = 0;
  // On the gateway's clock.
  MonotonicTime send_time;
};

struct HelloRequest {
  CallHeader header;
};
struct UploadRequest {
  CallHeader header;
  CallValidity validity;
  Segment segment;
};
struct DownloadRequest {
  CallHeader header;
  CallValidity validity;
  std::uint32_t index = 0;
};
using ChannelRequest = std::variant<HelloRequest, UploadRequest, DownloadRequest>;

// Answers a HelloRequest, and any request for another boot.
struct HelloReply {
  CallHeader header;
  std::uint64_t node_boot_id = 0;
  MonotonicTime node_time;
};
struct UploadAck {
  CallHeader header;
  std::uint32_t index = 0;
};
// Segment 0 also answers every UploadRequest of a complete request.
struct DownloadReply {
  CallHeader header;
  Segment segment;
};
using ChannelReply = std::variant<HelloReply, UploadAck, DownloadReply>;

// The key of one node. It reveals neither `management_secret` nor another node's key, nor another generation's.
Key derive_management_key(const Key& management_secret, NodeId node, std::uint32_t generation = 0);

// Each has a subkey of a node's management key, or for the last two, of its provisioning key.
enum class ManagementPurpose : std::uint8_t { kRequest, kReply, kNotification, kGatewayTicket, kTicket, kFiles };
SealScope make_management_scope(const Key& key, ManagementPurpose purpose, BootId receiver_boot_id = {});

// A packet's payload is the index of the calling gateway, which is not authenticated, and a sealed message.
std::optional<GatewayId> peek_calling_gateway(ByteView payload);

struct OpenedRequest {
  BootId gateway_boot_id{};
  ChannelRequest request;
};

Bytes seal_request(const Key& key, GatewayId gateway, SealNonce nonce, const ChannelRequest& request);
std::optional<OpenedRequest> open_request(const Key& key, ByteView payload);
Bytes seal_reply(const Key& key, GatewayId gateway, BootId gateway_boot_id, SealNonce nonce, const ChannelReply& reply);
std::optional<ChannelReply> open_reply(const Key& key, BootId gateway_boot_id, ByteView payload);

// In place of the calling gateway, in a packet that a node sends unasked. Any such packet renews the paths to the node.
inline constexpr GatewayId kNoCallingGateway = kMaxGatewayIndex + 1;
// A notification asks for a call. It carries no state, since it can be replayed.
Bytes seal_notification(const Key& key, SealNonce nonce);
bool is_notification(const Key& key, ByteView payload);

// A sealed packet between the calling gateway and one that has a radio path to `node`.
struct ForwardedPacket {
  bool is_request = false;
  NodeId node;
  Bytes payload;
};

Message encode_forwarded_packet(const ForwardedPacket& packet);
std::optional<ForwardedPacket> parse_forwarded_packet(const Message& message);

}  // namespace ridgeline
