#pragma once

#include <atomic>
#include <future>

#include "media/rtsp/ingest_session.h"

namespace ridgeline {

// Opens a session on a thread of its own and records its input, while the caller drains the session that it replaces.
class StandbySession {
 public:
  struct RecordedInput {
    // Valid for as long as this object is.
    [[nodiscard]] RtspSession::Input get_input() const {
      return std::holds_alternative<ByteView>(input) ? RtspSession::Input{ByteView(packet)} : input;
    }

    MonotonicTime arrival_time;
    RtspSession::Input input;
    Bytes packet;
  };
  struct Recording {
    std::unique_ptr<IngestSession> session;
    std::vector<RecordedInput> inputs;
  };

  // `open_session` returns an open session, or throws.
  explicit StandbySession(std::function<std::unique_ptr<IngestSession>()> open_session);
  ~StandbySession() { is_finishing_ = true; }

  // The capture time at which this session takes over, or kNever before its first keyframe. Later frames can lower it.
  [[nodiscard]] MonotonicTime get_handover_time() const { return handover_time_; }
  // Whether the session has failed, or the recording has reached its size limit.
  [[nodiscard]] bool has_ended() const { return recording_.wait_for(0s) == std::future_status::ready; }
  // Waits until the session is open. Throws what it has thrown. May be called once.
  Recording finish();

 private:
  Recording record_session(std::unique_ptr<IngestSession> session);

  const MonotonicTime request_time_ = read_steady_clock();
  std::atomic<bool> is_finishing_ = false;
  std::atomic<MonotonicTime> handover_time_ = kNever;
  // Declared last, because its destructor waits for the thread.
  std::future<Recording> recording_;
};

}  // namespace ridgeline
