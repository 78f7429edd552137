#pragma once

#include <boost/container/flat_map.hpp>

#include "mesh/neighbor.h"

namespace ridgeline {

// What the airtime of each of a node's radios costs beyond that of an idle radio, as a multiple of it. A price is the
// dual variable of the radio's capacity: it rises while the radio is too busy, until another route is as cheap.
class RadioPrices {
 public:
  // `queue_delay` is the node's smoothed wait, which also shows a shortage of CPU time and a channel that others use.
  void update_price(MonotonicTime now, const ChannelScheduler& channel, Duration queue_delay);
  // It adds to the price of every radio's transmissions.
  void set_battery_price(double price) { battery_price_ = price; }

  // Of both ends of the link.
  [[nodiscard]] double compute_link_price(const Neighbor& neighbor) const;
  // What `sender` pays for this node's airtime. If it is null, the least that any neighbor pays.
  [[nodiscard]] float compute_reception_price(const Neighbor* sender) const;

 private:
  struct Radio {
    double price = 0;
    double reception_price = 0;
    double mean_load_price = 0;
    MonotonicTime update_time = kDistantPast;
  };

  [[nodiscard]] Radio get_radio(const Neighbor& neighbor) const;

  boost::container::flat_map<RadioIndex, Radio> radios_;
  double battery_price_ = 0;
};

}  // namespace ridgeline
