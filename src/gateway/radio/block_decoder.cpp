#include "gateway/radio/block_decoder.h"

#include <fmt/core.h>

#include <algorithm>

#include "core/background_task.h"

namespace ridgeline {
namespace {

constexpr Duration kSweepInterval = 50ms;
// The background thread does not wake the node, which looks for its results at this interval instead.
constexpr Duration kBatchInterval = 1ms;
// About a second of 400 cameras.
constexpr std::size_t kMaxBatchSymbolCount = 60'000;

}  // namespace

void BlockDecoder::set_camera_keys(const std::map<CameraId, Key>& camera_keys) {
  wait_for_batch();
  std::erase_if(worker_.assemblers, [&](const auto& entry) {
    if (camera_keys.contains(entry.first)) return false;
    worker_.counters.memory_bytes -= entry.second.get_memory_bytes();
    return true;
  });
  for (const auto& [id, key] : camera_keys) worker_.assemblers.try_emplace(id, id).first->second.set_key(key);
}

void BlockDecoder::add_symbol(MonotonicTime now, const DataFrame& frame, bool needs_early_frames) {
  const PacketHeader& header = frame.header;
  const Arrival arrival{
      {now, header.is_congested, needs_early_frames}, header.endpoint.index, header.hop_count, frame.payload.size()};
  if (!run_in_background_) {
    if (!worker_.add_symbol(arrival, frame.payload)) ++worker_.counters.rejected_count;
    report_results(now);
  } else if (next_batch_.arrivals.size() < kMaxBatchSymbolCount) {
    next_batch_.arrivals.push_back(arrival);
    next_batch_.payloads.insert(next_batch_.payloads.end(), frame.payload.begin(), frame.payload.end());
  } else {
    ++dropped_count_;
  }
}

MonotonicTime BlockDecoder::poll(MonotonicTime now) {
  if (batch_result_.valid()) {
    if (batch_result_.wait_for(0s) != std::future_status::ready) return now + kBatchInterval;
    batch_result_.get();
  }
  if (now >= sweep_time_) {
    sweep_time_ = now + kSweepInterval;
    worker_.sweep_assemblies(now);
  }
  report_results(now);
  reported_counters_ = worker_.counters;
  if (next_batch_.arrivals.empty()) return sweep_time_;

  if (now >= batch_start_time_ + kBatchInterval) {
    batch_start_time_ = now;
    std::swap(next_batch_, worker_.batch);
    batch_result_ = start_task(run_in_background_, [this] { worker_.decode_batch(); });
  }
  return batch_start_time_ + kBatchInterval;
}

void BlockDecoder::visit_metrics(const MetricVisitor& visitor) const {
  visitor("symbols_dropped_decoder_total", static_cast<double>(dropped_count_));
  visitor("symbols_duplicate_total", static_cast<double>(reported_counters_.duplicate_count));
  visitor("decoder_memory_bytes", static_cast<double>(reported_counters_.memory_bytes));
  visitor("decoder_abandoned_blocks_total", static_cast<double>(reported_counters_.abandoned_count));
  for (std::size_t hop_count = 0; hop_count <= kMaxHopCount; ++hop_count) {
    const std::uint64_t symbol_count = reported_counters_.symbols_by_hop_count[hop_count];
    if (symbol_count == 0) continue;
    visitor(fmt::format("symbols_delivered_hops_{}_total", hop_count), static_cast<double>(symbol_count));
  }
}

void BlockDecoder::wait_for_batch() const {
  if (batch_result_.valid()) batch_result_.wait();
}

void BlockDecoder::report_results(MonotonicTime now) {
  for (const auto& event : worker_.events) {
    std::visit([&](const auto& value) { listener_.handle_event(now, value); }, event);
  }
  worker_.events.clear();
}

void BlockDecoder::Worker::decode_batch() {
  ByteView payloads = batch.payloads;
  for (const Arrival& arrival : batch.arrivals) {
    if (!add_symbol(arrival, payloads.first(arrival.payload_size))) ++counters.rejected_count;
    payloads = payloads.subspan(arrival.payload_size);
  }
  batch.arrivals.clear();
  batch.payloads.clear();
}

bool BlockDecoder::Worker::add_symbol(const Arrival& arrival, ByteView payload) {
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
void BlockDecoder::Worker::enforce_memory_limit() {
  while (counters.memory_bytes > kMaxMemoryBytes) {
    BlockAssembler& assembler = std::ranges::max_element(assemblers, {}, [](const auto& entry) {
                                  return entry.second.get_memory_bytes();
                                })->second;
    counters.memory_bytes -= assembler.get_memory_bytes();
    assembler.abandon_largest_block();
    counters.memory_bytes += assembler.get_memory_bytes();
    ++counters.abandoned_count;
  }
}

void BlockDecoder::Worker::sweep_assemblies(MonotonicTime now) {
  counters.memory_bytes = 0;
  for (auto& [id, assembler] : assemblers) {
    assembler.sweep_assemblies(now, events);
    counters.memory_bytes += assembler.get_memory_bytes();
  }
}

}  // namespace ridgeline
