#include "gateway/http/request_parameters.h"

#include <fmt/format.h>

#include <charconv>

#include "gateway/http/utc_text.h"

namespace ridgeline {
namespace {

constexpr std::size_t kMaxTimeBytes = 64;
constexpr int kMaxJsonDepth = 16;

UtcTime convert_utc(const std::string& name, const std::string& text) {
  const std::optional<UtcTime> time = parse_utc(text);
  if (!time) throw make_bad_request(fmt::format("{} must be {}", name, kUtcSyntax));
  return *time;
}

FootageSpan check_range(FootageSpan range) {
  if (range.end <= range.begin) throw make_bad_request("end must be after begin");
  return range;
}

bool is_camera_id(const Json& id) { return id.is_number_unsigned() && id <= kMaxNodeIndex; }

// Copying a value recurses.
void check_depth(const nlohmann::json& value, int depth) {
  if (depth > kMaxJsonDepth)
    throw make_bad_request(fmt::format("the body is nested over {} levels deep", kMaxJsonDepth));
  if (!value.is_structured()) return;
  for (const nlohmann::json& element : value) check_depth(element, depth + 1);
}

}  // namespace

UtcTime get_utc_parameter(const ParsedRequest& request, const std::string& name) {
  return convert_utc(name, request.find_parameter(name).value_or(""));
}

FootageSpan get_range_parameters(const ParsedRequest& request) {
  return check_range({get_utc_parameter(request, "begin"), get_utc_parameter(request, "end")});
}

int get_integer_parameter(const ParsedRequest& request, const std::string& name, int default_value, int min, int max) {
  const std::optional<std::string> text = request.find_parameter(name);
  if (!text) return default_value;
  int value = 0;
  const auto [end, error] = std::from_chars(text->data(), text->data() + text->size(), value);
  if (error != std::errc{} || end != text->data() + text->size() || value < min || value > max) {
    throw make_bad_request(fmt::format("{} must be an integer in [{}, {}], got {}", name, min, max, *text));
  }
  return value;
}

double get_number_parameter(const ParsedRequest& request, const std::string& name, double min, double max,
                            std::optional<double> default_value) {
  if (default_value && !request.find_parameter(name)) return *default_value;
  const std::string text = request.find_parameter(name).value_or("");
  double value = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value);
  if (error != std::errc{} || end != text.data() + text.size() || !(value >= min && value <= max)) {
    throw make_bad_request(fmt::format(R"({} must be a number in [{}, {}], got "{}")", name, min, max, text));
  }
  return value;
}

bool get_boolean_parameter(const ParsedRequest& request, const std::string& name) {
  const std::string text = request.find_parameter(name).value_or("false");
  if (text != "true" && text != "false") {
    throw make_bad_request(fmt::format("{} must be true or false, got {}", name, text));
  }
  return text == "true";
}

CameraId choose_camera(const ParsedRequest& request, const std::vector<CameraId>& cameras) {
  const int default_id = cameras.empty() ? 0 : static_cast<int>(cameras.front());
  const CameraId camera = get_integer_parameter(request, "camera", default_id, 0, kMaxNodeIndex);
  if (std::ranges::count(cameras, camera) > 0) return camera;
  throw HttpError(http::status::not_found, "unknown_camera", "this incident or link has no such camera");
}

// A parser callback, and the insertion of keys into an ordered_json, would each take quadratic time.
Json parse_json_body(const ParsedRequest& request) {
  const auto body = nlohmann::json::parse(request.message.body(), nullptr, /*allow_exceptions=*/false);
  if (!body.is_object()) throw make_bad_request("the body must be a JSON object");
  check_depth(body, 0);
  return body;
}

std::string get_string_field(const Json& object, const char* name, std::size_t max_character_count) {
  std::string text = object.contains(name) && object[name].is_string() ? object[name].get<std::string>() : "";
  // The parser has validated the UTF-8.
  const auto character_count = std::ranges::count_if(text, [](unsigned char byte) { return (byte & 0xC0) != 0x80; });
  if (text.empty() || std::cmp_greater(character_count, max_character_count)) {
    throw make_bad_request(fmt::format("{} must be a string of 1 to {} characters", name, max_character_count));
  }
  return text;
}

FootageSpan get_range_fields(const Json& object) {
  return check_range({get_utc_field(object, "begin"), get_utc_field(object, "end")});
}

std::vector<CameraId> get_cameras_field(const Json& object, const char* name) {
  if (!object.contains(name) || !object[name].is_array() || !std::ranges::all_of(object[name], is_camera_id))
    throw make_bad_request(fmt::format("{} must be an array of camera ids", name));
  return object[name];
}

CameraId get_camera_field(const Json& object) {
  if (!object.contains("camera") || !is_camera_id(object["camera"]))
    throw make_bad_request("camera must be a camera's id");
  return object["camera"];
}

UtcTime get_utc_field(const Json& object, const char* name) {
  return convert_utc(name, get_string_field(object, name, kMaxTimeBytes));
}

std::optional<double> find_number_field(const Json& object, const char* name, double min, double max) {
  return object.contains(name) ? std::optional(get_number_field(object, name, min, max)) : std::nullopt;
}

double get_number_field(const Json& object, const char* name, double min, double max) {
  if (!object.contains(name) || !object[name].is_number() || object[name] < min || object[name] > max)
    throw make_bad_request(fmt::format("{} must be a number in [{}, {}]", name, min, max));
  return object[name];
}

bool get_boolean_field(const Json& object, const char* name) {
  if (!object.contains(name)) return false;
  if (!object[name].is_boolean()) throw make_bad_request(fmt::format("{} must be true or false", name));
  return object[name];
}

void check_fields(const Json& object, std::initializer_list<std::string_view> known_names) {
  for (const auto& [name, value] : object.items()) {
    if (std::ranges::count(known_names, name) == 0)
      throw make_bad_request(fmt::format(R"(the field "{}" is none of {})", name, fmt::join(known_names, ", ")));
  }
}

}  // namespace ridgeline
