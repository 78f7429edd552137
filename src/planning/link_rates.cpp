#include "planning/link_rates.h"

#include <boost/algorithm/string.hpp>

#include "planning/report_text.h"

namespace ridgeline {
namespace {

constexpr const char* kColumn = "link_rates_mbit_s";

// Splits "R3=26; R4 = 6,5" into ids and rates. A comma is a decimal separator here.
std::vector<std::pair<std::string, double>> parse_entries(const SiteRecord& record) {
  std::vector<std::string> entries;
  std::vector<std::pair<std::string, double>> rates;
  for (std::string& entry : boost::split(entries, record.fields.at(kColumn), boost::is_any_of(";|\n"))) {
    boost::trim(entry);
    if (entry.empty()) continue;
    const std::size_t separator = entry.find('=');
    if (std::ranges::count(entry, '=') != 1 || separator == 0 || separator + 1 == entry.size()) {
      record.throw_error(fmt::format(R"({} must be a list like "R3=26; R4=52", got the entry "{}")", kColumn, entry));
    }
    const SiteRecord cell{record.location, {{kColumn, boost::trim_copy(entry.substr(separator + 1))}}};
    rates.emplace_back(boost::trim_copy(entry.substr(0, separator)),
                       *cell.find_number(kColumn, kMinRateMbitS, kMaxRadioRateMbitS));
  }
  return rates;
}

std::optional<double> find_listed_rate(const PlannedSite& site, std::uint32_t neighbor) {
  const auto entry = site.link_rates_mbit_s.find(neighbor);
  return entry == site.link_rates_mbit_s.end() ? std::nullopt : std::optional(entry->second);
}

}  // namespace

void read_link_rates(Plan& plan) {
  std::vector<std::string> unlinked_pairs;
  for (PlannedSite& site : plan.sites) {
    if (!site.record.fields.contains(kColumn)) continue;
    for (const auto& [label, rate_mbit_s] : parse_entries(site.record)) {
      bool has_link = false;
      for (const std::uint32_t neighbor : site.neighbors) {
        if (plan.sites[neighbor].label != label) continue;
        has_link = true;
        if (!site.link_rates_mbit_s.emplace(neighbor, rate_mbit_s).second) {
          site.record.throw_error(fmt::format(R"({} names "{}" twice)", kColumn, label));
        }
      }
      if (!has_link) unlinked_pairs.push_back(fmt::format("{} to {}", site.label, label));
    }
  }
  if (unlinked_pairs.empty()) return;
  plan.warnings.push_back(
      fmt::format("{} names links that do not exist: {}", kColumn, format_list(unlinked_pairs, 10)));
}

double get_link_rate_mbit_s(const Plan& plan, std::uint32_t sender, std::uint32_t receiver) {
  const PlannedSite& site = plan.sites[sender];
  std::optional<double> listed_rate = find_listed_rate(site, receiver);
  if (!listed_rate) listed_rate = find_listed_rate(plan.sites[receiver], sender);
  if (!listed_rate) return site.rate_mbit_s.value_or(kAssumedRateMbitS);
  return std::min(*listed_rate, site.rate_mbit_s.value_or(kMaxRadioRateMbitS));
}

}  // namespace ridgeline
