#pragma once

#include <functional>
#include <map>

#include "management/channel_packets.h"

namespace ridgeline {

// A relay's or camera node's end of the control channel. It only answers packets, so it has no timer.
class ChannelServer {
 public:
  // Runs at most once for a call, and never after the gateway's timeout. Returns at most kMaxCallMessageBytes.
  using RequestHandler = std::function<Bytes(MonotonicTime now, ByteView request)>;

  // Further calls wait until one of these has expired.
  static constexpr std::size_t kMaxCallCount = 64;

  ChannelServer(const Key& management_key, BootId boot_id, RequestHandler request_handler);

  void set_key(const Key& management_key) { key_ = management_key; }
  // Returns the reply's payload, or nothing if `payload` is not authentic or its call has expired.
  std::optional<Bytes> answer_packet(MonotonicTime now, ByteView payload);

 private:
  // Kept until it expires, so that a replay finds it.
  struct Call {
    MonotonicTime expiry_time;
    MessageAssembler request;
    std::optional<Bytes> response;
  };

  std::optional<ChannelReply> answer_request(MonotonicTime now, BootId gateway_boot_id, const HelloRequest& request);
  template <typename Request>
  std::optional<ChannelReply> answer_request(MonotonicTime now, BootId gateway_boot_id, const Request& request);
  std::optional<ChannelReply> continue_call(MonotonicTime now, Call& call, const UploadRequest& request);
  static std::optional<ChannelReply> continue_call(MonotonicTime now, Call& call, const DownloadRequest& request);

  Key key_;
  BootId boot_id_;
  RequestHandler request_handler_;
  std::uint64_t seal_counter_ = 0;
  // By the gateway's boot and the call's ID.
  std::map<std::pair<BootId, std::uint64_t>, Call> calls_;
};

}  // namespace ridgeline
