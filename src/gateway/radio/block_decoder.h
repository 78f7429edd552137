#pragma once

#include <array>
#include <future>
#include <map>

#include "core/node.h"
#include "gateway/radio/block_assembler.h"

namespace ridgeline {

// Turns the symbols of all cameras into verified blocks. With a NodeContext::run_in_background, it collects symbols in
// batches and decodes one batch at a time there. The listener is always called on the node's thread.
class BlockDecoder {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;

    // `is_live` is false for backfill.
    virtual void handle_block(MonotonicTime now, const Block& block, bool is_live) = 0;
    virtual void handle_summary(CameraId camera, const BlockAssembler::Summary& summary) = 0;
  };

  BlockDecoder(const NodeContext& context, Listener& listener)
      : run_in_background_(context.run_in_background), listener_(listener) {}
  ~BlockDecoder() { wait_for_batch(); }

  void set_camera_keys(const std::map<CameraId, Key>& camera_keys);
  // `frame` is a video packet, a backfill packet or a drop notice from a camera.
  void add_symbol(MonotonicTime now, const DataFrame& frame);
  // Returns when to call again.
  MonotonicTime poll(MonotonicTime now);

  [[nodiscard]] std::uint64_t get_rejected_count() const { return reported_counters_.rejected_count; }
  void visit_metrics(const MetricVisitor& visitor) const;

 private:
  struct Arrival {
    MonotonicTime time;
    CameraId camera = 0;
    std::size_t hop_count = 0;
    bool is_congested = false;
    bool is_drop_notice = false;
    SoleLinkWait sole_link_wait{};
    std::size_t payload_size = 0;
  };
  struct Batch {
    std::vector<Arrival> arrivals;
    // The payloads of `arrivals`, back to back.
    Bytes payloads;
  };
  struct Camera {
    Key key{};
    BlockAssembler assembler;
  };
  struct Counters {
    std::uint64_t rejected_count = 0;
    std::uint64_t duplicate_count = 0;
    std::array<std::uint64_t, kMaxHopCount + 1> symbols_by_hop_count{};
  };

  // Everything that belongs to the background thread while a batch is being decoded. It shares no cache line.
  struct alignas(64) Worker {
    std::map<CameraId, Camera> cameras;
    Batch batch;
    Counters counters;
    // With Listener::handle_block()'s `is_live`.
    std::vector<std::pair<Block, bool>> blocks;
    std::vector<std::pair<CameraId, BlockAssembler::Summary>> summaries;

    void decode_batch();
    // Returns false if the symbol is rejected.
    bool add_symbol(const Arrival& arrival, ByteView payload);
    void remove_expired(MonotonicTime now);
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
