#include "gateway/http/handlers.h"
#include "gateway/http/utc_text.h"

namespace ridgeline {
namespace {

Json describe_actor(const Exchange& exchange, std::string_view action) {
  return {{"user", exchange.principal ? Json(exchange.principal->name) : Json()},
          {"address", exchange.connection.get_client_address().to_string()},
          {"action", action}};
}

}  // namespace

void audit_request(const Exchange& exchange, std::string_view action, const Json& details) {
  const UtcTime now = exchange.server.get_utc();
  Json entry{{"time", format_utc(now)}};
  entry.update(describe_actor(exchange, action));
  entry.update(details);
  AuditLog& log = exchange.server.audit_log;
  log.append_line(now, format_json(entry));
  exchange.connection.delay_next_write([&log] { return log.wait_until_written(); });
}

void audit_repeated_request(const Exchange& exchange, std::string_view action, const Json& details, const Json& key) {
  std::string text = format_json(describe_actor(exchange, action)) + format_json(key.is_null() ? details : key);
  if (exchange.server.audit_log.admit_repeat(exchange.server.get_now(), std::move(text))) {
    audit_request(exchange, action, details);
  }
}

}  // namespace ridgeline
