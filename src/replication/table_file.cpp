#include "replication/table_file.h"

#include <xxhash.h>

#include <system_error>

#include "core/byte_io.h"
#include "core/error.h"
#include "core/state_file.h"
#include "replication/table_messages.h"

namespace ridgeline {

TableFile read_table_file(FileSystem& file_system) try {
  const std::unique_ptr<File> file = file_system.open_existing_file(kTableFileName);
  const SharedBytes content = file->read(0, file->get_size());
  TableFile table;
  for (ByteReader reader(content.view()); reader.get_remaining_size() > 0;) {
    const auto checksum = reader.read<std::uint64_t>();
    const ByteView encoded = reader.read_bytes(reader.read<std::uint32_t>());
    if (!reader.is_valid() || XXH3_64bits(encoded.data(), encoded.size()) != checksum) return table;
    std::optional<TableMessage> message = parse_table_message({Bytes(encoded.begin(), encoded.end())});
    auto* update = message ? std::get_if<TableUpdate>(&*message) : nullptr;
    if (update == nullptr) throw ConfigError("the file table has a format version that this program cannot read");
    std::ranges::move(update->records, std::back_inserter(table.records));
  }
  table.is_intact = true;
  return table;
} catch (const std::system_error&) {
  return {};
}

bool write_table_file(FileSystem& file_system, const TableWrite& write) try {
  Bytes bytes;
  ByteWriter writer(bytes);
  for (const Message& message : encode_table_updates(write.records)) {
    writer.write<std::uint64_t>(XXH3_64bits(message.header.data(), message.header.size()));
    writer.write(static_cast<std::uint32_t>(message.header.size()));
    writer.write_bytes(message.header);
  }
  const SharedBytes content(std::move(bytes));
  if (write.replaces_file) return replace_state_file(file_system, kTableFileName, content);
  const std::unique_ptr<File> file = file_system.open_file(kTableFileName);
  // The file has been deleted, so it lacks the earlier records.
  if (file->get_size() == 0) return false;
  file->append({&content, 1});
  file->sync();
  return true;
} catch (const std::system_error&) {
  return false;
}

}  // namespace ridgeline
