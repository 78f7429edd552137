#pragma once

#include <stop_token>

#include "media/rtsp/rtsp_session.h"

namespace ridgeline {

// The clock of everything that receives from a camera.
MonotonicTime read_steady_clock();

// The camera has sent no byte or no frame for too long.
class SilenceError : public MediaError {
 public:
  using MediaError::MediaError;
};

// An RTSP session with timeouts. Blocks, and is used by one thread at a time. Throws MediaError.
class IngestSession {
 public:
  // `stall_timeout` is the wait for a byte from a playing camera. The other timeouts are multiples of it.
  IngestSession(Duration stall_timeout, const KeepAlivePolicy& keep_alive, std::stop_token stop_token)
      : stall_timeout_(stall_timeout), keep_alive_(keep_alive), stop_token_(std::move(stop_token)) {}

  void open(const RtspCamera& camera);
  // The methods below require open().
  RtspSession::Input read_input();
  // The last input has completed a picture.
  void record_picture() {
    has_picture_ = true;
    picture_time_ = read_steady_clock();
  }
  RtspSession& get_rtsp_session() { return session_.value(); }
  // When the camera had accepted PLAY.
  [[nodiscard]] MonotonicTime get_play_time() const { return play_time_; }
  // With what this session has taught it.
  [[nodiscard]] const KeepAlivePolicy& get_keep_alive_policy() const { return keep_alive_; }

 private:
  bool should_interrupt(Duration silence);
  void throw_if_silent() const;

  Duration stall_timeout_;
  KeepAlivePolicy keep_alive_;
  std::stop_token stop_token_;
  MonotonicTime play_time_;
  bool has_picture_ = false;
  MonotonicTime picture_time_ = read_steady_clock();
  MonotonicTime interrupt_check_time_;
  std::optional<Duration> expired_timeout_;
  std::optional<RtspSession> session_;
};

}  // namespace ridgeline
