#include "testbed/simulator/radio_medium.h"

#include <algorithm>
#include <bit>
#include <limits>
#include <numeric>
#include <set>

namespace ridgeline {
namespace {

// Small enough that the busiest region, next to a gateway, is a small part of a step.
constexpr std::size_t kMaxRegionSiteCount = 20;

}  // namespace

RadioMedium::RadioMedium(const Topology& topology, Duration hop_delay, Duration max_backlog)
    : topology_(topology),
      lookahead_((hop_delay / kStep + 1) * kStep),
      slot_mask_(std::bit_ceil<std::size_t>((max_backlog + 2 * lookahead_) / kStep + 4) - 1),
      region_by_site_(topology.sites.size()) {
  std::vector<std::uint32_t> sites(topology.relay_count + topology.camera_count);
  std::iota(sites.begin(), sites.end(), 0);
  for (GatewayId gateway = 0; gateway < topology.gateway_count; ++gateway) {
    regions_.emplace_back().sites = {topology.get_site_index({Role::kGateway, gateway})};
  }
  divide_into_regions(sites);
  RIDGELINE_CHECK(regions_.size() <= std::numeric_limits<std::uint16_t>::max());
  for (std::size_t region = 0; region < regions_.size(); ++region) {
    for (const std::uint32_t site : regions_[region].sites) region_by_site_[site] = static_cast<std::uint16_t>(region);
  }
  for (Region& region : regions_) {
    std::set<std::size_t> sources;
    for (const std::uint32_t site : region.sites) {
      for (const std::uint32_t neighbor : topology.sites[site].neighbors) sources.insert(region_by_site_[neighbor]);
    }
    region.sources.assign(sources.begin(), sources.end());
    region.calendar.resize(slot_mask_ + 1);
  }
}

// Halves the sites across their longer extent until each part is small enough.
void RadioMedium::divide_into_regions(std::span<std::uint32_t> sites) {
  if (sites.size() <= kMaxRegionSiteCount) {
    std::ranges::sort(sites);
    regions_.emplace_back().sites.assign(sites.begin(), sites.end());
    return;
  }
  const auto sort_along = [&](double Position::*axis) {
    const auto get_coordinate = [&](std::uint32_t site) { return topology_.sites[site].position.*axis; };
    std::ranges::stable_sort(sites, {}, get_coordinate);
    return get_coordinate(sites.back()) - get_coordinate(sites.front());
  };
  const double width_m = sort_along(&Position::x_m);
  if (sort_along(&Position::y_m) < width_m) sort_along(&Position::x_m);
  divide_into_regions(sites.first(sites.size() / 2));
  divide_into_regions(sites.subspan(sites.size() / 2));
}

void RadioMedium::recycle_batches(Region& region, Duration end_step) {
  for (; region.first_live_step < end_step; region.first_live_step += kStep) {
    std::unique_ptr<Batch>& batch = region.calendar[get_slot(region.first_live_step)];
    if (!batch) continue;
    batch->entries.clear();
    batch->bytes.clear();
    region.spare_batches.push_back(std::move(batch));
  }
}

std::span<const RadioMedium::Arrival> RadioMedium::receive_frames(std::size_t region, Duration first_step,
                                                                  Duration last_step) {
  recycle_batches(regions_[region], first_step);
  std::vector<Arrival>& arrivals = regions_[region].arrivals;
  arrivals.clear();
  for (const std::size_t source : regions_[region].sources) {
    for (Duration step = first_step; step <= last_step; step += kStep) {
      const Batch* batch = regions_[source].calendar[get_slot(step)].get();
      if (batch == nullptr) continue;
      for (const Entry& entry : batch->entries) {
        if (entry.receiver_region != region) continue;
        arrivals.push_back({entry.arrival_time, entry.sender, entry.receiver,
                            ByteView(batch->bytes).subspan(entry.offset, entry.size_bytes)});
      }
    }
  }
  // One sender's frames of equal time are in one batch, where the address gives the order of sending.
  std::ranges::sort(arrivals, {}, [](const Arrival& arrival) {
    return std::tuple(arrival.receiver, arrival.time.count(), arrival.sender, arrival.frame.data());
  });
  return arrivals;
}

void RadioMedium::send_frame(Duration now, std::uint32_t sender, std::size_t link_index, Duration arrival_time,
                             ByteView frame) {
  // A node's clock has a resolution of 1 us, which can hide a shorter transmission time.
  arrival_time = std::max(arrival_time, now + lookahead_ - kStep + 1us);
  Region& region = regions_[region_by_site_[sender]];
  std::unique_ptr<Batch>& batch = region.calendar[get_slot(arrival_time)];
  if (!batch) {
    if (region.spare_batches.empty()) region.spare_batches.push_back(std::make_unique<Batch>());
    batch = std::move(region.spare_batches.back());
    region.spare_batches.pop_back();
  }
  const std::uint32_t receiver = topology_.sites[sender].neighbors[link_index];
  batch->entries.push_back({.arrival_time = arrival_time,
                            .sender = sender,
                            .receiver = receiver,
                            .offset = static_cast<std::uint32_t>(batch->bytes.size()),
                            .size_bytes = static_cast<std::uint16_t>(frame.size()),
                            .receiver_region = region_by_site_[receiver]});
  batch->bytes.insert(batch->bytes.end(), frame.begin(), frame.end());
}

void RadioMedium::cancel_frames(std::uint32_t sender) {
  for (const std::unique_ptr<Batch>& batch : regions_[region_by_site_[sender]].calendar) {
    if (batch) std::erase_if(batch->entries, [&](const Entry& entry) { return entry.sender == sender; });
  }
}

}  // namespace ridgeline
