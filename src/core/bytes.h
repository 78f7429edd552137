#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <utility>
#include <vector>

#include "core/error.h"

namespace ridgeline {

using Bytes = std::vector<std::uint8_t>;
using ByteView = std::span<const std::uint8_t>;
using MutableByteView = std::span<std::uint8_t>;

// An immutable, reference-counted byte range. One decoded block is shared by every viewer, peer and archive queue.
class SharedBytes {
 public:
  SharedBytes() = default;
  explicit SharedBytes(Bytes bytes) {
    auto owner = std::make_shared<const Bytes>(std::move(bytes));
    view_ = *owner;
    owner_ = std::move(owner);
  }
  // `view` lies in `owner`, which may still grow within its capacity.
  SharedBytes(std::shared_ptr<const Bytes> owner, ByteView view) : owner_(std::move(owner)), view_(view) {}
  static SharedBytes copy_from(ByteView bytes) { return SharedBytes(Bytes(bytes.begin(), bytes.end())); }

  [[nodiscard]] SharedBytes slice(std::size_t offset, std::size_t size_bytes) const {
    RIDGELINE_CHECK(offset <= size() && size_bytes <= size() - offset);
    SharedBytes result = *this;
    result.view_ = view_.subspan(offset, size_bytes);
    return result;
  }
  [[nodiscard]] ByteView view() const { return view_; }
  [[nodiscard]] const std::uint8_t* data() const { return view_.data(); }
  [[nodiscard]] std::size_t size() const { return view_.size(); }
  [[nodiscard]] bool empty() const { return view_.empty(); }

 private:
  std::shared_ptr<const Bytes> owner_;
  ByteView view_;
};

}  // namespace ridgeline
