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
    EXPECT_EQ(copy_bytes(opened.plaintext.view()), plaintext);
    EXPECT_EQ(opened.nonce.sender_boot_id, kNonce.sender_boot_id);
    EXPECT_EQ(opened.nonce.counter, kNonce.counter);
  }
}

TEST(SealingTest, StreamingSealOpensAtEverySplitAndKeepsItsPrefix) {
  const Bytes plaintext = make_random_bytes(300);
  for (std::size_t split = 0; split <= plaintext.size(); ++split) {
    StreamingSealer sealer(kScope, kNonce);
    sealer.append(ByteView(plaintext).first(split));
    const Bytes prefix = copy_bytes(sealer.get_sealed());
    EXPECT_GE(prefix.size() + 64, split);
    sealer.append(ByteView(plaintext).subspan(split));
    sealer.finish();
    EXPECT_EQ(copy_bytes(sealer.get_sealed().first(prefix.size())), prefix);
    EXPECT_EQ(copy_bytes(open_message(kScope, copy_bytes(sealer.get_sealed())).value().plaintext.view()), plaintext);
  }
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
