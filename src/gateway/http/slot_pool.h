#pragma once

#include <atomic>
#include <memory>

namespace ridgeline {

// Limits how many of something are in progress. Thread-safe.
class SlotPool {
  struct Release {
    void operator()(SlotPool* pool) const { --pool->used_count_; }
  };

 public:
  using Slot = std::unique_ptr<SlotPool, Release>;

  // `plural_name` is for messages and metrics.
  SlotPool(std::size_t capacity, const char* plural_name) : capacity_(capacity), name_(plural_name) {}

  // Null if every slot is in use.
  [[nodiscard]] Slot try_acquire() {
    const bool is_available = used_count_++ < capacity_;
    Slot slot(this);
    return is_available ? std::move(slot) : nullptr;
  }

  [[nodiscard]] std::size_t get_used_count() const { return used_count_; }
  [[nodiscard]] std::size_t get_capacity() const { return capacity_; }
  [[nodiscard]] const char* get_name() const { return name_; }

 private:
  std::size_t capacity_;
  const char* name_;
  std::atomic<std::size_t> used_count_ = 0;
};

}  // namespace ridgeline
