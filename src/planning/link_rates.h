// The site list's column `link_rates_mbit_s`.
#pragma once

#include "planning/plan.h"

namespace ridgeline {

// Fills PlannedSite::link_rates_mbit_s, and warns of entries without a link. Throws ConfigError.
void read_link_rates(Plan& plan);

// The rate at which the site at `sender` reaches its neighbor at `receiver`.
double get_link_rate_mbit_s(const Plan& plan, std::uint32_t sender, std::uint32_t receiver);

}  // namespace ridgeline
