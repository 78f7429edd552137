// The media of one block.
#include "fuzz/support.h"
#include "media/frame_record.h"

namespace ridgeline {

void run_fuzz_input(ByteView input) {
  const auto encode = [](const std::vector<VideoFrame>& frames) {
    Bytes media;
    for (const VideoFrame& frame : frames) append_frame_record(frame, media);
    return media;
  };
  check_round_trip(
      input, [](ByteView media) { return parse_frame_records(SharedBytes::copy_from(media)); }, encode);
}

}  // namespace ridgeline
