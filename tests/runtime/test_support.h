#pragma once

#include <gmock/gmock.h>

#include <boost/asio/io_context.hpp>
#include <functional>

#include "core/node.h"
#include "runtime/process_clock.h"
#include "runtime/socket_address.h"
#include "support/wait.h"

namespace ridgeline {

inline const SocketAddress kAnyLoopbackPort = *SocketAddress::parse("127.0.0.1:0");

inline Bytes make_pattern(std::size_t size_bytes, std::size_t seed) {
  Bytes bytes(size_bytes);
  for (std::size_t index = 0; index < size_bytes; ++index) bytes[index] = (index * 31 + index / 251 + seed) & 0xFF;
  return bytes;
}

inline auto throws_config_error(const std::string& text) {
  return testing::ThrowsMessage<ConfigError>(testing::HasSubstr(text));
}

struct RecordingNode : Node {
  void handle_frame(MonotonicTime now, MonotonicTime arrival_time, ByteView frame) override {
    frames.emplace_back(frame.begin(), frame.end());
    frame_times.push_back(now);
    arrival_times.push_back(arrival_time);
  }
  void handle_connected(MonotonicTime /*now*/, NodeId peer) override { events.push_back("+" + to_string(peer)); }
  void handle_disconnected(MonotonicTime /*now*/, NodeId peer) override { events.push_back("-" + to_string(peer)); }
  void handle_message(MonotonicTime /*now*/, NodeId /*peer*/, const Message& message) override {
    messages.push_back(message);
  }
  MonotonicTime poll(MonotonicTime now) override {
    last_poll_time = now;
    return now < deadline ? deadline : kNever;
  }

  std::vector<Bytes> frames;
  std::vector<MonotonicTime> frame_times;
  std::vector<MonotonicTime> arrival_times;
  std::vector<std::string> events;
  std::vector<Message> messages;
  MonotonicTime deadline;
  MonotonicTime last_poll_time;
};

template <typename Source>
double get_metric(const Source& source, std::string_view expected_name) {
  double result = -1;
  source.visit_metrics([&](std::string_view name, double value) {
    if (name == expected_name) result = value;
  });
  return result;
}

}  // namespace ridgeline
