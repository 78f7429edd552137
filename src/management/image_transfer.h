// Neighbors pass an image on, one chunk at a time. The receiver asks one neighbor for exactly the pieces that it lacks,
// so it receives about one copy however lossy the link is. Nothing is sent unless a node asks.
#pragma once

#include <bitset>
#include <deque>
#include <functional>

#include "core/random.h"
#include "management/image_file.h"
#include "mesh/mesh_extension.h"

namespace ridgeline {

using PieceSet = std::bitset<kChunkPieceCount>;

class ImageServer {
 public:
  // Returns no bytes if the node lacks that chunk.
  using ChunkReader = std::function<SharedBytes(std::uint64_t serial, std::uint32_t chunk_index)>;

  explicit ImageServer(ChunkReader read_chunk) : read_chunk_(std::move(read_chunk)) {}

  // Ignores any packet but a request.
  void handle_packet(MonotonicTime now, NodeId sender, ByteView payload);
  MonotonicTime poll(MonotonicTime now, MeshPort& port);

 private:
  struct Transfer {
    NodeId receiver;
    std::uint64_t serial = 0;
    std::uint32_t chunk_index = 0;
    SharedBytes chunk;
    PieceSet unsent_pieces;
    MonotonicTime request_time;
  };

  // Returns false if the link has no room.
  bool send_pieces(MonotonicTime now, MeshPort& port, Transfer& transfer);

  ChunkReader read_chunk_;
  // In the order of service.
  std::deque<Transfer> transfers_;
  std::vector<std::pair<NodeId, Bytes>> refusals_;
  MonotonicTime send_time_ = kDistantPast;
  // From the airtime of the last aggregate.
  std::size_t aggregate_piece_count_ = 1;
};

class ImageClient {
 public:
  // `file` must outlive the client.
  ImageClient(ImageFile& file, std::uint64_t random_seed) : file_(file), random_(random_seed) {}

  // Returns the size of the packet's piece, whether or not that was needed. Throws as ImageFile does.
  std::size_t handle_packet(MonotonicTime now, NodeId sender, ByteView payload);
  MonotonicTime poll(MonotonicTime now, MeshPort& port);

 private:
  void finish_chunk(MonotonicTime now);
  void drop_source(MonotonicTime now);
  [[nodiscard]] Duration get_answer_timeout() const;
  std::optional<NeighborSummary> draw_source(MonotonicTime now, const MeshPort& port);

  ImageFile& file_;
  Random random_;
  std::optional<NeighborSummary> source_;
  // The next chunk.
  Bytes chunk_;
  PieceSet received_pieces_;
  MonotonicTime request_time_ = kDistantPast;
  // Requests since the source last answered, and sources since the last piece.
  int unanswered_count_ = 0;
  int failed_source_count_ = 0;
};

}  // namespace ridgeline
