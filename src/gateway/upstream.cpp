#include "gateway/upstream.h"

#include <algorithm>

namespace ridgeline {

std::optional<GatewayId> UpstreamRouter::choose_relay(CameraId camera) const {
  if (directory_.is_local_source(camera)) return std::nullopt;
  const auto distributor = monitor_.find_distributor(camera, directory_.get_record(camera).find_gateway());
  if (distributor && peers_.contains(*distributor)) return distributor;
  if (!monitor_.has_radio() || !directory_.is_popular(camera)) return std::nullopt;
  const GatewayId first = self_ - self_ % kGroupSize;
  const GatewayId relay = first + camera % std::min(kGroupSize, gateway_count_ - first);
  return peers_.contains(relay) && !monitor_.has_failed(relay) && monitor_.get_health(relay).has_radio
             ? std::optional(relay)
             : std::nullopt;
}

void UpstreamRouter::send_requests(Upstream& upstream, const PerStream<StreamBuffer>& buffers,
                                   Duration lookback) const {
  upstream.relay = choose_relay(upstream.camera);
  const std::vector<GatewayId> chosen =
      upstream.relay ? std::vector{*upstream.relay} : directory_.list_peer_sources(upstream.camera);
  std::erase_if(upstream.requests, [&](const auto& entry) {
    if (std::ranges::count(chosen, entry.first) > 0) return false;
    peers_.at(entry.first)->send(Unsubscribe{upstream.camera});
    return true;
  });
  const Upstream::Request request{upstream.options, upstream.relay.has_value(), upstream.watcher_count};
  for (const GatewayId peer : chosen) {
    const auto [entry, is_new] = upstream.requests.try_emplace(peer);
    const Upstream::Request previous = std::exchange(entry->second, request);
    if (is_new || previous.options != request.options || previous.is_relayed != request.is_relayed) {
      SubscribeStreams message{upstream.camera, upstream.id, upstream.options, {}, lookback};
      for (const StreamKind stream : kStreamKinds)
        message.positions[stream].block =
            std::max(buffers[stream].get_cache().get_next_block(), upstream.first_blocks[stream]);
      peers_.at(peer)->send(request.is_relayed ? encode_peer_message(SubscribeRelayed{message})
                                               : encode_viewer_message(message));
    }
    if (previous.watcher_count != request.watcher_count) {
      peers_.at(peer)->send(
          encode_peer_message(WatcherCount{upstream.camera, static_cast<std::uint8_t>(request.watcher_count)}));
    }
  }
}

void UpstreamRouter::cancel_requests(const Upstream& upstream) const {
  for (const auto& [peer, request] : upstream.requests) peers_.at(peer)->send(Unsubscribe{upstream.camera});
}

void UpstreamRouter::monitor_peers(MonotonicTime now, const Upstream& upstream) const {
  if (upstream.relay) monitor_.monitor_peer(now, *upstream.relay);
  for (const GatewayId source : directory_.list_peer_sources(upstream.camera)) monitor_.monitor_peer(now, source);
}

}  // namespace ridgeline
