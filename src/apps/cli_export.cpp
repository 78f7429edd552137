#include <fcntl.h>
#include <fmt/format.h>

#include <boost/algorithm/string/case_conv.hpp>

#include "apps/cli_gateway.h"
#include "client/websocket/http_client.h"
#include "gateway/http/archive_export.h"
#include "gateway/http/utc_text.h"
#include "runtime/file_descriptor.h"

namespace ridgeline {
namespace {

namespace fs = std::filesystem;
using Clock = std::chrono::steady_clock;

// Shorter differences between the range and its footage are block boundaries, not gaps.
constexpr Duration kMinEdgeGap = 500ms;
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

  void append(ByteView bytes) {
    size_bytes_ += bytes.size();
    write_all(descriptor_.get(), bytes);
  }
  void commit() {
    check_system_call(::fsync(descriptor_.get()), "cannot write " + path_.string());
    fs::rename(partial_path_, path_);
  }
  [[nodiscard]] std::uint64_t get_size_bytes() const { return size_bytes_; }

 private:
  fs::path path_;
  fs::path partial_path_;
  FileDescriptor descriptor_;
  std::uint64_t size_bytes_ = 0;
};

UtcTime parse_time_option(const char* name, const std::string& text) {
  if (const auto time = parse_utc(text)) return *time;
  throw ConfigError(fmt::format("{} must be {}, got \"{}\"", name, kUtcSyntax, text));
}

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

Task<> copy_footage(ArchiveExport& source, const ExportRequest& request, OutputFile& file) {
  const bool is_terminal = ::isatty(STDERR_FILENO) != 0;
  Clock::time_point next_report = Clock::now() + kProgressInterval;
  for (ByteView bytes = co_await source.read_bytes(); !bytes.empty(); bytes = co_await source.read_bytes()) {
    file.append(bytes);
    if (Clock::now() < next_report) continue;
    next_report = Clock::now() + (is_terminal ? kProgressInterval : Duration{5s});
    const double ratio =
        to_seconds(source.get_spans().back().end - request.begin) / to_seconds(request.end - request.begin);
    fmt::print(stderr, "{:3.0f}% {:.1f} MB{}", 100 * std::clamp(ratio, 0.0, 1.0),
               static_cast<double>(file.get_size_bytes()) / 1e6, is_terminal ? "\r" : "\n");
  }
}

std::vector<FootageSpan> find_gaps(const ExportRequest& request, const std::vector<FootageSpan>& spans) {
  std::vector<FootageSpan> gaps;
  if (spans.front().begin - request.begin >= kMinEdgeGap) gaps.push_back({request.begin, spans.front().begin});
  for (std::size_t index = 1; index < spans.size(); ++index) gaps.push_back({spans[index - 1].end, spans[index].begin});
  if (request.end - spans.back().end >= kMinEdgeGap) gaps.push_back({spans.back().end, request.end});
  return gaps;
}

void print_summary(const ExportOptions& options, const ExportRequest& request, const ArchiveExport& source,
                   std::uint64_t size_bytes, double elapsed_s) {
  const std::vector<FootageSpan>& spans = source.get_spans();
  nlohmann::ordered_json summary{{"file", options.output_file},
                                 {"camera", request.camera},
                                 {"bytes", size_bytes},
                                 {"elapsed_s", elapsed_s},
                                 {"complete", source.is_complete()}};
  std::string contents;
  std::vector<FootageSpan> gaps;
  if (request.time_lapse_spacing) {
    contents = fmt::format("{} pictures", spans.size());
    for (const FootageSpan& span : spans) summary["picture_times"].push_back(format_utc(span.begin));
  } else {
    Duration footage{};
    for (const FootageSpan& span : spans) footage += span.end - span.begin;
    contents = fmt::format("{:.1f} s of footage", to_seconds(footage));
    gaps = find_gaps(request, spans);
    summary.update(
        {{"footage_s", to_seconds(footage)}, {"spans", describe_spans(spans)}, {"gaps", describe_spans(gaps)}});
  }
  if (options.prints_json) return print_json(summary);

  fmt::print("{}: {} from {}, {:.1f} MB in {:.1f} s\n", options.output_file, contents, format_utc(spans.front().begin),
             static_cast<double>(size_bytes) / 1e6, elapsed_s);
  for (const FootageSpan& gap : gaps) {
    fmt::print("gap of {:.1f} s from {}\n", to_seconds(gap.end - gap.begin), format_utc(gap.begin));
  }
  if (!source.is_complete()) fmt::print("incomplete: archive nodes that did not answer may hold more\n");
}

int export_footage(const ExportOptions& options) {
  const Endpoints endpoints = options.gateway.resolve_endpoints();
  ExportRequest request = make_request(options, endpoints);
  if (!options.overwrites && fs::exists(options.output_file)) {
    throw ConfigError(fmt::format("{} exists; pass --force to replace it", options.output_file));
  }
  const Clock::time_point start_time = Clock::now();
  RemoteClient client(endpoints);
  request.camera = client.resolve_camera(options.camera);
  ArchiveExport source(client, request);
  OutputFile file(options.output_file);
  try {
    if (!client.run_task(copy_footage(source, request, file))) throw std::runtime_error("interrupted; no file written");
  } catch (const ArchiveUnavailableError& error) {
    throw std::runtime_error(fmt::format(
        "{}{}", error.what(), request.allows_incomplete ? "" : "; --allow-incomplete exports what they have"));
  }
  file.commit();
  print_summary(options, request, source, file.get_size_bytes(),
                std::chrono::duration<double>(Clock::now() - start_time).count());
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
