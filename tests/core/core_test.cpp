#include <gtest/gtest.h>

#include "core/byte_io.h"
#include "core/clock_bound.h"
#include "core/ids.h"

namespace ridgeline {
namespace {

TEST(NodeId, ParsesItsOwnTextForm) {
  const NodeId id{Role::kArchive, 17};
  EXPECT_EQ(to_string(id), "archive:17");
  EXPECT_EQ(parse_node_id("archive:17"), id);
  for (const char* text : {"", "relay", "relay:", "relay:-1", "relay:1x", "tower:1"}) {
    EXPECT_FALSE(parse_node_id(text)) << text;
  }
}

TEST(ByteReader, ReturnsZeroAndBecomesInvalidPastTheEnd) {
  const Bytes input = {1, 2, 3};
  ByteReader reader(input);
  EXPECT_EQ(reader.read<std::uint16_t>(), 0x0201);
  EXPECT_TRUE(reader.is_valid());
  EXPECT_EQ(reader.read<std::uint16_t>(), 0);
  EXPECT_FALSE(reader.is_valid());
}

TEST(ClockBound, KeepsTheTightestSampleAndAllowsForDrift) {
  ClockBound bound;
  EXPECT_FALSE(bound.compute_earliest_local_time(MonotonicTime{500s}));
  bound.add_sample(MonotonicTime{10s}, MonotonicTime{500s});
  // This request took 3 s longer to arrive.
  bound.add_sample(MonotonicTime{11s}, MonotonicTime{504s});
  EXPECT_EQ(bound.compute_earliest_local_time(MonotonicTime{505s}), MonotonicTime{15s - 1ms});
}

}  // namespace
}  // namespace ridgeline
