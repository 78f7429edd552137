#pragma once

#include "core/observer.h"
#include "testbed/history/history_writer.h"

namespace ridgeline {

// Records the events of one camera, gateway or archive node. `writer` and `clock` must outlive it.
class HistoryObserver : public Observer {
 public:
  HistoryObserver(NodeId id, HistoryWriter& writer, const HistoryClock& clock)
      : index_(id.index), writer_(writer), clock_(clock) {}

  void on_captured_without_epoch(const Block& block) override {
    writer_.write_captured_without_epoch(get_time(), block, get_capture_time(block));
  }
  void on_captured(const Block& block) override { writer_.write_captured(get_time(), block, get_capture_time(block)); }
  void on_sent(BlockId block, int source_symbol_count, int symbol_count, bool is_shed) override {
    writer_.write_sent(get_time(), index_, block, source_symbol_count, symbol_count, is_shed);
  }
  void on_received(CameraId camera, BlockId block, int symbol_count) override {
    writer_.write_received(get_time(), index_, camera, block, symbol_count);
  }
  void on_decoded(CameraId camera, BlockId block) override { writer_.write_decoded(get_time(), index_, camera, block); }
  void on_released(CameraId camera, BlockId block) override {
    writer_.write_released(get_time(), index_, camera, block);
  }
  void on_saved(CameraId camera, BlockId block) override { writer_.write_saved(get_time(), camera, block); }
  void on_durable(CameraId camera, BlockId block) override { writer_.write_durable(get_time(), index_, camera, block); }

 private:
  [[nodiscard]] Duration get_time() const { return clock_.get_testbed_time(); }
  [[nodiscard]] Duration get_capture_time(const Block& block) const {
    return clock_.to_testbed_time(block.header.boot_id, find_true_capture_time(block));
  }

  std::uint32_t index_;
  HistoryWriter& writer_;
  const HistoryClock& clock_;
};

}  // namespace ridgeline
