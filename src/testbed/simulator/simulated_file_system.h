#pragma once

#include <map>
#include <optional>

#include "core/file_system.h"
#include "core/random.h"

namespace ridgeline {

// Thrown by the operation that an armed power loss interrupts. Not a std::exception, so that no node handles it.
struct PowerLossInterrupt {};

// An in-memory data directory with fault injection. It holds appended pieces by reference, and a read inside one
// piece returns a slice of it. Not thread-safe. It must outlive its files.
class SimulatedFileSystem final : public FileSystem {
 public:
  struct Inode;
  using Directory = std::map<std::string, std::shared_ptr<Inode>>;
  // An immutable copy of every file.
  struct Snapshot {
    Directory directory;
  };

  explicit SimulatedFileSystem(std::uint64_t seed = 0) : random_(seed) {}

  std::unique_ptr<File> open_file(const std::string& name) override;
  std::unique_ptr<File> open_existing_file(const std::string& name) override;
  std::vector<std::string> list_files() override;
  void rename_file(const std::string& old_name, const std::string& new_name) override;
  void remove_file(const std::string& name) override;
  void sync_directory() override;
  std::uint64_t get_free_bytes() override;

  // Destroy the node before any of the next three calls.
  // Each file's unsynced bytes are dropped, cut short or partly zeroed; each unsynced directory change may be lost.
  void lose_power();
  void restore_snapshot(const Snapshot& snapshot);
  void wipe() { restore_snapshot({}); }
  [[nodiscard]] Snapshot take_snapshot() const;

  // Lets `operation_count` more writes, syncs and directory changes succeed. The next one throws PowerLossInterrupt
  // and has no effect; call lose_power() then.
  void arm_power_loss(std::uint64_t operation_count) { operations_until_power_loss_ = operation_count; }
  // While set, writes and allocations fail with ENOSPC; append() first writes a random prefix of its first piece.
  void set_full(bool is_full) { is_full_ = is_full; }
  // An append() beyond this size fails with ENOSPC. The default is no limit.
  void set_capacity(std::uint64_t capacity_bytes) { capacity_bytes_ = capacity_bytes; }
  // While set, syncs fail with EIO. As on Linux, a later sync succeeds without writing the bytes that a failed one
  // covered: they turn to zeros, at once or at the next power loss.
  void set_sync_failing(bool is_failing) { is_sync_failing_ = is_failing; }
  // An appended piece that equals `content` at its offset is stored as a slice of it, so that thousands of copies of a
  // file take the memory of one.
  void set_shared_content(SharedBytes content) { shared_content_ = std::move(content); }
  // Flips one stored bit, chosen uniformly. Returns false if no file has any bytes.
  bool flip_random_bit();
  // Requires a file `name` that is longer than `offset`.
  void flip_bit(const std::string& name, std::uint64_t offset);

  [[nodiscard]] std::uint64_t get_used_bytes() const;
  [[nodiscard]] std::uint64_t get_sync_count() const { return sync_count_; }

 private:
  class OpenFile;
  // A creation has no `old_name`, and a removal no `new_name`.
  struct DirectoryChange {
    std::optional<std::string> old_name;
    std::optional<std::string> new_name;
    std::shared_ptr<Inode> inode;
  };

  static void apply_change(const DirectoryChange& change, Directory& directory);
  void change_directory(DirectoryChange change);
  std::shared_ptr<Inode> find_inode(const std::string& name) const;
  void begin_operation();
  void tear_unsynced_bytes(Inode& inode);

  [[nodiscard]] SharedBytes share_piece(std::uint64_t offset, const SharedBytes& piece) const;

  Random random_;
  SharedBytes shared_content_;
  Directory directory_;
  Directory durable_directory_;
  std::vector<DirectoryChange> unsynced_changes_;
  std::optional<std::uint64_t> operations_until_power_loss_;
  std::optional<std::uint64_t> capacity_bytes_;
  bool is_full_ = false;
  bool is_sync_failing_ = false;
  std::uint64_t sync_count_ = 0;
};

}  // namespace ridgeline
