#include "viewer_crowd.h"

#include <fmt/format.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/read_until.hpp>
#include <boost/asio/write.hpp>

#include "core/byte_io.h"

namespace ridgeline {
namespace {

using Tcp = asio::ip::tcp;

// As one binary frame with a mask of zeros.
void send_message(Tcp::socket& socket, const ViewerMessage& content) {
  const Message message = encode_viewer_message(content);
  Bytes frame{0x82, static_cast<std::uint8_t>(0x80 | (4 + message.header.size())), 0, 0, 0, 0};
  ByteWriter writer(frame);
  writer.write(static_cast<std::uint32_t>(message.header.size()));
  writer.write_bytes(message.header);
  asio::write(socket, asio::buffer(frame));
}

// Counts the message bodies in a stream of WebSocket frames.
class FrameScanner {
 public:
  // Consumes `buffer`, except for an incomplete frame header.
  void scan_bytes(std::string& buffer) {
    while (true) {
      const std::size_t skipped_bytes = std::min(buffer.size(), unread_bytes);
      buffer.erase(0, skipped_bytes);
      skip_bytes(skipped_bytes);
      if (unread_bytes > 0 || buffer.size() < 2) return;
      const auto get_byte = [&](std::size_t index) {
        return static_cast<std::size_t>(static_cast<std::uint8_t>(buffer[index]));
      };
      const std::size_t length_bytes = get_byte(1) == 127 ? 8 : get_byte(1) == 126 ? 2 : 0;
      if (buffer.size() < 2 + length_bytes + 4) return;
      std::size_t payload_bytes = length_bytes == 0 ? get_byte(1) : 0;
      for (std::size_t index = 0; index < length_bytes; ++index)
        payload_bytes = payload_bytes << 8 | get_byte(2 + index);
      body_bytes_ = payload_bytes - 4 - (get_byte(2 + length_bytes) | get_byte(3 + length_bytes) << 8);
      unread_bytes = 2 + length_bytes + payload_bytes;
      is_heartbeat_due = is_heartbeat_due || body_bytes_ == 0;
    }
  }

  void skip_bytes(std::size_t size_bytes) {
    unread_bytes -= size_bytes;
    if (unread_bytes == 0) received_bytes += std::exchange(body_bytes_, 0);
  }

  // Of the current frame.
  std::size_t unread_bytes = 0;
  std::uint64_t received_bytes = 0;
  bool is_heartbeat_due = true;

 private:
  std::size_t body_bytes_ = 0;
};

}  // namespace

ViewerCrowd::ViewerCrowd(const Workload& workload, const Endpoints& endpoints)
    : workload_(workload),
      port_(static_cast<std::uint16_t>(std::stoi(parse_gateway_url(endpoints.gateway_urls.front()).port))),
      token_(endpoints.token) {
  threads_.start_threads();
}

void ViewerCrowd::add_viewers(int count, Clock::time_point subscription_time) {
  for (int index = 0; index < count; ++index) {
    const auto first_camera = static_cast<CameraId>(viewers_.size() * 7);
    asio::co_spawn(threads_.choose_executor(),
                   run_viewer(viewers_.emplace_back(Viewer{first_camera, subscription_time})), asio::detached);
  }
}

std::string ViewerCrowd::summarize_viewers(std::size_t first_index) {
  threads_.stop_threads();
  const std::vector viewers(viewers_.begin() + static_cast<std::ptrdiff_t>(first_index), viewers_.end());
  Clock::duration max_delay{};
  for (const Viewer& viewer : viewers) {
    max_delay = std::max(max_delay, viewer.answer_delay.value_or(Clock::now() - viewer.subscription_time));
  }
  return fmt::format("{} of {} watch, {} were admitted and then closed, slowest picture or refusal {:.2f} s",
                     std::ranges::count_if(viewers, &Viewer::is_watching), viewers.size(),
                     std::ranges::count_if(viewers, &Viewer::was_cut_off),
                     std::chrono::duration<double>(max_delay).count());
}

Task<> ViewerCrowd::run_viewer(Viewer& viewer) {
  asio::steady_timer timer(co_await asio::this_coro::executor);
  while (true) {
    try {
      co_await watch_video(viewer);
    } catch (const boost::system::system_error&) {
      viewer.was_cut_off = std::exchange(viewer.is_watching, false) || viewer.was_cut_off;
    }
    const Clock::time_point now = Clock::now();
    if (!viewer.answer_delay && now >= viewer.subscription_time) viewer.answer_delay = now - viewer.subscription_time;
    co_await wait_for_timer(
        timer, now < viewer.subscription_time ? viewer.subscription_time : now + 2s + viewer.first_camera % 60 * 100ms);
  }
}

Task<> ViewerCrowd::watch_video(Viewer& viewer) {
  Tcp::socket socket(co_await asio::this_coro::executor);
  const Tcp::endpoint gateway(asio::ip::address_v4::loopback(), port_);
  co_await socket.async_connect(gateway, asio::use_awaitable);
  socket.set_option(Tcp::no_delay(true));
  asio::write(socket,
              asio::buffer(fmt::format(
                  "GET /api/v1/stream?token={} HTTP/1.1\r\nHost: bench\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
                  "Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n",
                  token_)));
  std::string buffer;
  const std::size_t header_bytes =
      co_await asio::async_read_until(socket, asio::dynamic_buffer(buffer), "\r\n\r\n", asio::use_awaitable);
  if (!buffer.starts_with("HTTP/1.1 101")) co_return;
  buffer.erase(0, header_bytes);

  // Never written, because of MSG_TRUNC.
  static std::array<char, std::size_t{4} << 20> discarded;
  FrameScanner scanner;
  std::uint64_t acked_bytes = 0;
  for (bool is_subscribed = false;;) {
    scanner.scan_bytes(buffer);
    const Clock::time_point now = Clock::now();
    if (std::exchange(scanner.is_heartbeat_due, false) || scanner.received_bytes - acked_bytes >= kAckIntervalBytes) {
      received_bytes_ += scanner.received_bytes - std::exchange(acked_bytes, scanner.received_bytes);
      send_message(socket,
                   ClientHeartbeat{MonotonicTime{std::chrono::floor<Duration>(now.time_since_epoch())}, acked_bytes});
    }
    if (now >= viewer.subscription_time && !std::exchange(is_subscribed, true)) {
      for (CameraId tile = 0; tile < workload_.tile_count; ++tile) {
        send_message(socket, SubscribeStreams{.camera = (viewer.first_camera + tile) % workload_.camera_count,
                                              .options = {.has_early_frames = workload_.has_early_frames}});
      }
    }
    viewer.is_watching = scanner.received_bytes > 0;
    if (viewer.is_watching && !viewer.answer_delay) viewer.answer_delay = now - viewer.subscription_time;
    if (scanner.unread_bytes > 0) {
      scanner.skip_bytes(
          co_await socket.async_receive(asio::buffer(discarded, scanner.unread_bytes), MSG_TRUNC, asio::use_awaitable));
    } else {
      std::array<char, 256> prefix;
      buffer.append(prefix.data(), co_await socket.async_read_some(asio::buffer(prefix), asio::use_awaitable));
    }
  }
}

}  // namespace ridgeline
