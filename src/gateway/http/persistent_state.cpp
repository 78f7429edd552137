#include "gateway/http/persistent_state.h"

namespace ridgeline {
namespace {

// These records have no value. Their version is the state, of which the greatest wins.
constexpr const char* kEpochFloorKey = "epoch_floor";
std::string make_pin_key(CameraId camera) { return "pin/" + std::to_string(camera); }

constexpr Duration kStatePollInterval = 500ms;

}  // namespace

void restore_gateway_state(const SharedRecords& records, Gateway& gateway, MonotonicTime now) {
  for (const CameraSnapshot& camera : gateway.get_cameras(now)) {
    if (const auto pin = records.find_record(make_pin_key(camera.camera))) {
      gateway.restore_pin(now, {camera.camera, pin->version});
    }
  }
  if (const auto floor = records.find_record(kEpochFloorKey)) {
    gateway.restore_epoch_floor(static_cast<std::uint32_t>(floor->version));
  }
}

Task<> put_pin(ServerState& server, CameraId camera, bool is_pinned) {
  const auto set_pinned = [&server, camera, is_pinned](Gateway& gateway, MonotonicTime now) {
    server.loop.request_poll();
    return gateway.set_pinned(now, camera, is_pinned) &&
           server.records.put_record(make_pin_key(camera), {.version = gateway.get_pin_version(camera)});
  };
  co_await server.call_gateway(set_pinned);
}

Task<> store_gateway_state(ServerState& server) {
  const auto put_floor = [&server](Gateway& gateway, MonotonicTime now) {
    const std::uint32_t floor = gateway.get_epoch_floor(now);
    return floor != 0 && server.records.put_record(kEpochFloorKey, {.version = floor});
  };
  // A camera recalls its pin after every gateway has lost the record.
  const auto put_pins = [&server](Gateway& gateway, MonotonicTime /*now*/) {
    bool has_changed = false;
    for (const PinReport& pin : gateway.list_pins())
      has_changed = server.records.put_record(make_pin_key(pin.camera), {.version = pin.version}) || has_changed;
    return has_changed;
  };
  asio::steady_timer timer(co_await asio::this_coro::executor);
  while (true) {
    co_await wait_for_timer(timer, kStatePollInterval);
    const bool has_risen = co_await server.call_gateway(put_floor);
    const bool has_new_pin = co_await server.call_gateway(put_pins);
    if (has_risen || has_new_pin) co_await server.save_records();
  }
}

}  // namespace ridgeline
