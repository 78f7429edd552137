#pragma once

#include "core/block.h"

namespace ridgeline {

// Receives the protocol events that the test bed records. A node reports each event before it acts on it.
class Observer {
 public:
  virtual ~Observer() = default;

  // Camera. A block captured before this boot has an epoch. on_captured() follows once in each boot that backfills it.
  virtual void on_captured_without_epoch(const Block& /*block*/) {}
  // For both streams. The other events concern the main stream only.
  virtual void on_captured(const Block& /*block*/) {}
  // Once per live block, after its last symbol. `symbol_count` includes the source symbols.
  virtual void on_sent(BlockId /*block*/, int /*source_symbol_count*/, int /*symbol_count*/, bool /*is_shed*/) {}

  // Gateway. Once per live block, about 3 s after its first symbol, with the number of distinct symbols.
  virtual void on_received(CameraId /*camera*/, BlockId /*block*/, int /*symbol_count*/) {}
  // Only for blocks sent live, not for backfill.
  virtual void on_decoded(CameraId /*camera*/, BlockId /*block*/) {}
  virtual void on_released(CameraId /*camera*/, BlockId /*block*/) {}
  virtual void on_saved(CameraId /*camera*/, BlockId /*block*/) {}

  // Archive node.
  virtual void on_durable(CameraId /*camera*/, BlockId /*block*/) {}
};

}  // namespace ridgeline
