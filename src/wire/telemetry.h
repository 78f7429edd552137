#pragma once

#include <optional>
#include <vector>

#include "core/byte_io.h"
#include "core/ids.h"
#include "core/node_info.h"

namespace ridgeline {

struct LinkTelemetry {
  NodeId neighbor;
  // 0 if the link has gone down.
  double reception_rate = 0;
  // Share of the relay's forwarded frames that took this link.
  double traffic_share = 0;
};

// A relay's periodic report on itself and its most used links.
struct RelayTelemetry {
  NodeId relay;
  // Share of time that the transmitter is busy.
  double utilization = 0;
  // The highest smoothed wait in its socket, queue and radio since the last report.
  double queue_delay_ms = 0;
  std::vector<LinkTelemetry> links;
  // What the radio carries while it is busy. A radio that has kept up shows its configured limit or a lower bound.
  double rate_mbit_s = 0;
  NodeInfo info;
};

// Also part of a camera's status.
void write_node_info(ByteWriter& writer, const NodeInfo& info);
NodeInfo read_node_info(ByteReader& reader);

// The payload of a telemetry packet. The packet's header names the relay.
Bytes encode_relay_telemetry(const RelayTelemetry& telemetry);
std::optional<RelayTelemetry> decode_relay_telemetry(NodeId relay, ByteView payload);

}  // namespace ridgeline
