#include "gateway/http/gateway_table.h"

#include <spdlog/spdlog.h>

#include <boost/asio/post.hpp>

#include "runtime/posix_file_system.h"
#include "runtime/process_clock.h"

namespace ridgeline {
namespace {

constexpr Duration kRetryDelay = 1s;

}  // namespace

GatewayTable::GatewayTable(EventLoop& loop, const std::filesystem::path& data_directory, SharedRecords& records)
    : loop_(loop),
      records_(records),
      table_([this](NodeId node, Message message) { send_(node, std::move(message)); },
             std::bind_front(&GatewayTable::handle_record, this), static_cast<std::uint64_t>(draw_boot_id()) / 2) {
  if (!data_directory.empty()) {
    // The process has the lock of `data_directory` itself.
    directory_ = data_directory / "replica";
    file_system_ = make_posix_file_system(directory_, DirectoryAccess::kExisting);
    table_.load_file(read_table_file(*file_system_));
  }
  table_.put_records(records_.list_ended_sessions());
}

void GatewayTable::start(ReplicatedTable::Send send, std::function<void()> on_logout) {
  send_ = std::move(send);
  on_logout_ = std::move(on_logout);
}

void GatewayTable::handle_peer_connected(NodeId peer) {
  table_.synchronize_node(peer);
  records_.handle_peer_connected(peer);
}

bool GatewayTable::handle_peer_message(NodeId peer, const Message& message) {
  return records_.handle_peer_message(peer, message) || handle_archive_message(peer, message);
}

bool GatewayTable::handle_archive_message(NodeId archive, const Message& message) {
  if (!table_.handle_message(archive, message)) return false;
  start_write();
  return true;
}

void GatewayTable::poll(const HealthSnapshot& health, std::optional<UtcTime> confirmed_utc) {
  copy_count_ = health.peers.empty() && health.archives.empty() ? 1 : 2;
  const std::size_t peer_count = count_synchronized(health.peers);
  const std::size_t archive_count = count_synchronized(health.archives);
  is_caught_up_ = is_caught_up_ || copy_count_ == 1 || (peer_count > 0 && peer_count == health.peers.size()) ||
                  2 * archive_count > health.archives.size();
  is_disconnected_ = copy_count_ > 1 && peer_count + archive_count == 0;
  if (confirmed_utc) {
    table_.remove_expired_records(*confirmed_utc);
    table_.announce_time(*confirmed_utc);
    expiry_limit_ = *confirmed_utc;
  }
  start_write();
}

std::size_t GatewayTable::count_synchronized(const std::vector<WiredNodeSnapshot>& nodes) const {
  return std::ranges::count_if(nodes,
                               [&](const auto& entry) { return entry.is_up && table_.is_synchronized(entry.node); });
}

void GatewayTable::put_records(std::vector<TableRecord> records) {
  boost::asio::post(loop_.get_io_context(), [this, records = std::move(records)]() mutable {
    table_.put_records(std::move(records));
    start_write();
    loop_.request_poll();
  });
}

void GatewayTable::save_records(std::vector<TableRecord> records, std::function<void()> on_saved) {
  boost::asio::post(loop_.get_io_context(),
                    [this, records = std::move(records), on_saved = std::move(on_saved)]() mutable {
                      table_.save_records(std::move(records), copy_count_, std::move(on_saved));
                      start_write();
                      loop_.request_poll();
                    });
}

void GatewayTable::handle_record(const TableRecordPointer& record) {
  if (record->key.starts_with(kEndedSessionPrefix)) {
    if (records_.put_record(record->key, {.expiry = record->expiry})) on_logout_();
    return;
  }
  const std::scoped_lock lock(queue_mutex_);
  unindexed_records_.push_back(record);
}

void GatewayTable::start_write() {
  if (loop_.get_now() < retry_time_) return;
  std::optional<TableWrite> write = table_.take_write();
  if (!write) return;
  boost::asio::post(writer_, [this, content = *std::move(write)] {
    // A full disk must not keep the gateway from starting, so the directory may not exist yet.
    std::error_code ignored_error;
    if (file_system_ && content.replaces_file) std::filesystem::create_directory(directory_, ignored_error);
    const bool is_durable = !file_system_ || write_table_file(*file_system_, content);
    boost::asio::post(loop_.get_io_context(), [this, is_durable] {
      if (!is_durable && retry_time_ == kDistantPast) spdlog::error("cannot write {}/table", directory_.string());
      retry_time_ = is_durable ? kDistantPast : loop_.get_now() + kRetryDelay;
      table_.finish_write(is_durable);
      start_write();
      loop_.request_poll();
    });
  });
}

void GatewayTable::update_index() {
  std::unique_lock lock(queue_mutex_);
  const std::vector<TableRecordPointer> records = std::exchange(unindexed_records_, {});
  lock.unlock();
  for (const TableRecordPointer& record : records) index_.merge_record(record);
  index_.remove_expired_records(expiry_limit_);
}

}  // namespace ridgeline
