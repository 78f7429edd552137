#include "management/image_transfer.h"

#include <algorithm>
#include <cmath>

#include "core/byte_io.h"

namespace ridgeline {
namespace {

// A packet is this, the release's serial (8 bytes) and the chunk's index (4). A request adds a bit for each piece (8),
// and a piece its index (1) and its bytes. kLastPiece ends the answer to a request.
enum class PacketType : std::uint8_t { kRequest, kRefusal, kPiece, kLastPiece };

// Further receivers are refused, and so spread to the nodes that these serve.
constexpr std::size_t kMaxTransferCount = 3;
// Video waits behind an aggregate.
constexpr Duration kMaxAggregateAirtime = 3ms;
constexpr std::int64_t kMaxAggregatePieceCount = 16;
// A sender uses a fifth of its airtime, and a fiftieth while its packets wait longer than kMaxIdleWait.
constexpr int kInverseAirtimeShare = 5;
constexpr int kInverseBusyAirtimeShare = 50;
constexpr Duration kMaxIdleWait = 20ms;
constexpr Duration kBlockedRetryInterval = 5ms;
// Limits the effect of one wrong estimate of the airtime.
constexpr Duration kMaxPause = 2s;

constexpr Duration kMinAnswerTimeout = 60ms;
constexpr int kMaxUnansweredCount = 5;
// A sender gives up before its receiver turns to another one, or both would send the same pieces.
constexpr Duration kTransferTimeout = (kMaxUnansweredCount - 1) * kMinAnswerTimeout;
// The wait before the next source grows by this with each one that has sent nothing.
constexpr Duration kBackoffStep = 15ms;
constexpr Duration kMaxBackoff = 5s;
// These neighbors get an image first.
constexpr double kNearerNeighborWeight = 3;

struct PacketStart {
  PacketType type = PacketType::kRequest;
  std::uint64_t serial = 0;
  std::uint32_t chunk_index = 0;
};

Bytes start_packet(const PacketStart& start) {
  Bytes payload;
  ByteWriter writer(payload);
  writer.write(start.type);
  writer.write(start.serial);
  writer.write(start.chunk_index);
  return payload;
}

PacketStart read_packet_start(ByteReader& reader) {
  return {reader.read_enum(PacketType::kLastPiece), reader.read<std::uint64_t>(), reader.read<std::uint32_t>()};
}

// Requires a chunk of 1 to kChunkBytes bytes.
PieceSet list_pieces(std::size_t chunk_bytes) { return ~PieceSet() >> (kChunkBytes - chunk_bytes) / kPieceBytes; }

std::size_t get_piece_bytes(std::size_t chunk_bytes, std::size_t index) {
  return std::min(kPieceBytes, chunk_bytes - index * kPieceBytes);
}

}  // namespace

void ImageServer::handle_packet(MonotonicTime now, NodeId sender, ByteView payload) {
  ByteReader reader(payload);
  const auto [type, serial, chunk_index] = read_packet_start(reader);
  const PieceSet pieces = reader.read<std::uint64_t>();
  if (type != PacketType::kRequest || !reader.is_valid()) return;
  auto transfer = std::ranges::find(transfers_, sender, &Transfer::receiver);
  if (transfer == transfers_.end() && transfers_.size() < kMaxTransferCount)
    transfer = transfers_.insert(transfers_.end(), {sender});
  if (transfer != transfers_.end()) {
    const bool has_chunk = transfer->serial == serial && transfer->chunk_index == chunk_index;
    const SharedBytes chunk = has_chunk ? transfer->chunk : read_chunk_(serial, chunk_index);
    if (!chunk.empty()) {
      *transfer = {sender, serial, chunk_index, chunk, pieces & list_pieces(chunk.size()), now};
      return;
    }
    transfers_.erase(transfer);
  }
  refusals_.emplace_back(sender, start_packet({PacketType::kRefusal, serial, chunk_index}));
}

bool ImageServer::send_pieces(MonotonicTime now, MeshPort& port, Transfer& transfer) {
  std::vector<Bytes> payloads;
  PieceSet unsent_pieces = transfer.unsent_pieces;
  while (unsent_pieces.any() && payloads.size() < aggregate_piece_count_) {
    const std::size_t index = std::countr_zero(unsent_pieces.to_ullong());
    unsent_pieces.reset(index);
    const PacketType type = unsent_pieces.any() ? PacketType::kPiece : PacketType::kLastPiece;
    ByteWriter writer(payloads.emplace_back(start_packet({type, transfer.serial, transfer.chunk_index})));
    writer.write(index, 1);
    writer.write_bytes(
        transfer.chunk.view().subspan(index * kPieceBytes, get_piece_bytes(transfer.chunk.size(), index)));
  }
  const std::optional<Duration> airtime = port.send_to_neighbor(now, transfer.receiver, payloads);
  if (!airtime) return false;
  transfer.unsent_pieces = unsent_pieces;
  aggregate_piece_count_ = std::clamp<std::int64_t>(
      std::ssize(payloads) * kMaxAggregateAirtime / std::max(1us, *airtime), 1, kMaxAggregatePieceCount);
  const int inverse_share = port.get_packet_wait() > kMaxIdleWait ? kInverseBusyAirtimeShare : kInverseAirtimeShare;
  send_time_ = now + std::min(*airtime * inverse_share, kMaxPause);
  return true;
}

MonotonicTime ImageServer::poll(MonotonicTime now, MeshPort& port) {
  for (const auto& [receiver, payload] : std::exchange(refusals_, {}))
    port.send_to_neighbor(now, receiver, {&payload, 1});
  if (transfers_.empty()) return kNever;
  std::erase_if(transfers_, [&](const Transfer& transfer) { return now - transfer.request_time > kTransferTimeout; });
  const auto has_work = [](const Transfer& transfer) { return transfer.unsent_pieces.any(); };
  for (auto transfer = transfers_.begin(); transfer != transfers_.end() && now >= send_time_; ++transfer) {
    if (!has_work(*transfer) || !send_pieces(now, port, *transfer)) continue;
    std::rotate(transfer, transfer + 1, transfers_.end());
    break;
  }
  if (std::ranges::none_of(transfers_, has_work)) return kNever;
  return now >= send_time_ ? now + kBlockedRetryInterval : send_time_;
}

std::size_t ImageClient::handle_packet(MonotonicTime now, NodeId sender, ByteView payload) {
  ByteReader reader(payload);
  const auto [type, serial, chunk_index] = read_packet_start(reader);
  if (type == PacketType::kRequest || !reader.is_valid() || serial != file_.get_manifest().serial) return 0;
  const bool is_current =
      chunk_index == file_.get_chunk_count() && !file_.is_complete() && source_ && sender == source_->id;
  if (type == PacketType::kRefusal) {
    if (is_current) drop_source(now);
    return 0;
  }
  const std::size_t index = reader.read<std::uint8_t>();
  const ByteView piece = reader.read_remaining();
  if (!is_current) return piece.size();
  chunk_.resize(file_.get_manifest().get_chunk_bytes(chunk_index));
  if (index * kPieceBytes >= chunk_.size() || piece.size() != get_piece_bytes(chunk_.size(), index))
    return piece.size();
  std::ranges::copy(piece, &chunk_[index * kPieceBytes]);
  received_pieces_.set(index);
  unanswered_count_ = failed_source_count_ = 0;
  request_time_ = type == PacketType::kLastPiece ? now : now + get_answer_timeout();
  if (received_pieces_ == list_pieces(chunk_.size())) finish_chunk(now);
  return piece.size();
}

void ImageClient::finish_chunk(MonotonicTime now) {
  received_pieces_.reset();
  request_time_ = now;
  if (!file_.append_chunk(std::exchange(chunk_, {}))) drop_source(now);
}

void ImageClient::drop_source(MonotonicTime now) {
  source_.reset();
  unanswered_count_ = 0;
  request_time_ = now + std::min(++failed_source_count_ * kBackoffStep, kMaxBackoff);
}

// A request that is repeated while its answer is in flight brings duplicates.
Duration ImageClient::get_answer_timeout() const { return std::max(kMinAnswerTimeout, 2 * source_->ack_timeout); }

std::optional<NeighborSummary> ImageClient::draw_source(MonotonicTime now, const MeshPort& port) {
  std::optional<NeighborSummary> source;
  double total_weight = 0;
  for (const NeighborSummary& neighbor : port.list_neighbors(now)) {
    const double weight =
        std::pow(neighbor.reception_rate, 4) * (neighbor.is_nearer_to_gateway ? kNearerNeighborWeight : 1);
    total_weight += weight;
    if (random_.draw_unit() * total_weight <= weight) source = neighbor;
  }
  return source;
}

MonotonicTime ImageClient::poll(MonotonicTime now, MeshPort& port) {
  if (file_.is_complete()) return kNever;
  if (now < request_time_) return request_time_;
  if (!source_) source_ = draw_source(now, port);
  if (!source_ || unanswered_count_ == kMaxUnansweredCount) {
    drop_source(now);
    return request_time_;
  }
  Bytes request = start_packet({PacketType::kRequest, file_.get_manifest().serial, file_.get_chunk_count()});
  ByteWriter(request).write((~received_pieces_).to_ullong());
  port.send_to_neighbor(now, source_->id, {&request, 1});
  ++unanswered_count_;
  request_time_ = now + get_answer_timeout();
  return request_time_;
}

}  // namespace ridgeline
