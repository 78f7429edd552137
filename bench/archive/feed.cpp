#include <fmt/format.h>

#include <boost/asio/signal_set.hpp>

#include "archive/archive_client.h"
#include "archive/benchmarks.h"
#include "core/random.h"
#include "runtime/tcp/tcp_network.h"

namespace ridgeline::archive {
namespace {

constexpr std::uint32_t kGatewayCount = 2;
constexpr Duration kReportInterval = 250ms;

// One of the valley's gateways, with every second camera.
class Feed final : private ArchiveClient::Listener {
 public:
  explicit Feed(const FeedOptions& options) : options_(options), network_(loop_, make_network_config()) {
    Bytes noise(kBlockBytes * get_block_duration() / kBlockDuration);
    if (!options.is_for_disk_model) std::ranges::generate(noise, Random(1));
    media_ = SharedBytes(std::move(noise));
    client_ =
        make_archive_client({.id = get_id(), .boot_time = clock_.get_now(), .network = &network_},
                            {.archive_count = static_cast<std::uint32_t>(options.archive_addresses.size())}, *this);
    loop_.start(*client_);
    wait_for_burst();
  }

  [[noreturn]] void run_forever() {
    const MonotonicTime start = clock_.get_now();
    const std::uint32_t gateway_count = options_.is_for_disk_model ? 1 : kGatewayCount;
    const std::uint32_t camera_count = kCameraCount / gateway_count;
    std::uint32_t index = 0;
    for (MonotonicTime report_time = start;; io_context_.run_one_for(1ms)) {
      const auto get_due_time = [&] { return start + get_block_duration() * index / camera_count; };
      for (; get_due_time() <= clock_.get_now(); ++index) {
        store_block(index % camera_count * gateway_count + options_.gateway % gateway_count, index / camera_count,
                    get_due_time());
      }
      if (clock_.get_now() < report_time) continue;
      report_time += kReportInterval;
      print_report();
    }
  }

 private:
  [[nodiscard]] NodeId get_id() const { return {Role::kGateway, options_.gateway}; }
  [[nodiscard]] Duration get_block_duration() const { return options_.block_ms * 1ms; }

  [[nodiscard]] TcpNetworkConfig make_network_config() const {
    TcpNetworkConfig config{.id = get_id()};
    for (const std::string& text : options_.archive_addresses) {
      const std::optional<SocketAddress> address = SocketAddress::parse(text);
      if (!address) throw ConfigError("--archive must be an IP address and a port, got " + text);
      config.peers.emplace(NodeId{Role::kArchive, static_cast<std::uint32_t>(config.peers.size())}, *address);
    }
    return config;
  }

  void store_block(CameraId camera, std::uint32_t sequence, MonotonicTime due_time) {
    const BlockHeader header{.camera = camera,
                             .id = {epoch_, sequence},
                             .capture_utc = kStartUtc + (epoch_ - 1) * 1s + sequence * get_block_duration(),
                             .duration = get_block_duration()};
    due_times_[get_key(header)] = due_time;
    ++offered_count_;
    client_->store_block(clock_.get_now(), {header, media_});
    loop_.request_poll();
  }

  // Backfills a further camera.
  void wait_for_burst() {
    signals_.async_wait([this](boost::system::error_code /*error*/, int /*signal_number*/) {
      for (std::size_t count = options_.burst_mb * 1'000'000 / media_.size(); count > 0; --count) {
        store_block(kCameraCount + options_.gateway, burst_sequence_++, clock_.get_now());
      }
      wait_for_burst();
    });
  }

  void print_report() {
    double dropped_count = 0;
    client_->visit_metrics([&](std::string_view name, double value) {
      dropped_count += name == "archive_blocks_dropped_total" ? value : 0;
    });
    fmt::print(R"({{"offered_count": {}, "unsaved_count": {}, "dropped_count": {}, "latencies_ms": [{:.1f}]}})"
               "\n",
               offered_count_, due_times_.size(), dropped_count, fmt::join(latencies_ms_, ", "));
    std::fflush(stdout);
    latencies_ms_.clear();
  }

  void handle_saved(MonotonicTime now, CameraId camera, BlockId block, int /*copy_count*/) override {
    latencies_ms_.push_back(to_milliseconds(now - due_times_.extract({camera, block.to_number()}).mapped()));
  }
  void handle_stored_epoch(MonotonicTime /*now*/, CameraId /*camera*/, std::uint32_t /*epoch*/) override {}

  FeedOptions options_;
  std::uint32_t epoch_ = options_.is_for_disk_model ? static_cast<std::uint32_t>(read_steady_clock() / 1s) : 1;
  ProcessClock clock_;
  boost::asio::io_context io_context_;
  boost::asio::signal_set signals_{io_context_, SIGUSR1};
  EventLoop loop_{io_context_, clock_};
  TcpNetwork network_;
  std::unique_ptr<ArchiveClient> client_;
  SharedBytes media_;
  // Of the unsaved blocks.
  std::map<BlockKey, MonotonicTime> due_times_;
  std::vector<double> latencies_ms_;
  std::uint64_t offered_count_ = 0;
  std::uint32_t burst_sequence_ = 0;
};

}  // namespace

void run_feed(const FeedOptions& options) { Feed(options).run_forever(); }

}  // namespace ridgeline::archive
