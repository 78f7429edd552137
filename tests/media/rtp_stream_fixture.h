#pragma once

#include "media/ffmpeg/rtp_stream.h"
#include "media/video_fixture.h"

namespace ridgeline {

inline constexpr MonotonicTime kStartTime{100s};

inline MonotonicTime get_capture_time(std::size_t frame_index, double scale = 1) {
  return kStartTime + from_seconds(static_cast<double>(frame_index) * scale / 30);
}

inline void append_words(std::initializer_list<std::uint64_t> words, Bytes& packet) {
  for (const std::uint64_t word : words) {
    for (const int shift : {24, 16, 8, 0}) packet.push_back(static_cast<std::uint8_t>(word >> shift));
  }
}

// Returns one RTP packet for each NAL unit of `frame`.
inline std::vector<Bytes> packetize_frame(const VideoFrame& frame, std::int64_t ticks, std::uint16_t& sequence_number,
                                          bool sets_marker = true) {
  std::vector<Bytes> packets;
  const std::vector<ByteView> nal_units = split_annex_b(frame.data.view());
  for (const ByteView& nal_unit : nal_units) {
    Bytes& packet = packets.emplace_back();
    const std::uint32_t marker = sets_marker && &nal_unit == &nal_units.back() ? 0x80'0000 : 0;
    append_words({0x8060'0000 | marker | sequence_number++, static_cast<std::uint64_t>(ticks), 1}, packet);
    ByteWriter(packet).write_bytes(nal_unit);
  }
  return packets;
}

// Real video through the depacketizer and ingest, with arrival times that the test chooses.
class RtpStreamTest : public VideoFixture {
 protected:
  void start_stream(int frame_count, Bytes declared_parameter_sets = {}) {
    encode_video("video.mp4", encoder_options, frame_count);
    source_frames = read_file_frames("video.mp4", frame_count);
    open_session(std::move(declared_parameter_sets));
  }
  void open_session(Bytes declared_parameter_sets = {}) {
    stream.emplace(SessionDescription{.codec = source_frames.front().frame.codec,
                                      .payload_type = 96,
                                      .ticks_per_second = ticks_per_second,
                                      .parameter_sets = std::move(declared_parameter_sets)},
                   ingest, verification_policy);
  }
  void reconnect() {
    frames = concatenate(frames, stream->take_held_frames());
    ingest.restart_stream();
    open_session();
  }
  // Starts again with the same video, as a new process would.
  void reset_receiver() {
    ingest = Ingest([this](const std::string& message) { warnings.push_back(message); });
    frames.clear();
    warnings.clear();
    open_session();
  }

  void send_frame(std::size_t index, MonotonicTime arrival_time, std::optional<std::int64_t> ticks = std::nullopt) {
    take_frames(arrival_time);
    for (const Bytes& packet :
         packetize_frame(source_frames.at(index).frame, ticks.value_or(static_cast<std::int64_t>(index) * kFrameTicks),
                         sequence_number, sets_marker)) {
      stream->push_packet(arrival_time, packet);
    }
    take_frames(arrival_time);
  }
  void send_packet(MonotonicTime now, const Bytes& packet, const Bytes& stray_bytes) {
    if (stray_bytes.empty()) {
      stream->push_packet(now, packet);
    } else {
      stream->push_input(now, RtspSession::UnverifiedPacket{packet, stray_bytes});
      stream->push_input(now, RtspSession::Loss{stray_bytes});
    }
    take_frames(now);
  }
  void send_report(MonotonicTime now, std::int64_t ticks) {
    const auto time_us = static_cast<std::uint64_t>(now.time_since_epoch().count());
    Bytes report;
    append_words({0x80C8'0006, 1, time_us / 1'000'000, (time_us % 1'000'000 << 32) / 1'000'000,
                  static_cast<std::uint64_t>(ticks), 0, 0},
                 report);
    stream->push_packet(now, report);
  }
  void send_play_reply(MonotonicTime now, std::int64_t ticks, bool is_start = true) {
    stream->push_input(now, RtspSession::StreamClock{static_cast<std::uint32_t>(ticks), 1ms, is_start});
    stream->record_reply(now);
  }
  void take_frames(MonotonicTime now) {
    for (CapturedFrame& frame : stream->take_frames(now)) frames.push_back(std::move(frame));
  }
  void expect_true_dates(std::size_t frame_count, Duration tolerance = 1ms) const {
    ASSERT_EQ(frames.size(), frame_count);
    for (std::size_t index = 0; index < frame_count; ++index) {
      ASSERT_LE(std::chrono::abs(frames[index].capture_time - get_capture_time(index)), tolerance) << index;
    }
  }

  std::string encoder_options = kH264;
  std::int64_t ticks_per_second = kTicksPerSecond;
  bool sets_marker = true;
  std::launch verification_policy = std::launch::deferred;
  Ingest ingest{[this](const std::string& message) { warnings.push_back(message); }};
  std::optional<RtpStream> stream;
  std::uint16_t sequence_number = 0;
  Frames source_frames;
  Frames frames;
};

}  // namespace ridgeline
