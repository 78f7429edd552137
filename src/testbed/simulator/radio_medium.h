#pragma once

#include <memory>
#include <vector>

#include "core/bytes.h"
#include "testbed/model/topology.h"
#include "testbed/simulator/step.h"

namespace ridgeline {

// Holds frames between their transmission and their arrival. The sites are divided into regions of nearby sites,
// whatever the thread count. A region appends only to its own batches beyond the lookahead, and reads only batches
// within it, so different regions can run at once without locks. A frame is copied once.
class RadioMedium {
 public:
  struct Arrival {
    Duration time;
    std::uint32_t sender;
    std::uint32_t receiver;
    ByteView frame;
  };

  // `topology` must outlive the medium. Every frame takes more than `hop_delay`, and at most `max_backlog` more.
  RadioMedium(const Topology& topology, Duration hop_delay, Duration max_backlog);

  // Nothing that is sent in the step at time T arrives before the step at T + get_lookahead().
  [[nodiscard]] Duration get_lookahead() const { return lookahead_; }
  // Each gateway is a region by itself, and those regions come first.
  [[nodiscard]] std::size_t get_region_count() const { return regions_.size(); }
  // Here and below, sites are indices into Topology::sites. A region's sites are in ascending order.
  [[nodiscard]] const std::vector<std::uint32_t>& get_sites(std::size_t region) const { return regions_[region].sites; }

  // The frames that arrive in `region` in the steps from `first_step` to `last_step`, by receiver and then by time.
  // Every region must have run the steps before `first_step`, and the range must be shorter than the lookahead.
  // The result is valid until the next call for the region, and its frames until every region has run `last_step`.
  std::span<const Arrival> receive_frames(std::size_t region, Duration first_step, Duration last_step);

  void send_frame(Duration now, std::uint32_t sender, std::size_t link_index, Duration arrival_time, ByteView frame);
  // Discards the frames of `sender` that have not arrived. Call it between steps.
  void cancel_frames(std::uint32_t sender);

 private:
  struct Entry {
    Duration arrival_time;
    std::uint32_t sender;
    std::uint32_t receiver;
    std::uint32_t offset;
    std::uint16_t size_bytes;
    std::uint16_t receiver_region;
  };
  // What one region sent that arrives in one step.
  struct Batch {
    std::vector<Entry> entries;
    Bytes bytes;
  };
  struct Region {
    std::vector<std::uint32_t> sites;
    // The regions that have a link into this one.
    std::vector<std::size_t> sources;
    // A ring, indexed by get_slot().
    std::vector<std::unique_ptr<Batch>> calendar;
    // The fields that change in every step are apart from those that other regions read.
    alignas(64) std::vector<std::unique_ptr<Batch>> spare_batches;
    // The batches before this step have been recycled.
    Duration first_live_step{};
    std::vector<Arrival> arrivals;
  };

  void divide_into_regions(std::span<std::uint32_t> sites);
  void recycle_batches(Region& region, Duration end_step);
  // Rounds `time` up to a step.
  [[nodiscard]] std::size_t get_slot(Duration time) const { return round_up_to_step(time) / kStep & slot_mask_; }

  const Topology& topology_;
  Duration lookahead_;
  std::size_t slot_mask_;
  std::vector<Region> regions_;
  std::vector<std::uint16_t> region_by_site_;
};

}  // namespace ridgeline
