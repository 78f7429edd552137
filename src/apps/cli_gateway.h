// What the subcommands that talk to a gateway share.
#pragma once

#include <nlohmann/json.hpp>
#include <set>

#include "apps/cli.h"
#include "client/websocket/endpoints.h"
#include "gateway/http/client_host.h"
#include "runtime/event_loop.h"

namespace ridgeline {

// The token is never an argument, because every user of the host can read those.
class GatewayOptions {
 public:
  void add_options(CLI::App& app);
  // Throws ConfigError if there is no gateway or no token.
  [[nodiscard]] Endpoints resolve_endpoints() const;

 private:
  std::string endpoints_file_;
  std::vector<std::string> gateway_urls_;
  std::string token_file_;
  std::string certificate_authority_file_;
};

// A client of all of `endpoints`' gateways.
class RemoteClient final : public ClientHost {
 public:
  // Throws as fetch_json() does if the token is refused or no gateway answers. With `is_archive_only`, the client must
  // not subscribe.
  explicit RemoteClient(const Endpoints& endpoints, bool is_archive_only = false);

  // Takes a number, a site id, a name, "camera:NUMBER" or "site:ID". Throws ConfigError unless it denotes exactly one
  // camera.
  [[nodiscard]] CameraId resolve_camera(const std::string& text) const;
  [[nodiscard]] const std::string& get_camera_name(CameraId camera) const { return camera_names_.at(camera).name; }

  // As of the construction.
  [[nodiscard]] bool has_substream(CameraId camera) const { return cameras_with_substream_.contains(camera); }
  // The index of the first gateway that answered.
  [[nodiscard]] std::size_t get_responsive_gateway() const { return config_.gateways.front(); }

  void start(ViewerClient::Listener& listener) override;
  void use_client(const Action& action) override;
  asio::any_io_executor get_executor() override { return io_context_.get_executor(); }

  // Returns true once `task` has returned, or false on SIGINT or SIGTERM. Rethrows its exception, and throws
  // ConfigError once the token is refused and no gateway is left. Call once.
  bool run_task(Task<> task);

 private:
  struct CameraNames {
    std::string name;
    std::string site_id;
  };

  void handle_connection_error(GatewayId gateway, const std::string& message, bool is_refused);

  asio::io_context io_context_{1};
  ProcessClock clock_;
  EventLoop loop_{io_context_, clock_};
  Observer observer_;
  ViewerClientConfig config_;
  std::map<CameraId, CameraNames> camera_names_;
  std::set<CameraId> cameras_with_substream_;
  // The gateways that have failed since one was last active.
  std::set<GatewayId> failed_gateways_;
  std::optional<std::string> refusal_;
  std::unique_ptr<WiredNetwork> network_;
  std::optional<ViewerClient> client_;
};

// Throws ConfigError, which names the option.
UtcTime parse_time_option(const char* name, const std::string& text);

void print_json(const nlohmann::ordered_json& value);
// Throws std::system_error.
void write_all(int descriptor, ByteView bytes);

}  // namespace ridgeline
