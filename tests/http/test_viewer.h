#pragma once

#include "client/viewer_client.h"
#include "client/websocket/websocket_network.h"
#include "http/test_nodes.h"

namespace ridgeline {

// A ViewerClient over WebSockets, on its own thread.
class TestViewer final : public NodeThread {
 public:
  // `listener` is called on that thread.
  TestViewer(const Endpoints& endpoints, ViewerClient::Listener& listener, WebSocketOptions options = {})
      : network_(make_websocket_network(loop, endpoints, std::move(options))),
        client_(make_context({Role::kViewer, 0}, *network_, observer_), make_config(endpoints), listener) {
    loop.start(client_);
    start_thread();
  }
  ~TestViewer() { stop(); }

  void subscribe(CameraId camera, SubscriptionOptions options = {}) {
    call([&](MonotonicTime now) { client_.subscribe(now, camera, options); });
  }
  std::optional<GatewayId> get_active_gateway() {
    return call([&](MonotonicTime /*now*/) { return client_.get_active_gateway(); });
  }

 private:
  static ViewerClientConfig make_config(const Endpoints& endpoints) {
    ViewerClientConfig config;
    for (GatewayId index = 0; index < endpoints.gateway_urls.size(); ++index) config.gateways.push_back(index);
    return config;
  }

  Observer observer_;
  std::unique_ptr<WiredNetwork> network_;
  ViewerClient client_;
};

}  // namespace ridgeline
