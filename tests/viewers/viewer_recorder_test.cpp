#include "testbed/viewers/viewer_recorder.h"

#include <gmock/gmock.h>

#include "support/json_lines.h"
#include "support/temporary_directory.h"

namespace ridgeline {
namespace {

using nlohmann::json;

class ViewerRecorderTest : public testing::Test, private HistoryClock {
 protected:
  ViewerRecorderTest() {
    prepare_output_directory(directory_.get_path());
    recorder_.record_subscribed(3, true);
  }

  static BlockHeader make_header(std::uint32_t sequence, int frame_count, StreamKind stream = StreamKind::kMain) {
    return {.camera = 3, .id = {0, sequence}, .frame_count = static_cast<std::uint16_t>(frame_count), .stream = stream};
  }
  void add_frame(std::uint32_t sequence, int index, StreamKind stream = StreamKind::kMain) {
    time_ += 1us;
    recorder_.record_early_frame({}, {make_header(sequence, index + 1, stream), SharedBytes(Bytes{1})}, 0s);
  }
  // Returns [event, block, first_frame, frame_times_us] for each line with frame times.
  [[nodiscard]] json read_frame_events() const {
    json rows = json::array();
    for (json& event : read_json_lines(directory_.get_path() / "history/viewer.jsonl")) {
      if (!event.contains("frame_times_us")) continue;
      rows.push_back({event["event"], event["block"], event["first_frame"], event["frame_times_us"]});
    }
    return rows;
  }

  TemporaryDirectory directory_;
  Duration time_{};
  HistoryWriter writer_{directory_.get_path(), "viewer", HistoryMode::kUnbuffered};
  ViewerRecorder recorder_{5, BootId{}, writer_, *this};

 private:
  [[nodiscard]] Duration get_testbed_time() const override { return time_; }
  [[nodiscard]] Duration to_testbed_time(BootId /*boot_id*/, MonotonicTime time) const override {
    return time.time_since_epoch();
  }
};

TEST_F(ViewerRecorderTest, DeliveryHasEachFramesFirstArrival) {
  add_frame(7, 0);
  add_frame(7, 0, StreamKind::kSubstream);
  add_frame(7, 1);
  add_frame(7, 1);
  time_ = 9us;
  recorder_.record_delivered({}, {make_header(7, 3), {}}, 0s);
  recorder_.record_delivered({}, {make_header(8, 1), {}}, 0s);
  recorder_.record_unsubscribed(3);
  EXPECT_EQ(read_frame_events(), R"([["early_frames", 7, 0, [1, 3]], ["early_frames", 7, 1, [4]],
      ["delivered", 7, null, [1, 3, 9]], ["delivered", 8, null, [9]], ["early_frames_substream", 7, 0, [2]]])"_json);
}

TEST_F(ViewerRecorderTest, AStallBeforeRecordingDelaysTheEventAndKeepsTheClaimedCaptureTime) {
  const MonotonicTime now{10s};
  time_ = 10s + 200ms;
  recorder_.record_early_frame(now, {make_header(7, 1), SharedBytes(Bytes{1})}, 300ms);
  time_ = 10s + 400ms;
  recorder_.record_delivered(now, {make_header(7, 2), {}}, 300ms);
  json rows;
  for (const json& event : read_json_lines(directory_.get_path() / "history/viewer.jsonl")) {
    if (event.contains("age_us")) rows.push_back({event["event"], event["time_us"], event["age_us"]});
  }
  EXPECT_EQ(rows, R"([["early_frames", 10200000, 500000], ["delivered", 10400000, 700000]])"_json);
}

TEST_F(ViewerRecorderTest, RecordsFramesOfBlocksThatNeverArrive) {
  add_frame(7, 0);
  add_frame(8, 0);
  time_ = 3s;
  recorder_.flush_stalled_frames();
  EXPECT_EQ(read_frame_events(), R"([["early_frames", 7, 0, [1]], ["early_frames", 8, 0, [2]]])"_json);
}

}  // namespace
}  // namespace ridgeline
