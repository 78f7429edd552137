#include "camera/steering_store.h"

#include "core/state_file.h"

namespace ridgeline {
namespace {

constexpr const char* kFileName = "steering";
constexpr Duration kDiskPollInterval = 20ms;

std::optional<SteeringHistory> read_history(FileSystem& file_system) {
  const std::optional<SharedBytes> bytes = read_state_file(file_system, kFileName);
  return bytes ? parse_steering_history({bytes->view().begin(), bytes->view().end()}) : std::nullopt;
}

}  // namespace

SteeringStore::SteeringStore(const NodeContext& context, SteeringController& controller)
    : file_system_(*context.file_system),
      wall_clock_(*context.wall_clock),
      controller_(controller),
      disk_(context.run_in_background) {
  if (const std::optional<SteeringHistory> history = read_history(file_system_)) {
    controller.restore_history(context.boot_time, wall_clock_.get_utc(context.boot_time), *history);
  }
}

MonotonicTime SteeringStore::poll(MonotonicTime now) {
  disk_.poll();
  if (disk_.is_idle() && controller_.has_new_history()) {
    const SharedBytes bytes(encode_steering_history(controller_.take_history(now, wall_clock_.get_utc(now))));
    disk_.push([&file_system = file_system_, bytes] {
      // After an error, the next command tries again.
      replace_state_file(file_system, kFileName, bytes);
      return [] {};
    });
  }
  return disk_.is_idle() ? kNever : now + kDiskPollInterval;
}

void SteeringStore::flush(MonotonicTime now) {
  disk_.wait_until_idle();
  poll(now);
  disk_.wait_until_idle();
}

}  // namespace ridgeline
