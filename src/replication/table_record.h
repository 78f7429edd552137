#pragma once

#include <memory>
#include <string>
#include <tuple>

#include "core/units.h"

namespace ridgeline {

// The keys of logouts, which continue with the hash of the session's token.
inline constexpr std::string_view kEndedSessionPrefix = "ended_session/";

struct TableRecord {
  std::string key;
  std::uint64_t version = 0;
  std::string value;
  // When it may be forgotten.
  UtcTime expiry;

  // A total order of one key's records, so that every node keeps the same one.
  [[nodiscard]] bool supersedes(const TableRecord& other) const {
    return std::tie(version, value, expiry) > std::tie(other.version, other.value, other.expiry);
  }
};

// Immutable, so threads share it.
using TableRecordPointer = std::shared_ptr<const TableRecord>;

}  // namespace ridgeline
