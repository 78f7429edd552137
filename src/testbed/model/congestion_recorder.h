#pragma once

#include "testbed/history/history_writer.h"
#include "testbed/model/radio_emulator.h"

namespace ridgeline {

// Writes the history's `congested` events for one node.
class CongestionRecorder {
 public:
  static constexpr Duration kSampleInterval = 1s;

  // `emulator` must count its airtime, and outlive the recorder.
  CongestionRecorder(NodeId id, RadioEmulator& emulator, Duration now);

  // Covers the time since the last sample, if that is at least kSampleInterval.
  void take_sample(Duration now, HistoryWriter& writer);

 private:
  NodeId id_;
  RadioEmulator& emulator_;
  Duration sample_time_;
  // At `sample_time_`, by radio.
  std::vector<double> busy_seconds_;
};

}  // namespace ridgeline
