#pragma once

#include <sys/uio.h>

#include <memory>
#include <optional>

#include "core/bytes.h"
#include "core/ids.h"
#include "core/key.h"

struct ssl_ctx_st;
struct ssl_st;

namespace ridgeline {

// A node's identity on the wired network, and the TLS settings that prove it.
class WiredCredentials {
 public:
  WiredCredentials(NodeId id, const Key& wired_key);

 private:
  friend class SecureStream;

  NodeId id_;
  Key wired_key_;
  std::unique_ptr<ssl_ctx_st, void (*)(ssl_ctx_st*)> context_;
};

// A byte stream on a non-blocking TCP socket. Both ends prove that they hold the wired key in a TLS 1.3 handshake with
// the key as PSK. On loopback the data then bypasses TLS, and is sent and received without a copy.
class SecureStream {
 public:
  enum class Status : std::uint8_t { kDone, kNeedsRead, kNeedsWrite, kFailed };
  struct Result {
    Status status = Status::kDone;
    // Positive if `status` is kDone.
    std::size_t size_bytes = 0;
  };

  // `dialed_peer` is empty on the accepting side. `credentials` and `socket` must outlive the stream.
  SecureStream(const WiredCredentials& credentials, int socket, bool is_loopback, std::optional<NodeId> dialed_peer);
  SecureStream(const SecureStream&) = delete;
  SecureStream& operator=(const SecureStream&) = delete;

  // Repeat while the status is kNeedsRead or kNeedsWrite. The other methods require that it returned kDone.
  Status continue_handshake();
  [[nodiscard]] NodeId get_peer() const { return peer_; }
  // Whether the handshake with another node has failed because of the key or a name.
  [[nodiscard]] bool is_refused() const { return is_refused_; }

  Result read_some(MutableByteView output);
  // After kNeedsWrite, the next call must start with the same bytes. The kernel may hold back the written bytes until
  // a call has written all of its `pieces`.
  Result write_some(std::span<iovec> pieces);

 private:
  friend class WiredCredentials;

  static unsigned provide_client_key(ssl_st* session, const char* hint, char* identity, unsigned max_identity_size,
                                     unsigned char* key, unsigned max_key_size);
  static unsigned provide_server_key(ssl_st* session, const char* identity, unsigned char* key, unsigned max_key_size);
  [[nodiscard]] Status convert_tls_result(int result) const;

  const WiredCredentials& credentials_;
  int socket_;
  bool is_plaintext_;
  bool is_refused_ = false;
  bool is_corked_ = false;
  NodeId peer_;
  std::unique_ptr<ssl_st, void (*)(ssl_st*)> session_;
};

}  // namespace ridgeline
