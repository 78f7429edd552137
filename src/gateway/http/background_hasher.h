#pragma once

#include <openssl/evp.h>

#include <boost/asio/thread_pool.hpp>

#include "core/bytes.h"
#include "gateway/http/mailbox.h"

namespace ridgeline {

// Computes SHA-256 on a thread of its own, which has the niceness of its creator. Hashing is over a quarter of an
// export's work.
class BackgroundHasher {
 public:
  // `executor` is that of the calling coroutine.
  explicit BackgroundHasher(const asio::any_io_executor& executor);

  // Waits only while the thread is several calls behind.
  Task<> add_bytes(SharedBytes bytes);
  // Returns the hash in hexadecimal, and starts the next one.
  Task<std::string> finish_hash();

 private:
  void reset_digest();
  Task<> wait_for_backlog(std::size_t max_count);

  std::unique_ptr<EVP_MD_CTX, decltype(&EVP_MD_CTX_free)> digest_{EVP_MD_CTX_new(), EVP_MD_CTX_free};
  Mailbox<std::monostate> completions_;
  std::size_t pending_count_ = 0;
  // Last, so that it is joined first.
  asio::thread_pool thread_{1};
};

}  // namespace ridgeline
