#include <fmt/format.h>

#include "gateway/http/handlers.h"

namespace ridgeline {
namespace {

// A stream that is refused after this long still has time to try another gateway.
constexpr Duration kAdmissionTimeout = 500ms;

}  // namespace

bool has_stream_room(const Exchange& exchange) {
  const ServerState& server = exchange.server;
  return server.admission.has_room(exchange.principal->is_session(), server.admission_wait_slots.get_used_count(),
                                   kAdmissionTimeout);
}

Task<> admit_stream(Exchange& exchange) {
  ServerState& server = exchange.server;
  const MonotonicTime deadline = server.get_now() + kAdmissionTimeout;
  asio::steady_timer timer(exchange.connection.get_executor());
  const auto evict = [is_evicted = exchange.is_evicted] { *is_evicted = true; };
  SlotPool::Slot wait_slot;
  while (true) {
    exchange.stream_ticket = server.admission.try_admit(exchange.principal->is_session(), evict);
    if (exchange.stream_ticket) break;
    if (!wait_slot && has_stream_room(exchange)) wait_slot = server.admission_wait_slots.try_acquire();
    if (!wait_slot || server.get_now() >= deadline) refuse_stream(server);
    co_await wait_for_timer(timer, StreamAdmission::kSampleInterval);
  }
  exchange.is_batched = !exchange.principal->is_session() &&
                        server.admission.count_streams() > server.config.limits.guaranteed_stream_count;
}

void refuse_stream(ServerState& server) {
  ++server.counters.refused_stream_count;
  throw HttpError(
      http::status::service_unavailable, "busy",
      fmt::format("the gateway has no room for more than its {} live streams", server.admission.count_streams()));
}

Task<> confirm_records(ServerState& server) {
  const bool is_saved = co_await server.save_records();
  if (is_saved) co_return;
  throw HttpError(http::status::service_unavailable, "unavailable",
                  "the change has taken effect, but this gateway cannot write it to its data_directory yet");
}

HttpError make_busy_error(const SlotPool& pool) {
  return {http::status::service_unavailable, "busy",
          fmt::format("the gateway is at its limit of {} {}", pool.get_capacity(), pool.get_name())};
}

SlotPool::Slot acquire_slot(SlotPool& pool) {
  SlotPool::Slot slot = pool.try_acquire();
  if (!slot) throw make_busy_error(pool);
  return slot;
}

}  // namespace ridgeline
