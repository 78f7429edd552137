// A tunnel's chunks in the HTTP API. Only programs that link nlohmann_json include this.
#pragma once

#include <boost/algorithm/hex.hpp>
#include <nlohmann/json.hpp>

#include "management/operations.h"

namespace ridgeline {

// In hexadecimal, it must fit into an HTTP request's body.
inline constexpr std::size_t kMaxTunnelRequestDataBytes = 24'000;

inline nlohmann::ordered_json format_chunks(const std::vector<TunnelChunk>& chunks) {
  auto list = nlohmann::ordered_json::array();
  for (const TunnelChunk& chunk : chunks) {
    std::string data;
    boost::algorithm::hex_lower(chunk.data, std::back_inserter(data));
    list.push_back({{"connection", chunk.connection}, {"data", data}, {"end", chunk.is_end}});
  }
  return list;
}

// Throws std::exception.
inline std::vector<TunnelChunk> parse_chunks(const nlohmann::ordered_json& list) {
  std::vector<TunnelChunk> chunks;
  for (const auto& entry : list.get_ref<const nlohmann::ordered_json::array_t&>()) {
    chunks.push_back({entry.at("connection"), {}, entry.at("end")});
    boost::algorithm::unhex(entry.at("data").get<std::string>(), std::back_inserter(chunks.back().data));
  }
  return chunks;
}

}  // namespace ridgeline
