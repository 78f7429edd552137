// A stand-in IP camera: GStreamer's RTSP server on loopback, with faults injected into its RTP packets.
// Usage: test_rtsp_server PIPELINE FAULT [OPTION...]. Prints the port, and serves PIPELINE at /video.
// Every session gets the whole pipeline's output from its start, in real time.

#include <gst/rtp/rtp.h>
#include <gst/rtsp-server/rtsp-server.h>
#include <sys/prctl.h>

#include <array>
#include <csignal>
#include <cstdint>
#include <cstdio>
#include <string_view>

namespace {

// With a GOP of 10 frames, this is the second IDR.
constexpr int kFaultFrameIndex = 10;

class FaultInjector {
 public:
  explicit FaultInjector(std::string_view fault) : fault_(fault) {}

  static GstPadProbeReturn handle_probe(GstPad* /*pad*/, GstPadProbeInfo* info, gpointer opaque) {
    auto& injector = *static_cast<FaultInjector*>(opaque);
    if ((info->type & GST_PAD_PROBE_TYPE_BUFFER) != 0) {
      auto* buffer = gst_buffer_make_writable(GST_PAD_PROBE_INFO_BUFFER(info));
      info->data = buffer;
      return injector.filter_packet(buffer) ? GST_PAD_PROBE_OK : GST_PAD_PROBE_DROP;
    }
    if ((info->type & GST_PAD_PROBE_TYPE_BUFFER_LIST) != 0) {
      GstBufferList* list = gst_buffer_list_make_writable(GST_PAD_PROBE_INFO_BUFFER_LIST(info));
      info->data = list;
      for (guint index = 0; index < gst_buffer_list_length(list);) {
        if (injector.filter_packet(gst_buffer_list_get_writable(list, index))) {
          ++index;
        } else {
          gst_buffer_list_remove(list, index, 1);
        }
      }
      return gst_buffer_list_length(list) > 0 ? GST_PAD_PROBE_OK : GST_PAD_PROBE_DROP;
    }
    return injector.filter_event(*info) ? GST_PAD_PROBE_OK : GST_PAD_PROBE_DROP;
  }

 private:
  // Returns false to drop the packet.
  bool filter_packet(GstBuffer* buffer) {
    GstRTPBuffer packet = GST_RTP_BUFFER_INIT;
    gst_rtp_buffer_map(buffer, GST_MAP_READWRITE, &packet);
    gst_rtp_buffer_set_timestamp(&packet, gst_rtp_buffer_get_timestamp(&packet) + get_timestamp_shift());
    const bool is_frame_end = gst_rtp_buffer_get_marker(&packet) != 0;
    if (fault_ == "omit_markers" || fault_ == "mark_every_packet") {
      gst_rtp_buffer_set_marker(&packet, fault_ == "mark_every_packet");
    }
    const guint16 sequence_number = gst_rtp_buffer_get_seq(&packet);
    gst_rtp_buffer_unmap(&packet);

    const bool is_dropped = should_drop_packet(is_frame_end) || (fault_ == "drop_packet_1" && sequence_number == 1);
    packet_index_ = is_frame_end ? 0 : packet_index_ + 1;
    frame_index_ += is_frame_end ? 1 : 0;
    return !is_dropped;
  }

  bool should_drop_packet(bool is_frame_end) {
    const bool is_middle_of_fault_frame = frame_index_ == kFaultFrameIndex && packet_index_ == 3;
    is_silent_ |= fault_ == "go_silent" && is_middle_of_fault_frame;
    return is_silent_ || (fault_ == "drop_middle_fragment" && is_middle_of_fault_frame) ||
           (fault_ == "drop_last_fragment" && frame_index_ == kFaultFrameIndex && is_frame_end) ||
           (fault_ == "join_late" && frame_index_ == 0 && packet_index_ < 4) ||
           (fault_ == "drop_frame" && frame_index_ == kFaultFrameIndex + 4);
  }

  [[nodiscard]] std::uint32_t get_timestamp_shift() const {
    constexpr std::uint32_t kHourTicks = 3600 * 90'000;
    // RTP-Info is then unrelated to the packets.
    if (fault_ == "hide_clock") return kHourTicks;
    if (fault_ != "step_timestamps") return 0;
    if (frame_index_ == 25) return -3000U;  // Repeats the previous frame's timestamp.
    return frame_index_ >= 5 && frame_index_ < 15 ? -kHourTicks : 0;
  }

  bool filter_event(GstPadProbeInfo& info) const {
    GstEvent* event = GST_PAD_PROBE_INFO_EVENT(&info);
    if ((fault_ == "omit_sdp_parameter_sets" || fault_ == "declare_h264") && GST_EVENT_TYPE(event) == GST_EVENT_CAPS) {
      GstCaps* caps = nullptr;
      gst_event_parse_caps(event, &caps);
      caps = gst_caps_copy(caps);
      gst_structure_remove_field(gst_caps_get_structure(caps, 0), "sprop-parameter-sets");
      gst_caps_set_simple(caps, "encoding-name", G_TYPE_STRING, "H264", nullptr);
      info.data = gst_event_new_caps(caps);
      gst_caps_unref(caps);
      gst_event_unref(event);
    }
    // A camera's stream has no end.
    return GST_EVENT_TYPE(GST_PAD_PROBE_INFO_EVENT(&info)) != GST_EVENT_EOS;
  }

  std::string_view fault_;
  int frame_index_ = 0;
  int packet_index_ = 0;
  bool is_silent_ = false;
};

void configure_media(GstRTSPMediaFactory* /*factory*/, GstRTSPMedia* media, gpointer fault) {
  GstElement* bin = gst_rtsp_media_get_element(media);
  GstElement* payloader = gst_bin_get_by_name(GST_BIN(bin), "pay0");
  GstPad* pad = gst_element_get_static_pad(payloader, "src");
  gst_pad_add_probe(pad, GST_PAD_PROBE_TYPE_DATA_DOWNSTREAM, FaultInjector::handle_probe,
                    new FaultInjector(static_cast<const char*>(fault)),
                    [](gpointer injector) { delete static_cast<FaultInjector*>(injector); });
  gst_object_unref(pad);
  gst_object_unref(payloader);
  gst_object_unref(bin);
}

struct ServerOptions {
  char* user = nullptr;
  char* password = nullptr;
  gboolean uses_basic = FALSE;
  gboolean uses_udp = FALSE;
  // Requires a user.
  char* pem_file = nullptr;
  gchar* port = nullptr;
};

void require_login(GstRTSPServer* server, GstRTSPMediaFactory* factory, const ServerOptions& options) {
  GstRTSPAuth* auth = gst_rtsp_auth_new();
  GstRTSPToken* token = gst_rtsp_token_new(GST_RTSP_TOKEN_MEDIA_FACTORY_ROLE, G_TYPE_STRING, "viewer", nullptr);
  gst_rtsp_auth_set_supported_methods(auth, options.uses_basic ? GST_RTSP_AUTH_BASIC : GST_RTSP_AUTH_DIGEST);
  gst_rtsp_auth_add_digest(auth, options.user, options.password, token);
  gst_rtsp_auth_add_basic(auth, gst_rtsp_auth_make_basic(options.user, options.password), token);
  if (options.pem_file != nullptr) {
    gst_rtsp_auth_set_tls_certificate(auth, g_tls_certificate_new_from_file(options.pem_file, nullptr));
  }
  gst_rtsp_server_set_auth(server, auth);
  gst_rtsp_media_factory_add_role(factory, "viewer", GST_RTSP_PERM_MEDIA_FACTORY_ACCESS, G_TYPE_BOOLEAN, TRUE,
                                  GST_RTSP_PERM_MEDIA_FACTORY_CONSTRUCT, G_TYPE_BOOLEAN, TRUE, nullptr);
}

}  // namespace

int main(int argc, char** argv) {
  ServerOptions options;
  const std::array<GOptionEntry, 7> entries{{
      {"user", 0, 0, G_OPTION_ARG_STRING, &options.user, "Require a login"},
      {"password", 0, 0, G_OPTION_ARG_STRING, &options.password},
      {"basic", 0, 0, G_OPTION_ARG_NONE, &options.uses_basic, "Use Basic authentication, not Digest"},
      {"udp", 0, 0, G_OPTION_ARG_NONE, &options.uses_udp, "Offer RTP only over UDP, not TCP"},
      {"port", 0, 0, G_OPTION_ARG_STRING, &options.port, "Instead of a free one"},
      {"tls", 0, 0, G_OPTION_ARG_STRING, &options.pem_file, "A PEM file with a certificate and its key"},
  }};
  GOptionContext* parser = g_option_context_new("PIPELINE FAULT");
  g_option_context_add_main_entries(parser, entries.data(), nullptr);
  if (!g_option_context_parse(parser, &argc, &argv, nullptr) || argc != 3) return 2;
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  gst_init(nullptr, nullptr);

  GstRTSPServer* server = gst_rtsp_server_new();
  gst_rtsp_server_set_address(server, "127.0.0.1");
  gst_rtsp_server_set_service(server, options.port != nullptr ? options.port : "0");
  GstRTSPMediaFactory* factory = gst_rtsp_media_factory_new();
  gst_rtsp_media_factory_set_launch(factory, argv[1]);
  gst_rtsp_media_factory_set_protocols(factory, options.uses_udp ? GST_RTSP_LOWER_TRANS_UDP : GST_RTSP_LOWER_TRANS_TCP);
  gst_rtsp_media_factory_set_enable_rtcp(factory, std::string_view(argv[2]) != "hide_clock");
  g_signal_connect(factory, "media-configure", G_CALLBACK(configure_media), argv[2]);
  if (options.user != nullptr) require_login(server, factory, options);
  gst_rtsp_mount_points_add_factory(gst_rtsp_server_get_mount_points(server), "/video", factory);
  if (gst_rtsp_server_attach(server, nullptr) == 0) return 1;

  std::printf("%d\n", gst_rtsp_server_get_bound_port(server));
  std::fflush(stdout);
  g_main_loop_run(g_main_loop_new(nullptr, FALSE));
}
