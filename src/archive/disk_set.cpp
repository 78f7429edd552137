#include "archive/disk_set.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>

#include "archive/file_names.h"
#include "archive/file_reader.h"
#include "archive/hold_store.h"

namespace ridgeline::archive {
namespace {

constexpr Duration kCheckInterval = 1s;
// Long enough for a disk to spin up. A later one is attached while the node runs.
constexpr Duration kBootTimeout = 15s;
constexpr Duration kStallTimeout = 2s;
// Reads of one disk that are closer than the first belong to one burst. The scrub yields for the second.
constexpr Duration kMaxBurstGap = 1s;
constexpr Duration kMaxBurstDuration = 20s;
constexpr Duration kSlowDiskPenalty = 1min;
// Four disks take ten times the valley's input. More would multiply the files: 185,000 hold its 30 days.
constexpr std::size_t kMaxStripeCount = 4;
// Disks whose free space differs by less take turns.
constexpr std::uint64_t kFreeSpaceResolutionBytes = std::uint64_t{64} << 30;
// Keeps sums from overflowing.
constexpr std::uint64_t kMaxFreeBytes = std::uint64_t{1} << 53;

std::string find_identity(const std::vector<std::string>& names) {
  const auto name = std::ranges::find_if(names, [](const auto& other) { return other.starts_with(kIdentityPrefix); });
  return name == names.end() ? "" : *name;
}

void write_identity(FileSystem& file_system, const std::string& identity) {
  file_system.open_file(identity);
  file_system.sync_directory();
}

// A full disk counts as writable, since deletions make room on it. Throws if the disk has failed.
bool test_writing(FileSystem& file_system) try {
  probe_disk(file_system, "probe");
  return true;
} catch (const std::system_error& error) {
  if (is_damage_error(error)) throw;
  return error.code() == std::errc::no_space_on_device;
}

}  // namespace

void probe_disk(FileSystem& file_system, const std::string& file_name) {
  constexpr std::size_t kProbeBytes = 4096;
  std::exception_ptr error;
  try {
    const SharedBytes content{Bytes(kProbeBytes)};
    const std::unique_ptr<File> file = file_system.open_file(file_name);
    file->append({&content, 1});
    file->sync();
    file->evict_pages(kProbeBytes);
    file->read(0, kProbeBytes);
  } catch (const std::system_error&) {
    error = std::current_exception();
  }
  try {
    file_system.remove_file(file_name);
  } catch (const std::system_error& removal_error) {
    if (!error || is_damage_error(removal_error)) throw;
  }
  if (error) std::rethrow_exception(error);
}

DiskSet::DiskSet(const NodeContext& context)
    : node_(context.id),
      boot_id_(context.boot_id),
      is_ready_(context.footage_disks.empty()),
      now_(context.boot_time),
      boot_time_(context.boot_time) {
  states_.push_back({.disk = {"data_directory", context.file_system, context.disk_queue}});
  for (const Disk& disk : context.footage_disks) states_.push_back({.disk = disk});
}

std::vector<DiskSet::Change> DiskSet::restart() {
  std::vector<Change> changes;
  for (DiskIndex disk = 1; disk < get_count(); ++disk) {
    changes.push_back({disk});
    states_[disk] = {.disk = states_[disk].disk};
  }
  is_ready_ = !has_footage_disks();
  boot_time_ = now_;
  return changes;
}

std::vector<DiskSet::Change> DiskSet::poll(MonotonicTime now) {
  // While the process was paused, completions may have queued up.
  const bool was_paused = now - std::exchange(now_, now) > kStallTimeout / 2;
  for (State& state : states_) {
    if (was_paused) state.progress_time = now;
    update_stall(state);
  }
  for (State& state : std::span(states_).subspan(1)) {
    if (!state.check && now >= state.next_check_time) start_check(state);
  }
  std::vector<Change> changes;
  is_ready_ = is_ready_ || establish_identity();
  for (DiskIndex disk = 1; is_ready_ && disk < get_count(); ++disk) {
    if (states_[disk].check && states_[disk].check->is_done) finish_check(disk, changes);
    if (states_[disk].is_online && states_[disk].mount_generation != get_file_system(disk).get_mount_generation())
      set_offline(disk, "it has been unmounted", changes);
    if (DiskTaskPointer<>& write = states_[disk].identity_write;
        write && write->is_done && std::exchange(write, nullptr)->error)
      set_offline(disk, "its file " + identity_ + " cannot be written", changes);
    if (states_[disk].is_stalled) set_offline(disk, "its reads do not complete", changes);
  }
  return changes;
}

void DiskSet::record_read(State& state) {
  if (now_ > std::exchange(state.last_read_time, now_) + kMaxBurstGap) state.burst_start_time = now_;
}

bool DiskSet::is_in_read_burst(DiskIndex disk) const {
  const State& state = states_[disk];
  return now_ < std::min(state.last_read_time + kMaxBurstGap, state.burst_start_time + kMaxBurstDuration);
}

void DiskSet::update_stall(State& state) {
  const auto [started_count, completed_count] = *state.activity;
  if (std::exchange(state.last_completed_count, completed_count) != completed_count || started_count == completed_count)
    state.progress_time = now_;
  state.is_stalled = now_ - state.progress_time > kStallTimeout;
}

// A listing follows the queued removals. Other checks do not wait for them.
void DiskSet::start_check(State& state) {
  const bool is_attaching = !state.is_online;
  const bool probes = std::exchange(state.needs_probe, false) || !state.is_writable;
  state.next_check_time = now_ + kCheckInterval;
  state.check = start_disk_task(state.disk, is_attaching ? IoClass::kBackground : IoClass::kCommit,
                                [is_attaching, probes](FileSystem& file_system) {
                                  CheckResult result{.free_bytes = file_system.get_free_bytes()};
                                  result.mount_generation = file_system.get_mount_generation();
                                  if (probes) result.is_writable = test_writing(file_system);
                                  if (!is_attaching) return result;
                                  result.names = file_system.list_files();
                                  result.hold_copy = HoldStore::read_copy(file_system);
                                  return result;
                                });
}

bool DiskSet::establish_identity() try {
  const std::span<State> disks = std::span(states_).subspan(1);
  const auto is_checked = [](const State& state) { return !state.check || state.check->is_done; };
  if (now_ < boot_time_ + kBootTimeout && !std::ranges::all_of(disks, is_checked)) return false;
  identity_ = find_identity(get_file_system(kDataDirectory).list_files());
  accepts_unmarked_files_ = identity_.empty();
  if (!identity_.empty()) return true;
  std::map<std::string, int> votes;
  for (State& state : disks) {
    if (!state.check || !state.check->is_done) continue;
    if (!state.check->error) ++votes[find_identity(state.check->get_result().names.value())];
  }
  if (votes.empty()) throw std::runtime_error("none of archive.disks is usable; each must be an existing directory");
  votes.erase("");
  accepts_unmarked_files_ = votes.empty();
  identity_ = votes.empty() ? fmt::format("{}{:016x}", kIdentityPrefix, static_cast<std::uint64_t>(boot_id_))
                            : std::ranges::max_element(votes, {}, [](const auto& vote) { return vote.second; })->first;
  write_identity(get_file_system(kDataDirectory), identity_);
  return true;
} catch (const std::runtime_error& error) {
  if (std::exchange(states_[kDataDirectory].error, error.what()) != error.what())
    spdlog::error("{}: {}", to_string(node_), error.what());
  for (State& state : states_) {
    if (state.check && state.check->is_done && state.check->error) state.check.reset();
  }
  return false;
}

void DiskSet::verify_files(const std::vector<std::string>& names) const {
  bool has_footage = false;
  for (const std::string& name : names) {
    const auto parsed = parse_file_name(name);
    if (name == kHoldFileName || (parsed && parsed->second == FileKind::kSegment))
      throw std::runtime_error(fmt::format("it has the file {}, which belongs in data_directory", name));
    has_footage = has_footage || parsed;
  }
  const std::string identity = find_identity(names);
  if (has_footage && identity != identity_ && !(identity.empty() && accepts_unmarked_files_))
    throw std::runtime_error("it has another node's footage; empty it, or import that with `ridgeline restore`");
}

void DiskSet::finish_check(DiskIndex disk, std::vector<Change>& changes) {
  State& state = states_[disk];
  const DiskTaskPointer<CheckResult> check = std::exchange(state.check, nullptr);
  try {
    CheckResult& result = check->get_result();
    state.free_bytes = std::min(result.free_bytes, kMaxFreeBytes);
    if (state.is_stalled || state.is_online == result.names.has_value()) return;
    if (!result.names) {
      state.is_writable = result.is_writable.value_or(state.is_writable);
      return;
    }
    verify_files(*result.names);
    state.mount_generation = result.mount_generation;
    state.is_writable = result.is_writable.value();
    if (const std::string identity = find_identity(*result.names); identity != identity_ && state.is_writable) {
      const auto write = [identity, new_identity = identity_](FileSystem& file_system) {
        if (!identity.empty()) file_system.remove_file(identity);
        write_identity(file_system, new_identity);
        return std::monostate();
      };
      state.identity_write = start_task(disk, IoClass::kBackground, write);
    }
    state.hold_copy = std::move(result.hold_copy);
    if (!std::exchange(state.error, "").empty())
      spdlog::info("{}: disk {} is online", to_string(node_), state.disk.name);
    state.is_online = true;
    changes.push_back({disk, *std::move(result.names)});
  } catch (const std::runtime_error& error) {
    set_offline(disk, error.what(), changes);
  }
}

void DiskSet::set_offline(DiskIndex disk, const std::string& error, std::vector<Change>& changes) {
  State& state = states_[disk];
  if (std::exchange(state.error, error) != error)
    spdlog::error("{}: disk {} is offline: {}", to_string(node_), state.disk.name, error);
  state.is_writable = false;
  if (std::exchange(state.is_online, false)) changes.push_back({disk});
}

bool DiskSet::report_write_error(DiskIndex disk) {
  report_error(disk);
  states_[disk].exclusion_end_time = std::max(states_[disk].exclusion_end_time, now_ + 2 * kCheckInterval);
  return std::ranges::any_of(states_,
                             [&](const State& state) { return state.is_writable && now_ >= state.exclusion_end_time; });
}

bool DiskSet::report_slow_disk(DiskIndex disk) {
  const auto slow_count =
      std::ranges::count_if(states_, [&](const State& state) { return now_ < state.slow_end_time; });
  // If many are slow, the cause is their load.
  if (disk == kDataDirectory || 2 * (slow_count + 1) > std::ranges::count(states_, true, &State::is_writable))
    return false;
  states_[disk].exclusion_end_time = states_[disk].slow_end_time = now_ + kSlowDiskPenalty;
  return true;
}

std::vector<DiskIndex> DiskSet::rank_disks(std::uint64_t size_bytes) const {
  std::vector<DiskIndex> disks;
  for (DiskIndex disk = 1; disk < get_count(); ++disk) {
    if (states_[disk].is_writable) disks.push_back(disk);
  }
  const auto get_rank = [&](DiskIndex disk) {
    const State& state = states_[disk];
    // Those without room for everything are ordered by their exact room.
    return std::tuple(size_bytes - std::min(size_bytes, state.free_bytes), now_ < state.exclusion_end_time,
                      (kMaxFreeBytes - state.free_bytes) / kFreeSpaceResolutionBytes, state.last_selection);
  };
  std::ranges::stable_sort(disks, {}, get_rank);
  return disks;
}

std::optional<DiskIndex> DiskSet::select_disk(std::uint64_t size_bytes, const std::set<DiskIndex>& busy_disks) {
  for (const DiskIndex disk : rank_disks(size_bytes)) {
    State& state = states_[disk];
    if (busy_disks.contains(disk) || state.free_bytes < 2 * size_bytes || now_ < state.exclusion_end_time) continue;
    state.last_selection = ++selection_count_;
    return disk;
  }
  return std::nullopt;
}

std::vector<DiskIndex> DiskSet::select_disks(std::uint64_t size_bytes) {
  if (!has_footage_disks()) return {kDataDirectory};
  std::vector<DiskIndex> disks = rank_disks(size_bytes);
  if (disks.empty()) throw std::system_error(EIO, std::generic_category(), "none of archive.disks is writable");
  disks.resize(std::min(disks.size(), kMaxStripeCount));
  // The shares are uneven.
  const auto is_unsuitable = [&](const State& state) {
    return state.free_bytes < 3 * size_bytes / (2 * disks.size()) || now_ < state.exclusion_end_time;
  };
  const std::vector<DiskIndex> stripe = disks;
  while (disks.size() > 1 && is_unsuitable(states_[disks.back()])) disks.pop_back();
  // No disk has room for everything, but any share that fits makes the rest smaller.
  if (disks.size() == 1 && states_[disks.front()].free_bytes < size_bytes) disks = stripe;
  for (const DiskIndex disk : disks) states_[disk].last_selection = ++selection_count_;
  return disks;
}

void DiskSet::record_growth(DiskIndex disk, std::int64_t size_bytes) {
  std::uint64_t& free_bytes = states_[disk].free_bytes;
  free_bytes = std::clamp<std::int64_t>(static_cast<std::int64_t>(free_bytes) - size_bytes, 0, kMaxFreeBytes);
}

DiskIndex DiskSet::count_online_footage_disks() const {
  return static_cast<DiskIndex>(std::ranges::count(states_, true, &State::is_online));
}

std::uint64_t DiskSet::get_footage_free_bytes() const {
  std::uint64_t free_bytes = 0;
  for (const State& state : states_) free_bytes += state.is_writable ? state.free_bytes : 0;
  return free_bytes;
}

DiskStatus DiskSet::get_status(DiskIndex disk) const {
  const State& state = states_[disk];
  DiskStatus status{.name = state.disk.name, .free_bytes = state.is_online ? state.free_bytes : 0};
  status.is_online = state.is_online;
  status.is_writable = state.is_writable;
  status.is_slow = now_ < state.slow_end_time;
  return status;
}

}  // namespace ridgeline::archive
