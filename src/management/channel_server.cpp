#include "management/channel_server.h"

namespace ridgeline {

ChannelServer::ChannelServer(const Key& management_key, BootId boot_id, RequestHandler request_handler)
    : key_(management_key), boot_id_(boot_id), request_handler_(std::move(request_handler)) {}

std::optional<ChannelReply> ChannelServer::answer_request(MonotonicTime now, BootId /*gateway_boot_id*/,
                                                          const HelloRequest& request) {
  return HelloReply{request.header, static_cast<std::uint64_t>(boot_id_), now};
}

template <typename Request>
std::optional<ChannelReply> ChannelServer::answer_request(MonotonicTime now, BootId gateway_boot_id,
                                                          const Request& request) {
  const CallValidity& validity = request.validity;
  if (BootId{validity.node_boot_id} != boot_id_)
    return answer_request(now, gateway_boot_id, HelloRequest{request.header});
  if (now >= validity.expiry_time || validity.expiry_time > now + kCallTimeout) return std::nullopt;
  std::erase_if(calls_, [&](const auto& entry) { return now >= entry.second.expiry_time; });
  const std::pair id(gateway_boot_id, request.header.call_id);
  if (calls_.size() >= kMaxCallCount && !calls_.contains(id)) return std::nullopt;
  return continue_call(now, calls_.try_emplace(id, Call{validity.expiry_time}).first->second, request);
}

std::optional<ChannelReply> ChannelServer::continue_call(MonotonicTime now, Call& call, const UploadRequest& request) {
  call.request.add_segment(request.segment);
  if (!call.request.is_complete()) return UploadAck{request.header, request.segment.index};
  if (!call.response) call.response = request_handler_(now, call.request.get_message());
  return DownloadReply{request.header, make_segment(*call.response, 0)};
}

std::optional<ChannelReply> ChannelServer::continue_call(MonotonicTime /*now*/, Call& call,
                                                         const DownloadRequest& request) {
  if (!call.response || request.index >= count_segments(call.response->size())) return std::nullopt;
  return DownloadReply{request.header, make_segment(*call.response, request.index)};
}

std::optional<Bytes> ChannelServer::answer_packet(MonotonicTime now, ByteView payload) {
  const std::optional<OpenedRequest> opened = open_request(key_, payload);
  if (!opened) return std::nullopt;
  const std::optional<ChannelReply> reply =
      std::visit([&](const auto& request) { return this->answer_request(now, opened->gateway_boot_id, request); },
                 opened->request);
  if (!reply) return std::nullopt;
  return seal_reply(key_, *peek_calling_gateway(payload), opened->gateway_boot_id, {boot_id_, ++seal_counter_}, *reply);
}

}  // namespace ridgeline
