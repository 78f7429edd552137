#include "management/rejoin.h"

#include <algorithm>

#include "management/channel_packets.h"
#include "wire/radio_node_id.h"

namespace ridgeline {
namespace {

// A frame is kUnkeyedFrameMarker and this, and then the sender and its serial, or a ticket.
enum class FrameType : std::uint8_t { kRequest, kTicket };

// Longer than a node with the right key takes to find a route.
constexpr Duration kMinOutage = 500ms;
constexpr Duration kMinRequestInterval = 500ms;
constexpr Duration kMaxRequestInterval = 2s;
constexpr int kOutagePerRequestInterval = 60;
// A neighbor's ticket may be outdated itself.
constexpr Duration kTicketTimeout = 30s;
// Requests are not authenticated.
constexpr Duration kMinAnswerInterval = kMinRequestInterval / 2;
constexpr int kAnswerCopyCount = 2;
constexpr std::size_t kMaxRecentRequestCount = 32;
constexpr std::size_t kTicketBytes = kSealOverheadBytes + sizeof(Key);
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

// A ticket's nonce starts with its serial.
std::uint64_t peek_ticket_serial(ByteView ticket) { return ByteReader(ticket).read<std::uint64_t>(); }

}  // namespace

Bytes seal_ticket(const Key& management_key, std::uint64_t serial, const Key& mesh_key) {
  return seal_message(make_management_scope(management_key, ManagementPurpose::kTicket), {BootId{serial}}, mesh_key);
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
    if (!port.has_heard(neighbor, now - kMinSilence)) send_ticket(now, {neighbor}, radio);
  }
}

void TicketServer::set_tickets(const std::vector<NeighborTicket>& tickets) {
  tickets_.clear();
  for (const auto& [neighbor, ticket] : tickets) {
    if (ticket.size() <= kTicketBytes + kMaxIntroductionBytes) tickets_[neighbor] = {ticket};
  }
}

void TicketServer::send_ticket(MonotonicTime now, const Request& request, Radio& radio) {
  const auto entry = tickets_.find(request.sender);
  if (entry == tickets_.end()) return;
  auto& [ticket, answer_time] = entry->second;
  if (now - answer_time < kMinAnswerInterval || peek_ticket_serial(ticket) <= request.serial) return;
  answer_time = now;
  Bytes answer = start_frame(FrameType::kTicket);
  ByteWriter(answer).write_bytes(ticket);
  // The neighbor cannot ack it.
  for (int copy = 0; copy < kAnswerCopyCount; ++copy) radio.send(now, request.sender, answer);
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

void TicketServer::answer_recent_requests(MonotonicTime now, Radio& radio) {
  for (const Request& request : std::exchange(recent_requests_, {})) {
    if (now - request.time <= 2 * kMaxRequestInterval) send_ticket(now, request, radio);
  }
}

TicketClient::TicketClient(NodeId self, const Key& management_key, MonotonicTime now)
    : self_(self), management_key_(management_key), outage_time_(now) {}

void TicketClient::set_own_keys(MonotonicTime now, std::uint64_t serial, const MeshKeys& keys) {
  own_serial_ = serial;
  own_keys_ = keys;
  ticket_serial_ = 0;
  new_keys_.reset();
  if (outage_time_ != kNever) outage_time_ = now;
}

bool TicketClient::handle_frame(MonotonicTime now, ByteView frame) {
  ByteReader reader = open_frame(frame, FrameType::kTicket);
  const ByteView ticket = reader.read_bytes(kTicketBytes);
  const std::uint64_t serial = peek_ticket_serial(ticket);
  if (!reader.is_valid() || outage_time_ > now - kMinOutage || serial <= own_serial_ || serial < ticket_serial_)
    return false;
  const auto opened = open_message(make_management_scope(management_key_, ManagementPurpose::kTicket), ticket);
  if (!opened || opened->plaintext.size() != sizeof(Key)) return false;
  const NodeId holder = read_radio_node_id(reader);
  const ByteView address = reader.read_remaining();
  if (reader.is_valid() && holder != self_) introduction_ = {holder, {address.begin(), address.end()}};
  if (serial == ticket_serial_) return false;
  MeshKeys keys{.accepted_key = own_keys_.key};
  std::ranges::copy(opened->plaintext, keys.key.begin());
  const bool is_new = keys.key != own_keys_.key;
  ticket_serial_ = serial;
  new_keys_ = is_new ? keys : own_keys_;
  outage_time_ = now;
  return is_new;
}

std::optional<MeshKeys> TicketClient::take_new_keys() { return std::exchange(new_keys_, std::nullopt); }

MonotonicTime TicketClient::poll(MonotonicTime now, bool has_route, Radio& radio) {
  outage_time_ = has_route ? kNever : std::min(outage_time_, now);
  if (has_route) return kNever;
  if (ticket_serial_ > 0 && now - outage_time_ >= kTicketTimeout) {
    set_own_keys(now, own_serial_, own_keys_);
    new_keys_ = own_keys_;
  }
  request_time_ = std::max(request_time_, outage_time_ + kMinOutage);
  if (now < request_time_) return request_time_;
  Bytes request = start_frame(FrameType::kRequest);
  ByteWriter writer(request);
  write_radio_node_id(writer, self_);
  writer.write(get_serial());
  radio.broadcast(now, request);
  request_time_ =
      now + std::clamp((now - outage_time_) / kOutagePerRequestInterval, kMinRequestInterval, kMaxRequestInterval);
  return request_time_;
}

}  // namespace ridgeline
