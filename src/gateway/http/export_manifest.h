// What an export holds, in the form that accompanies it as evidence.
#pragma once

#include <nlohmann/json.hpp>

#include "media/ffmpeg/muxer.h"
#include "media/video_source.h"
#include "wire/viewer_messages.h"

namespace ridgeline {

struct ExportRequest {
  CameraId camera = 0;
  std::string camera_name;
  UtcTime begin;
  UtcTime end;
  Container container = Container::kMpegTs;
  // Exports what can be read even if unreachable archive nodes may hold more.
  bool allows_incomplete = false;
  // Exports one picture for each such interval, each for kTimeLapseFrameDuration.
  std::optional<Duration> time_lapse_spacing;
};

enum class SplitCause : std::uint8_t { kFormatChange, kClockStep, kLongGap };

// The snake_case name used in the API.
std::string_view to_string(SplitCause cause);

// One file.
struct ExportPart {
  std::string file_name;
  Codec codec = Codec::kSynthetic;
  // Why the previous part ended. Empty for the first.
  std::optional<SplitCause> split_cause;
  // In order, with a gap between each and the next. In a time-lapse, each is the instant of one picture.
  std::vector<FootageSpan> spans;
  std::uint64_t size_bytes = 0;
  // Hexadecimal. Empty until the file is whole.
  std::string sha256;
};

struct ExportManifest {
  ExportRequest request;
  // False if archive nodes that did not answer may hold more.
  bool is_complete = true;
  std::vector<ExportPart> parts;
  // The blocks whose dates their camera could only estimate.
  std::vector<FootageSpan> estimated_spans;
};

// Without the dot.
std::string_view get_extension(Container container);
// A file name without an extension, of ASCII letters, digits and hyphens. `part_index` counts from 0.
std::string make_export_name(const ExportRequest& request, UtcTime start, std::size_t part_index = 0);

Duration sum_durations(const std::vector<FootageSpan>& spans);
// The intervals between the spans of `part`.
std::vector<FootageSpan> list_gaps(const ExportPart& part);
// The times of the requested range that no part covers, in order.
std::vector<FootageSpan> list_gaps(const ExportManifest& manifest);

// [{"begin": TIME, "end": TIME}, ...]
nlohmann::ordered_json describe_spans(const std::vector<FootageSpan>& spans);
// The Manifest of docs/openapi.yaml. Requires that every part is whole.
nlohmann::ordered_json describe_manifest(const ExportManifest& manifest);
// The same, as the text of a file.
std::string format_manifest(const ExportManifest& manifest);

}  // namespace ridgeline
