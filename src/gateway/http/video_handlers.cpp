#include "gateway/http/handlers.h"
#include "gateway/http/live_queue.h"
#include "gateway/http/local_client.h"
#include "media/ffmpeg/muxer.h"

namespace ridgeline {
namespace {

constexpr Duration kClientCheckInterval = 1s;

void start_subscription(LocalClient& host, LiveQueue& queue, CameraId camera, SubscriptionOptions options) {
  host.start(queue);
  host.use_client([&](ViewerClient& client, MonotonicTime now) { client.subscribe(now, camera, options); });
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

}  // namespace ridgeline
