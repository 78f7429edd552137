#include "camera/steering_store.h"

#include "core/state_file.h"

namespace ridgeline {
namespace {

constexpr const char* kHistoryFileName = "steering";
constexpr const char* kStalePositionFileName = "stale-position";
constexpr const char* kPatrolFileName = "patrol";
constexpr Duration kDiskPollInterval = 20ms;

// Empty if the file is absent or unreadable.
Bytes read_file(FileSystem& file_system, const char* name) {
  const std::optional<SharedBytes> bytes = read_state_file(file_system, name);
  return bytes ? Bytes(bytes->view().begin(), bytes->view().end()) : Bytes{};
}

}  // namespace

SteeringStore::SteeringStore(const NodeContext& context, SteeringController& controller)
    : file_system_(*context.file_system),
      wall_clock_(*context.wall_clock),
      controller_(controller),
      disk_(context.run_in_background) {
  if (const std::optional<SteeringHistory> history =
          parse_steering_history(read_file(file_system_, kHistoryFileName))) {
    controller.restore_history(context.boot_time, wall_clock_.get_utc(context.boot_time), *history);
  }
  stale_position_ = parse_stale_position(read_file(file_system_, kStalePositionFileName)).value_or(StalePosition{});
  controller.get_position_verifier().restore_stale_position(stale_position_);
  controller.get_patrol().set_orders(
      parse_patrol_orders(read_file(file_system_, kPatrolFileName)).value_or(PatrolOrders{}));
  patrol_id_ = controller.get_patrol().get_orders().id;
}

MonotonicTime SteeringStore::poll(MonotonicTime now) {
  disk_.poll();
  if (!disk_.is_idle()) return now + kDiskPollInterval;
  const auto write_file = [this](const char* name, Bytes bytes) {
    disk_.push([&file_system = file_system_, name, content = SharedBytes(std::move(bytes))] {
      // After an error, the next command tries again.
      replace_state_file(file_system, name, content);
      return [] {};
    });
  };
  if (controller_.has_new_history()) {
    write_file(kHistoryFileName, encode_steering_history(controller_.take_history(now, wall_clock_.get_utc(now))));
  }
  const StalePosition stale_position = controller_.get_position_verifier().get_stale_position(now);
  if (std::exchange(stale_position_, stale_position) != stale_position) {
    write_file(kStalePositionFileName, encode_stale_position(stale_position));
  }
  const PatrolOrders& orders = controller_.get_patrol().get_orders();
  if (std::exchange(patrol_id_, orders.id) != orders.id) write_file(kPatrolFileName, encode_patrol_orders(orders));
  return disk_.is_idle() ? kNever : now + kDiskPollInterval;
}

void SteeringStore::flush(MonotonicTime now) {
  disk_.wait_until_idle();
  poll(now);
  disk_.wait_until_idle();
}

}  // namespace ridgeline
