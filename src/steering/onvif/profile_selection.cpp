#include "steering/onvif/profile_selection.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <boost/algorithm/string.hpp>
#include <boost/url/parse.hpp>
#include <set>

#include "steering/onvif/soap_client.h"

namespace ridgeline {
namespace {

using Profiles = std::vector<MediaProfile>;

MediaProfile parse_profile(pugi::xml_node element) {
  const auto find_configuration = [&](std::string_view media_name, std::string_view media2_name) {
    const pugi::xml_node configuration = find_element(element, media_name);
    return configuration ? configuration : find_element(find_element(element, "Configurations"), media2_name);
  };
  const pugi::xml_node ptz = find_configuration("PTZConfiguration", "PTZ");
  return {element.attribute("token").value(),
          find_element(find_configuration("VideoSourceConfiguration", "VideoSource"), "SourceToken").child_value(),
          !ptz.empty(), find_element(ptz, "NodeToken").child_value(),
          // The schema's spelling.
          find_element(ptz, "DefaultAbsolutePantTiltPositionSpace").child_value(),
          find_element(ptz, "DefaultAbsoluteZoomPositionSpace").child_value()};
}

// `profile` itself, or another of its video source. Null if that has no PTZ.
const MediaProfile* find_steering_profile(const Profiles& profiles, const MediaProfile& profile) {
  if (profile.has_ptz) return &profile;
  const auto match = std::ranges::find_if(profiles, [&](const MediaProfile& other) {
    return other.has_ptz && other.video_source_token == profile.video_source_token;
  });
  return match == profiles.end() || profile.video_source_token.empty() ? nullptr : &*match;
}

// Whether the same motors, or none, turn the video of all `candidates`. A recorder may have one PTZ node for all its
// inputs, so the video sources must be equal too.
bool is_one_channel(const Profiles& candidates) {
  std::set<std::string> sources;
  std::set<std::string> nodes;
  for (const MediaProfile& profile : candidates) {
    if (!profile.video_source_token.empty()) sources.insert(profile.video_source_token);
    if (!profile.ptz_node_token.empty()) nodes.insert(profile.ptz_node_token);
  }
  return sources.size() <= 1 && nodes.size() <= 1;
}

// Greater is more similar. Empty unless `stream_uri` has the path and every parameter of `video_source`. Cameras append
// parameters to the URIs that they announce, and behind NAT those have another host and port.
std::optional<std::array<bool, 3>> compare_stream_uri(const std::string& video_source, const std::string& stream_uri) {
  const auto source = boost::urls::parse_uri(video_source);
  const auto stream = boost::urls::parse_uri(stream_uri);
  if (!source || !stream) return std::nullopt;
  const auto normalize_path = [](const boost::urls::url_view& url) {
    return boost::to_lower_copy(boost::trim_copy_if(url.path(), boost::is_any_of("/")));
  };
  const auto list_parameters = [](const boost::urls::url_view& url) {
    std::set<std::string> parameters;
    boost::split(parameters, boost::to_lower_copy(url.query()), boost::is_any_of("&"));
    parameters.erase("");
    return parameters;
  };
  const auto get_port = [](const boost::urls::url_view& url) { return url.has_port() ? url.port_number() : 554; };
  const std::set<std::string> source_parameters = list_parameters(*source);
  const std::set<std::string> stream_parameters = list_parameters(*stream);
  if (normalize_path(*source) != normalize_path(*stream) ||
      !std::ranges::includes(stream_parameters, source_parameters)) {
    return std::nullopt;
  }
  return std::array{source_parameters == stream_parameters, source->host() == stream->host(),
                    get_port(*source) == get_port(*stream)};
}

Profiles list_most_similar(const Profiles& profiles, const std::string& video_source,
                           const StreamUriReader& read_stream_uri) {
  std::map<std::array<bool, 3>, Profiles> profiles_by_similarity;
  for (const MediaProfile& profile : profiles) {
    if (const auto similarity = compare_stream_uri(video_source, read_stream_uri(profile.token)))
      profiles_by_similarity[*similarity].push_back(profile);
  }
  return profiles_by_similarity.empty() ? Profiles{} : profiles_by_similarity.rbegin()->second;
}

}  // namespace

MediaProfile select_profile(pugi::xml_node response, const ChannelSelector& selector,
                            const StreamUriReader& read_stream_uri) {
  Profiles profiles;
  std::vector<std::string> ptz_tokens;
  for (const pugi::xml_node element : find_elements(response, "Profiles")) {
    profiles.push_back(parse_profile(element));
    if (profiles.back().has_ptz) ptz_tokens.push_back(profiles.back().token);
  }
  if (ptz_tokens.empty()) throw MediaError("none of the camera's media profiles has a PTZ configuration");
  if (!selector.profile_token.empty() || is_one_channel(profiles)) {
    const std::string& token = selector.profile_token.empty() ? ptz_tokens.front() : selector.profile_token;
    const auto match = std::ranges::find(profiles, token, &MediaProfile::token);
    if (match != profiles.end() && match->has_ptz) return *match;
    throw MediaError(
        fmt::format(R"(onvif_profile "{}" is none of the profiles with PTZ: {})", token, fmt::join(ptz_tokens, ", ")));
  }
  const Profiles matches = list_most_similar(profiles, selector.video_source, read_stream_uri);
  if (matches.empty() || !is_one_channel(matches)) {
    throw MediaError(fmt::format(
        "the device has several channels, and video_source identifies none; set onvif_profile to one of: {}",
        fmt::join(ptz_tokens, ", ")));
  }
  const MediaProfile* const profile = find_steering_profile(profiles, matches.front());
  if (profile != nullptr) return *profile;
  throw MediaError(fmt::format(R"(video_source is the profile "{}", whose channel has no PTZ configuration)",
                               matches.front().token));
}

}  // namespace ridgeline
