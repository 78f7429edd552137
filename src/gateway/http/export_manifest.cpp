#include "gateway/http/export_manifest.h"

#include <fmt/chrono.h>

#include <regex>

#include "gateway/http/utc_text.h"

namespace ridgeline {
namespace {

using Json = nlohmann::ordered_json;

constexpr int kManifestVersion = 1;
// A range that ends now lacks about this much, which is still on its way to the archive.
constexpr Duration kMinFinalGap = 500ms;
constexpr std::size_t kMaxNameLength = 64;

std::string_view get_codec_name(Codec codec) {
  constexpr std::array<std::string_view, 3> kNames{"synthetic", "h264", "h265"};
  return kNames.at(static_cast<std::size_t>(codec));
}

std::vector<FootageSpan> list_spans(const ExportManifest& manifest) {
  std::vector<FootageSpan> spans;
  for (const ExportPart& part : manifest.parts) std::ranges::copy(part.spans, std::back_inserter(spans));
  return spans;
}

Json describe_part(const ExportPart& part, bool is_time_lapse) {
  Json result{{"file", part.file_name},
              {"bytes", part.size_bytes},
              {"sha256", part.sha256},
              {"codec", get_codec_name(part.codec)},
              {"split_cause", part.split_cause ? Json(to_string(*part.split_cause)) : Json()},
              {"begin", format_utc(part.spans.front().begin)},
              {"end", format_utc(part.spans.back().end)}};
  if (!is_time_lapse) result["gaps"] = describe_spans(list_gaps(part));
  return result;
}

}  // namespace

std::string_view to_string(SplitCause cause) {
  constexpr std::array<std::string_view, 3> kNames{"format_change", "clock_step", "long_gap"};
  return kNames.at(static_cast<std::size_t>(cause));
}

std::string_view get_extension(Container container) { return container == Container::kMp4 ? "mp4" : "ts"; }

std::string make_export_name(const ExportRequest& request, UtcTime start, std::size_t part_index) {
  static const std::regex separators("[^A-Za-z0-9]+");
  const bool has_name = request.camera_name != to_string(NodeId{Role::kCamera, request.camera});
  const std::string name = fmt::format("camera-{}-{}-{:%Y%m%dT%H%M%SZ}", request.camera,
                                       has_name ? request.camera_name.substr(0, kMaxNameLength) : "",
                                       fmt::gmtime(start.time_since_epoch() / 1s));
  return std::regex_replace(name, separators, "-") + (part_index > 0 ? fmt::format("-part{}", part_index + 1) : "");
}

Duration sum_durations(const std::vector<FootageSpan>& spans) {
  Duration sum{};
  for (const FootageSpan& span : spans) sum += span.end - span.begin;
  return sum;
}

std::vector<FootageSpan> list_gaps(const ExportPart& part) {
  std::vector<FootageSpan> gaps;
  for (std::size_t index = 1; index < part.spans.size(); ++index) {
    gaps.push_back({part.spans[index - 1].end, part.spans[index].begin});
  }
  return gaps;
}

std::vector<FootageSpan> list_gaps(const ExportManifest& manifest) {
  std::vector<FootageSpan> spans = list_spans(manifest);
  std::ranges::sort(spans, {}, &FootageSpan::begin);
  std::vector<FootageSpan> gaps;
  const ExportRequest& request = manifest.request;
  UtcTime position = spans.front().begin - request.begin >= kMinHoleDuration ? request.begin : spans.front().begin;
  for (const FootageSpan& span : spans) {
    // Consecutive parts can be apart by a rounding error.
    if (span.begin - position >= 1ms) gaps.push_back({position, span.begin});
    position = std::max(position, span.end);
  }
  if (request.end - position >= kMinFinalGap) gaps.push_back({position, request.end});
  return gaps;
}

Json describe_spans(const std::vector<FootageSpan>& spans) {
  auto result = Json::array();
  for (const FootageSpan& span : spans) {
    result.push_back({{"begin", format_utc(span.begin)}, {"end", format_utc(span.end)}});
  }
  return result;
}

Json describe_manifest(const ExportManifest& manifest) {
  const ExportRequest& request = manifest.request;
  Json result{{"manifest_version", kManifestVersion}, {"camera", request.camera},
              {"camera_name", request.camera_name},   {"begin", format_utc(request.begin)},
              {"end", format_utc(request.end)},       {"complete", manifest.is_complete}};
  const std::vector<FootageSpan> spans = list_spans(manifest);
  if (request.time_lapse_spacing) {
    for (const FootageSpan& span : spans) result["picture_times"].push_back(format_utc(span.begin));
  } else {
    result.update({{"footage_s", to_seconds(sum_durations(spans))},
                   {"spans", describe_spans(spans)},
                   {"gaps", describe_spans(list_gaps(manifest))}});
  }
  result["estimated_dates"] = describe_spans(manifest.estimated_spans);
  for (const ExportPart& part : manifest.parts) {
    result["parts"].push_back(describe_part(part, request.time_lapse_spacing.has_value()));
  }
  return result;
}

std::string format_manifest(const ExportManifest& manifest) {
  return describe_manifest(manifest).dump(2, ' ', false, Json::error_handler_t::replace) + "\n";
}

}  // namespace ridgeline
