#include <fmt/format.h>
#include <simdjson.h>

#include <algorithm>
#include <unordered_map>
#include <unordered_set>

#include "testbed/analysis/history.h"

namespace ridgeline::analysis {
namespace {

using Kind = ViewerEvent::Kind;

constexpr std::uint64_t kSupportedVersion = 1;
constexpr std::int64_t kMaxFrameCount = 65'535;
constexpr std::string_view kSubstreamSuffix = "_substream";

// Typed access to one line's fields. Errors name the field.
class Fields {
 public:
  explicit Fields(simdjson::dom::object object) : object_(object) {}

  [[nodiscard]] bool has(std::string_view key) const { return object_[key].error() == simdjson::SUCCESS; }
  [[nodiscard]] bool is_null(std::string_view key) const { return get<simdjson::dom::element>(key).is_null(); }

  template <typename Value>
  [[nodiscard]] Value get(std::string_view key) const {
    return convert<Value>(object_[key], key);
  }
  template <typename Value>
  [[nodiscard]] std::optional<Value> find(std::string_view key) const {
    return has(key) ? std::optional(get<Value>(key)) : std::nullopt;
  }
  template <typename Value>
  [[nodiscard]] std::vector<Value> get_array(std::string_view key) const {
    std::vector<Value> values;
    for (const simdjson::dom::element element : get<simdjson::dom::array>(key)) {
      values.push_back(convert<Value>(element, key));
    }
    return values;
  }
  [[nodiscard]] Digest get_digest() const { return std::hash<std::string_view>{}(get<std::string_view>("digest")); }

 private:
  template <typename Value, typename Element>
  static Value convert(const Element& element, std::string_view key) {
    if constexpr (std::is_same_v<Value, Time>) {
      const Time time{convert<std::int64_t>(element, key)};
      if (time <= -kEndOfTime || time >= kEndOfTime) throw HistoryError(fmt::format("\"{}\" is out of range", key));
      return time;
    } else if constexpr (std::is_same_v<Value, std::uint32_t>) {
      const auto index = convert<std::uint64_t>(element, key);
      if (index > kMaxNodeIndex) throw HistoryError(fmt::format("\"{}\" is out of range", key));
      return static_cast<std::uint32_t>(index);
    } else {
      Value value{};
      if (element.get(value) != simdjson::SUCCESS) {
        throw HistoryError(fmt::format("\"{}\" is missing or has the wrong type", key));
      }
      return value;
    }
  }

  simdjson::dom::object object_;
};

struct ReachabilityChange {
  Time time{};
  bool is_reachable = true;
};

// One stream's events in the order they were read.
struct StreamEvents {
  std::unordered_map<BlockNumber, BlockHistory> blocks;
  std::multimap<Digest, BlockHistory> blocks_without_epoch;
  std::map<std::uint32_t, std::vector<ViewerEvent>> viewer_events;
};

struct CameraEvents {
  StreamEvents main;
  StreamEvents substream;
  std::vector<ReachabilityChange> reachability_changes;
};

// Events with equal times keep the order of their file.
template <typename Event>
void sort_by_time(std::vector<Event>& events) {
  if (!std::ranges::is_sorted(events, {}, &Event::time)) std::ranges::stable_sort(events, {}, &Event::time);
}

Capture parse_capture(const Fields& fields) {
  Capture capture{fields.get<Time>("capture_us"), fields.get<Time>("duration_us"), fields.get<std::uint64_t>("bytes"),
                  fields.get<bool>("keyframe"), fields.get_digest()};
  if (capture.duration < Duration{}) throw HistoryError("\"duration_us\" is negative");
  if (fields.has("frame_offsets_us")) {
    capture.frame_offsets = fields.get_array<Time>("frame_offsets_us");
  } else if (fields.has("frames")) {
    const auto frame_count = fields.get<std::int64_t>("frames");
    if (frame_count > kMaxFrameCount) throw HistoryError("\"frames\" is out of range");
    for (std::int64_t index = 0; index < frame_count; ++index) {
      capture.frame_offsets.push_back(capture.duration / frame_count * index);
    }
  }
  if (fields.has("frame_digests")) capture.frame_digests = fields.get_array<FrameDigest>("frame_digests");
  return capture;
}

NodeId parse_node(std::string_view key, std::string_view name) {
  const std::optional<NodeId> node = parse_node_id(name);
  if (!node) throw HistoryError(fmt::format(R"("{}" has the invalid node "{}")", key, name));
  return *node;
}

Fault parse_fault(const Fields& fields, Time time) {
  Fault fault{time, std::string(fields.get<std::string_view>("action")), {}, fields.get<bool>("undo")};
  for (const auto name : fields.get_array<std::string_view>("nodes")) fault.nodes.push_back(parse_node("nodes", name));
  return fault;
}

Congestion parse_congestion(const Fields& fields, Time time) {
  Congestion congestion{{fields.get<Time>("start_us"), time},
                        parse_node("node", fields.get<std::string_view>("node")),
                        fields.get<std::uint32_t>("radio"),
                        fields.get<double>("busy_ratio"),
                        fields.get_array<CameraId>("cameras")};
  std::ranges::sort(congestion.cameras);
  return congestion;
}

ViewerEvent parse_block_receipt(Kind kind, const Fields& fields, Time time) {
  ViewerEvent event{kind, time, fields.get<BlockNumber>("block"), 0, fields.get_digest()};
  if (fields.has("frame_times_us")) event.frame_times = fields.get_array<Time>("frame_times_us");
  event.age = fields.find<Time>("age_us");
  event.date = fields.find<Time>("capture_utc_us");
  return event;
}

ViewerEvent parse_early_frames(const Fields& fields, Time time) {
  ViewerEvent event{.kind = Kind::kEarlyFrames,
                    .time = time,
                    .block = fields.get<BlockNumber>("block"),
                    .frame_times = fields.get_array<Time>("frame_times_us"),
                    .frame_digests = fields.get_array<FrameDigest>("frame_digests"),
                    .first_frame = fields.get<std::uint32_t>("first_frame"),
                    .age = fields.find<Time>("age_us")};
  if (event.frame_times.empty() || event.frame_times.size() != event.frame_digests.size()) {
    throw HistoryError(R"("frame_times_us" and "frame_digests" must have the same nonzero length)");
  }
  return event;
}

std::optional<ViewerEvent> parse_viewer_event(std::string_view event, const Fields& fields, Time time) {
  if (event == "delivered") return parse_block_receipt(Kind::kDelivered, fields, time);
  if (event == "early_frames") return parse_early_frames(fields, time);
  if (event == "recovered") return parse_block_receipt(Kind::kRecovered, fields, time);
  if (event == "primed") return parse_block_receipt(Kind::kPrimed, fields, time);
  if (event == "subscribed") return ViewerEvent{Kind::kSubscribed, time};
  if (event == "unsubscribed") return ViewerEvent{Kind::kUnsubscribed, time};
  if (event != "missing") return std::nullopt;
  const bool is_stall = fields.is_null("last_block");
  return ViewerEvent{.kind = is_stall ? Kind::kStallNotice : Kind::kMissingRange,
                     .time = time,
                     .block = fields.get<BlockNumber>("first_block"),
                     .last_block = is_stall ? 0 : fields.get<BlockNumber>("last_block"),
                     .cause = std::string(fields.find<std::string_view>("cause").value_or("")),
                     .gateway = fields.find<std::uint32_t>("gateway")};
}

std::vector<Period> find_unreachable_periods(std::vector<ReachabilityChange> changes) {
  sort_by_time(changes);
  std::vector<Period> periods;
  bool is_reachable = true;
  for (const ReachabilityChange& change : changes) {
    if (is_reachable && !change.is_reachable) periods.push_back({change.time, kEndOfTime});
    if (!is_reachable && change.is_reachable) periods.back().end = change.time;
    is_reachable = change.is_reachable;
  }
  return periods;
}

bool is_same_capture(const Capture& first, const Capture& second) {
  // A host's clock correction may change between two events.
  constexpr Duration kTolerance = 10ms;
  return first.digest == second.digest && std::chrono::abs(first.time - second.time) < kTolerance;
}

void add_capture(BlockHistory& block, Time time, Capture capture) {
  if (block.capture_count++ == 0) {
    block.close_time = block.numbering_time = time;
    block.capture = std::move(capture);
  } else if (is_same_capture(capture, block.capture)) {
    ++block.repeat_count;
  }
}

// Moves the `captured_without_epoch` event of `block` into it, if it has one.
bool merge_capture_without_epoch(StreamEvents& events, BlockHistory& block) {
  const auto [first, last] = events.blocks_without_epoch.equal_range(block.capture.digest);
  const auto match = std::find_if(
      first, last, [&](const auto& entry) { return is_same_capture(entry.second.capture, block.capture); });
  if (match == last) return false;
  block.close_time = match->second.close_time;
  events.blocks_without_epoch.erase(match);
  return true;
}

// A block that was captured without a final epoch can be live under one number and archived under a higher one. This
// files the archive's events under the first. A block with such events under both numbers remains a duplicate.
void merge_renumbered_blocks(StreamEvents& events) {
  std::map<BlockNumber, BlockHistory*> pending_blocks;
  // By epoch, until when it was provisional. The camera then records a live number together with
  // `captured_without_epoch`, and backfills nothing, so a number that an earlier block gets is a live one too.
  std::map<BlockNumber, Time> provisional_end_times;
  for (auto& [number, block] : events.blocks) {
    const auto match = events.blocks_without_epoch.find(block.capture.digest);
    if (match == events.blocks_without_epoch.end()) continue;
    pending_blocks.emplace(number, &block);
    Time& end_time = provisional_end_times.try_emplace(number >> 32, -kEndOfTime).first->second;
    if (std::chrono::abs(block.numbering_time - match->second.close_time) < 500ms)
      end_time = std::max(end_time, block.numbering_time);
  }
  std::map<Digest, std::pair<BlockNumber, BlockHistory*>> first_blocks;
  for (const auto& [number, block] : pending_blocks) {
    const auto [first_number, first] = first_blocks.try_emplace(block->capture.digest, number, block).first->second;
    const bool has_live_number = first->numbering_time <= provisional_end_times.at(first_number >> 32);
    if (first == block || !has_live_number || first->is_archived() || !block->released.empty() ||
        !is_same_capture(first->capture, block->capture) || block->capture_count != block->repeat_count + 1) {
      continue;
    }
    first->durable = std::move(block->durable);
    first->saved_time = block->saved_time;
    first->read_backs = std::move(block->read_backs);
    first->archive_number = number;
    events.blocks.erase(number);
  }
}

// A pending block gets the epoch that is final when it is backfilled. That can exceed the epoch of later blocks: a
// provisional one, or one that a restored disk has lost. Its number then orders it only in the archive.
void mark_archive_only_blocks(std::vector<BlockHistory>& captured) {
  const BlockHistory* lowest_later_block = nullptr;
  for (auto block = captured.rbegin(); block != captured.rend(); ++block) {
    if (!block->has_epoch) continue;
    if (!lowest_later_block || block->number < lowest_later_block->number) {
      lowest_later_block = &*block;
    } else if (block->has_late_epoch && !block->archive_number && block->decoded.empty() && block->released.empty() &&
               block->numbering_time > lowest_later_block->numbering_time) {
      block->is_archive_only = true;
      block->archive_number = block->number;
    }
  }
}

// Sorts the blocks into `stream.captured` and `stream.uncaptured`, and indexes them.
void arrange_blocks(StreamEvents& events, StreamHistory& stream) {
  merge_renumbered_blocks(events);
  for (auto& [number, block] : events.blocks) {
    block.number = number;
    for (auto* node_events : {&block.decoded, &block.released, &block.durable}) sort_by_time(*node_events);
    // Each boot that backfills such a block records it.
    block.has_late_epoch = merge_capture_without_epoch(events, block);
    if (block.has_late_epoch) block.capture_count -= block.repeat_count;
    (block.capture_count > 0 ? stream.captured : stream.uncaptured).push_back(std::move(block));
  }
  for (auto& [digest, block] : events.blocks_without_epoch) stream.captured.push_back(std::move(block));
  std::ranges::sort(stream.uncaptured, {}, &BlockHistory::number);
  std::ranges::sort(stream.captured, {}, [](const auto& block) { return std::pair(block.capture.time, block.number); });
  mark_archive_only_blocks(stream.captured);

  std::unordered_set<BlockNumber> early_block_numbers;
  for (const auto& [viewer, viewer_events] : stream.viewer_events) {
    for (const ViewerEvent& event : viewer_events) {
      if (event.kind == Kind::kEarlyFrames) early_block_numbers.insert(event.block);
    }
  }
  BlockNumber next_number = 0;
  for (std::size_t index = 0; index < stream.captured.size(); ++index) {
    BlockHistory& block = stream.captured[index];
    if (block.has_epoch && !block.is_archive_only) {
      stream.index_by_number.emplace_back(block.number, index);
      next_number = block.number + 1;
    } else {
      // A block that the camera never closed has used up its number.
      while (early_block_numbers.contains(next_number)) ++next_number;
      block.number = next_number;
    }
  }
  std::ranges::sort(stream.index_by_number);
}

class HistoryBuilder {
 public:
  void add_line(const Fields& fields) {
    auto event = fields.get<std::string_view>("event");
    const auto time = fields.get<Time>("time_us");
    last_time_ = std::max(last_time_, time);
    const bool is_substream = event.ends_with(kSubstreamSuffix);
    if (is_substream) event.remove_suffix(kSubstreamSuffix.size());
    const auto get_stream = [&]() -> StreamEvents& {
      return is_substream ? get_camera(fields).substream : get_camera(fields).main;
    };

    if (std::optional<ViewerEvent> viewer_event = parse_viewer_event(event, fields, time)) {
      const auto viewer = fields.get<std::uint32_t>("viewer");
      if (viewer_event->kind == Kind::kSubscribed || viewer_event->kind == Kind::kUnsubscribed) {
        get_camera(fields).substream.viewer_events[viewer].push_back(*viewer_event);
      }
      get_stream().viewer_events[viewer].push_back(std::move(*viewer_event));
    } else if (event == "captured") {
      add_capture(get_stream().blocks[fields.get<BlockNumber>("block")], time, parse_capture(fields));
    } else if (!is_substream && !add_block_event(event, fields, time)) {
      add_run_event(event, fields, time);
    }
  }

  History build() && {
    if (history_.recording_viewers.empty()) throw HistoryError("the history has no \"interval\" event");
    if (!history_.is_finished) {
      history_.drain_end = last_time_;
      history_.read_back_start = first_read_back_time_;
    }
    sort_by_time(history_.faults);
    for (auto& [camera_id, events] : cameras_) {
      history_.cameras[camera_id] = {build_stream(events.main), build_stream(events.substream),
                                     find_unreachable_periods(std::move(events.reachability_changes))};
    }
    return std::move(history_);
  }

 private:
  CameraEvents& get_camera(const Fields& fields) { return cameras_[fields.get<CameraId>("camera")]; }
  BlockHistory& get_block(const Fields& fields) {
    return get_camera(fields).main.blocks[fields.get<BlockNumber>("block")];
  }

  bool add_block_event(std::string_view event, const Fields& fields, Time time) {
    if (event == "durable") {
      get_block(fields).durable.push_back({time, fields.get<std::uint32_t>("archive")});
    } else if (event == "released") {
      get_block(fields).released.push_back({time, fields.get<std::uint32_t>("gateway")});
    } else if (event == "decoded") {
      get_block(fields).decoded.push_back({time, fields.get<std::uint32_t>("gateway")});
    } else if (event == "sent") {
      BlockHistory& block = get_block(fields);
      block.sent_symbol_count += fields.get<std::uint64_t>("symbols");
      block.is_shed = fields.get<bool>("shed");
    } else if (event == "received") {
      std::optional<std::uint64_t>& symbol_count = get_block(fields).received_symbol_count;
      symbol_count = symbol_count.value_or(0) + fields.get<std::uint64_t>("symbols");
    } else if (event == "saved") {
      std::optional<Time>& saved_time = get_block(fields).saved_time;
      saved_time = std::min(saved_time.value_or(time), time);
    } else if (event == "read_back") {
      get_block(fields).read_backs.push_back(
          {time, fields.get_digest(), fields.find<Time>("capture_utc_us"), fields.has("estimated_date")});
      first_read_back_time_ = std::min(first_read_back_time_, time);
    } else {
      return false;
    }
    return true;
  }

  // Ignores unknown events, since recorders may add their own.
  void add_run_event(std::string_view event, const Fields& fields, Time time) {
    if (event == "captured_without_epoch") {
      BlockHistory block{.has_epoch = false};
      add_capture(block, time, parse_capture(fields));
      get_camera(fields).main.blocks_without_epoch.emplace(fields.get_digest(), std::move(block));
    } else if (event == "reachable") {
      get_camera(fields).reachability_changes.push_back({time, fields.get<bool>("reachable")});
    } else if (event == "fault") {
      history_.faults.push_back(parse_fault(fields, time));
    } else if (event == "congested") {
      history_.congestions.push_back(parse_congestion(fields, time));
    } else if (event == "interval") {
      set_interval(fields);
    } else if (event == "finished") {
      history_.is_finished = true;
      history_.drain_end = fields.get<Time>("drain_end_us");
      history_.read_back_start = fields.find<Time>("read_back_start_us").value_or(history_.drain_end);
      if (fields.has("retention_start_us")) history_.retention_start = fields.get<Time>("retention_start_us");
      history_.retention_bytes = fields.find<std::uint64_t>("retention_bytes");
      if (fields.has("clock_error_us")) history_.clock_error = fields.get<Time>("clock_error_us");
    }
  }

  void set_interval(const Fields& fields) {
    history_.interval = {fields.get<Time>("start_us"), fields.get<Time>("end_us")};
    history_.recording_viewers = fields.get_array<std::uint32_t>("recording_viewers");
    if (history_.recording_viewers.empty()) throw HistoryError("\"recording_viewers\" is empty");
    if (fields.has("simulated")) history_.is_simulated = fields.get<bool>("simulated");
    if (fields.has("link_retry_limit")) {
      history_.is_retransmission_disabled = fields.get<std::int64_t>("link_retry_limit") == 0;
    }
    history_.gateway_count = fields.find<std::uint32_t>("gateway_count").value_or(history_.gateway_count);
    history_.archive_count = fields.find<std::uint32_t>("archive_count").value_or(history_.archive_count);
    history_.origin_date = fields.find<Time>("origin_utc_us");
    if (!fields.has("version")) return;

    if (const auto version = fields.get<std::uint64_t>("version"); version != kSupportedVersion) {
      throw HistoryError(fmt::format("\"version\" must be {}, got {}", kSupportedVersion, version));
    }
    history_.is_versioned = true;
    const auto slow_viewers = fields.get_array<std::uint32_t>("slow_viewers");
    history_.slow_viewers = {slow_viewers.begin(), slow_viewers.end()};
    const auto camera_count = fields.get<std::uint32_t>("camera_count");
    for (CameraId camera = 0; camera < camera_count; ++camera) cameras_.try_emplace(camera);
  }

  StreamHistory build_stream(StreamEvents& events) const {
    StreamHistory stream{.viewer_events = std::move(events.viewer_events)};
    arrange_blocks(events, stream);
    for (auto& [viewer, viewer_events] : stream.viewer_events) sort_by_time(viewer_events);
    // A recording viewer answers for every camera, even if it recorded no subscription.
    for (const std::uint32_t viewer : history_.recording_viewers) {
      std::vector<ViewerEvent>& viewer_events = stream.viewer_events[viewer];
      if (std::ranges::find(viewer_events, Kind::kSubscribed, &ViewerEvent::kind) == viewer_events.end()) {
        viewer_events.insert(viewer_events.begin(), {Kind::kSubscribed, -kEndOfTime});
      }
    }
    return stream;
  }

  History history_;
  std::unordered_map<CameraId, CameraEvents> cameras_;
  Time last_time_ = -kEndOfTime;
  Time first_read_back_time_ = kEndOfTime;
};

void read_file(const std::filesystem::path& path, HistoryBuilder& builder) {
  simdjson::padded_string contents;
  if (!std::filesystem::is_regular_file(path) ||
      simdjson::padded_string::load(path.native()).get(contents) != simdjson::SUCCESS) {
    throw HistoryError(fmt::format("cannot read {}", path.native()));
  }
  simdjson::dom::parser parser;
  std::string_view remaining = contents;
  for (std::size_t line_number = 1; !remaining.empty(); ++line_number) {
    const std::string_view line = remaining.substr(0, remaining.find('\n'));
    remaining.remove_prefix(std::min(line.size() + 1, remaining.size()));
    if (line.find_first_not_of(" \t\r") == std::string_view::npos) continue;
    try {
      simdjson::dom::object object;
      // `contents` has the padding that the parser reads past the end of a line.
      if (parser.parse(line.data(), line.size(), /*realloc_if_needed=*/false).get(object) != simdjson::SUCCESS) {
        throw HistoryError("the line is not a complete JSON object");
      }
      builder.add_line(Fields(object));
    } catch (const HistoryError& error) {
      throw HistoryError(fmt::format("{}:{}: {}", path.native(), line_number, error.what()));
    }
  }
}

}  // namespace

std::optional<std::size_t> StreamHistory::find_index(BlockNumber number) const {
  const auto entry = std::ranges::lower_bound(index_by_number, std::pair<BlockNumber, std::size_t>(number, 0));
  if (entry == index_by_number.end() || entry->first != number) return std::nullopt;
  return entry->second;
}

const BlockHistory* StreamHistory::find_block(BlockNumber number) const {
  const std::optional<std::size_t> index = find_index(number);
  return index ? &captured[*index] : nullptr;
}

History read_history(const std::filesystem::path& output_directory) {
  const std::filesystem::path directory = output_directory / "history";
  std::error_code error;
  std::set<std::filesystem::path> paths;
  for (const auto& entry : std::filesystem::directory_iterator(directory, error)) {
    if (entry.path().extension() == ".jsonl") paths.insert(entry.path());
  }
  if (error) throw HistoryError(fmt::format("cannot read {}: {}", directory.native(), error.message()));

  HistoryBuilder builder;
  for (const std::filesystem::path& path : paths) read_file(path, builder);
  return std::move(builder).build();
}

}  // namespace ridgeline::analysis
