#include "wire/payload_hasher.h"

#include <sodium.h>

#include <algorithm>
#include <bit>

#include "wire/product_sum.h"

namespace ridgeline {
namespace {

static_assert(std::endian::native == std::endian::little && sizeof(SipHashKey) == crypto_shorthash_KEYBYTES);

template <std::size_t kWordCount>
std::uint64_t hash_words(const std::array<std::uint64_t, kWordCount>& words, const SipHashKey& key) {
  return compute_siphash({reinterpret_cast<const std::uint8_t*>(words.data()), sizeof(words)}, key);
}

}  // namespace

std::uint64_t compute_siphash(ByteView input, const SipHashKey& key) {
  std::uint64_t hash = 0;
  crypto_shorthash(reinterpret_cast<std::uint8_t*>(&hash), input.data(), input.size(), key.data());
  return hash;
}

PayloadHasher::PayloadHasher(const SipHashKey& key) : key_(key) {
  // These inputs are shorter than that of a digest, so no digest equals a word of the key.
  std::uint64_t word_index = 0;
  for (WordPair& pair : nh_key_) {
    for (std::uint64_t& word : pair) word = hash_words<1>({word_index++}, key);
  }
}

std::uint64_t PayloadHasher::compute_digest(ByteView payload) const {
  RIDGELINE_CHECK(payload.size() <= kMaxFrameBytes);
  ProductSum sum;
  const auto add_pair = [&](std::size_t index, ByteView bytes) {
    WordPair words{};
    std::ranges::copy(bytes, reinterpret_cast<std::uint8_t*>(words.data()));
    sum.add_product(words[0] + nh_key_[index][0], words[1] + nh_key_[index][1]);
  };
  const std::size_t whole_count = payload.size() / sizeof(WordPair);
  for (std::size_t index = 0; index < whole_count; ++index) {
    add_pair(index, payload.subspan(index * sizeof(WordPair), sizeof(WordPair)));
  }
  add_pair(whole_count, payload.subspan(whole_count * sizeof(WordPair)));
  // NH separates only inputs of equal size.
  return hash_words<3>({sum.get_low(), sum.get_high(), payload.size()}, key_);
}

}  // namespace ridgeline
