#include "mesh/relay.h"

#include <gtest/gtest.h>

#include "mesh/fake_radio.h"
#include "mesh/receive_window.h"
#include "wire/byte_mutations.h"

namespace ridgeline {
namespace {

constexpr NodeId kCamera{Role::kCamera, 3};
constexpr NodeId kRelay{Role::kRelay, 1};
constexpr NodeId kGateway{Role::kGateway, 0};
constexpr Key kMeshKey{1};

// One relay between a scripted camera and a scripted gateway.
class RelayTest : public testing::Test {
 protected:
  void connect_gateway() {
    relay->handle_frame(now, now,
                        gateway_codec.encode(kRelay, BeaconFrame{.x_m = 500, .advertisement = advertisement}));
    run_for(500ms);
  }

  void run_for(Duration duration) {
    for (const MonotonicTime end_time = now + duration; now < end_time; now += 1ms) {
      relay->poll(now);
      while (const auto transmission = radio.take_transmission(now)) {
        if (transmission->receiver == kGateway) receive_at_gateway(transmission->frame);
        if (transmission->receiver == kCamera) ++camera_frame_count;
      }
    }
  }

  void receive_at_gateway(ByteView frame) {
    const FrameBody body = gateway_codec.decode(frame).value().body;
    if (const auto* const probe = std::get_if<ProbeFrame>(&body)) window.record(now, probe->request, false);
    if (const auto* const data = std::get_if<DataFrame>(&body)) {
      window.record(now, data->request, true);
      if (data->header.endpoint == kCamera) {
        forwarded_payloads.push_back(copy_bytes(data->payload));
        forwarded_header = data->header;
      }
    }
    if (window.is_ack_pending())
      relay->handle_frame(now, now, gateway_codec.encode(kRelay, window.take_ack(advertisement)));
  }

  Bytes encode_packet(PacketHeader header = {}) {
    header.endpoint = kCamera;
    return copy_bytes(
        camera_codec.encode(kRelay, DataFrame{{1, 1}, header, 200ms, payload, camera_codec.compute_digest(payload)}));
  }

  MonotonicTime now{100s};
  FakeRadio radio;
  Observer observer;
  std::unique_ptr<Node> relay =
      make_relay({.id = kRelay, .boot_id = BootId{1}, .boot_time = now, .radio = &radio, .observer = &observer},
                 {.mesh_key = kMeshKey});
  FrameCodec camera_codec{kCamera, kMeshKey};
  FrameCodec gateway_codec{kGateway, kMeshKey};
  Advertisement advertisement{.routes = {{.gateway = kGateway.index, .sequence = 2, .distance_m = 0}}};
  ReceiveWindow window;
  Bytes payload = make_random_bytes(60);
  std::vector<Bytes> forwarded_payloads;
  PacketHeader forwarded_header;
  int camera_frame_count = 0;
};

TEST_F(RelayTest, ForwardsAStatusAndRecordsItselfInTheRoute) {
  connect_gateway();
  relay->handle_frame(now, now, encode_packet({.kind = PacketKind::kStatus}));
  run_for(100ms);
  EXPECT_EQ(forwarded_payloads, std::vector<Bytes>{payload});
  EXPECT_EQ(forwarded_header.route, std::vector<NodeId>{kRelay});
  EXPECT_EQ(forwarded_header.hop_count, 1);
}

TEST_F(RelayTest, CountsAndDropsTruncatedCorruptedAndRandomDatagrams) {
  connect_gateway();
  std::vector<Bytes> datagrams = list_mutations(encode_packet());
  for (std::size_t size = 0; size < 2 * kMaxFrameBytes; ++size) datagrams.push_back(make_random_bytes(size, size));
  for (const Bytes& datagram : datagrams) relay->handle_frame(now, now, datagram);
  run_for(100ms);
  EXPECT_EQ(get_metric(*relay, "frames_malformed_total"), datagrams.size());
  EXPECT_TRUE(forwarded_payloads.empty());
  EXPECT_EQ(camera_frame_count, 0);

  relay->handle_frame(now, now, encode_packet());
  run_for(100ms);
  EXPECT_EQ(forwarded_payloads, std::vector<Bytes>{payload});
}

TEST_F(RelayTest, AcksEveryDuplicateAndForwardsOneCopy) {
  connect_gateway();
  for (int copy = 0; copy < 3; ++copy) {
    relay->handle_frame(now, now, encode_packet());
    run_for(50ms);
  }
  EXPECT_EQ(get_metric(*relay, "frames_duplicate_total"), 2);
  EXPECT_EQ(forwarded_payloads, std::vector<Bytes>{payload});
  EXPECT_EQ(camera_frame_count, 3);
}

TEST_F(RelayTest, DropsAPacketAtTheHopLimit) {
  connect_gateway();
  relay->handle_frame(now, now, encode_packet({.hop_count = kMaxHopCount}));
  run_for(100ms);
  EXPECT_EQ(get_metric(*relay, "frames_dropped_hop_limit_total"), 1);
  EXPECT_TRUE(forwarded_payloads.empty());
}

TEST_F(RelayTest, DropsAPacketThatExpiresWithoutARoute) {
  relay->handle_frame(now, now, encode_packet());
  run_for(3s);
  connect_gateway();
  EXPECT_EQ(get_metric(*relay, "frames_dropped_no_route_total"), 1);
  EXPECT_TRUE(forwarded_payloads.empty());
}

}  // namespace
}  // namespace ridgeline
