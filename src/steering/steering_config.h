#pragma once

#include <string>

#include "steering/pose.h"

namespace ridgeline {

// The video source of a simulated steerable camera.
inline constexpr std::string_view kPanoramaSourceName = "panorama";

inline constexpr double kMaxPanDeg = 360;
inline constexpr double kMaxTiltDeg = 90;
inline constexpr double kMaxSteerableFieldDeg = 120;
inline constexpr double kMaxOpticalZoom = 200;

struct SteeringConfig {
  // The device service. It takes the video source's user, password and certificate.
  std::string onvif_url;
  PtzCalibration calibration;
  // The token of the media profile to steer. If empty, it is found by the video source.
  std::string onvif_profile;
};

}  // namespace ridgeline
