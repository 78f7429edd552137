#pragma once

#include <boost/container/static_vector.hpp>
#include <boost/smart_ptr/intrusive_ptr.hpp>
#include <boost/smart_ptr/intrusive_ref_counter.hpp>

#include "core/block.h"
#include "wire/radio_frame.h"

namespace ridgeline {

// In the order of service, except that only their bids order kWatched and kLive; see Scheduler.
enum class TrafficClass : std::uint8_t { kControl, kEssential, kWatched, kLive, kBackfill };

// A management packet lets video pass until it has waited this much longer. With a strictly lower priority, no node
// could be reached in an overload.
inline constexpr Duration kManagementYieldTime = 400ms;

// A watched camera bids at least this. Other video with Priority::kWatched prevents a long freeze.
inline constexpr Duration kMinWatchedBid = 1300ms;

constexpr TrafficClass classify_packet(const PacketHeader& header) {
  if (header.kind == PacketKind::kBackfill) return TrafficClass::kBackfill;
  if (header.kind >= PacketKind::kStatus && header.kind <= PacketKind::kSteeringReport) return TrafficClass::kControl;
  if (header.priority == Priority::kEssential) return TrafficClass::kEssential;
  return header.priority == Priority::kWatched ? TrafficClass::kWatched : TrafficClass::kLive;
}

// Feedback whose delay bounds the age of a camera's video, and so is worth a second copy at every hop.
constexpr bool is_clock_probe(const PacketHeader& header) {
  return header.kind == PacketKind::kFeedback && header.priority == Priority::kEssential;
}

// A packet that this node is responsible for, until a neighbor acks it or it is dropped. It is one allocation, whose
// first cache line has all that an ack touches.
struct Packet : boost::intrusive_ref_counter<Packet, boost::thread_unsafe_counter> {
  int transmission_count = 0;
  // An ack that arrived after the timeout made the queued retry unnecessary.
  bool is_acked = false;
  PacketHeader header;
  // When the source queued it, not counting the time in flight.
  MonotonicTime origin_time;
  std::uint64_t digest = 0;
  NodeId previous_hop;
  boost::container::static_vector<std::uint8_t, kMaxFrameBytes> payload;

  [[nodiscard]] ByteView get_payload() const { return {payload.data(), payload.size()}; }
  [[nodiscard]] bool is_expired(MonotonicTime now) const { return now - origin_time > kLiveDeadline; }
  // Someone is waiting for it, so its latency is worth airtime.
  [[nodiscard]] bool is_urgent() const { return classify_packet(header) <= TrafficClass::kWatched; }
  // A camera's only picture may depend on it.
  [[nodiscard]] bool is_essential() const { return classify_packet(header) <= TrafficClass::kEssential; }
  [[nodiscard]] std::size_t get_airtime_bytes() const {
    return payload.size() + header.get_extension_bytes() + kDataFrameOverheadBytes + kFrameOverheadBytes;
  }
};

// Shared between the queue and the link on which the packet timed out.
using PacketPointer = boost::intrusive_ptr<Packet>;

inline PacketPointer make_packet(PacketHeader header, ByteView payload, MonotonicTime origin_time, std::uint64_t digest,
                                 NodeId previous_hop) {
  // Without parentheses, which would zero the payload's storage.
  PacketPointer packet(new Packet);
  packet->header = std::move(header);
  packet->origin_time = origin_time;
  packet->digest = digest;
  packet->previous_hop = previous_hop;
  packet->payload.assign(payload.data(), payload.data() + payload.size());
  return packet;
}

}  // namespace ridgeline
