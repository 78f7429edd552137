#include "media/ffmpeg/transport_stream_editor.h"

#include <algorithm>
#include <utility>

extern "C" {
#include <libavutil/crc.h>
}

#include "core/error.h"

namespace ridgeline {
namespace {

// H.222.0, 2.4.3.2.
constexpr std::size_t kPacketBytes = 188;
constexpr std::size_t kPacketHeaderBytes = 4;
constexpr int kServiceTablePid = 0x11;
// libavformat's default.
constexpr int kFirstStreamPid = 0x100;
constexpr std::size_t kMaxServiceNameBytes = 100;

int read_pid(ByteView packet) { return (packet[1] & 0x1F) << 8 | packet[2]; }

// EN 300 468, 5.2.3 and 6.2.33, with libavformat's default IDs of the stream, the network and the service.
Bytes make_service_table(const std::string& name, std::uint8_t version) {
  const auto add_name_size = [&](std::size_t fixed_bytes) {
    return static_cast<std::uint8_t>(fixed_bytes + name.size());
  };
  const auto version_field = static_cast<std::uint8_t>(0xC1 | (version & 0x1F) << 1);
  const Bytes header{0x47, 0x40, kServiceTablePid, 0x10, 0};
  const Bytes section{0x42, 0xF0, add_name_size(22), 0, 1, version_field, 0, 0, 0xFF, 1, 0xFF};
  const Bytes service{0, 1, 0xFC, 0x80, add_name_size(5)};
  const Bytes descriptor{0x48, add_name_size(3), 1, 0, add_name_size(0)};
  Bytes packet;
  for (const Bytes* part : {&header, &section, &service, &descriptor})
    packet.insert(packet.end(), part->begin(), part->end());
  packet.insert(packet.end(), name.begin(), name.end());
  // av_crc() returns the checksum with its bytes reversed.
  const std::uint32_t checksum =
      av_crc(av_crc_get_table(AV_CRC_32_IEEE), UINT32_MAX, &packet[header.size()], packet.size() - header.size());
  for (int shift = 0; shift < 32; shift += 8) packet.push_back(static_cast<std::uint8_t>(checksum >> shift));
  packet.resize(kPacketBytes, 0xFF);
  return packet;
}

}  // namespace

void TransportStreamEditor::set_service_name(const std::string& name) {
  RIDGELINE_CHECK(name.size() <= kMaxServiceNameBytes);
  if (std::exchange(service_name_, name) != name) service_table_ = make_service_table(name, table_version_++);
}

void TransportStreamEditor::append_packets(ByteView input, Bytes& output) {
  std::size_t offset = output.size();
  output.insert(output.end(), input.begin(), input.end());
  for (; offset + kPacketBytes <= output.size(); offset += kPacketBytes) {
    const MutableByteView packet = MutableByteView(output).subspan(offset, kPacketBytes);
    const int pid = read_pid(packet);
    if (pid == kServiceTablePid) std::ranges::copy(service_table_, packet.begin());
    std::uint8_t& flags = packet[kPacketHeaderBytes - 1];
    std::uint8_t& next_counter = next_counters_[pid];
    // A packet without a payload repeats the previous counter.
    const bool has_payload = (flags & 0x10) != 0;
    flags = (flags & 0xF0) | ((has_payload ? next_counter++ : next_counter - 1) & 0x0F);
  }
}

ByteView get_leading_tables(ByteView output) {
  std::size_t size_bytes = 0;
  while (size_bytes + kPacketBytes <= output.size() && read_pid(output.subspan(size_bytes)) != kFirstStreamPid)
    size_bytes += kPacketBytes;
  return output.first(size_bytes);
}

}  // namespace ridgeline
