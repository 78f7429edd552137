#include "gateway/radio/block_decoder.h"

#include <fmt/core.h>

#include "core/background_task.h"
#include "wire/sealing.h"

namespace ridgeline {
namespace {

constexpr Duration kSweepInterval = 200ms;
// The background thread does not wake the node, which looks for its results at this interval instead.
constexpr Duration kBatchInterval = 1ms;
// About a second of 400 cameras.
constexpr std::size_t kMaxBatchSymbolCount = 60'000;

}  // namespace

void BlockDecoder::set_camera_keys(const std::map<CameraId, Key>& camera_keys) {
  wait_for_batch();
  std::erase_if(worker_.cameras, [&](const auto& entry) { return !camera_keys.contains(entry.first); });
  for (const auto& [id, key] : camera_keys) worker_.cameras[id].key = key;
}

void BlockDecoder::add_symbol(MonotonicTime now, const DataFrame& frame) {
  const PacketHeader& header = frame.header;
  const Arrival arrival{now,
                        header.endpoint.index,
                        header.hop_count,
                        header.is_congested,
                        header.kind == PacketKind::kDropNotice,
                        header.sole_link_wait,
                        frame.payload.size()};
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
    worker_.remove_expired(now);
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
  for (const auto& [block, is_live] : worker_.blocks) listener_.handle_block(now, block, is_live);
  worker_.blocks.clear();
  for (const auto& [camera, summary] : worker_.summaries) listener_.handle_summary(camera, summary);
  worker_.summaries.clear();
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
  const auto entry = cameras.find(arrival.camera);
  const std::optional<Symbol> symbol = decode_symbol(payload);
  if (entry == cameras.end() || !symbol) return false;
  auto& [key, assembler] = entry->second;
  if (arrival.is_drop_notice) {
    assembler.mark_congested(symbol->block);
    return true;
  }
  BlockAssembler::Result result =
      assembler.add_symbol(arrival.time, *symbol, arrival.is_congested, arrival.sole_link_wait);
  if (result.outcome == BlockAssembler::Outcome::kRejected) return false;
  const bool is_duplicate = result.outcome == BlockAssembler::Outcome::kDuplicate;
  ++(is_duplicate ? counters.duplicate_count : counters.symbols_by_hop_count[arrival.hop_count]);
  if (!result.sealed_block) return true;

  const auto opened = open_message({key, arrival.camera, SealPurpose::kBlock}, std::move(*result.sealed_block));
  std::optional<Block> block = opened ? decode_block(opened->plaintext) : std::nullopt;
  if (!block || block->header.camera != arrival.camera || block->header.id != symbol->block) return false;
  const bool is_live = symbol->attempt == 0;
  if (is_live) assembler.mark_verified(symbol->block);
  blocks.emplace_back(*std::move(block), is_live);
  return true;
}

void BlockDecoder::Worker::remove_expired(MonotonicTime now) {
  for (auto& [id, camera] : cameras) {
    for (const BlockAssembler::Summary& summary : camera.assembler.remove_expired(now))
      summaries.emplace_back(id, summary);
  }
}

}  // namespace ridgeline
