#include "gateway/distribution.h"

#include <cmath>
#include <tuple>

#include "core/random.h"

namespace ridgeline {
namespace {

// Gateways this close share a local network.
constexpr double kSiteRadiusM = 500;

double measure_distance_m(Position first, Position second) {
  return std::hypot(first.x_m - second.x_m, first.y_m - second.y_m);
}

}  // namespace

std::optional<GatewayId> choose_distributor(GatewayId self, Position own_position, CameraId camera,
                                            Position source_position, std::span<const ViewerGateway> gateways) {
  // The hash divides the cameras among the gateways of a site, and moves only those of one that fails.
  const auto get_rank = [&](const ViewerGateway& gateway) {
    return std::tuple(gateway.is_cut_off,
                      std::floor(measure_distance_m(gateway.position, source_position) / kSiteRadiusM),
                      mix_seed(camera, gateway.id));
  };
  const ViewerGateway* first = nullptr;
  const ViewerGateway* first_in_site = nullptr;
  for (const ViewerGateway& gateway : gateways) {
    if (first == nullptr || get_rank(gateway) < get_rank(*first)) first = &gateway;
    if (gateway.is_cut_off || measure_distance_m(gateway.position, own_position) > kSiteRadiusM) continue;
    if (first_in_site == nullptr || get_rank(gateway) < get_rank(*first_in_site)) first_in_site = &gateway;
  }
  if (first_in_site != nullptr && first_in_site->id != self) return first_in_site->id;
  return first == nullptr || first->id == self ? std::nullopt : std::optional(first->id);
}

}  // namespace ridgeline
