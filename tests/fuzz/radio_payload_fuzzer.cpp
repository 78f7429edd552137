// The payload of one radio packet, as each kind in turn.
#include "fuzz/support.h"
#include "wire/camera_messages.h"
#include "wire/telemetry.h"

namespace ridgeline {

void run_fuzz_input(ByteView input) {
  check_round_trip(input, decode_symbol, encode_symbol);
  check_round_trip(input, decode_status, encode_status);
  check_round_trip(input, decode_feedback, encode_feedback);
  check_round_trip(
      input, [](ByteView payload) { return decode_relay_telemetry({}, payload); }, encode_relay_telemetry);
}

}  // namespace ridgeline
