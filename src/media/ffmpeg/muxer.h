#pragma once

#include <memory>
#include <optional>
#include <string>

#include "core/block.h"
#include "media/media_error.h"

namespace ridgeline {

enum class Container : std::uint8_t {
  // Synthetic frames are carried as a private data stream.
  kMpegTs,
  // Fragmented, so that it is written without seeking. Cannot hold synthetic frames.
  kMp4,
  // MPEG-TS for an HLS segmenter, which needs IDR pictures. H.264 is transcoded from its first other keyframe on.
  // H.265 has no BLA picture, at which MediaMTX ends its HLS stream.
  kMpegTsWithIdrKeyframes,
};

// Written into the container's header. Empty values are left out.
struct ContainerTags {
  std::string title;
  // Of the first frame, in RFC 3339.
  std::string capture_time;
};

// Remuxes one camera's blocks into a byte stream. Not thread-safe.
class Muxer {
 public:
  virtual ~Muxer() = default;

  // Appends container bytes to `output`: for kMpegTs all of `block`, for kMp4 the fragments that are complete.
  // Blocks must be in capture order, and the caller resumes at a keyframe block after a gap. Blocks before the first
  // keyframe block are ignored. `position` is the block's time in the output; without it, the camera's timestamps
  // decide, and UTC across a reboot. Output timestamps always increase.
  // Throws MediaError if the block is malformed, its codec differs from the first block's, or the container cannot
  // hold the codec; finish() may still be called then.
  virtual void write_block(const Block& block, Bytes& output, std::optional<Duration> position = std::nullopt) = 0;
  // Frames are absent before the next block, although its header may not show that.
  virtual void mark_gap() = 0;
  // Whether the container's header still describes the video from `block` on. If not, it needs a new stream.
  [[nodiscard]] virtual bool matches_format(const Block& block) const = 0;
  // Appends the rest of the stream. Must be the last call.
  virtual void finish(Bytes& output) = 0;
};

std::unique_ptr<Muxer> make_muxer(Container container, ContainerTags tags = {});

// Lets FFmpeg read the last frame of the MPEG-TS `output` at once. A frame of over 64 KiB has no PES length, so it
// would end only with the next one. Other demuxers may take the appended packet for a discontinuity.
void terminate_last_frame(Bytes& output);

}  // namespace ridgeline
