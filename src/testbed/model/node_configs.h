// What each node of a scenario is started with. The keys derive from the seed: they are for the test bed only.
#pragma once

#include "archive/archive_node.h"
#include "camera/camera.h"
#include "gateway/gateway.h"
#include "media/synthetic_source.h"
#include "testbed/model/topology.h"
#include "testbed/viewers/viewers.h"

namespace ridgeline {

Key derive_mesh_key(const Scenario& scenario);
Key derive_camera_key(const Scenario& scenario, CameraId camera);

// Requires has_radio(id.role).
MeshConfig make_mesh_config(const Scenario& scenario, const Topology& topology, NodeId id);
CameraConfig make_camera_config(const Scenario& scenario, const Topology& topology, CameraId camera);
SyntheticSourceConfig make_synthetic_source_config(const Scenario& scenario, const Topology& topology, CameraId camera);
// By CameraId. Real cameras do not share a frame clock, so their first boots are spread over the start of the warm-up.
std::vector<Duration> draw_camera_boot_times(const Scenario& scenario, const Topology& topology);
GatewayConfig make_gateway_config(const Scenario& scenario, const Topology& topology, GatewayId gateway);
// Leaves index_path empty.
ArchiveConfig make_archive_config(const Scenario& scenario, const Topology& topology);

// All viewers use the viewer gateways, if there are any.
RecorderConfig make_recorder_config(const Topology& topology);
WorkloadConfig make_workload_config(const Scenario& scenario, const Topology& topology);
DataRate compute_slow_viewer_rate(const Scenario& scenario, const Topology& topology);

}  // namespace ridgeline
