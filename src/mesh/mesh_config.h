#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>

#include "core/bytes.h"
#include "core/key.h"
#include "core/units.h"

namespace ridgeline {

class MeshExtension;

// How much of the wired network a gateway has lost. Cameras use the least isolated gateway that they reach.
// The values are proportional to the distance that it adds. kNoArchive concerns only the mesh.
enum class Isolation : std::uint8_t { kNone = 0, kNoArchive = 2, kMinority = 3, kOffline = 6 };

// The [protocol] table of a scenario or of a node's configuration.
struct ProtocolOptions {
  // -1 retries until the frame's deadline. 0 disables every retransmission of live video.
  int link_retry_limit = -1;
  // The table's other keys, with their values as text: switches between measured alternatives.
  std::map<std::string, std::string> switches;
};

// Throws ConfigError, without a file position, if `name` is not a switch or `value` is invalid for it.
void validate_protocol_switch(const std::string& name, const std::string& value);

struct MeshConfig {
  Position position;
  // Authenticates radio frames. Shared by every radio node.
  Key mesh_key{};
  ProtocolOptions protocol;
  // An upper limit on what the node sends. The mesh measures the real capacity.
  std::optional<DataRate> max_rate;
  std::optional<Key> accepted_mesh_key;
  // Returns the reply, if any, to a management request for this relay or camera. Null for an unmanaged node.
  std::function<std::optional<Bytes>(MonotonicTime now, ByteView request)> answer_management_request;
  // May be null. It must outlive the node.
  MeshExtension* extension = nullptr;

  [[nodiscard]] MeshKeys get_keys() const { return {mesh_key, accepted_mesh_key}; }
};

}  // namespace ridgeline
