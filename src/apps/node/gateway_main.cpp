#include <fmt/format.h>

#include <boost/asio/post.hpp>

#include "apps/node/wired_runtime.h"
#include "config/desired_state_files.h"
#include "gateway/gateway.h"
#include "gateway/http/directory_index.h"
#include "gateway/http/http_server.h"
#include "gateway/http/io_threads.h"
#include "gateway/http/tls_identity.h"
#include "gateway/radio_thread/threaded_receiver.h"
#include "management/channel_client.h"
#include "runtime/program.h"
#include "terrain/terrain_file.h"

namespace ridgeline {
namespace {

// For decoding, and as many for TLS. Four keep up with the radio thread (journal/gateway.md).
unsigned count_worker_threads() { return std::clamp(std::thread::hardware_concurrency() / 2, 1U, 4U); }

void check_gateway(const NodeConfig& config) {
  validate_http_config(config.http);
  load_tls_identity(config.http);
  const DirectoryIndex directory(config.http.directory, config.http.session_key);
}

// The systemd unit provides a directory to a gateway whose configuration names none.
HttpConfig make_http_config(const NodeProcess& process) {
  HttpConfig config = process.get_config().http;
  const char* state_directory = std::getenv("STATE_DIRECTORY");
  if (config.data_directory.empty() && state_directory != nullptr) config.data_directory = state_directory;
  if (config.data_directory.empty()) {
    process.log_message("data_directory is not set: logouts and groups last only while some gateway runs");
  }
  return config;
}

void read_desired_state(const NodeProcess& process, DesiredState& state) {
  for (const std::string& error : load_desired_state(process.get_config_path().parent_path(), state))
    process.log_message("kept a part of the nodes' previous desired state: " + error);
  if (!state.bundle) return;
  process.log_message(fmt::format("the nodes' desired state has the files {} and the release {}", state.bundle->serial,
                                  state.release ? state.release->manifest.serial : 0));
}

void run_gateway(NodeProcess& process) {
  raise_descriptor_limit();
  const NodeConfig& config = process.get_config();
  WiredRuntime runtime(process, count_worker_threads());
  const std::unique_ptr<HttpServer> server =
      make_http_server(runtime.get_loop(), runtime.get_network(), make_http_config(process),
                       process.get_config_path().parent_path() / kTerrainFileName);
  NodeContext context = process.make_context();
  context.network = &process.get_platform().wrap_network(*server);
  IoThreads decoder_threads(count_worker_threads(), "decoder");
  decoder_threads.start_threads();
  context.run_in_background = [&](std::function<void()> task) {
    boost::asio::post(decoder_threads.choose_executor(), std::move(task));
  };
  ThreadedReceiver* receiver = nullptr;
  const auto make_receiver = [&](const NodeContext& receiver_context, const MeshConfig& mesh,
                                 CameraReceiver::Listener& listener) {
    auto result = make_threaded_receiver(runtime.get_loop(), *process.get_radio(), receiver_context, mesh, listener);
    receiver = result.get();
    return result;
  };
  Gateway gateway(context,
                  {.mesh = config.mesh,
                   .camera_keys = config.camera_keys,
                   .gateway_count = config.count_wired_nodes(Role::kGateway),
                   .archive_count = config.count_wired_nodes(Role::kArchive),
                   .retired_nodes = config.wired.retired,
                   .placement = config.wired.placement,
                   .has_radio = config.has_radio(),
                   .management_secret = config.management_secret},
                  make_receiver);
  // The files are large, and video must not depend on them. Only that thread uses `loaded_state`.
  DesiredState loaded_state;
  boost::asio::thread_pool loader_thread(1);
  const auto reload_desired_state = [&] {
    boost::asio::post(loader_thread, [&] {
      read_desired_state(process, loaded_state);
      boost::asio::post(runtime.get_loop().get_io_context(), [&, state = loaded_state] {
        gateway.set_desired_state(runtime.get_loop().get_now(), state);
        runtime.get_loop().request_poll();
      });
    });
  };
  reload_desired_state();
  gateway.get_control_channel().set_key_generations(config.key_generations);
  runtime.start_node(gateway, [&](const NodeConfig& new_config) {
    server->reload(new_config.http.directory);
    if (receiver != nullptr) receiver->set_neighbors(new_config.radio.neighbors);
    gateway.set_camera_keys(runtime.get_loop().get_now(), new_config.camera_keys);
    gateway.get_control_channel().set_key_generations(new_config.key_generations);
    reload_desired_state();
  });
  server->start(gateway);
  runtime.run_loop();
}

}  // namespace
}  // namespace ridgeline

int main(int argument_count, char** arguments) {
  using namespace ridgeline;
  return run_node_program(Role::kGateway, argument_count, arguments, run_gateway, check_gateway);
}
