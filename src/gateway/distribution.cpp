#include "gateway/distribution.h"

#include <algorithm>
#include <cmath>
#include <tuple>
#include <vector>

#include "core/random.h"

namespace ridgeline {
namespace {

// Gateways this close share a local network.
constexpr double kSiteRadiusM = 500;

// A gateway that would keep under an eighth of its work keeps none, so that no camera depends on it.
constexpr int kMaxExcessLevel = 6;

// The lowest level that only a third of `levels` exceed, or one of two.
int find_common_level(std::vector<int>& levels) {
  std::ranges::sort(levels, std::greater());
  return levels.empty() ? 0 : levels[(levels.size() + 1) / 3];
}

double measure_distance_m(Position first, Position second) {
  const double east_m = first.x_m - second.x_m;
  const double north_m = first.y_m - second.y_m;
  return std::sqrt(east_m * east_m + north_m * north_m);
}

}  // namespace

bool is_same_site(Position first, Position second) { return measure_distance_m(first, second) <= kSiteRadiusM; }

void assign_work_shares(std::span<ViewerGateway> gateways) {
  std::vector<int> levels;
  for (const ViewerGateway& gateway : gateways) levels.push_back(gateway.relief_level);
  const int common_level = find_common_level(levels);
  for (ViewerGateway& gateway : gateways) {
    levels.clear();
    for (const ViewerGateway& other : gateways) {
      if (is_same_site(other.position, gateway.position)) levels.push_back(other.relief_level);
    }
    const int excess = gateway.relief_level - std::max(common_level, levels.size() > 1 ? find_common_level(levels) : 0);
    gateway.work_share = excess > kMaxExcessLevel ? 0 : std::exp2(-std::max(excess, 0) / 2.0);
  }
}

std::optional<GatewayId> choose_distributor(GatewayId self, Position own_position, CameraId camera,
                                            Position source_position, std::span<const ViewerGateway> gateways) {
  // Weighted rendezvous hashing divides the cameras within a site, and moves only those that a gateway gives up.
  const auto get_rank = [&](const ViewerGateway& gateway) {
    const double variate = -std::log1p(-std::ldexp(static_cast<double>(mix_seed(camera, gateway.id) >> 11), -53));
    return std::tuple(gateway.is_cut_off, gateway.work_share == 0,
                      std::floor(measure_distance_m(gateway.position, source_position) / kSiteRadiusM),
                      gateway.work_share == 0 ? variate : variate / gateway.work_share);
  };
  const ViewerGateway* first = nullptr;
  const ViewerGateway* first_in_site = nullptr;
  decltype(get_rank(*first)) first_rank;
  decltype(get_rank(*first)) first_site_rank;
  for (const ViewerGateway& gateway : gateways) {
    const auto rank = get_rank(gateway);
    if (first == nullptr || rank < first_rank) std::tie(first, first_rank) = std::pair(&gateway, rank);
    if (gateway.is_cut_off || !is_same_site(gateway.position, own_position)) continue;
    if (first_in_site == nullptr || rank < first_site_rank)
      std::tie(first_in_site, first_site_rank) = std::pair(&gateway, rank);
  }
  if (first_in_site != nullptr && first_in_site->id != self) return first_in_site->id;
  return first == nullptr || first->id == self ? std::nullopt : std::optional(first->id);
}

}  // namespace ridgeline
