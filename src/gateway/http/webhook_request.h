// Signs and sends one webhook message, in the format of the Standard Webhooks specification.
#pragma once

#include "client/websocket/byte_stream.h"
#include "gateway/http/webhook_target.h"

namespace ridgeline {

// The value of the header webhook-signature.
std::string sign_webhook(ByteView key, std::string_view message_id, std::int64_t unix_time_s, std::string_view body);
// Returns why the receiver has not accepted the message, or "" if it has. Follows no redirect.
Task<std::string> post_webhook(WebhookTarget target, asio::ssl::context& tls_context, std::string message_id,
                               UtcTime now, std::string body);

}  // namespace ridgeline
