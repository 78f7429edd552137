#include <fmt/format.h>

#include <algorithm>
#include <vector>

#include "testbed/model/seeds.h"
#include "testbed/simulator/campaign.h"

namespace ridgeline {
namespace {

constexpr double kDurationS = 20;
constexpr double kShortDrainS = 6;
// A retiring node has long been drained by then.
constexpr double kRemovalS = 45;
// While one archive node is down and another has rebooted, pending blocks wait this long for their lookup.
constexpr double kLookupTimeoutS = 120;

class ScenarioGenerator {
 public:
  ScenarioGenerator(std::uint64_t seed, SeedStream stream, double drain_s)
      : random_(derive_seed(seed, stream)), drain_s_(drain_s) {
    append("seed = {}\nduration_s = {}\nwarmup_s = 4\n", seed, kDurationS);
  }

  void append_dense_scenario(std::uint64_t seed) {
    append_dense_topology();
    append_fifo_radio();
    append_workload();
    for (int count = draw_integer(1, 4); count > 0; --count) append_mesh_fault();
    for (int count = choose({0, 0, 1, 2}); count > 0; --count) append_slow_cpu();
    for (int count = choose({0, 0, 1, 2}); count > 0; --count) append_source_fault();
    if (random_.draw_bernoulli(0.3)) append_slow_wired_link();
    if (seed % 20 == 7) {
      append_epoch_loss();
      return;
    }
    for (int count = draw_integer(0, 3); count > 0; --count) append_camera_fault();
    append_wired_faults();
    for (int count = choose({0, 0, 1, 3}); count > 0; --count) append_partition();
    if (seed % 10 == 3) append_reboots_without_a_route();
  }

  // The dense map on radios with a MAC scheduler, and faults of the mesh.
  void append_radio_scenario() {
    append_dense_topology();
    const bool has_link_rates = append_scheduled_radio();
    append_workload();
    for (int count = draw_integer(1, 4); count > 0; --count) append_mesh_fault();
    if (has_link_rates && random_.draw_bernoulli(0.5)) {
      append_transient_event("weather", "");
      append("attenuation_db_km = {}\n", choose({1, 3, 10}));
    }
    if (random_.draw_bernoulli(0.25)) append_slow_cpu();
    if (random_.draw_bernoulli(0.5)) append_camera_fault();
    if (random_.draw_bernoulli(0.5)) append_gateway_fault();
  }

  void append_sparse_scenario() {
    append_sparse_map(3);
    append_workload();
    for (int count = draw_integer(1, 3); count > 0; --count) append_lasting_mesh_fault();
    if (random_.draw_bernoulli(0.5)) append_site_restart();
    if (random_.draw_bernoulli(0.5)) append_lasting_archive_fault();
    if (random_.draw_bernoulli(0.3)) append_camera_fault();
  }

  // Adds an archive node or retires one, or replaces one by both, while other faults strike.
  void append_membership_scenario() {
    const bool adds_node = random_.draw_bernoulli(0.6);
    const bool retires_node = !adds_node || random_.draw_bernoulli(0.5);
    append_sparse_map(draw_integer(3, 5));
    append_workload();
    const double add_s = random_.draw_uniform(0, 4);
    const double retire_s = random_.draw_uniform(8, 12);
    if (adds_node) append("add_at_s = {:.3f}\n", add_s);
    if (retires_node) append("retire_at_s = {:.3f}\nremove_at_s = {}\n", retire_s, kRemovalS);
    if (adds_node) append_rolling_restart(add_s);
    if (retires_node) {
      append_rolling_restart(retire_s);
      append_event("wipe", "archive:0", kRemovalS, -1);
      append_rolling_restart(kRemovalS);
    }
    for (int count = draw_integer(0, 2); count > 0; --count) {
      const std::string_view action = choose({"kill", "power_loss", "pause", "isolate", "disk_full", "fsync_failure"});
      append_transient_event(action, draw_node("archive", archive_count_));
    }
    if (random_.draw_bernoulli(0.3)) append_partition();
    if (random_.draw_bernoulli(0.3)) append_camera_fault();
  }

  // One archive node loses disks or footage, while the others have faults that lose nothing.
  void append_disk_scenario() {
    append_sparse_map(3);
    append_workload();
    const int disk_count = choose({2, 3, 6, 12});
    append("disk_count = {}\nssd_mib = {}\n", disk_count, choose({16, 64, 524288}));
    const std::string target = draw_node("archive", archive_count_);
    for (int count = draw_integer(1, 2); count > 0; --count) {
      const double start_s = random_.draw_uniform(0, kDurationS);
      append_event("disk_failure", target, start_s, choose({0.05, 3.0, 15.0}));
      append("disk_index = {}\n", draw_integer(0, disk_count - 1));
    }
    if (random_.draw_bernoulli(0.4)) append_transient_event(choose({"wipe", "rollback", "bit_rot"}), target);
    for (int count = draw_integer(1, 3); count > 0; --count) {
      const std::string_view action =
          choose({"kill", "power_loss", "power_loss", "pause", "disk_full", "fsync_failure"});
      append_transient_event(action, draw_node("archive", archive_count_));
    }
  }

  void append_uplink_scenario() {
    viewer_gateway_count_ = choose({0, 2, 2, 3});
    append_dense_topology();
    append_fifo_radio();
    append_workload();
    append("\n[wired]\ndelay_ms = {}\n", choose({0, 0, 5, 20}));
    // One archive copy and two recording viewers' need three times the video, and heartbeats about 0.5 Mbit/s.
    const double video_mbit_s = camera_count_ * bitrate_kbit_s_ / 1000.0;
    for (int gateway = 0; gateway < gateway_count_; ++gateway) {
      if (random_.draw_bernoulli(0.3)) continue;
      append_event("throttle_wired", fmt::format("gateway:{}", gateway), 0, kDurationS);
      append("rate_mbit_s = {:.3f}\n",
             0.8 + video_mbit_s * (viewer_gateway_count_ > 0 ? 1 : 3) * random_.draw_uniform(1.5, 3));
    }
    if (viewer_gateway_count_ > 0) {
      // Always the same one, since viewers need a working one.
      const std::string target = fmt::format("gateway:{}", gateway_count_ + draw_integer(0, viewer_gateway_count_ - 1));
      for (int count = draw_integer(1, 3); count > 0; --count)
        append_transient_event(choose({"kill", "pause", "isolate_wired", "clock_step"}), target);
    }
    if (random_.draw_bernoulli(0.5)) {
      append_transient_event("throttle_wired", draw_node("archive", archive_count_));
      append("rate_mbit_s = {}\n", choose({0.2, 1.0}));
    }
    append_wired_faults();
    for (int count = choose({0, 1, 3}); count > 0; --count) append_partition();
    if (random_.draw_bernoulli(0.3)) append_camera_fault();
  }

  // One radio gateway's link suddenly carries only part of its cameras, while the others work.
  void append_shortage_scenario() {
    viewer_gateway_count_ = choose({0, 2, 2});
    append_dense_topology(/*min_gateway_count=*/2, /*camera_factor=*/4);
    append_fifo_radio();
    append_workload();
    append("\n[wired]\ndelay_ms = {}\n", choose({0, 0, 5, 20}));
    const double share_mbit_s = camera_count_ * bitrate_kbit_s_ / 1000.0 / gateway_count_;
    const std::string gateway = draw_node("gateway", gateway_count_);
    const double start_s = random_.draw_uniform(0, kDurationS / 2);
    append_event("throttle_wired", gateway, start_s, random_.draw_uniform(3, kDurationS - start_s));
    append("rate_mbit_s = {:.3f}\n",
           0.8 + share_mbit_s * (viewer_gateway_count_ > 0 ? 1 : 3) * random_.draw_uniform(0.4, 1));
    for (int count = draw_integer(0, 2); count > 0; --count)
      append_transient_event(choose({"kill", "power_loss", "pause"}), "archive:0");
  }

  // The hosts of some wired nodes stall in bursts, and a viewer gateway's link may be too slow for its viewers.
  void append_steal_scenario() {
    viewer_gateway_count_ = choose({0, 2, 3, 5});
    append_dense_topology();
    append_fifo_radio();
    append_workload();
    append("\n[wired]\ndelay_ms = {}\n", choose({0, 0, 5, 20}));
    const int gateway_count = gateway_count_ + viewer_gateway_count_;
    for (int count = draw_integer(1, 5); count > 0; --count) {
      const std::string target =
          random_.draw_bernoulli(0.7) ? draw_node("gateway", gateway_count) : draw_node("archive", archive_count_);
      const double start_s = random_.draw_uniform(0, kDurationS / 2);
      append_event("steal", target, start_s, random_.draw_uniform(3, kDurationS - start_s));
      append("share = {}\n", choose({0.2, 0.5, 0.7}));
      append("burst_ms = {}\n", choose({"[2, 50]", "[50, 400]", "[50, 1000]"}));
    }
    if (viewer_gateway_count_ > 0 && random_.draw_bernoulli(0.5)) {
      append_transient_event("throttle_wired", fmt::format("gateway:{}", gateway_count_));
      append("rate_mbit_s = {}\n", choose({1.0, 3.0}));
    }
    if (random_.draw_bernoulli(0.5)) append_transient_event(choose({"kill", "power_loss"}), "archive:0");
  }

  std::string take_text() { return fmt::format("drain_s = {}\n{}", drain_s_, text_); }

 private:
  template <typename... Arguments>
  void append(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    text_ += fmt::format(format, std::forward<Arguments>(arguments)...);
  }

  // Each call draws at most once, because the evaluation order of arguments is unspecified.
  int draw_integer(int min, int max) { return min + static_cast<int>(random_.draw_index(max - min + 1)); }
  template <typename Value>
  Value choose(std::initializer_list<Value> values) {
    return *(values.begin() + random_.draw_index(values.size()));
  }
  std::string draw_node(std::string_view role, int count) {
    return fmt::format("{}:{}", role, draw_integer(0, count - 1));
  }
  std::array<double, 2> draw_position_km() {
    return {random_.draw_uniform(0, width_km_), random_.draw_uniform(0, height_km_)};
  }

  void append_dense_topology(int min_gateway_count = 1, int camera_factor = 1) {
    width_km_ = draw_integer(8, 13);
    height_km_ = draw_integer(4, 6);
    camera_count_ = camera_factor * draw_integer(2, 5);
    gateway_count_ = std::max(choose({1, 2, 2, 2, 3}), min_gateway_count);
    archive_count_ = choose({3, 3, 3, 4, 5});
    append("\n[topology]\nwidth_km = {}\nheight_km = {}\nrelay_count = {}\n", width_km_, height_km_,
           width_km_ * height_km_ * 2 / 3);
    append("camera_count = {}\narchive_count = {}\n", camera_count_, archive_count_);
    if (viewer_gateway_count_ > 0) append("viewer_gateway_count = {}\n", viewer_gateway_count_);
    // The gateways stand in the west, so that routes have several hops.
    append("camera_hops = [2, 12]\ngateway_positions_km = [");
    for (int gateway = 0; gateway < gateway_count_; ++gateway) {
      append("[{:.1f}, {:.1f}], ", random_.draw_uniform(0, 3), height_km_ * (gateway + 0.5) / gateway_count_);
    }
    append("]\n");
    if (random_.draw_bernoulli(0.5)) {
      const double ridge_km = random_.draw_uniform(4.5, width_km_ - 2);
      append("void = [{{polygon_km = [[{0:.1f}, -1], [{0:.1f}, {1:.1f}]]}}]\n", ridge_km, height_km_ * 0.6);
    }
  }

  // Returns whether links differ in rate.
  bool append_scheduled_radio() {
    const bool has_link_rates = random_.draw_bernoulli(0.8);
    append("\n[radio]\nmac_scheduler = true\nlink_rates = {}\n", has_link_rates);
    append("rate_mbit_s = {}\n", choose({130, 130, 300}));
    if (random_.draw_bernoulli(0.25)) {
      append("channels = 3\n");
    } else {
      append("relay_sectors = {}\n", choose({1, 1, 2, 4}));
      append("gateway_sectors = {}\n", choose({1, 4, 64}));
    }
    append("half_duplex = {}\n", random_.draw_bernoulli(0.8));
    append("{}\n", choose({"loss = [0.1, 0.1]\nburst_ms = [0.05, 0.05]", "loss = [0.05, 0.40]"}));
    append("configured_rate_factor = {}\n", choose({1, 0}));
    append("queue_frames = {}\n", choose({256, 1000}));
    append("access_overhead_us = {}\n", choose({100, 200, 400}));
    append("mac_retry_limit = {}\n", choose({2, 7, 7}));
    append("hop_delay_ms = {}\n", choose({"2", "2", "[0.5, 3]", "[2.5, 7.5]"}));
    return has_link_rates;
  }

  void append_fifo_radio() {
    const bool has_retries = random_.draw_bernoulli(0.9);
    append("\n[radio]\nloss = {}\n", has_retries ? "[0.05, 0.40]" : "[0.01, 0.03]");
    append("rate_mbit_s = {}\n", choose({5, 20, 60}));
    append("corruption_rate = {0}\nduplication_rate = {0}\n", choose({0.0001, 0.01}));
    append("configured_rate_factor = {}\n", choose({1, 1, 0, 10}));
    append("fade_loss = {}\n", choose({1.0, 1.0, 0.95}));
    append("queue_frames = {}\n", choose({64, 256, 256, 1000}));
    append("access_overhead_us = {}\n", choose({0, 0, 150, 400}));
    append("half_duplex = {}\n", random_.draw_bernoulli(0.3));
    append("mac_retry_limit = {}\n", choose({0, 0, 3, 7}));
    append("hop_delay_ms = {}\n", choose({"2", "2", "[0.5, 3]", "[2.5, 7.5]"}));
    if (!has_retries) append("\n[protocol]\nlink_retry_limit = 0\n");
  }

  // Relays stand about 1 km apart, so each has few neighbors and a detour is long.
  void append_sparse_map(int archive_count) {
    const bool is_ring = random_.draw_bernoulli(0.6);
    width_km_ = is_ring ? draw_integer(7, 10) : draw_integer(15, 30);
    height_km_ = is_ring ? width_km_ : 1;
    camera_count_ = draw_integer(2, 4);
    gateway_count_ = choose({1, 2, 2});
    archive_count_ = archive_count;
    append("\n[topology]\nwidth_km = {}\nheight_km = {}\nrelay_count = {}\n", width_km_, height_km_,
           is_ring ? 4 * (width_km_ - 1) : width_km_);
    append("archive_count = {}\n", archive_count_);
    append("camera_count = {}\ncamera_hops = [2, 15]\ngateway_positions_km = [[0.5, 0.5]", camera_count_);
    if (gateway_count_ == 2) append(", [{}, 0.5]", choose({2.0, width_km_ - 0.5}));
    append("]\n");
    if (is_ring)
      append("void = [{{polygon_km = [[1.2, 1.2], [{0}, 1.2], [{0}, {0}], [1.2, {0}]]}}]\n", width_km_ - 1.2);
    append("\n[radio]\nrate_mbit_s = {}\n", choose({5, 20, 60}));
    append("configured_rate_factor = {}\n", choose({1, 0}));
    append("hop_delay_ms = {}\n", choose({"2", "2", "15", "30", "[1, 10]", "[2, 30]"}));
    append("\n[wired]\ndelay_ms = {}\n", choose({0, 0, 20, 60}));
  }

  void append_lasting_mesh_fault() {
    const std::string_view action = choose({"kill", "kill", "isolate", "one_way_links"});
    const std::string_view target = choose({"busiest_relays:1", "busiest_relays:2", "random_relays:3"});
    // A permanent fault could leave a camera without a path, and so without a recovery.
    const double duration_s = choose({0.5, 12.0, 20.0});
    append_event(action, target, random_.draw_uniform(0, kDurationS / 2), duration_s);
  }

  // A power loss at the gateways' site, which may include the archive nodes and the nearest relays.
  void append_site_restart() {
    const double start_s = random_.draw_uniform(0, kDurationS / 2);
    const double duration_s = choose({0.5, 4.0, 15.0});
    const auto restart_nodes = [&](std::string_view role, int count) {
      for (int index = 0; index < count; ++index) {
        append_event("power_loss", fmt::format("{}:{}", role, index), start_s, duration_s + random_.draw_uniform(0, 2));
      }
    };
    restart_nodes("gateway", gateway_count_);
    if (random_.draw_bernoulli(0.5)) restart_nodes("archive", archive_count_);
    if (random_.draw_bernoulli(0.5)) append_event("kill", "area:0.5:0.5:4", start_s, duration_s);
  }

  // Of the gateways and archive nodes, in a random order.
  void append_rolling_restart(double start_s) {
    std::vector<std::string> nodes;
    nodes.reserve(gateway_count_ + archive_count_);
    for (int index = 0; index < gateway_count_; ++index) nodes.push_back(fmt::format("gateway:{}", index));
    for (int index = 0; index < archive_count_; ++index) nodes.push_back(fmt::format("archive:{}", index));
    std::ranges::shuffle(nodes, random_);
    for (const std::string& node : nodes) {
      start_s += random_.draw_uniform(0.1, 1);
      append_event("kill", node, start_s, 0.1);
    }
  }

  // Longer than a quota holds, or for good.
  void append_lasting_archive_fault() {
    const std::string_view action = choose({"kill", "isolate", "disk_full"});
    const std::string target = draw_node("archive", archive_count_);
    const double start_s = random_.draw_uniform(0, kDurationS / 2);
    append_event(action, target, start_s, choose({30.0, 50.0, -1.0}));
  }

  void append_workload() {
    const bool is_night = random_.draw_bernoulli(0.15);
    bitrate_kbit_s_ = is_night ? draw_integer(10, 40) : draw_integer(50, 300);
    append("\n[video]\nbitrate_spread = 0.3\nbitrate_kbit_s = {}\n", bitrate_kbit_s_);
    append("frame_rate = {}\n", is_night ? choose({2, 5}) : choose({10, 15, 30}));
    append("gop_s = {}\n", is_night ? choose({2.0, 4.8}) : choose({0.5, 1.0, 2.0}));
    append("substream_ratio = {}\n", choose({0.1, 0.1, 0.0}));
    append("\n[viewers]\ncount = 2\ncameras_per_viewer = 2\nswitch_interval_s = 3\nslow_count = {}\n",
           draw_integer(0, 1));
    append("\n[archive]\nsegment_mib = {}\n", choose({0.05, 0.25, 1.0}));
    if (random_.draw_bernoulli(0.15)) append("retention_s = {}\n", draw_integer(15, 25));
    if (random_.draw_bernoulli(0.15)) append("quota_mib = {}\n", draw_integer(2, 4));
  }

  // A negative `duration_s` makes the fault permanent.
  void append_event(std::string_view action, std::string_view target, double start_s, double duration_s) {
    append("\n[[event]]\nat_s = {:.3f}\naction = \"{}\"\n", start_s, action);
    if (!target.empty()) append("target = \"{}\"\n", target);
    if (duration_s >= 0) append("duration_s = {:.3f}\n", duration_s);
    if (action == "rollback") append("snapshot_at_s = {:.3f}\n", random_.draw_uniform(0, start_s));
    if (action == "throttle") append("factor = {}\n", choose({0.1, 0.25, 0.5}));
    if (action == "surge") append("factor = {}\n", choose({0.05, 2.0, 5.0, 10.0}));
    if (action == "clock_step") append("offset_s = {}\n", choose({-4e8, -3600.0, -3.0, 3.0, 3600.0, 4e8}));
    if (action == "bit_rot") append("bit_count = {}\n", choose({1, 5, 50}));
    if (action != "weather") return;
    append("center_km = [{:.1f}]\nradius_km = 4\nvelocity_km_s = [0.5, 0]\n", fmt::join(draw_position_km(), ", "));
    append("extra_loss = 0.25\nramp_s = {}\n", draw_integer(0, 2));
  }

  // The fault ends within the measured interval.
  void append_transient_event(std::string_view action, std::string_view target) {
    const double duration_s = choose({0.05, 0.5, 3.0, 8.0});
    append_event(action, target, random_.draw_uniform(0, kDurationS - duration_s), duration_s);
  }

  void append_mesh_fault() {
    const std::string_view action =
        choose({"kill", "kill", "pause", "isolate", "one_way_links", "throttle", "weather", "clock_step"});
    const std::string_view kind =
        choose({"busiest_relays:", "busiest_relays:", "random_relays:", "gateway_neighbors:0:"});
    std::string target = fmt::format("{}{}", kind, draw_integer(1, 6));
    if (random_.draw_bernoulli(0.25)) target = fmt::format("area:{:.1f}:2", fmt::join(draw_position_km(), ":"));
    append_transient_event(action, action == "weather" ? "" : target);
  }

  void append_camera_fault() {
    const std::string_view action =
        choose({"kill", "power_loss", "wipe", "rollback", "pause", "isolate", "one_way_links", "surge", "clock_step",
                "focus", "disk_full", "fsync_failure", "bit_rot"});
    append_transient_event(action, random_.draw_bernoulli(0.2) ? "all_cameras" : draw_node("camera", camera_count_));
  }

  void append_slow_cpu() {
    const std::string gateway = draw_node("gateway", gateway_count_);
    append_transient_event("slow_cpu",
                           choose<std::string_view>({"all_relays", "busiest_relays:2", "all_cameras", gateway}));
    append("wakeup_us = {}\n", choose({100, 500, 5000}));
    append("frame_us = {}\n", choose({40, 120, 1000}));
  }

  // A slow connection to the IP camera, or a stall that buffers or drops its frames and may catch up slowly.
  void append_source_fault() {
    const std::string target = random_.draw_bernoulli(0.2) ? "all_cameras" : draw_node("camera", camera_count_);
    if (random_.draw_bernoulli(0.2)) {
      append_transient_event("slow_source", target);
      return append("speed = {}\n", choose({0.5, 0.9}));
    }
    const double stall_s = choose({0.2, 1.0, 4.0});
    const double start_s = random_.draw_uniform(0, kDurationS - 3 * stall_s);
    append_event("slow_source", target, start_s, stall_s);
    append("speed = 0\nbuffer_s = {}\n", choose({0.0, 0.5, 10.0}));
    if (random_.draw_bernoulli(0.5)) return;
    append_event("slow_source", target, start_s, 3 * stall_s);
    append("speed = {}\n", choose({1.2, 1.5}));
  }

  // A gateway's link is slow only briefly, since the viewers' live video needs it.
  void append_slow_wired_link() {
    if (random_.draw_bernoulli(0.25)) {
      const std::string gateway = draw_node("gateway", gateway_count_);
      append_event("throttle_wired", gateway, random_.draw_uniform(0, kDurationS - 2), 2);
    } else {
      append_transient_event("throttle_wired", draw_node("archive", archive_count_));
    }
    append("rate_mbit_s = {}\n", choose({0.2, 1.0, 5.0}));
  }

  void append_gateway_fault() {
    const std::string_view action =
        choose({"kill", "kill", "pause", "isolate", "isolate_wired", "isolate_radio", "clock_step"});
    append_transient_event(action, draw_node("gateway", gateway_count_));
  }

  // Cuts the wired link between any two of the gateways and archive nodes.
  void append_partition() {
    const int gateway_count = gateway_count_ + viewer_gateway_count_;
    const int node_count = gateway_count + archive_count_;
    const auto format_node = [&](int index) {
      return index < gateway_count ? fmt::format("gateway:{}", index)
                                   : fmt::format("archive:{}", index - gateway_count);
    };
    const int index = draw_integer(0, node_count - 1);
    append_transient_event("partition", format_node(index));
    append("peer = \"{}\"\n", format_node((index + draw_integer(1, node_count - 1)) % node_count));
  }

  // The second boot ends without a handshake. The third reboot may come before or after the next one.
  void append_reboots_without_a_route() {
    const std::string camera = draw_node("camera", camera_count_);
    append_event("isolate", camera, 0, 12);
    for (const double start_s : {0.0, 8.0, random_.draw_uniform(10, kDurationS - 1)}) {
      append_event(choose({"kill", "power_loss"}), camera, start_s, 0.2);
    }
  }

  // Any archive node may fail in a way that keeps its synced data. Only one at a time may lose data.
  void append_wired_faults() {
    std::vector<std::string> archives;
    archives.reserve(archive_count_);
    for (int index = 0; index < archive_count_; ++index) archives.push_back(fmt::format("archive:{}", index));
    std::ranges::shuffle(archives, random_);
    for (int count = draw_integer(0, 2); count > 0; --count) append_gateway_fault();
    const int pattern = draw_integer(0, 9);
    if (pattern == 0) return append_successive_wipes(archives);
    if (pattern == 1) return append_stale_read_back(archives);
    if (pattern <= 3) append_site_power_loss(archives);
    for (int count = draw_integer(0, 3); count > 0; --count) {
      const std::string_view action =
          choose({"kill", "power_loss", "pause", "isolate", "disk_full", "fsync_failure", "clock_step"});
      append_transient_event(action, draw_node("archive", archive_count_));
    }
    for (int count = draw_integer(0, 2); count > 0; --count)
      append_transient_event(choose({"wipe", "rollback", "bit_rot"}), archives[0]);
    if (!random_.draw_bernoulli(0.3)) return;
    append_event("kill", archives[0], random_.draw_uniform(0, kDurationS + drain_s_ - 1), -1);
    if (drain_s_ > kShortDrainS) drain_s_ += kLookupTimeoutS;
  }

  // Saved blocks survive only if each node restores its copies before the next one loses its own.
  void append_successive_wipes(const std::vector<std::string>& archives) {
    for (int index = 0; index < 3; ++index) append_event("wipe", archives[index], 2 + 10 * index, 0.5);
  }

  // The read-back starts with one stale node, one empty node, and the only complete node paused.
  void append_stale_read_back(const std::vector<std::string>& archives) {
    const double restart_s = kDurationS + drain_s_ - 0.5;
    const double start_s = random_.draw_uniform(0, kDurationS / 2);
    append_event("kill", archives[0], start_s, restart_s - start_s);
    append_event("wipe", archives[1], restart_s - 1, 1);
    append_event("pause", archives[2], restart_s - 0.5, 2.5);
  }

  // The cameras and gateways forget the epochs and the clocks go back, so only the archive can order the next boots.
  // Promise 2 then needs every gateway to reach an archive node that has the latest epochs. That rules out another
  // reboot of a camera, the isolation of a gateway's wired side, and a fault of a second archive node.
  void append_epoch_loss() {
    const double start_s = random_.draw_uniform(0, kDurationS - 4);
    append_event(choose({"wipe", "rollback"}), "all_cameras", start_s, 1);
    for (int gateway = 0; gateway < gateway_count_; ++gateway) {
      const std::string target = fmt::format("gateway:{}", gateway);
      append_event("kill", target, start_s, random_.draw_uniform(0.1, 2));
      append("\n[[event]]\nat_s = {:.3f}\naction = \"clock_step\"\ntarget = \"{}\"\noffset_s = -3600\n", start_s,
             target);
    }
    const std::string_view archive_action = choose({"kill", "power_loss", "pause", "isolate", "wipe", "rollback"});
    append_event(archive_action, draw_node("archive", archive_count_), start_s, 4);
    for (int count = draw_integer(0, 3); count > 0; --count) {
      const std::string_view action = choose({"pause", "isolate", "one_way_links", "clock_step", "fsync_failure"});
      append_transient_event(action, draw_node("camera", camera_count_));
    }
    for (int count = draw_integer(0, 2); count > 0; --count) {
      const std::string_view action = choose({"kill", "pause", "isolate_radio"});
      append_transient_event(action, draw_node("gateway", gateway_count_));
    }
  }

  // Only what was synced before its ack survives.
  void append_site_power_loss(const std::vector<std::string>& archives) {
    const double start_s = random_.draw_uniform(0, kDurationS - 2);
    for (const std::string& archive : archives)
      append_event("power_loss", archive, start_s, random_.draw_uniform(0.2, 2));
  }

  Random random_;
  double drain_s_;
  std::string text_;
  int width_km_ = 0;
  int height_km_ = 0;
  int camera_count_ = 0;
  int gateway_count_ = 0;
  int archive_count_ = 0;
  int viewer_gateway_count_ = 0;
  int bitrate_kbit_s_ = 0;
};

}  // namespace

std::string generate_campaign_scenario(std::uint64_t seed) {
  ScenarioGenerator generator(seed, SeedStream::kCampaign, seed % 3 == 0 ? to_seconds(kRecoveryDrain) : kShortDrainS);
  generator.append_dense_scenario(seed);
  return generator.take_text();
}

std::string generate_membership_scenario(std::uint64_t seed) {
  ScenarioGenerator generator(seed, SeedStream::kMembershipCampaign, to_seconds(kRecoveryDrain));
  generator.append_membership_scenario();
  return generator.take_text();
}

std::string generate_radio_scenario(std::uint64_t seed) {
  ScenarioGenerator generator(seed, SeedStream::kRadioCampaign, to_seconds(kRecoveryDrain));
  generator.append_radio_scenario();
  return generator.take_text();
}

std::string generate_uplink_scenario(std::uint64_t seed) {
  ScenarioGenerator generator(seed, SeedStream::kUplinkCampaign, to_seconds(kRecoveryDrain));
  generator.append_uplink_scenario();
  return generator.take_text();
}

std::string generate_shortage_scenario(std::uint64_t seed) {
  ScenarioGenerator generator(seed, SeedStream::kUplinkCampaign, to_seconds(kRecoveryDrain));
  generator.append_shortage_scenario();
  return generator.take_text();
}

std::string generate_steal_scenario(std::uint64_t seed) {
  ScenarioGenerator generator(seed, SeedStream::kStealCampaign, to_seconds(kRecoveryDrain));
  generator.append_steal_scenario();
  return generator.take_text();
}

std::string generate_disk_scenario(std::uint64_t seed) {
  ScenarioGenerator generator(seed, SeedStream::kDiskCampaign, to_seconds(kRecoveryDrain));
  generator.append_disk_scenario();
  return generator.take_text();
}

std::string generate_sparse_scenario(std::uint64_t seed) {
  ScenarioGenerator generator(seed, SeedStream::kSparseCampaign, to_seconds(kRecoveryDrain));
  generator.append_sparse_scenario();
  return generator.take_text();
}

}  // namespace ridgeline
