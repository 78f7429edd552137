#pragma once

#include "camera/coding_plan.h"
#include "mesh/mesh_node.h"
#include "wire/sealing.h"

namespace ridgeline {

// Seals one block and turns it into symbols. Source symbols leave while the block is still filling.
class OutgoingBlock {
 public:
  struct Parameters {
    BlockId id;
    // 0 for live video.
    std::uint8_t attempt = 0;
    bool is_keyframe = false;
    CodingPlan plan;
    PacketHeader packet_header;
    MonotonicTime start_time;
    MonotonicTime due_time;
    // When the block's last frame is expected.
    MonotonicTime close_time;
  };

  // `first_frame_size` may force a larger symbol size than planned.
  OutgoingBlock(Parameters parameters, std::size_t first_frame_size, const SealScope& scope, SealNonce nonce);

  void append(ByteView media, std::size_t estimated_final_size);
  // The block will close later than planned. Symbols that have been sent keep their due time.
  void reschedule(MonotonicTime close_time, MonotonicTime due_time);
  void close(const BlockHeader& header);

  // Sends the symbols that are due, and returns their size in bytes.
  std::size_t send_symbols(MonotonicTime now, MeshNode& mesh);
  [[nodiscard]] MonotonicTime get_deadline() const { return deadline_; }
  [[nodiscard]] bool is_finished() const { return is_closed_ && sent_count_ == count_symbols(); }

  [[nodiscard]] const Parameters& get_parameters() const { return parameters_; }
  [[nodiscard]] int get_sent_count() const { return static_cast<int>(sent_count_); }
  // An estimate until close().
  [[nodiscard]] std::size_t count_source_symbols() const;

 private:
  [[nodiscard]] std::size_t count_symbols() const;
  std::size_t count_due_symbols(MonotonicTime now);

  Parameters parameters_;
  StreamingSealer sealer_;
  std::size_t sealed_size_ = 0;
  std::size_t sent_count_ = 0;
  bool is_closed_ = false;
  MonotonicTime deadline_ = kNever;
};

}  // namespace ridgeline
