#pragma once

#include <optional>
#include <string>

#include "media/ffmpeg/source_packet.h"
#include "media/nal_unit.h"

namespace ridgeline {

// Reads the first H.264 or H.265 track of a file.
class Demuxer {
 public:
  // Throws MediaError.
  Demuxer(const std::string& url, LibavOptions options);

  // Empty at the end of the stream. Throws MediaError on a read error, or if there is no H.264 or H.265 track.
  std::optional<SourcePacket> read_packet();
  [[nodiscard]] bool has_other_tracks() const { return context_->nb_streams > 1; }

 private:
  bool select_track();
  void load_configuration(ByteView extradata);
  SourcePacket convert_packet();
  [[noreturn]] void throw_no_video_error() const;

  LibavPointer<AVFormatContext> context_;
  LibavPointer<AVPacket> packet_ = take_ownership(av_packet_alloc());
  AVStream* track_ = nullptr;
  DecoderConfiguration configuration_;
  std::optional<PacketInspector> inspector_;
  int suspect_packet_count_ = 0;
};

}  // namespace ridgeline
