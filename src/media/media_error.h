#pragma once

#include <stdexcept>

namespace ridgeline {

// Video that cannot be read, remuxed or decoded. The message is fit for an operator and holds no credentials.
class MediaError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

}  // namespace ridgeline
