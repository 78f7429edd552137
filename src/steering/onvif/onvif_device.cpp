#include "steering/onvif/onvif_device.h"

#include <fmt/format.h>

#include <atomic>
#include <boost/algorithm/string/predicate.hpp>
#include <boost/url/parse.hpp>
#include <cmath>
#include <future>
#include <mutex>

#include "media/media_error.h"
#include "runtime/process_clock.h"
#include "steering/onvif/soap_client.h"
#include "steering/steering_messages.h"

namespace ridgeline {
namespace {

// The form in which the API accepts a name.
std::string shorten_preset_name(std::string name) {
  std::size_t size_bytes = std::min(name.size(), kMaxPresetNameBytes);
  const auto is_utf8_continuation = [](char byte) { return (static_cast<unsigned char>(byte) & 0xC0) == 0x80; };
  while (size_bytes > 0 && (is_utf8_continuation(name[size_bytes]) || name[size_bytes - 1] == ' ')) --size_bytes;
  name.resize(size_bytes);
  return name;
}

std::string format_preset_argument(const std::optional<std::string>& token) {
  return token ? fmt::format("<PresetToken>{}</PresetToken>", escape_xml(*token)) : "";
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

std::string format_vector(std::string_view kind, PtzVector vector, bool has_zoom) {
  std::string axes = fmt::format(R"(<tt:PanTilt x="{:.6f}" y="{:.6f}" space="{}"/>)", vector.pan, vector.tilt,
                                 make_space_uri("PanTilt", kind));
  if (has_zoom) axes += fmt::format(R"(<tt:Zoom x="{:.6f}" space="{}"/>)", vector.zoom, make_space_uri("Zoom", kind));
  return fmt::format("<{0}>{1}</{0}>", kind, axes);
}

// Empty if `url` is malformed.
std::string get_url_port(const std::string& url) {
  const auto parsed = boost::urls::parse_uri(url);
  if (!parsed) return "";
  if (parsed->has_port()) return parsed->port();
  return parsed->scheme_id() == boost::urls::scheme::https ? "443" : "80";
}

std::string get_service_address(pugi::xml_node capabilities, std::string_view name) {
  return find_element(find_element(capabilities, name), "XAddr").child_value();
}

// Each operation runs on a thread of its own.
class OnvifDevice final : public PtzDevice {
 public:
  explicit OnvifDevice(const RtspCamera& camera) : url_(camera.url), client_(camera) {}

  PendingPtzResult start_operation(MonotonicTime now, const PtzOperation& operation) override {
    PtzOperation timed_operation = operation;
    if (operation.expiry_time != kNever) {
      timed_operation.expiry_time = MonotonicTime(read_steady_clock()) + (operation.expiry_time - now);
    }
    return [result = std::async(std::launch::async, &OnvifDevice::try_operation, this, timed_operation).share()](
               MonotonicTime /*now*/) {
      return result.wait_for(0s) == std::future_status::ready ? std::optional(result.get()) : std::nullopt;
    };
  }

 private:
  struct Profile {
    SoapService media_service{"http://www.onvif.org/ver10/media/wsdl"};
    SoapService ptz_service{"http://www.onvif.org/ver20/ptz/wsdl"};
    // A ProfileToken element.
    std::string argument;
  };

  // The expiry_time of `operation` is on read_steady_clock().
  PtzResult try_operation(const PtzOperation& operation) try {
    return run_operation(load_profile(operation.action), operation);
  } catch (const ExpiryError&) {
    return {.is_expired = true};
  } catch (const std::runtime_error& error) {
    // The camera may have been replaced or reconfigured.
    if (operation.action == PtzAction::kReadPosition) is_profile_current_ = false;
    return {.error = fmt::format("ONVIF: {}", error.what())};
  }

  PtzResult run_operation(const Profile& profile, const PtzOperation& operation) {
    const bool has_zoom = reports_zoom_ && operation.has_zoom;
    const auto send_command = [&](std::string_view name, const std::string& arguments) {
      if (operation.action == PtzAction::kStop) {
        return client_.call_stop(profile.ptz_service, name, profile.argument + arguments, operation.expiry_time);
      }
      client_.call_operation(profile.ptz_service, name, profile.argument + arguments, operation.expiry_time);
    };
    const auto start_continuous_move = [&](PtzVector velocity) {
      send_command("ContinuousMove", format_vector("Velocity", velocity, has_zoom) +
                                         fmt::format("<Timeout>PT{}S</Timeout>", kDeviceMoveTimeout.count()));
    };
    switch (operation.action) {
      case PtzAction::kMove:
        start_continuous_move(operation.vector);
        break;
      case PtzAction::kStop:
        try {
          send_command("Stop", fmt::format("<PanTilt>true</PanTilt><Zoom>{}</Zoom>", has_zoom));
        } catch (const RefusalError&) {
          // Some cameras have no Stop.
          start_continuous_move({});
        }
        break;
      case PtzAction::kAim:
        send_command("AbsoluteMove", format_vector("Position", operation.vector, has_zoom));
        break;
      case PtzAction::kGoToPreset:
        send_command("GotoPreset", format_preset_argument(operation.preset_token));
        break;
      case PtzAction::kRemovePreset:
        send_command("RemovePreset", format_preset_argument(operation.preset_token));
        break;
      case PtzAction::kSavePreset:
        send_command("SetPreset", fmt::format("<PresetName>{}</PresetName>{}", escape_xml(operation.preset),
                                              format_preset_argument(operation.preset_token)));
        break;
      case PtzAction::kListPresets:
        return list_presets(profile);
      case PtzAction::kRequestKeyframe:
        client_.call_operation(profile.media_service, "SetSynchronizationPoint", profile.argument);
        break;
      case PtzAction::kReadPosition:
        return read_status(profile, operation.has_zoom);
    }
    return {};
  }

  // A stop does not wait for the profile to be confirmed.
  Profile load_profile(PtzAction action) {
    std::unique_lock lock(profile_mutex_);
    if (profile_ && (is_profile_current_ || action == PtzAction::kStop)) return *profile_;
    lock.unlock();
    Profile profile = find_profile();
    lock.lock();
    profile_ = profile;
    is_profile_current_ = true;
    return profile;
  }

  // A service address's host is ignored. It is wrong behind NAT, and must not redirect the credentials.
  Profile find_profile() {
    Profile profile;
    const SoapResult capabilities =
        client_.call_operation(client_.get_device_service(), "GetCapabilities", "<Category>All</Category>");
    for (const auto& [name, service] : {std::pair("Media", &profile.media_service), {"PTZ", &profile.ptz_service}}) {
      service->target = get_url_target(get_service_address(capabilities.element, name));
      if (service->target.empty()) throw MediaError(fmt::format("the camera has no {} service", name));
    }
    const SoapResult profiles =
        call_on_either_port(profile.media_service, find_other_port(capabilities.element, "Media"), "GetProfiles", "");
    for (const pugi::xml_node element : find_elements(profiles.element, "Profiles")) {
      if (!find_element(element, "PTZConfiguration")) continue;
      profile.argument = fmt::format("<ProfileToken>{}</ProfileToken>", escape_xml(element.attribute("token").value()));
      if (const std::string port = find_other_port(capabilities.element, "PTZ"); !port.empty()) {
        call_on_either_port(profile.ptz_service, port, "GetStatus", profile.argument);
      }
      return profile;
    }
    throw MediaError("none of the camera's media profiles has a PTZ configuration");
  }

  // Empty unless the service's port differs from that of onvif_url. If the device service's differs too, ports are
  // forwarded, and that port of this host may be another camera's.
  [[nodiscard]] std::string find_other_port(pugi::xml_node capabilities, std::string_view name) const {
    const std::string address = get_service_address(capabilities, name);
    const std::string device_port = get_url_port(get_service_address(capabilities, "Device"));
    const auto parsed = boost::urls::parse_uri(address);
    if (!parsed || (parsed->scheme_id() == boost::urls::scheme::https) != url_.uses_tls) return "";
    const bool is_direct = device_port.empty() ? parsed->host_address() == url_.host : device_port == url_.port;
    const std::string port = get_url_port(address);
    return is_direct && port != url_.port ? port : "";
  }

  // Moves `service` to `other_port` if the port of onvif_url does not serve it. Some cameras announce a wrong port.
  SoapResult call_on_either_port(SoapService& service, const std::string& other_port, std::string_view operation,
                                 const std::string& arguments) try {
    return client_.call_operation(service, operation, arguments);
  } catch (const MediaError&) {
    if (other_port.empty()) throw;
    service.port = other_port;
    return client_.call_operation(service, operation, arguments);
  }

  PtzResult read_status(const Profile& profile, bool has_zoom) {
    const SoapResult status = client_.call_operation(profile.ptz_service, "GetStatus", profile.argument);
    // A camera may have failed an overlapping request only because it was serving this one.
    is_profile_current_ = true;
    const pugi::xml_node position = find_element(status.element, "Position");
    PtzResult result{
        .position = {read_coordinate(position, "PanTilt", "x"), read_coordinate(position, "PanTilt", "y")}};
    const bool reports_zoom = !find_element(position, "Zoom").empty();
    reports_zoom_ = reports_zoom;
    if (reports_zoom && has_zoom) result.position.zoom = std::max(read_coordinate(position, "Zoom", "x"), 0.0);
    // Some cameras give one text for both axes.
    const pugi::xml_node move_status = find_element(status.element, "MoveStatus");
    for (const pugi::xml_node axis :
         {move_status, find_element(move_status, "PanTilt"), find_element(move_status, "Zoom")}) {
      result.is_moving |= boost::algorithm::iequals(axis.child_value(), "MOVING");
    }
    return result;
  }

  PtzResult list_presets(const Profile& profile) {
    const SoapResult listing = client_.call_operation(profile.ptz_service, "GetPresets", profile.argument);
    PtzResult result;
    for (const pugi::xml_node element : find_elements(listing.element, "Preset")) {
      const char* const token = element.attribute("token").value();
      result.presets.push_back(shorten_preset_name(find_element(element, "Name").text().as_string(token)));
      result.preset_tokens.emplace(result.presets.back(), token);
    }
    return result;
  }

  const RtspUrl url_;
  SoapClient client_;
  std::mutex profile_mutex_;
  std::optional<Profile> profile_;
  std::atomic<bool> is_profile_current_ = false;
  std::atomic<bool> reports_zoom_ = true;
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
  return std::make_unique<OnvifDevice>(make_camera_login(
      {uses_tls, parsed->host_address(), get_url_port(url), std::string(parsed->encoded_origin()), url}, user, password,
      certificate_sha256));
}

}  // namespace ridgeline
