#include "wire/payload_hasher.h"

#include <gtest/gtest.h>

#include <numeric>
#include <set>

namespace ridgeline {
namespace {

constexpr SipHashKey kKey{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15};

// The expected values come from a separate implementation of docs/radio-protocol.md, in Python.
TEST(PayloadHasherTest, MatchesTheSpecification) {
  const PayloadHasher hasher(kKey);
  Bytes payload(kMaxFrameBytes);
  std::iota(payload.begin(), payload.end(), 0);
  EXPECT_EQ(hasher.compute_digest(ByteView(payload).first(0)), 0xF8D6B8E2F4F72A02U);
  EXPECT_EQ(hasher.compute_digest(ByteView(payload).first(15)), 0xEAE4DBFFFF2F357AU);
  EXPECT_EQ(hasher.compute_digest(ByteView(payload).first(16)), 0xC210940EFCEF1611U);
  EXPECT_EQ(hasher.compute_digest(ByteView(payload).first(1400)), 0xB62C549F612E1A5BU);
}

TEST(PayloadHasherTest, DependsOnTheKeyTheSizeAndEveryBit) {
  const PayloadHasher hasher(kKey);
  Bytes payload(kMaxFrameBytes);
  std::set<std::uint64_t> digests{PayloadHasher({1}).compute_digest(payload)};
  for (std::size_t size = 0; size <= payload.size(); ++size) {
    EXPECT_TRUE(digests.insert(hasher.compute_digest(ByteView(payload).first(size))).second) << "size " << size;
  }
  for (std::size_t bit = 0; bit < 8 * payload.size(); ++bit) {
    payload[bit / 8] = 1 << bit % 8;
    EXPECT_TRUE(digests.insert(hasher.compute_digest(payload)).second) << "bit " << bit;
    payload[bit / 8] = 0;
  }
}

}  // namespace
}  // namespace ridgeline
