#include "archive/archive_server.h"

#include <spdlog/spdlog.h>

#include "archive/block_lister.h"
#include "archive/inventory.h"

namespace ridgeline::archive {
namespace {

constexpr Duration kErrorRetryDelay = 500ms;
constexpr Duration kErrorLogInterval = 10s;
constexpr std::uint64_t kMaxUncommittedBytes = std::uint64_t{128} << 20;
// Beyond this, a block is rejected instead of waiting for a read, and any other request closes its connection.
constexpr std::size_t kMaxWaitingBlocks = 256;
constexpr std::size_t kMaxWaitingRequests = 16384;
constexpr std::size_t kMaxPendingAcks = 32768;
// Above the lag at which repair settles. Reads then send one block per poll, and the scrub waits.
constexpr Duration kOverloadLag = 150ms;
// For all readers together, in one poll.
constexpr std::size_t kReadStepBytes = std::size_t{4} << 20;

}  // namespace

void ArchiveServer::Environment::reset_connection(MonotonicTime now, NodeId peer) {
  if (links.is_peer(peer)) {
    links.reset_connection(now, peer.index);
  } else {
    context.network->disconnect(peer);
    gateways.erase(peer);
  }
}

void ArchiveServer::Environment::report_error(MonotonicTime now, const std::exception& error) {
  ++counters.io_errors;
  if (now < next_log_time) return;
  next_log_time = now + kErrorLogInterval;
  spdlog::error("{}: {}", to_string(context.id), error.what());
}

ArchiveServer::ArchiveServer(MonotonicTime now, Environment& environment, bool is_index_discarded)
    : environment_(environment),
      storage_(now, environment.files, environment.config, is_index_discarded),
      hold_server_(environment.context, environment.links, storage_.get_holds(), environment.files.get_disks()),
      repair_pacer_(now, environment.files.get_disks().has_footage_disks()),
      repair_fetcher_(environment.links, storage_, repair_pacer_),
      reconciler_(now, environment.context.id.index, environment.links, storage_, repair_fetcher_),
      fetch_server_(*environment.context.network, storage_),
      timeline_server_(*environment.context.network, storage_) {}

bool ArchiveServer::try_io(MonotonicTime now, const std::function<void()>& operation, bool is_commit) {
  try {
    operation();
    return true;
  } catch (const std::system_error& error) {
    environment_.report_error(now, error);
    if (error.code() == std::errc::no_space_on_device || error.code().value() == EDQUOT)
      storage_.handle_disk_full(now, is_commit);
    return false;
  }
}

void ArchiveServer::send_message(NodeId peer, const ArchiveMessage& message) {
  environment_.context.network->send(peer, encode_message(message));
}

void ArchiveServer::reset_connection(MonotonicTime now, NodeId peer) {
  environment_.reset_connection(now, peer);
  handle_disconnected(peer);
}

void ArchiveServer::handle_connected(MonotonicTime now, NodeId peer) {
  handle_disconnected(peer);
  if (peer.role == Role::kArchive) hold_server_.send_holds(peer, 0);
  if (peer.role == Role::kGateway) gateways_without_epochs_.insert(peer);
  report_epochs(now);
}

void ArchiveServer::handle_disconnected(NodeId peer) {
  fetch_server_.remove_peer(peer);
  timeline_server_.remove_peer(peer);
  gateways_without_epochs_.erase(peer);
  gateway_monitor_.remove_gateway(peer);
  pending_acks_.erase(peer);
  committing_acks_.erase(peer);
  std::erase_if(waiting_requests_, [&](const Request& request) { return request.peer == peer; });
  sent_clock_versions_.erase(peer);
  gateways_with_other_placement_.erase(peer);
}

void ArchiveServer::update_placement_conflict() {
  std::optional<NodeId> other;
  if (const auto node = environment_.links.find_placement_conflict()) other = to_node_id(*node);
  if (!gateways_with_other_placement_.empty()) other = *gateways_with_other_placement_.begin();
  if (other && !reconciler_.has_placement_conflict()) {
    spdlog::warn(
        "{}: {} reports another placement of cameras, so gaps are unavailable until every gateway and archive "
        "node has the same",
        to_string(environment_.context.id), to_string(*other));
  }
  reconciler_.set_placement_conflict(other.has_value());
}

Coverage ArchiveServer::get_coverage(CameraId camera) const {
  return {reconciler_.is_reconciled(camera), storage_.is_index_complete() &&
                                                 !environment_.files.get_disks().has_offline_disk() &&
                                                 !reconciler_.has_placement_conflict()};
}

void ArchiveServer::report_epochs(MonotonicTime now) {
  if (!storage_.is_index_complete() || storage_.get_index().is_busy()) return;
  for (const NodeId gateway : std::exchange(gateways_without_epochs_, {})) {
    if (!try_io(now, [&] { send_message(gateway, EpochReport{storage_.get_store().list_highest_epochs()}); }))
      reset_connection(now, gateway);
  }
}

void ArchiveServer::handle_message(MonotonicTime now, NodeId peer, const ArchiveMessage& message) {
  if (const auto* request = std::get_if<StoreRequest>(&message); request != nullptr && peer.role == Role::kGateway) {
    gateway_monitor_.handle_block(now, peer);
    repair_pacer_.record_live_block(request->block.media.size());
  }
  ReadWaiter waiter;
  const Outcome outcome = try_request(now, peer, message, waiter);
  if (outcome == Outcome::kFailed) reset_connection(now, peer);
  if (outcome != Outcome::kWaiting) return;
  if (const auto* request = std::get_if<StoreRequest>(&message);
      request != nullptr && waiting_requests_.size() >= kMaxWaitingBlocks) {
    reject_block(peer, get_key(request->block.header));
  } else if (waiting_requests_.size() >= kMaxWaitingRequests) {
    reset_connection(now, peer);
  } else {
    waiting_requests_.push_back({peer, message, std::move(waiter)});
  }
}

ArchiveServer::Outcome ArchiveServer::try_request(MonotonicTime now, NodeId peer, const ArchiveMessage& message,
                                                  ReadWaiter& waiter) {
  const auto dispatch = [&] {
    if (!dispatch_message(now, peer, message)) ++environment_.counters.malformed_messages;
  };
  bool is_done = false;
  if (!try_io(now, [&] { is_done = waiter.try_run(now, dispatch); })) return Outcome::kFailed;
  return is_done ? Outcome::kDone : Outcome::kWaiting;
}

void ArchiveServer::resume_requests(MonotonicTime now) {
  std::set<NodeId> failed_peers;
  waiting_requests_.remove_if([&](Request& request) {
    const Outcome outcome = try_request(now, request.peer, request.message, request.waiter);
    if (outcome == Outcome::kFailed) failed_peers.insert(request.peer);
    return outcome != Outcome::kWaiting;
  });
  for (const NodeId peer : failed_peers) reset_connection(now, peer);
}

void ArchiveServer::reject_block(NodeId gateway, BlockKey key) {
  ++environment_.counters.rejected_blocks;
  send_message(gateway, StoreReply{.rejected = {key}});
}

bool ArchiveServer::dispatch_message(MonotonicTime now, NodeId peer, const ArchiveMessage& message) {
  if (const auto* ping = std::get_if<Ping>(&message)) {
    // Without pongs, the others time out and use another replica.
    if (environment_.files.get_disks().is_stalled(kDataDirectory)) return true;
    if (peer.role == Role::kGateway) gateway_monitor_.handle_ping(now, peer, *ping, repair_pacer_.is_at_minimum());
    Pong pong = get_status(now);
    pong.ping_time = ping->send_time;
    if (const WallClock* clock = environment_.context.wall_clock) pong.utc = clock->get_utc(now);
    pong.info = environment_.context.get_node_info();
    send_message(peer, pong);
    if (peer.role != Role::kGateway) return true;
    if (const DiskReport disks{environment_.files.list_footage_disks()}; !disks.disks.empty())
      send_message(peer, disks);
    const CameraClockReport report{environment_.camera_clocks.list_changes(sent_clock_versions_[peer])};
    if (!report.samples.empty()) send_message(peer, report);
    return true;
  }
  if (dispatch_hold_message(peer, message)) return true;
  if (const auto* request = std::get_if<FetchRequest>(&message)) {
    if (!fetch_server_.add_request(peer, *request)) reset_connection(now, peer);
    return true;
  }
  return peer.role == Role::kGateway ? dispatch_gateway_message(now, peer, message)
                                     : dispatch_peer_message(now, peer, message);
}

bool ArchiveServer::dispatch_hold_message(NodeId peer, const ArchiveMessage& message) {
  const std::uint64_t change_count = storage_.get_holds().get_change_count();
  if (!hold_server_.handle_message(peer, message)) return false;
  const auto* record = std::get_if<HoldRecord>(&message);
  if (record != nullptr && !record->is_released && storage_.get_holds().get_change_count() != change_count) {
    reconciler_.handle_new_hold(record->hold);
  }
  return true;
}

bool ArchiveServer::dispatch_gateway_message(MonotonicTime now, NodeId peer, const ArchiveMessage& message) {
  if (const auto* request = std::get_if<StoreRequest>(&message)) return store_block(now, peer, *request);
  if (const auto* report = std::get_if<CameraClockReport>(&message)) {
    for (const CameraClockSample& sample : report->samples) environment_.camera_clocks.add_sample(now, sample);
    return true;
  }
  if (const auto* notice = std::get_if<PlacementNotice>(&message)) {
    if (notice->placement_digest != environment_.links.get_placement().get_digest())
      gateways_with_other_placement_.insert(peer);
    update_placement_conflict();
    return true;
  }
  if (const auto* request = std::get_if<TimelineRequest>(&message)) {
    if (!timeline_server_.add_request(peer, *request)) reset_connection(now, peer);
    return true;
  }
  const auto* request = std::get_if<ListRequest>(&message);
  if (request == nullptr) return false;
  storage_.get_index().require_idle();
  storage_.get_store().take_unreadable_file();
  BlockLister lister(storage_.get_store(), *request);
  ListReply reply = lister.list_page();
  if (storage_.get_index()->has_expired_after(request->camera, request->times.begin))
    send_message(peer, ExpiryNotice{reply.exchange});
  // Blocks that could not be listed are no gap.
  if (!storage_.get_store().take_unreadable_file()) reply.coverage = get_coverage(request->camera);
  send_message(peer, std::move(reply));
  const ArchiveIds holders = environment_.links.get_placement().list_holders(request->camera);
  lister.read_ahead([&](BlockNumber number) {
    return holders[select_preferred_holder({request->camera, number}, holders.size())] == environment_.context.id.index;
  });
  return true;
}

bool ArchiveServer::dispatch_peer_message(MonotonicTime now, NodeId peer, const ArchiveMessage& message) {
  if (std::holds_alternative<Pong>(message)) {
    update_placement_conflict();
    return true;
  }
  if (const auto* request = std::get_if<InventoryRequest>(&message)) {
    storage_.get_index().require_idle();
    send_message(peer, list_inventory(storage_, now, *request, peer.index, environment_.links.get_placement()));
    return true;
  }
  if (const auto* end = std::get_if<FetchEnd>(&message)) {
    repair_fetcher_.handle_end(now, peer.index, *end);
    return true;
  }
  if (const auto* block = std::get_if<FetchedBlock>(&message)) {
    if (repair_fetcher_.handle_block(now, peer.index, *block)) return true;
    // The fetch must not count as done.
    reset_connection(now, peer);
    return false;
  }
  return std::visit(
      [&](const auto& fields) {
        if constexpr (requires { reconciler_.handle_message(now, peer.index, fields); }) {
          reconciler_.handle_message(now, peer.index, fields);
          return true;
        } else {
          return false;
        }
      },
      message);
}

bool ArchiveServer::store_block(MonotonicTime now, NodeId gateway, const StoreRequest& request) {
  const auto& [header, media] = request.block;
  const BlockKey key = get_key(header);
  if (key.camera > kMaxNodeIndex || key.number == kEndBlockNumber) return false;
  SegmentLog& log = storage_.get_log();
  const bool is_intact = is_media_intact(media.view(), request.checksum);
  if (!is_intact || !is_writable() ||
      log.get_uncommitted_bytes() >= std::min(kMaxUncommittedBytes, log.get_backlog_unit_bytes()) ||
      pending_acks_[gateway].size() >= kMaxPendingAcks) {
    reject_block(gateway, key);
    return is_intact;
  }

  if (storage_.get_index().may_contain(key)) storage_.get_index().require_idle();
  BlockStore& store = storage_.get_store();
  std::optional<StoredBlock> existing = store.find_first_block(key.camera, {key.number, key.number + 1});
  if (existing && !store.read_media(*existing)) existing.reset();
  if (existing && (existing->entry.checksum != request.checksum || existing->entry.header.boot_id != header.boot_id)) {
    // Stored blocks are immutable, so this one gets no ack.
    ++environment_.counters.conflicting_blocks;
    send_message(gateway, StoreReply{.conflicting = {key}});
    return true;
  }
  if (existing) ++environment_.counters.duplicate_blocks;
  if (!existing || log.is_recovered(*existing)) {
    log.add_block({header, static_cast<std::uint32_t>(media.size()), request.checksum, storage_.get_time(now)}, media);
  }
  pending_acks_[gateway].push_back({key, request.checksum});
  return true;
}

MonotonicTime ArchiveServer::poll(MonotonicTime now) {
  update_placement_conflict();
  timeline_server_.finish_query();
  report_epochs(now);
  resume_requests(now);
  finish_commit(now);
  if (now >= get_commit_deadline()) start_commit(now);
  MonotonicTime deadline = run_background_work(now);
  repair_pacer_.update_rate(now, get_lag(now));
  try_io(now, [&] { deadline = std::min(deadline, reconciler_.poll(now, gateway_monitor_.get_drained_time(now))); });
  timeline_server_.start_query([&](CameraId camera) { return get_coverage(camera); });
  return std::max(now, std::min(deadline, get_commit_deadline()));
}

Duration ArchiveServer::get_lag(MonotonicTime now) const {
  return gateway_monitor_.get_lag(now) + (now < commit_start_time_ + commit_delay_ + 1s ? commit_delay_ : 0s);
}

MonotonicTime ArchiveServer::get_commit_deadline() const {
  const SegmentLog& log = storage_.get_log();
  return !log.is_committing() && (log.has_uncommitted_blocks() || !pending_acks_.empty()) ? next_commit_time_ : kNever;
}

void ArchiveServer::start_commit(MonotonicTime now) {
  // Those of a failed commit are still there.
  for (const auto& [gateway, keys] : std::exchange(pending_acks_, {})) {
    committing_acks_[gateway].insert(committing_acks_[gateway].end(), keys.begin(), keys.end());
  }
  commit_start_time_ = now;
  next_commit_time_ = now + environment_.config.commit_interval;
  storage_.start_commit(now);
  finish_commit(now);
}

void ArchiveServer::finish_commit(MonotonicTime now) {
  SegmentLog& log = storage_.get_log();
  if (!log.is_committing()) return;
  std::optional<std::vector<BlockKey>> result;
  if (!try_io(
          now, [&] { result = log.finish_commit(storage_.get_time(now)); }, /*is_commit=*/true)) {
    can_commit_ = false;
    next_commit_time_ = now + kErrorRetryDelay;
  }
  if (!result) return;
  const std::vector<BlockKey>& keys = *result;
  can_commit_ = true;
  if (!keys.empty()) {
    commit_times_.add_sample(now, now - commit_start_time_);
    commit_delay_ += (commit_times_.get_queue_delay(now) - commit_delay_) / 4;
  }
  ++environment_.counters.commits;
  environment_.counters.committed_blocks += keys.size();
  for (const BlockKey& key : keys) report_durable(key);
  for (auto& [gateway, acks] : std::exchange(committing_acks_, {})) {
    for (const StoreAck& ack : acks) {
      if (!std::ranges::binary_search(keys, ack.key)) report_durable(ack.key);
    }
    if (!acks.empty()) send_message(gateway, StoreReply{.durable = std::move(acks)});
  }
  reconciler_.announce_blocks(keys);
}

void ArchiveServer::report_durable(BlockKey key) const {
  environment_.context.observer->on_durable(key.camera, BlockId::from_number(key.number));
}

MonotonicTime ArchiveServer::run_background_work(MonotonicTime now) {
  MonotonicTime deadline = kNever;
  const bool is_overloaded = get_lag(now) > kOverloadLag;
  const auto readers = storage_.get_index().is_busy() ? std::vector<NodeId>() : fetch_server_.list_waiting_peers();
  for (const NodeId peer : readers) {
    const std::size_t step_bytes = is_overloaded ? 1 : kReadStepBytes / readers.size();
    if (!try_io(now, [&] { deadline = std::min(deadline, fetch_server_.serve_peer(now, peer, step_bytes)); })) {
      reset_connection(now, peer);
    }
  }

  if (now >= hold_retry_time_ && !try_io(now, [&] { hold_server_.commit_changes(); })) {
    hold_retry_time_ = now + kErrorRetryDelay;
  }
  if (now < hold_retry_time_) deadline = std::min(deadline, hold_retry_time_);

  const bool was_index_complete = storage_.is_index_complete();
  if (now >= maintenance_retry_time_ && !try_io(now, [&] {
        deadline = std::min(deadline, storage_.run_maintenance(now, /*defers_scrub=*/is_overloaded));
      })) {
    maintenance_retry_time_ = now + kErrorRetryDelay;
  }
  if (now < maintenance_retry_time_) deadline = std::min(deadline, maintenance_retry_time_);
  const std::vector<BlockKey> refilled_keys = storage_.get_refill_writer().take_published_keys();
  for (const BlockKey& key : refilled_keys) report_durable(key);
  reconciler_.announce_blocks(refilled_keys);
  if (!was_index_complete) gateways_without_epochs_ = environment_.gateways;
  report_epochs(now);
  return deadline;
}

Pong ArchiveServer::get_status(MonotonicTime now) const {
  const std::uint64_t digest = environment_.links.get_placement().get_digest();
  return {.is_writable = is_writable(),
          .is_reconciled = reconciler_.is_reconciled_with_all(),
          .is_retention_shortened = storage_.is_retention_shortened(),
          .used_bytes = environment_.files.get_used_bytes(),
          .oldest_footage_age = storage_.get_oldest_footage_age(now),
          .send_time = now,
          .placement_digest = gateways_with_other_placement_.empty() ? digest : ~digest};
}

bool ArchiveServer::is_drained() const {
  const Placement& placement = environment_.links.get_placement();
  return placement.is_retiring(environment_.context.id.index) && !reconciler_.has_placement_conflict() &&
         std::ranges::all_of(placement.get_active_nodes(), [&](ArchiveId node) {
           const ArchiveLinks::Link& link = environment_.links.get_link(node);
           return link.is_responsive() && link.pong->is_reconciled && link.pong->is_writable;
         });
}

void ArchiveServer::visit_metrics(MonotonicTime now, const MetricVisitor& visitor) const {
  storage_.visit_metrics(visitor);
  visitor("archive_blocks_repaired_total", static_cast<double>(repair_fetcher_.get_repaired_block_count()));
  visitor("archive_repair_backlog_blocks", static_cast<double>(repair_fetcher_.get_queue().get_block_count()));
  visitor("archive_lag_seconds", to_seconds(get_lag(now)));
  const std::vector<DiskStatus> disks = environment_.files.list_footage_disks();
  visitor("archive_disks_unwritable", static_cast<double>(std::ranges::count(disks, false, &DiskStatus::is_writable)));
  visitor("archive_drained", is_drained() ? 1 : 0);
  visitor("archive_bytes_served_total", static_cast<double>(fetch_server_.get_sent_bytes()));
}

}  // namespace ridgeline::archive
