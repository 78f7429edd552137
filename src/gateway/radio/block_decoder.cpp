#include "gateway/radio/block_decoder.h"

#include <fmt/core.h>

#include <algorithm>

#include "core/background_task.h"

namespace ridgeline {
namespace {

constexpr Duration kSweepInterval = 50ms;
// The tasks do not wake the node, which looks for their results at this interval instead.
constexpr Duration kBatchInterval = 1ms;
// About a third of that interval's work for a core. A smaller task would cost more in its wake-up than it saves.
constexpr std::size_t kSymbolsPerTask = 128;
// About a second of 1,600 cameras, or 350 MB.
constexpr std::size_t kMaxBatchSymbolCount = 250'000;

}  // namespace

BlockDecoder::BlockDecoder(const NodeContext& context, Listener& listener, bool awaits_late_symbols)
    : awaits_late_symbols_(awaits_late_symbols),
      run_in_background_(context.run_in_background),
      listener_(listener),
      shards_(run_in_background_ ? kShardCount : 1),
      next_batches_(shards_.size()) {
  for (Shard& shard : shards_) shard.max_memory_bytes = kMaxMemoryBytes / shards_.size();
}

void BlockDecoder::set_camera_keys(const std::map<CameraId, Key>& camera_keys) {
  wait_for_batch();
  for (Shard& shard : shards_) {
    std::erase_if(shard.assemblers, [&](const auto& entry) {
      if (camera_keys.contains(entry.first)) return false;
      shard.counters.memory_bytes -= entry.second.get_memory_bytes();
      return true;
    });
  }
  for (const auto& [id, key] : camera_keys) {
    shards_[id % shards_.size()].assemblers.try_emplace(id, id, awaits_late_symbols_).first->second.set_key(key);
  }
}

void BlockDecoder::add_symbol(MonotonicTime now, const DataFrame& frame, bool needs_early_frames) {
  const PacketHeader& header = frame.header;
  const Arrival arrival{
      {now, header.is_congested, needs_early_frames}, header.endpoint.index, header.hop_count, frame.payload.size()};
  if (!run_in_background_) {
    Shard& shard = shards_.front();
    if (!shard.add_symbol(arrival, frame.payload)) ++shard.counters.rejected_count;
  } else if (queued_symbol_count_ < kMaxBatchSymbolCount) {
    ++queued_symbol_count_;
    Batch& batch = next_batches_[arrival.camera % shards_.size()];
    batch.arrivals.push_back(arrival);
    batch.payloads.insert(batch.payloads.end(), frame.payload.begin(), frame.payload.end());
  } else {
    ++dropped_count_;
  }
}

MonotonicTime BlockDecoder::poll(MonotonicTime now) {
  if (!run_in_background_) report_events(now, shards_.front());
  const auto get_batch_time = [this] {
    return queued_symbol_count_ > 0 ? batch_start_time_ + kBatchInterval : sweep_time_;
  };
  if (finish_batch(now) && now >= get_batch_time()) start_batch(now);
  return finish_batch(now) ? get_batch_time() : now + kBatchInterval;
}

void BlockDecoder::start_batch(MonotonicTime now) {
  batch_start_time_ = now;
  counters_before_batch_ = sum_counters();
  const bool is_sweep_due = now >= sweep_time_;
  if (is_sweep_due) sweep_time_ = now + kSweepInterval;
  for (std::size_t index = 0; index < shards_.size(); ++index) std::swap(next_batches_[index], shards_[index].batch);
  const std::size_t task_count = std::min(1 + std::exchange(queued_symbol_count_, 0) / kSymbolsPerTask, shards_.size());
  for (std::size_t first_index = 0; first_index < task_count; ++first_index) {
    tasks_.push_back(start_task(run_in_background_, [=, this] {
      for (std::size_t index = first_index; index < shards_.size(); index += task_count) {
        shards_[index].decode_batch();
        if (is_sweep_due) shards_[index].sweep_assemblies(now);
      }
    }));
  }
}

bool BlockDecoder::finish_batch(MonotonicTime now) {
  if (tasks_.empty()) return true;
  const auto is_running = [](const std::future<void>& task) { return task.wait_for(0s) != std::future_status::ready; };
  if (std::ranges::any_of(tasks_, is_running)) return false;
  for (std::future<void>& task : std::exchange(tasks_, {})) task.get();
  for (Shard& shard : shards_) report_events(now, shard);
  return true;
}

void BlockDecoder::visit_metrics(const MetricVisitor& visitor) const {
  const Counters counters = sum_counters();
  visitor("symbols_dropped_decoder_total", static_cast<double>(dropped_count_));
  visitor("symbols_duplicate_total", static_cast<double>(counters.duplicate_count));
  visitor("decoder_memory_bytes", static_cast<double>(counters.memory_bytes));
  visitor("decoder_abandoned_blocks_total", static_cast<double>(counters.abandoned_count));
  for (std::size_t hop_count = 0; hop_count <= kMaxHopCount; ++hop_count) {
    const std::uint64_t symbol_count = counters.symbols_by_hop_count[hop_count];
    if (symbol_count == 0) continue;
    visitor(fmt::format("symbols_delivered_hops_{}_total", hop_count), static_cast<double>(symbol_count));
  }
}

void BlockDecoder::wait_for_batch() const {
  for (const std::future<void>& task : tasks_) task.wait();
}

// After a stall, successive blocks complete in one batch. Reported in capture order, none overtakes another.
void BlockDecoder::report_events(MonotonicTime now, Shard& shard) {
  std::ranges::stable_sort(shard.events, {}, [](const auto& event) {
    if (const auto* const frame = std::get_if<EarlyFrame>(&event)) return frame->header.id;
    const auto* const decoded = std::get_if<BlockAssembler::DecodedBlock>(&event);
    return decoded ? decoded->block.header.id : BlockId{};
  });
  for (const auto& event : shard.events) {
    std::visit([&](const auto& value) { listener_.handle_event(now, value); }, event);
  }
  shard.events.clear();
}

BlockDecoder::Counters BlockDecoder::sum_counters() const {
  if (!tasks_.empty()) return counters_before_batch_;
  Counters sum;
  for (const Shard& shard : shards_) {
    sum.rejected_count += shard.counters.rejected_count;
    sum.duplicate_count += shard.counters.duplicate_count;
    sum.abandoned_count += shard.counters.abandoned_count;
    sum.memory_bytes += shard.counters.memory_bytes;
    std::ranges::transform(sum.symbols_by_hop_count, shard.counters.symbols_by_hop_count,
                           sum.symbols_by_hop_count.begin(), std::plus{});
  }
  return sum;
}

void BlockDecoder::Shard::decode_batch() {
  ByteView payloads = batch.payloads;
  for (const Arrival& arrival : batch.arrivals) {
    if (!add_symbol(arrival, payloads.first(arrival.payload_size))) ++counters.rejected_count;
    payloads = payloads.subspan(arrival.payload_size);
  }
  batch.arrivals.clear();
  batch.payloads.clear();
}

bool BlockDecoder::Shard::add_symbol(const Arrival& arrival, ByteView payload) {
  const auto entry = assemblers.find(arrival.camera);
  const std::optional<Symbol> symbol = decode_symbol(payload);
  if (entry == assemblers.end() || !symbol) return false;
  BlockAssembler& assembler = entry->second;
  counters.memory_bytes -= assembler.get_memory_bytes();
  const BlockAssembler::Outcome outcome = assembler.add_symbol(arrival, *symbol, events);
  counters.memory_bytes += assembler.get_memory_bytes();
  enforce_memory_limit();
  if (outcome == BlockAssembler::Outcome::kRejected) return false;
  const bool is_duplicate = outcome == BlockAssembler::Outcome::kDuplicate;
  ++(is_duplicate ? counters.duplicate_count : counters.symbols_by_hop_count[arrival.hop_count]);
  return true;
}

// The camera that holds the most memory loses a block, so that it cannot displace the others.
void BlockDecoder::Shard::enforce_memory_limit() {
  while (counters.memory_bytes > max_memory_bytes) {
    BlockAssembler& assembler = std::ranges::max_element(assemblers, {}, [](const auto& entry) {
                                  return entry.second.get_memory_bytes();
                                })->second;
    counters.memory_bytes -= assembler.get_memory_bytes();
    assembler.abandon_largest_block();
    counters.memory_bytes += assembler.get_memory_bytes();
    ++counters.abandoned_count;
  }
}

void BlockDecoder::Shard::sweep_assemblies(MonotonicTime now) {
  counters.memory_bytes = 0;
  for (auto& [id, assembler] : assemblers) {
    assembler.sweep_assemblies(now, events);
    counters.memory_bytes += assembler.get_memory_bytes();
  }
}

}  // namespace ridgeline
