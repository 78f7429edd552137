#include "testbed/simulator/radio_medium.h"

#include <algorithm>
#include <cstring>
#include <numeric>

namespace ridgeline {
namespace {

constexpr std::size_t kMaxSpareBufferCount = 4096;

}  // namespace

FrameCopy::FrameCopy(ByteView frame) : size_bytes_(frame.size()) {
  auto& spare_buffers = get_spare_buffers();
  if (spare_buffers.empty()) spare_buffers.push_back(std::make_unique_for_overwrite<Buffer>());
  buffer_ = std::move(spare_buffers.back());
  spare_buffers.pop_back();
  std::memcpy(buffer_->data(), frame.data(), frame.size());
}

void FrameCopy::release_buffer() {
  auto& spare_buffers = get_spare_buffers();
  if (spare_buffers.size() < kMaxSpareBufferCount) spare_buffers.push_back(std::move(buffer_));
}

std::vector<std::unique_ptr<FrameCopy::Buffer>>& FrameCopy::get_spare_buffers() {
  thread_local std::vector<std::unique_ptr<Buffer>> buffers;
  return buffers;
}

RadioMedium::RadioMedium(const Topology& topology, Duration hop_delay)
    : topology_(topology), lookahead_((hop_delay / kStep + 1) * kStep), region_by_site_(topology.sites.size()) {
  std::vector<std::uint32_t> sites(topology.relay_count + topology.camera_count);
  std::iota(sites.begin(), sites.end(), 0);
  for (GatewayId gateway = 0; gateway < topology.gateway_count; ++gateway) {
    regions_.emplace_back().sites = {topology.get_site_index({Role::kGateway, gateway})};
  }
  divide_into_regions(sites);
  for (Region& region : regions_) {
    for (const std::uint32_t site : region.sites) region_by_site_[site] = &region;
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

std::span<RadioMedium::Arrival> RadioMedium::receive_frames(std::size_t region, Duration last_step) {
  std::vector<Arrival>& arrivals = regions_[region].arrivals;
  {
    Inbox& inbox = regions_[region].inbox;
    const std::scoped_lock lock(inbox.mutex);
    const auto due = std::ranges::partition(inbox.frames, [&](const Arrival& frame) { return frame.time > last_step; });
    arrivals.assign(std::make_move_iterator(due.begin()), std::make_move_iterator(due.end()));
    inbox.frames.erase(due.begin(), due.end());
  }
  std::ranges::sort(arrivals, [](const Arrival& left, const Arrival& right) {
    return std::tie(left.receiver, left.time, left.sender, left.sequence) <
           std::tie(right.receiver, right.time, right.sender, right.sequence);
  });
  return arrivals;
}

void RadioMedium::send_frame(NodeId sender, const RadioEmulator::Delivery& delivery) {
  Arrival arrival{.time = delivery.arrival_time,
                  .sender = sender,
                  .receiver = topology_.get_site_index(delivery.receiver),
                  .sequence = region_by_site_[topology_.get_site_index(sender)]->sent_count++,
                  .airtime = delivery.airtime,
                  .frame = FrameCopy(delivery.frame)};
  Inbox& inbox = region_by_site_[arrival.receiver]->inbox;
  const std::scoped_lock lock(inbox.mutex);
  inbox.frames.push_back(std::move(arrival));
}

void RadioMedium::cancel_frames(NodeId sender) {
  for (const std::uint32_t neighbor : topology_.get_site(sender).neighbors) {
    std::erase_if(region_by_site_[neighbor]->inbox.frames,
                  [&](const Arrival& frame) { return frame.sender == sender; });
  }
}

}  // namespace ridgeline
