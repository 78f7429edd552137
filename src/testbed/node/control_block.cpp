#include "testbed/node/control_block.h"

#include <linux/futex.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <algorithm>

namespace ridgeline {
namespace {

constexpr std::size_t compute_block_size(std::size_t slot_count) {
  return sizeof(ControlHeader) + slot_count * sizeof(NodeSlot);
}

}  // namespace

void MetricTable::add_metric(std::string_view name, double value) {
  const std::uint32_t count = entry_count_.load(std::memory_order_relaxed);
  for (std::uint32_t attempt = 0; attempt < count; ++attempt) {
    next_index_ %= count;
    Entry& entry = entries_[next_index_++];
    if (entry.get_name() != name) continue;
    entry.next_value += value;
    return;
  }
  if (count == entries_.size() || name.size() > entries_[count].name.size()) return;
  entries_[count].value = 0;
  entries_[count].next_value = value;
  entries_[count].name_size = name.size();
  std::ranges::copy(name, entries_[count].name.begin());
  ++entry_count_;
}

void MetricTable::publish_metrics() {
  for (Entry& entry : std::span(entries_).first(entry_count_)) {
    entry.value.store(std::exchange(entry.next_value, 0), std::memory_order_relaxed);
  }
}

void MetricTable::visit_metrics(const MetricVisitor& visitor) const {
  for (const Entry& entry : std::span(entries_).first(entry_count_)) visitor(entry.get_name(), entry.value);
}

ControlBlock ControlBlock::create(std::size_t slot_count) {
  FileDescriptor descriptor(check_system_call(::memfd_create("ridgeline-control", MFD_CLOEXEC), "memfd_create"));
  check_system_call(::ftruncate(descriptor.get(), static_cast<off_t>(compute_block_size(slot_count))), "ftruncate");
  return ControlBlock(std::move(descriptor));
}

ControlBlock::ControlBlock(FileDescriptor descriptor) : descriptor_(std::move(descriptor)) {
  struct stat status {};
  const std::size_t size = ::fstat(descriptor_.get(), &status) == 0 ? status.st_size : 0;
  const std::size_t slot_count = (size - std::min(size, sizeof(ControlHeader))) / sizeof(NodeSlot);
  if (size != compute_block_size(slot_count)) {
    throw ConfigError("the process has no control block; only `ridgeline up` of the same build can supply one");
  }
  void* memory = ::mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor_.get(), 0);
  check_system_call(memory == MAP_FAILED ? -1 : 0, "mmap");
  header_ = static_cast<ControlHeader*>(memory);
  slots_ = {reinterpret_cast<NodeSlot*>(header_ + 1), slot_count};
}

ControlBlock::~ControlBlock() { ::munmap(header_, compute_block_size(slots_.size())); }

void ControlBlock::announce_start(Duration start_time, UtcTime start_utc) const {
  header_->start_time = start_time;
  header_->start_utc = start_utc;
  header_->is_started = 1;
  ::syscall(SYS_futex, &header_->is_started, FUTEX_WAKE, INT_MAX);
}

void ControlBlock::wait_for_start() const {
  // std::atomic::wait() works only within one process.
  while (header_->is_started == 0) ::syscall(SYS_futex, &header_->is_started, FUTEX_WAIT, 0, nullptr);
}

Duration ControlBlock::get_host_time() const { return read_steady_clock() - header_->start_time; }

}  // namespace ridgeline
