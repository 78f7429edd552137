// Finds the media profile that steers the channel whose video the node sends.
#pragma once

#include <functional>
#include <pugixml.hpp>
#include <string>

namespace ridgeline {

struct ChannelSelector {
  // The camera node's RTSP URL.
  std::string video_source;
  // If not empty, this profile is used instead.
  std::string profile_token;
};

struct MediaProfile {
  std::string token;
  std::string video_source_token;
  bool has_ptz = false;
  std::string ptz_node_token;
  // The spaces of a position that names none. Empty if unknown.
  std::string pan_tilt_space;
  std::string zoom_space;
};

// Returns "" if the profile has no stream.
using StreamUriReader = std::function<std::string(const std::string& profile_token)>;

// `response` is a GetProfilesResponse of the Media or the Media2 service. Calls `read_stream_uri` only if the device
// has several channels. Throws MediaError.
MediaProfile select_profile(pugi::xml_node response, const ChannelSelector& selector,
                            const StreamUriReader& read_stream_uri);

}  // namespace ridgeline
