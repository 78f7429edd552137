#pragma once

#include <deque>

#include "testbed/up/up.h"

namespace ridgeline {

// The status line and the warnings of `up` and the demo, on standard error. On a terminal the line updates in place.
class RunDisplay {
 public:
  // Returns options that use this display, which must outlive them, and the node programs beside this executable.
  UpOptions make_options();
  // Call before printing anything else.
  void clear_status_line();

 private:
  void show_progress(const RunProgress& progress);

  std::deque<RunProgress> samples_;
  std::size_t sample_count_ = 0;
  bool has_status_line_ = false;
};

}  // namespace ridgeline
