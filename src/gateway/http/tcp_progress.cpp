#include "gateway/http/tcp_progress.h"

// The tcp_info of <netinet/tcp.h> lacks the byte counts, and the two headers conflict.
#include <linux/sockios.h>
#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <algorithm>

namespace ridgeline {

TcpProgress read_tcp_progress(int descriptor) {
  // TCP_CLOSE of <netinet/tcp.h>.
  constexpr std::uint8_t kClosedState = 7;
  tcp_info info{};
  socklen_t size_bytes = sizeof info;
  int queued_bytes = 0;
  if (::ioctl(descriptor, SIOCOUTQ, &queued_bytes) != 0 ||
      ::getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &size_bytes) != 0) {
    return {};
  }
  const bool is_closed = info.tcpi_state == kClosedState;
  const bool is_sent = info.tcpi_notsent_bytes == 0;
  return {.acknowledged_bytes = info.tcpi_bytes_acked,
          .written_bytes = info.tcpi_bytes_acked + static_cast<std::uint64_t>(queued_bytes),
          .is_sent = is_sent,
          // A reset empties the queue.
          .is_acknowledged = !is_closed && is_sent && info.tcpi_unacked == 0,
          .is_closed = is_closed,
          .input_age = info.tcpi_last_data_recv * 1ms,
          .min_round_trip_time = std::min(info.tcpi_min_rtt, info.tcpi_rtt) * 1us};
}

}  // namespace ridgeline
