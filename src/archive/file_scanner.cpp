#include "archive/file_scanner.h"

namespace ridgeline::archive {

// A step ends at its first error, so that repeating it meets the same one.
FileScanner::Step FileScanner::run_step(FileReader& reader, std::uint64_t offset) {
  constexpr int kRecordsPerStep = 16;
  RecordScanner scanner(reader.make_read_function(), reader.get_size(), offset);
  Step step{.file_size = reader.get_size(), .has_error = reader.has_error()};
  for (int count = 0; count < kRecordsPerStep && !scanner.is_finished() && !step.has_error; ++count) {
    std::optional<Record> record = scanner.scan_next();
    if (record && !record->entries.empty()) step.records.push_back(*std::move(record));
    step.has_error = reader.has_error();
  }
  step.end_offset = scanner.get_offset();
  return step;
}

std::optional<std::vector<Record>> FileScanner::scan_records() {
  if (!step_) {
    step_ = files_->start_read(number_, IoClass::kBackground,
                               [offset = offset_](FileReader& reader) { return run_step(reader, offset); });
  }
  if (!step_->is_done) return std::nullopt;
  Step step = std::move(std::exchange(step_, nullptr)->get_result());
  files_->record_read(number_, offset_, step.has_error);
  if (step.has_error) files_->require_persistent_errors(number_);
  offset_ = step.end_offset;
  file_size_ = step.file_size;
  for (Record& record : step.records) files_->convert_times(number_, record);
  return std::move(step.records);
}

}  // namespace ridgeline::archive
