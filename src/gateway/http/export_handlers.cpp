#include <fmt/format.h>

#include "gateway/http/archive_export.h"
#include "gateway/http/handlers.h"
#include "gateway/http/local_client.h"
#include "gateway/http/request_parameters.h"
#include "gateway/http/reserve_log.h"
#include "gateway/http/utc_text.h"
#include "gateway/http/zip_writer.h"

namespace ridgeline {
namespace {

// A shorter export is read twice, so that the response's header can describe it. This takes about 0.2 s.
constexpr std::uint64_t kMaxSurveyBytes = std::uint64_t{32} << 20;
// A time-lapse seeks for each picture, so its survey ends once these few show that it is too long.
constexpr std::int64_t kSamplePictureCount = 3;
// Keeps the header within the 8 KiB that proxies accept.
constexpr std::size_t kMaxHeaderGapCount = 50;

ExportRequest parse_export_request(const Exchange& exchange, Container container) {
  const ParsedRequest& query = exchange.connection.get_request();
  const FootageSpan range = get_range_parameters(query);
  const int spacing_s = get_integer_parameter(query, "time_lapse_s", 0, 1, kMaxTimeLapseSpacingSeconds);
  return {.camera = exchange.camera,
          .camera_name = exchange.directory->get_camera_name(exchange.camera),
          .begin = range.begin,
          .end = range.end,
          .container = container,
          .allows_incomplete = get_boolean_parameter(query, "allow_incomplete"),
          .time_lapse_spacing = spacing_s > 0 ? std::optional<Duration>(spacing_s * 1s) : std::nullopt};
}

Container get_format_parameter(const Exchange& exchange) {
  const std::string format = exchange.connection.get_request().find_parameter("format").value_or("mp4");
  if (format != "mp4" && format != "ts") throw make_bad_request("format must be mp4 or ts, got " + format);
  return format == "mp4" ? Container::kMp4 : Container::kMpegTs;
}

std::string make_export_target(const ExportRequest& request, std::string_view extension) {
  return fmt::format(
      "/api/v1/cameras/{}/export.{}?begin={}&end={}{}{}", request.camera, extension, format_utc(request.begin),
      format_utc(request.end), request.allows_incomplete ? "&allow_incomplete=true" : "",
      request.time_lapse_spacing ? fmt::format("&time_lapse_s={}", *request.time_lapse_spacing / 1s) : "");
}

Json describe_export(CameraId camera, FootageSpan range) {
  return {{"camera", camera}, {"begin", format_utc(range.begin)}, {"end", format_utc(range.end)}};
}

// A token can keep every slot by reading slowly, so a user needs either one of those or one of the users' own.
std::array<SlotPool::Slot, 2> acquire_export_slots(Exchange& exchange) {
  ServerState& server = exchange.server;
  SlotPool::Slot user_slot = exchange.principal->is_session() ? server.user_export_slots.try_acquire() : nullptr;
  SlotPool::Slot slot = user_slot ? server.export_slots.try_acquire() : acquire_slot(server.export_slots);
  return {std::move(user_slot), std::move(slot)};
}

// Ends an export at its next read of the archive if the client has left. Once the response has begun, writes show that.
class ExportHost final : public ClientHost {
 public:
  explicit ExportHost(Exchange& exchange)
      : exchange_(exchange), client_(exchange.server, exchange.connection.get_executor()) {}

  void start(ViewerClient::Listener& listener) override { client_.start(listener); }
  void use_client(const Action& action) override {
    if (!exchange_.connection.has_begun_response() &&
        exchange_.server.get_now() - exchange_.start_time >= kHalfCloseGracePeriod)
      exchange_.connection.check_client();
    client_.use_client(action);
  }
  asio::any_io_executor get_executor() override { return client_.get_executor(); }

 private:
  // A client that closes its sending side after the request looks like one that has left, but gets a quick export.
  static constexpr Duration kHalfCloseGracePeriod = 1s;

  Exchange& exchange_;
  LocalClient client_;
};

// An export through this process's gateway.
struct LocalExport {
  LocalExport(Exchange& exchange, const ExportRequest& request) : host(exchange), source(host, request) {}

  ExportHost host;
  ArchiveExport source;
};

// Produces the export and discards it. Returns false if it exceeds `max_size_bytes`.
Task<bool> discard_export(ArchiveExport& source, std::uint64_t max_size_bytes) {
  std::uint64_t size_bytes = 0;
  bool is_estimated = max_size_bytes > kMaxSurveyBytes;
  while (co_await source.begin_part()) {
    for (ByteView bytes = co_await source.read_bytes(); !bytes.empty(); bytes = co_await source.read_bytes()) {
      size_bytes += bytes.size();
      if (size_bytes > max_size_bytes) co_return false;
      if (source.get_picture_count() < kSamplePictureCount || std::exchange(is_estimated, true)) continue;
      const std::uint64_t estimated_bytes = co_await source.estimate_size();
      if (estimated_bytes > max_size_bytes) co_return false;
    }
  }
  co_return true;
}

// The first pass over a short export.
struct Survey {
  ExportManifest manifest;
  std::vector<BlockId> block_ids;
};

// Empty if the export exceeds kMaxSurveyBytes.
Task<std::optional<Survey>> survey_export(Exchange& exchange, const ExportRequest& request) {
  LocalExport local(exchange, request);
  local.source.record_block_ids();
  const bool is_short = co_await discard_export(local.source, kMaxSurveyBytes);
  if (!is_short) co_return std::nullopt;
  co_return Survey{local.source.get_manifest(), local.source.get_block_ids()};
}

// Throws unless the last part of `sent` is what the headers from `survey` announced.
void check_against_survey(const ExportManifest& sent, const ExportManifest& survey) {
  const std::size_t index = sent.parts.size() - 1;
  if (index >= survey.parts.size()) return;
  // The headers of a time-lapse do not describe its pictures.
  const bool is_announced = sent.request.time_lapse_spacing ? sent.is_complete || !survey.is_complete
                                                            : sent.parts[index].sha256 == survey.parts[index].sha256;
  if (!is_announced) throw ArchiveUnavailableError("the archive no longer has the footage that the headers announced");
}

void set_survey_headers(HttpConnection& connection, const ExportManifest& manifest, const ExportPart& part) {
  connection.set_header("Ridgeline-Part-Count", std::to_string(manifest.parts.size()));
  connection.set_header("Ridgeline-Complete", manifest.is_complete ? "true" : "false");
  connection.set_header("Ridgeline-Dates-Estimated", manifest.estimated_spans.empty() ? "false" : "true");
  if (manifest.request.time_lapse_spacing) return;
  const std::vector<FootageSpan> gaps = manifest.parts.size() == 1 ? list_gaps(manifest) : list_gaps(part);
  std::vector<std::string> intervals;
  for (const FootageSpan& gap : std::span(gaps).first(std::min(gaps.size(), kMaxHeaderGapCount))) {
    intervals.push_back(format_utc(gap.begin) + "/" + format_utc(gap.end));
  }
  connection.set_header("Ridgeline-Footage-S", fmt::format("{:.3f}", to_seconds(sum_durations(part.spans))));
  connection.set_header("Ridgeline-Gap-Count", std::to_string(gaps.size()));
  if (!gaps.empty()) connection.set_header("Ridgeline-Gaps", fmt::format("{}", fmt::join(intervals, ", ")));
}

Task<> begin_download(Exchange& exchange, const ExportManifest& manifest, const std::string& file_name,
                      std::string_view content_type) {
  const ExportRequest& request = manifest.request;
  audit_request(exchange, "export", describe_export(request.camera, {request.begin, request.end}));
  exchange.connection.set_header("Ridgeline-Capture-Time", format_utc(manifest.parts.back().spans.front().begin));
  // Without a survey, `manifest` covers only the blocks read so far, so "false" would be unfounded.
  if (!manifest.estimated_spans.empty()) exchange.connection.set_header("Ridgeline-Dates-Estimated", "true");
  exchange.connection.set_header("Content-Disposition", fmt::format(R"(attachment; filename="{}")", file_name));
  return exchange.connection.begin_stream(content_type);
}

Task<> audit_exported_part(Exchange& exchange, const ExportPart& part) {
  co_await exchange.connection.wait_until_acknowledged();
  audit_request(exchange, "export_file",
                {{"camera", exchange.camera}, {"file", part.file_name}, {"sha256", part.sha256}});
}

Task<> stream_export(Exchange& exchange, Container container) {
  HttpConnection& connection = exchange.connection;
  const ExportRequest request = parse_export_request(exchange, container);
  const bool has_part_parameter = connection.get_request().find_parameter("part").has_value();
  const std::size_t part_number = get_integer_parameter(connection.get_request(), "part", 1, 1, 1'000'000);
  const auto slots = acquire_export_slots(exchange);
  std::optional<Survey> survey = co_await survey_export(exchange, request);

  LocalExport local(exchange, request);
  if (survey) local.source.restrict_to_blocks(std::move(survey->block_ids));
  const std::vector<ExportPart>& parts = local.source.get_manifest().parts;
  while (parts.size() < part_number) {
    if (!co_await local.source.begin_part()) {
      throw NoFootageError(fmt::format("part is {}, but the export has {} parts", part_number, parts.size()));
    }
  }
  // The status waits for the first bytes, so that an error up to then is an ordinary response.
  ByteView bytes = co_await local.source.read_bytes();

  const std::string_view extension = get_extension(container);
  std::string links =
      fmt::format(R"(<{}&format={}>; rel="describedby")", make_export_target(request, "json"), extension);
  std::string file_name = parts.back().file_name;
  const std::size_t part_count = survey ? survey->manifest.parts.size() : 0;
  if (part_number <= part_count)
    set_survey_headers(connection, survey->manifest, survey->manifest.parts[part_number - 1]);
  if (part_number < part_count) {
    links += fmt::format(R"(, <{}&part={}>; rel="next")", make_export_target(request, extension), part_number + 1);
    if (part_number == 1) file_name.insert(file_name.rfind('.'), fmt::format("-part1of{}", part_count));
  }
  connection.set_header("Link", links);
  co_await begin_download(exchange, local.source.get_manifest(), file_name,
                          container == Container::kMp4 ? "video/mp4" : kMpegTsType);
  for (; !bytes.empty(); bytes = co_await local.source.read_bytes()) co_await connection.write_chunk(bytes);
  if (survey) check_against_survey(local.source.get_manifest(), survey->manifest);
  co_await audit_exported_part(exchange, parts.back());
  // The client must not take one part for the whole range.
  if (!has_part_parameter && part_count < 2 && co_await local.source.begin_part()) {
    throw MediaError(
        fmt::format("the export needs another file, because of a {}", to_string(*parts.back().split_cause)));
  }
  co_await connection.end_stream();
}

}  // namespace

Task<> handle_export_ts(Exchange& exchange) { return stream_export(exchange, Container::kMpegTs); }

Task<> handle_export_mp4(Exchange& exchange) { return stream_export(exchange, Container::kMp4); }

Task<> handle_export_manifest(Exchange& exchange) {
  const ExportRequest request = parse_export_request(exchange, get_format_parameter(exchange));
  const auto slots = acquire_export_slots(exchange);
  LocalExport local(exchange, request);
  co_await discard_export(local.source, std::numeric_limits<std::uint64_t>::max());
  const Json body = describe_manifest(local.source.get_manifest());
  co_await exchange.connection.send_json(body);
}

Task<> handle_export_zip(Exchange& exchange) {
  HttpConnection& connection = exchange.connection;
  const ExportRequest request = parse_export_request(exchange, get_format_parameter(exchange));
  const auto slots = acquire_export_slots(exchange);
  LocalExport local(exchange, request);
  const ExportManifest& manifest = local.source.get_manifest();
  ZipWriter zip;
  while (co_await local.source.begin_part()) {
    ByteView bytes = co_await local.source.read_bytes();
    const ExportPart& part = manifest.parts.back();
    const UtcTime start = part.spans.front().begin;
    if (!connection.has_begun_response()) {
      co_await begin_download(exchange, manifest, make_export_name(request, start) + ".zip", "application/zip");
    }
    zip.begin_file(part.file_name, start);
    for (; !bytes.empty(); bytes = co_await local.source.read_bytes()) {
      zip.append_bytes(bytes);
      const Bytes output = zip.take_output();
      co_await connection.write_chunk(output);
    }
    co_await audit_exported_part(exchange, part);
  }
  const std::string text = format_manifest(manifest);
  zip.begin_file("manifest.json", exchange.server.get_utc());
  zip.append_bytes({reinterpret_cast<const std::uint8_t*>(text.data()), text.size()});
  zip.finish();
  const Bytes output = zip.take_output();
  co_await connection.write_chunk(output);
  co_await connection.end_stream();
}

Task<> handle_report_export(Exchange& exchange) {
  const Json body = parse_json_body(exchange.connection.get_request());
  Json details = describe_export(exchange.camera, get_range_fields(body));
  details["reported_by_client"] = true;
  audit_request(exchange, "export", details);
  const Json reply = Json::object();
  co_await exchange.connection.send_json(reply);
}

Task<> handle_timeline(Exchange& exchange) {
  const FootageSpan range = get_range_parameters(exchange.connection.get_request());
  LocalClient host(exchange.server, exchange.connection.get_executor());
  ArchiveReader reader(host, exchange.camera, /*allows_incomplete=*/true);
  const ArchiveReader::Timeline timeline = co_await reader.read_timeline(range.begin, range.end);
  const auto& [reply, dates] = timeline;
  const bool is_complete = reply.outcome == ArchiveOutcome::kComplete;
  const Json body{{"complete", is_complete},
                  {"spans", describe_spans(reply.spans)},
                  {"unavailable", describe_spans(reply.unavailable_spans)},
                  {"partial", is_complete ? describe_spans(reply.unavailable_spans) : Json::array()},
                  {"reserve", describe_spans(list_reserve_gaps(exchange.server, exchange.camera, range, reply.spans))},
                  {"estimated_dates", describe_spans(dates.estimated_spans)},
                  {"unchecked_dates", describe_spans(dates.unchecked_spans)}};
  co_await exchange.connection.send_json(body);
}

}  // namespace ridgeline
