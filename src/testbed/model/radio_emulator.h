#pragma once

#include <deque>
#include <vector>

#include "core/radio.h"
#include "core/random.h"
#include "testbed/model/link_model.h"

namespace ridgeline {

// Everything that one node's emulator needs, so that a process never builds the whole topology.
struct RadioSpec {
  Position position;
  // `rate` is the one in use, and `is_half_duplex` is false for a gateway.
  RadioSettings settings;
  // In the order of Site::neighbors.
  std::vector<LinkSpec> links;
  // Every weather event of the scenario.
  std::vector<WeatherCell> weather;
};

RadioSpec make_radio_spec(const Scenario& scenario, const Topology& topology, NodeId id);
// The format is for processes of the same build.
Bytes serialize_radio_spec(const RadioSpec& spec);
std::optional<RadioSpec> parse_radio_spec(ByteView bytes);

struct RadioCounters {
  // All the time for which the transmitter was busy, as bytes at its rate.
  std::uint64_t airtime_bytes = 0;
  // These two count each neighbor of a broadcast, and each of the radio's own retries.
  std::uint64_t frames_sent = 0;
  std::uint64_t frames_lost = 0;
  // Refused by the full queue.
  std::uint64_t frames_overflowed = 0;
};

// One node's transmitter and its outgoing links. It decides each frame's fate when the frame is queued. All times are
// the test bed's.
class RadioEmulator {
 public:
  using Airtime = std::chrono::nanoseconds;
  static constexpr int kMaxAggregateFrameCount = 32;

  struct Delivery {
    NodeId receiver;
    // Never decreases on one link.
    Duration arrival_time;
    // For the receiver's add_reception().
    Airtime airtime;
    // With any corruption applied. Valid during the call.
    ByteView frame;
  };

  class Sink {
   public:
    virtual ~Sink() = default;
    // Called during transmit() for each copy that will arrive.
    virtual void deliver_frame(const Delivery& delivery) = 0;
  };

  // `sink` must outlive the emulator.
  RadioEmulator(RadioSpec spec, BootId boot_id, Sink& sink);

  // A frame for a node that is not a neighbor costs its airtime and reaches no one.
  void transmit(Duration time, std::span<const NodeId> receivers, ByteView frame);
  // Whether a frame for several receivers is one transmission, and not one for each.
  [[nodiscard]] bool has_broadcast() const { return spec_.settings.access_overhead == 0us; }
  // Call it for every frame that arrives. A half-duplex radio cannot transmit for that long.
  void add_reception(Duration arrival_time, Airtime airtime);
  // From NodeFaults. The runtime applies NodeFaults::blocks_frame() itself, at both ends of a link.
  void set_throttle(double rate_factor, Duration end_time);

  [[nodiscard]] std::span<const NodeId> get_neighbors() const { return neighbors_; }
  [[nodiscard]] const RadioSpec& get_spec() const { return spec_; }
  [[nodiscard]] const RadioCounters& get_counters() const { return counters_; }
  // When the transmitter finishes the frames that it has accepted. Never for protocol code.
  [[nodiscard]] Duration get_idle_time() const { return std::chrono::ceil<Duration>(busy_until_); }

 private:
  struct LinkState {
    FadeProcess fade;
    Duration last_arrival_time{};
    // The two fields below are cached until this time.
    Duration valid_until{};
    double bad_share = 0;
    double good_log_survival_per_byte = 0;
  };
  struct Aggregate {
    // Empty for a broadcast.
    std::optional<NodeId> receiver;
    int frame_count = 0;
    Duration hop_delay{};
    // The access overhead, until the first frame that arrives carries it to the receiver.
    Airtime unreceived_overhead{};
  };

  void transmit_unicast(Duration time, NodeId receiver, ByteView frame);
  void transmit_broadcast(Duration time, std::span<const NodeId> receivers, ByteView frame);
  // Returns false if the queue is full. Otherwise the frame has joined or started an aggregate.
  bool admit_frame(Duration time, std::optional<NodeId> receiver);
  // Occupies the transmitter for one attempt, and returns its duration.
  Airtime spend_frame_airtime(std::size_t size_bytes);
  void spend_airtime(Airtime airtime);
  [[nodiscard]] DataRate get_current_rate() const {
    return busy_until_ < throttle_end_time_ ? throttled_rate_ : spec_.settings.rate;
  }
  // Decides the fate of the attempt that ends at busy_until_. Returns whether it arrives.
  bool attempt_delivery(NodeId receiver, Airtime airtime, ByteView frame);
  void refresh_link(std::size_t link_index, Duration time);
  void deliver_copies(Delivery delivery);

  RadioSpec spec_;
  Sink& sink_;
  Random random_;
  DataRate throttled_rate_;
  Airtime throttle_end_time_{};
  Airtime busy_until_{};
  // When each frame in the queue, the one on the air included, ends.
  std::deque<Airtime> end_times_;
  Aggregate aggregate_;
  // A compact copy of LinkSpec::neighbor, for the search in attempt_delivery().
  std::vector<NodeId> neighbors_;
  std::vector<LinkState> links_;
  RadioCounters counters_;
};

}  // namespace ridgeline
