#include "wire/sealing.h"

#include <gtest/gtest.h>

#include "wire/byte_mutations.h"

namespace ridgeline {
namespace {

constexpr SealScope kScope{Key{1}, 5, SealPurpose::kFeedback, BootId{6}};
constexpr SealNonce kNonce{BootId{7}, (std::uint64_t{1} << 48) - 1};

TEST(SealingTest, RoundTripsAtEverySize) {
  for (std::size_t size = 0; size <= 200; ++size) {
    const Bytes plaintext = make_random_bytes(size);
    const Bytes sealed = seal_message(kScope, kNonce, plaintext);
    EXPECT_EQ(sealed.size(), size + kSealOverheadBytes);
    const OpenedMessage opened = open_message(kScope, sealed).value();
    EXPECT_EQ(opened.plaintext, plaintext);
    EXPECT_EQ(opened.nonce.sender_boot_id, kNonce.sender_boot_id);
    EXPECT_EQ(opened.nonce.counter, kNonce.counter);
  }
}

TEST(SealingTest, SegmentOpensOnlyWithItsIndexAndAssociatedData) {
  const SegmentCipher cipher(kScope, kNonce);
  const Bytes associated_data{1, 2};
  Bytes sealed;
  cipher.seal_segment(3, associated_data, Bytes(20), sealed);
  Bytes plaintext(20, 1);
  EXPECT_FALSE(cipher.open_segment(4, associated_data, sealed, plaintext));
  EXPECT_FALSE(cipher.open_segment(3, Bytes{1, 3}, sealed, plaintext));
  EXPECT_TRUE(cipher.open_segment(3, associated_data, sealed, plaintext));
  EXPECT_EQ(plaintext, Bytes(20));
  Bytes other;
  cipher.seal_segment(4, associated_data, Bytes(20), other);
  EXPECT_NE(copy_bytes(ByteView(other).first(20)), copy_bytes(ByteView(sealed).first(20))) << "the keystream repeats";
}

TEST(SealingTest, RejectsEveryTruncationAndBitFlip) {
  for (const Bytes& mutation : list_mutations(seal_message(kScope, kNonce, make_random_bytes(100)))) {
    ASSERT_FALSE(open_message(kScope, mutation));
  }
}

TEST(SealingTest, RejectsWrongKeyCameraPurposeAndReceiverBoot) {
  std::vector<SealScope> scopes(4, kScope);
  scopes[0].camera_key.back() ^= 1;
  ++scopes[1].camera;
  scopes[2].purpose = SealPurpose::kStatus;
  scopes[3].receiver_boot_id = BootId{8};
  for (const SealScope& scope : scopes) EXPECT_FALSE(open_message(scope, seal_message(kScope, kNonce, Bytes(10))));
}

TEST(SealingTest, KeystreamDependsOnBootAndCounter) {
  const auto compute_keystream = [](SealNonce nonce) {
    return copy_bytes(ByteView(seal_message(kScope, nonce, Bytes(100))).subspan(kSealOverheadBytes, 32));
  };
  EXPECT_NE(compute_keystream({BootId{1}, 0}), compute_keystream({BootId{2}, 0}));
  EXPECT_NE(compute_keystream({BootId{1}, 0}), compute_keystream({BootId{1}, 1}));
}

}  // namespace
}  // namespace ridgeline
