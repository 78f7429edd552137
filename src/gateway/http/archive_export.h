#pragma once

#include <nlohmann/json.hpp>

#include "gateway/http/archive_reader.h"
#include "media/ffmpeg/muxer.h"

namespace ridgeline {

class NoFootageError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

inline constexpr int kMaxTimeLapseSpacingSeconds = 24h / 1s;

struct ExportRequest {
  CameraId camera = 0;
  UtcTime begin;
  UtcTime end;
  Container container = Container::kMpegTs;
  // Exports what can be read even if unreachable archive nodes may hold more.
  bool allows_incomplete = false;
  // Exports only keyframes that are at least this far apart, each for kTimeLapseFrameDuration.
  std::optional<Duration> time_lapse_spacing;
};

// Produces a container file from a range of the archive, at the pace of its caller.
class ArchiveExport {
 public:
  // Starts `host`.
  ArchiveExport(ClientHost& host, const ExportRequest& request);

  // Returns the next part of the file, valid until the next call; empty once the file is whole. Throws
  // ArchiveUnavailableError or MediaError, and on the first call NoFootageError.
  Task<ByteView> read_bytes();

  // The footage that has been exported so far, in order. A gap lies between each span and the next. In a time-lapse,
  // each span is one picture.
  [[nodiscard]] const std::vector<FootageSpan>& get_spans() const { return spans_; }
  [[nodiscard]] bool is_complete() const { return reader_.is_complete(); }

 private:
  void write_block(const Block& block);

  ArchiveReader reader_;
  bool is_time_lapse_;
  // Null once the file is whole.
  std::unique_ptr<Muxer> muxer_;
  Bytes output_;
  std::vector<FootageSpan> spans_;
  BlockId next_block_;
};

// [{"begin": TIME, "end": TIME}, ...]
nlohmann::ordered_json describe_spans(const std::vector<FootageSpan>& spans);

// Throws for a range in which `reader` has found nothing.
[[noreturn]] void throw_for_empty_range(const ArchiveReader& reader);

}  // namespace ridgeline
