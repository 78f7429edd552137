#pragma once

#include <pugixml.hpp>

#include "media/media_error.h"
#include "media/rtsp/login_gate.h"
#include "media/rtsp/rtsp_authenticator.h"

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

// Blocking SOAP 1.2 calls. It answers with HTTP authentication or a WS-Security token, whichever the camera asks for.
class SoapClient {
 public:
  // `camera.url` is the device service's.
  explicit SoapClient(const RtspCamera& camera);

  [[nodiscard]] const SoapService& get_device_service() const { return device_service_; }
  // `arguments` is XML. Returns the response element, which is valid until the next call. Throws MediaError.
  // Throws ExpiryError instead of sending the operation at or after `expiry_time`, which is on read_steady_clock().
  pugi::xml_node call_operation(const SoapService& service, std::string_view operation, std::string_view arguments = "",
                                MonotonicTime expiry_time = kNever);

 private:
  struct Request {
    SoapService service;
    std::string operation;
    std::string arguments;
    MonotonicTime expiry_time = kNever;
  };
  struct Response {
    unsigned status = 0;
    std::vector<std::string> challenges;
    bool is_unauthorized = false;
  };

  // These leave the body in `document_`.
  Response send_with_login(const Request& request);
  Response send_request(const Request& request);
  // Whether the camera accepts the login, though it has refused `request`.
  bool is_operation_denied(const Request& request);
  void reset_login();
  // How far the camera's clock may be ahead, the likeliest first. It refuses a token with another time.
  std::vector<Duration> measure_clock_offsets();

  RtspCamera camera_;
  SoapService device_service_;
  LoginGate login_gate_;
  // At most one of these two is set.
  std::optional<RtspAuthenticator> authenticator_;
  std::optional<Duration> token_clock_offset_;
  // An operation without effect that the camera has refused without a login, and accepted with one.
  std::optional<Request> login_probe_;
  bool prefers_second_offset_ = false;
  MonotonicTime login_retry_time_ = kDistantPast;
  pugi::xml_document document_;
};

// The path and query of `url`; empty if it is malformed.
std::string get_url_target(const std::string& url);

}  // namespace ridgeline
