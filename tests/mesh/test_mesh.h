#pragma once

#include <functional>
#include <map>
#include <set>

#include "core/byte_io.h"
#include "mesh/fake_radio.h"
#include "mesh/mesh_node.h"
#include "mesh/relay.h"

namespace ridgeline {

// A few mesh nodes on lossless radios, in virtual time. Nodes within 1 km hear each other, unless a test cuts the link.
class TestMesh {
 public:
  static constexpr NodeId kCamera{Role::kCamera, 0};
  static constexpr NodeId kGateway{Role::kGateway, 0};
  static constexpr NodeId get_relay_id(std::uint32_t index) { return {Role::kRelay, index}; }

  // A sender and a receiver.
  using Link = std::pair<NodeId, NodeId>;

  struct Delivery {
    MonotonicTime time;
    PacketHeader header;
    Bytes payload;
  };
  struct Station {
    MeshConfig config;
    std::unique_ptr<FakeRadio> radio;
    std::unique_ptr<Node> node;
    MonotonicTime deadline;
    // Frames with their arrival times.
    std::deque<std::pair<MonotonicTime, Bytes>> socket;
    // The node runs only at multiples of this.
    Duration wake_interval = 1ms;
    // What has reached the node as a packet's destination.
    std::vector<Delivery> deliveries;
  };

  // Replaces any earlier boot of `id`.
  void boot_node(NodeId id, const MeshConfig& config) {
    Station& station = stations[id] = {config, std::make_unique<FakeRadio>(), nullptr, now};
    NodeContext context{id, BootId{++boot_count_}, now, station.radio.get()};
    context.log_warning = [this](std::string_view message) { warnings.emplace_back(message); };
    const auto handle_packet = [&station](MonotonicTime time, const DataFrame& frame) {
      station.deliveries.push_back({time, frame.header, {frame.payload.begin(), frame.payload.end()}});
    };
    station.node = id.role == Role::kRelay ? make_relay(context, config)
                                           : std::make_unique<MeshNode>(context, config, handle_packet);
  }

  // A camera, then one column of relays for each element of `relay_counts`, then a gateway. Columns are 800 m apart.
  void boot_columns(const std::vector<int>& relay_counts, MeshConfig config = {}) {
    boot_node(kCamera, config);
    std::uint32_t relay_index = 0;
    for (const int relay_count : relay_counts) {
      config.position.x_m += 800;
      for (int row = 0; row < relay_count; ++row) {
        config.position.y_m = 300 * row;
        boot_node(get_relay_id(relay_index++), config);
      }
    }
    config.position = {config.position.x_m + 800, 0};
    boot_node(kGateway, config);
    run_for(1s);
  }

  // `before_step` runs once per millisecond.
  void run_for(
      Duration duration, const std::function<void()>& before_step = [] {}) {
    for (const MonotonicTime end_time = now + duration; now < end_time;) {
      now += 1ms;
      before_step();
      for (auto& [id, station] : stations) transmit_frames(id, station);
      for (auto& [link, radio] : link_radios) {
        while (const auto transmission = radio.take_transmission(now)) deliver_frame(link, transmission->frame);
      }
      for (auto& [id, station] : stations) run_node(station);
    }
  }

  // Sends a packet with a unique payload from `source`, which is not a relay. Returns the number that the
  // payload starts with.
  std::uint64_t send_packet(PacketHeader header, std::size_t size_bytes = 1300, NodeId source = kCamera) {
    Bytes payload;
    ByteWriter(payload).write(packet_count_);
    payload.resize(size_bytes);
    header.endpoint = source.role == Role::kCamera ? source : kCamera;
    get_mesh_node(source).send_packet(now, std::move(header), payload);
    stations.at(source).deadline = now;
    return packet_count_++;
  }

  [[nodiscard]] bool is_linked(NodeId sender, NodeId receiver) const {
    if (sender == receiver || cut_links.contains({sender, receiver})) return false;
    if (!listed_links.empty()) return listed_links.contains({sender, receiver});
    const Position from = stations.at(sender).config.position;
    const Position to = stations.at(receiver).config.position;
    return std::hypot(to.x_m - from.x_m, to.y_m - from.y_m) <= 1000;
  }

  MeshNode& get_mesh_node(NodeId id) { return dynamic_cast<MeshNode&>(*stations.at(id).node); }
  [[nodiscard]] double get_metric(NodeId id, std::string_view name) const {
    return ridgeline::get_metric(*stations.at(id).node, name);
  }
  [[nodiscard]] std::vector<Delivery> list_deliveries(PacketKind kind, NodeId receiver = kGateway) const {
    std::vector<Delivery> deliveries = stations.at(receiver).deliveries;
    std::erase_if(deliveries, [&](const Delivery& delivery) { return delivery.header.kind != kind; });
    return deliveries;
  }

  MonotonicTime now{100s};
  std::map<NodeId, Station> stations;
  // If there are any, they replace the links that follow from the range.
  std::set<Link> listed_links;
  // These lose every frame.
  std::set<Link> cut_links;
  // The queues of links that have a radio of their own.
  std::map<Link, FakeRadio> link_radios;
  std::function<bool(NodeId sender, NodeId receiver, const Bytes& frame)> is_frame_lost;
  std::vector<std::string> warnings;
  std::function<Duration()> draw_extra_delay;
  // Sees each frame that will reach a socket.
  std::function<void(NodeId sender, NodeId receiver, const Bytes& frame)> frame_observer;

 private:
  static constexpr Duration kHopDelay = 2ms;

  void transmit_frames(NodeId sender, Station& station) {
    while (const auto transmission = station.radio->take_transmission(now)) {
      for (const auto& [id, other] : stations) {
        if (transmission->receiver.value_or(id) != id || !is_linked(sender, id)) continue;
        if (const auto radio = link_radios.find({sender, id}); radio != link_radios.end()) {
          radio->second.send(now, id, transmission->frame);
        } else {
          deliver_frame({sender, id}, transmission->frame);
        }
      }
    }
  }

  void deliver_frame(const Link& link, const Bytes& frame) {
    const auto& [sender, receiver] = link;
    if (is_frame_lost && is_frame_lost(sender, receiver, frame)) return;
    if (frame_observer) frame_observer(sender, receiver, frame);
    MonotonicTime arrival_time = now + kHopDelay;
    // A link keeps its order, and the frames of one step share a draw.
    auto& [last_send_time, last_arrival_time] = last_frame_times_[link];
    if (std::exchange(last_send_time, now) != now && draw_extra_delay) arrival_time += draw_extra_delay();
    arrival_time = last_arrival_time = std::max(arrival_time, last_arrival_time);
    auto& socket = stations.at(receiver).socket;
    socket.emplace(std::ranges::upper_bound(socket, arrival_time, {}, &std::pair<MonotonicTime, Bytes>::first),
                   arrival_time, frame);
  }

  void run_node(Station& station) const {
    if (now.time_since_epoch() % station.wake_interval != 0us) return;
    const auto is_waking = [&](const auto& entry) { return entry.first <= now && !is_deferred_ack(entry.second); };
    if (station.deadline > now && std::ranges::none_of(station.socket, is_waking)) return;
    for (; !station.socket.empty() && station.socket.front().first <= now; station.socket.pop_front()) {
      station.node->handle_frame(now, station.socket.front().first, station.socket.front().second);
      station.deadline = now;
    }
    if (station.deadline <= now) station.deadline = station.node->poll(now);
  }

  // When each link's last frame was sent, and when it arrives.
  std::map<Link, std::pair<MonotonicTime, MonotonicTime>> last_frame_times_;
  std::uint64_t boot_count_ = 0;
  std::uint64_t packet_count_ = 0;
};

}  // namespace ridgeline
