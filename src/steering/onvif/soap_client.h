#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <pugixml.hpp>
#include <shared_mutex>

#include "media/media_error.h"
#include "media/rtsp/login_gate.h"
#include "media/rtsp/rtsp_authenticator.h"
#include "media/rtsp/rtsp_connection.h"

namespace ridgeline {

// The descendants of `node` with this local name, in document order. Cameras differ in their namespace prefixes.
std::vector<pugi::xml_node> find_elements(pugi::xml_node node, std::string_view name);
// The first of them, or an empty node.
pugi::xml_node find_element(pugi::xml_node node, std::string_view name);
std::string escape_xml(const std::string& text);

struct SoapService {
  std::string_view xml_namespace;
  // The path and query on the camera.
  std::string target;
  // Empty for that of the device service.
  std::string port;
};

struct SoapResult {
  std::shared_ptr<const pugi::xml_document> document;
  // The response element, in `document`.
  pugi::xml_node element;
};

// The camera has not received the operation.
class ExpiryError : public MediaError {
 public:
  ExpiryError() : MediaError("the operation has expired") {}
};

// The camera has answered that it does not carry out the operation.
class RefusalError : public MediaError {
 public:
  using MediaError::MediaError;
};

// Blocking SOAP 1.2 calls. It answers with HTTP authentication or a WS-Security token, whichever the camera accepts.
// Calls from several threads overlap, except for one that logs in. A stop logs in first, and waits for no slow
// response.
class SoapClient {
 public:
  // `camera.url` is the device service's.
  explicit SoapClient(const RtspCamera& camera);

  [[nodiscard]] const SoapService& get_device_service() const { return device_service_; }
  // `arguments` is XML. Throws MediaError.
  // Throws ExpiryError instead of sending the operation at or after `expiry_time`, which is on read_steady_clock().
  SoapResult call_operation(const SoapService& service, std::string_view operation, std::string_view arguments = "",
                            MonotonicTime expiry_time = kNever);
  // Like call_operation(), for an operation that stops the camera.
  void call_stop(const SoapService& service, std::string_view operation, std::string_view arguments,
                 MonotonicTime expiry_time);

 private:
  struct Request {
    SoapService service;
    std::string operation;
    std::string arguments;
    MonotonicTime expiry_time = kNever;
    bool is_stop = false;
    // Whether it awaits its response without the locks once a stop needs a new login.
    bool is_preemptible = false;
  };
  // Thrown with a preemptible request that has been sent.
  struct Preemption : std::exception {
    explicit Preemption(std::shared_ptr<RtspConnection> pending) : connection(std::move(pending)) {}

    std::shared_ptr<RtspConnection> connection;
  };
  struct Response {
    unsigned status = 0;
    std::vector<std::string> challenges;
    bool is_unauthorized = false;
    std::shared_ptr<pugi::xml_document> document = std::make_shared<pugi::xml_document>();
  };

  SoapResult run_request(const Request& request);
  // Empty if the camera has refused a preempted request, which must then be repeated.
  std::optional<Response> send_authorized(const Request& request);
  // Empty unless the camera has accepted the current login so far, and does so again.
  std::optional<Response> send_overlapping(const Request& request);
  // With `may_overlap`, it is empty if another call has logged in meanwhile.
  std::optional<Response> send_exclusively(const Request& request, bool may_overlap);
  // Requires the locks of send_exclusively().
  Response run_login_attempt(Request request);
  // `refusal` is the response to a request with the current login. With `may_lock_account`, a token is sent only if
  // the clocks have changed.
  Response send_with_new_login(const Request& request, const Response& refusal, bool may_lock_account = false);
  Response send_with_login(const Request& request);
  Response send_request(const Request& request);
  bool try_begin_preemption();
  static Response receive_response(RtspConnection& connection);
  // Whether the camera accepts the login, though it has refused `request`.
  bool is_operation_denied(const Request& request);
  void reset_login();
  // How far the camera's clock may be ahead, the likeliest first. It refuses a token with another time.
  std::vector<Duration> measure_clock_offsets();

  RtspCamera camera_;
  SoapService device_service_;
  // Held by the one call that may log in. The others wait for its outcome.
  std::mutex login_turn_mutex_;
  // Guards the rest. Requests share it, and a change of the login excludes them.
  std::shared_mutex login_mutex_;
  // Lets requests change authenticator_'s nonce count and the refusals under a shared login_mutex_.
  std::mutex request_mutex_;
  std::atomic<bool> is_login_accepted_ = false;
  std::atomic<int> pending_stop_count_ = 0;
  // The latest refusal of the current login, which must not be tried again.
  std::optional<Response> refusal_;
  // How many overlapping requests the camera has refused, or may yet refuse.
  int refusal_count_ = 0;
  // At most one preempted request is unanswered.
  std::atomic<bool> has_preempted_request_ = false;
  // A preempted request's refusal may invalidate the nonce of the next or current login, which then gets one retry.
  bool may_retry_login_ = false;
  LoginGate login_gate_;
  // At most one of these two is set.
  std::optional<RtspAuthenticator> authenticator_;
  std::optional<Duration> token_clock_offset_;
  // An operation without effect that the camera has refused without a login, and accepted with one.
  std::optional<Request> login_probe_;
  // The camera has accepted HTTP authentication, so a token would only be one more failed login.
  bool accepts_http_login_ = false;
  // The camera offers HTTP authentication, but accepts only tokens.
  bool prefers_token_ = false;
  bool prefers_second_offset_ = false;
  MonotonicTime login_retry_time_ = kDistantPast;
};

// The path and query of `url`; empty if it is malformed.
std::string get_url_target(const std::string& url);

}  // namespace ridgeline
