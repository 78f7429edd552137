#include "steering/onvif/onvif_device.h"

#include <fmt/format.h>

#include <atomic>
#include <boost/algorithm/string.hpp>
#include <boost/url/parse.hpp>
#include <cmath>
#include <future>
#include <mutex>
#include <set>

#include "media/media_error.h"
#include "runtime/process_clock.h"
#include "steering/onvif/preset_names.h"
#include "steering/onvif/soap_client.h"

namespace ridgeline {
namespace {

constexpr std::string_view kMediaNamespace = "http://www.onvif.org/ver10/media/wsdl";
constexpr std::string_view kMedia2Namespace = "http://www.onvif.org/ver20/media/wsdl";
constexpr std::string_view kPtzNamespace = "http://www.onvif.org/ver20/ptz/wsdl";

std::string format_profile_argument(const std::string& token) {
  return fmt::format("<ProfileToken>{}</ProfileToken>", escape_xml(token));
}

std::string format_preset_argument(const std::optional<std::string>& token) {
  return token ? fmt::format("<PresetToken>{}</PresetToken>", escape_xml(*token)) : "";
}

// `kind` is "Position" or "Velocity". Every PTZ camera must support the generic spaces.
std::string make_space_uri(std::string_view axis, std::string_view kind) {
  return fmt::format("http://www.onvif.org/ver10/tptz/{}Spaces/{}GenericSpace", axis, kind);
}

// `default_space` is that of the profile's PTZ configuration.
double read_coordinate(pugi::xml_node position, std::string_view axis, const char* attribute,
                       const std::string& default_space) {
  const pugi::xml_node element = find_element(position, axis);
  const std::string space = element.attribute("space").value();
  const bool is_generic = space.empty() ? default_space.empty() || boost::icontains(default_space, "Generic")
                                        : space == make_space_uri(axis, "Position");
  const double value = element.attribute(attribute).as_double(NAN);
  if (!(std::abs(value) <= 1) || !is_generic) {
    throw MediaError(fmt::format("the camera reports no {} position in the generic space", axis));
  }
  return value;
}

// The Error of a PTZStatus is free text, and many cameras fill it in when nothing is wrong.
bool is_status_error(std::string text) {
  static const std::set<std::string> kHarmlessTexts{"",     "0",  "no", "noerror", "noerrors", "none",
                                                    "null", "na", "ok", "normal",  "success",  "false"};
  if (std::ranges::any_of(text, [](unsigned char byte) { return byte >= 0x80; })) return true;
  std::erase_if(text, [](unsigned char character) { return std::isalnum(character) == 0; });
  return !kHarmlessTexts.contains(boost::to_lower_copy(text));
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

// Each is empty if the device does not announce it.
struct ServiceAddresses {
  std::string device;
  std::string media;
  std::string ptz;
  bool is_media2 = false;
};

ServiceAddresses parse_capabilities(pugi::xml_node response) {
  const auto get_address = [&](std::string_view name) {
    return find_element(find_element(response, name), "XAddr").child_value();
  };
  return {get_address("Device"), get_address("Media"), get_address("PTZ")};
}

ServiceAddresses parse_services(pugi::xml_node response, std::string_view device_namespace) {
  std::map<std::string_view, std::string> addresses;
  for (const pugi::xml_node service : find_elements(response, "Service")) {
    addresses[find_element(service, "Namespace").child_value()] = find_element(service, "XAddr").child_value();
  }
  const bool is_media2 = !addresses.contains(kMediaNamespace);
  return {addresses[device_namespace], addresses[is_media2 ? kMedia2Namespace : kMediaNamespace],
          addresses[kPtzNamespace], is_media2};
}

// Each operation runs on a thread of its own.
class OnvifDevice final : public PtzDevice {
 public:
  OnvifDevice(const RtspCamera& camera, ChannelSelector selector)
      : url_(camera.url), selector_(std::move(selector)), client_(camera) {}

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
    SoapService media_service{kMediaNamespace};
    SoapService ptz_service{kPtzNamespace};
    MediaProfile media;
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
        return name_presets(client_.call_operation(profile.ptz_service, "GetPresets", profile.argument).element);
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

  // A device of Profile T may have neither GetCapabilities nor the first Media service.
  ServiceAddresses find_services() {
    const SoapService& device = client_.get_device_service();
    ServiceAddresses addresses;
    std::exception_ptr refusal;
    try {
      addresses =
          parse_capabilities(client_.call_operation(device, "GetCapabilities", "<Category>All</Category>").element);
      if (!addresses.media.empty()) return addresses;
    } catch (const RefusalError&) {
      refusal = std::current_exception();
    }
    try {
      return parse_services(
          client_.call_operation(device, "GetServices", "<IncludeCapability>false</IncludeCapability>").element,
          device.xml_namespace);
    } catch (const RefusalError&) {
      if (refusal) std::rethrow_exception(refusal);
      return addresses;
    }
  }

  // A service address's host is ignored. It is wrong behind NAT, and must not redirect the credentials.
  Profile find_profile() {
    const ServiceAddresses addresses = find_services();
    Profile profile{{addresses.is_media2 ? kMedia2Namespace : kMediaNamespace, get_url_target(addresses.media)},
                    {kPtzNamespace, get_url_target(addresses.ptz)}};
    for (const auto& [name, service] : {std::pair("Media", &profile.media_service), {"PTZ", &profile.ptz_service}}) {
      if (service->target.empty()) throw MediaError(fmt::format("the camera has no {} service", name));
    }
    const SoapResult profiles =
        call_on_either_port(profile.media_service, find_other_port(addresses.media, addresses.device), "GetProfiles",
                            addresses.is_media2 ? "<Type>All</Type>" : "");
    profile.media = select_profile(profiles.element, selector_,
                                   std::bind_front(&OnvifDevice::read_stream_uri, this, profile.media_service));
    profile.argument = format_profile_argument(profile.media.token);
    if (const std::string port = find_other_port(addresses.ptz, addresses.device); !port.empty()) {
      call_on_either_port(profile.ptz_service, port, "GetStatus", profile.argument);
    }
    return profile;
  }

  std::string read_stream_uri(const SoapService& media_service, const std::string& profile_token) try {
    const std::string setup = media_service.xml_namespace == kMedia2Namespace
                                  ? "<Protocol>RTSP</Protocol>"
                                  : "<StreamSetup><tt:Stream>RTP-Unicast</tt:Stream><tt:Transport><tt:Protocol>RTSP"
                                    "</tt:Protocol></tt:Transport></StreamSetup>";
    const SoapResult result =
        client_.call_operation(media_service, "GetStreamUri", setup + format_profile_argument(profile_token));
    return find_element(result.element, "Uri").text().get();
  } catch (const RefusalError&) {
    return "";
  }

  // Empty unless the service's port differs from that of onvif_url. If the device service's differs too, ports are
  // forwarded, and that port of this host may be another camera's.
  [[nodiscard]] std::string find_other_port(const std::string& address, const std::string& device_address) const {
    const std::string device_port = get_url_port(device_address);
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
    if (const std::string error = find_element(status.element, "Error").text().get(); is_status_error(error)) {
      return {.error = "ONVIF: the camera reports an error with its position: " + error};
    }
    const pugi::xml_node position = find_element(status.element, "Position");
    const MediaProfile& media = profile.media;
    PtzResult result{.position = {read_coordinate(position, "PanTilt", "x", media.pan_tilt_space),
                                  read_coordinate(position, "PanTilt", "y", media.pan_tilt_space)}};
    const bool reports_zoom = !find_element(position, "Zoom").empty();
    reports_zoom_ = reports_zoom;
    result.has_zoom = reports_zoom && has_zoom;
    if (result.has_zoom) result.position.zoom = std::max(read_coordinate(position, "Zoom", "x", media.zoom_space), 0.0);
    // Some cameras give one text for both axes.
    const pugi::xml_node move_status = find_element(status.element, "MoveStatus");
    for (const pugi::xml_node axis :
         {move_status, find_element(move_status, "PanTilt"), find_element(move_status, "Zoom")}) {
      result.is_moving |= boost::algorithm::iequals(axis.child_value(), "MOVING");
    }
    return result;
  }

  const RtspUrl url_;
  const ChannelSelector selector_;
  SoapClient client_;
  std::mutex profile_mutex_;
  std::optional<Profile> profile_;
  std::atomic<bool> is_profile_current_ = false;
  std::atomic<bool> reports_zoom_ = true;
};

}  // namespace

RtspCamera make_onvif_login(const std::string& url, const std::string& user, const std::string& password,
                            const std::string& certificate_sha256) {
  using boost::urls::scheme;
  const auto parsed = boost::urls::parse_uri(url);
  const bool uses_tls = parsed && parsed->scheme_id() == scheme::https;
  if (!parsed || (!uses_tls && parsed->scheme_id() != scheme::http) || parsed->has_userinfo() ||
      parsed->encoded_host().empty() || parsed->encoded_path().empty() ||
      (parsed->has_port() && parsed->port_number() == 0)) {
    throw ConfigError("onvif_url must be like http://192.0.2.1/onvif/device_service, without a user or a password");
  }
  return make_camera_login(
      {uses_tls, parsed->host_address(), get_url_port(url), std::string(parsed->encoded_origin()), url}, user, password,
      certificate_sha256);
}

std::unique_ptr<PtzDevice> make_onvif_device(const std::string& url, const std::string& user,
                                             const std::string& password, const std::string& certificate_sha256,
                                             const ChannelSelector& selector) {
  return std::make_unique<OnvifDevice>(make_onvif_login(url, user, password, certificate_sha256), selector);
}

}  // namespace ridgeline
