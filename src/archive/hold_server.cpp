#include "archive/hold_server.h"

#include "archive/archive_client.h"

namespace ridgeline::archive {

bool HoldServer::handle_message(NodeId sender, const ArchiveMessage& message) {
  const bool is_gateway = sender.role == Role::kGateway;
  if (const auto* request = std::get_if<HoldListRequest>(&message)) {
    send_holds(sender, request->exchange);
    return true;
  }
  if (std::holds_alternative<HoldsEnd>(message) && !is_gateway) {
    merged_peers_.insert(sender);
    holds_.mark_restored();
    return true;
  }
  const auto* record = std::get_if<HoldRecord>(&message);
  if (record == nullptr || (!record->is_released && find_hold_error(record->hold))) return false;
  if (is_gateway) pending_acks_.insert({sender, record->exchange});
  if (!holds_.merge_record(*record)) return true;
  for (ArchiveId node = 0; node < links_.get_archive_count(); ++node) {
    if (links_.get_link(node).is_connected && to_node_id(node) != sender) links_.send_message(node, *record);
  }
  return true;
}

void HoldServer::send_holds(NodeId receiver, std::uint64_t exchange) {
  for (const auto& [id, record] : holds_.get_records()) {
    network_.send(receiver, encode_message(HoldRecord{exchange, record.hold, record.is_released}));
  }
  // A peer would take an incomplete list as a replacement for its own damaged file.
  if (receiver.role == Role::kGateway || !holds_.is_damaged()) send_end(receiver, exchange);
}

void HoldServer::commit_changes() {
  finish_write();
  if (write_) return;
  if (const std::optional<SharedBytes> content = holds_.take_changes()) {
    write_ = disks_.start_task(kDataDirectory, IoClass::kBackground, [content](FileSystem& file_system) {
      HoldStore::write_file(file_system, *content);
      return std::monostate();
    });
  }
  if (holds_.is_damaged()) return;
  committing_acks_.merge(std::exchange(pending_acks_, {}));
  finish_write();
}

// After an error, the acks wait for the next write.
void HoldServer::finish_write() {
  if (write_ && !write_->is_done) return;
  if (const DiskTaskPointer<> write = std::exchange(write_, nullptr); write && write->error) {
    holds_.mark_unsaved();
    pending_acks_.merge(std::exchange(committing_acks_, {}));
    std::rethrow_exception(write->error);
  }
  for (const auto& [gateway, exchange] : std::exchange(committing_acks_, {})) send_end(gateway, exchange);
}

void HoldServer::send_end(NodeId receiver, std::uint64_t exchange) {
  const bool is_reconciled =
      !holds_.is_damaged() && merged_peers_.size() + 1 >= links_.get_placement().get_nodes().size();
  network_.send(receiver, encode_message(HoldsEnd{exchange, is_reconciled}));
}

}  // namespace ridgeline::archive
