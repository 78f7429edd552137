#include "wire/viewer_messages.h"

#include "wire/message_codec.h"

namespace ridgeline {

template <>
inline constexpr ArchiveOutcome kLastEnumValue<ArchiveOutcome> = ArchiveOutcome::kUnavailable;

constexpr MessageFormat kViewerFormat{.version = kViewerProtocolVersion, .first_type = 0};

Message encode_viewer_message(const ViewerMessage& message) { return encode_message(kViewerFormat, message); }

std::optional<ViewerMessage> parse_viewer_message(const Message& message) {
  return parse_message<ViewerMessage>(kViewerFormat, message);
}

}  // namespace ridgeline
