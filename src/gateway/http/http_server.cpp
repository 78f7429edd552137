#include "gateway/http/http_server.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "gateway/http/connection_session.h"
#include "gateway/http/incident_job.h"
#include "gateway/http/load_monitor.h"
#include "gateway/http/patrol_handlers.h"
#include "gateway/http/persistent_state.h"
#include "gateway/http/reserve_log.h"
#include "gateway/http/webhook_sender.h"
#include "runtime/terminal_text.h"

namespace ridgeline {
namespace {

using Tcp = asio::ip::tcp;

// Connections beyond the limits get one answer, up to this many at a time. Any further ones are closed at once.
constexpr std::size_t kMaxOverflowCount = 4096;

Tcp::acceptor make_acceptor(const asio::any_io_executor& executor, const HttpConfig& config) {
  try {
    return {executor, {asio::ip::make_address(config.bind_address), config.port}};
  } catch (const boost::system::system_error& error) {
    throw ConfigError(fmt::format("cannot listen on bind_address {} port {}: {}", config.bind_address, config.port,
                                  error.code().message()));
  }
}

FleetReading read_fleet(Gateway& gateway, MonotonicTime now) {
  return {gateway.get_health(now), gateway.get_cameras(now), gateway.get_relays(now)};
}

class Server final : public HttpServer {
 public:
  Server(EventLoop& loop, WiredNetwork& backbone, const HttpConfig& config, const std::filesystem::path& terrain_path)
      : backbone_(backbone), state_(loop, config, terrain_path), threads_(config.io_thread_count) {
    acceptor_ = make_acceptor(threads_.requests.list_executors().front(), config);
    const Tcp::endpoint endpoint = acceptor_->local_endpoint();
    const std::string host = endpoint.address().to_string();
    url_ = fmt::format("{}://{}:{}", state_.uses_tls() ? "https" : "http",
                       endpoint.address().is_v6() ? "[" + host + "]" : host, endpoint.port());
  }

  ~Server() override {
    for (IoThreads* threads : list_threads()) threads->stop_threads();
  }

  void start(Gateway& gateway) override {
    state_.gateway = &gateway;
    const auto send_to_peer = std::bind_front(&Gateway::send_to_peer, &gateway);
    const auto save_records = [this] {
      asio::co_spawn(acceptor_->get_executor(), state_.save_records(), asio::detached);
    };
    state_.records.start(send_to_peer, gateway.get_health(state_.get_now()).peers.size(), save_records);
    state_.table.start(send_to_peer, save_records);
    gateway.set_peer_extension(state_.table);
    restore_gateway_state(state_.records, gateway, state_.get_now());
    asio::co_spawn(acceptor_->get_executor(), store_gateway_state(state_), asio::detached);
    asio::co_spawn(acceptor_->get_executor(), accept_connections(), asio::detached);
    asio::co_spawn(acceptor_->get_executor(), monitor_load(state_, threads_.video.list_executors()), asio::detached);
    asio::co_spawn(acceptor_->get_executor(), monitor_fleet(), asio::detached);
    asio::co_spawn(acceptor_->get_executor(), retry_writes(), asio::detached);
    asio::co_spawn(acceptor_->get_executor(), state_.follow_gateway(), asio::detached);
    for (const auto run_task : {keep_incidents, hold_incident_footage, send_webhooks, update_patrol_orders})
      asio::co_spawn(state_.incident_worker.choose_executor(), run_task(state_), asio::detached);
    for (IoThreads* threads : list_threads()) threads->start_threads();
  }

  void reload(HttpDirectory directory) override { state_.reload(std::move(directory)); }
  [[nodiscard]] std::string get_url() const override { return url_; }

  void connect(NodeId peer) override { backbone_.connect(peer); }
  void disconnect(NodeId peer) override {
    if (peer.role != Role::kViewer) return backbone_.disconnect(peer);
    state_.viewer_peers.disconnect(peer);
  }
  void send(NodeId peer, Message message) override {
    if (peer.role != Role::kViewer) return backbone_.send(peer, std::move(message));
    state_.viewer_peers.send(peer, std::move(message));
  }
  [[nodiscard]] std::size_t get_backlog_bytes(NodeId peer) const override {
    return peer.role == Role::kViewer ? state_.viewer_peers.get_backlog_bytes(peer) : backbone_.get_backlog_bytes(peer);
  }

 private:
  std::array<IoThreads*, 6> list_threads() {
    return {&threads_.requests, &threads_.video,         &threads_.exports,
            &state_.workers,    &state_.picture_workers, &state_.incident_worker};
  }

  // Repeats the writes that a full or failing disk has refused.
  Task<> retry_writes() {
    asio::steady_timer timer(acceptor_->get_executor());
    while (true) {
      co_await wait_for_timer(timer, 1s);
      state_.audit_log.retry_pending_lines();
      if (state_.records.has_unsaved_changes()) co_await state_.save_records();
    }
  }

  Task<> monitor_fleet() {
    asio::steady_timer timer(acceptor_->get_executor());
    while (true) {
      co_await wait_for_timer(timer, FleetMonitor::kReadingInterval);
      const FleetReading reading = co_await state_.call_gateway(read_fleet);
      for (const auto& change : state_.fleet_monitor.add_reading(state_.get_now(), *state_.get_directory(), reading)) {
        spdlog::log(change.is_up ? spdlog::level::info : spdlog::level::warn, "{}",
                    replace_control_characters(change.description));
      }
      co_await record_reserve_periods(state_, reading);
    }
  }

  Task<> accept_connections() {
    asio::steady_timer timer(acceptor_->get_executor());
    while (true) {
      Tcp::socket socket(threads_.requests.choose_executor());
      Tcp::endpoint client;
      boost::system::error_code error;
      co_await acceptor_->async_accept(socket, client, asio::redirect_error(asio::use_awaitable, error));
      if (!error) {
        start_connection(std::move(socket), client.address());
        continue;
      }
      spdlog::warn("cannot accept an HTTP connection: {}", error.message());
      co_await wait_for_timer(timer, 1s);
    }
  }

  void start_connection(Tcp::socket socket, const asio::ip::address& address) try {
    ConnectionSlots slots{.address_slot = address_slots_.try_acquire(address)};
    if (slots.address_slot) slots.slot = state_.connection_slots.try_acquire();
    slots.is_overflow = !slots.slot;
    if (slots.is_overflow) slots.slot = overflow_slots_.try_acquire();
    if (slots.slot) return start_connection_session(state_, threads_, std::move(socket), std::move(slots));
    ++state_.counters.refused_connection_count;
  } catch (const boost::system::system_error&) {
    // The client has already left.
  }

  WiredNetwork& backbone_;
  ServerState state_;
  AddressSlots address_slots_{state_.config.limits.max_connections_per_address};
  SlotPool overflow_slots_{kMaxOverflowCount, "connections beyond the limit"};
  std::string url_;
  ServerThreads threads_;
  std::optional<Tcp::acceptor> acceptor_;
};

}  // namespace

void validate_http_config(const HttpConfig& config) {
  if (config.io_thread_count == 0) throw ConfigError("io_thread_count must be at least 1");
  if (!config.console_directory.empty() && !std::filesystem::is_directory(config.console_directory)) {
    throw ConfigError(fmt::format("console_directory {} is not a directory", config.console_directory.string()));
  }
  // make_acceptor() reports an invalid address.
  boost::system::error_code error;
  const auto address = asio::ip::make_address(config.bind_address, error);
  if (!error && !address.is_loopback() && config.tls_certificate_file.empty()) {
    throw ConfigError(fmt::format(
        "bind_address {} is not a loopback address, so tls_certificate_file and tls_private_key_file are required",
        config.bind_address));
  }
}

std::unique_ptr<HttpServer> make_http_server(EventLoop& loop, WiredNetwork& backbone, const HttpConfig& config,
                                             const std::filesystem::path& terrain_path) {
  validate_http_config(config);
  return std::make_unique<Server>(loop, backbone, config, terrain_path);
}

}  // namespace ridgeline
