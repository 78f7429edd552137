#include "media/ffmpeg/file_source.h"

#include <fmt/format.h>

#include <filesystem>

#include "media/ffmpeg/demuxer.h"
#include "media/ffmpeg/display_order.h"
#include "media/ffmpeg/ingest.h"

namespace ridgeline {
namespace {

constexpr int kSurveyPacketCount = 120;
constexpr Duration kReopenInterval = 1s;

Demuxer open_file(const std::string& path) {
  std::error_code error;
  // Fails for directories and pipes too. Reading a pipe would block.
  const std::uintmax_t size_bytes = std::filesystem::file_size(path, error);
  if (error) throw MediaError(error.message());
  if (size_bytes == 0) throw MediaError("the file is empty");
  // The whitelist keeps a playlist file from opening network connections.
  return Demuxer("file:" + path, {{"protocol_whitelist", "file"}});
}

struct FileSurvey {
  bool has_timestamps = true;
  std::size_t reorder_depth = 0;
};

FileSurvey survey_file(const std::string& path) {
  FileSurvey survey;
  Demuxer demuxer = open_file(path);
  for (int index = 0; index < kSurveyPacketCount; ++index) {
    const std::optional<SourcePacket> packet = demuxer.read_packet();
    if (!packet) break;
    survey.has_timestamps &= packet->timing.presentation_ticks.has_value();
    survey.reorder_depth = std::max(survey.reorder_depth, packet->timing.reorder_depth);
  }
  return survey;
}

class FileSource final : public VideoSource {
 public:
  // Throws MediaError.
  FileSource(std::string path, WarningHandler on_warning)
      : path_(std::move(path)),
        on_warning_(std::move(on_warning)),
        survey_(survey_file(path_)),
        ingest_(on_warning_, survey_.reorder_depth),
        next_frame_(open_and_read_first_frame()) {}

  std::optional<CapturedFrame> read_frame(MonotonicTime now) override {
    if (now < get_next_read_time(now)) return std::nullopt;
    if (!next_frame_) load_next_frame(now);
    if (!next_frame_) return std::nullopt;
    if (!origin_) origin_ = now - from_ticks(next_frame_->frame.decode_ticks);
    if (!first_origin_) first_origin_ = origin_;

    const MonotonicTime capture_time = get_next_read_time(now);
    CapturedFrame captured = *std::exchange(next_frame_, std::nullopt);
    captured.capture_time = capture_time;
    const std::int64_t outage_ticks = to_ticks(*origin_ - *first_origin_);
    captured.frame.decode_ticks += outage_ticks;
    captured.frame.presentation_ticks += outage_ticks;
    load_next_frame(now);
    if (!next_frame_ || next_frame_->follows_damage) return captured;
    const Duration step = get_next_read_time(now) - capture_time;
    if (step - captured.duration < kMinHoleDuration) captured.duration = step;
    return captured;
  }

  [[nodiscard]] MonotonicTime get_next_read_time(MonotonicTime now) const override {
    if (!next_frame_) return reopen_time_;
    return origin_ ? *origin_ + from_ticks(next_frame_->frame.decode_ticks) : now;
  }

 private:
  // Reopening loops every container alike, including those that cannot seek.
  CapturedFrame open_and_read_first_frame() {
    demuxer_.emplace(open_file(path_));
    display_order_ = {};
    ingest_.restart_stream();
    std::optional<CapturedFrame> frame = read_next_frame();
    if (!frame) throw MediaError("the video has no decodable keyframe; encode it with a closed GOP");
    if (demuxer_->has_other_tracks()) ingest_.report_ignored_tracks();
    return *frame;
  }

  // A file that can no longer be read is a silent camera: there is no next frame until a later attempt succeeds.
  void load_next_frame(MonotonicTime now) {
    try {
      if (demuxer_) next_frame_ = read_next_frame();
      if (!next_frame_) next_frame_ = open_and_read_first_frame();
      is_failing_ = false;
    } catch (const MediaError& error) {
      if (!std::exchange(is_failing_, true)) on_warning_(fmt::format("{}; retrying", error.what()));
      demuxer_.reset();
      ingest_.drop_until_keyframe();
      origin_.reset();
      reopen_time_ = now + kReopenInterval;
    }
  }

  // Empty at the end of the file.
  std::optional<CapturedFrame> read_next_frame() {
    while (const std::optional<SourcePacket> packet = read_packet()) {
      if (auto frame = ingest_.process_packet(*packet)) return frame;
    }
    return std::nullopt;
  }

  std::optional<SourcePacket> read_packet() {
    if (survey_.has_timestamps) return demuxer_->read_packet();
    while (true) {
      if (auto packet = display_order_.pop_packet()) return packet;
      std::optional<SourcePacket> packet = demuxer_->read_packet();
      if (!packet) break;
      display_order_.push_packet(std::move(*packet));
    }
    display_order_.flush();
    return display_order_.pop_packet();
  }

  std::string path_;
  WarningHandler on_warning_;
  FileSurvey survey_;
  Ingest ingest_;
  std::optional<Demuxer> demuxer_;
  DisplayOrderQueue display_order_;
  std::optional<CapturedFrame> next_frame_;
  // The capture time of ingest's tick 0. It moves by the time for which the file could not be read.
  std::optional<MonotonicTime> origin_;
  std::optional<MonotonicTime> first_origin_;
  MonotonicTime reopen_time_;
  bool is_failing_ = false;
};

}  // namespace

std::unique_ptr<VideoSource> open_file_source(const std::string& path, WarningHandler on_warning) {
  const std::string prefix = fmt::format("video file \"{}\": ", path);
  try {
    return std::make_unique<FileSource>(
        path, [prefix, handler = std::move(on_warning)](const std::string& message) { handler(prefix + message); });
  } catch (const MediaError& error) {
    throw ConfigError(prefix + error.what());
  }
}

}  // namespace ridgeline
