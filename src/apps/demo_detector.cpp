#include "apps/demo_detector.h"

#include <condition_variable>

#include "client/websocket/http_client.h"
#include "gateway/http/camera_pose.h"
#include "steering/panorama/panorama_camera.h"

namespace ridgeline {
namespace {

// The first alarm then has footage before it.
constexpr Duration kStartDelay = 20s;
constexpr Duration kInterval = 10s;

void post_detections(const Endpoints& endpoints, const std::map<CameraId, Position>& positions) {
  const Json cameras = fetch_json(endpoints, "/api/v1/cameras").body.at("cameras");
  int analyzed_count = 0;
  for (const Json& camera : cameras) {
    if (camera.at("live") != true || camera.at("steering").is_null()) continue;
    ++analyzed_count;
    const CameraId id = camera.at("id");
    const std::optional<Pose> pose = parse_pose(camera["steering"].at("pose"));
    const std::optional<SmokeBox> box =
        pose && !pose->is_moving ? find_panorama_smoke(id, positions.at(id), *pose) : std::nullopt;
    if (!box) continue;
    request_json(endpoints, http::verb::post, "/api/v1/detections",
                 {{"camera", id},
                  {"time", camera.at("last_picture")},
                  {"box", {{"left", box->left}, {"top", box->top}, {"right", box->right}, {"bottom", box->bottom}}},
                  {"score", 0.9},
                  {"pose", describe_pose(pose)},
                  {"simulated", true}});
  }
  request_json(endpoints, http::verb::put, "/api/v1/detectors/simulated",
               {{"timeout_s", 6 * kInterval / 1s},
                {"analyzed_count", analyzed_count},
                {"failed_count", cameras.size() - analyzed_count}});
}

}  // namespace

std::jthread start_demo_detector(Endpoints endpoints, std::map<CameraId, Position> positions) {
  return std::jthread(
      [endpoints = std::move(endpoints), positions = std::move(positions)](const std::stop_token& stop) {
        std::mutex mutex;
        std::unique_lock lock(mutex);
        std::condition_variable_any stop_requested;
        for (Duration delay = kStartDelay;
             !stop_requested.wait_for(lock, stop, delay, [&] { return stop.stop_requested(); }); delay = kInterval) {
          try {
            post_detections(endpoints, positions);
          } catch (const std::exception&) {
            // The user may have killed the gateways. The console reports a detector that has stopped.
          }
        }
      });
}

}  // namespace ridgeline
