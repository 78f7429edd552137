#include "steering/onvif/soap_client.h"

#include <fmt/chrono.h>
#include <openssl/sha.h>
#include <sodium.h>

#include <boost/beast/http.hpp>
#include <boost/url/parse.hpp>
#include <boost/url/url.hpp>
#include <regex>
#include <sstream>

#include "media/media_error.h"
#include "runtime/process_clock.h"

namespace ridgeline {
namespace {

namespace http = boost::beast::http;

constexpr Duration kRequestTimeout = 3s;
constexpr std::size_t kMaxResponseBytes = std::size_t{1} << 20;
// A camera may delay its TCP acknowledgement by 200 ms.
constexpr Duration kMinDeliveryTimeout = 250ms;
// After two rejected logins, which LoginGate counts as one. It keeps to at most 4 in any 30 minutes.
constexpr Duration kDoubleRejectionBackoff = 16min;
// After overlapping requests and one new login were rejected, which may be those 4.
constexpr Duration kOverlappedRejectionBackoff = 31min;
// Leaves a new login and its retry of those 4.
constexpr int kMaxRefusalCountForRetry = 2;
// Cameras lock an account at the next failure.
constexpr int kMaxRefusalCount = 4;
// The camera states its time in whole seconds, and its response takes time.
constexpr Duration kClockOffsetTolerance = 2s;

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

std::optional<UtcTime> read_date_time(pugi::xml_node element) {
  const auto read_field = [&](const char* name) {
    return std::clamp(find_element(element, name).text().as_int(), 0, 9999);
  };
  const auto date = std::chrono::year(read_field("Year")) / read_field("Month") / read_field("Day");
  if (!date.ok()) return std::nullopt;
  return UtcTime(std::chrono::sys_days(date).time_since_epoch() + read_field("Hour") * 1h +
                 read_field("Minute") * 1min + read_field("Second") * 1s);
}

// UTC minus standard time, from a POSIX TZ value such as "CST-8"; 0 if it is malformed.
Duration parse_zone_offset(const std::string& text) {
  const std::string prefix = text.substr(0, 32);
  std::smatch match;
  if (!std::regex_search(prefix, match, std::regex(R"(^[A-Za-z]+([+-]?)(\d\d?)(?::(\d\d))?)"))) return 0s;
  const Duration offset = std::stoi(match[2]) * 1h + (match[3].matched ? std::stoi(match[3]) : 0) * 1min;
  return match[1] == "-" ? -offset : offset;
}

// Whether a clock that is ahead by `offset` may be right, and show local time.
bool is_zone_offset(Duration offset) {
  const Duration margin = 30s;
  const Duration magnitude = std::chrono::abs(offset) + margin;
  return magnitude > 15min && magnitude < 15h && magnitude % 15min < 2 * margin;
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

SoapResult SoapClient::call_operation(const SoapService& service, std::string_view operation,
                                      std::string_view arguments, MonotonicTime expiry_time) {
  return run_request({service, std::string(operation), std::string(arguments), expiry_time, /*is_stop=*/false,
                      /*is_preemptible=*/true});
}

void SoapClient::call_stop(const SoapService& service, std::string_view operation, std::string_view arguments,
                           MonotonicTime expiry_time) {
  const auto end_stop = [](std::atomic<int>* count) {
    --*count;
    count->notify_all();
  };
  ++pending_stop_count_;
  const std::unique_ptr<std::atomic<int>, decltype(end_stop)> guard(&pending_stop_count_);
  run_request({service, std::string(operation), std::string(arguments), expiry_time, /*is_stop=*/true});
}

SoapResult SoapClient::run_request(const Request& request) {
  const std::string& operation = request.operation;
  std::optional<Response> response;
  while (!response) response = send_authorized(request);
  if (response->is_unauthorized) {
    throw MediaError("the camera rejects video_user and video_password; give that user ONVIF and PTZ rights");
  }
  if (const pugi::xml_node fault = find_element(*response->document, "Fault")) {
    throw RefusalError(fmt::format("{} failed: {}", operation, find_element(fault, "Text").child_value()));
  }
  const pugi::xml_node element = find_element(*response->document, "Body").first_child();
  if (response->status != 200 || !element) {
    throw RefusalError(fmt::format("the response to {} is not SOAP (HTTP {})", operation, response->status));
  }
  return {response->document, element};
}

std::optional<SoapClient::Response> SoapClient::send_authorized(const Request& request) try {
  std::optional<Response> response = send_overlapping(request);
  if (!response) response = send_exclusively(request, /*may_overlap=*/true);
  if (!response) response = send_overlapping(request);
  return response ? response : send_exclusively(request, /*may_overlap=*/false);
} catch (const Preemption& preemption) {
  const auto end_preemption = [](std::atomic<bool>* has_request) { *has_request = false; };
  const std::unique_ptr<std::atomic<bool>, decltype(end_preemption)> guard(&has_preempted_request_);
  // The stop's challenge may have invalidated this request's nonce, so a refusal says nothing about the password.
  Response response = receive_response(*preemption.connection);
  return response.is_unauthorized ? std::nullopt : std::optional(std::move(response));
}

std::optional<SoapClient::Response> SoapClient::send_overlapping(const Request& request) {
  const std::shared_lock login_lock(login_mutex_);
  if (!is_login_accepted_) return std::nullopt;
  const auto add_refusals = [this](int count) {
    const std::scoped_lock lock(request_mutex_);
    refusal_count_ += count;
  };
  add_refusals(1);
  Response response;
  try {
    response = send_request(request);
  } catch (const std::runtime_error&) {
    add_refusals(-1);
    throw;
  }
  if (!response.is_unauthorized) {
    add_refusals(-1);
    return response;
  }
  const std::scoped_lock lock(request_mutex_);
  is_login_accepted_ = false;
  refusal_ = std::move(response);
  return std::nullopt;
}

std::optional<SoapClient::Response> SoapClient::send_exclusively(const Request& request, bool may_overlap) {
  while (true) {
    for (int count = 0; !request.is_stop && (count = pending_stop_count_) > 0;) pending_stop_count_.wait(count);
    const std::scoped_lock turn_lock(login_turn_mutex_);
    if (may_overlap && is_login_accepted_) return std::nullopt;
    // No further request starts, so the pending ones release login_mutex_.
    is_login_accepted_ = false;
    const std::scoped_lock login_lock(login_mutex_);
    if (request.is_stop || pending_stop_count_ == 0) return run_login_attempt(request);
  }
}

SoapClient::Response SoapClient::run_login_attempt(Request request) {
  using enum LoginGate::Outcome;
  // A stop tries up to two more logins, and the account must not lock if all are rejected.
  request.is_preemptible &= refusal_count_ <= 1 && !has_preempted_request_ && (authenticator_ || token_clock_offset_);
  Response response{.is_unauthorized = true};
  if (get_now() < login_retry_time_ || !login_gate_.try_begin_attempt(get_now())) return response;
  try {
    const std::optional<Response> refusal = std::exchange(refusal_, std::nullopt);
    const int refusal_count = std::exchange(refusal_count_, 0);
    may_retry_login_ = (may_retry_login_ || has_preempted_request_) && refusal_count <= kMaxRefusalCountForRetry;
    response =
        refusal ? send_with_new_login(request, *refusal, refusal_count >= kMaxRefusalCount) : send_with_login(request);
    if ((std::exchange(may_retry_login_, false) || refusal_count > 1) && response.is_unauthorized) {
      login_retry_time_ = get_now() + kOverlappedRejectionBackoff;
    } else if (response.is_unauthorized && is_operation_denied(request)) {
      throw RefusalError(
          fmt::format("the camera denies {} to video_user; give that user the right", request.operation));
    }
  } catch (const Preemption&) {
    // This login and the one before it.
    refusal_count_ = 2;
    // The stop asks for a challenge without credentials, which is no failed login.
    if (authenticator_) authenticator_.emplace(camera_.user, camera_.password);
    login_gate_.end_attempt(get_now(), kUnknown);
    throw;
  } catch (const std::exception&) {
    login_gate_.end_attempt(get_now(), kUnknown);
    throw;
  }
  // An operation that needs no login proves nothing about the password.
  const bool has_login = authenticator_ || token_clock_offset_;
  login_gate_.end_attempt(get_now(), response.is_unauthorized ? kRejected : has_login ? kAccepted : kUnknown);
  is_login_accepted_ = !response.is_unauthorized;
  return response;
}

// The first refusal may be for an expired nonce, or a camera clock that has stepped.
SoapClient::Response SoapClient::send_with_login(const Request& request) {
  const Response response = send_request(request);
  return response.is_unauthorized ? send_with_new_login(request, response) : response;
}

// Tries two logins, or one if the camera has just refused the previous login.
SoapClient::Response SoapClient::send_with_new_login(const Request& request, const Response& refusal,
                                                     bool may_lock_account) {
  const std::optional<Duration> refused_offset = may_lock_account ? token_clock_offset_ : std::nullopt;
  const bool had_login = authenticator_ || token_clock_offset_;
  const int max_attempt_count = had_login ? 1 : 2;
  int attempt_count = 0;
  Response response = refusal;
  const auto can_try = [&] { return response.is_unauthorized && attempt_count < max_attempt_count; };
  reset_login();
  if (!prefers_token_ && authenticator_.emplace(camera_.user, camera_.password).select_challenge(refusal.challenges)) {
    response = send_request(request);
    if (response.is_unauthorized && may_retry_login_ && authenticator_->select_challenge(response.challenges)) {
      response = send_request(request);
    }
    ++attempt_count;
    accepts_http_login_ |= !response.is_unauthorized;
  }
  if (can_try() && !(accepts_http_login_ && attempt_count > 0)) {
    authenticator_.reset();
    const std::vector<Duration> offsets = measure_clock_offsets();
    for (std::size_t index = 0; index < offsets.size() && can_try(); ++index, ++attempt_count) {
      const Duration offset = prefers_second_offset_ ? offsets.back() : offsets.front();
      if (refused_offset && std::chrono::abs(offset - *refused_offset) < kClockOffsetTolerance) break;
      token_clock_offset_ = offset;
      response = send_request(request);
      if (response.is_unauthorized && !had_login) prefers_second_offset_ = !prefers_second_offset_;
    }
    if (!had_login) prefers_token_ = !response.is_unauthorized;
  }
  if (response.is_unauthorized) {
    reset_login();
    if (attempt_count > 1) login_retry_time_ = get_now() + kDoubleRejectionBackoff;
  } else if (!had_login && request.operation.starts_with("Get")) {
    login_probe_.emplace(request).is_preemptible = false;
  }
  return response;
}

bool SoapClient::is_operation_denied(const Request& request) {
  // A probe that is accepted becomes login_probe_ again.
  const std::optional<Request> probe = std::exchange(login_probe_, std::nullopt);
  if (!probe || probe->operation == request.operation || send_with_login(*probe).is_unauthorized) return false;
  login_retry_time_ = kDistantPast;
  is_login_accepted_ = true;
  return true;
}

void SoapClient::reset_login() {
  authenticator_.reset();
  token_clock_offset_.reset();
}

std::vector<Duration> SoapClient::measure_clock_offsets() {
  const Response response = send_request({device_service_, "GetSystemDateAndTime"});
  const pugi::xml_document& document = *response.document;
  const std::optional<UtcTime> utc = read_date_time(find_element(document, "UTCDateTime"));
  const std::optional<UtcTime> local = read_date_time(find_element(document, "LocalDateTime"));
  if (!utc && !local) return {0s};
  const Duration offset = (utc ? *utc : *local) - get_utc();
  // Some cameras give only local time, or call it UTC.
  if (is_zone_offset(offset)) return {offset, 0s};
  const Duration zone_offset = parse_zone_offset(find_element(document, "TZ").child_value());
  if (zone_offset != 0s && (!utc || utc == local)) return {offset, offset + zone_offset};
  return {offset};
}

SoapClient::Response SoapClient::send_request(const Request& soap_request) {
  const auto& [service, operation, arguments, expiry_time, is_stop, is_preemptible] = soap_request;
  http::request<http::string_body> request(http::verb::post, service.target, 11);
  RtspUrl url = camera_.url;
  if (!service.port.empty()) {
    url.port = service.port;
    url.origin = boost::urls::url(url.origin).set_port(service.port).buffer();
  }
  request.set(http::field::host, url.origin.substr(url.origin.rfind('/') + 1));
  request.set(http::field::content_type,
              fmt::format(R"(application/soap+xml; charset=utf-8; action="{}/{}")", service.xml_namespace, operation));
  if (authenticator_) {
    const std::scoped_lock lock(request_mutex_);
    const std::string value = authenticator_->make_authorization("POST", service.target, encode_base64(draw_nonce()));
    if (!value.empty()) request.set(http::field::authorization, value);
  }
  const std::string header = token_clock_offset_ ? make_security_header(camera_, get_utc() + *token_clock_offset_) : "";
  request.body() = make_envelope(header, service, operation, arguments);
  request.keep_alive(false);
  request.prepare_payload();

  const MonotonicTime deadline = get_now() + kRequestTimeout;
  const auto connection = std::make_shared<RtspConnection>(
      url, camera_.certificate_sha256, [deadline](Duration /*silence*/) { return get_now() >= deadline; });
  if (expiry_time != kNever) {
    // Discovery, the login and the connection have all taken time.
    const Duration lifetime = expiry_time - get_now();
    if (lifetime <= 0s) throw ExpiryError();
    connection->set_delivery_timeout(std::max(lifetime, kMinDeliveryTimeout));
  }
  connection->write_text((std::ostringstream() << request).str());
  while (is_preemptible && !connection->wait_for_input()) {
    if (try_begin_preemption()) throw Preemption(connection);
  }
  return receive_response(*connection);
}

bool SoapClient::try_begin_preemption() {
  const std::scoped_lock lock(request_mutex_);
  if (pending_stop_count_ == 0 || is_login_accepted_ || refusal_count_ > kMaxRefusalCountForRetry ||
      has_preempted_request_.exchange(true)) {
    return false;
  }
  may_retry_login_ = true;
  return true;
}

SoapClient::Response SoapClient::receive_response(RtspConnection& connection) {
  const http::response<http::string_body> message = read_response(connection);
  constexpr unsigned kParseOptions = pugi::parse_default | pugi::parse_trim_pcdata;
  Response response{.status = message.result_int(), .is_unauthorized = message.result() == http::status::unauthorized};
  pugi::xml_document& document = *response.document;
  if (!document.load_buffer(message.body().data(), message.body().size(), kParseOptions)) document.reset();
  for (const auto& field : message) {
    if (field.name() == http::field::www_authenticate) response.challenges.emplace_back(field.value());
  }
  for (const pugi::xml_node code : find_elements(find_element(document, "Fault"), "Value")) {
    const std::string_view text = code.child_value();
    response.is_unauthorized |= text.ends_with("NotAuthorized") || text.ends_with("FailedAuthentication");
  }
  return response;
}

}  // namespace ridgeline
