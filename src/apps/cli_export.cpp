#include <fcntl.h>
#include <fmt/format.h>

#include <boost/algorithm/string/case_conv.hpp>
#include <deque>

#include "apps/cli_gateway.h"
#include "client/websocket/http_client.h"
#include "gateway/http/archive_export.h"
#include "gateway/http/utc_text.h"
#include "runtime/file_descriptor.h"

namespace ridgeline {
namespace {

namespace fs = std::filesystem;
using Clock = std::chrono::steady_clock;

constexpr Duration kProgressInterval = 200ms;

struct ExportOptions {
  GatewayOptions gateway;
  std::string camera;
  std::string output_file;
  std::string begin;
  std::string end;
  double last_s = 0;
  int time_lapse_s = 0;
  bool allows_incomplete = false;
  bool overwrites = false;
  bool prints_json = false;
};

// Takes its name only once it is whole, so a failure or Ctrl-C leaves no truncated file.
class OutputFile {
 public:
  explicit OutputFile(const fs::path& path)
      : path_(path),
        partial_path_(fmt::format("{}.{}.part", path.string(), ::getpid())),
        descriptor_(check_system_call(::open(partial_path_.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0666),
                                      "cannot create " + path.string())) {}
  ~OutputFile() { ::unlink(partial_path_.c_str()); }

  void append(ByteView bytes) { write_all(descriptor_.get(), bytes); }
  void commit() {
    check_system_call(::fsync(descriptor_.get()), "cannot write " + path_.string());
    fs::rename(partial_path_, path_);
  }

 private:
  fs::path path_;
  fs::path partial_path_;
  FileDescriptor descriptor_;
};

ExportRequest make_request(const ExportOptions& options, const Endpoints& endpoints) {
  const std::string extension = boost::to_lower_copy(fs::path(options.output_file).extension().string());
  if (extension != ".mp4" && extension != ".ts") {
    throw ConfigError(fmt::format("FILE must end in .mp4 or .ts, got {}", options.output_file));
  }
  ExportRequest request{.container = extension == ".mp4" ? Container::kMp4 : Container::kMpegTs,
                        .allows_incomplete = options.allows_incomplete};
  if (options.time_lapse_s > 0) request.time_lapse_spacing = options.time_lapse_s * 1s;
  if (options.last_s > 0) {
    // Footage carries the gateway's time, which this host's clock may not match.
    request.end = parse_utc(fetch_json(endpoints, "/api/v1/status").body.at("time")).value();
    request.begin = request.end - from_seconds(options.last_s);
    return request;
  }
  if (options.begin.empty() || options.end.empty()) throw ConfigError("pass --begin and --end, or --last-s");
  request.begin = parse_time_option("--begin", options.begin);
  request.end = parse_time_option("--end", options.end);
  if (request.end <= request.begin) throw ConfigError("--end must be after --begin");
  return request;
}

fs::path make_part_path(const fs::path& first_path, std::size_t part_index) {
  if (part_index == 0) return first_path;
  return first_path.parent_path() /
         fmt::format("{}-part{}{}", first_path.stem().string(), part_index + 1, first_path.extension().string());
}

std::string make_manifest_path(const ExportOptions& options) { return options.output_file + ".manifest.json"; }

void check_replacement(const ExportOptions& options, const fs::path& path) {
  if (options.overwrites || !fs::exists(path)) return;
  throw ConfigError(fmt::format("{} exists; pass --force to replace it", path.string()));
}

std::uint64_t sum_sizes(const ExportManifest& manifest) {
  std::uint64_t size_bytes = 0;
  for (const ExportPart& part : manifest.parts) size_bytes += part.size_bytes;
  return size_bytes;
}

Task<> copy_footage(const ExportOptions& options, ArchiveExport& source, std::deque<OutputFile>& files) {
  const bool is_terminal = ::isatty(STDERR_FILENO) != 0;
  const ExportManifest& manifest = source.get_manifest();
  const ExportRequest& request = manifest.request;
  Clock::time_point next_report = Clock::now() + kProgressInterval;
  while (co_await source.begin_part()) {
    const fs::path path = make_part_path(options.output_file, files.size());
    check_replacement(options, path);
    OutputFile& file = files.emplace_back(path);
    for (ByteView bytes = co_await source.read_bytes(); !bytes.empty(); bytes = co_await source.read_bytes()) {
      file.append(bytes);
      if (Clock::now() < next_report) continue;
      next_report = Clock::now() + (is_terminal ? kProgressInterval : Duration{5s});
      const double ratio =
          to_seconds(manifest.parts.back().spans.back().end - request.begin) / to_seconds(request.end - request.begin);
      fmt::print(stderr, "{:3.0f}% {:.1f} MB{}", 100 * std::clamp(ratio, 0.0, 1.0),
                 static_cast<double>(sum_sizes(manifest)) / 1e6, is_terminal ? "\r" : "\n");
    }
  }
}

void print_summary(const ExportOptions& options, const ExportManifest& manifest, double elapsed_s) {
  if (options.prints_json) {
    nlohmann::ordered_json summary{{"file", options.output_file},
                                   {"manifest_file", make_manifest_path(options)},
                                   {"bytes", sum_sizes(manifest)},
                                   {"elapsed_s", elapsed_s}};
    summary.update(describe_manifest(manifest));
    return print_json(summary);
  }
  const bool is_time_lapse = manifest.request.time_lapse_spacing.has_value();
  for (std::size_t index = 0; index < manifest.parts.size(); ++index) {
    const ExportPart& part = manifest.parts[index];
    fmt::print("{}: {} from {}, {:.1f} MB{}\n", make_part_path(options.output_file, index).string(),
               is_time_lapse ? fmt::format("{} pictures", part.spans.size())
                             : fmt::format("{:.1f} s of footage", to_seconds(sum_durations(part.spans))),
               format_utc(part.spans.front().begin), static_cast<double>(part.size_bytes) / 1e6,
               part.split_cause ? fmt::format(", after a {}", to_string(*part.split_cause)) : "");
  }
  for (const FootageSpan& gap : is_time_lapse ? std::vector<FootageSpan>() : list_gaps(manifest)) {
    fmt::print("gap of {:.1f} s from {}\n", to_seconds(gap.end - gap.begin), format_utc(gap.begin));
  }
  for (const FootageSpan& span : manifest.estimated_spans) {
    fmt::print("estimated dates from {} to {}: the camera node did not know the time\n", format_utc(span.begin),
               format_utc(span.end));
  }
  if (!manifest.is_complete) fmt::print("incomplete: archive nodes that did not answer may hold more\n");
  fmt::print("{}: hashes and gaps; done in {:.1f} s\n", make_manifest_path(options), elapsed_s);
}

// A gateway sees only archive reads, which could be playback.
void report_export(const Endpoints& endpoints, const ExportRequest& request) try {
  request_json(endpoints, http::verb::post, fmt::format("/api/v1/cameras/{}/export-report", request.camera),
               describe_spans({{request.begin, request.end}}).front());
} catch (const std::exception& error) {
  fmt::print(stderr, "the audit log has this export only as a read of the archive: {}\n", error.what());
}

int export_footage(const ExportOptions& options) {
  const Endpoints endpoints = options.gateway.resolve_endpoints();
  ExportRequest request = make_request(options, endpoints);
  check_replacement(options, options.output_file);
  const Clock::time_point start_time = Clock::now();
  RemoteClient client(endpoints, /*is_archive_only=*/true);
  request.camera = client.resolve_camera(options.camera);
  request.camera_name = client.get_camera_name(request.camera);
  ArchiveExport source(client, request);
  std::deque<OutputFile> files;
  try {
    if (!client.run_task(copy_footage(options, source, files)))
      throw std::runtime_error("interrupted; no file written");
  } catch (const IncompleteFootageError& error) {
    throw std::runtime_error(fmt::format("{}; --allow-incomplete exports what they have", error.what()));
  }
  ExportManifest manifest = source.get_manifest();
  for (std::size_t index = 0; index < files.size(); ++index) {
    manifest.parts[index].file_name = make_part_path(options.output_file, index).filename();
  }
  const std::string text = format_manifest(manifest);
  files.emplace_back(make_manifest_path(options))
      .append({reinterpret_cast<const std::uint8_t*>(text.data()), text.size()});
  for (OutputFile& file : files) file.commit();
  print_summary(options, manifest, std::chrono::duration<double>(Clock::now() - start_time).count());
  report_export(endpoints, request);
  return 0;
}

const Subcommand kExport("export", "Save a camera's archived footage as MP4 or MPEG-TS", [](CLI::App& app) {
  auto options = std::make_shared<ExportOptions>();
  app.add_option("CAMERA", options->camera, "The camera's id or name")->required();
  app.add_option("FILE", options->output_file, "The output, ending in .mp4 or .ts")->required();
  auto* begin = app.add_option("--begin", options->begin, "The range's start, such as 2027-01-08T07:30:00Z");
  auto* end = app.add_option("--end", options->end, "The range's end");
  app.add_option("--last-s", options->last_s, "The range is this many seconds up to now")
      ->check(CLI::Range(0.001, 1e9))
      ->excludes(begin, end);
  app.add_option("--time-lapse-s", options->time_lapse_s, "Keep one picture in this many seconds, and play 10 a second")
      ->check(CLI::Range(1, kMaxTimeLapseSpacingSeconds));
  app.add_flag("--allow-incomplete", options->allows_incomplete, "Export even if archive nodes are unavailable");
  app.add_flag("--force", options->overwrites, "Replace FILE if it exists");
  app.add_flag("--json", options->prints_json, "Print the summary as JSON");
  options->gateway.add_options(app);
  return Subcommand::Action([options] { return export_footage(*options); });
});

}  // namespace
}  // namespace ridgeline
