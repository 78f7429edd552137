#pragma once

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "core/units.h"
#include "support/temporary_directory.h"
#include "testbed/analysis/checker.h"
#include "testbed/analysis/report.h"

namespace ridgeline {

using nlohmann::json;

inline constexpr int kFirstRecorder = 60;
inline constexpr int kSecondRecorder = 61;

// Block `index` is captured at `index` seconds. Its number is one that a double cannot hold.
constexpr std::uint64_t get_block_number(int index) { return (std::uint64_t{100'000'000} << 32) + index; }
constexpr std::int64_t to_us(Duration time) { return time.count(); }

// Starts as a history without violations, which tests then edit. It does not use the product's writer.
//
// Each of two cameras captures 28 blocks of 1 s, 4 frames and 125,000 bytes, and every fourth is a keyframe. The
// measured interval has blocks 4 to 23, and the drain ends at 29 s. Counted from its capture, a block is decoded at 1.1
// s, delivered to both recording viewers at 1.2 s, durable on archive nodes 0 and 1 at 1.3 s and saved at 1.4 s.
class SampleHistoryTest : public testing::Test {
 protected:
  static constexpr int kBlockCount = 28;

  SampleHistoryTest();

  void add_camera(int camera);
  void add_event(const char* event, Duration time, json fields);
  void add_fault(Duration time, const char* action, const char* node, bool is_undo = false);
  void add_delivery(int viewer, int camera, int index, Duration time, const char* event = "delivered");
  // An empty `last_index` makes it a stall notice.
  void add_missing(int viewer, int camera, int first_index, std::optional<int> last_index, Duration time,
                   const char* event = "missing");
  // Subscribes at `start`, and delivers blocks `first_index` to `last_index` at 1.2 s.
  void add_subscription(int viewer, int camera, Duration start, int first_index, int last_index);

  // Gives `camera` a substream with one keyframe block per second, captured at `index` + 0.5 s. The recording
  // viewers are told that it is idle.
  void add_substream(int camera);
  // Delivers these substream blocks 1.2 s after their capture, with a range before them and an idle notice after.
  void add_substream_deliveries(int viewer, int camera, int first_index, int last_index);
  // Each frame arrives 100 ms after its capture, plus `delay`.
  void add_early_frames(int viewer, int camera, int index, int first_frame, int frame_count, Duration delay = {});

  // Both require that some event has all the fields of `pattern`.
  void remove_events(const json& pattern);
  void update_events(const json& pattern, const json& fields);
  static json match_block(const char* event, int camera, int index);
  static json match_delivery(int viewer, int camera, int index);

  // Replaces the deliveries of these blocks with a stall notice and a range, both in time.
  void lose_blocks(int viewer, int camera, int first_index, int last_index);
  // Removes every event of these blocks.
  void remove_blocks(int camera, int first_index, int last_index);
  // Removes the fields and events that a history may omit.
  void remove_optional_fields();

  // Writes the events, and returns the output directory.
  const std::filesystem::path& write_history();
  json make_report(const ReportInputs& inputs = {}) { return write_report(write_history(), inputs); }
  CheckResult run_check() { return check_history(write_history()); }

 private:
  TemporaryDirectory directory_;
  std::vector<json> events_;
};

}  // namespace ridgeline
