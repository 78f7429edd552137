#include "camera/steering_store.h"

#include <algorithm>
#include <system_error>

namespace ridgeline {
namespace {

constexpr const char* kFileName = "steering";
constexpr const char* kNextFileName = "steering.next";
constexpr std::size_t kMaxFileBytes = std::size_t{1} << 20;
constexpr Duration kDiskPollInterval = 20ms;

std::optional<SteeringHistory> read_history(FileSystem& file_system) try {
  const std::vector<std::string> names = file_system.list_files();
  if (std::ranges::count(names, kFileName) == 0) return std::nullopt;
  const std::unique_ptr<File> file = file_system.open_file(kFileName);
  const SharedBytes bytes = file->read(0, std::min<std::uint64_t>(file->get_size(), kMaxFileBytes));
  return parse_steering_history({bytes.view().begin(), bytes.view().end()});
} catch (const std::system_error&) {
  return std::nullopt;
}

void write_history(FileSystem& file_system, const SharedBytes& bytes) try {
  std::unique_ptr<File> file = file_system.open_file(kNextFileName);
  if (file->get_size() > 0) {
    file.reset();
    file_system.remove_file(kNextFileName);
    file = file_system.open_file(kNextFileName);
  }
  file->append({&bytes, 1});
  file->sync();
  file_system.rename_file(kNextFileName, kFileName);
  file_system.sync_directory();
} catch (const std::system_error&) {
  // The next command tries again.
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
      write_history(file_system, bytes);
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
