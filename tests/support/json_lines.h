#pragma once

#include <filesystem>
#include <fstream>
#include <nlohmann/json.hpp>
#include <vector>

namespace ridgeline {

// Omits a last line without its newline, which a running process may still be writing.
inline std::vector<nlohmann::json> read_json_lines(const std::filesystem::path& path) {
  std::vector<nlohmann::json> values;
  std::ifstream file(path);
  for (std::string line; std::getline(file, line) && !file.eof();) values.push_back(nlohmann::json::parse(line));
  return values;
}

}  // namespace ridgeline
