// One wired message, in each protocol in turn. The first byte gives the size of the body.
#include "fuzz/support.h"
#include "gateway/peer_messages.h"
#include "wire/archive_messages.h"
#include "wire/peer_tunnel.h"
#include "wire/store_forwarding.h"
#include "wire/viewer_messages.h"

namespace ridgeline {

void run_fuzz_input(ByteView input) {
  if (input.empty()) return;
  const SharedBytes body{Bytes(input.front())};
  const auto check_protocol = [&](const auto& parse, const auto& encode) {
    check_round_trip(
        input.subspan(1),
        [&](ByteView header) {
          return parse({Bytes(header.begin(), header.end()), body});
        },
        [&](const auto& message) { return encode(message).header; });
  };
  check_protocol(parse_viewer_message, encode_viewer_message);
  check_protocol(parse_peer_message, encode_peer_message);
  check_protocol(parse_tunnel_message, encode_tunnel_message);
  check_protocol(archive::parse_message, archive::encode_message);
  check_protocol(archive::parse_forwarding_message, archive::encode_forwarding_message);
}

}  // namespace ridgeline
