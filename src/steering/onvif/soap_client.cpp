#include "steering/onvif/soap_client.h"

#include <fmt/chrono.h>
#include <openssl/sha.h>
#include <sodium.h>

#include <boost/beast/http.hpp>
#include <boost/url/parse.hpp>
#include <sstream>

#include "media/media_error.h"
#include "media/rtsp/rtsp_connection.h"
#include "runtime/process_clock.h"

namespace ridgeline {
namespace {

namespace http = boost::beast::http;

constexpr Duration kRequestTimeout = 3s;
constexpr std::size_t kMaxResponseBytes = std::size_t{1} << 20;

MonotonicTime get_now() { return MonotonicTime(read_steady_clock()); }
UtcTime get_utc() { return UtcTime(read_wall_clock()); }

Bytes draw_nonce() {
  Bytes nonce(16);
  randombytes_buf(nonce.data(), nonce.size());
  return nonce;
}

std::string encode_base64(ByteView bytes) {
  std::vector<char> text(sodium_base64_encoded_len(bytes.size(), sodium_base64_VARIANT_ORIGINAL));
  return sodium_bin2base64(text.data(), text.size(), bytes.data(), bytes.size(), sodium_base64_VARIANT_ORIGINAL);
}

// WS-Security UsernameToken Profile 1.0.
std::string make_security_header(const RtspCamera& camera, UtcTime camera_utc) {
  const Bytes nonce = draw_nonce();
  const std::string created = fmt::format("{:%FT%TZ}", fmt::gmtime(camera_utc.time_since_epoch() / 1s));
  Bytes input = nonce;
  std::ranges::copy(created + camera.password, std::back_inserter(input));
  Bytes digest(SHA_DIGEST_LENGTH);
  SHA1(input.data(), input.size(), digest.data());
  return fmt::format(R"(<s:Header><Security s:mustUnderstand="1" xmlns="{0}wssecurity-secext-1.0.xsd"><UsernameToken>)"
                     R"(<Username>{1}</Username>)"
                     R"(<Password Type="{0}username-token-profile-1.0#PasswordDigest">{2}</Password>)"
                     R"(<Nonce EncodingType="{0}soap-message-security-1.0#Base64Binary">{3}</Nonce>)"
                     R"(<Created xmlns="{0}wssecurity-utility-1.0.xsd">{4}</Created>)"
                     "</UsernameToken></Security></s:Header>",
                     "http://docs.oasis-open.org/wss/2004/01/oasis-200401-wss-", escape_xml(camera.user),
                     encode_base64(digest), encode_base64(nonce), created);
}

std::string make_envelope(std::string_view header, const SoapService& service, std::string_view operation,
                          std::string_view arguments) {
  return fmt::format(
      R"(<s:Envelope xmlns:s="http://www.w3.org/2003/05/soap-envelope")"
      R"( xmlns:tt="http://www.onvif.org/ver10/schema">{0})"
      R"(<s:Body xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance")"
      R"( xmlns:xsd="http://www.w3.org/2001/XMLSchema"><{1} xmlns="{2}">{3}</{1}></s:Body></s:Envelope>)",
      header, operation, service.xml_namespace, arguments);
}

http::response<http::string_body> read_response(RtspConnection& connection) {
  http::response_parser<http::string_body> parser;
  parser.body_limit(kMaxResponseBytes);
  parser.eager(true);
  std::string input;
  while (!parser.is_done()) {
    try {
      input.push_back(static_cast<char>(connection.read_bytes(1)[0]));
    } catch (const MediaError&) {
      if (parser.is_header_done() && parser.need_eof()) break;
      throw;
    }
    // Beast 1.81 fails an assertion if it gets a partial line after the last chunk.
    if (parser.is_header_done() && parser.chunked() && !input.ends_with("\r\n") && input.size() < kMaxResponseBytes)
      continue;
    boost::system::error_code error;
    input.erase(0, parser.put(boost::asio::buffer(input), error));
    if (input.size() >= kMaxResponseBytes) error = http::error::buffer_overflow;
    if (error && error != http::error::need_more) throw MediaError("invalid HTTP response: " + error.message());
  }
  return parser.release();
}

}  // namespace

std::vector<pugi::xml_node> find_elements(pugi::xml_node node, std::string_view name) {
  pugi::xpath_node_set matches = node.select_nodes(fmt::format(".//*[local-name()='{}']", name).c_str());
  matches.sort();
  std::vector<pugi::xml_node> elements;
  for (const pugi::xpath_node& match : matches) elements.push_back(match.node());
  return elements;
}

pugi::xml_node find_element(pugi::xml_node node, std::string_view name) {
  const std::vector<pugi::xml_node> elements = find_elements(node, name);
  return elements.empty() ? pugi::xml_node() : elements.front();
}

std::string escape_xml(const std::string& text) {
  pugi::xml_document document;
  document.append_child(pugi::node_pcdata).set_value(text.c_str());
  std::ostringstream stream;
  document.print(stream, "", pugi::format_raw);
  return stream.str();
}

std::string get_url_target(const std::string& url) {
  const auto parsed = boost::urls::parse_uri(url);
  return parsed ? std::string(parsed->encoded_target()) : "";
}

SoapClient::SoapClient(const RtspCamera& camera)
    : camera_(camera),
      device_service_{"http://www.onvif.org/ver10/device/wsdl", get_url_target(camera.url.text)},
      login_gate_(camera) {}

pugi::xml_node SoapClient::call_operation(const SoapService& service, std::string_view operation,
                                          std::string_view arguments) {
  using enum LoginGate::Outcome;
  Response response{.is_unauthorized = true};
  if (login_gate_.try_begin_attempt(get_now())) {
    try {
      response = send_with_login(service, operation, arguments);
    } catch (const std::exception&) {
      login_gate_.end_attempt(get_now(), kUnknown);
      throw;
    }
    // An operation that needs no login proves nothing about the password.
    const bool has_login = authenticator_ || token_clock_offset_;
    login_gate_.end_attempt(get_now(), response.is_unauthorized ? kRejected : has_login ? kAccepted : kUnknown);
  }
  if (response.is_unauthorized) {
    throw MediaError("the camera rejects video_user and video_password; give that user ONVIF and PTZ rights");
  }
  if (const pugi::xml_node fault = find_element(document_, "Fault")) {
    throw MediaError(fmt::format("{} failed: {}", operation, find_element(fault, "Text").child_value()));
  }
  const pugi::xml_node result = find_element(document_, "Body").first_child();
  if (response.status != 200 || !result) {
    throw MediaError(fmt::format("the response to {} is not SOAP (HTTP {})", operation, response.status));
  }
  return result;
}

// The first refusal may be for an expired nonce, or a camera clock that has stepped.
SoapClient::Response SoapClient::send_with_login(const SoapService& service, std::string_view operation,
                                                 std::string_view arguments) {
  Response response = send_request(service, operation, arguments);
  if (!response.is_unauthorized) return response;
  reset_login();
  if (!authenticator_.emplace(camera_.user, camera_.password).select_challenge(response.challenges)) {
    authenticator_.reset();
    token_clock_offset_ = measure_clock_offset();
  }
  response = send_request(service, operation, arguments);
  if (response.is_unauthorized) reset_login();
  return response;
}

void SoapClient::reset_login() {
  authenticator_.reset();
  token_clock_offset_.reset();
}

Duration SoapClient::measure_clock_offset() {
  send_request(device_service_, "GetSystemDateAndTime", "");
  const pugi::xml_node utc = find_element(document_, "UTCDateTime");
  const auto read_field = [&](const char* name) {
    return std::clamp(find_element(utc, name).text().as_int(), 0, 9999);
  };
  const auto date = std::chrono::year(read_field("Year")) / read_field("Month") / read_field("Day");
  if (!date.ok()) return 0s;
  return std::chrono::sys_days(date) + read_field("Hour") * 1h + read_field("Minute") * 1min +
         read_field("Second") * 1s - get_utc();
}

SoapClient::Response SoapClient::send_request(const SoapService& service, std::string_view operation,
                                              std::string_view arguments) {
  http::request<http::string_body> request(http::verb::post, service.target, 11);
  request.set(http::field::host, camera_.url.origin.substr(camera_.url.origin.rfind('/') + 1));
  request.set(http::field::content_type,
              fmt::format(R"(application/soap+xml; charset=utf-8; action="{}/{}")", service.xml_namespace, operation));
  if (authenticator_) {
    request.set(http::field::authorization,
                authenticator_->make_authorization("POST", service.target, encode_base64(draw_nonce())));
  }
  const std::string header = token_clock_offset_ ? make_security_header(camera_, get_utc() + *token_clock_offset_) : "";
  request.body() = make_envelope(header, service, operation, arguments);
  request.keep_alive(false);
  request.prepare_payload();

  const MonotonicTime deadline = get_now() + kRequestTimeout;
  RtspConnection connection(camera_.url, camera_.certificate_sha256,
                            [deadline](Duration /*silence*/) { return get_now() >= deadline; });
  connection.write_text((std::ostringstream() << request).str());
  const http::response<http::string_body> message = read_response(connection);

  constexpr unsigned kParseOptions = pugi::parse_default | pugi::parse_trim_pcdata;
  if (!document_.load_buffer(message.body().data(), message.body().size(), kParseOptions)) document_.reset();
  Response response{.status = message.result_int(), .is_unauthorized = message.result() == http::status::unauthorized};
  for (const auto& field : message) {
    if (field.name() == http::field::www_authenticate) response.challenges.emplace_back(field.value());
  }
  for (const pugi::xml_node code : find_elements(find_element(document_, "Fault"), "Value")) {
    response.is_unauthorized |= std::string_view(code.child_value()).ends_with("NotAuthorized");
  }
  return response;
}

}  // namespace ridgeline
