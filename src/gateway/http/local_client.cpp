#include "gateway/http/local_client.h"

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>

namespace ridgeline {
namespace {

// The client's only gateway. The index is private to the pair.
constexpr NodeId kLocalGateway{Role::kGateway, 0};
constexpr Duration kRedialDelay = 100ms;

}  // namespace

struct LocalClient::Driver final : WiredNetwork {
  Driver(ServerState& server_state, asio::any_io_executor client_executor)
      : server(server_state), executor(std::move(client_executor)) {}

  void connect(NodeId /*peer*/) override { is_dialing = true; }
  void disconnect(NodeId /*peer*/) override { is_dialing = is_connected = false; }
  void send(NodeId /*peer*/, Message message) override {
    if (is_connected) link->post_to_gateway(std::move(message));
  }
  [[nodiscard]] std::size_t get_backlog_bytes(NodeId /*peer*/) const override { return 0; }

  // A message without a header is not from the gateway, and only ends the wait in run_client().
  void wake_up() {
    if (link) link->get_mailbox().get_sender().push(Message{});
  }

  // Returns false if the gateway has closed the connection.
  bool deliver_item(const std::optional<Message>& item) {
    if (!client || !is_connected) return true;
    if (!item) {
      is_connected = false;
      client->handle_disconnected(server.get_now(), kLocalGateway);
    } else if (!item->header.empty()) {
      link->mark_sent(*item);
      client->handle_message(server.get_now(), kLocalGateway, *item);
    }
    return item.has_value();
  }

  static Task<> run_client(std::shared_ptr<Driver> driver) {
    asio::steady_timer redial_timer(driver->executor);
    while (driver->client) {
      if (driver->is_dialing && !driver->is_connected) {
        driver->link.emplace(driver->server.viewer_peers, driver->executor);
        driver->is_connected = true;
        driver->client->handle_connected(driver->server.get_now(), kLocalGateway);
      }
      const MonotonicTime now = driver->server.get_now();
      const Duration timeout = std::min<Duration>(driver->client->poll(now) - now, 1s);
      if (driver->is_connected) {
        const auto item = co_await driver->link->get_mailbox().pop(timeout);
        if (item && !driver->deliver_item(*item)) co_await wait_for_timer(redial_timer, kRedialDelay);
      } else if (!driver->is_dialing) {
        co_await wait_for_timer(redial_timer, std::min(timeout, kRedialDelay));
      }
    }
  }

  ServerState& server;
  asio::any_io_executor executor;
  Observer observer;
  std::optional<ViewerLink> link;
  // Empty once the owner is gone.
  std::optional<ViewerClient> client;
  bool is_dialing = false;
  bool is_connected = false;
};

LocalClient::LocalClient(ServerState& server, const asio::any_io_executor& executor)
    : driver_(std::make_shared<Driver>(server, executor)) {}

// NOLINTNEXTLINE(bugprone-exception-escape): posting fails only when memory is exhausted.
LocalClient::~LocalClient() {
  driver_->client.reset();
  driver_->wake_up();
}

void LocalClient::start(ViewerClient::Listener& listener) {
  const NodeContext context{.id = {Role::kViewer, 0},
                            .boot_id = draw_boot_id(),
                            .boot_time = driver_->server.get_now(),
                            .network = driver_.get(),
                            .observer = &driver_->observer};
  driver_->client.emplace(context, ViewerClientConfig{.gateways = {kLocalGateway.index}}, listener);
  asio::co_spawn(driver_->executor, Driver::run_client(driver_), asio::detached);
}

void LocalClient::use_client(const Action& action) {
  action(*driver_->client, driver_->server.get_now());
  driver_->wake_up();
}

asio::any_io_executor LocalClient::get_executor() { return driver_->executor; }

}  // namespace ridgeline
