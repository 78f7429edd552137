// Stands on every side of another transport's sender and receiver, in real time and on loopback:
//
//   video -> sender -> emulated chain -> receiver -> video
//
// It prints its measurements as JSON. compare.py starts it and the two programs.
#include <CLI/CLI.hpp>
#include <boost/asio/ip/udp.hpp>
#include <iostream>
#include <thread>

#include "peers/forwarding_chain.h"
#include "peers/video_probe.h"
#include "runtime/process_clock.h"
#include "runtime/program.h"

namespace ridgeline {
namespace {

using boost::asio::ip::udp;

constexpr Duration kPollInterval = 1ms;
constexpr int kSocketBufferBytes = 4 << 20;

struct Options {
  std::string scenario_path;
  std::vector<std::string> overrides;
  int retry_limit = 0;
  std::uint16_t input_port = 0;
  std::uint16_t chain_port = 0;
  std::uint16_t receiver_port = 0;
  std::uint16_t output_port = 0;
};

udp::endpoint make_endpoint(std::uint16_t port) { return {boost::asio::ip::address_v4::loopback(), port}; }

// Sends to `remote_port`, or without one to the source of the last datagram.
class LoopbackSocket {
 public:
  LoopbackSocket(boost::asio::io_context& io_context, std::uint16_t local_port, std::uint16_t remote_port)
      : socket_(io_context, make_endpoint(local_port)), remote_(make_endpoint(remote_port)) {
    socket_.non_blocking(true);
    socket_.set_option(udp::socket::receive_buffer_size(kSocketBufferBytes));
  }

  void send(ByteView datagram) { socket_.send_to(boost::asio::buffer(datagram.data(), datagram.size()), remote_); }

  // The result is valid until the next call.
  std::optional<ByteView> receive() {
    boost::system::error_code error;
    const std::size_t size_bytes = socket_.receive_from(boost::asio::buffer(buffer_), remote_, 0, error);
    if (error == boost::asio::error::would_block) return std::nullopt;
    if (error) throw boost::system::system_error(error);
    return ByteView(buffer_).first(size_bytes);
  }

 private:
  udp::socket socket_;
  udp::endpoint remote_;
  Bytes buffer_ = Bytes(1 << 16);
};

nlohmann::json measure_peer(const Options& options) {
  const Scenario scenario = load_scenario(options.scenario_path, options.overrides);
  boost::asio::io_context io_context;
  LoopbackSocket input(io_context, 0, options.input_port);
  LoopbackSocket output(io_context, options.output_port, 0);
  LoopbackSocket camera_end(io_context, options.chain_port, 0);
  LoopbackSocket gateway_end(io_context, 0, options.receiver_port);
  ForwardingChain chain(scenario, options.retry_limit, [&](ForwardingChain::Direction direction, ByteView datagram) {
    (direction == ForwardingChain::kToGateway ? gateway_end : camera_end).send(datagram);
  });
  VideoProbe probe(scenario);

  const Duration start_time = read_steady_clock();
  std::uint64_t warmup_airtime_bytes = 0;
  std::uint64_t airtime_bytes = 0;
  Duration previous_time{};
  Duration max_stall{};
  for (Duration time{}; time < scenario.get_drain_end(); time = read_steady_clock() - start_time) {
    max_stall = std::max(max_stall, time - std::exchange(previous_time, time) - kPollInterval);
    // The first half of the warm-up is for the handshake, and the second lets the peers adapt to the loss.
    const auto send = time < scenario.warmup / 2 ? &ForwardingChain::send_without_loss : &ForwardingChain::send;
    while (const auto datagram = camera_end.receive()) (chain.*send)(time, ForwardingChain::kToGateway, *datagram);
    while (const auto datagram = gateway_end.receive()) (chain.*send)(time, ForwardingChain::kToCamera, *datagram);
    while (const auto datagram = output.receive()) probe.handle_datagram(time, *datagram);
    while (const auto datagram = probe.take_datagram(time)) {
      // Video that arrives during the handshake would reach the chain in one burst.
      if (time >= scenario.warmup / 3) input.send(*datagram);
    }
    chain.advance(time);
    if (time < scenario.warmup) warmup_airtime_bytes = chain.count_airtime_bytes();
    if (time < scenario.get_interval_end()) airtime_bytes = chain.count_airtime_bytes() - warmup_airtime_bytes;
    std::this_thread::sleep_for(kPollInterval);
  }
  nlohmann::json report = probe.make_report();
  report["airtime_bytes"] = airtime_bytes;
  report["max_stall_ms"] = to_seconds(max_stall) * 1000;
  return report;
}

}  // namespace
}  // namespace ridgeline

int main(int argument_count, char** arguments) {
  return ridgeline::run_program("peer_chain", [&] {
    ridgeline::Options options;
    CLI::App app("Measure another transport's sender and receiver over a scenario's emulated chain");
    app.add_option("SCENARIO", options.scenario_path, "A scenario with layout = \"chain\"")->required();
    app.add_option("--set", options.overrides, "Replaces one key of the scenario; repeatable");
    app.add_option("--retry-limit", options.retry_limit, "Link retries per frame and hop")->check(CLI::Range(0, 1000));
    app.add_option("--input-port", options.input_port, "The sender reads video here")->required();
    app.add_option("--chain-port", options.chain_port, "The sender connects to this")->required();
    app.add_option("--receiver-port", options.receiver_port, "The receiver listens here")->required();
    app.add_option("--output-port", options.output_port, "The receiver writes video to this")->required();
    CLI11_PARSE(app, argument_count, arguments);
    std::cout << ridgeline::measure_peer(options) << '\n';
    return 0;
  });
}
