#include "testbed/model/node_configs.h"

#include "testbed/model/seeds.h"

namespace ridgeline {
namespace {

Key derive_key(const Scenario& scenario, NodeId owner) {
  Random random(derive_seed(derive_seed(scenario.seed, SeedStream::kKeys), owner));
  Key key{};
  for (std::uint8_t& byte : key) byte = static_cast<std::uint8_t>(random());
  return key;
}

}  // namespace

Key derive_mesh_key(const Scenario& scenario) { return derive_key(scenario, {Role::kRelay, 0}); }

Key derive_wired_key(const Scenario& scenario) { return derive_key(scenario, {Role::kArchive, 0}); }

Key derive_camera_key(const Scenario& scenario, CameraId camera) {
  return derive_key(scenario, {Role::kCamera, camera});
}

MeshConfig make_mesh_config(const Scenario& scenario, const Topology& topology, NodeId id) {
  return {
      .position = topology.get_site(id).position, .mesh_key = derive_mesh_key(scenario), .protocol = scenario.protocol};
}

CameraConfig make_camera_config(const Scenario& scenario, const Topology& topology, CameraId camera) {
  return {.mesh = make_mesh_config(scenario, topology, {Role::kCamera, camera}),
          .camera_key = derive_camera_key(scenario, camera)};
}

SyntheticSourceConfig make_synthetic_source_config(const Scenario& scenario, const Topology& topology,
                                                   CameraId camera) {
  Random random(mix_seed(derive_seed(scenario.seed, SeedStream::kVideo), camera));
  return {.seed = random(),
          .bitrate = topology.camera_bitrates.at(camera),
          .frame_rate = scenario.video.frame_rate,
          .gop_duration = scenario.video.gop_duration,
          .keyframe_phase = scenario.video.synchronized_keyframes ? 0 : random.draw_unit()};
}

}  // namespace ridgeline
