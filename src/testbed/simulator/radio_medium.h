#pragma once

#include <array>
#include <deque>
#include <memory>
#include <mutex>
#include <vector>

#include "core/radio.h"
#include "testbed/model/radio_emulator.h"
#include "testbed/simulator/prefetch.h"
#include "testbed/simulator/step.h"

namespace ridgeline {

// A copy of a frame. Its buffer is the one that the thread released last, which is still in the cache.
class FrameCopy {
 public:
  explicit FrameCopy(ByteView frame);

  [[nodiscard]] ByteView view() const { return {buffer_->data(), size_bytes_}; }
  // Lets the next copy on this thread use the buffer. view() must not be called afterwards.
  void release_buffer();

 private:
  struct alignas(kCacheLineBytes) Buffer : std::array<std::uint8_t, kMaxFrameBytes> {};
  static std::vector<std::unique_ptr<Buffer>>& get_spare_buffers();

  std::unique_ptr<Buffer> buffer_;
  std::size_t size_bytes_;
};

// Holds frames between their transmission and their arrival. The sites are divided into regions of nearby sites.
// Different regions can send and receive at once, and the order of arrival does not depend on their timing.
class RadioMedium {
 public:
  // Small enough that the busiest region, next to a gateway, is a small part of a step.
  static constexpr std::size_t kMaxRegionSiteCount = 5;

  struct Arrival {
    Duration time;
    NodeId sender;
    std::uint32_t receiver;
    // Orders the frames of one sender that arrive at the same time.
    std::uint64_t sequence;
    RadioEmulator::Airtime airtime;
    FrameCopy frame;
  };

  // `topology` must outlive the medium. Every frame takes more than `hop_delay`.
  RadioMedium(const Topology& topology, Duration hop_delay);

  // Nothing that is sent in the step at time T arrives before the step at T + get_lookahead().
  [[nodiscard]] Duration get_lookahead() const { return lookahead_; }
  // Each gateway is a region by itself, and those regions come first.
  [[nodiscard]] std::size_t get_region_count() const { return regions_.size(); }
  // Here and below, sites are indices into Topology::sites. A region's sites are in ascending order.
  [[nodiscard]] const std::vector<std::uint32_t>& get_sites(std::size_t region) const { return regions_[region].sites; }

  // Takes the frames that arrive in `region` by `last_step`, ordered by receiver and then by time. Every region must
  // have run the step at `last_step` - get_lookahead(). The result is valid until the next call for the region.
  std::span<Arrival> receive_frames(std::size_t region, Duration last_step);

  void send_frame(NodeId sender, const RadioEmulator::Delivery& delivery);
  // Discards the frames of `sender` that have not arrived. Call it between steps.
  void cancel_frames(NodeId sender);

 private:
  struct Inbox {
    std::mutex mutex;
    std::vector<Arrival> frames;
  };
  struct Region {
    std::vector<std::uint32_t> sites;
    std::vector<Arrival> arrivals;
    std::uint64_t sent_count = 0;
    // The only field that other regions use.
    alignas(kCacheLineBytes) Inbox inbox;
  };

  void divide_into_regions(std::span<std::uint32_t> sites);

  const Topology& topology_;
  Duration lookahead_;
  std::deque<Region> regions_;
  std::vector<Region*> region_by_site_;
};

}  // namespace ridgeline
