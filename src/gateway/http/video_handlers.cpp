#include <fmt/chrono.h>

#include <charconv>

#include "gateway/http/archive_export.h"
#include "gateway/http/handlers.h"
#include "gateway/http/live_queue.h"
#include "gateway/http/local_client.h"
#include "gateway/http/utc_text.h"
#include "media/ffmpeg/snapshot.h"

namespace ridgeline {
namespace {

constexpr std::string_view kMpegTsType = "video/mp2t";
constexpr Duration kClientCheckInterval = 1s;
constexpr Duration kSnapshotTimeout = 3s;
// A gateway primes with two keyframes if the later one has only just arrived.
constexpr Duration kNewerKeyframeTimeout = 20ms;
constexpr int kDefaultSnapshotMaxAgeSeconds = 30;
constexpr int kMaxSnapshotWidth = 8192;

UtcTime get_utc_parameter(const ParsedRequest& request, const std::string& name) {
  const std::optional<UtcTime> time = parse_utc(request.find_parameter(name).value_or(""));
  if (!time) throw make_bad_request(fmt::format("{} must be {}", name, kUtcSyntax));
  return *time;
}

FootageSpan get_range_parameters(const ParsedRequest& request) {
  const FootageSpan range{get_utc_parameter(request, "begin"), get_utc_parameter(request, "end")};
  if (range.end <= range.begin) throw make_bad_request("end must be after begin");
  return range;
}

int get_integer_parameter(const ParsedRequest& request, const std::string& name, int default_value, int min, int max) {
  const std::optional<std::string> text = request.find_parameter(name);
  if (!text) return default_value;
  int value = 0;
  const auto [end, error] = std::from_chars(text->data(), text->data() + text->size(), value);
  if (error != std::errc{} || end != text->data() + text->size() || value < min || value > max) {
    throw make_bad_request(fmt::format("{} must be an integer in [{}, {}], got {}", name, min, max, *text));
  }
  return value;
}

bool get_boolean_parameter(const ParsedRequest& request, const std::string& name) {
  const std::string text = request.find_parameter(name).value_or("false");
  if (text != "true" && text != "false") {
    throw make_bad_request(fmt::format("{} must be true or false, got {}", name, text));
  }
  return text == "true";
}

void start_subscription(LocalClient& host, LiveQueue& queue, CameraId camera, SubscriptionOptions options) {
  host.start(queue);
  host.use_client([&](ViewerClient& client, MonotonicTime now) { client.subscribe(now, camera, options); });
}

Task<Block> read_latest_keyframe(Exchange& exchange) {
  const int max_age_s =
      get_integer_parameter(exchange.connection.get_request(), "max_age_s", kDefaultSnapshotMaxAgeSeconds, 1, 24h / 1s);
  co_await read_camera(exchange);
  LiveQueue queue(exchange.connection.get_executor(), max_age_s * 1s);
  LocalClient host(exchange.server, exchange.connection.get_executor());
  start_subscription(host, queue, exchange.camera, {.is_keyframes_only = true, .is_recording = true});
  std::optional<LiveQueue::Entry> newest;
  MonotonicTime now = exchange.server.get_now();
  for (MonotonicTime deadline = now + kSnapshotTimeout; now < deadline; now = exchange.server.get_now()) {
    if (auto entry = queue.try_pop(now)) {
      newest = std::move(entry);
      deadline = std::min(deadline, now + kNewerKeyframeTimeout);
    } else {
      co_await queue.wait_for_block(deadline - now);
    }
  }
  if (!newest) {
    throw HttpError(http::status::service_unavailable, "no_picture",
                    fmt::format("camera {} has sent no keyframe in the last {} s", exchange.camera, max_age_s));
  }
  exchange.connection.set_header("Ridgeline-Age-Ms", std::to_string((now - newest->capture_time) / 1ms));
  co_return newest->block;
}

Task<Block> read_archived_keyframe(Exchange& exchange) {
  const UtcTime time = get_utc_parameter(exchange.connection.get_request(), "at");
  LocalClient host(exchange.server, exchange.connection.get_executor());
  // Any verified picture of that moment will do.
  ArchiveReader reader(host, exchange.camera, /*allows_incomplete=*/true);
  reader.select_range(time, time + 1s);
  const std::optional<Block> block = co_await reader.read_block();
  if (!block) throw_for_empty_range(reader);
  co_return *block;
}

Task<> stream_export(Exchange& exchange, Container container) {
  HttpConnection& connection = exchange.connection;
  const FootageSpan range = get_range_parameters(connection.get_request());
  ExportRequest request{exchange.camera, range.begin, range.end, container,
                        get_boolean_parameter(connection.get_request(), "allow_incomplete")};
  const int spacing_s =
      get_integer_parameter(connection.get_request(), "time_lapse_s", 0, 1, kMaxTimeLapseSpacingSeconds);
  if (spacing_s > 0) request.time_lapse_spacing = spacing_s * 1s;
  const SlotPool::Slot slot = acquire_slot(exchange.server.export_slots);
  LocalClient host(exchange.server, connection.get_executor());
  ArchiveExport archive_export(host, request);
  // The status waits for the first bytes, so that an error up to then is an ordinary response.
  ByteView bytes = co_await archive_export.read_bytes();

  const UtcTime start = archive_export.get_spans().front().begin;
  const bool is_mp4 = container == Container::kMp4;
  connection.set_header("Ridgeline-Capture-Time", format_utc(start));
  connection.set_header("Content-Disposition",
                        fmt::format(R"(attachment; filename="camera-{}-{:%Y%m%dT%H%M%SZ}.{}")", exchange.camera,
                                    fmt::gmtime(start.time_since_epoch() / 1s), is_mp4 ? "mp4" : "ts"));
  co_await connection.begin_stream(is_mp4 ? "video/mp4" : kMpegTsType);
  while (!bytes.empty()) {
    co_await connection.write_chunk(bytes);
    bytes = co_await archive_export.read_bytes();
  }
  co_await connection.end_stream();
}

}  // namespace

Task<> handle_live_ts(Exchange& exchange) {
  HttpConnection& connection = exchange.connection;
  co_await read_camera(exchange);
  LiveQueue queue(connection.get_executor(), kLiveDeadline);
  LocalClient host(exchange.server, connection.get_executor());
  start_subscription(host, queue, exchange.camera, {});
  const std::unique_ptr<Muxer> muxer = make_muxer(Container::kMpegTs);
  Bytes output;
  co_await connection.begin_stream(kMpegTsType);
  while (true) {
    if (const auto entry = queue.try_pop(exchange.server.get_now())) {
      output.clear();
      muxer->write_block(entry->block, output);
      co_await connection.write_chunk(output);
      // Blocks then wait in `queue`, where they expire, and not in the kernel.
      co_await connection.wait_until_drained();
    } else {
      connection.check_client();
      co_await queue.wait_for_block(kClientCheckInterval);
    }
  }
}

Task<> handle_snapshot(Exchange& exchange) {
  const ParsedRequest& request = exchange.connection.get_request();
  const int max_width = get_integer_parameter(request, "width", 0, 16, kMaxSnapshotWidth);
  const SlotPool::Slot slot = acquire_slot(exchange.server.snapshot_slots);
  const auto read_keyframe = request.find_parameter("at") ? read_archived_keyframe : read_latest_keyframe;
  const Block block = co_await read_keyframe(exchange);
  const auto encode = [block, max_width] { return make_jpeg_snapshot(block, max_width); };
  const Bytes jpeg = co_await call_on(exchange.server.workers.get_executor(), encode);
  exchange.connection.set_header("Ridgeline-Capture-Time", format_utc(block.header.capture_utc));
  const std::string_view body(reinterpret_cast<const char*>(jpeg.data()), jpeg.size());
  co_await exchange.connection.send_response(http::status::ok, "image/jpeg", body);
}

Task<> handle_timeline(Exchange& exchange) {
  const FootageSpan range = get_range_parameters(exchange.connection.get_request());
  LocalClient host(exchange.server, exchange.connection.get_executor());
  ArchiveReader reader(host, exchange.camera, /*allows_incomplete=*/true);
  const TimelineReply reply = co_await reader.read_timeline(range.begin, range.end);
  const Json body{{"complete", reply.outcome == ArchiveOutcome::kComplete},
                  {"spans", describe_spans(reply.spans)},
                  {"unavailable", describe_spans(reply.unavailable_spans)}};
  co_await exchange.connection.send_json(body);
}

Task<> handle_export_ts(Exchange& exchange) { return stream_export(exchange, Container::kMpegTs); }

Task<> handle_export_mp4(Exchange& exchange) { return stream_export(exchange, Container::kMp4); }

}  // namespace ridgeline
