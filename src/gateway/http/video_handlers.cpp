#include <fmt/format.h>

#include "gateway/http/handlers.h"
#include "gateway/http/live_feed.h"
#include "gateway/http/live_writer.h"
#include "gateway/http/request_parameters.h"
#include "media/ffmpeg/transport_stream_editor.h"

namespace ridgeline {
namespace {

constexpr Duration kClientCheckInterval = 1s;

StreamChoice get_stream_choice(const ParsedRequest& request) {
  const std::string name = request.find_parameter("stream").value_or("main");
  const auto choice = kStreamChoices.find(name);
  if (choice == kStreamChoices.end())
    throw make_bad_request(fmt::format("stream must be main, substream or best, got {}", name));
  return choice->second;
}

}  // namespace

Task<> handle_live_ts(Exchange& exchange) {
  HttpConnection& connection = exchange.connection;
  const StreamChoice choice = get_stream_choice(connection.get_request());
  const bool is_recording = get_boolean_parameter(connection.get_request(), "recording");
  const CameraSnapshot camera = co_await read_camera(exchange);
  if (choice == StreamChoice::kSubstream && !camera.has_substream && !camera.stall_cause) {
    throw HttpError(http::status::not_found, "no_substream", fmt::format("camera {} has no substream", camera.camera));
  }
  const auto feed = LiveFeed::open_feed(exchange.server, connection.get_executor(), camera, choice, is_recording);
  LiveFeed::Reader reader(feed);
  // A recorder shows nothing live, and a reset would end its recording.
  LiveWriter writer(
      connection, [&] { return exchange.server.get_now(); }, is_recording);
  audit_repeated_request(exchange, "watch", {{"camera", exchange.camera}});
  connection.limit_retransmissions();
  connection.set_header("Ridgeline-Age-Unverified", camera.is_age_unverified ? "true" : "false");
  co_await connection.begin_stream(kMpegTsType);
  const std::string verified_name = fmt::format("camera {}", camera.camera);
  const std::string unverified_name = verified_name + ", age unverified";
  TransportStreamEditor editor;
  Bytes output;
  bool has_tables = false;
  MonotonicTime check_time = exchange.server.get_now() + kClientCheckInterval;
  while (true) {
    if (exchange.server.get_now() >= check_time) {
      connection.check_client();
      co_await feed->update_age_mark();
      check_time = exchange.server.get_now() + kClientCheckInterval;
    }
    const MonotonicTime now = exchange.server.get_now();
    const LiveFeed::Chunk* chunk = reader.take_chunk(now, writer.get_margin());
    if (chunk == nullptr) {
      co_await reader.wait_for_chunk(now, std::min(writer.poll(), check_time));
      continue;
    }
    editor.set_service_name(feed->is_age_unverified() ? unverified_name : verified_name);
    output.clear();
    if (!has_tables && get_leading_tables(chunk->bytes).size() < feed->get_tables().size())
      editor.append_packets(feed->get_tables(), output);
    editor.append_packets(chunk->bytes, output);
    has_tables |= !output.empty();
    co_await writer.write_video(output, chunk->capture_time);
  }
}

}  // namespace ridgeline
