#include "apps/cli_gateway.h"

#include <fmt/format.h>

#include <boost/algorithm/string/predicate.hpp>
#include <boost/algorithm/string/trim.hpp>
#include <boost/asio/co_spawn.hpp>
#include <boost/asio/signal_set.hpp>

#include "client/websocket/http_client.h"
#include "client/websocket/websocket_network.h"
#include "gateway/http/utc_text.h"
#include "runtime/file_descriptor.h"
#include "runtime/text_file.h"

namespace ridgeline {

void GatewayOptions::add_options(CLI::App& app) {
  app.add_option("--endpoints", endpoints_file_, "An endpoints.json, with the gateways and a token")
      ->envname("RIDGELINE_ENDPOINTS");
  app.add_option("--gateway", gateway_urls_, "Gateway URLs in order of preference, separated by commas")
      ->envname("RIDGELINE_GATEWAY")
      ->delimiter(',')
      ->allow_extra_args(false);
  app.add_option("--token-file", token_file_, "A file that holds the API token; or set RIDGELINE_TOKEN");
  app.add_option("--ca-file", certificate_authority_file_, "PEM certificates to trust instead of the system's")
      ->envname("RIDGELINE_CA_FILE");
}

Endpoints GatewayOptions::resolve_endpoints() const {
  Endpoints endpoints = endpoints_file_.empty() ? Endpoints{} : read_endpoints_file(endpoints_file_);
  if (!certificate_authority_file_.empty()) endpoints.certificate_authority_file = certificate_authority_file_;
  if (!gateway_urls_.empty()) endpoints.gateway_urls = gateway_urls_;
  if (!token_file_.empty()) endpoints.token = read_text_file(token_file_);
  const char* environment_token = std::getenv("RIDGELINE_TOKEN");
  if (endpoints.token.empty() && environment_token != nullptr) endpoints.token = environment_token;
  boost::trim(endpoints.token);

  if (endpoints.gateway_urls.empty()) throw ConfigError("no gateway: pass --endpoints FILE or --gateway URL");
  if (endpoints.token.empty()) {
    throw ConfigError("no token: pass --endpoints FILE or --token-file FILE, or set RIDGELINE_TOKEN");
  }
  if (!std::ranges::all_of(endpoints.token, [](unsigned char character) { return std::isgraph(character) != 0; })) {
    throw ConfigError("the token must be one word of printable characters");
  }
  return endpoints;
}

RemoteClient::RemoteClient(const Endpoints& endpoints, bool is_archive_only)
    : network_(make_websocket_network(loop_, endpoints,
                                      {.on_error = std::bind_front(&RemoteClient::handle_connection_error, this),
                                       .is_archive_only = is_archive_only})) {
  // The WebSocket client retries without end, so plain requests find the mistakes.
  const ApiReply reply = fetch_json(endpoints, "/api/v1/cameras");
  for (const auto& camera : reply.body.at("cameras")) {
    camera_names_[camera.at("id")] = {camera.at("name"), camera.at("site_id")};
    if (camera.value("has_substream", false)) cameras_with_substream_.insert(camera.at("id").get<CameraId>());
  }
  // A camera whose key is revoked has only its site.
  const ApiReply sites = fetch_json(endpoints, "/api/v1/sites", reply.gateway_index);
  for (const auto& site : sites.body.at("sites")) {
    const std::optional<NodeId> id = parse_node_id(site.at("node").get<std::string>());
    if (id && id->role == Role::kCamera) camera_names_[id->index] = {site.at("name"), site.at("site_id")};
  }
  for (std::size_t offset = 0; offset < endpoints.gateway_urls.size(); ++offset) {
    config_.gateways.push_back(static_cast<GatewayId>((sites.gateway_index + offset) % endpoints.gateway_urls.size()));
  }
}

void RemoteClient::handle_connection_error(GatewayId gateway, const std::string& message, bool is_refused) {
  if (client_->get_active_gateway()) {
    failed_gateways_.clear();
    refusal_.reset();
    return;
  }
  failed_gateways_.insert(gateway);
  if (is_refused) refusal_ = message;
  if (refusal_ && failed_gateways_.size() == config_.gateways.size()) throw ConfigError(*refusal_);
}

CameraId RemoteClient::resolve_camera(const std::string& text) const {
  const std::optional<NodeId> node = parse_node_id(text);
  if (node && node->role == Role::kCamera && camera_names_.contains(node->index)) return node->index;
  // A site list that numbers its cameras from 1 gives camera 6 the site id "7".
  const std::optional<NodeId> id = parse_node_id("camera:" + text);
  std::vector<CameraId> matches;
  for (const auto& [camera, names] : camera_names_) {
    if (text == "site:" + names.site_id) return camera;
    if (boost::iequals(names.name, text) || boost::iequals(names.site_id, text) || (id && id->index == camera))
      matches.push_back(camera);
  }
  if (matches.empty()) throw ConfigError("there is no camera " + text);
  if (matches.size() > 1) {
    throw ConfigError(fmt::format(R"("{}" is the id or the name of cameras {}; write camera:NUMBER or site:ID)", text,
                                  fmt::join(matches, ", ")));
  }
  return matches.front();
}

void RemoteClient::start(ViewerClient::Listener& listener) {
  const NodeContext context{.id = {Role::kViewer, 0},
                            .boot_id = draw_boot_id(),
                            .boot_time = clock_.get_now(),
                            .network = network_.get(),
                            .observer = &observer_};
  loop_.start(client_.emplace(context, config_, listener));
}

void RemoteClient::use_client(const Action& action) {
  action(*client_, loop_.get_now());
  loop_.request_poll();
}

bool RemoteClient::run_task(Task<> task) {
  bool is_finished = false;
  asio::signal_set signals(io_context_, SIGINT, SIGTERM);
  signals.async_wait([this](boost::system::error_code /*error*/, int /*signal*/) { io_context_.stop(); });
  asio::co_spawn(io_context_, std::move(task), [&](const std::exception_ptr& exception) {
    if (exception) std::rethrow_exception(exception);
    is_finished = true;
    io_context_.stop();
  });
  io_context_.run();
  return is_finished;
}

UtcTime parse_time_option(const char* name, const std::string& text) {
  if (const auto time = parse_utc(text)) return *time;
  throw ConfigError(fmt::format("{} must be {}, got \"{}\"", name, kUtcSyntax, text));
}

void print_json(const nlohmann::ordered_json& value) {
  fmt::print("{}\n", value.dump(2, ' ', /*ensure_ascii=*/true, nlohmann::ordered_json::error_handler_t::replace));
}

void write_all(int descriptor, ByteView bytes) {
  while (!bytes.empty()) {
    bytes = bytes.subspan(check_system_call(::write(descriptor, bytes.data(), bytes.size()), "cannot write the video"));
  }
}

}  // namespace ridgeline
