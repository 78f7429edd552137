#include <fmt/format.h>

#include "client/playout.h"
#include "gateway/http/handlers.h"
#include "gateway/http/live_muxing.h"
#include "gateway/http/live_writer.h"
#include "gateway/http/local_client.h"
#include "gateway/http/request_parameters.h"

namespace ridgeline {
namespace {

constexpr Duration kClientCheckInterval = 1s;

class AwaitablePlayout final : public Playout {
 public:
  AwaitablePlayout(StreamChoice choice, const asio::any_io_executor& executor) : Playout(choice), timer_(executor) {}

  // Returns true after `timeout`, or false when the next frame or block arrives.
  Task<bool> wait_for_input(Duration timeout) { return wait_for_timer(timer_, timeout); }

 private:
  void handle_input() override { timer_.cancel(); }

  asio::steady_timer timer_;
};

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
  SubscriptionOptions options = Playout::make_options(choice);
  options.is_recording = get_boolean_parameter(connection.get_request(), "recording");
  const CameraSnapshot camera = co_await read_camera(exchange);
  if (!options.has_main_stream && !camera.has_substream && !camera.stall_cause) {
    throw HttpError(http::status::not_found, "no_substream", fmt::format("camera {} has no substream", camera.camera));
  }
  AwaitablePlayout playout(choice, connection.get_executor());
  LocalClient host(exchange.server, connection.get_executor());
  host.start(playout);
  host.use_client([&](ViewerClient& client, MonotonicTime now) { client.subscribe(now, exchange.camera, options); });
  const std::unique_ptr<Muxer> muxer = make_muxer(Container::kMpegTs);
  Bytes output;
  // A recorder shows nothing live, and a reset would end its recording.
  LiveWriter writer(
      connection, [&] { return exchange.server.get_now(); }, options.is_recording);
  audit_repeated_request(exchange, "watch", {{"camera", exchange.camera}});
  connection.limit_retransmissions();
  co_await connection.begin_stream(kMpegTsType);
  bool needs_substream = false;
  while (true) {
    const auto piece = playout.take_piece(exchange.server.get_now(), writer.get_margin());
    if (playout.needs_substream() != needs_substream) {
      needs_substream = !needs_substream;
      host.use_client([&](ViewerClient& client, MonotonicTime time) {
        client.set_substream_request(time, exchange.camera, needs_substream);
      });
    }
    if (piece) {
      output.clear();
      mux_live_piece(*muxer, *piece, output);
      co_await writer.write_video(output, piece->capture_time);
    } else {
      connection.check_client();
      const MonotonicTime now = exchange.server.get_now();
      const MonotonicTime deadline = std::min({playout.get_release_time(), writer.poll(), now + kClientCheckInterval});
      co_await playout.wait_for_input(deadline - now);
    }
  }
}

}  // namespace ridgeline
