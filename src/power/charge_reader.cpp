#include "power/charge_reader.h"

#include <fmt/format.h>
#include <unistd.h>

#include <charconv>
#include <fstream>
#include <system_error>

#include "power/local_command.h"

namespace ridgeline {
namespace {

constexpr std::size_t kMaxTextBytes = 64;
constexpr std::string_view kWhitespace = " \t\r\n";

std::string read_file(const std::filesystem::path& path) {
  std::ifstream file(path);
  if (!file) throw std::system_error(errno, std::generic_category(), "cannot open " + path.string());
  std::string text(kMaxTextBytes + 1, '\0');
  text.resize(file.read(text.data(), std::ssize(text)).gcount());
  return text;
}

}  // namespace

double read_charge_ratio(const std::filesystem::path& path, Duration command_timeout) {
  const std::string text =
      ::access(path.c_str(), X_OK) == 0 ? run_local_command(path, "", command_timeout) : read_file(path);
  const char* const end = text.data() + text.size();
  double percent = -1;
  const auto result =
      std::from_chars(text.data() + std::min(text.size(), text.find_first_not_of(kWhitespace)), end, percent);
  const bool has_other_text = std::string_view(result.ptr, end).find_first_not_of(" %\t\r\n") != std::string_view::npos;
  if (!has_other_text && percent >= 0 && percent <= 100) return percent / 100;
  throw std::runtime_error(fmt::format("{} must give one percentage from 0 to 100, got {:?}", path.string(), text));
}

}  // namespace ridgeline
