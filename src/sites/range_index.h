#pragma once

#include <algorithm>
#include <map>

#include "sites/site.h"

namespace ridgeline {

// Finds the sites within radio range of a position, through a grid whose cells are one range wide.
class RangeIndex {
 public:
  explicit RangeIndex(double range_m) : range_m_(range_m) {}

  void add_site(std::uint32_t index, Position position) { cells_[get_cell(position)].emplace_back(index, position); }

  // Ascending.
  [[nodiscard]] std::vector<std::uint32_t> find_sites_in_range(Position position) const {
    std::vector<std::uint32_t> indices;
    const auto [column, row] = get_cell(position);
    for (int offset = 0; offset < 9; ++offset) {
      const auto cell = cells_.find({column + offset % 3 - 1, row + offset / 3 - 1});
      if (cell == cells_.end()) continue;
      for (const auto& [index, site_position] : cell->second) {
        if (compute_distance_m(position, site_position) <= range_m_) indices.push_back(index);
      }
    }
    std::ranges::sort(indices);
    return indices;
  }

 private:
  using Cell = std::pair<std::int64_t, std::int64_t>;

  [[nodiscard]] Cell get_cell(Position position) const {
    return {std::llround(std::floor(position.x_m / range_m_)), std::llround(std::floor(position.y_m / range_m_))};
  }

  double range_m_;
  std::map<Cell, std::vector<std::pair<std::uint32_t, Position>>> cells_;
};

}  // namespace ridgeline
