#pragma once

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

namespace ridgeline {

// While `is_corked`, the kernel sends only full segments. OpenSSL writes each record of up to 16 KiB by itself, so
// without the cork a block costs several packets, acks and wake-ups of the reader (journal/runtime.md).
// Fails only on a closed socket, which the next write reports.
inline void set_tcp_cork(int socket, bool is_corked) {
  const int value = is_corked ? 1 : 0;
  ::setsockopt(socket, IPPROTO_TCP, TCP_CORK, &value, sizeof(value));
}

}  // namespace ridgeline
