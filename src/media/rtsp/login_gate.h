#pragma once

#include <memory>

#include "core/units.h"
#include "media/rtsp/rtsp_camera.h"

namespace ridgeline {

// Limits the failed logins of all sources in this process that use one account of one camera, because cameras lock an
// account after 5 failures. Each source has its own instance. Reads no clock.
class LoginGate {
 public:
  enum class Outcome : std::uint8_t {
    kAccepted,
    kRejected,
    // While this source had a session, so the cause may be a limit of sessions. It starts no backoff but lengthens the
    // next one, and the source must open no further second session.
    kSecondSessionRejected,
    kUnknown,
  };

  explicit LoginGate(const RtspCamera& camera);

  // False while the account is backing off, or another source is trying it. If true, end_attempt() must follow.
  [[nodiscard]] bool try_begin_attempt(MonotonicTime now);
  void end_attempt(MonotonicTime now, Outcome outcome);
  // The time until a rejected login may be tried again, or 0. May be called from any thread.
  [[nodiscard]] Duration get_remaining_backoff(MonotonicTime now) const;

 private:
  struct Account;

  std::shared_ptr<Account> account_;
  // A source whose last login was accepted does not wait for one that lacks the permission for its stream.
  Outcome last_outcome_ = Outcome::kUnknown;
  // This source has lengthened the account's backoff since its last accepted login.
  bool has_lengthened_backoff_ = false;
};

}  // namespace ridgeline
