#include <fmt/format.h>
#include <sodium.h>

#include <pugixml.hpp>
#include <sstream>

#include "planning/plan_terrain.h"
#include "planning/terrain_report.h"
#include "terrain/relief.h"

namespace ridgeline {
namespace {

using Color = std::array<int, 3>;
using Attributes = std::initializer_list<std::pair<const char*, std::string>>;

constexpr Color kNoPlumeColor{215, 48, 39};
constexpr Color kNoGroundColor{253, 184, 99};
constexpr Color kSeenColor{240, 244, 240};
// The drawing's longer side, and the least width of its legend.
constexpr double kDrawingSize = 1200;
constexpr double kLegendHeight = 56;
constexpr std::uint32_t kMinImageSize = 1600;

std::string format_color(Color color) { return fmt::format("rgb({})", fmt::join(color, ",")); }
std::string format_number(double value) { return fmt::format("{:.1f}", value); }

std::string make_image_url(const ElevationGrid& grid, const Coverage& coverage) {
  const GridGeometry& geometry = coverage.geometry;
  const std::uint32_t scale = 1 + kMinImageSize / std::max(geometry.column_count, geometry.row_count);
  const std::uint32_t width = scale * geometry.column_count;
  const std::uint32_t height = scale * geometry.row_count;
  std::vector<std::uint8_t> pixels;
  for (std::uint32_t y = 0; y < height; ++y) {
    for (std::uint32_t x = 0; x < width; ++x) {
      const CoverageCell& cell = coverage.cells[std::size_t{y / scale} * geometry.column_count + x / scale];
      const double shade =
          compute_shade(grid, geometry.get_position({(x + 0.5) / scale - 0.5, (y + 0.5) / scale - 0.5}),
                        geometry.get_cell_height_m() / scale);
      const Color unseen_color = cell.plume_camera_count == 0 ? kNoPlumeColor : kNoGroundColor;
      for (const int value : cell.is_counted&& cell.ground_camera_count == 0 ? unseen_color : kSeenColor)
        pixels.push_back(std::isnan(shade) ? 0 : static_cast<std::uint8_t>(value * std::min(0.55 + 0.6 * shade, 1.0)));
      pixels.push_back(std::isnan(shade) ? 0 : cell.is_counted ? 255 : 80);
    }
  }
  const std::string file = encode_png(pixels, width, height);
  std::vector<char> text(sodium_base64_encoded_len(file.size(), sodium_base64_VARIANT_ORIGINAL));
  return std::string("data:image/png;base64,") + sodium_bin2base64(text.data(), text.size(),
                                                                   reinterpret_cast<const unsigned char*>(file.data()),
                                                                   file.size(), sodium_base64_VARIANT_ORIGINAL);
}

pugi::xml_node add_element(pugi::xml_node parent, const char* name, Attributes attributes,
                           const std::string& text = "") {
  pugi::xml_node element = parent.append_child(name);
  for (const auto& [key, value] : attributes) element.append_attribute(key) = value.c_str();
  if (!text.empty()) element.text() = text.c_str();
  return element;
}

// `title` appears under the pointer.
void add_marker(pugi::xml_node svg, Position center, double radius, const std::string& color,
                const std::string& title) {
  const pugi::xml_node circle = add_element(svg, "circle",
                                            {{"cx", format_number(center.x_m)},
                                             {"cy", format_number(center.y_m)},
                                             {"r", format_number(radius)},
                                             {"fill", color}});
  add_element(circle, "title", {}, title);
}

}  // namespace

std::string draw_coverage_map(const Plan& plan, const TerrainCheck& terrain_check) {
  const GridGeometry& geometry = terrain_check.coverage.geometry;
  const double scale = kDrawingSize / std::max(geometry.column_count, geometry.row_count);
  const double height = scale * geometry.row_count;
  const auto project = [&](GeographicPosition position) {
    const auto [column, row] = geometry.find_point(position);
    return Position{scale * (column + 0.5), scale * (row + 0.5)};
  };
  pugi::xml_document document;
  const pugi::xml_node svg =
      add_element(document, "svg",
                  {{"xmlns", "http://www.w3.org/2000/svg"},
                   {"viewBox", fmt::format("0 0 {} {:.0f}", kDrawingSize, height + kLegendHeight)},
                   {"font-family", "sans-serif"},
                   {"font-size", "13"},
                   {"style", "background: white"}});
  add_element(svg, "image",
              {{"width", format_number(scale * geometry.column_count)},
               {"height", format_number(height)},
               {"href", make_image_url(plan.terrain->grid, terrain_check.coverage)}});

  struct Style {
    Role role;
    double radius;
    const char* color;
  };
  const std::array styles{Style{Role::kRelay, 1.3, "#444"}, Style{Role::kCamera, 2.6, "#08519c"},
                          Style{Role::kGateway, 7, "black"}};
  const double marker_scale = plan.sites.size() < 200 ? 2 : 1;
  for (const auto& [role, radius, color] : styles) {
    for (const PlannedSite& site : plan.sites) {
      if (site.id.role == role)
        add_marker(svg, project(site.geographic_position), marker_scale * radius, color, site.name);
    }
  }
  constexpr const char* kRelaySiteColor = "#1a7f37";
  for (std::size_t rank = terrain_check.relay_sites.size(); rank > 0; --rank) {
    const GeographicPosition position = terrain_check.relay_sites[rank - 1].position;
    const Position center = project(position);
    add_marker(svg, center, 8, kRelaySiteColor, fmt::format("{:.5f}, {:.5f}", position.latitude, position.longitude));
    add_element(svg, "text",
                {{"x", format_number(center.x_m)},
                 {"y", format_number(center.y_m + 4.5)},
                 {"fill", "white"},
                 {"text-anchor", "middle"},
                 {"pointer-events", "none"}},
                std::to_string(rank));
  }

  Position cursor{16, height + 18};
  const auto add_legend = [&](const std::string& color, const std::string& text, double width) {
    add_marker(svg, cursor, 6, color, text);
    add_element(svg, "text", {{"x", format_number(cursor.x_m + 12)}, {"y", format_number(cursor.y_m + 4.5)}}, text);
    cursor.x_m += width;
  };
  add_legend(format_color(kNoPlumeColor),
             fmt::format("no camera sees a plume of {:g} m", plan.settings.terrain.plume_height_m), 270);
  add_legend(format_color(kNoGroundColor), "only a plume is seen, not the ground", 280);
  for (const Style& style : styles) add_legend(style.color, std::string(to_string(style.role)), 95);
  add_legend(kRelaySiteColor, "site for the next relay, by rank", 0);
  add_element(svg, "text", {{"x", "10"}, {"y", format_number(height + 44)}},
              fmt::format("North is up. The map is {:.1f} km wide, and its north-west corner is at {:.4f}, {:.4f}.",
                          geometry.column_count * geometry.get_cell_height_m() / 1000, geometry.origin.latitude,
                          std::remainder(geometry.origin.longitude, 360)));
  std::ostringstream text;
  document.save(text, "");
  return text.str();
}

}  // namespace ridgeline
