#pragma once

#include <array>
#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace ridgeline {

// A strict view of one table of a TOML document. Every method throws a ConfigError that names the file, the line and
// the key. A find_ method returns nothing for an absent key.
// Copies share the document, and the record of the keys that have been read.
class TomlTable {
 public:
  using Pair = std::array<double, 2>;

  static TomlTable parse_file(const std::filesystem::path& path);
  // With `is_secret`, an error of type or range omits the value.
  static TomlTable parse_text(std::string_view text, const std::filesystem::path& path, bool is_secret = false);

  [[nodiscard]] bool has_key(std::string_view key) const;
  [[nodiscard]] bool has_array(std::string_view key) const;
  // Sorted.
  [[nodiscard]] std::vector<std::string> list_keys() const;

  // Bounds are inclusive. A number may be written as an integer.
  std::optional<std::int64_t> find_integer(std::string_view key, std::int64_t min, std::int64_t max) const;
  std::optional<double> find_number(std::string_view key, double min, double max) const;
  std::optional<bool> find_bool(std::string_view key) const;
  std::optional<std::string> find_string(std::string_view key) const;
  std::optional<std::vector<std::string>> find_strings(std::string_view key) const;
  // [a, b] and [[a, b], ...], with every number in [min, max].
  std::optional<Pair> find_pair(std::string_view key, double min, double max) const;
  std::optional<std::vector<Pair>> find_pairs(std::string_view key, double min, double max) const;
  // A relative path is resolved against the document's directory.
  std::optional<std::filesystem::path> find_path(std::string_view key) const;
  // A string, number or boolean as text.
  std::optional<std::string> find_scalar_text(std::string_view key) const;

  // Returns the value that a find_ method returned for `key`, or throws if the key is absent.
  template <typename T>
  T require(std::string_view key, std::optional<T> value) const {
    if (!value) throw_error(key, "is required");
    return *std::move(value);
  }

  // An absent table is empty, and so is an absent array of tables.
  TomlTable get_table(std::string_view key) const;
  std::vector<TomlTable> get_tables(std::string_view key) const;

  [[nodiscard]] const std::filesystem::path& get_file_path() const;
  // "FILE:LINE: TABLE.KEY", with the table's line if `key` is absent.
  [[nodiscard]] std::string describe_key(std::string_view key) const;
  // Throws ConfigError("FILE:LINE: TABLE.KEY MESSAGE").
  [[noreturn]] void throw_error(std::string_view key, std::string_view message) const;
  // Throws for the first key in this table or below it that no method has read. Call it last, on the root.
  void reject_unknown_keys() const;

 private:
  struct State;
  explicit TomlTable(std::shared_ptr<const State> state) : state_(std::move(state)) {}

  std::shared_ptr<const State> state_;
};

}  // namespace ridgeline
