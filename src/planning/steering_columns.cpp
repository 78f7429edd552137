#include "planning/steering_columns.h"

#include <fmt/format.h>

#include "steering/onvif/onvif_device.h"

namespace ridgeline {
namespace {

std::array<double, 2> read_range(const SiteRecord& record, const std::string& axis, double limit_deg) {
  const std::array range{record.require_degrees(axis + "_start", -limit_deg, limit_deg),
                         record.require_degrees(axis + "_end", -limit_deg, limit_deg)};
  if (range[0] == range[1]) record.throw_error(fmt::format("{0}_start and {0}_end must differ", axis));
  return range;
}

}  // namespace

std::optional<SteeringConfig> read_steering_columns(const SiteRecord& record, const VideoConfig& video) {
  const std::optional<std::string> url = record.find_field("onvif_url");
  if (!url) return std::nullopt;
  try {
    make_onvif_device(*url, video.user, video.password, video.certificate_sha256);
  } catch (const ConfigError& error) {
    record.throw_error(error.what());
  }
  const std::optional<double> optical_zoom = record.find_number("optical_zoom", 1, kMaxOpticalZoom);
  if (!optical_zoom) record.throw_error("optical_zoom is missing");
  PtzCalibration calibration{.bearing_deg = record.require_degrees("bearing", 0, 360),
                             .tilt_range_deg = read_range(record, "tilt", kMaxTiltDeg),
                             .field_of_view_deg = record.require_degrees("field_of_view", 1, kMaxSteerableFieldDeg),
                             .optical_zoom = *optical_zoom};
  if (record.fields.contains("pan_start") || record.fields.contains("pan_end")) {
    calibration.pan_range_deg = read_range(record, "pan", kMaxPanDeg);
  }
  return SteeringConfig{*url, calibration, record.find_field("onvif_profile").value_or("")};
}

}  // namespace ridgeline
