#pragma once

#include <memory>
#include <vector>

#include "core/bytes.h"
#include "testbed/model/topology.h"
#include "testbed/simulator/step.h"

namespace ridgeline {

// Holds frames between their transmission and their arrival. The sites are divided into regions of nearby sites,
// whatever the thread count. A region appends only to its own future batches and reads only the current batches of
// the regions next to it, so different regions can run one step at once without locks. A frame is copied once.
class RadioMedium {
 public:
  // `topology` must outlive the medium. No frame arrives more than `max_delay` after it was sent.
  RadioMedium(const Topology& topology, Duration max_delay);

  // Each gateway is a region by itself, and those regions come first.
  [[nodiscard]] std::size_t get_region_count() const { return regions_.size(); }
  // Here and below, sites are indices into Topology::sites.
  [[nodiscard]] const std::vector<std::uint32_t>& get_sites(std::size_t region) const { return regions_[region].sites; }

  // Calls `receive(sender, receiver, frame)` for each frame that arrives in `region` at `now`, in a fixed order.
  // Call it for every region in every step, before the region sends.
  template <typename Receive>
  void receive_frames(std::size_t region, Duration now, Receive receive) {
    begin_step(regions_[region], now);
    const std::size_t slot = get_slot(now);
    for (const std::size_t source : regions_[region].sources) {
      const Batch* batch = regions_[source].calendar[slot].get();
      if (batch == nullptr) continue;
      for (const Entry& entry : batch->entries) {
        if (entry.receiver_region != region) continue;
        receive(entry.sender, entry.receiver, ByteView(batch->bytes).subspan(entry.offset, entry.size_bytes));
      }
    }
  }

  void send_frame(std::uint32_t sender, std::size_t link_index, Duration arrival_time, ByteView frame);
  // Discards the frames of `sender` that have not arrived. Call it between steps.
  void cancel_frames(std::uint32_t sender);

 private:
  struct Entry {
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
    Duration now{};
  };

  void divide_into_regions(std::span<std::uint32_t> sites);
  void begin_step(Region& region, Duration now);
  // Rounds `time` up to a step.
  [[nodiscard]] std::size_t get_slot(Duration time) const { return (time + kStep - 1us) / kStep & slot_mask_; }

  const Topology& topology_;
  std::size_t slot_mask_;
  std::vector<Region> regions_;
  std::vector<std::uint16_t> region_by_site_;
};

}  // namespace ridgeline
