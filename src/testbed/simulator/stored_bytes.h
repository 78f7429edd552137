#pragma once

#include <memory>

#include "core/bytes.h"

namespace ridgeline {

// An immutable byte range on a simulated disk. It holds each run of the synthetic video source's generator as a seed
// and a length, and every other byte as it is, so it returns exactly what it was given in any file format.
class StoredBytes {
 public:
  StoredBytes() = default;
  explicit StoredBytes(SharedBytes bytes);

  [[nodiscard]] StoredBytes slice(std::size_t offset, std::size_t size_bytes) const;
  // Copies nothing if the constructor found no run.
  [[nodiscard]] SharedBytes load_bytes() const;
  void append_to(Bytes& output) const;
  [[nodiscard]] std::size_t size() const { return size_bytes_; }
  // Of the whole original range, which slices share.
  [[nodiscard]] std::size_t get_memory_bytes() const;

 private:
  struct Encoding;

  // Null if `plain_` has the bytes.
  std::shared_ptr<const Encoding> encoding_;
  SharedBytes plain_;
  // Within `encoding_`.
  std::size_t offset_ = 0;
  std::size_t size_bytes_ = 0;
};

}  // namespace ridgeline
