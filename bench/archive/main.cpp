#include <CLI/CLI.hpp>

#include "archive/benchmarks.h"

int main(int argc, char** argv) try {
  using namespace ridgeline::archive;
  CLI::App app("Measures archive nodes on a real disk, over loopback TCP.");
  app.require_subcommand(1)->option_defaults()->always_capture_default();
  std::string directory;

  ThroughputOptions options;
  CLI::App* throughput = app.add_subcommand("throughput", "Latency to saved under a steady load, then the read rate");
  throughput->add_option("--nodes", options.archive_count)->check(CLI::Range(1, 16));
  throughput->add_option("--rate-mb-s", options.rate_mb_s)->check(CLI::PositiveNumber);
  throughput->add_option("--duration-s", options.duration_s)->check(CLI::PositiveNumber);
  throughput->add_option("--segment-mib", options.segment_mib);
  throughput->add_option("--commit-interval-ms", options.commit_interval_ms);
  throughput->add_flag("--wipe", options.wipe, "Also time the catch-up of a wiped node under load");
  throughput->callback([&] { measure_throughput(directory, options); });

  int day_count = 30;
  std::uint32_t archive_count = 1;
  CLI::App* generate = app.add_subcommand("generate", "Writes the index of 400 cameras, and one full segment");
  generate->add_option("--days", day_count)->check(CLI::PositiveNumber);
  generate->callback([&] { generate_large_index(directory, day_count); });
  CLI::App* restart = app.add_subcommand("restart", "Restart time, seek time and memory on the output of generate");
  restart->add_option("--days", day_count)->check(CLI::PositiveNumber);
  restart->add_option("--nodes", archive_count, "With copies of DIRECTORY/0 in DIRECTORY/1 and so on");
  restart->callback([&] { measure_large_index(directory, day_count, archive_count); });
  std::string video_file;
  bool has_disks = false;
  CLI::App* generate_virtual = app.add_subcommand("generate-virtual", "Writes the footage for measure_disks.py");
  generate_virtual->add_option("--days", day_count)->check(CLI::PositiveNumber);
  generate_virtual->add_option("--video", video_file, "30 frames a second, with a GOP of 2 s")->required();
  generate_virtual->add_flag("--disks", has_disks, "On twelve footage disks");
  generate_virtual->callback([&] { generate_virtual_archive(directory, video_file, day_count, has_disks); });
  for (CLI::App* command : {throughput, generate, restart, generate_virtual}) {
    command->add_option("--directory", directory, "Holds the nodes' data. Delete it afterwards.")->required();
  }

  FeedOptions feed_options;
  CLI::App* feed = app.add_subcommand("feed", "Acts as a gateway for limited_links.py");
  feed->add_option("--gateway", feed_options.gateway)->check(CLI::Range(0, 1));
  feed->add_option("--archive", feed_options.archive_addresses)->required();
  feed->add_option("--block-ms", feed_options.block_ms)->check(CLI::Range(10, 5000));
  feed->add_flag("--disk-model", feed_options.is_for_disk_model, "The whole load, for measure_disks.py");
  feed->callback([&] { run_feed(feed_options); });

  CLI11_PARSE(app, argc, argv);
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
