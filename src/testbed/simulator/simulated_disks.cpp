#include "testbed/simulator/simulated_disks.h"

#include <fmt/format.h>

#include <system_error>

namespace ridgeline {
namespace {

struct DeviceModel {
  // An SSD has no position, so each of its requests takes this long.
  Duration seek_time;
  bool has_position;
  double bytes_per_second;
  std::size_t read_thread_count;
};

constexpr DeviceModel kSsd{100us, false, 500e6, kDataDirectoryReadThreadCount};
constexpr DeviceModel kHardDisk{8ms, true, 200e6, kHardDiskReadThreadCount};

std::uint64_t sum_sizes(std::span<const SharedBytes> pieces) {
  std::uint64_t size_bytes = 0;
  for (const SharedBytes& piece : pieces) size_bytes += piece.size();
  return size_bytes;
}

}  // namespace

class SimulatedDisks::Device final : public FileSystem, public DiskQueue {
 public:
  Device(SimulatedDisks& owner, SimulatedFileSystem& files, DeviceModel model)
      : owner_(owner), files_(files), model_(model) {
    cancel_tasks();
  }

  std::unique_ptr<File> open_file(const std::string& name) override;
  std::unique_ptr<File> open_existing_file(const std::string& name) override;
  std::vector<std::string> list_files() override { return get_files().list_files(); }
  void rename_file(const std::string& old_name, const std::string& new_name) override {
    get_files().rename_file(old_name, new_name);
  }
  void remove_file(const std::string& name) override { get_files().remove_file(name); }
  void sync_directory() override {
    add_request(0, 0, 0);
    files_.sync_directory();
  }
  std::uint64_t get_free_bytes() override { return get_files().get_free_bytes(); }
  [[nodiscard]] std::uint64_t get_mount_generation() const override { return mount_generation_; }

  void submit_task(IoClass io_class, std::function<void()> work, std::function<void()> handle_completion) override {
    pools[io_class].tasks.push_back({std::move(work), std::move(handle_completion)});
  }

  void cancel_tasks() { pools = {{IoClass::kRead, {model_.read_thread_count}}}; }

  void check_health() const {
    if (is_failed_) throw std::system_error(EIO, std::generic_category(), "the disk has failed");
  }

  void set_failed(bool is_failed) {
    if (!std::exchange(is_failed_, is_failed) || is_failed) return;
    files_.wipe();
    ++mount_generation_;
  }

  void add_request(std::size_t file, std::uint64_t offset, std::uint64_t size_bytes) {
    check_health();
    owner_.requests_.push_back({this, file, offset, size_bytes});
  }

  // Returns its completion time.
  Duration serve_request(Duration now, const Request& request) {
    const bool is_sequential =
        model_.has_position && request.file != 0 && position_ == std::pair(request.file, request.offset);
    position_ = {request.file, request.offset + request.size_bytes};
    idle_time_ = std::max(now, idle_time_) + (is_sequential ? 0us : model_.seek_time) +
                 from_seconds(static_cast<double>(request.size_bytes) / model_.bytes_per_second);
    owner_.total_wait_ += idle_time_ - now;
    return idle_time_;
  }

  std::map<IoClass, ThreadPool> pools;

 private:
  SimulatedFileSystem& get_files() {
    check_health();
    return files_;
  }

  SimulatedDisks& owner_;
  SimulatedFileSystem& files_;
  DeviceModel model_;
  std::pair<std::size_t, std::uint64_t> position_;
  Duration idle_time_{};
  bool is_failed_ = false;
  std::uint64_t mount_generation_ = 0;
};

class SimulatedDisks::TimedFile final : public File {
 public:
  TimedFile(Device& device, std::unique_ptr<File> file, const std::string& name)
      : device_(device), file_(std::move(file)), id_(std::hash<std::string>()(name) | 1) {}

  void append(std::span<const SharedBytes> pieces) override {
    device_.add_request(id_, file_->get_size(), sum_sizes(pieces));
    file_->append(pieces);
  }
  void allocate(std::uint64_t size_bytes) override {
    device_.add_request(0, 0, 0);
    file_->allocate(size_bytes);
  }
  void write_at(std::uint64_t offset, std::span<const SharedBytes> pieces) override {
    device_.add_request(id_, offset, sum_sizes(pieces));
    file_->write_at(offset, pieces);
  }
  SharedBytes read(std::uint64_t offset, std::size_t size_bytes) override {
    device_.check_health();
    const std::uint64_t end = offset + size_bytes;
    const std::uint64_t begin = offset >= prefetch_begin_ ? std::max(offset, prefetch_end_) : offset;
    if (begin < end) device_.add_request(id_, begin, end - begin);
    return file_->read(offset, size_bytes);
  }
  void sync() override {
    device_.add_request(0, 0, 0);
    file_->sync();
  }
  bool punch_hole(std::uint64_t offset, std::uint64_t size_bytes) override {
    device_.add_request(0, 0, 0);
    return file_->punch_hole(offset, size_bytes);
  }
  void prefetch_range(std::uint64_t offset, std::uint64_t size_bytes) override try {
    device_.add_request(id_, offset, size_bytes);
    prefetch_begin_ = offset;
    prefetch_end_ = offset + size_bytes;
  } catch (const std::system_error&) {
    // The reads fail.
  }
  [[nodiscard]] std::uint64_t get_size() const override {
    device_.check_health();
    return file_->get_size();
  }

 private:
  Device& device_;
  std::unique_ptr<File> file_;
  std::size_t id_;
  std::uint64_t prefetch_begin_ = 0;
  std::uint64_t prefetch_end_ = 0;
};

std::unique_ptr<File> SimulatedDisks::Device::open_file(const std::string& name) {
  return std::make_unique<TimedFile>(*this, get_files().open_file(name), name);
}

std::unique_ptr<File> SimulatedDisks::Device::open_existing_file(const std::string& name) {
  return std::make_unique<TimedFile>(*this, get_files().open_existing_file(name), name);
}

SimulatedDisks::SimulatedDisks(SimulatedFileSystem& ssd, std::uint32_t hard_disk_count, std::uint64_t seed) {
  devices_.push_back(std::make_unique<Device>(*this, ssd, kSsd));
  for (std::uint32_t disk = 0; disk < hard_disk_count; ++disk)
    devices_.push_back(std::make_unique<Device>(*this, hard_disk_files_.emplace_back(mix_seed(seed, disk)), kHardDisk));
}

SimulatedDisks::~SimulatedDisks() = default;

void SimulatedDisks::add_to_context(NodeContext& context) {
  context.file_system = devices_.front().get();
  context.disk_queue = devices_.front().get();
  for (const std::unique_ptr<Device>& device : std::span(devices_).subspan(1))
    context.footage_disks.push_back({fmt::format("disk-{}", context.footage_disks.size()), device.get(), device.get()});
}

void SimulatedDisks::start_tasks(Duration now, ThreadPool& pool) {
  for (; pool.idle_count > 0 && !pool.tasks.empty(); pool.tasks.pop_front()) {
    --pool.idle_count;
    pool.tasks.front().work();
    threads_.emplace(now, Thread{&pool, std::exchange(requests_, {}), std::move(pool.tasks.front().handle_completion)});
  }
}

bool SimulatedDisks::run_until(Duration now) {
  bool has_completed = false;
  const auto run_threads = [&] {
    while (get_next_time() <= now) {
      auto entry = threads_.extract(threads_.begin());
      Thread& thread = entry.mapped();
      if (thread.requests.empty()) {
        thread.handle_completion();
        has_completed = true;
        ++thread.pool->idle_count;
        start_tasks(entry.key(), *thread.pool);
        continue;
      }
      entry.key() = thread.requests.front().device->serve_request(entry.key(), thread.requests.front());
      thread.requests.pop_front();
      threads_.insert(std::move(entry));
    }
  };
  // First the past, in which the new tasks did not exist. A call after each poll keeps them from starting early.
  run_threads();
  for (const std::unique_ptr<Device>& device : devices_) {
    for (auto& [io_class, pool] : device->pools) start_tasks(now, pool);
  }
  run_threads();
  return has_completed;
}

Duration SimulatedDisks::finish_blocking_calls(Duration now) {
  for (; !requests_.empty(); requests_.pop_front())
    now = requests_.front().device->serve_request(now, requests_.front());
  return now;
}

void SimulatedDisks::cancel_tasks() {
  threads_.clear();
  requests_.clear();
  for (const std::unique_ptr<Device>& device : devices_) device->cancel_tasks();
}

void SimulatedDisks::set_failed_disks(std::uint64_t mask) {
  for (std::size_t disk = 0; disk + 1 < devices_.size(); ++disk)
    devices_[disk + 1]->set_failed((mask >> disk & 1) != 0);
}

}  // namespace ridgeline
