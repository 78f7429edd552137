#include "archive/chunk_writer.h"

#include <gmock/gmock.h>

#include "core/random.h"
#include "testbed/simulator/simulated_file_system.h"

namespace ridgeline::archive {
namespace {

constexpr CameraId kCameraCount = 8;
constexpr std::size_t kBufferBytes = 200'000;

struct AccessLog {
  std::vector<std::uint64_t> read_offsets;
  std::size_t write_count = 0;
  std::size_t held_bytes = 0;
  std::size_t max_held_bytes = 0;
};

class LoggingFile final : public File {
 public:
  LoggingFile(std::unique_ptr<File> inner, AccessLog& log) : inner_(std::move(inner)), log_(log) {}

  void append(std::span<const SharedBytes> /*pieces*/) override { ADD_FAILURE() << "unexpected append"; }
  void allocate(std::uint64_t size_bytes) override { inner_->allocate(size_bytes); }
  void write_at(std::uint64_t offset, std::span<const SharedBytes> pieces) override {
    ++log_.write_count;
    for (const SharedBytes& piece : pieces) log_.held_bytes -= std::min(log_.held_bytes, piece.size());
    inner_->write_at(offset, pieces);
  }
  SharedBytes read(std::uint64_t offset, std::size_t size_bytes) override {
    log_.read_offsets.push_back(offset);
    log_.max_held_bytes = std::max(log_.max_held_bytes, log_.held_bytes += size_bytes);
    return inner_->read(offset, size_bytes);
  }
  void sync() override { inner_->sync(); }
  [[nodiscard]] std::uint64_t get_size() const override { return inner_->get_size(); }

 private:
  std::unique_ptr<File> inner_;
  AccessLog& log_;
};

// A segment in which the cameras' blocks of up to 4,000 bytes alternate. Each camera needs two records.
class ChunkWriting : public testing::Test {
 protected:
  ChunkWriting() {
    Random random(1);
    const std::unique_ptr<File> segment = disk.open_file("segment");
    for (std::uint32_t sequence = 0; sequence < kMaxRecordEntries + 10; ++sequence) {
      for (CameraId camera = 0; camera < kCameraCount; ++camera) {
        Bytes bytes(random.draw_index(4000));
        std::ranges::generate(bytes, std::ref(random));
        const SharedBytes media(std::move(bytes));
        blocks.push_back({{.header = {.camera = camera, .id = {1, sequence}},
                           .media_size = static_cast<std::uint32_t>(media.size()),
                           .checksum = compute_checksum(media.view()),
                           .media_offset = segment->get_size()}});
        segment->append({&media, 1});
      }
    }
    std::ranges::sort(blocks, {}, [](const StoredBlock& block) { return get_key(block.entry.header); });
    writer.emplace(blocks, std::make_unique<LoggingFile>(disk.open_file("segment"), log),
                   std::make_unique<LoggingFile>(disk.open_file("chunks"), log),
                   ChunkWriter::Options{.buffer_bytes = kBufferBytes});
    disk.sync_directory();
  }

  // Returns the keys of the blocks that survive a power loss, in file order.
  std::vector<BlockKey> list_durable_keys() {
    disk.lose_power();
    const SharedBytes content = disk.open_file("chunks")->read(0, writer->get_output_size() + 1);
    std::vector<BlockKey> keys;
    for (RecordScanner scanner = make_memory_scanner(content); !scanner.is_finished();) {
      const Record record = scanner.scan_next().value_or(Record{});
      for (const RecordEntry& entry : record.entries) {
        const ByteView media = content.view().subspan(entry.media_offset, entry.media_size);
        if (is_media_intact(media, entry.checksum)) keys.push_back(get_key(entry.header));
      }
    }
    return keys;
  }

  SimulatedFileSystem disk;
  AccessLog log;
  std::vector<StoredBlock> blocks;
  std::optional<ChunkWriter> writer;
};

TEST_F(ChunkWriting, ReadsSequentiallyAndWritesLongRunsInBoundedMemory) {
  while (!writer->is_finished()) writer->run_step(50'000);
  EXPECT_TRUE(std::ranges::is_sorted(log.read_offsets));
  EXPECT_LT(log.max_held_bytes, kBufferBytes + 4000);
  EXPECT_GT(writer->get_output_size() / log.write_count, kBufferBytes / kCameraCount);
  const std::vector<BlockKey> keys = list_durable_keys();
  EXPECT_EQ(keys.size(), blocks.size());
  EXPECT_TRUE(std::ranges::is_sorted(keys));
}

TEST_F(ChunkWriting, WaitsForFailedReadsAndOmitsOnlyTheLostBlock) {
  const RecordEntry& recovered = blocks[5].entry;
  const RecordEntry& lost = blocks[2000].entry;
  const SharedBytes recovered_media = disk.open_file("segment")->read(recovered.media_offset, recovered.media_size);
  disk.flip_bit("segment", recovered.media_offset);
  disk.flip_bit("segment", lost.media_offset);
  writer->run_step(2 * writer->get_output_size());
  ASSERT_FALSE(writer->is_finished());

  const auto fail_read = [](const StoredBlock& /*block*/) -> std::optional<SharedBytes> {
    throw std::system_error(std::make_error_code(std::errc::io_error));
  };
  EXPECT_THROW(writer->retry_failed_reads(fail_read), std::system_error);
  writer->retry_failed_reads([&](const StoredBlock& block) {
    return block.entry.checksum == recovered.checksum ? std::optional(recovered_media) : std::nullopt;
  });
  writer->run_step(50'000);
  ASSERT_TRUE(writer->is_finished());
  EXPECT_TRUE(writer->get_copies()[5].is_intact);
  EXPECT_FALSE(writer->get_copies()[2000].is_intact);
  EXPECT_THAT(list_durable_keys(), testing::AllOf(testing::SizeIs(blocks.size() - 1),
                                                  testing::Not(testing::Contains(get_key(lost.header)))));
}

}  // namespace
}  // namespace ridgeline::archive
