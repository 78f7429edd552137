#pragma once

#include <map>

#include "steering/steering_messages.h"

namespace ridgeline {

// The last command of each client of one camera. A camera node writes these to its disk only afterwards, so the
// gateways keep a command from reaching a second boot.
class CommandLog {
 public:
  static constexpr Duration kRetention = 1h;

  // Returns false if the log has this command or a later one of its client.
  bool add_record(MonotonicTime now, const CommandRecord& record);
  void add_result(BootId camera_boot_id, const SteeringResult& result);
  // The result for a command that must not be sent to `camera_boot_id`; empty for any other.
  [[nodiscard]] std::optional<SteeringResult> find_result(BootId camera_boot_id, CommandId id) const;
  // With the time of each one's submission.
  [[nodiscard]] std::vector<std::pair<MonotonicTime, CommandRecord>> list_records(MonotonicTime now) const;

 private:
  struct Entry {
    MonotonicTime time;
    CommandRecord record;
    // An earlier command of the client was sent to another boot.
    bool spans_boots = false;
  };

  std::map<std::uint64_t, Entry> entries_;
};

}  // namespace ridgeline
