#include "testbed/history/history_writer.h"

#include <fmt/format.h>
#include <xxhash.h>

#include "media/frame_record.h"
#include "media/synthetic_source.h"
#include "wire/block_header.h"

namespace ridgeline {
namespace {

Duration measure_capture_interval(const VideoFrame& first, const VideoFrame& second) {
  const std::optional<MonotonicTime> first_time = read_true_capture_time(first);
  const std::optional<MonotonicTime> second_time = read_true_capture_time(second);
  return first_time && second_time ? *second_time - *first_time : from_ticks(second.decode_ticks - first.decode_ticks);
}

// One JSON object. Keys and string values must need no escaping.
class Line {
 public:
  Line(std::string_view event, Duration time, StreamKind stream = StreamKind::kMain) {
    fmt::format_to(fmt::appender(text_), R"({{"event":"{}{}","time_us":{})", event,
                   stream == StreamKind::kSubstream ? "_substream" : "", time.count());
  }

  template <typename Value>
  Line& add(std::string_view key, const Value& value) {
    fmt::format_to(fmt::appender(text_), R"(,"{}":{})", key, value);
    return *this;
  }
  Line& add_string(std::string_view key, std::string_view value) { return add(key, fmt::format("\"{}\"", value)); }
  template <typename Value>
  Line& add_array(std::string_view key, const std::vector<Value>& values) {
    return add(key, fmt::format("[{}]", fmt::join(values, ",")));
  }
  Line& add_times(std::string_view key, std::span<const Duration> times) {
    std::vector<Duration::rep> times_us;
    for (const Duration time : times) times_us.push_back(time.count());
    return add_array(key, times_us);
  }
  Line& add_block(CameraId camera, BlockId block) { return add("camera", camera).add("block", block.to_number()); }
  Line& add_block(const Block& block) { return add_block(block.header.camera, block.header.id); }
  Line& add_digest(const Block& block) {
    fmt::format_to(fmt::appender(text_), R"(,"digest":"{:016x}")", XXH3_64bits(block.media.data(), block.media.size()));
    return *this;
  }
  Line& add_capture(const Block& block, Duration capture_time) {
    add("capture_us", capture_time.count()).add("duration_us", block.header.duration.count());
    add("bytes", block.media.size()).add("frames", block.header.frame_count);
    return add("keyframe", block.header.is_keyframe).add_digest(block);
  }
  Line& add_date(const Block& block) {
    if (has_estimated_date(block.header)) add("estimated_date", true);
    return add("capture_utc_us", block.header.capture_utc.time_since_epoch().count());
  }
  Line& add_frames(const Block& block) {
    const std::optional<std::vector<VideoFrame>> frames = parse_frame_records(block.media);
    if (!frames) return *this;
    std::vector<Duration> offsets;
    std::vector<std::uint32_t> digests;
    const std::uint8_t* record_start = block.media.data();
    for (const VideoFrame& frame : *frames) {
      offsets.push_back(measure_capture_interval(frames->front(), frame));
      const std::uint8_t* const record_end = frame.data.data() + frame.data.size();
      digests.push_back(compute_frame_digest({record_start, record_end}));
      record_start = record_end;
    }
    return add_times("frame_offsets_us", offsets).add_array("frame_digests", digests);
  }

  void write_to(HistoryFile& file) {
    text_.push_back('}');
    file.append_line({text_.data(), text_.size()});
  }

 private:
  fmt::memory_buffer text_;
};

}  // namespace

std::uint32_t compute_frame_digest(ByteView frame_record) {
  return static_cast<std::uint32_t>(XXH3_64bits(frame_record.data(), frame_record.size()));
}

MonotonicTime find_true_capture_time(const Block& block) {
  const std::optional<std::vector<VideoFrame>> frames = parse_frame_records(block.media);
  if (!frames || frames->empty()) return block.header.capture_time;
  return read_true_capture_time(frames->front()).value_or(block.header.capture_time);
}

std::string make_recorder_name(NodeId id) { return fmt::format("{}-{}", to_string(id.role), id.index); }

HistoryWriter::HistoryWriter(const std::filesystem::path& output_directory, std::string_view recorder_name,
                             HistoryMode mode)
    : file_(output_directory / "history" / fmt::format("{}.jsonl", recorder_name), mode) {}

void HistoryWriter::write_interval(Duration time, const RunDescription& run) {
  Line("interval", time)
      .add("start_us", run.start.count())
      .add("end_us", run.end.count())
      .add_array("recording_viewers", run.recording_viewers)
      .add_array("slow_viewers", run.slow_viewers)
      .add("version", kHistoryVersion)
      .add("camera_count", run.camera_count)
      .add("simulated", run.is_simulated)
      .add("link_retry_limit", run.link_retry_limit)
      .add("gateway_count", run.gateway_count)
      .add("archive_count", run.archive_count)
      .add("origin_utc_us", run.origin_utc.time_since_epoch().count())
      .write_to(file_);
}

void HistoryWriter::write_reachable(Duration time, CameraId camera, bool is_reachable) {
  Line("reachable", time).add("camera", camera).add("reachable", is_reachable).write_to(file_);
}

void HistoryWriter::write_fault(Duration time, std::string_view action, std::span<const NodeId> nodes, bool is_undo) {
  std::vector<std::string> names;
  for (const NodeId node : nodes) names.push_back(fmt::format("\"{}\"", to_string(node)));
  Line("fault", time).add_string("action", action).add_array("nodes", names).add("undo", is_undo).write_to(file_);
}

void HistoryWriter::write_congested(Duration time, Duration start_time, NodeId node, std::size_t radio,
                                    double busy_ratio, std::span<const CameraId> cameras) {
  Line("congested", time)
      .add("start_us", start_time.count())
      .add_string("node", to_string(node))
      .add("radio", radio)
      .add("busy_ratio", fmt::format("{:.3f}", busy_ratio))
      .add_array("cameras", std::vector(cameras.begin(), cameras.end()))
      .write_to(file_);
}

void HistoryWriter::write_finished(Duration time, Duration drain_end, const RetentionBounds& retention,
                                   Duration clock_error, std::optional<Duration> read_back_start) {
  Line line("finished", time);
  line.add("drain_end_us", drain_end.count());
  if (read_back_start) line.add("read_back_start_us", read_back_start->count());
  if (retention.start) line.add("retention_start_us", retention.start->count());
  if (retention.size_bytes) line.add("retention_bytes", *retention.size_bytes);
  if (clock_error > 0us) line.add("clock_error_us", clock_error.count());
  line.write_to(file_);
}

void HistoryWriter::write_captured(Duration time, const Block& block, Duration capture_time) {
  Line("captured", time, block.header.stream)
      .add_block(block)
      .add_capture(block, capture_time)
      .add_frames(block)
      .write_to(file_);
}

void HistoryWriter::write_captured_without_epoch(Duration time, const Block& block, Duration capture_time) {
  Line("captured_without_epoch", time, block.header.stream)
      .add("camera", block.header.camera)
      .add_capture(block, capture_time)
      .write_to(file_);
}

void HistoryWriter::write_sent(Duration time, CameraId camera, BlockId block, int source_symbol_count, int symbol_count,
                               bool is_shed) {
  Line("sent", time)
      .add_block(camera, block)
      .add("source_symbols", source_symbol_count)
      .add("symbols", symbol_count)
      .add("shed", is_shed)
      .write_to(file_);
}

void HistoryWriter::write_received(Duration time, GatewayId gateway, CameraId camera, BlockId block, int symbol_count) {
  Line("received", time).add("gateway", gateway).add_block(camera, block).add("symbols", symbol_count).write_to(file_);
}

void HistoryWriter::write_decoded(Duration time, GatewayId gateway, CameraId camera, BlockId block) {
  Line("decoded", time).add("gateway", gateway).add_block(camera, block).write_to(file_);
}

void HistoryWriter::write_released(Duration time, GatewayId gateway, CameraId camera, BlockId block) {
  Line("released", time).add("gateway", gateway).add_block(camera, block).write_to(file_);
}

void HistoryWriter::write_saved(Duration time, CameraId camera, BlockId block) {
  Line("saved", time).add_block(camera, block).write_to(file_);
}

void HistoryWriter::write_durable(Duration time, std::uint32_t archive, CameraId camera, BlockId block) {
  Line("durable", time).add("archive", archive).add_block(camera, block).write_to(file_);
}

void HistoryWriter::write_subscribed(Duration time, ViewerId viewer, CameraId camera) {
  Line("subscribed", time).add("viewer", viewer).add("camera", camera).write_to(file_);
}

void HistoryWriter::write_unsubscribed(Duration time, ViewerId viewer, CameraId camera) {
  Line("unsubscribed", time).add("viewer", viewer).add("camera", camera).write_to(file_);
}

void HistoryWriter::write_primed(Duration time, ViewerId viewer, const Block& block) {
  Line("primed", time, block.header.stream).add("viewer", viewer).add_block(block).add_digest(block).write_to(file_);
}

void HistoryWriter::write_delivered(Duration time, ViewerId viewer, const Block& block, Duration age,
                                    std::span<const Duration> frame_times) {
  Line line("delivered", time, block.header.stream);
  line.add("viewer", viewer).add_block(block).add_digest(block).add("age_us", age.count()).add_date(block);
  if (!frame_times.empty()) line.add_times("frame_times_us", frame_times);
  line.write_to(file_);
}

void HistoryWriter::write_recovered(Duration time, ViewerId viewer, const Block& block) {
  Line("recovered", time, block.header.stream).add("viewer", viewer).add_block(block).add_digest(block).write_to(file_);
}

void HistoryWriter::write_early_frames(ViewerId viewer, const EarlyFrameRun& run) {
  Line("early_frames", run.times.back(), run.stream)
      .add("viewer", viewer)
      .add_block(run.camera, run.block)
      .add("age_us", run.last_age.count())
      .add("first_frame", run.first_index)
      .add_times("frame_times_us", run.times)
      .add_array("frame_digests", run.digests)
      .write_to(file_);
}

void HistoryWriter::write_missing(Duration time, ViewerId viewer, CameraId camera, BlockId first_block,
                                  std::optional<BlockId> last_block, GapCause cause, StreamKind stream,
                                  std::optional<GatewayId> gateway) {
  Line line("missing", time, stream);
  if (gateway) line.add("gateway", *gateway);
  line.add("viewer", viewer)
      .add("camera", camera)
      .add("first_block", first_block.to_number())
      .add("last_block", last_block ? std::to_string(last_block->to_number()) : "null")
      .add_string("cause", to_string(cause))
      .write_to(file_);
}

void HistoryWriter::write_read_back(Duration time, const Block& block) {
  Line("read_back", time).add_block(block).add_digest(block).add_date(block).write_to(file_);
}

}  // namespace ridgeline
