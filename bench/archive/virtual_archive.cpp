#include <fmt/format.h>

#include <fstream>
#include <numeric>

#include "archive/benchmarks.h"
#include "archive/extent_index.h"
#include "archive/virtual_footage.h"
#include "media/ffmpeg/open_source.h"
#include "media/frame_record.h"
#include "runtime/posix_file_system.h"

namespace ridgeline::archive {
namespace {

using virtual_footage::BlockSizes;
using virtual_footage::kBlocksPerRecord;
using virtual_footage::kFileUs;
using virtual_footage::kFramesPerBlock;

// Writes gop.bin with the first GOP of `video_file`, and zeros.bin with zeros of the same sizes. Returns those sizes.
BlockSizes write_gop_files(const std::filesystem::path& directory, const std::string& video_file) {
  const auto source = open_video_source({.location = video_file});
  BlockSizes sizes{};
  Bytes media;
  MonotonicTime now{1s};
  for (std::uint32_t& size_bytes : sizes) {
    const std::size_t offset = media.size();
    for (std::uint32_t frame_count = 0; frame_count < kFramesPerBlock; now = source->get_next_read_time(now)) {
      const std::optional<CapturedFrame> frame = source->read_frame(now);
      if (!frame) continue;
      ++frame_count;
      append_frame_record(frame->frame, media);
      if (frame->frame.is_keyframe) fmt::print("keyframe: {} bytes\n", frame->frame.data.size());
    }
    size_bytes = static_cast<std::uint32_t>(media.size() - offset);
  }
  fmt::print("blocks: {} bytes\n", fmt::join(sizes, ", "));
  for (const char* name : {"gop.bin", "zeros.bin"}) {
    std::ofstream output(directory / name, std::ios::binary);
    output.write(reinterpret_cast<const char*>(sizes.data()), sizeof sizes);
    output.write(reinterpret_cast<const char*>(media.data()), std::ssize(media));
    std::ranges::fill(media, 0);
  }
  return sizes;
}

}  // namespace

void generate_virtual_archive(const std::filesystem::path& directory, const std::string& video_file, int day_count,
                              bool has_disks) {
  constexpr std::int64_t kSegmentsPerTransaction = 256;
  const std::uint32_t stripe_count = has_disks ? virtual_footage::kStripeCount : 1;
  const std::filesystem::path data_directory = directory / "template";
  std::filesystem::create_directories(data_directory);
  std::vector<std::unique_ptr<FileSystem>> disks;
  disks.reserve(virtual_footage::kFootageDiskCount);
  for (std::uint32_t disk = 0; disk < (has_disks ? virtual_footage::kFootageDiskCount : 1); ++disk)
    disks.push_back(make_posix_file_system(has_disks ? data_directory / fmt::format("disk-{}", disk) : data_directory));
  const BlockSizes sizes = write_gop_files(directory, video_file);
  const std::uint64_t record_bytes = virtual_footage::compute_record_bytes(std::reduce(sizes.begin(), sizes.end()));
  const std::int64_t segment_count = day_count * 24h / Duration{kFileUs} + 1;
  ExtentIndex index(data_directory / "index.sqlite", false);
  std::vector<Extent> extents;
  for (std::int64_t file_index = 0; file_index < segment_count * stripe_count; ++file_index) {
    const virtual_footage::VirtualFile file{file_index / stripe_count,
                                            static_cast<std::uint32_t>(file_index % stripe_count), stripe_count};
    const FileNumber number = file.get_number();
    disks[file_index % disks.size()]->open_file(format_file_name(number, FileKind::kChunks));
    const auto first_block = BlockId{1, static_cast<std::uint32_t>(file.segment_index * kBlocksPerRecord)}.to_number();
    const UtcTime begin{Duration{virtual_footage::kStartUtcUs + file.segment_index * kFileUs}};
    for (std::uint32_t record = 0; record < file.get_record_count(); ++record) {
      extents.push_back({file.get_camera(record),
                         {first_block, first_block + kBlocksPerRecord},
                         {begin, begin + Duration{kFileUs}},
                         number,
                         record * record_bytes});
      std::vector<ListedBlock>& keyframes = extents.back().keyframes.emplace();
      for (std::uint32_t position = 0; position < kBlocksPerRecord; position += virtual_footage::kBlocksPerGop)
        keyframes.push_back(
            {first_block + position, begin + position * Duration{virtual_footage::kBlockUs}, sizes[0], true});
    }
    const bool is_batch_end = (file_index + 1) % (kSegmentsPerTransaction * stripe_count) == 0 ||
                              file_index + 1 == segment_count * stripe_count;
    index.add_file({number, file.get_record_count() * record_bytes, StorageTime{Duration{number}}},
                   is_batch_end ? std::exchange(extents, {}) : std::vector<Extent>{});
  }
  fmt::print("{} chunk files, {:.1f} TB\n", segment_count * stripe_count,
             static_cast<double>(segment_count * virtual_footage::kCameraCount * record_bytes) / 1e12);
}

}  // namespace ridgeline::archive
