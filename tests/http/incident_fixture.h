#pragma once

#include "gateway/http/credentials.h"
#include "gateway/http/utc_text.h"
#include "http/server_fixture.h"

namespace ridgeline {

inline const std::string kDetectorToken = "detector-token";

class IncidentFixture : public ServerFixture {
 protected:
  IncidentFixture() {
    config.directory.tokens.push_back({"yolo", AccessRole::kDetector, hash_api_token(kDetectorToken)});
  }

  static UtcTime get_utc() {
    return UtcTime{std::chrono::floor<Duration>(std::chrono::system_clock::now().time_since_epoch())};
  }
  // A box whose base is centered `x` from the left of kCamera's picture.
  static Json make_detection(double x = 0.5) {
    return {{"camera", kCamera},
            {"time", format_utc(get_utc())},
            {"score", 0.7},
            {"box", {{"left", x - 0.01}, {"top", 0.6}, {"right", x + 0.01}, {"bottom", 0.65}}}};
  }

  // `path` follows /api/v1/.
  Json call_api(http::verb method, const std::string& path, const Json& body = nullptr, std::size_t gateway_index = 0,
                const std::string& token = kOperatorToken) {
    return parse_body(
        send_request(method, "/api/v1/" + path, token, {}, body.is_null() ? "" : body.dump(), gateway_index));
  }
  Json get_json(const std::string& path, std::size_t gateway_index = 0) {
    return call_api(http::verb::get, path, nullptr, gateway_index);
  }
  Json post_json(const std::string& path, const Json& body, std::size_t gateway_index = 0) {
    return call_api(http::verb::post, path, body, gateway_index);
  }
  Json post_detection(const Json& detection, std::size_t gateway_index = 0) {
    return call_api(http::verb::post, "detections", detection, gateway_index, kDetectorToken);
  }
  // Returns the incident's path.
  std::string raise_alarm(double x = 0.5) {
    return "incidents/" + post_detection(make_detection(x)).at("incident").get<std::string>();
  }
  std::string read_metrics() { return send_get("/metrics").body(); }
};

}  // namespace ridgeline
