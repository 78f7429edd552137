// A request's query parameters and body. Each function throws a 400 that names the parameter.
#pragma once

#include "gateway/http/http_connection.h"
#include "wire/viewer_messages.h"

namespace ridgeline {

UtcTime get_utc_parameter(const ParsedRequest& request, const std::string& name);
// From `begin` and `end`.
FootageSpan get_range_parameters(const ParsedRequest& request);
int get_integer_parameter(const ParsedRequest& request, const std::string& name, int default_value, int min, int max);
// Required unless it has a default.
double get_number_parameter(const ParsedRequest& request, const std::string& name, double min, double max,
                            std::optional<double> default_value = std::nullopt);
bool get_boolean_parameter(const ParsedRequest& request, const std::string& name);
// The one of `cameras` that `camera` names, or else the first. Throws a 404 if there is none.
CameraId choose_camera(const ParsedRequest& request, const std::vector<CameraId>& cameras);

// The body must be a JSON object.
Json parse_json_body(const ParsedRequest& request);
// Not empty, and at most `max_character_count` long.
std::string get_string_field(const Json& object, const char* name, std::size_t max_size_bytes);
// From `begin` and `end`.
FootageSpan get_range_fields(const Json& object);
std::vector<CameraId> get_cameras_field(const Json& object, const char* name = "cameras");
CameraId get_camera_field(const Json& object);
UtcTime get_utc_field(const Json& object, const char* name);
std::optional<double> find_number_field(const Json& object, const char* name, double min, double max);
double get_number_field(const Json& object, const char* name, double min, double max);
// False if it is absent.
bool get_boolean_field(const Json& object, const char* name);
// A mistyped field would otherwise be lost without notice.
void check_fields(const Json& object, std::initializer_list<std::string_view> known_names);

}  // namespace ridgeline
