#pragma once

#include <array>
#include <optional>
#include <string_view>

namespace ridgeline {

// Chooses the requests that keep a camera's sessions alive, and learns from one session for the next. It takes the
// methods in turn, because a camera can accept one without counting it as activity.
class KeepAlivePolicy {
 public:
  // `public_methods` is the Public header of the reply to OPTIONS.
  void start_session(std::string_view public_methods);
  // The camera has ended a session after a keep-alive, so later ones try every remaining means.
  void escalate() { is_escalated_ = true; }
  // The camera has answered `name` with an error, or by closing the connection.
  void record_refusal(std::string_view name);

  // The camera has stopped answering after a receiver report that it had not asked for.
  void record_report_refusal() { accepts_reports_ = false; }

  // Empty if the camera refuses every method.
  std::optional<std::string_view> select_method();
  // Whether to send RTCP receiver reports even to a camera that sends no RTCP.
  [[nodiscard]] bool needs_receiver_reports() const;
  // Whether they are sent although they are not known to be needed.
  [[nodiscard]] bool accepts_receiver_reports() const { return accepts_reports_; }
  // Whether PLAY may be repeated in a session that is playing.
  [[nodiscard]] bool accepts_play() const { return accepts_play_; }

 private:
  struct Method {
    std::string_view name;
    bool is_offered = false;
    bool is_refused = false;
  };

  [[nodiscard]] bool has_offered_method() const;

  std::array<Method, 3> methods_{{{"GET_PARAMETER"}, {"OPTIONS", true}, {"SET_PARAMETER"}}};
  std::size_t next_index_ = 0;
  bool is_escalated_ = false;
  bool accepts_reports_ = true;
  bool accepts_play_ = true;
};

}  // namespace ridgeline
