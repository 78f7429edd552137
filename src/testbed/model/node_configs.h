// What each node of a scenario is started with. The keys derive from the seed: they are for the test bed only.
#pragma once

#include "camera/camera.h"
#include "media/synthetic_source.h"
#include "testbed/model/topology.h"

namespace ridgeline {

Key derive_mesh_key(const Scenario& scenario);
Key derive_wired_key(const Scenario& scenario);
Key derive_camera_key(const Scenario& scenario, CameraId camera);

// Requires has_radio(id.role).
MeshConfig make_mesh_config(const Scenario& scenario, const Topology& topology, NodeId id);
CameraConfig make_camera_config(const Scenario& scenario, const Topology& topology, CameraId camera);
// Mix the boot ID into the result's seed, so that a restarted camera does not repeat its frames.
SyntheticSourceConfig make_synthetic_source_config(const Scenario& scenario, const Topology& topology, CameraId camera);

}  // namespace ridgeline
