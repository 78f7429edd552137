#include "management/rejoin.h"

#include <algorithm>

#include "management/channel_packets.h"
#include "wire/radio_node_id.h"

namespace ridgeline {
namespace {

// A frame is kUnkeyedFrameMarker and this, and then the sender and its serial, or a ticket and its introduction, or
// pairs of a node and its ticket.
enum class FrameType : std::uint8_t { kRequest, kTicket, kRegionTickets };

// Longer than a node with the right key takes to find a route.
constexpr Duration kMinOutage = 500ms;
constexpr Duration kMinRequestInterval = 500ms;
constexpr Duration kMaxRequestInterval = 2s;
constexpr int kOutagePerRequestInterval = 60;
// A node that starts with revoked keys may find a route to their thief, so it asks for this long whatever its route.
constexpr Duration kStartRequestDuration = 5s;
// A neighbor's ticket may be outdated itself.
constexpr Duration kTicketTimeout = 30s;
// Requests are not authenticated.
constexpr Duration kMinAnswerInterval = kMinRequestInterval / 2;
constexpr int kAnswerCopyCount = 2;
constexpr std::size_t kMaxRecentRequestCount = 32;
// Many requests long, so that a burst of loss hides no neighbor.
constexpr Duration kRecentRequestDuration = 30s;
// A lost answer would delay every node behind its owner until the next request.
constexpr int kAnswerRoundCount = 3;
constexpr std::size_t kTicketBytes = kSealOverheadBytes + 2 * sizeof(Key);
static_assert(2 + kMaxRegionTicketCount * (kRadioNodeIdBytes + kTicketBytes) <= kMaxFrameBytes);
constexpr std::size_t kMaxIntroductionBytes = 64;
constexpr Duration kOfferInterval = 3s;
// Exceeds the interval of a camera's beacons.
constexpr Duration kMinSilence = 30s;

Bytes start_frame(FrameType type) { return {kUnkeyedFrameMarker, static_cast<std::uint8_t>(type)}; }

ByteReader open_frame(ByteView frame, FrameType type) {
  ByteReader reader(frame);
  reader.require(std::ranges::equal(reader.read_bytes(2), start_frame(type)));
  return reader;
}

// A ticket's nonce is its serial and its key epoch.
std::uint64_t peek_ticket_serial(ByteView ticket) { return ByteReader(ticket).read<std::uint64_t>(); }

}  // namespace

Bytes seal_ticket(const Key& provisioning_key, std::uint64_t serial, const Key& mesh_key, const Key& management_key,
                  std::uint32_t key_epoch) {
  Bytes keys(mesh_key.begin(), mesh_key.end());
  ByteWriter(keys).write_bytes(management_key);
  return seal_message(make_management_scope(provisioning_key, ManagementPurpose::kTicket), {BootId{serial}, key_epoch},
                      keys);
}

Bytes add_introduction(Bytes ticket, const Introduction& introduction) {
  ByteWriter writer(ticket);
  write_radio_node_id(writer, introduction.holder);
  ticket.insert(ticket.end(), introduction.address.begin(), introduction.address.end());
  return ticket;
}

void TicketServer::offer_tickets(MonotonicTime now, const MeshPort& port, Radio& radio) {
  if (now < offer_time_) return;
  offer_time_ = now + kOfferInterval;
  for (const auto& [neighbor, entry] : tickets_) {
    if (!entry.ticket.empty() && !port.has_heard(neighbor, now - kMinSilence)) send_ticket(now, {neighbor}, radio);
  }
}

void TicketServer::set_tickets(const std::vector<NeighborTicket>& tickets) {
  std::erase_if(tickets_, [](const auto& entry) { return entry.second.region_ticket.empty(); });
  for (auto& [neighbor, entry] : tickets_) entry.ticket.clear();
  for (const auto& [neighbor, ticket] : tickets) {
    if (ticket.size() <= kTicketBytes + kMaxIntroductionBytes) tickets_[neighbor].ticket = ticket;
  }
}

void TicketServer::set_region_tickets(const std::vector<NeighborTicket>& tickets) {
  std::erase_if(tickets_, [](const auto& entry) { return entry.second.ticket.empty(); });
  for (auto& [neighbor, entry] : tickets_) entry.region_ticket.clear();
  region_frame_ = start_frame(FrameType::kRegionTickets);
  ByteWriter writer(region_frame_);
  for (const auto& [owner, ticket] : std::span(tickets).first(std::min(tickets.size(), kMaxRegionTicketCount))) {
    if (ticket.size() != kTicketBytes || !has_radio(owner.role) || owner.index > kMaxNodeIndex) continue;
    tickets_[owner].region_ticket = ticket;
    write_radio_node_id(writer, owner);
    writer.write_bytes(ticket);
  }
}

void TicketServer::send_ticket(MonotonicTime now, const Request& request, Radio& radio) {
  const auto entry = tickets_.find(request.sender);
  if (entry == tickets_.end()) return;
  auto& [ticket, region_ticket, answer_time] = entry->second;
  if (now - answer_time < kMinAnswerInterval) return;
  const auto send_frame = [&, &time = answer_time](ByteView frame) {
    time = now;
    // The neighbor cannot ack it.
    for (int copy = 0; copy < kAnswerCopyCount; ++copy) radio.send(now, request.sender, frame);
  };
  if (request.time != kDistantPast && peek_ticket_serial(region_ticket) > request.serial) send_frame(region_frame_);
  if (peek_ticket_serial(ticket) <= request.serial) return;
  Bytes answer = start_frame(FrameType::kTicket);
  ByteWriter(answer).write_bytes(ticket);
  send_frame(answer);
}

void TicketServer::answer_request(MonotonicTime now, ByteView frame, Radio& radio) {
  ByteReader reader = open_frame(frame, FrameType::kRequest);
  const Request request{read_radio_node_id(reader), reader.read<std::uint64_t>(), now};
  if (!reader.is_valid()) return;
  send_ticket(now, request, radio);
  std::erase_if(recent_requests_, [&](const Request& earlier) { return earlier.sender == request.sender; });
  if (recent_requests_.size() == kMaxRecentRequestCount) recent_requests_.erase(recent_requests_.begin());
  recent_requests_.push_back(request);
}

void TicketServer::schedule_recent_answers(MonotonicTime now) {
  answer_time_ = now;
  answer_round_count_ = 0;
}

MonotonicTime TicketServer::poll(MonotonicTime now, Radio& radio) {
  if (now < answer_time_) return answer_time_;
  std::erase_if(recent_requests_, [&](const Request& request) { return now - request.time > kRecentRequestDuration; });
  for (const Request& request : recent_requests_) send_ticket(now, request, radio);
  if (++answer_round_count_ == kAnswerRoundCount) recent_requests_.clear();
  return answer_time_ = recent_requests_.empty() ? kNever : now + kMinAnswerInterval;
}

TicketClient::TicketClient(NodeId self, const Key& provisioning_key, MonotonicTime now)
    : self_(self), provisioning_key_(provisioning_key), outage_time_(now), boot_time_(now) {}

void TicketClient::set_own_keys(MonotonicTime now, std::uint64_t serial, const NodeKeys& keys) {
  own_serial_ = serial;
  own_keys_ = keys;
  ticket_serial_ = region_serial_ = 0;
  new_keys_.reset();
  if (outage_time_ != kNever) outage_time_ = now;
}

std::optional<bool> TicketClient::accept_ticket(MonotonicTime now, ByteView ticket) {
  const std::uint64_t serial = peek_ticket_serial(ticket);
  if (serial <= own_serial_ || serial < ticket_serial_) return std::nullopt;
  const auto opened = open_message(make_management_scope(provisioning_key_, ManagementPurpose::kTicket), ticket);
  if (!opened || opened->nonce.counter < own_keys_.epoch) return std::nullopt;
  if (serial == ticket_serial_) return outage_time_ == kNever ? std::nullopt : std::optional(false);
  NodeKeys keys{.epoch = static_cast<std::uint32_t>(opened->nonce.counter)};
  std::copy_n(opened->plaintext.begin(), sizeof(Key), keys.mesh.key.begin());
  std::copy_n(opened->plaintext.begin() + sizeof(Key), sizeof(Key), keys.management_key.begin());
  // After the theft of a gateway, a route under the old keys may lead to the thief.
  const bool is_revocation = keys.epoch > own_keys_.epoch;
  if (!is_revocation && outage_time_ > now - kMinOutage) return std::nullopt;
  if (!is_revocation) keys.mesh.accepted_key = own_keys_.mesh.key;
  const bool is_new = is_revocation || keys.mesh.key != own_keys_.mesh.key;
  ticket_serial_ = serial;
  new_keys_ = is_new ? keys : own_keys_;
  outage_time_ = now;
  return is_new;
}

bool TicketClient::handle_region_frame(MonotonicTime now, ByteReader reader) {
  std::vector<NeighborTicket> tickets;
  ByteView own_ticket;
  while (reader.is_valid() && !reader.is_valid_and_complete()) {
    const NodeId owner = read_radio_node_id(reader);
    const ByteView ticket = reader.read_bytes(kTicketBytes);
    if (owner == self_) {
      own_ticket = ticket;
    } else {
      tickets.push_back({owner, {ticket.begin(), ticket.end()}});
    }
  }
  const std::optional<bool> is_new = reader.is_valid() ? accept_ticket(now, own_ticket) : std::nullopt;
  if (is_new && std::exchange(region_serial_, ticket_serial_) != ticket_serial_) region_tickets_ = std::move(tickets);
  return is_new.value_or(false);
}

bool TicketClient::handle_frame(MonotonicTime now, ByteView frame) {
  if (const ByteReader reader = open_frame(frame, FrameType::kRegionTickets); reader.is_valid())
    return handle_region_frame(now, reader);
  ByteReader reader = open_frame(frame, FrameType::kTicket);
  const ByteView ticket = reader.read_bytes(kTicketBytes);
  const std::optional<bool> is_new = reader.is_valid() ? accept_ticket(now, ticket) : std::nullopt;
  if (!is_new) return false;
  const NodeId holder = read_radio_node_id(reader);
  const ByteView address = reader.read_remaining();
  if (reader.is_valid() && holder != self_) introduction_ = {holder, {address.begin(), address.end()}};
  return *is_new;
}

std::optional<NodeKeys> TicketClient::take_new_keys() { return std::exchange(new_keys_, std::nullopt); }

MonotonicTime TicketClient::poll(MonotonicTime now, bool has_route, Radio& radio) {
  outage_time_ = has_route ? kNever : std::min(outage_time_, now);
  const bool is_starting = now < boot_time_ + kStartRequestDuration;
  if (has_route && !is_starting) return kNever;
  if (ticket_serial_ > 0 && outage_time_ <= now - kTicketTimeout) {
    set_own_keys(now, own_serial_, own_keys_);
    new_keys_ = own_keys_;
  }
  if (!is_starting) request_time_ = std::max(request_time_, outage_time_ + kMinOutage);
  if (now < request_time_) return request_time_;
  Bytes request = start_frame(FrameType::kRequest);
  ByteWriter writer(request);
  write_radio_node_id(writer, self_);
  writer.write(get_serial());
  radio.broadcast(now, request);
  const Duration outage = now - std::min(outage_time_, now);
  request_time_ = now + std::clamp(outage / kOutagePerRequestInterval, kMinRequestInterval, kMaxRequestInterval);
  return request_time_;
}

}  // namespace ridgeline
