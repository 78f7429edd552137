#pragma once

#include <map>
#include <string>

#include "core/bytes.h"

namespace ridgeline {

// Adapts the output of a shared MPEG-TS Muxer to one reader, which may join late or skip parts of it.
class TransportStreamEditor {
 public:
  // Applies from the next service description table on. Requires ASCII of at most 100 bytes.
  void set_service_name(const std::string& name);
  // Appends the whole TS packets of `input`, with the service name and with continuity counters that show no gap.
  void append_packets(ByteView input, Bytes& output);

 private:
  std::string service_name_;
  // One TS packet. Empty until a name is set.
  Bytes service_table_;
  std::uint8_t table_version_ = 0;
  // By PID.
  std::map<int, std::uint8_t> next_counters_;
};

// The tables that precede the first frame in a Muxer's first MPEG-TS `output`.
ByteView get_leading_tables(ByteView output);

}  // namespace ridgeline
