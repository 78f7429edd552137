#pragma once

#include <vector>

#include "core/prefetch.h"
#include "core/radio.h"
#include "core/random.h"
#include "testbed/model/link_model.h"
#include "testbed/model/node_clock.h"

namespace ridgeline {

// Everything that one node's emulator needs, so that a process never builds the whole topology.
struct RadioSpec {
  Position position;
  DataRate rate;
  Duration drift_period{};
  Duration hop_delay{};
  double corruption_rate = 0;
  double duplication_rate = 0;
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
  // Includes kFrameOverheadBytes per frame. A broadcast counts once.
  std::uint64_t airtime_bytes = 0;
  // A broadcast counts once per neighbor in these two.
  std::uint64_t frames_sent = 0;
  std::uint64_t frames_lost = 0;
  // Refused because the backlog exceeded kMaxRadioBacklog.
  std::uint64_t frames_overflowed = 0;
};

inline constexpr Duration kMaxRadioBacklog = 1s;

// One node's transmitter and its outgoing links. It decides each frame's fate when the frame is queued.
class RadioEmulator final : public Radio {
 public:
  class Sink {
   public:
    virtual ~Sink() = default;
    // Called during send() or broadcast() for each copy that will arrive, with any corruption applied. `link_index`
    // indexes RadioSpec::links. `arrival_time` is a test bed time and never decreases. `frame` is valid in the call.
    virtual void deliver_frame(std::size_t link_index, Duration arrival_time, ByteView frame) = 0;
  };

  // `clock` and `sink` must outlive the emulator.
  RadioEmulator(RadioSpec spec, BootId boot_id, const NodeClock& clock, Sink& sink);

  // A frame for a node that is not a neighbor costs its airtime and reaches no one.
  void send(MonotonicTime now, NodeId neighbor, ByteView frame) override;
  void broadcast(MonotonicTime now, ByteView frame) override;
  [[nodiscard]] DataRate get_rate() const override { return rate_; }
  [[nodiscard]] Duration get_backlog(MonotonicTime now) const override;

  // From NodeFaults::rate_factor. The runtime applies NodeFaults::blocks_frame() itself, at both ends of a link.
  void set_rate_factor(double factor);

  void list_working_set(WorkingSet& set) const {
    set.add_elements(neighbors_);
    set.add_address(links_.data());
    set.add_address(spec_.links.data());
  }
  void prefetch_links() const {
    prefetch_elements(neighbors_);
    prefetch_elements(links_);
  }
  [[nodiscard]] NodeId get_neighbor(std::size_t link_index) const { return neighbors_[link_index]; }
  [[nodiscard]] const RadioSpec& get_spec() const { return spec_; }
  [[nodiscard]] const RadioCounters& get_counters() const { return counters_; }

 private:
  struct LinkState {
    FadeProcess fade;
    // The two fields below are cached until this time.
    Duration valid_until{};
    double bad_share = 0;
    double good_log_survival_per_byte = 0;
  };

  [[nodiscard]] Duration to_testbed_time(MonotonicTime now) const;
  // Returns the time at which the transmission ends, or nothing if the backlog is full.
  std::optional<Duration> reserve_airtime(MonotonicTime now, std::size_t size_bytes);
  void refresh_link(std::size_t link_index, Duration time);
  void transmit_on_link(std::size_t link_index, Duration time, ByteView frame);

  RadioSpec spec_;
  const NodeClock& clock_;
  Sink& sink_;
  Random random_;
  DataRate rate_;
  std::chrono::nanoseconds busy_until_{};
  // A node makes many calls with the same `now`.
  mutable std::pair<MonotonicTime, Duration> last_conversion_{kNever, Duration::max()};
  // A compact copy of LinkSpec::neighbor, for the search in send().
  std::vector<NodeId> neighbors_;
  std::vector<LinkState> links_;
  RadioCounters counters_;
};

}  // namespace ridgeline
