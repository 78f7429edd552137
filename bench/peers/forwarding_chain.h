#pragma once

#include <functional>
#include <map>
#include <memory>

#include "testbed/model/radio_emulator.h"

namespace ridgeline {

// Plain datagram forwarding between camera 0 and the gateway of a chain scenario, over the test bed's radio emulator.
// Relays take no processing time. All times are test bed times, and must not decrease.
class ForwardingChain {
 public:
  enum Direction : std::uint8_t { kToGateway, kToCamera };
  using Receiver = std::function<void(Direction direction, ByteView datagram)>;

  // A node sends a frame again, to the same neighbor, up to `retry_limit` times until it is acked. With 0, there are no
  // acks and no link headers. Throws ConfigError unless the layout is a chain.
  ForwardingChain(const Scenario& scenario, int retry_limit, Receiver receiver);
  ForwardingChain(const ForwardingChain&) = delete;
  ForwardingChain& operator=(const ForwardingChain&) = delete;
  ~ForwardingChain();

  void send(Duration time, Direction direction, ByteView datagram);
  // Applies the hop delays only. It lets a handshake succeed at any loss.
  void send_without_loss(Duration time, Direction direction, ByteView datagram);
  void advance(Duration time);

  [[nodiscard]] std::uint64_t count_airtime_bytes() const;

 private:
  struct Station;

  void forward(Duration time, Station& station, Direction direction, ByteView datagram);
  void transmit(Duration time, Station& station, Direction direction, ByteView frame);
  void transmit_until_acked(Duration time, Station& station, Direction direction, std::uint32_t sequence, Bytes frame,
                            int retry_count);
  void handle_frame(Duration time, Station& station, Direction direction, ByteView frame);

  int retry_limit_;
  std::array<Duration, 2> hop_delay_;
  Receiver receiver_;
  // From the camera to the gateway.
  std::vector<std::unique_ptr<Station>> stations_;
  std::multimap<Duration, std::function<void(Duration time)>> events_;
};

}  // namespace ridgeline
