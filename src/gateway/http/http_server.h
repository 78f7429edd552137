#pragma once

#include <memory>

#include "config/http_config.h"
#include "runtime/event_loop.h"

namespace ridgeline {

class Gateway;

// The gateway's public interface; see docs/api.md. It is also the gateway's NodeContext::network: clients are its
// Role::kViewer peers, and calls for any other peer go to `backbone`. Sockets, TLS, muxing and hashing run on the
// server's own threads. Call every method on the thread of `loop`, and stop that loop before destroying the server.
class HttpServer : public WiredNetwork {
 public:
  // Accepts connections from now on. Call once, after loop.start(). `gateway` must outlive every run of the loop.
  virtual void start(Gateway& gateway) = 0;
  // Closes the connections whose credentials `directory` no longer accepts, and reads the TLS files again for new
  // connections. Throws ConfigError and changes nothing if `directory` or those files are invalid.
  virtual void reload(HttpDirectory directory) = 0;
  // "http://127.0.0.1:PORT", with the port that was bound.
  [[nodiscard]] virtual std::string get_url() const = 0;
};

// Throws ConfigError if `config` is invalid or unsafe. Opens no socket.
void validate_http_config(const HttpConfig& config);

// Binds the listening socket. Throws ConfigError if `config` is invalid or unsafe, or the address cannot be bound.
// `loop` and `backbone` must outlive the server. `terrain_path` need not exist.
std::unique_ptr<HttpServer> make_http_server(EventLoop& loop, WiredNetwork& backbone, const HttpConfig& config,
                                             const std::filesystem::path& terrain_path = {});

}  // namespace ridgeline
