#include "steering/panorama/landscape.h"

#include <algorithm>
#include <cmath>

#include "media/ffmpeg/libav.h"

namespace ridgeline {
namespace {

constexpr int kRidgeCount = 5;
// The smoke rises in front of this ridge, and behind the nearer ones.
constexpr int kSmokeLayer = 2;
// In focal lengths.
constexpr double kSmokeHeight = 0.2;

// One plane's value at a crest, or at the horizon, and its change per focal length below that.
struct Shade {
  float value = 0;
  float slope = 0;
};

// `layer` is 0 for the sky, and counts the ridges from the farthest. Haze fills the valleys.
Shade get_shade(std::uint32_t seed, int layer, int plane) {
  const auto depth = static_cast<float>(layer);
  const auto warmth = static_cast<float>(seed % 4);
  const std::array<Shade, 3> sky{{{204, 150}, {132 - 6 * warmth, -80}, {124 + 4 * warmth, 60}}};
  const std::array<Shade, 3> ridge{{{176 - 28 * depth, 220}, {148 - 5.5F * depth, 12}, {115 + depth, -8}}};
  return (layer == 0 ? sky : ridge)[plane];
}

// The tangent of a crest's elevation. Whole frequencies close the circle, and the highest draws treetops.
double compute_crest(std::uint32_t seed, int layer, double bearing) {
  const double phase = 7.3 * seed + layer * layer * (3.0 + seed);
  const auto compute_wave = [&](int frequency) { return std::sin(frequency * (bearing + phase)); };
  const double hills = compute_wave(9 - layer) + 0.6 * compute_wave(19 - 2 * layer) -
                       0.45 * std::abs(compute_wave(31 - 3 * layer)) + 0.09 * compute_wave(131 - 13 * layer);
  const double trees = std::abs(std::sin((800 - 90 * layer) * bearing + 2 * compute_wave(170)));
  return 0.09 - layer * (0.022 + 0.006 * layer) + (0.01 + 0.005 * layer) * hills - 0.0002 * layer * layer * trees;
}

double compute_smoke_base(const Landscape& landscape) {
  return compute_crest(landscape.seed, kSmokeLayer + 1, landscape.smoke_bearing_deg * kRadiansPerDegree);
}

// Each column's crest. The sky's is the horizon.
std::vector<float> compute_crests(std::uint32_t seed, int layer, const Pose& pose, int width, double pixel_size) {
  std::vector<float> crests(width);
  for (int column = 0; layer > 0 && column < width; ++column) {
    const double offset = std::atan((column - width / 2.0) * pixel_size);
    crests[column] = static_cast<float>(compute_crest(seed, layer, pose.bearing_deg * kRadiansPerDegree + offset) /
                                        std::cos(offset));
  }
  return crests;
}

// `top` is the first row's elevation. The plume is vertical at its base, so a click there gives the fire's bearing.
void draw_smoke(const Landscape& landscape, const Pose& pose, double pixel_size, double top, int plane,
                AVFrame& picture) {
  const double offset = (landscape.smoke_bearing_deg - pose.bearing_deg) * kRadiansPerDegree;
  if (std::cos(offset) < 0.1) return;
  const int width = plane == 0 ? picture.width : picture.width / 2;
  const int height = plane == 0 ? picture.height : picture.height / 2;
  const double value = std::array{70.0, 120.0, 136.0}[plane];
  const double base = compute_smoke_base(landscape);
  for (std::ptrdiff_t row = 0; row < height; ++row) {
    const double rise = ((top - static_cast<double>(row) * pixel_size) * std::cos(offset) - base) / kSmokeHeight;
    if (rise < -0.1 || rise > 1) continue;
    const double center = width / 2.0 + (std::tan(offset) + 0.05 * rise * rise) / pixel_size;
    const double radius = (0.006 + 0.04 * rise) * (1 + 0.12 * std::sin(40 * rise)) / pixel_size;
    const MutableByteView pixels(picture.data[plane] + row * picture.linesize[plane], width);
    for (int column = std::max(0, static_cast<int>(center - radius)); column < std::min<double>(width, center + radius);
         ++column) {
      const double distance = (column - center) / radius;
      const double opacity = std::clamp((1 - rise) * (1 - distance * distance), 0.0, 1.0);
      pixels[column] = static_cast<std::uint8_t>(std::lerp(pixels[column], value, opacity));
    }
  }
}

}  // namespace

std::optional<SmokeBox> find_smoke_box(const Landscape& landscape, const Pose& pose, double aspect_ratio) {
  constexpr double kHalfWidth = 0.03;
  const double offset = (landscape.smoke_bearing_deg - pose.bearing_deg) * kRadiansPerDegree;
  const double width = 2 * compute_half_width(pose.field_of_view_deg);
  const auto get_row = [&](double elevation) {
    return 0.5 + (std::tan(pose.tilt_deg * kRadiansPerDegree) - elevation / std::cos(offset)) * aspect_ratio / width;
  };
  const double base = compute_smoke_base(landscape);
  const SmokeBox box{0.5 + (std::tan(offset) - kHalfWidth) / width, get_row(base + kSmokeHeight / 2),
                     0.5 + (std::tan(offset) + kHalfWidth) / width, get_row(base)};
  const bool is_visible = std::cos(offset) > 0 && box.left >= 0 && box.top >= 0 && box.right <= 1 && box.bottom <= 1;
  return is_visible ? std::optional(box) : std::nullopt;
}

// Tilt shifts the picture, which is close to a rotation at small angles.
void draw_landscape(const Landscape& landscape, const Pose& pose, AVFrame& picture) {
  const std::uint32_t seed = landscape.seed;
  for (int plane = 0; plane < 3; ++plane) {
    const int width = plane == 0 ? picture.width : picture.width / 2;
    const int height = plane == 0 ? picture.height : picture.height / 2;
    const double pixel_size = 2 * compute_half_width(pose.field_of_view_deg) / width;
    const double top = std::tan(pose.tilt_deg * kRadiansPerDegree) + pixel_size * height / 2;
    std::vector<float> nearer_crests = compute_crests(seed, 0, pose, width, pixel_size);
    for (int layer = 0; layer <= kRidgeCount; ++layer) {
      const std::vector<float> crests = std::move(nearer_crests);
      nearer_crests =
          layer < kRidgeCount ? compute_crests(seed, layer + 1, pose, width, pixel_size) : std::vector{-INFINITY};
      // Outside these elevations, the layer is absent or hidden.
      const float max_elevation = layer == 0 ? INFINITY : std::ranges::max(crests);
      const float min_elevation = std::ranges::min(nearer_crests);
      const Shade shade = get_shade(seed, layer, plane);
      for (std::ptrdiff_t row = 0; row < height; ++row) {
        const auto elevation = static_cast<float>(top - static_cast<double>(row) * pixel_size);
        if (elevation > max_elevation || elevation < min_elevation) continue;
        const MutableByteView pixels(picture.data[plane] + row * picture.linesize[plane], width);
        const float min_depth = layer == 0 ? -INFINITY : 0;
        std::ranges::transform(crests, pixels, pixels.begin(), [=](float crest, std::uint8_t background) {
          const float depth = crest - elevation;
          // A product instead of a branch lets the loop vectorize.
          const int value = std::clamp(static_cast<int>(shade.value + shade.slope * depth), 24, 228);
          return background + (value - background) * int{depth >= min_depth};
        });
      }
      if (layer == kSmokeLayer) draw_smoke(landscape, pose, pixel_size, top, plane, picture);
    }
  }
}

}  // namespace ridgeline
