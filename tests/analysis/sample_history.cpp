#include "analysis/sample_history.h"

#include <fstream>

namespace ridgeline {
namespace {

std::string make_digest(int camera, int index) { return std::to_string(camera) + "/" + std::to_string(index); }

bool matches_pattern(const json& event, const json& pattern) {
  for (const auto& [key, value] : pattern.items()) {
    if (!event.contains(key) || event[key] != value) return false;
  }
  return true;
}

}  // namespace

SampleHistoryTest::SampleHistoryTest() {
  add_event("interval", 0s, R"({"start_us": 4000000, "end_us": 24000000, "recording_viewers": [60, 61],
      "slow_viewers": [9], "version": 1, "camera_count": 2, "simulated": true, "link_retry_limit": -1})"_json);
  add_event("finished", 31s, {{"drain_end_us", to_us(29s)}});
  add_camera(0);
  add_camera(1);
}

void SampleHistoryTest::add_camera(int camera) {
  for (int index = 0; index < kBlockCount; ++index) {
    const Duration capture_time = index * 1s;
    const auto add_block_event = [&](const char* event, Duration delay, json fields) {
      fields.update(match_block(event, camera, index));
      add_event(event, capture_time + delay, std::move(fields));
    };
    const std::string digest = make_digest(camera, index);
    add_block_event("captured", 1s,
                    {{"capture_us", to_us(capture_time)},
                     {"duration_us", to_us(1s)},
                     {"bytes", 125'000},
                     {"frames", 4},
                     {"frame_offsets_us", {0, 250'000, 500'000, 750'000}},
                     {"frame_digests", {index * 4, index * 4 + 1, index * 4 + 2, index * 4 + 3}},
                     {"keyframe", index % 4 == 0},
                     {"digest", digest}});
    add_block_event("sent", 1s, {{"source_symbols", 60}, {"symbols", 100}, {"shed", false}});
    add_block_event("decoded", 1100ms, {{"gateway", 0}});
    add_block_event("released", 1100ms, {{"gateway", 0}});
    add_block_event("released", 1101ms, {{"gateway", 1}});
    add_block_event("durable", 1300ms, {{"archive", 0}});
    add_block_event("durable", 1300ms, {{"archive", 1}});
    add_block_event("saved", 1400ms, {});
    add_block_event("received", 4s, {{"gateway", 0}, {"symbols", 90}});
    add_block_event("read_back", 30s - capture_time, {{"digest", digest}});
  }
  for (const int viewer : {kFirstRecorder, kSecondRecorder}) add_subscription(viewer, camera, 0s, 0, kBlockCount - 1);
}

void SampleHistoryTest::add_event(const char* event, Duration time, json fields) {
  fields["event"] = event;
  fields["time_us"] = to_us(time);
  events_.push_back(std::move(fields));
}

void SampleHistoryTest::add_fault(Duration time, const char* action, const char* node, bool is_undo) {
  add_event("fault", time, {{"action", action}, {"nodes", json::array({node})}, {"undo", is_undo}});
}

void SampleHistoryTest::add_delivery(int viewer, int camera, int index, Duration time, const char* event) {
  json fields = match_delivery(viewer, camera, index);
  fields["digest"] = make_digest(camera, index);
  add_event(event, time, fields);
}

void SampleHistoryTest::add_missing(int viewer, int camera, int first_index, std::optional<int> last_index,
                                    Duration time, const char* event) {
  add_event(event, time,
            {{"viewer", viewer},
             {"camera", camera},
             {"first_block", get_block_number(first_index)},
             {"last_block", last_index ? json(get_block_number(*last_index)) : json()}});
}

void SampleHistoryTest::add_subscription(int viewer, int camera, Duration start, int first_index, int last_index) {
  add_event("subscribed", start, {{"viewer", viewer}, {"camera", camera}});
  for (int index = first_index; index <= last_index; ++index) add_delivery(viewer, camera, index, index * 1s + 1200ms);
}

void SampleHistoryTest::add_substream(int camera) {
  for (int index = 0; index < kBlockCount; ++index) {
    json fields = match_block("captured_substream", camera, index);
    fields.update({{"capture_us", to_us(index * 1s + 500ms)},
                   {"duration_us", to_us(1s)},
                   {"bytes", 12'500},
                   {"keyframe", true},
                   {"digest", make_digest(camera, index)}});
    add_event("captured_substream", index * 1s + 1500ms, fields);
  }
  for (const int viewer : {kFirstRecorder, kSecondRecorder})
    add_missing(viewer, camera, 0, std::nullopt, 1s, "missing_substream");
}

void SampleHistoryTest::add_substream_deliveries(int viewer, int camera, int first_index, int last_index) {
  add_missing(viewer, camera, 0, first_index - 1, first_index * 1s + 1700ms, "missing_substream");
  add_missing(viewer, camera, last_index + 1, std::nullopt, last_index * 1s + 3s, "missing_substream");
  for (int index = first_index; index <= last_index; ++index) {
    add_delivery(viewer, camera, index, index * 1s + 1700ms, "delivered_substream");
  }
}

void SampleHistoryTest::add_early_frames(int viewer, int camera, int index, int first_frame, int frame_count,
                                         Duration delay) {
  json fields = match_delivery(viewer, camera, index);
  fields["first_frame"] = first_frame;
  Duration time{};
  for (int frame = first_frame; frame < first_frame + frame_count; ++frame) {
    time = index * 1s + frame * 250ms + 100ms + delay;
    fields["frame_times_us"].push_back(to_us(time));
    fields["frame_digests"].push_back(index * 4 + frame);
  }
  add_event("early_frames", time, fields);
}

void SampleHistoryTest::remove_events(const json& pattern) {
  ASSERT_GT(std::erase_if(events_, [&](const json& event) { return matches_pattern(event, pattern); }), 0) << pattern;
}

void SampleHistoryTest::update_events(const json& pattern, const json& fields) {
  int update_count = 0;
  for (json& event : events_) {
    if (!matches_pattern(event, pattern)) continue;
    event.update(fields);
    ++update_count;
  }
  ASSERT_GT(update_count, 0) << pattern;
}

json SampleHistoryTest::match_block(const char* event, int camera, int index) {
  return {{"event", event}, {"camera", camera}, {"block", get_block_number(index)}};
}

json SampleHistoryTest::match_delivery(int viewer, int camera, int index) {
  json pattern = match_block("delivered", camera, index);
  pattern["viewer"] = viewer;
  return pattern;
}

void SampleHistoryTest::lose_blocks(int viewer, int camera, int first_index, int last_index) {
  for (int index = first_index; index <= last_index; ++index) remove_events(match_delivery(viewer, camera, index));
  add_missing(viewer, camera, first_index, std::nullopt, first_index * 1s + 2s);
  add_missing(viewer, camera, first_index, last_index, last_index * 1s + 2100ms);
}

void SampleHistoryTest::remove_blocks(int camera, int first_index, int last_index) {
  for (int index = first_index; index <= last_index; ++index) {
    remove_events({{"camera", camera}, {"block", get_block_number(index)}});
  }
}

void SampleHistoryTest::remove_optional_fields() {
  remove_events({{"event", "finished"}});
  for (const char* key : {"slow_viewers", "version", "camera_count", "simulated", "link_retry_limit"}) {
    events_.front().erase(key);
  }
}

const std::filesystem::path& SampleHistoryTest::write_history() {
  std::filesystem::create_directory(directory_.get_path() / "history");
  std::ofstream file(directory_.get_path() / "history/all.jsonl");
  for (const json& event : events_) file << event << '\n';
  return directory_.get_path();
}

}  // namespace ridgeline
