#pragma once

#include <deque>
#include <optional>
#include <string>

#include "media/ffmpeg/bitstream.h"
#include "media/nal_unit.h"
#include "media/timestamp_repair.h"

namespace ridgeline {

// One access unit as the source sent it.
struct SourcePacket {
  Codec codec = Codec::kH264;
  // Annex B. Out-of-band parameter sets are prepended to the first undamaged packet that they apply to.
  Bytes data;
  SourceTiming timing;
  // Increases in display order, and restarts in a packet with is_idr.
  int order_count = 0;
  bool is_idr = false;
  // libavformat's keyframe flag, which it also sets on recovery points.
  bool is_flagged_key = false;
  bool is_damaged = false;
};

// Reads the first H.264 or H.265 track of a file or an RTSP session. Blocks. Used by one thread.
class Demuxer {
 public:
  // `interrupt` aborts a blocked call. Throws MediaError.
  Demuxer(const std::string& url, LibavOptions options, AVIOInterruptCB interrupt = {});

  // Empty at the end of the stream. Throws MediaError on a read error, or if there is no H.264 or H.265 track.
  std::optional<SourcePacket> read_packet();
  // May be called from a log handler during read_packet().
  void report_data_loss();
  // True if the last packet was completed by the end of the input, not by the start of another frame. libavformat
  // closes the track's parser then. Meaningful only for inputs that it parses, such as RTSP.
  [[nodiscard]] bool has_input_ended() const { return av_stream_get_parser(track_) == nullptr; }
  [[nodiscard]] bool has_other_tracks() const { return context_->nb_streams > 1; }

 private:
  bool select_track();
  void load_configuration(ByteView extradata);
  SourcePacket convert_packet();
  std::size_t measure_reorder_depth(const SourcePacket& packet);
  [[noreturn]] void throw_no_video_error() const;

  LibavPointer<AVFormatContext> context_;
  LibavPointer<AVPacket> packet_ = take_ownership(av_packet_alloc());
  AVStream* track_ = nullptr;
  Codec codec_ = Codec::kH264;
  DecoderConfiguration configuration_;
  std::optional<PictureParser> parser_;
  std::deque<int> recent_order_counts_;
  int suspect_packet_count_ = 0;
};

}  // namespace ridgeline
