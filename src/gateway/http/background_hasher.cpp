#include "gateway/http/background_hasher.h"

#include <fmt/format.h>

#include "core/error.h"

namespace ridgeline {

BackgroundHasher::BackgroundHasher(const asio::any_io_executor& executor) : completions_(executor) { reset_digest(); }

void BackgroundHasher::reset_digest() { RIDGELINE_CHECK(EVP_DigestInit_ex(digest_.get(), EVP_sha256(), nullptr) == 1); }

Task<> BackgroundHasher::wait_for_backlog(std::size_t max_count) {
  for (; pending_count_ > max_count; --pending_count_) co_await completions_.pop();
}

Task<> BackgroundHasher::add_bytes(SharedBytes bytes) {
  constexpr std::size_t kMaxPendingCount = 8;
  ++pending_count_;
  asio::post(thread_, [digest = digest_.get(), bytes = std::move(bytes), sender = completions_.get_sender()] {
    EVP_DigestUpdate(digest, bytes.view().data(), bytes.size());
    sender.push({});
  });
  return wait_for_backlog(kMaxPendingCount);
}

Task<std::string> BackgroundHasher::finish_hash() {
  co_await wait_for_backlog(0);
  std::array<std::uint8_t, 32> hash{};
  EVP_DigestFinal_ex(digest_.get(), hash.data(), nullptr);
  reset_digest();
  co_return fmt::format("{:02x}", fmt::join(hash, ""));
}

}  // namespace ridgeline
