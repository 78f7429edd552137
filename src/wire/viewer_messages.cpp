#include "wire/viewer_messages.h"

#include "wire/message_codec.h"

namespace ridgeline {

template <>
inline constexpr ArchiveOutcome kLastEnumValue<ArchiveOutcome> = ArchiveOutcome::kUnavailable;

template <>
inline constexpr StreamKind kLastEnumValue<StreamKind> = StreamKind::kSubstream;

constexpr MessageFormat kViewerFormat{.version = kViewerProtocolVersion, .first_type = 0};

Message encode_viewer_message(const ViewerMessage& message) { return encode_message(kViewerFormat, message); }

std::optional<ViewerMessage> parse_viewer_message(const Message& message) {
  std::optional<ViewerMessage> parsed = parse_message<ViewerMessage>(kViewerFormat, message);
  if (auto* media = parsed ? std::get_if<StreamMedia>(&*parsed) : nullptr) media->block.header.stream = media->stream;
  return parsed;
}

}  // namespace ridgeline
