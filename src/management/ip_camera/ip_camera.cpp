#include "management/ip_camera/ip_camera.h"

#include <fmt/format.h>

#include <future>

#include "management/tunnel/tunnel_end.h"
#include "steering/onvif/onvif_device.h"
#include "steering/onvif/soap_client.h"

namespace ridgeline {
namespace {

// Leaves room in a response for the chunks' headers.
constexpr std::size_t kMaxResponseDataBytes = 60'000;

class OnvifCamera final : public IpCamera {
 public:
  explicit OnvifCamera(const RtspCamera& device) : url_(device.url), client_(device) {}

  OperationResponse reboot_camera(const RebootCameraRequest& request) override {
    const bool is_running = reboot_.valid() && reboot_.wait_for(0s) != std::future_status::ready;
    if (is_running) return RebootCameraResponse{false};
    if (request.starts_reboot) {
      reboot_ = std::async(std::launch::async,
                           [this] { client_.call_operation(client_.get_device_service(), "SystemReboot"); });
      return RebootCameraResponse{false};
    }
    if (!reboot_.valid()) return OperationError{"the node has restarted, and does not know whether the camera did"};
    try {
      reboot_.get();
      return RebootCameraResponse{true};
    } catch (const std::exception& error) {
      return OperationError{fmt::format("the camera has not confirmed the reboot: {:.1000}", error.what())};
    }
  }

  OperationResponse exchange_chunks(const TunnelRequest& request) override {
    if (request.sequence == 0) {
      const char* const default_port = request.uses_https ? "443" : "80";
      const std::string port = request.uses_https == url_.uses_tls ? url_.port : default_port;
      tunnel_.emplace(url_.host, port);
      session_ = request.session;
      next_sequence_ = 0;
    }
    if (!tunnel_ || request.session != session_)
      return OperationError{"another tunnel has replaced this one, or the node has restarted"};
    if (request.sequence != next_sequence_++) return TunnelResponse{.is_reset = true};
    tunnel_->write_chunks(request.chunks);
    return TunnelResponse{tunnel_->take_chunks(kMaxResponseDataBytes)};
  }

 private:
  // Of the device service.
  RtspUrl url_;
  SoapClient client_;
  std::shared_future<void> reboot_;
  std::optional<TunnelEnd> tunnel_;
  std::uint64_t session_ = 0;
  std::uint64_t next_sequence_ = 0;
};

}  // namespace

std::unique_ptr<IpCamera> make_ip_camera(const NodeConfig& config) {
  const VideoConfig& video = config.video;
  if (!config.steering && !is_rtsp_url(video.source)) return nullptr;
  const auto make_default_url = [&] {
    const RtspUrl source = parse_rtsp_url(video.source);
    const std::string host = source.host.find(':') == std::string::npos ? source.host : "[" + source.host + "]";
    // The login must not be weaker than that of the video.
    return fmt::format("{}://{}/onvif/device_service", source.uses_tls ? "https" : "http", host);
  };
  return std::make_unique<OnvifCamera>(
      make_onvif_login(config.steering ? config.steering->onvif_url : make_default_url(), video.user, video.password,
                       video.certificate_sha256));
}

}  // namespace ridgeline
