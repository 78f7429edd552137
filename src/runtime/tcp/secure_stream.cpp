#include "runtime/tcp/secure_stream.h"

#include <fmt/format.h>
#include <openssl/err.h>
#include <openssl/ssl.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <sstream>
#include <utility>

#include "runtime/tcp_cork.h"

namespace ridgeline {
namespace {

constexpr std::string_view kProtocolName = "ridgeline-wired-1";

// The handshake authenticates this PSK identity, so it needs no message of its own.
std::string format_identity(NodeId client, NodeId server, bool is_plaintext) {
  return fmt::format("{} {} {} {}", kProtocolName, to_string(client), to_string(server),
                     is_plaintext ? "plain" : "tls");
}

SecureStream& get_stream(SSL* session) { return *static_cast<SecureStream*>(SSL_get_app_data(session)); }

unsigned copy_key(const Key& key, unsigned char* output) {
  std::ranges::copy(key, output);
  return key.size();
}

SecureStream::Result convert_socket_result(ssize_t result, SecureStream::Status blocked_status) {
  if (result > 0) return {SecureStream::Status::kDone, static_cast<std::size_t>(result)};
  return {result < 0 && (errno == EAGAIN || errno == EINTR) ? blocked_status : SecureStream::Status::kFailed};
}

}  // namespace

WiredCredentials::WiredCredentials(NodeId id, const Key& wired_key)
    : id_(id), wired_key_(wired_key), context_(SSL_CTX_new(TLS_method()), SSL_CTX_free) {
  SSL_CTX* context = context_.get();
  RIDGELINE_CHECK(context != nullptr && SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) == 1 &&
                  SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256") == 1);
  // A session ticket would be mistaken for data on loopback.
  SSL_CTX_set_num_tickets(context, 0);
  SSL_CTX_set_mode(context, SSL_MODE_ACCEPT_MOVING_WRITE_BUFFER | SSL_MODE_ENABLE_PARTIAL_WRITE);
  // Once the handshake has enabled read-ahead, one system call reads several records.
  SSL_CTX_set_default_read_buffer_len(context, std::size_t{128} << 10);
  SSL_CTX_set_psk_client_callback(context, SecureStream::provide_client_key);
  SSL_CTX_set_psk_server_callback(context, SecureStream::provide_server_key);
}

SecureStream::SecureStream(const WiredCredentials& credentials, int socket, bool is_loopback,
                           std::optional<NodeId> dialed_peer)
    : credentials_(credentials),
      socket_(socket),
      is_plaintext_(is_loopback),
      peer_(dialed_peer.value_or(NodeId{})),
      session_(SSL_new(credentials.context_.get()), SSL_free) {
  RIDGELINE_CHECK(session_ != nullptr && SSL_set_fd(session_.get(), socket) == 1);
  SSL_set_app_data(session_.get(), this);
  dialed_peer ? SSL_set_connect_state(session_.get()) : SSL_set_accept_state(session_.get());
}

unsigned SecureStream::provide_client_key(SSL* session, const char* /*hint*/, char* identity,
                                          unsigned max_identity_size, unsigned char* key, unsigned /*max_key_size*/) {
  const SecureStream& stream = get_stream(session);
  const std::string text = format_identity(stream.credentials_.id_, stream.peer_, stream.is_plaintext_);
  std::snprintf(identity, max_identity_size, "%s", text.c_str());
  return copy_key(stream.credentials_.wired_key_, key);
}

unsigned SecureStream::provide_server_key(SSL* session, const char* identity, unsigned char* key,
                                          unsigned /*max_key_size*/) {
  SecureStream& stream = get_stream(session);
  std::string protocol_name;
  std::string client_name;
  std::istringstream(identity) >> protocol_name >> client_name;
  const std::optional<NodeId> client = parse_node_id(client_name);
  if (!client) return 0;
  stream.peer_ = *client;
  stream.is_plaintext_ = stream.is_plaintext_ && std::string_view(identity).ends_with("plain");
  if (identity != format_identity(*client, stream.credentials_.id_, stream.is_plaintext_)) return 0;
  return copy_key(stream.credentials_.wired_key_, key);
}

SecureStream::Status SecureStream::convert_tls_result(int result) const {
  const int error = SSL_get_error(session_.get(), result);
  ERR_clear_error();
  if (error == SSL_ERROR_NONE) return Status::kDone;
  if (error == SSL_ERROR_WANT_READ) return Status::kNeedsRead;
  return error == SSL_ERROR_WANT_WRITE ? Status::kNeedsWrite : Status::kFailed;
}

SecureStream::Status SecureStream::continue_handshake() {
  ERR_clear_error();
  const int result = SSL_do_handshake(session_.get());
  // The first is the server's reason. The others are the alerts that its client gets.
  constexpr std::array kRefusals{SSL_R_BINDER_DOES_NOT_VERIFY, SSL_R_SSLV3_ALERT_ILLEGAL_PARAMETER,
                                 SSL_R_TLSV1_ALERT_DECRYPT_ERROR, SSL_R_SSLV3_ALERT_HANDSHAKE_FAILURE};
  is_refused_ = std::ranges::find(kRefusals, ERR_GET_REASON(ERR_peek_error())) != kRefusals.end();
  const Status status = convert_tls_result(result);
  if (status == Status::kDone && !is_plaintext_) SSL_set_read_ahead(session_.get(), 1);
  // A server that presented a certificate instead of using the PSK has not proved that it holds the key.
  return status == Status::kDone && SSL_session_reused(session_.get()) != 1 ? Status::kFailed : status;
}

SecureStream::Result SecureStream::read_some(MutableByteView output) {
  if (is_plaintext_) return convert_socket_result(::recv(socket_, output.data(), output.size(), 0), Status::kNeedsRead);
  std::size_t size = 0;
  const Status status = convert_tls_result(SSL_read_ex(session_.get(), output.data(), output.size(), &size));
  return {status, size};
}

SecureStream::Result SecureStream::write_some(std::span<iovec> pieces) {
  if (is_plaintext_) {
    const msghdr header{.msg_iov = pieces.data(), .msg_iovlen = pieces.size()};
    return convert_socket_result(::sendmsg(socket_, &header, MSG_NOSIGNAL), Status::kNeedsWrite);
  }
  // Gathered, so that small pieces do not each become a TLS record and a system call.
  std::array<std::uint8_t, SSL3_RT_MAX_PLAIN_LENGTH> record;
  std::size_t record_size = 0;
  bool has_more = false;
  for (const iovec& piece : pieces) {
    const std::size_t size = std::min(piece.iov_len, record.size() - record_size);
    std::memcpy(record.data() + record_size, piece.iov_base, size);
    record_size += size;
    has_more = has_more || size < piece.iov_len;
  }
  if (has_more && !std::exchange(is_corked_, true)) set_tcp_cork(socket_, true);
  std::size_t size = 0;
  const Status status = convert_tls_result(SSL_write_ex(session_.get(), record.data(), record_size, &size));
  if (!has_more && status == Status::kDone && std::exchange(is_corked_, false)) set_tcp_cork(socket_, false);
  return {status, size};
}

}  // namespace ridgeline
