#include "fuzz/support.h"

#include <sodium.h>
#include <spdlog/spdlog.h>

#include <cstring>

#include "core/byte_io.h"
#include "core/radio.h"

namespace ridgeline {

Mutator::Mutator(ByteView input) {
  for (ByteReader reader(input); reader.get_remaining_size() > 0;) {
    const std::pair<std::size_t, std::size_t> item{reader.read<std::uint8_t>() % kChannelCount,
                                                   reader.read<std::uint8_t>()};
    const auto operation_and_size = reader.read<std::uint8_t>();
    // Most fields are in the first bytes, so small offsets are the likeliest.
    const std::size_t offset = reader.read<std::uint16_t>() >> (operation_and_size >> 6) * 3;
    const Edit edit{static_cast<Operation>((operation_and_size >> 3 & 7) % 5), offset,
                    reader.read_bytes(1 + (operation_and_size & 7))};
    if (!reader.is_valid()) break;
    edits_.emplace(item, edit);
  }
}

void Mutator::mutate_item(std::size_t channel_index, Bytes& item) {
  channel_index %= kChannelCount;
  Channel& channel = channels_[channel_index];
  if (channel.item_count == 0) channel.first_item = item;
  const auto [begin, end] = edits_.equal_range({channel_index, channel.item_count++});
  for (auto position = begin; position != end; ++position) {
    const auto& [operation, raw_offset, bytes] = position->second;
    const std::size_t offset = raw_offset % (item.size() + 1);
    const MutableByteView target = MutableByteView(item).subspan(offset, std::min(bytes.size(), item.size() - offset));
    switch (operation) {
      case Operation::kOverwrite:
        std::ranges::copy(bytes.first(target.size()), target.begin());
        break;
      case Operation::kAdd:
        std::ranges::transform(target, bytes, target.begin(), std::plus<std::uint8_t>());
        break;
      case Operation::kInsert:
        item.insert(item.begin() + static_cast<std::ptrdiff_t>(offset), bytes.begin(), bytes.end());
        break;
      case Operation::kTruncate:
        item.resize(offset);
        break;
      case Operation::kReplay:
        item = channel.first_item;
        break;
    }
  }
}

void mutate_files(FileSystem& file_system, Mutator& mutator) {
  std::size_t channel = 0;
  for (const std::string& name : file_system.list_files()) {
    const auto file = file_system.open_file(name);
    const SharedBytes original = file->read(0, file->get_size());
    Bytes content(original.view().begin(), original.view().end());
    mutator.mutate_item(channel++, content);
    file_system.remove_file(name);
    const SharedBytes piece(std::move(content));
    file_system.open_file(name)->append({&piece, 1});
  }
}

Block make_fuzz_block(CameraId camera, std::uint32_t sequence, MonotonicTime capture_time) {
  return {{.camera = camera,
           .id = {1, sequence},
           .capture_time = capture_time,
           .capture_utc = FixedWallClock().get_utc(capture_time),
           .duration = 200ms,
           .frame_count = 1,
           .is_keyframe = sequence % 3 == 0},
          SharedBytes(Bytes(16, static_cast<std::uint8_t>(sequence)))};
}

}  // namespace ridgeline

// NOLINTBEGIN(bugprone-reserved-identifier, readability-identifier-naming): the linker's --wrap requires these names.
extern "C" {

int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  spdlog::set_level(spdlog::level::off);
  ridgeline::run_fuzz_input({data, size});
  return 0;
}

std::uint64_t __wrap_XXH3_64bits(const void* /*data*/, std::size_t /*size*/) { return 0; }
std::uint64_t __wrap_XXH3_64bits_withSeed(const void* /*data*/, std::size_t /*size*/, std::uint64_t /*seed*/) {
  return 0;
}

int __wrap_crypto_shorthash(std::uint8_t* hash, const std::uint8_t* data, unsigned long long size,
                            const std::uint8_t* key) {
  // PayloadHasher hashes one word for its key, and three that end with a size for a digest. Duplicate detection needs
  // those, so only tags are zero.
  std::array<std::uint64_t, 3> words{};
  std::memcpy(words.data(), data, std::min<std::size_t>(size, sizeof(words)));
  const bool is_digest = size == sizeof(words[0]) || (size == sizeof(words) && words[2] <= ridgeline::kMaxFrameBytes);
  std::fill_n(hash, crypto_shorthash_BYTES, 0);
  return is_digest ? crypto_shorthash_siphash24(hash, data, size, key) : 0;
}

// Both leave out the parameters that they do not use. The tag keeps its zeros.
int __wrap_crypto_aead_chacha20poly1305_ietf_encrypt(std::uint8_t* sealed, unsigned long long* /*sealed_size*/,
                                                     const std::uint8_t* plaintext, unsigned long long size) {
  std::copy_n(plaintext, size, sealed);
  return 0;
}
int __wrap_crypto_aead_chacha20poly1305_ietf_decrypt(std::uint8_t* plaintext, unsigned long long* /*plaintext_size*/,
                                                     std::uint8_t* /*secret_nonce*/, const std::uint8_t* sealed,
                                                     unsigned long long size) {
  std::copy_n(sealed, size - crypto_aead_chacha20poly1305_IETF_ABYTES, plaintext);
  return 0;
}
}
// NOLINTEND(bugprone-reserved-identifier, readability-identifier-naming)
