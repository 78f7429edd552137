#include "testbed/model/frame_class.h"

#include "wire/camera_messages.h"

namespace ridgeline {

FrameClass classify_frame(ByteView frame) {
  const std::optional<FrameBody> body = FrameCodec::peek_body(frame);
  if (!body) return {};
  if (std::holds_alternative<AckFrame>(*body)) return {AirtimeUse::kAcks};
  if (std::holds_alternative<ProbeFrame>(*body) || std::holds_alternative<TrailerFrame>(*body))
    return {AirtimeUse::kProbes};
  if (std::holds_alternative<BeaconFrame>(*body)) return {AirtimeUse::kBeacons};
  const auto* const data = std::get_if<DataFrame>(&*body);
  if (data == nullptr) return {};
  const PacketHeader& header = data->header;
  if (header.kind == PacketKind::kBackfill) return {AirtimeUse::kBackfill, header.endpoint.index};
  if (header.kind != PacketKind::kVideo) return {AirtimeUse::kControlPackets};
  const std::optional<Symbol> symbol = decode_symbol(data->payload);
  const bool is_substream = symbol && symbol->sealed_block.stream == StreamKind::kSubstream;
  return {is_substream ? AirtimeUse::kSubstream : AirtimeUse::kMainStream, header.endpoint.index, header.hop_count,
          data->age};
}

}  // namespace ridgeline
