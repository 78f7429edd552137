#include "wire/archive_messages.h"

#include "wire/message_codec.h"

namespace ridgeline::archive {
namespace {

constexpr MessageFormat kFormat{.version = 3, .first_type = 0};

}  // namespace

Message encode_message(const ArchiveMessage& message) { return ridgeline::encode_message(kFormat, message); }

std::optional<ArchiveMessage> parse_message(const Message& message) {
  return ridgeline::parse_message<ArchiveMessage>(kFormat, message);
}

}  // namespace ridgeline::archive
