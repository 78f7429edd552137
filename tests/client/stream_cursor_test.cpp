#include "client/stream_cursor.h"

#include <gtest/gtest.h>

#include "support/known_bug.h"

namespace ridgeline {
namespace {

TEST(StreamCursorTest, ReportsThePastAsMissingIfTheFirstCachedBlockTakesASecond) {
  StreamCursor cursor(MonotonicTime{10s}, {}, {});
  StreamCursor::Events events;
  const BlockHeader header{.id = {1, 4}, .duration = 500ms, .frame_count = 15, .is_keyframe = true};
  cursor.accept_media(
      MonotonicTime{11s},
      {.is_complete = true, .earliest_capture_time = MonotonicTime{9400ms}, .min_age = 60ms, .block = {header}},
      events);
  ASSERT_FALSE(events.empty());
  ASSERT_TRUE(std::holds_alternative<StreamCursor::BlockEvent>(events.back()));
  EXPECT_KNOWN_BUG(182, events.size() == 1);
}

}  // namespace
}  // namespace ridgeline
