// What `ridgeline check-plan` finds. Every site is given by its index in Plan::sites.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "planning/capacity.h"

namespace ridgeline {

struct UnreachableSite {
  std::uint32_t site = 0;
  // The closest relay or gateway that has a route.
  std::uint32_t nearest_site = 0;
  double distance_m = 0;
};

// A relay or gateway that all routes of `cameras` cross.
struct SinglePoint {
  std::uint32_t site = 0;
  std::vector<std::uint32_t> cameras;
};

struct LoadCase {
  // kNoSite if every gateway is up.
  std::uint32_t failed_gateway = kNoSite;
  // Those that have a route only while the gateway is up.
  std::size_t disconnected_camera_count = 0;
  Bottleneck bottleneck;
  // The share by which every camera's bitrate could rise. It is negative in overload.
  double headroom = 0;
  // By gateway, the video of the cameras that are nearest to it.
  std::map<std::uint32_t, double> video_mbit_s;
};

// What a gateway sends to the archive, or what an archive node receives. Viewers are extra.
struct WiredLoad {
  std::uint32_t site = 0;
  double rate_mbit_s = 0;
};

struct PlanCheck {
  std::vector<UnreachableSite> unreachable_cameras;
  std::vector<UnreachableSite> unreachable_relays;
  std::uint32_t max_hop_count = 0;
  // By descending camera count.
  std::vector<SinglePoint> single_points;
  // The share of the capacity limit above which a case is overloaded.
  double max_load = 0;
  // The first has every gateway up.
  std::vector<LoadCase> load_cases;
  // The mean for one archive node over the retention period.
  double archive_bytes = 0;
  // In file order. A gateway's is the highest of all load cases.
  std::vector<WiredLoad> wired_loads;

  // An error loses video while every node works. A warning needs a failure first, or is no loss of live video.
  std::vector<std::string> errors;
  std::vector<std::string> warnings;
};

PlanCheck check_plan(const Plan& plan);

// Long lists are cut short in the text, and complete in the JSON. `more_sections` precede the errors and warnings.
std::string format_plan_check(const Plan& plan, const PlanCheck& check, std::string_view more_sections = "");
nlohmann::ordered_json make_plan_check_json(const Plan& plan, const PlanCheck& check);

}  // namespace ridgeline
