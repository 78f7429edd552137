#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "core/units.h"
#include "steering/pose.h"

namespace ridgeline {

// A device ends a continuous move by itself after this long, in case the camera node has died.
inline constexpr std::chrono::seconds kDeviceMoveTimeout = 2s;

// The values are part of the wire format.
enum class PtzAction : std::uint8_t {
  kMove,
  kStop,
  kAim,
  kGoToPreset,
  kSavePreset,
  kRemovePreset,
  kListPresets,
  kRequestKeyframe,
  kReadPosition,
};

struct PtzOperation {
  PtzAction action = PtzAction::kStop;
  // The velocity of kMove, or the position of kAim.
  PtzVector vector;
  std::string preset;
  // The device's identifier of `preset`, from kListPresets. Without one, kSavePreset adds a preset.
  std::optional<std::string> preset_token;
  // The camera must not receive the operation from then on.
  MonotonicTime expiry_time = kNever;
  bool has_zoom = true;
};

struct PtzResult {
  // Empty on success. Holds no credentials.
  std::string error;
  PtzVector position;
  std::vector<std::string> presets;
  // For kReadPosition: the camera says that it is moving.
  bool is_moving = false;
  // The operation was not sent, because its expiry_time had passed.
  bool is_expired = false;
  // By the names in `presets`.
  std::map<std::string, std::string> preset_tokens;
  // For kReadPosition: position.zoom is the camera's.
  bool has_zoom = true;
};

// Returns nullopt while its operation runs. Its destructor waits for the operation, and the device must outlive it.
using PendingPtzResult = std::function<std::optional<PtzResult>(MonotonicTime now)>;

// A camera's motors and presets. Never blocks. Operations may overlap, and then take effect in any order.
class PtzDevice {
 public:
  virtual ~PtzDevice() = default;

  virtual PendingPtzResult start_operation(MonotonicTime now, const PtzOperation& operation) = 0;
};

}  // namespace ridgeline
