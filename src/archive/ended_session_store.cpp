#include "archive/ended_session_store.h"

#include "archive/record.h"
#include "core/byte_io.h"
#include "core/state_file.h"

namespace ridgeline::archive {
namespace {

constexpr const char* kFileName = "ended-sessions";
// A save delays the node's commits.
constexpr Duration kSaveInterval = 1s;
constexpr Duration kSaveRetryDelay = 10s;

}  // namespace

void EndedSessionStore::load_file(MonotonicTime now) {
  const std::optional<SharedBytes> content = read_state_file(*context_.file_system, kFileName);
  if (!content) return;
  ByteReader reader(content->view());
  const auto checksum = reader.read<std::uint64_t>();
  const ByteView encoded = reader.read_remaining();
  if (compute_checksum(encoded) != checksum) return;
  if (auto sessions = parse_ended_sessions({Bytes(encoded.begin(), encoded.end())}))
    merge_sessions(now, *std::move(sessions));
}

void EndedSessionStore::handle_gateway_connected(NodeId gateway) const {
  if (!sessions_.empty()) context_.network->send(gateway, encode_sessions());
}

bool EndedSessionStore::handle_message(MonotonicTime now, NodeId sender, const Message& message) {
  std::optional<std::vector<EndedSession>> sessions = parse_ended_sessions(message);
  if (!sessions || !gateways_.contains(sender)) return false;
  std::vector<EndedSession> added = merge_sessions(now, *std::move(sessions));
  if (added.empty()) return true;
  has_changes_ = true;
  const Message update = encode_ended_sessions(std::move(added));
  for (const NodeId gateway : gateways_) {
    if (gateway != sender) context_.network->send(gateway, update);
  }
  return true;
}

MonotonicTime EndedSessionStore::save_changes(MonotonicTime now) {
  if (!has_changes_) return kNever;
  if (now < next_save_time_) return next_save_time_;
  write_changes();
  next_save_time_ = now + (has_changes_ ? kSaveRetryDelay : kSaveInterval);
  return next_save_time_;
}

void EndedSessionStore::write_changes() {
  if (!has_changes_) return;
  const Bytes encoded = encode_sessions().header;
  Bytes content;
  ByteWriter writer(content);
  writer.write(compute_checksum(encoded));
  writer.write_bytes(encoded);
  has_changes_ = !replace_state_file(*context_.file_system, kFileName, SharedBytes(std::move(content)));
}

std::vector<EndedSession> EndedSessionStore::merge_sessions(MonotonicTime now, std::vector<EndedSession> sessions) {
  std::erase_if(sessions, [&](const EndedSession& session) {
    return !sessions_.emplace(session.expiry, session.token_hash).second;
  });
  const UtcTime utc = context_.wall_clock != nullptr ? context_.wall_clock->get_utc(now) : UtcTime::min();
  while (!sessions_.empty() && (sessions_.size() > kMaxEndedSessionCount || sessions_.begin()->first < utc))
    sessions_.erase(sessions_.begin());
  std::erase_if(sessions, [&](const EndedSession& session) {
    return !sessions_.contains({session.expiry, session.token_hash});
  });
  return sessions;
}

Message EndedSessionStore::encode_sessions() const {
  std::vector<EndedSession> sessions;
  sessions.reserve(sessions_.size());
  for (const auto& [expiry, token_hash] : sessions_) sessions.push_back({token_hash, expiry});
  return encode_ended_sessions(std::move(sessions));
}

}  // namespace ridgeline::archive
