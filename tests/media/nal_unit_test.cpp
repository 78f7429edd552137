#include "media/nal_unit.h"

#include <gmock/gmock.h>

namespace ridgeline {
namespace {

using testing::ElementsAre;

TEST(NalUnitTest, SplitsAtBothStartCodeSizesAndSkipsEmptyUnits) {
  const Bytes stream = {9, 0, 0, 1, 0x67, 0, 0, 3, 1, 0, 0, 0, 1, 0, 0, 1, 0x68, 0, 0, 0, 1};
  EXPECT_THAT(split_annex_b(stream), ElementsAre(ElementsAre(0x67, 0, 0, 3, 1), ElementsAre(0x68)));
}

TEST(NalUnitTest, ParsesAnH265SpsIdAfterSubLayersAndEmulationPrevention) {
  // One sub-layer with a level. The general profile, tier and level are 12 zero bytes; the id is 5.
  const Bytes sps = {0x42, 0x01, 0x03, 0, 0, 3, 0, 0, 3, 0, 0, 3, 0, 0, 3, 0, 0, 3, 0, 0, 0x40, 0, 0x5D, 0x34};
  EXPECT_EQ(parse_parameter_set_id(Codec::kH265, sps), 5);
  EXPECT_EQ(parse_parameter_set_id(Codec::kH265, ByteView(sps).first(sps.size() - 1)), std::nullopt);
}

TEST(NalUnitTest, RejectsAParameterSetIdOutOfRange) {
  EXPECT_EQ(parse_parameter_set_id(Codec::kH264, Bytes{0x67, 66, 0, 30, 0x04, 0x10}), 31);
  EXPECT_EQ(parse_parameter_set_id(Codec::kH264, Bytes{0x67, 66, 0, 30, 0x04, 0x30}), std::nullopt);
}

TEST(NalUnitTest, RejectsTruncatedLengthPrefixedData) {
  Bytes stream;
  EXPECT_TRUE(append_sample_as_annex_b(Bytes{0, 1, 0x65}, 2, stream));
  EXPECT_THAT(stream, ElementsAre(0, 0, 0, 1, 0x65));
  EXPECT_FALSE(append_sample_as_annex_b(Bytes{0, 2, 0x65}, 2, stream));
  EXPECT_FALSE(parse_decoder_configuration(Codec::kH264, Bytes{1, 66, 0, 30, 0xFF, 0xE1, 0, 9, 0x67}));
}

}  // namespace
}  // namespace ridgeline
