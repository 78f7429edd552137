// Commands from a gateway to a camera node, and the node's reports. Fields are encoded in declaration order, as
// wire/message_codec.h describes, so changing one needs a new version.
#pragma once

#include <limits>
#include <variant>

#include "core/wired_network.h"
#include "steering/patrol_plan.h"
#include "steering/position_verifier.h"
#include "wire/sealing.h"

namespace ridgeline {

// These keep a message within one radio packet.
inline constexpr std::size_t kMaxOperatorNameBytes = 400;
inline constexpr std::size_t kMaxPresetNameBytes = 64;
inline constexpr std::size_t kMaxResultTextBytes = 600;

// A continuous move ends this long after its last command.
inline constexpr Duration kMoveDuration = 1s;

// That of a command without a client of its own, which only its gateway repeats.
inline constexpr std::uint64_t kAnonymousSequence = std::numeric_limits<std::uint64_t>::max();

// A camera node applies a command only if its sequence exceeds all that it has accepted from the client.
struct CommandId {
  std::uint64_t client = 0;
  std::uint64_t sequence = 0;
  bool operator==(const CommandId&) const = default;
};

// The point `right` and `up` picture widths from the center of a pose. An absent angle stays.
struct AimTarget {
  std::optional<double> bearing_deg;
  std::optional<double> tilt_deg;
  std::optional<double> field_of_view_deg;
  double right = 0;
  double up = 0;
};

struct SteeringCommand {
  CommandId id;
  std::string operator_name;
  PtzAction action = PtzAction::kStop;
  PtzVector velocity;
  AimTarget target;
  std::string preset;
  std::uint32_t first_preset_index = 0;
  bool ends_lease = false;
  // On the camera node's clock.
  MonotonicTime expiry_time;
  // If set, the command only replaces the orders, and has no result.
  std::optional<PatrolOrders> patrol;
};

enum class SteeringOutcome : std::uint8_t {
  kApplied,
  // Another operator has the lease.
  kHeld,
  // A later command of the same client has arrived.
  kSuperseded,
  // The command was not applied, and never will be.
  kExpired,
  kFailed,
  // From the gateway: no result arrived. The command may have been applied, but cannot start any more.
  kUnconfirmed,
  // From the gateway: the camera has never reported.
  kNotSteerable,
};

struct SteeringResult {
  CommandId id;
  SteeringOutcome outcome = SteeringOutcome::kApplied;
  std::string error;
  // From first_preset_index on.
  std::vector<std::string> presets;
  bool has_more_presets = false;
};

struct SteeringState {
  std::optional<Pose> pose;
  // Why `pose` is empty.
  std::string error;
  // The operator who has the lease, or empty.
  std::string holder;
  PatrolMode patrol_mode = PatrolMode::kOff;
  // PatrolOrders::id.
  std::uint64_t patrol_id = 0;
  bool operator==(const SteeringState&) const = default;
};

struct SteeringReport {
  // Orders the boots. The seal counter orders the reports of one boot.
  std::uint32_t epoch = 0;
  MonotonicTime camera_time;
  SteeringState state;
  MonotonicTime lease_end_time;
  std::optional<SteeringResult> result;
};

// What a camera node keeps on its disk for its next boot.
struct SteeringHistory {
  // Of each client's last command.
  std::vector<SteeringResult> results;
  std::string holder;
  UtcTime lease_end_utc;
};

// A command that a gateway has sent to one boot of a camera node.
struct CommandRecord {
  CommandId id;
  BootId camera_boot_id{};
  // False if that is unknown.
  bool is_applied = false;
};

// The camera node sends video in this epoch, but no report.
struct FixedCameraRecord {
  std::uint32_t epoch = 0;
};

// What a gateway tells its peers about a camera. It replaces a report in ForwardedSteering.
using PeerRecord = std::variant<CommandRecord, FixedCameraRecord>;

// A sealed message or a PeerRecord on its way between two gateways.
struct ForwardedSteering {
  CameraId camera = 0;
  bool is_command = false;
  // How long the sender has held a report or a record.
  Duration age{};
  Bytes payload;
};

// Seals and opens the steering messages of one camera. A command is valid for one boot of the camera node.
struct SteeringCipher {
  [[nodiscard]] Bytes seal_command(SealNonce nonce, BootId camera_boot_id, const SteeringCommand& command) const;
  [[nodiscard]] std::optional<SteeringCommand> open_command(BootId camera_boot_id, ByteView payload) const;
  [[nodiscard]] Bytes seal_report(SealNonce nonce, const SteeringReport& report) const;
  [[nodiscard]] std::optional<std::pair<SealNonce, SteeringReport>> open_report(ByteView payload) const;

  Key camera_key{};
  CameraId camera = 0;
};

Bytes encode_steering_history(const SteeringHistory& history);
std::optional<SteeringHistory> parse_steering_history(const Bytes& bytes);

Bytes encode_patrol_orders(const PatrolOrders& orders);
std::optional<PatrolOrders> parse_patrol_orders(const Bytes& bytes);

Bytes encode_stale_position(const StalePosition& stale);
std::optional<StalePosition> parse_stale_position(const Bytes& bytes);

Bytes encode_peer_record(const PeerRecord& record);
std::optional<PeerRecord> parse_peer_record(const Bytes& payload);

Message encode_forwarded_steering(const ForwardedSteering& forwarded);
// Empty if `message` is malformed, or has another version or type.
std::optional<ForwardedSteering> parse_forwarded_steering(const Message& message);

}  // namespace ridgeline
