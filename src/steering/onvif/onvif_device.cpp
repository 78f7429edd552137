#include "steering/onvif/onvif_device.h"

#include <fmt/format.h>

#include <boost/algorithm/string/predicate.hpp>
#include <boost/url/parse.hpp>
#include <cmath>
#include <future>

#include "media/media_error.h"
#include "runtime/process_clock.h"
#include "steering/onvif/soap_client.h"
#include "steering/steering_messages.h"

namespace ridgeline {
namespace {

// How old a listing may be for a command that has no time for GetPresets, and for one that has just expired after it.
constexpr Duration kMaxListingAge = 60s;
constexpr Duration kMaxRepeatedListingAge = 10s;
// From the end of GetPresets to the command's sending, including the variation of the camera's response time.
constexpr Duration kListingMargin = 100ms;

// The form in which the API accepts a name.
std::string shorten_preset_name(std::string name) {
  std::size_t size_bytes = std::min(name.size(), kMaxPresetNameBytes);
  const auto is_utf8_continuation = [](char byte) { return (static_cast<unsigned char>(byte) & 0xC0) == 0x80; };
  while (size_bytes > 0 && (is_utf8_continuation(name[size_bytes]) || name[size_bytes - 1] == ' ')) --size_bytes;
  name.resize(size_bytes);
  return name;
}

std::string format_preset_argument(const std::string& token) {
  return fmt::format("<PresetToken>{}</PresetToken>", escape_xml(token));
}

// `kind` is "Position" or "Velocity". Every PTZ camera must support the generic spaces.
std::string make_space_uri(std::string_view axis, std::string_view kind) {
  return fmt::format("http://www.onvif.org/ver10/tptz/{}Spaces/{}GenericSpace", axis, kind);
}

double read_coordinate(pugi::xml_node position, std::string_view axis, const char* attribute) {
  const pugi::xml_node element = find_element(position, axis);
  const std::string_view space = element.attribute("space").value();
  const double value = element.attribute(attribute).as_double(NAN);
  if (!(std::abs(value) <= 1) || (!space.empty() && space != make_space_uri(axis, "Position"))) {
    throw MediaError(fmt::format("the camera reports no {} position in the generic space", axis));
  }
  return value;
}

class OnvifDevice final : public PtzDevice {
 public:
  explicit OnvifDevice(const RtspCamera& camera) : client_(camera) {}

  void start_operation(MonotonicTime now, const PtzOperation& operation) override {
    operation_ = operation;
    if (operation.expiry_time != kNever) {
      operation_.expiry_time = MonotonicTime(read_steady_clock()) + (operation.expiry_time - now);
    }
    result_ = std::async(std::launch::async, &OnvifDevice::run_operation, this, operation_);
  }

  std::optional<PtzResult> take_result(MonotonicTime /*now*/) override try {
    if (result_.wait_for(0s) != std::future_status::ready) return std::nullopt;
    return result_.get();
  } catch (const ExpiryError&) {
    expired_preset_ = operation_.preset;
    return PtzResult{.is_expired = true};
  } catch (const std::runtime_error& error) {
    // An operation that has timed out may have changed the presets.
    listing_time_ = kDistantPast;
    // The camera may have been replaced or reconfigured.
    if (operation_.action == PtzAction::kReadPosition) profile_argument_.clear();
    return PtzResult{.error = fmt::format("ONVIF: {}", error.what())};
  }

 private:
  struct Preset {
    std::string name;
    // A PresetToken element.
    std::string argument;
  };

  PtzResult run_operation(const PtzOperation& operation) {
    if (profile_argument_.empty()) find_profile();
    PtzResult result;
    switch (operation.action) {
      case PtzAction::kMove:
        start_continuous_move(operation.vector);
        break;
      case PtzAction::kStop:
        stop_motion();
        break;
      case PtzAction::kAim:
        send_command("AbsoluteMove", format_vector("Position", operation.vector));
        break;
      case PtzAction::kGoToPreset:
      case PtzAction::kRemovePreset: {
        const std::string argument = find_preset_argument(operation.preset);
        if (argument.empty()) return {.error = "the camera has no preset with this name"};
        send_command(operation.action == PtzAction::kGoToPreset ? "GotoPreset" : "RemovePreset", argument);
        if (operation.action == PtzAction::kRemovePreset) listing_time_ = kDistantPast;
        break;
      }
      case PtzAction::kSavePreset:
        save_preset(operation.preset);
        break;
      case PtzAction::kListPresets:
        for (const Preset& preset : list_presets()) result.presets.push_back(preset.name);
        break;
      case PtzAction::kRequestKeyframe:
        client_.call_operation(media_service_, "SetSynchronizationPoint", profile_argument_);
        break;
      case PtzAction::kReadPosition:
        return read_status();
    }
    return result;
  }

  // A service address's host is ignored. It is wrong behind NAT, and must not redirect the credentials.
  void find_profile() {
    const pugi::xml_node capabilities =
        client_.call_operation(client_.get_device_service(), "GetCapabilities", "<Category>All</Category>");
    for (const auto& [name, service] : {std::pair("Media", &media_service_), {"PTZ", &ptz_service_}}) {
      service->target = get_url_target(find_element(find_element(capabilities, name), "XAddr").child_value());
      if (service->target.empty()) throw MediaError(fmt::format("the camera has no {} service", name));
    }
    for (const pugi::xml_node profile :
         find_elements(client_.call_operation(media_service_, "GetProfiles"), "Profiles")) {
      if (!find_element(profile, "PTZConfiguration")) continue;
      profile_argument_ =
          fmt::format("<ProfileToken>{}</ProfileToken>", escape_xml(profile.attribute("token").value()));
      return;
    }
    throw MediaError("none of the camera's media profiles has a PTZ configuration");
  }

  pugi::xml_node call_ptz(std::string_view operation, const std::string& arguments = "") {
    return client_.call_operation(ptz_service_, operation, profile_argument_ + arguments);
  }

  pugi::xml_node send_command(std::string_view operation, const std::string& arguments) {
    return client_.call_operation(ptz_service_, operation, profile_argument_ + arguments, operation_.expiry_time);
  }

  // Adds the preset to the listing, so that a slow camera can recall it without a lookup.
  void save_preset(const std::string& name) {
    const std::string argument = find_preset_argument(name);
    const pugi::xml_node response =
        send_command("SetPreset", fmt::format("<PresetName>{}</PresetName>{}", escape_xml(name), argument));
    const std::string token = find_element(response, "PresetToken").child_value();
    if (token.empty()) listing_time_ = kDistantPast;
    const Preset saved{name, format_preset_argument(token)};
    std::erase_if(presets_,
                  [&](const Preset& preset) { return preset.name == name || preset.argument == saved.argument; });
    presets_.push_back(saved);
  }

  void start_continuous_move(PtzVector velocity) {
    send_command("ContinuousMove", format_vector("Velocity", velocity) +
                                       fmt::format("<Timeout>PT{}S</Timeout>", kDeviceMoveTimeout.count()));
  }

  // Some cameras have no Stop.
  void stop_motion() try {
    send_command("Stop", fmt::format("<PanTilt>true</PanTilt><Zoom>{}</Zoom>", has_zoom()));
  } catch (const RefusalError&) {
    start_continuous_move({});
  }

  [[nodiscard]] bool has_zoom() const { return reports_zoom_ && operation_.has_zoom; }

  [[nodiscard]] std::string format_vector(std::string_view kind, PtzVector vector) const {
    std::string axes = fmt::format(R"(<tt:PanTilt x="{:.6f}" y="{:.6f}" space="{}"/>)", vector.pan, vector.tilt,
                                   make_space_uri("PanTilt", kind));
    if (has_zoom())
      axes += fmt::format(R"(<tt:Zoom x="{:.6f}" space="{}"/>)", vector.zoom, make_space_uri("Zoom", kind));
    return fmt::format("<{0}>{1}</{0}>", kind, axes);
  }

  PtzResult read_status() {
    const pugi::xml_node status = call_ptz("GetStatus");
    const pugi::xml_node position = find_element(status, "Position");
    PtzResult result{
        .position = {read_coordinate(position, "PanTilt", "x"), read_coordinate(position, "PanTilt", "y")}};
    reports_zoom_ = !find_element(position, "Zoom").empty();
    if (has_zoom()) result.position.zoom = std::max(read_coordinate(position, "Zoom", "x"), 0.0);
    // Some cameras give one text for both axes.
    const pugi::xml_node move_status = find_element(status, "MoveStatus");
    for (const pugi::xml_node axis :
         {move_status, find_element(move_status, "PanTilt"), find_element(move_status, "Zoom")}) {
      result.is_moving |= boost::algorithm::iequals(axis.child_value(), "MOVING");
    }
    return result;
  }

  const std::vector<Preset>& list_presets() {
    const Duration request_time = read_steady_clock();
    presets_.clear();
    for (const pugi::xml_node element : find_elements(call_ptz("GetPresets"), "Preset")) {
      const char* const token = element.attribute("token").value();
      presets_.push_back(
          {shorten_preset_name(find_element(element, "Name").text().as_string(token)), format_preset_argument(token)});
    }
    listing_time_ = MonotonicTime(read_steady_clock());
    listing_latency_ = read_steady_clock() - request_time;
    return presets_;
  }

  // Another client may have given a token to another preset since, so only a command that would expire reuses a
  // listing. One that deletes or overwrites a preset does so only when it is repeated.
  bool can_reuse_listing(const std::string& name) {
    const MonotonicTime now(read_steady_clock());
    if (std::exchange(expired_preset_, "") == name && now < listing_time_ + kMaxRepeatedListingAge) return true;
    const bool is_listed = std::ranges::count(presets_, name, &Preset::name) > 0;
    return operation_.action == (is_listed ? PtzAction::kGoToPreset : PtzAction::kSavePreset) &&
           now < listing_time_ + kMaxListingAge && now + listing_latency_ + kListingMargin >= operation_.expiry_time;
  }

  // Empty if no preset has `name`.
  std::string find_preset_argument(const std::string& name) {
    if (!can_reuse_listing(name)) list_presets();
    const auto match = std::ranges::find(presets_, name, &Preset::name);
    return match == presets_.end() ? "" : match->argument;
  }

  SoapClient client_;
  SoapService media_service_{"http://www.onvif.org/ver10/media/wsdl"};
  SoapService ptz_service_{"http://www.onvif.org/ver20/ptz/wsdl"};
  // A ProfileToken element. Empty until the services are known.
  std::string profile_argument_;
  bool reports_zoom_ = true;
  // Its expiry_time is on read_steady_clock().
  PtzOperation operation_;
  std::vector<Preset> presets_;
  MonotonicTime listing_time_ = kDistantPast;
  Duration listing_latency_{};
  // That of the last operation that expired, until the next lookup.
  std::string expired_preset_;
  // Last, because its destructor waits for the operation.
  std::future<PtzResult> result_;
};

}  // namespace

std::unique_ptr<PtzDevice> make_onvif_device(const std::string& url, const std::string& user,
                                             const std::string& password, const std::string& certificate_sha256) {
  using boost::urls::scheme;
  const auto parsed = boost::urls::parse_uri(url);
  const bool uses_tls = parsed && parsed->scheme_id() == scheme::https;
  if (!parsed || (!uses_tls && parsed->scheme_id() != scheme::http) || parsed->has_userinfo() ||
      parsed->encoded_host().empty() || parsed->encoded_path().empty() ||
      (parsed->has_port() && parsed->port_number() == 0)) {
    throw ConfigError("onvif_url must be like http://192.0.2.1/onvif/device_service, without a user or a password");
  }
  const std::string port = parsed->has_port() ? std::string(parsed->port()) : uses_tls ? "443" : "80";
  return std::make_unique<OnvifDevice>(
      make_camera_login({uses_tls, parsed->host_address(), port, std::string(parsed->encoded_origin()), url}, user,
                        password, certificate_sha256));
}

}  // namespace ridgeline
