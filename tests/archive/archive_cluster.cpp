#include "archive/archive_cluster.h"

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "runtime/text_file.h"
#include "testbed/simulator/step.h"

namespace ridgeline::archive {
namespace {

constexpr GatewayId kGatewayCount = 2;

// Adds read errors and a capacity to a file system.
class FailingFileSystem final : public FileSystem {
 public:
  FailingFileSystem(SimulatedFileSystem& inner, DiskLimits& limits) : inner_(inner), limits_(limits) {}

  std::unique_ptr<File> open_file(const std::string& name) override {
    check_inode(name);
    return std::make_unique<FailingFile>(inner_.open_file(name), *this, name);
  }
  std::unique_ptr<File> open_existing_file(const std::string& name) override {
    check_inode(name);
    return std::make_unique<FailingFile>(inner_.open_existing_file(name), *this, name);
  }
  std::vector<std::string> list_files() override { return inner_.list_files(); }
  void rename_file(const std::string& from, const std::string& to) override { inner_.rename_file(from, to); }
  void remove_file(const std::string& name) override {
    check_online();
    check_inode(name);
    const std::uint64_t used_bytes = inner_.get_used_bytes();
    inner_.remove_file(name);
    if (limits_.unfreed_bytes) *limits_.unfreed_bytes += used_bytes - inner_.get_used_bytes();
  }
  void sync_directory() override { inner_.sync_directory(); }
  std::uint64_t get_free_bytes() override {
    if (!limits_.capacity_bytes) return inner_.get_free_bytes();
    return *limits_.capacity_bytes -
           std::min(*limits_.capacity_bytes, inner_.get_used_bytes() + limits_.unfreed_bytes.value_or(0));
  }
  [[nodiscard]] std::uint64_t get_mount_generation() const override { return limits_.mount_generation; }

 private:
  void check_online() const {
    if (limits_.is_offline) throw std::system_error(EIO, std::generic_category(), "the disk is offline");
  }
  void check_inode(const std::string& name) const {
    if (name == limits_.damaged_inode_name) throw std::system_error(EUCLEAN, std::generic_category(), name);
  }

  struct FailingFile final : File {
    FailingFile(std::unique_ptr<File> file, FailingFileSystem& file_system, std::string file_name)
        : inner(std::move(file)), owner(file_system), name(std::move(file_name)) {}
    void append(std::span<const SharedBytes> pieces) override {
      if (!owner.limits_.capacity_bytes) return inner->append(pieces);
      for (const SharedBytes& piece : pieces) {
        const SharedBytes prefix = piece.slice(0, std::min(piece.size(), owner.get_free_bytes()));
        inner->append({&prefix, 1});
        if (prefix.size() < piece.size())
          throw std::system_error(std::make_error_code(std::errc::no_space_on_device), "append");
      }
    }
    void allocate(std::uint64_t size_bytes) override {
      if (owner.limits_.capacity_bytes && size_bytes > owner.get_free_bytes()) {
        throw std::system_error(std::make_error_code(std::errc::no_space_on_device), "allocate");
      }
      inner->allocate(size_bytes);
    }
    void write_at(std::uint64_t offset, std::span<const SharedBytes> pieces) override {
      inner->write_at(offset, pieces);
    }
    SharedBytes read(std::uint64_t offset, std::size_t size_bytes) override {
      owner.check_online();
      const bool is_unreadable = name == owner.limits_.unreadable_file_name;
      if (owner.limits_.failing_read_count == 0 && !is_unreadable) return inner->read(offset, size_bytes);
      if (!is_unreadable) --owner.limits_.failing_read_count;
      throw std::system_error(std::make_error_code(std::errc::io_error), "read");
    }
    void sync() override {
      owner.check_online();
      inner->sync();
    }
    bool punch_hole(std::uint64_t offset, std::uint64_t size_bytes) override {
      return inner->punch_hole(offset, size_bytes);
    }
    [[nodiscard]] std::uint64_t get_size() const override { return inner->get_size(); }

    std::unique_ptr<File> inner;
    FailingFileSystem& owner;
    std::string name;
  };

  SimulatedFileSystem& inner_;
  DiskLimits& limits_;
};

double find_metric(const Node& node, std::string_view name) {
  std::optional<double> result;
  node.visit_metrics([&](std::string_view metric, double value) {
    if (metric == name) result = value;
  });
  EXPECT_TRUE(result) << "no metric " << name;
  return result.value_or(-1);
}

}  // namespace

void copy_files(const std::filesystem::path& directory, FileSystem& disk) {
  for (const auto& entry : std::filesystem::directory_iterator(directory)) {
    const std::string text = read_text_file(entry.path());
    const SharedBytes content(Bytes(text.begin(), text.end()));
    disk.open_file(entry.path().filename())->append({&content, 1});
  }
}

Block make_block(CameraId camera, std::uint32_t sequence, std::uint32_t epoch) {
  const BlockId id{epoch, sequence};
  Random random(mix_seed(id.to_number(), camera));
  Bytes media;
  ByteWriter writer(media);
  for (auto word_count = 100 + random.draw_index(50); word_count > 0; --word_count) writer.write(random());
  return {{.camera = camera,
           .id = id,
           .boot_id = BootId{epoch},
           .capture_utc = get_capture_utc(sequence),
           .duration = kBlockDuration,
           .frame_count = 6,
           .is_keyframe = sequence % kGopBlocks == 0},
          SharedBytes(std::move(media))};
}

Hold make_hold(CameraId camera, std::uint32_t begin, std::uint32_t end) {
  return {0, "Ridge fire", "ann", kStartUtc, {camera}, get_capture_utc(begin), get_capture_utc(end)};
}

std::vector<std::uint32_t> make_sequences(std::uint32_t begin, std::uint32_t end, std::uint32_t step) {
  std::vector<std::uint32_t> sequences;
  for (std::uint32_t sequence = begin; sequence < end; sequence += step) sequences.push_back(sequence);
  return sequences;
}

ArchiveCluster::ArchiveCluster(ArchiveConfig config, std::uint64_t seed, ArchiveClientConfig client_config)
    : client_config_(std::move(client_config)), random_(seed) {
  spdlog::set_level(spdlog::level::off);
  const auto make_host = [&](NodeId id) {
    auto host = std::make_unique<Host>(Host{id, &fabric_.add_endpoint(id), config});
    while (host->disks.size() <= config.disks.size()) host->disks.emplace_back(random_());
    return host;
  };
  for (std::uint32_t node = 0; node < config.archive_count; ++node) {
    archives_.push_back(make_host({Role::kArchive, node}));
    start_node(node);
  }
  for (GatewayId gateway = 0; gateway < kGatewayCount; ++gateway) {
    gateways_.push_back(make_host({Role::kGateway, gateway}));
    restart_gateway(gateway);
  }
  EXPECT_TRUE(run_until_reconciled());
}

NodeContext ArchiveCluster::make_context(Host& host, bool has_queues) {
  NodeContext context{.id = host.id,
                      .boot_id = BootId{random_()},
                      .boot_time = now_,
                      .network = host.endpoint,
                      .file_system = host.disks[kDataDirectory].file_system.get(),
                      .wall_clock = &host.wall_clock,
                      .observer = this,
                      .disk_queue = has_queues ? &host.disks[kDataDirectory] : nullptr};
  for (const std::string& name : host.config.disks) {
    TestDisk& disk = host.disks.at(context.footage_disks.size() + 1);
    context.footage_disks.push_back({name, disk.file_system.get(), has_queues ? &disk : nullptr});
  }
  return context;
}

NodeContext ArchiveCluster::prepare_boot(Host& host) {
  host.endpoint->status.is_running = true;
  host.deadline = now_;
  return make_context(host, /*has_queues=*/true);
}

void ArchiveCluster::start_node(std::uint32_t node) {
  Host& host = *archives_[node];
  host.node = make_archive_node(prepare_boot(host), host.config);
}

void ArchiveCluster::stop_node(std::uint32_t node) {
  archives_[node]->node.reset();
  for (TestDisk& disk : archives_[node]->disks) disk.tasks.clear();
  archives_[node]->endpoint->reset();
  archives_[node]->endpoint->status.is_running = false;
}

void ArchiveCluster::shut_down_node(std::uint32_t node) {
  archives_[node]->node->stop(now_);
  stop_node(node);
}

void ArchiveCluster::restart_node(std::uint32_t node) {
  stop_node(node);
  start_node(node);
}

BackupImporter::Counts ArchiveCluster::restore_backup(std::uint32_t node, FileSystem& backup) {
  Host& host = *archives_[node];
  EXPECT_EQ(host.node, nullptr);
  BackupImporter importer(make_context(host, /*has_queues=*/false), host.config, std::array{Disk{"backup", &backup}});
  for (MonotonicTime deadline = now_; deadline != kNever; deadline = importer.poll(now_)) run_for(deadline - now_);
  return importer.get_counts();
}

void ArchiveCluster::restart_gateway(GatewayId gateway) {
  Host& host = *gateways_[gateway];
  host.endpoint->reset();
  ArchiveClientConfig config = client_config_;
  config.archive_count = host.config.archive_count;
  config.placement = host.config.placement;
  host.node = make_archive_client(prepare_boot(host), config, *this);
}

void ArchiveCluster::set_gateway_placement(GatewayId gateway, const PlacementConfig& placement) {
  gateways_[gateway]->config.placement = placement;
  restart_gateway(gateway);
}

void ArchiveCluster::set_node_placement(std::uint32_t node, const PlacementConfig& placement) {
  get_config(node).placement = placement;
  if (is_node_up(node)) restart_node(node);
}

void ArchiveCluster::set_placement(const PlacementConfig& placement) {
  for (std::uint32_t node = 0; node < archives_.size(); ++node) set_node_placement(node, placement);
  for (GatewayId gateway = 0; gateway < kGatewayCount; ++gateway) set_gateway_placement(gateway, placement);
}

void ArchiveCluster::wipe_node(std::uint32_t node) {
  stop_node(node);
  for (TestDisk& disk : archives_[node]->disks) disk.files.wipe();
  start_node(node);
}

void ArchiveCluster::cut_power(std::uint32_t node) {
  stop_node(node);
  for (TestDisk& disk : archives_[node]->disks) disk.files.lose_power();
}

ArchiveCluster::TestDisk::TestDisk(std::uint64_t seed)
    : files(seed), file_system(std::make_unique<FailingFileSystem>(files, limits)) {}

bool ArchiveCluster::TestDisk::run_due_tasks(MonotonicTime now, Random& random) {
  const std::size_t task_count = tasks.size();
  std::set<IoClass> busy_classes;
  for (auto task = tasks.begin(); task != tasks.end();) {
    const bool is_read = task->io_class == IoClass::kRead;
    if (!task->due_time && !busy_classes.contains(task->io_class)) {
      const int max_step_count = task->io_class == IoClass::kBackground ? 4 : 2;
      task->due_time = now +
                       (is_read                             ? limits.read_delay
                        : task->io_class == IoClass::kIndex ? limits.index_delay
                                                            : limits.write_delay) +
                       static_cast<int>(random.draw_index(max_step_count)) * kStep;
    }
    if (task->due_time.value_or(kNever) > now) {
      if (!is_read) busy_classes.insert(task->io_class);
      ++task;
      continue;
    }
    task->work();
    task->handle_completion();
    task = tasks.erase(task);
  }
  return tasks.size() != task_count;
}

void ArchiveCluster::run_host(Host& host) {
  if (!host.endpoint->status.is_running) return;
  running_host_ = host.id;
  try {
    for (TestDisk& disk : host.disks) {
      if (disk.run_due_tasks(now_, random_)) host.deadline = now_;
    }
    // A test calls a client directly, so clients are polled at every step.
    if (host.id.role == Role::kArchive && now_ < host.deadline && !host.endpoint->has_events()) return;
    host.endpoint->dispatch_events(*host.node, now_);
    host.deadline = host.node->poll(now_);
  } catch (const PowerLossInterrupt&) {
    cut_power(host.id.index);
  }
}

void ArchiveCluster::run_for(Duration duration) {
  for (const MonotonicTime end = now_ + duration; now_ < end;) {
    now_ += kStep;
    if (step_hook) step_hook();
    for (const auto& host : gateways_) run_host(*host);
    for (const auto& host : archives_) run_host(*host);
    fabric_.exchange_messages(now_.time_since_epoch());
  }
}

bool ArchiveCluster::run_until(const std::function<bool()>& condition, Duration timeout) {
  const MonotonicTime end = now_ + timeout;
  while (!condition() && now_ < end) run_for(5ms);
  return condition();
}

bool ArchiveCluster::run_until_reconciled() {
  run_for(200ms);
  return run_until([&] {
    return std::ranges::all_of(get_client().get_health(now_),
                               [](const ArchiveHealth& health) { return health.is_reachable && health.is_reconciled; });
  });
}

double ArchiveCluster::get_metric(std::uint32_t node, std::string_view name) const {
  return find_metric(*archives_[node]->node, name);
}

double ArchiveCluster::get_client_metric(std::string_view name) const { return find_metric(*gateways_[0]->node, name); }

void ArchiveCluster::store_blocks(CameraId camera, std::uint32_t begin, std::uint32_t end, Duration interval) {
  for (std::uint32_t sequence = begin; sequence < end; ++sequence) {
    get_client().store_block(now_, make_block(camera, sequence));
    run_for(interval);
  }
  run_for(50ms);
}

void ArchiveCluster::store_cameras(CameraId camera_count, std::uint32_t begin, std::uint32_t end, Duration interval) {
  for (std::uint32_t sequence = begin; sequence < end; ++sequence) {
    for (CameraId camera = 0; camera < camera_count; ++camera)
      get_client().store_block(now_, make_block(camera, sequence));
    run_for(interval);
  }
}

ReadResult ArchiveCluster::read_blocks(const ReadQuery& query, GatewayId gateway) {
  ReadResult result;
  for (std::optional<ReadQuery> next = query; next; ++result.page_count) {
    std::optional<ReadPage> page;
    const auto request =
        get_client(gateway).read_page(now_, *next, [&](MonotonicTime, ReadPage answer) { page = std::move(answer); });
    if (!run_until([&] { return page.has_value(); })) {
      ADD_FAILURE() << "read_page did not finish";
      get_client(gateway).cancel_request(request);
      break;
    }
    for (const Block& block : page->blocks) {
      const BlockId id = block.header.id;
      EXPECT_TRUE(result.blocks.empty() || result.blocks.back().header.id < id);
      EXPECT_TRUE(std::ranges::equal(block.media.view(), make_block(query.camera, id.sequence, id.epoch).media.view()));
      result.sequences.push_back(id.sequence);
      result.blocks.push_back(block);
    }
    result.is_complete = result.is_complete && page->is_complete;
    next = page->next;
  }
  return result;
}

HoldResult ArchiveCluster::add_hold(const Hold& hold) {
  std::optional<HoldResult> result;
  get_client().add_hold(now_, hold, [&](MonotonicTime, HoldResult answer) { result = std::move(answer); });
  EXPECT_TRUE(run_until([&] { return result.has_value(); }));
  return result.value();
}

std::vector<TimelineRange> ArchiveCluster::query_timeline(CameraId camera, UtcTime start_utc, UtcTime end_utc) {
  return query_dated_timeline(camera, start_utc, end_utc).ranges;
}

ArchiveTimeline ArchiveCluster::query_dated_timeline(CameraId camera, UtcTime start_utc, UtcTime end_utc) {
  std::optional<ArchiveTimeline> result;
  get_client().query_timeline(now_, camera, start_utc, end_utc,
                              [&](MonotonicTime, ArchiveTimeline timeline) { result = std::move(timeline); });
  EXPECT_TRUE(run_until([&] { return result.has_value(); }));
  return result.value();
}

std::map<BlockKey, DiskCopy> ArchiveCluster::find_intact_copies(std::uint32_t node) {
  // The last copy of a block is the one that the node reads.
  std::multimap<std::pair<bool, FileNumber>, std::pair<DiskIndex, std::string>> files;
  for (DiskIndex disk = 0; disk < archives_[node]->disks.size(); ++disk) {
    for (const std::string& name : get_disk(node, disk).list_files()) {
      const auto parsed = parse_file_name(name);
      if (parsed && parsed->second != FileKind::kPartial)
        files.insert({{parsed->second == FileKind::kSegment, parsed->first}, {disk, name}});
    }
  }
  std::map<BlockKey, DiskCopy> copies;
  for (const auto& [order, file] : files) {
    FileReader reader(get_disk(node, file.first), file.second);
    for (RecordScanner scanner(reader.make_read_function(), reader.get_size()); !scanner.is_finished();) {
      const Record record = scanner.scan_next().value_or(Record{});
      for (const RecordEntry& entry : record.entries) {
        if (is_media_intact(reader.read_bytes(entry.media_offset, entry.media_size).view(), entry.checksum))
          copies[get_key(entry.header)] = {file.second, record.offset, entry, file.first};
      }
    }
  }
  return copies;
}

std::vector<std::uint32_t> ArchiveCluster::list_sequences_on_disk(std::uint32_t node, CameraId camera) {
  std::vector<std::uint32_t> sequences;
  for (const auto& [key, copy] : find_intact_copies(node)) {
    if (key.camera == camera) sequences.push_back(copy.entry.header.id.sequence);
  }
  return sequences;
}

void ArchiveCluster::on_durable(CameraId camera, BlockId block) {
  durable_nodes_[{camera, block.to_number()}].insert(running_host_);
}

void ArchiveCluster::handle_saved(MonotonicTime /*now*/, CameraId camera, BlockId block, int copy_count) {
  const BlockKey key{camera, block.to_number()};
  EXPECT_GE(copy_count, std::min<int>(2, static_cast<int>(archives_.size())));
  EXPECT_GE(std::ssize(durable_nodes_[key]), copy_count);
  ++saved_counts[key];
  last_copy_count = copy_count;
}

void ArchiveCluster::handle_stored_epoch(MonotonicTime /*now*/, CameraId camera, std::uint32_t epoch) {
  stored_epochs[camera] = std::max(stored_epochs[camera], epoch);
}

}  // namespace ridgeline::archive
