#pragma once

#include <array>
#include <future>
#include <map>

#include "core/node.h"
#include "gateway/radio/block_assembler.h"

namespace ridgeline {

// Turns the symbols of all cameras into verified frames and blocks. With a NodeContext::run_in_background, it divides
// the cameras among shards that share no state, and decodes one batch of symbols at a time there, in as many tasks as
// the batch's size justifies. Without, one shard decodes each symbol at once. The listener runs in poll().
class BlockDecoder {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;

    virtual void handle_event(MonotonicTime now, const EarlyFrame& frame) = 0;
    virtual void handle_event(MonotonicTime now, const BlockAssembler::DecodedBlock& decoded) = 0;
    virtual void handle_event(MonotonicTime now, const BlockAssembler::Summary& summary) = 0;
    virtual void handle_event(MonotonicTime now, const BlockAssembler::OverdueReport& report) = 0;
    virtual void handle_event(MonotonicTime /*now*/, const BlockAssembler::HeavyLossReport& /*report*/) {}
  };

  // Bounds the tasks that run at once.
  static constexpr std::size_t kShardCount = 16;
  // For undecoded blocks, in equal parts for the shards. A camera of 1.5 Mbit/s needs about 120 KiB.
  static constexpr std::size_t kMaxMemoryBytes = std::size_t{1} << 30;

  // For `awaits_late_symbols`, see BlockAssembler.
  BlockDecoder(const NodeContext& context, Listener& listener, bool awaits_late_symbols = false);
  ~BlockDecoder() { wait_for_batch(); }

  void set_camera_keys(const std::map<CameraId, Key>& camera_keys);
  // `frame` is a video or backfill packet from a camera.
  void add_symbol(MonotonicTime now, const DataFrame& frame, bool needs_early_frames);
  // Returns when to call again.
  MonotonicTime poll(MonotonicTime now);

  [[nodiscard]] std::uint64_t get_rejected_count() const { return sum_counters().rejected_count; }
  void visit_metrics(const MetricVisitor& visitor) const;

 private:
  struct Arrival : BlockAssembler::Arrival {
    CameraId camera = 0;
    std::size_t hop_count = 0;
    std::size_t payload_size = 0;
  };
  struct Batch {
    std::vector<Arrival> arrivals;
    // The payloads of `arrivals`, back to back.
    Bytes payloads;
  };
  struct Counters {
    std::uint64_t rejected_count = 0;
    std::uint64_t duplicate_count = 0;
    std::uint64_t abandoned_count = 0;
    std::size_t memory_bytes = 0;
    std::array<std::uint64_t, kMaxHopCount + 1> symbols_by_hop_count{};
  };

  // Belongs to a background task while a batch is being decoded. It shares no cache line.
  struct alignas(64) Shard {
    std::size_t max_memory_bytes = 0;
    std::map<CameraId, BlockAssembler> assemblers;
    Batch batch;
    Counters counters;
    BlockAssembler::Events events;

    void decode_batch();
    // Returns false if the symbol is rejected.
    bool add_symbol(const Arrival& arrival, ByteView payload);
    void enforce_memory_limit();
    void sweep_assemblies(MonotonicTime now);
  };

  void start_batch(MonotonicTime now);
  // Reports the batch's results. Returns false instead while it is being decoded.
  bool finish_batch(MonotonicTime now);
  void wait_for_batch() const;
  void report_events(MonotonicTime now, Shard& shard);
  [[nodiscard]] Counters sum_counters() const;

  bool awaits_late_symbols_;
  BackgroundRunner run_in_background_;
  Listener& listener_;
  std::vector<Shard> shards_;
  // By shard.
  std::vector<Batch> next_batches_;
  std::size_t queued_symbol_count_ = 0;
  // From the start of a batch until its results are reported.
  std::vector<std::future<void>> tasks_;
  MonotonicTime batch_start_time_ = kDistantPast;
  MonotonicTime sweep_time_ = kDistantPast;
  Counters counters_before_batch_;
  std::uint64_t dropped_count_ = 0;
};

}  // namespace ridgeline
