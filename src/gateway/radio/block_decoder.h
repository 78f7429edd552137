#pragma once

#include <array>
#include <future>
#include <map>

#include "core/node.h"
#include "gateway/radio/block_assembler.h"

namespace ridgeline {

// Turns the symbols of all cameras into verified frames and blocks. With a NodeContext::run_in_background, it collects
// symbols in batches and decodes one batch at a time there. The listener is always called on the node's thread.
class BlockDecoder {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;

    virtual void handle_event(MonotonicTime now, const EarlyFrame& frame) = 0;
    virtual void handle_event(MonotonicTime now, const BlockAssembler::DecodedBlock& decoded) = 0;
    virtual void handle_event(MonotonicTime now, const BlockAssembler::Summary& summary) = 0;
    virtual void handle_event(MonotonicTime now, const BlockAssembler::OverdueReport& report) = 0;
  };

  // For the undecoded blocks of all cameras. 400 cameras need about 60 MiB.
  static constexpr std::size_t kMaxMemoryBytes = std::size_t{256} << 20;

  BlockDecoder(const NodeContext& context, Listener& listener)
      : run_in_background_(context.run_in_background), listener_(listener) {}
  ~BlockDecoder() { wait_for_batch(); }

  void set_camera_keys(const std::map<CameraId, Key>& camera_keys);
  // `frame` is a video or backfill packet from a camera.
  void add_symbol(MonotonicTime now, const DataFrame& frame, bool needs_early_frames);
  // Returns when to call again.
  MonotonicTime poll(MonotonicTime now);

  [[nodiscard]] std::uint64_t get_rejected_count() const { return reported_counters_.rejected_count; }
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

  // Everything that belongs to the background thread while a batch is being decoded. It shares no cache line.
  struct alignas(64) Worker {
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

  void wait_for_batch() const;
  void report_results(MonotonicTime now);

  BackgroundRunner run_in_background_;
  Listener& listener_;
  Batch next_batch_;
  // Valid from the start of a batch until its results are reported.
  std::future<void> batch_result_;
  MonotonicTime batch_start_time_ = kDistantPast;
  MonotonicTime sweep_time_ = kDistantPast;
  Counters reported_counters_;
  std::uint64_t dropped_count_ = 0;
  Worker worker_;
};

}  // namespace ridgeline
