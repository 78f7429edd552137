#include "testbed/simulator/simulated_file_system.h"

#include <algorithm>
#include <boost/icl/interval_set.hpp>
#include <system_error>

#include "testbed/simulator/stored_bytes.h"

namespace ridgeline {
namespace {

[[noreturn]] void throw_io_error(std::errc code, const std::string& operation) {
  throw std::system_error(std::make_error_code(code), operation);
}

}  // namespace

struct SimulatedFileSystem::Inode {
  struct Range {
    std::uint64_t begin;
    std::uint64_t end;
  };

  // By offset, without gaps.
  std::map<std::uint64_t, StoredBytes> pieces;
  std::uint64_t size = 0;
  std::uint64_t synced_size = 0;
  // Written by write_at() since the last sync.
  std::vector<Range> unsynced_ranges;
  // Covered by a failed sync: readable, but not on the disk.
  std::vector<Range> unwritten_ranges;
  boost::icl::interval_set<std::uint64_t> holes;

  void append(SharedBytes bytes) {
    if (bytes.empty()) return;
    const std::uint64_t offset = std::exchange(size, size + bytes.size());
    pieces.emplace_hint(pieces.end(), offset, StoredBytes(std::move(bytes)));
  }

  // Requires offset < size.
  auto find_piece(std::uint64_t offset) { return std::prev(pieces.upper_bound(offset)); }

  // Returns the piece that starts at `offset`, or the end if offset == size.
  auto split_piece(std::uint64_t offset) {
    if (offset == size) return pieces.end();
    const auto piece = find_piece(offset);
    const std::size_t head_size = offset - piece->first;
    if (head_size == 0) return piece;
    const StoredBytes whole = std::exchange(piece->second, piece->second.slice(0, head_size));
    return pieces.emplace(offset, whole.slice(head_size, whole.size() - head_size)).first;
  }

  void replace(std::uint64_t offset, const SharedBytes& bytes) {
    if (bytes.empty()) return;
    RIDGELINE_CHECK(offset + bytes.size() <= size);
    const auto first = split_piece(offset);
    // This split may add the successor of `first`, so it must precede std::next().
    const auto end = split_piece(offset + bytes.size());
    pieces.erase(std::next(first), end);
    first->second = StoredBytes(bytes);
  }

  // Calls `visit` with each piece that overlaps `range`, and the offset and size of the overlap in that piece.
  template <typename Visit>
  void visit_range(Range range, Visit visit) {
    if (range.begin >= range.end) return;
    for (auto piece = find_piece(range.begin); range.begin < range.end; ++piece) {
      const std::uint64_t overlap_end = std::min(range.end, piece->first + piece->second.size());
      visit(piece->second, range.begin - piece->first, overlap_end - range.begin);
      range.begin = overlap_end;
    }
  }

  // Copies the pieces first, since other nodes share them.
  template <typename Transform>
  void modify_range(Range range, Transform transform) {
    visit_range(range, [&](StoredBytes& bytes, std::size_t offset, std::size_t size_bytes) {
      Bytes copy;
      bytes.append_to(copy);
      for (std::uint8_t& byte : MutableByteView(copy).subspan(offset, size_bytes)) byte = transform(byte);
      bytes = StoredBytes(SharedBytes(std::move(copy)));
    });
  }

  void zero_range(Range range) {
    modify_range(range, [](std::uint8_t) { return std::uint8_t{0}; });
  }

  void truncate(std::uint64_t new_size) {
    pieces.erase(split_piece(new_size), pieces.end());
    size = new_size;
  }
};

class SimulatedFileSystem::OpenFile final : public File {
 public:
  OpenFile(SimulatedFileSystem& owner, std::shared_ptr<Inode> inode) : owner_(owner), inode_(std::move(inode)) {}

  void append(std::span<const SharedBytes> pieces) override {
    owner_.begin_operation();
    for (const SharedBytes& piece : pieces) {
      if (piece.size() > owner_.get_free_bytes()) {
        inode_->append(piece.slice(0, owner_.random_.draw_index(piece.size())));
        throw_io_error(std::errc::no_space_on_device, "append");
      }
      inode_->append(owner_.share_piece(inode_->size, piece));
    }
  }

  void allocate(std::uint64_t size_bytes) override {
    owner_.begin_operation();
    if (owner_.is_full_) throw_io_error(std::errc::no_space_on_device, "allocate");
    const SharedBytes zeros(Bytes(std::min<std::uint64_t>(size_bytes, 1 << 20)));
    for (const std::uint64_t end = inode_->size + size_bytes; inode_->size < end;) {
      inode_->append(zeros.slice(0, std::min<std::uint64_t>(zeros.size(), end - inode_->size)));
    }
  }

  void write_at(std::uint64_t offset, std::span<const SharedBytes> pieces) override {
    owner_.begin_operation();
    // As on a copy-on-write file system.
    if (owner_.is_full_) throw_io_error(std::errc::no_space_on_device, "write_at");
    Inode::Range range{offset, offset};
    for (const SharedBytes& piece : pieces) inode_->replace(std::exchange(range.end, range.end + piece.size()), piece);
    inode_->unsynced_ranges.push_back(range);
  }

  SharedBytes read(std::uint64_t offset, std::size_t size_bytes) override {
    if (offset >= inode_->size) return {};
    size_bytes = std::min<std::uint64_t>(size_bytes, inode_->size - offset);
    const auto& [first_offset, first] = *inode_->find_piece(offset);
    if (offset + size_bytes <= first_offset + first.size())
      return first.slice(offset - first_offset, size_bytes).load_bytes();
    Bytes result;
    result.reserve(size_bytes);
    inode_->visit_range({offset, offset + size_bytes}, [&](StoredBytes& bytes, std::size_t begin, std::size_t count) {
      bytes.slice(begin, count).append_to(result);
    });
    return SharedBytes(std::move(result));
  }

  void sync() override {
    owner_.begin_operation();
    ++owner_.sync_count_;
    std::vector<Inode::Range> ranges = std::exchange(inode_->unsynced_ranges, {});
    ranges.push_back({std::exchange(inode_->synced_size, inode_->size), inode_->size});
    if (!owner_.is_sync_failing_) return;
    for (const Inode::Range range : ranges) {
      if (owner_.random_.draw_bernoulli(0.5)) {
        inode_->zero_range(range);
      } else {
        inode_->unwritten_ranges.push_back(range);
      }
    }
    throw_io_error(std::errc::io_error, "sync");
  }

  bool punch_hole(std::uint64_t offset, std::uint64_t size_bytes) override {
    owner_.begin_operation();
    const Inode::Range range{offset, std::clamp(inode_->size, offset, offset + size_bytes)};
    inode_->zero_range(range);
    inode_->holes += boost::icl::interval<std::uint64_t>::right_open(range.begin, range.end);
    return true;
  }

  [[nodiscard]] std::uint64_t get_size() const override { return inode_->size; }

 private:
  SimulatedFileSystem& owner_;
  std::shared_ptr<Inode> inode_;
};

std::unique_ptr<File> SimulatedFileSystem::open_file(const std::string& name) {
  if (!directory_.contains(name)) change_directory({.new_name = name, .inode = std::make_shared<Inode>()});
  return std::make_unique<OpenFile>(*this, find_inode(name));
}

std::unique_ptr<File> SimulatedFileSystem::open_existing_file(const std::string& name) {
  return std::make_unique<OpenFile>(*this, find_inode(name));
}

std::vector<std::string> SimulatedFileSystem::list_files() {
  std::vector<std::string> names;
  names.reserve(directory_.size());
  for (const auto& [name, inode] : directory_) names.push_back(name);
  return names;
}

void SimulatedFileSystem::rename_file(const std::string& old_name, const std::string& new_name) {
  change_directory({.old_name = old_name, .new_name = new_name, .inode = find_inode(old_name)});
}

void SimulatedFileSystem::remove_file(const std::string& name) {
  change_directory({.old_name = name, .inode = find_inode(name)});
}

void SimulatedFileSystem::sync_directory() {
  begin_operation();
  if (is_sync_failing_) throw_io_error(std::errc::io_error, "sync_directory");
  for (const DirectoryChange& change : std::exchange(unsynced_changes_, {})) apply_change(change, durable_directory_);
}

void SimulatedFileSystem::lose_power() {
  operations_until_power_loss_.reset();
  for (const DirectoryChange& change : std::exchange(unsynced_changes_, {})) {
    if (random_.draw_bernoulli(0.5)) apply_change(change, durable_directory_);
  }
  directory_ = durable_directory_;
  for (const auto& [name, inode] : directory_) tear_unsynced_bytes(*inode);
}

void SimulatedFileSystem::tear_unsynced_bytes(Inode& inode) {
  for (const Inode::Range range : std::exchange(inode.unwritten_ranges, {})) inode.zero_range(range);
  for (const Inode::Range range : std::exchange(inode.unsynced_ranges, {})) {
    inode.zero_range({range.begin + random_.draw_index(range.end - range.begin + 1), range.end});
  }
  const auto draw_unsynced_offset = [&] {
    return inode.synced_size + random_.draw_index(inode.size - inode.synced_size + 1);
  };
  inode.truncate(random_.draw_bernoulli(1.0 / 3) ? inode.synced_size : draw_unsynced_offset());
  // Sectors reach the disk in any order, so the part that remains may have a hole.
  if (random_.draw_bernoulli(0.5)) {
    const auto [begin, end] = std::minmax({draw_unsynced_offset(), draw_unsynced_offset()});
    inode.zero_range({begin, end});
  }
  inode.synced_size = inode.size;
}

SimulatedFileSystem::Snapshot SimulatedFileSystem::take_snapshot() const {
  Snapshot snapshot;
  for (const auto& [name, inode] : directory_) snapshot.directory[name] = std::make_shared<Inode>(*inode);
  return snapshot;
}

void SimulatedFileSystem::restore_snapshot(const Snapshot& snapshot) {
  operations_until_power_loss_.reset();
  unsynced_changes_.clear();
  directory_.clear();
  for (const auto& [name, inode] : snapshot.directory) {
    directory_[name] = std::make_shared<Inode>(Inode{inode->pieces, inode->size, inode->size, {}, {}, inode->holes});
  }
  durable_directory_ = directory_;
}

bool SimulatedFileSystem::flip_random_bit() {
  const std::uint64_t used_bytes = get_used_bytes();
  if (used_bytes == 0) return false;
  std::uint64_t offset = random_.draw_index(used_bytes);
  auto entry = directory_.begin();
  for (; offset >= entry->second->size; ++entry) offset -= entry->second->size;
  flip_bit(entry->first, offset);
  return true;
}

void SimulatedFileSystem::flip_bit(const std::string& name, std::uint64_t offset) {
  const std::shared_ptr<Inode> inode = find_inode(name);
  RIDGELINE_CHECK(offset < inode->size);
  const unsigned mask = 1U << random_.draw_index(8);
  inode->modify_range({offset, offset + 1}, [&](std::uint8_t byte) { return static_cast<std::uint8_t>(byte ^ mask); });
}

std::uint64_t SimulatedFileSystem::get_free_bytes() {
  if (is_full_) return 0;
  return capacity_bytes_ ? *capacity_bytes_ - std::min(*capacity_bytes_, get_used_bytes())
                         : FileSystem::get_free_bytes();
}

std::uint64_t SimulatedFileSystem::get_used_bytes() const {
  std::uint64_t used_bytes = 0;
  for (const auto& [name, inode] : directory_) used_bytes += inode->size - boost::icl::length(inode->holes);
  return used_bytes;
}

void SimulatedFileSystem::apply_change(const DirectoryChange& change, Directory& directory) {
  if (change.old_name) {
    const auto entry = directory.find(*change.old_name);
    if (entry != directory.end() && entry->second == change.inode) directory.erase(entry);
  }
  if (change.new_name) directory[*change.new_name] = change.inode;
}

void SimulatedFileSystem::change_directory(DirectoryChange change) {
  begin_operation();
  apply_change(change, directory_);
  // An unsynced removal would keep the file's memory for ever, so model the journal's periodic commit too.
  constexpr std::size_t kMaxUnsyncedChanges = 16;
  if (unsynced_changes_.size() == kMaxUnsyncedChanges) {
    apply_change(unsynced_changes_.front(), durable_directory_);
    unsynced_changes_.erase(unsynced_changes_.begin());
  }
  unsynced_changes_.push_back(std::move(change));
}

std::shared_ptr<SimulatedFileSystem::Inode> SimulatedFileSystem::find_inode(const std::string& name) const {
  const auto entry = directory_.find(name);
  if (entry == directory_.end()) throw_io_error(std::errc::no_such_file_or_directory, name);
  return entry->second;
}

SharedBytes SimulatedFileSystem::share_piece(std::uint64_t offset, const SharedBytes& piece) const {
  if (offset + piece.size() > shared_content_.size()) return piece;
  const SharedBytes slice = shared_content_.slice(offset, piece.size());
  return std::ranges::equal(slice.view(), piece.view()) ? slice : piece;
}

void SimulatedFileSystem::begin_operation() {
  if (!operations_until_power_loss_) return;
  if (*operations_until_power_loss_ == 0) throw PowerLossInterrupt{};
  --*operations_until_power_loss_;
}

}  // namespace ridgeline
