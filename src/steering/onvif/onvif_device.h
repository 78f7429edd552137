#pragma once

#include <memory>

#include "media/rtsp/rtsp_camera.h"
#include "steering/onvif/profile_selection.h"
#include "steering/ptz_device.h"

namespace ridgeline {

// `url` is the camera's device service. Throws ConfigError, whose message omits `url` and the credentials.
RtspCamera make_onvif_login(const std::string& url, const std::string& user, const std::string& password,
                            const std::string& certificate_sha256);

// The same. Opens no connection until the first operation, which runs on another thread.
std::unique_ptr<PtzDevice> make_onvif_device(const std::string& url, const std::string& user,
                                             const std::string& password, const std::string& certificate_sha256,
                                             const ChannelSelector& selector = {});

}  // namespace ridgeline
