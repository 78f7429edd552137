// One radio frame.
#include "fuzz/support.h"
#include "wire/radio_frame.h"

namespace ridgeline {

void run_fuzz_input(ByteView input) {
  constexpr NodeId kReceiver{Role::kRelay, 1};
  const FrameCodec codec(kReceiver, Key{});
  const auto encode = [&](const RadioFrame& frame) {
    FrameCodec sender_codec(frame.sender, Key{});
    const ByteView bytes = sender_codec.encode(kReceiver, frame.time, frame.body);
    return Bytes(bytes.begin(), bytes.end());
  };
  check_round_trip(
      input, [&](ByteView frame) { return codec.decode(frame, 0, 0); }, encode);
}

}  // namespace ridgeline
