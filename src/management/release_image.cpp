#include "management/release_image.h"

#include "management/record_codec.h"

namespace ridgeline {
namespace {

constexpr std::size_t kChunkDataBytes = kChunkBytes - kHashBytes;

struct ReleaseRecord {
  SignedBytes manifest;
  Bytes image;
};

struct CancellationRecord {
  std::uint64_t serial = 0;
};

constexpr std::size_t compute_image_bytes(std::size_t content_bytes) {
  return content_bytes + (content_bytes + kChunkDataBytes - 1) / kChunkDataBytes * kHashBytes;
}

bool is_complete(const ReleaseManifest& manifest, ByteView image) {
  return image.size() == manifest.image_bytes && count_verified_bytes(manifest, image) == image.size();
}

}  // namespace

const ProgramEntry* ReleaseManifest::find_program(ProgramTarget target) const {
  const auto entry = std::ranges::find(programs, target, &ProgramEntry::target);
  return entry == programs.end() ? nullptr : &*entry;
}

Release make_release(const Signer& signer, std::uint64_t serial, std::vector<ProgramEntry> programs, ByteView content) {
  RIDGELINE_CHECK(!content.empty() && content.size() <= kMaxProgramBytes);
  Bytes image(compute_image_bytes(content.size()));
  ReleaseManifest manifest{serial, static_cast<std::uint32_t>(image.size()), Bytes(kHashBytes), std::move(programs)};
  for (std::uint32_t index = manifest.count_chunks(); index-- > 0;) {
    const MutableByteView chunk = MutableByteView(image).subspan(index * kChunkBytes, manifest.get_chunk_bytes(index));
    std::ranges::copy(content.subspan(index * kChunkDataBytes, chunk.size() - kHashBytes),
                      std::ranges::copy(manifest.first_chunk_hash, chunk.begin()).out);
    manifest.first_chunk_hash = compute_hash(chunk);
  }
  return {signer.sign_content(SignaturePurpose::kRelease, encode_record(RecordType::kManifest, manifest)), manifest,
          SharedBytes(std::move(image))};
}

std::optional<ReleaseManifest> parse_manifest(ByteView content) {
  std::optional<ReleaseManifest> manifest = parse_record<ReleaseManifest>(RecordType::kManifest, content);
  if (!manifest || manifest->serial == 0 || manifest->image_bytes == 0 ||
      manifest->image_bytes > compute_image_bytes(kMaxProgramBytes) || manifest->programs.size() > kMaxProgramCount ||
      manifest->get_chunk_bytes(manifest->count_chunks() - 1) <= kHashBytes) {
    return std::nullopt;
  }
  const auto is_inside = [&](const ProgramEntry& program) {
    return std::uint64_t{program.offset} + program.size_bytes <=
           manifest->image_bytes - manifest->count_chunks() * kHashBytes;
  };
  return std::ranges::all_of(manifest->programs, is_inside) ? manifest : std::nullopt;
}

std::size_t count_verified_bytes(const ReleaseManifest& manifest, ByteView image) {
  ByteView expected_hash = manifest.first_chunk_hash;
  std::size_t offset = 0;
  for (std::uint32_t index = 0; index < manifest.count_chunks(); ++index) {
    if (image.size() - offset < manifest.get_chunk_bytes(index)) break;
    const ByteView chunk = image.subspan(offset, manifest.get_chunk_bytes(index));
    if (!std::ranges::equal(compute_hash(chunk), expected_hash)) break;
    expected_hash = chunk.first(kHashBytes);
    offset += chunk.size();
  }
  return offset;
}

std::optional<Bytes> extract_program(const ReleaseManifest& manifest, ByteView image, ProgramTarget target) {
  const ProgramEntry* const entry = manifest.find_program(target);
  if (entry == nullptr || !is_complete(manifest, image)) return std::nullopt;
  Bytes program;
  program.reserve(entry->size_bytes);
  while (program.size() < entry->size_bytes) {
    const std::size_t position = entry->offset + program.size();
    const std::size_t size_bytes =
        std::min(kChunkDataBytes - position % kChunkDataBytes, entry->size_bytes - program.size());
    ByteWriter(program).write_bytes(
        image.subspan(position + (position / kChunkDataBytes + 1) * kHashBytes, size_bytes));
  }
  return program;
}

Bytes encode_release(const Release& release) {
  const ByteView image = release.image.view();
  return encode_record(RecordType::kRelease, ReleaseRecord{release.signed_manifest, {image.begin(), image.end()}});
}

std::optional<Release> parse_release(ByteView bytes) {
  std::optional<ReleaseRecord> record = parse_record<ReleaseRecord>(RecordType::kRelease, bytes);
  const std::optional<ReleaseManifest> manifest = record ? parse_manifest(record->manifest.content) : std::nullopt;
  if (!manifest || !is_complete(*manifest, record->image)) return std::nullopt;
  return Release{record->manifest, *manifest, SharedBytes(std::move(record->image))};
}

Bytes encode_cancellation(std::uint64_t serial) {
  return encode_record(RecordType::kCancellation, CancellationRecord{serial});
}

std::optional<std::uint64_t> parse_cancellation(ByteView bytes) {
  const std::optional<CancellationRecord> record = parse_record<CancellationRecord>(RecordType::kCancellation, bytes);
  return record ? std::optional(record->serial) : std::nullopt;
}

}  // namespace ridgeline
