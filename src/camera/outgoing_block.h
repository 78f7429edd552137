#pragma once

#include <functional>
#include <limits>

#include "camera/coding_plan.h"
#include "wire/sealed_block.h"

namespace ridgeline {

// Turns one sealed block into symbols, and paces them. Source symbols leave while the block is still filling.
class OutgoingBlock {
 public:
  using SymbolSink = std::function<void(const Symbol& symbol)>;

  // The symbols are spread until `end_time`.
  OutgoingBlock(BlockSealer sealer, const CodingPlan& plan, MonotonicTime end_time);

  void append_segment(const MediaSegment& segment, std::size_t estimated_media_size, const BurstPolicy& policy);
  // Sends the symbols that are due. `is_held` keeps back the last source symbol, so that the block cannot decode yet.
  void send_due_symbols(MonotonicTime now, bool is_held, const SymbolSink& sink,
                        std::size_t max_count = std::numeric_limits<std::size_t>::max());
  // Sends symbols that have not been sent before. Requires is_finished().
  void send_repair_symbols(std::size_t count, const SymbolSink& sink);
  // Makes the source symbols due again.
  void restart();

  // Whether a frame of `frame_size` bytes and a trailer still fit into the code's source symbols.
  [[nodiscard]] bool has_room(std::size_t frame_size) const;
  // When send_due_symbols() has more to send, apart from a held symbol.
  [[nodiscard]] MonotonicTime get_deadline() const { return deadline_; }
  [[nodiscard]] bool has_sent_source_symbols() const { return is_closed_ && sent_count_ >= count_source_symbols(); }
  [[nodiscard]] bool is_finished() const { return is_closed_ && sent_count_ == count_planned_symbols(); }

  [[nodiscard]] const CodingPlan& get_plan() const { return plan_; }
  [[nodiscard]] MonotonicTime get_end_time() const { return end_time_; }
  // Since the last restart(), without those of send_repair_symbols().
  [[nodiscard]] std::size_t get_sent_count() const { return sent_count_; }
  // An estimate until the last segment.
  [[nodiscard]] std::size_t count_source_symbols() const;
  // The source symbols that left too shortly before the last one to make up for a few link retries.
  [[nodiscard]] std::size_t count_tail_symbols() const { return count_source_symbols() - head_count_; }

 private:
  [[nodiscard]] std::size_t count_planned_symbols() const;
  void release_burst(Duration block_duration, bool is_flushed);
  std::size_t count_due_symbols(MonotonicTime now, bool is_held);
  void send_symbol(std::size_t id, ByteView data, const SymbolSink& sink) const;

  BlockSealer sealer_;
  CodingPlan plan_;
  MonotonicTime end_time_;
  std::size_t estimated_size_ = 0;
  std::size_t sent_count_ = 0;
  // The symbols, and the block's duration, up to the end of the last burst.
  std::size_t released_count_ = 0;
  Duration released_duration_{};
  // The source symbols that are not in the tail.
  std::size_t head_count_ = 0;
  std::size_t repair_count_ = 0;
  std::uint8_t round_ = 0;
  bool is_closed_ = false;
  MonotonicTime deadline_ = kNever;
};

}  // namespace ridgeline
