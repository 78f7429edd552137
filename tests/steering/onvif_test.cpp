#include <fmt/chrono.h>
#include <gmock/gmock.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>
#include <mutex>
#include <thread>

#include "steering/onvif/onvif_device.h"
#include "steering/onvif/soap_client.h"
#include "support/known_bug.h"

namespace ridgeline {
namespace {

namespace http = boost::beast::http;
using Tcp = boost::asio::ip::tcp;
using enum PtzAction;
using testing::HasSubstr;
using testing::Not;

std::string make_fault(const std::string& code) {
  return fmt::format("<Fault><Value>{0}</Value><Text>{0}</Text></Fault>", code);
}

std::string format_time(const char* pattern, Duration offset) {
  const std::time_t time = std::chrono::system_clock::to_time_t(std::chrono::system_clock::now() + offset);
  return fmt::format(fmt::runtime(pattern), fmt::gmtime(time));
}

std::string format_clock(const std::string& element, Duration offset) {
  const std::string fields = format_time(
      "<Year>{0:%Y}</Year><Month>{0:%m}</Month><Day>{0:%d}</Day>"
      "<Hour>{0:%H}</Hour><Minute>{0:%M}</Minute><Second>{0:%S}</Second>",
      offset);
  return fmt::format("<{0}>{1}</{0}>", element, fields);
}

// A camera that needs a WS-Security token with about its own time.
class OnvifDeviceTest : public testing::Test {
 protected:
  ~OnvifDeviceTest() override {
    io_context_.stop();
    thread_.join();
  }

  static PtzResult wait_for_result(const PendingPtzResult& take_result) {
    for (;; std::this_thread::sleep_for(1ms)) {
      if (std::optional<PtzResult> result = take_result({})) return *result;
    }
  }
  PtzResult run_operation(const PtzOperation& operation) {
    return wait_for_result(device->start_operation({}, operation));
  }

  // The camera receives all four before it answers. Returns their errors.
  std::vector<std::string> run_command_beside_three_samples() {
    batched_request_count = 4;
    std::vector<PendingPtzResult> requests;
    for (const PtzAction action : {kReadPosition, kReadPosition, kReadPosition, kAim})
      requests.push_back(device->start_operation({}, {action}));
    std::vector<std::string> errors;
    errors.reserve(requests.size());
    for (const PendingPtzResult& request : requests) errors.push_back(wait_for_result(request).error);
    return errors;
  }

  // `operation` may end with a space and a profile's token.
  void set_response(const std::string& operation, const std::string& content, Duration delay = {}) {
    const std::scoped_lock lock(mutex_);
    responses_[operation] = content;
    delays_[operation] = delay;
  }
  // The last request that had a valid token, or empty.
  std::string get_request(const std::string& operation) {
    const std::scoped_lock lock(mutex_);
    return requests_[operation];
  }
  void restart_device(const ChannelSelector& selector = {}) {
    device.reset();
    device = make_onvif_device(origin_ + "/device", "lookout", "secret", "", selector);
  }
  // Returns the token of the profile that an aim turns, or the error.
  std::string find_steered_profile(const ChannelSelector& selector) {
    restart_device(selector);
    if (std::string error = run_operation({kAim}).error; !error.empty()) return error;
    pugi::xml_document document;
    document.load_string(get_request("AbsoluteMove").c_str());
    return find_element(document, "ProfileToken").child_value();
  }

  void announce_second_port(const std::string& device_origin) {
    set_response("GetCapabilities",
                 fmt::format("<Device><XAddr>{0}/device</XAddr></Device><Media><XAddr>{1}/media</XAddr></Media>"
                             "<PTZ><XAddr>{1}/ptz</XAddr></PTZ>",
                             device_origin.empty() ? origin_ : device_origin,
                             fmt::format("http://127.0.0.1:{}", second_acceptor_.local_endpoint().port())));
  }

  std::atomic<Duration> clock_offset = Duration::zero();
  std::atomic<int> rejected_token_count = 0;
  // Its refusals have a Digest challenge, whose answer it never accepts.
  std::atomic<bool> offers_digest = false;
  std::atomic<int> rejected_digest_count = 0;
  // Only the second port serves the media and PTZ services.
  std::atomic<bool> needs_second_port = false;
  // The next GetStatus gets no response, and its connection stays open until the next accepted Stop.
  std::atomic<bool> withholds_status = false;
  std::atomic<bool> has_withheld_status = false;
  // A GetStatus closes the connection of the withheld one, and is answered once this is false.
  std::atomic<bool> delays_status = false;
  std::atomic<bool> has_begun_listing = false;
  // It needs Digest instead of a token, and accepts only its last challenge's nonce, once. A withheld GetStatus is one
  // with that nonce, and is answered after the next Stop with that nonce.
  std::atomic<bool> needs_fresh_nonce = false;
  std::atomic<bool> refuses_withheld_status = false;
  std::atomic<bool> rejects_password = false;
  // Instead, the withheld GetStatus is refused just before that Stop is checked, which invalidates the Stop's nonce.
  std::atomic<bool> refuses_status_before_stop = false;
  // This many requests are answered only once all of them have arrived.
  std::atomic<int> batched_request_count = 0;

 private:
  void accept_connection(Tcp::acceptor& acceptor) {
    acceptor.async_accept([this, &acceptor](boost::system::error_code error, Tcp::socket socket) {
      boost::beast::flat_buffer buffer;
      http::request<http::string_body> request;
      if (!error) http::read(socket, buffer, request, error);
      if (needs_fresh_nonce && batched_request_count > 0) {
        digest_batch_.emplace_back(std::move(socket), request);
        if (--batched_request_count == 0) {
          for (auto& [output, input] : std::exchange(digest_batch_, {})) serve_digest_request(input, std::move(output));
        }
      } else if (needs_fresh_nonce) {
        serve_digest_request(request, std::move(socket));
      } else if (batched_request_count > 0) {
        batch_.emplace_back(std::move(socket), make_response(request, /*is_second_port=*/false));
        if (--batched_request_count == 0) {
          for (auto& [output, response] : std::exchange(batch_, {})) http::write(output, response, error);
        }
      } else if (request.body().find("<GetStatus") != std::string::npos && withholds_status.exchange(false)) {
        withheld_socket_ = std::move(socket);
        has_withheld_status = true;
      } else if (!error) {
        http::write(socket, make_response(request, &acceptor == &second_acceptor_), error);
      }
      accept_connection(acceptor);
    });
  }

  void serve_digest_request(const http::request<http::string_body>& request, Tcp::socket socket) {
    const auto write_response = [&](Tcp::socket& output, const std::string& operation, bool is_accepted) {
      http::response<http::string_body> response(is_accepted ? http::status::ok : http::status::unauthorized, 10);
      if (is_accepted) {
        response.body() =
            fmt::format("<Envelope><Body><Response>{}</Response></Body></Envelope>", responses_[operation]);
      } else {
        response.set(http::field::www_authenticate, fmt::format(R"(Digest realm="camera", nonce="{}")", ++nonce_));
      }
      boost::system::error_code error;
      http::write(output, response, error);
    };
    pugi::xml_document document;
    document.load_string(request.body().c_str());
    const std::string operation = find_element(document, "Body").first_child().name();
    const std::string authorization(request[http::field::authorization]);
    const auto has_current_nonce = [&] {
      return authorization.find(fmt::format(R"(nonce="{}")", nonce_)) != std::string::npos;
    };
    if (refuses_status_before_stop && operation == "Stop" && withheld_socket_ && has_current_nonce()) {
      write_response(*withheld_socket_, "GetStatus", false);
      withheld_socket_.reset();
    }
    const bool has_nonce = has_current_nonce();
    if (has_nonce) ++nonce_;
    rejected_digest_count += rejects_password && !authorization.empty() ? 1 : 0;
    rejected_token_count += find_element(document, "Created") ? 1 : 0;
    if (has_nonce && operation == "GetStatus" && withholds_status.exchange(false)) {
      withheld_socket_ = std::move(socket);
      has_withheld_status = true;
      return;
    }
    write_response(socket, operation, has_nonce && !rejects_password);
    if (has_nonce && operation == "Stop" && withheld_socket_) {
      write_response(*withheld_socket_, "GetStatus", !refuses_withheld_status);
      withheld_socket_.reset();
    }
  }

  http::response<http::string_body> make_response(const http::request<http::string_body>& request,
                                                  bool is_second_port) {
    if (request.target() != "/device" && is_second_port != needs_second_port) return {http::status::not_found, 10};
    const std::string content = handle_request(request.body());
    http::response<http::string_body> response(http::status::ok, 10,
                                               "<Envelope><Body>" + content + "</Body></Envelope>");
    if (offers_digest && content.starts_with("<Fault>")) {
      rejected_digest_count += request[http::field::authorization].empty() ? 0 : 1;
      response.result(http::status::unauthorized);
      response.set(http::field::www_authenticate, R"(Digest realm="camera", nonce="1", qop="auth")");
    }
    return response;
  }

  std::string handle_request(const std::string& body) {
    pugi::xml_document document;
    document.load_string(body.c_str());
    const std::string operation = find_element(document, "Body").first_child().name();
    const std::string created = find_element(document, "Created").child_value();
    const std::scoped_lock lock(mutex_);
    if (operation != "GetSystemDateAndTime" && (created < format_time("{:%FT%TZ}", clock_offset.load() - 5min) ||
                                                created > format_time("{:%FT%TZ}", clock_offset.load() + 5min))) {
      rejected_token_count += created.empty() ? 0 : 1;
      return make_fault("ter:NotAuthorized");
    }
    if (operation == "Stop" || delays_status) withheld_socket_.reset();
    while (delays_status) std::this_thread::sleep_for(1ms);
    requests_[operation] = body;
    if (operation == "GetPresets") has_begun_listing = true;
    std::this_thread::sleep_for(delays_[operation]);
    const auto response = responses_.find(operation + " " + find_element(document, "ProfileToken").child_value());
    return "<Response>" + (response != responses_.end() ? response->second : responses_[operation]) + "</Response>";
  }

  boost::asio::io_context io_context_;
  Tcp::acceptor acceptor_{io_context_, {boost::asio::ip::address_v4::loopback(), 0}};
  Tcp::acceptor second_acceptor_{io_context_, {boost::asio::ip::address_v4::loopback(), 0}};
  std::optional<Tcp::socket> withheld_socket_;
  std::vector<std::pair<Tcp::socket, http::response<http::string_body>>> batch_;
  std::vector<std::pair<Tcp::socket, http::request<http::string_body>>> digest_batch_;
  int nonce_ = 0;
  std::string origin_ = fmt::format("http://127.0.0.1:{}", acceptor_.local_endpoint().port());
  std::mutex mutex_;
  std::map<std::string, std::string> responses_{
      {"GetCapabilities",
       fmt::format("<Media><XAddr>{0}/media</XAddr></Media><PTZ><XAddr>{0}/ptz</XAddr></PTZ>", origin_)},
      {"GetProfiles", "<Profiles token='main'><PTZConfiguration/></Profiles>"},
      {"GetPresets", "<Preset token='1'><Name>Lake</Name></Preset>"},
      {"GetStatus", "<Position><PanTilt x='0.5' y='0'/><Zoom x='0'/></Position>"}};
  std::map<std::string, Duration> delays_;
  std::map<std::string, std::string> requests_;
  std::thread thread_{[this] {
    accept_connection(acceptor_);
    accept_connection(second_acceptor_);
    io_context_.run();
  }};

 protected:
  std::unique_ptr<PtzDevice> device = make_onvif_device(origin_ + "/device", "lookout", "secret", "");
};

TEST_F(OnvifDeviceTest, ACommandThatExpiresDuringALookupIsNotSent) {
  set_response("GetProfiles", "<Profiles token='main'><PTZConfiguration/></Profiles>", 300ms);
  EXPECT_TRUE(run_operation({.action = kAim, .expiry_time = MonotonicTime{200ms}}).is_expired);
  EXPECT_EQ(get_request("AbsoluteMove"), "");
}

TEST_F(OnvifDeviceTest, ListsAndSendsPresetTokens) {
  EXPECT_THAT(run_operation({kListPresets}).preset_tokens, testing::ElementsAre(testing::Pair("Lake", "1")));
  for (const auto& [action, name] :
       {std::pair(kGoToPreset, "GotoPreset"), {kRemovePreset, "RemovePreset"}, {kSavePreset, "SetPreset"}}) {
    run_operation({.action = action, .preset = "Lake", .preset_token = "1"});
    EXPECT_THAT(get_request(name), HasSubstr("<PresetToken>1</PresetToken>"));
  }
  run_operation({.action = kSavePreset, .preset = "Town"});
  EXPECT_THAT(get_request("SetPreset"), Not(HasSubstr("PresetToken")));
}

TEST_F(OnvifDeviceTest, SendsAStopWhileAnotherRequestIsUnanswered) {
  ASSERT_EQ(run_operation({kReadPosition}).error, "");
  withholds_status = true;
  const PendingPtzResult status = device->start_operation({}, {kReadPosition});
  while (!has_withheld_status) std::this_thread::sleep_for(1ms);
  EXPECT_EQ(run_operation({kStop}).error, "");
  EXPECT_NE(wait_for_result(status).error, "");
}

TEST_F(OnvifDeviceTest, SendsAStopThatNeedsANewLoginWhileAnotherRequestIsUnanswered) {
  ASSERT_EQ(run_operation({kReadPosition}).error, "");
  withholds_status = true;
  const PendingPtzResult status = device->start_operation({}, {kReadPosition});
  while (!has_withheld_status) std::this_thread::sleep_for(1ms);
  set_response("GetSystemDateAndTime", format_clock("UTCDateTime", 1000h + 7min));
  clock_offset = 1000h + 7min;
  ASSERT_EQ(run_operation({kStop}).error, "");
  const std::string status_error = wait_for_result(status).error;
  ASSERT_NE(status_error, "");
  EXPECT_THAT(status_error, Not(testing::EndsWith("timeout")));
}

TEST_F(OnvifDeviceTest, SendsAStopWhileANewLoginIsUnanswered) {
  needs_fresh_nonce = true;
  ASSERT_EQ(run_operation({kReadPosition}).error, "");
  for (const bool is_refused : {false, true}) {
    has_withheld_status = false;
    refuses_withheld_status = is_refused;
    withholds_status = true;
    const PendingPtzResult status = device->start_operation({}, {kReadPosition});
    while (!has_withheld_status) std::this_thread::sleep_for(1ms);
    EXPECT_EQ(run_operation({kStop}).error, "");
    EXPECT_EQ(wait_for_result(status).error, "");
  }
}

TEST_F(OnvifDeviceTest, RetriesAStopWhoseNonceThePreemptedRequestHasInvalidated) {
  needs_fresh_nonce = true;
  ASSERT_EQ(run_operation({kReadPosition}).error, "");
  refuses_status_before_stop = withholds_status = true;
  const PendingPtzResult status = device->start_operation({}, {kReadPosition});
  while (!has_withheld_status) std::this_thread::sleep_for(1ms);
  EXPECT_EQ(run_operation({kStop}).error, "");
  EXPECT_EQ(wait_for_result(status).error, "");
  EXPECT_EQ(run_operation({kAim}).error, "");
}

TEST_F(OnvifDeviceTest, AStopThatOvertakesARejectedLoginDoesNotLockTheAccount) {
  needs_fresh_nonce = true;
  ASSERT_EQ(run_operation({kReadPosition}).error, "");
  refuses_withheld_status = withholds_status = true;
  const PendingPtzResult status = device->start_operation({}, {kReadPosition});
  while (!has_withheld_status) std::this_thread::sleep_for(1ms);
  rejects_password = true;
  for (int index = 0; index < 3; ++index) EXPECT_THAT(run_operation({kStop}).error, HasSubstr("rejects"));
  EXPECT_NE(wait_for_result(status).error, "");
  // The two logins of the GetStatus would have been rejected too.
  EXPECT_LT(rejected_digest_count + rejected_token_count + 2, 5);
}

TEST_F(OnvifDeviceTest, KeepsTheProfileIfOnlyOneOfTwoOverlappingRequestsFails) {
  ASSERT_EQ(run_operation({kReadPosition}).error, "");
  withholds_status = true;
  const PendingPtzResult first_status = device->start_operation({}, {kReadPosition});
  while (!has_withheld_status) std::this_thread::sleep_for(1ms);
  delays_status = true;
  const PendingPtzResult second_status = device->start_operation({}, {kReadPosition});
  EXPECT_NE(wait_for_result(first_status).error, "");
  delays_status = false;
  ASSERT_EQ(wait_for_result(second_status).error, "");
  set_response("GetCapabilities", make_fault("ter:Action"));
  EXPECT_EQ(run_operation({kAim}).error, "");
}

TEST_F(OnvifDeviceTest, OverlappingRequestsShareOneNewLogin) {
  ASSERT_EQ(run_operation({kReadPosition}).error, "");
  set_response("GetSystemDateAndTime", format_clock("UTCDateTime", 1000h + 7min));
  clock_offset = 1000h + 7min;
  std::vector<PendingPtzResult> requests(3);
  for (PendingPtzResult& request : requests) request = device->start_operation({}, {kReadPosition});
  for (const PendingPtzResult& request : requests) EXPECT_EQ(wait_for_result(request).error, "");
  EXPECT_LE(rejected_token_count, 3);
}

TEST_F(OnvifDeviceTest, OverlappingRequestsWhoseLoginStopsWorkingDoNotLockTheAccount) {
  ASSERT_EQ(run_operation({kReadPosition}).error, "");
  // The camera is busy with this one until the others have been sent.
  set_response("GetPresets", "", 300ms);
  const PendingPtzResult listing = device->start_operation({}, {kListPresets});
  while (!has_begun_listing) std::this_thread::sleep_for(1ms);
  clock_offset = 1h;
  std::vector<PendingPtzResult> requests(3);
  for (PendingPtzResult& request : requests) request = device->start_operation({}, {kReadPosition});
  for (const PendingPtzResult& request : requests) EXPECT_THAT(wait_for_result(request).error, HasSubstr("rejects"));
  EXPECT_LT(rejected_token_count, 5);
}

TEST_F(OnvifDeviceTest, SendsNoFifthTokenIfACommandOverlapsThreeRejectedRequests) {
  ASSERT_EQ(run_operation({kReadPosition}).error, "");
  clock_offset = 1h;
  ASSERT_THAT(run_command_beside_three_samples(), testing::Each(HasSubstr("rejects")));
  EXPECT_THAT(run_operation({kAim}).error, HasSubstr("rejects"));
  EXPECT_LT(rejected_token_count, 5);
}

TEST_F(OnvifDeviceTest, StopsSteeringAfterFourTokensWereRefusedForAMoment) {
  ASSERT_EQ(run_operation({kReadPosition}).error, "");
  clock_offset = 1h;
  ASSERT_THAT(run_command_beside_three_samples(), testing::Each(HasSubstr("rejects")));
  clock_offset = Duration::zero();
  const std::string error = run_operation({kAim}).error;
  ASSERT_THAT(error, testing::AnyOf("", HasSubstr("rejects")));
  EXPECT_KNOWN_BUG(361, error.empty());
}

TEST_F(OnvifDeviceTest, LogsInAgainIfAClockStepHasFailedFourRequests) {
  ASSERT_EQ(run_operation({kReadPosition}).error, "");
  clock_offset = 1000h + 7min;
  set_response("GetSystemDateAndTime", format_clock("UTCDateTime", clock_offset));
  EXPECT_THAT(run_command_beside_three_samples(), testing::Each(""));
}

TEST_F(OnvifDeviceTest, FailsFiveDigestLoginsIfACommandOverlapsThreeRejectedRequests) {
  needs_fresh_nonce = true;
  ASSERT_EQ(run_operation({kReadPosition}).error, "");
  rejects_password = true;
  ASSERT_THAT(run_command_beside_three_samples(), testing::Each(HasSubstr("rejects")));
  EXPECT_KNOWN_BUG(292, rejected_digest_count < 5);
}

TEST_F(OnvifDeviceTest, LogsInWithATokenIfTheCameraRefusesTheDigestThatItOffers) {
  offers_digest = true;
  EXPECT_EQ(run_operation({kAim}).error, "");
  clock_offset = 1000h + 7min;
  set_response("GetSystemDateAndTime", format_clock("UTCDateTime", clock_offset));
  EXPECT_EQ(run_operation({kAim}).error, "");
  EXPECT_EQ(rejected_digest_count, 1);
}

TEST_F(OnvifDeviceTest, FindsTheServicesOnWhicheverPortServesThem) {
  announce_second_port("");
  for (const bool is_second_port : {false, true}) {
    needs_second_port = is_second_port;
    restart_device();
    EXPECT_EQ(run_operation({kAim}).error, "");
  }
}

TEST_F(OnvifDeviceTest, TriesNoOtherPortOfAHostThatForwardsPorts) {
  announce_second_port("http://127.0.0.1");
  needs_second_port = true;
  EXPECT_THAT(run_operation({kAim}).error, HasSubstr("HTTP 404"));
}

TEST_F(OnvifDeviceTest, ReadsMoveStatus) {
  for (const std::string status : {"IDLE", "MOVING", "UNKNOWN"}) {
    set_response("GetStatus", "<Position><PanTilt x='0' y='0'/></Position><MoveStatus><PanTilt>" + status +
                                  "</PanTilt><Zoom>IDLE</Zoom></MoveStatus>");
    EXPECT_EQ(run_operation({kReadPosition}).is_moving, status == "MOVING");
  }
}

TEST_F(OnvifDeviceTest, StopsWithZeroVelocityIfTheCameraHasNoStop) {
  set_response("Stop", make_fault("ter:ActionNotSupported"));
  EXPECT_EQ(run_operation({kStop}).error, "");
  EXPECT_THAT(get_request("ContinuousMove"), HasSubstr(R"(x="0.000000" y="0.000000")"));
}

TEST_F(OnvifDeviceTest, ADeniedOperationBlocksNoOther) {
  for (const char* operation : {"SetPreset", "SetSynchronizationPoint"}) {
    set_response(operation, make_fault("ter:NotAuthorized"));
  }
  EXPECT_THAT(run_operation({.action = kSavePreset, .preset = "Ridge"}).error, HasSubstr("denies SetPreset"));
  EXPECT_THAT(run_operation({kRequestKeyframe}).error, HasSubstr("denies SetSynchronizationPoint"));
  EXPECT_EQ(run_operation({kAim}).error, "");
}

TEST_F(OnvifDeviceTest, ALoginThatStopsWorkingDoesNotLockTheAccount) {
  EXPECT_EQ(run_operation({kReadPosition}).error, "");
  clock_offset = 1h;
  for (int index = 0; index < 5; ++index) EXPECT_THAT(run_operation({kAim}).error, HasSubstr("rejects video_user"));
  EXPECT_LT(rejected_token_count, 5);
}

TEST_F(OnvifDeviceTest, LogsInIfTheCameraGivesOnlyLocalTime) {
  const Duration wrong_offset = -1000h;
  const std::vector<std::pair<Duration, std::string>> clocks{
      {wrong_offset, format_clock("LocalDateTime", wrong_offset)},
      {wrong_offset, "<TZ>CST-8</TZ>" + format_clock("LocalDateTime", wrong_offset + 8h)},
      {0s, format_clock("UTCDateTime", -7h)},
      {-7h, format_clock("UTCDateTime", -7h)}};
  for (const auto& [offset, clock] : clocks) {
    clock_offset = offset;
    set_response("GetSystemDateAndTime", clock);
    restart_device();
    EXPECT_EQ(run_operation({kAim}).error, "") << clock;
  }
}

TEST_F(OnvifDeviceTest, NamesNoZoomSpaceForACameraWithoutZoom) {
  run_operation({.action = kAim, .has_zoom = false});
  EXPECT_THAT(get_request("AbsoluteMove"), testing::AllOf(HasSubstr("PanTilt"), Not(HasSubstr("Zoom"))));
}

TEST_F(OnvifDeviceTest, ShortensALongPresetNameToWholeCharacters) {
  const std::string prefix(63, 'a');
  set_response("GetPresets", "<Preset token='1'><Name>" + prefix + "\xC3\xA9</Name></Preset>");
  EXPECT_THAT(run_operation({kListPresets}).presets, testing::ElementsAre(prefix));
}

TEST_F(OnvifDeviceTest, GivesEveryPresetAUniqueNameThatTheApiAccepts) {
  const std::string long_name(70, 'a');
  const std::vector<std::string> names{"Lake",          "Lake",          "Lake (2)",  "", "two\nlines",
                                       long_name + "1", long_name + "2", "\xE9t\xE9", "4"};
  std::string presets = "<Preset><Name>Without a token</Name></Preset>";
  for (std::size_t index = 0; index < names.size(); ++index)
    presets += fmt::format("<Preset token='{}'><Name>{}</Name></Preset>", index + 1, names[index]);
  set_response("GetPresets", presets);
  const PtzResult result = run_operation({kListPresets});
  ASSERT_THAT(result.presets,
              testing::ElementsAre("Lake", "Lake (2 2)", "Lake (2)", "4", "two lines", long_name.substr(0, 64),
                                   long_name.substr(0, 60) + " (7)", testing::_, "4 (9)"));
  for (std::size_t index = 0; index < names.size(); ++index)
    EXPECT_EQ(result.preset_tokens.at(result.presets[index]), std::to_string(index + 1));
  EXPECT_TRUE(std::ranges::all_of(result.presets[7], [](unsigned char byte) { return byte < 0x80; }));
}

TEST_F(OnvifDeviceTest, GivesNoPositionThatComesWithAnError) {
  const auto read_error = [&](const std::string& text) {
    set_response("GetStatus", "<Position><PanTilt x='0' y='0'/></Position><Error>" + text + "</Error>");
    return run_operation({kReadPosition}).error;
  };
  for (const char* text : {"", "NO error", "No Error.", "0", "none"}) EXPECT_EQ(read_error(text), "");
  for (const char* text : {"Pan encoder failure", "17", "\u6545\u969C"}) EXPECT_THAT(read_error(text), HasSubstr(text));
}

TEST_F(OnvifDeviceTest, GivesNoPositionIfTheDefaultSpaceIsInDegrees) {
  set_response("GetProfiles",
               "<Profiles token='main'><PTZConfiguration><DefaultAbsolutePantTiltPositionSpace>http://www.onvif.org/"
               "ver10/tptz/PanTiltSpaces/SphericalPositionSpaceDegrees</DefaultAbsolutePantTiltPositionSpace>"
               "</PTZConfiguration></Profiles>");
  EXPECT_THAT(run_operation({kReadPosition}).error, HasSubstr("no PanTilt position in the generic space"));
}

TEST_F(OnvifDeviceTest, SteersTheChannelOfTheVideoSource) {
  // The token, the video source, the PTZ node and the stream's URI.
  const std::vector<std::array<std::string, 4>> channels{
      {"first", "s1", "n1", "rtsp://10.0.0.9/live?channel=1&amp;subtype=0&amp;proto=Onvif"},
      {"second", "s2", "n2", "rtsp://10.0.0.9/live?channel=2&amp;subtype=0&amp;proto=Onvif"},
      {"second-low", "s2", "", "rtsp://10.0.0.9/live?channel=2&amp;subtype=1&amp;proto=Onvif"},
      {"third", "s3", "n2", "rtsp://10.0.0.9:555/main"},
      {"fourth", "s4", "n4", "rtsp://10.0.0.9/main"},
      {"overview", "s5", "", "rtsp://10.0.0.9/overview"}};
  std::string profiles = "<Profiles token='audio'/>";
  set_response("GetStreamUri", make_fault("ter:IncompleteConfiguration"));
  for (const auto& [token, source, node, uri] : channels) {
    profiles += fmt::format(
        "<Profiles token='{}'><VideoSourceConfiguration><SourceToken>{}</SourceToken></VideoSourceConfiguration>{}"
        "</Profiles>",
        token, source, node.empty() ? "" : "<PTZConfiguration><NodeToken>" + node + "</NodeToken></PTZConfiguration>");
    set_response("GetStreamUri " + token, "<MediaUri><Uri>" + uri + "</Uri></MediaUri>");
  }
  set_response("GetProfiles", profiles);
  EXPECT_EQ(find_steered_profile({"rtsp://camera.example:8554/Live/?subtype=0&channel=2"}), "second");
  EXPECT_EQ(find_steered_profile({"rtsp://10.0.0.9/live?channel=2&subtype=1"}), "second");
  EXPECT_EQ(find_steered_profile({"rtsp://10.0.0.9/live?channel=2"}), "second");
  EXPECT_EQ(find_steered_profile({"rtsp://10.0.0.9:555/main"}), "third");
  EXPECT_EQ(find_steered_profile({"rtsp://10.0.0.9:554/main"}), "fourth");
  EXPECT_THAT(find_steered_profile({"rtsp://10.0.0.9/overview"}), HasSubstr("whose channel has no PTZ"));
  for (const char* source : {"rtsp://10.0.0.9/live", "rtsp://10.0.0.9/alias", "rtsp://10.0.0.9:8554/main"})
    EXPECT_THAT(find_steered_profile({source}), HasSubstr("set onvif_profile to one of: first, second, third, fourth"));
  EXPECT_EQ(find_steered_profile({"rtsp://10.0.0.9/alias", "third"}), "third");
  EXPECT_THAT(find_steered_profile({"", "overview"}), HasSubstr("is none of the profiles with PTZ"));
}

TEST_F(OnvifDeviceTest, SteersADeviceThatHasOnlyTheMedia2Service) {
  std::string services;
  std::string profiles;
  for (const char* name : {"media", "ptz"}) {
    services += fmt::format(
        "<Service><Namespace>http://www.onvif.org/ver20/{0}/wsdl</Namespace><XAddr>http://10.0.0.9/{0}</XAddr></"
        "Service>",
        name);
  }
  for (const std::string token : {"first", "second"}) {
    profiles += fmt::format(
        "<Profiles token='{0}'><Configurations><PTZ><NodeToken>{0}</NodeToken></PTZ></Configurations></Profiles>",
        token);
    set_response("GetStreamUri " + token, "<Uri>rtsp://10.0.0.9/" + token + "</Uri>");
  }
  set_response("GetServices", services);
  set_response("GetProfiles", profiles);
  for (const std::string& capabilities : {make_fault("ter:ActionNotSupported"), std::string()}) {
    set_response("GetCapabilities", capabilities);
    EXPECT_EQ(find_steered_profile({"rtsp://10.0.0.9/second"}), "second");
    EXPECT_THAT(get_request("GetProfiles"), HasSubstr("ver20/media/wsdl\"><Type>All</Type>"));
  }
}

}  // namespace
}  // namespace ridgeline
