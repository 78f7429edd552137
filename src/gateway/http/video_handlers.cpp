#include <fmt/format.h>

#include "client/playout.h"
#include "gateway/http/handlers.h"
#include "gateway/http/local_client.h"
#include "gateway/http/request_parameters.h"
#include "media/ffmpeg/muxer.h"

namespace ridgeline {
namespace {

constexpr Duration kClientCheckInterval = 1s;

class AwaitablePlayout final : public Playout {
 public:
  explicit AwaitablePlayout(const asio::any_io_executor& executor) : timer_(executor) {}

  // Returns true after `timeout`, or false when the next frame or block arrives.
  Task<bool> wait_for_input(Duration timeout) { return wait_for_timer(timer_, timeout); }

 private:
  void handle_input() override { timer_.cancel(); }

  asio::steady_timer timer_;
};

SubscriptionOptions get_subscription_options(const ParsedRequest& request) {
  const std::string name = request.find_parameter("stream").value_or("main");
  const auto choice = kStreamChoices.find(name);
  if (choice == kStreamChoices.end())
    throw make_bad_request(fmt::format("stream must be main, substream or best, got {}", name));
  SubscriptionOptions options = Playout::make_options(choice->second);
  options.is_recording = get_boolean_parameter(request, "recording");
  return options;
}

}  // namespace

Task<> handle_live_ts(Exchange& exchange) {
  HttpConnection& connection = exchange.connection;
  const SubscriptionOptions options = get_subscription_options(connection.get_request());
  const CameraSnapshot camera = co_await read_camera(exchange);
  if (!options.has_main_stream && !camera.has_substream && !camera.stall_cause) {
    throw HttpError(http::status::not_found, "no_substream", fmt::format("camera {} has no substream", camera.camera));
  }
  AwaitablePlayout playout(connection.get_executor());
  LocalClient host(exchange.server, connection.get_executor());
  host.start(playout);
  host.use_client([&](ViewerClient& client, MonotonicTime now) { client.subscribe(now, exchange.camera, options); });
  const std::unique_ptr<Muxer> muxer = make_muxer(Container::kMpegTs);
  Bytes output;
  co_await connection.begin_stream(kMpegTsType);
  while (true) {
    if (const auto piece = playout.take_piece(exchange.server.get_now())) {
      output.clear();
      muxer->write_block(piece->frames, output);
      co_await connection.write_chunk(output);
      // Frames then wait in `playout`, where they expire, and not in the kernel.
      co_await connection.wait_until_drained();
    } else {
      connection.check_client();
      co_await playout.wait_for_input(kClientCheckInterval);
    }
  }
}

}  // namespace ridgeline
