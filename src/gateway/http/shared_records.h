#pragma once

#include <atomic>
#include <filesystem>
#include <map>
#include <mutex>
#include <set>

#include "gateway/gateway.h"
#include "gateway/http/shared_record.h"
#include "replication/table_record.h"

namespace ridgeline {

std::string make_ended_session_key(const std::string& token_hash);

// A small key-value table that every gateway holds in memory and on disk: ended sessions and users' camera groups.
// A gateway sends a peer the whole table when they connect, and passes on each change.
class SharedRecords {
 public:
  using Send = std::function<void(NodeId peer, Message message)>;

  // Loads `directory`'s file, unless `directory` is empty. Throws ConfigError if the file is of a newer version.
  explicit SharedRecords(const std::filesystem::path& directory);

  // On the protocol thread. `on_change` is called whenever a peer has changed the table.
  void start(Send send, std::size_t peer_count, std::function<void()> on_change);
  // As in PeerExtension.
  void handle_peer_connected(NodeId peer);
  bool handle_peer_message(NodeId peer, const Message& message);
  // Merges `record` into the table. Returns false if that changes nothing, or if the record has expired.
  bool put_record(const std::string& key, const SharedRecord& record);
  // Puts the list `record` if the table has `base_version`. Returns whether the table now has `record`.
  bool replace_record(const std::string& key, std::uint64_t base_version, const SharedRecord& record);
  // Asks `peer` to call replace_record(). There is no reply: the version that `peer` then has arrives as any change
  // does. `edit` is the one that made `record`.
  void propose_record(NodeId peer, const std::string& key, std::uint64_t base_version, const SharedRecord& record,
                      EditId edit);
  // Call once after propose_record(). Returns whether `edit` has been applied, even if later ones have followed it.
  bool finish_proposal(EditId edit);

  // On any thread.
  [[nodiscard]] std::optional<SharedRecord> find_record(const std::string& key) const;
  // For the keys that start with `prefix`. `visitor` must not call this object.
  void visit_records(const std::string& prefix,
                     const std::function<void(const std::string& key, const SharedRecord& record)>& visitor) const;
  [[nodiscard]] std::vector<TableRecord> list_ended_sessions() const;
  // 0 without a record.
  [[nodiscard]] std::uint64_t get_version(const std::string& key) const;
  [[nodiscard]] bool has_unsaved_changes() const { return !path_.empty() && change_count_ != saved_change_count_; }
  // True once every peer has sent its table.
  [[nodiscard]] bool is_caught_up() const { return is_caught_up_; }
  // Blocks until the table is durable, without its expired records. One call at a time. Throws std::system_error.
  void save_records(UtcTime now);

 private:
  void load_records();

  std::filesystem::path path_;
  Send send_;
  std::function<void()> on_change_;
  std::size_t peer_count_ = 0;
  std::set<NodeId> peers_;
  std::set<NodeId> synchronized_peers_;
  // Whether each unfinished proposal has been applied.
  std::map<EditId, bool> proposals_;
  std::atomic<bool> is_caught_up_ = false;

  mutable std::mutex mutex_;
  std::map<std::string, SharedRecord> records_;
  // Records that expire before it have been erased. One that returns is stored, in case the clock was wrong.
  UtcTime expiry_limit_ = UtcTime::min();
  std::atomic<std::uint64_t> change_count_ = 0;
  std::atomic<std::uint64_t> saved_change_count_ = 0;
};

}  // namespace ridgeline
