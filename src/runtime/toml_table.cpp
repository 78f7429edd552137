#include "runtime/toml_table.h"

#include <fmt/format.h>
#include <toml++/toml.h>

#include <algorithm>
#include <unordered_set>

#include "core/error.h"
#include "runtime/text_file.h"

namespace ridgeline {
namespace {

struct Document {
  std::filesystem::path path;
  bool is_secret = false;
  toml::table root;
  toml::table empty_table;
  std::unordered_set<const toml::node*> read_nodes;
};

std::optional<double> convert_number(const toml::node& node, double min, double max) {
  const std::optional<double> value = node.is_number() ? node.value<double>() : std::nullopt;
  return value && *value >= min && *value <= max ? value : std::nullopt;
}

std::optional<TomlTable::Pair> convert_pair(const toml::node& node, double min, double max) {
  const toml::array* array = node.as_array();
  if (array == nullptr || array->size() != 2) return std::nullopt;
  const std::optional<double> first = convert_number(*array->get(0), min, max);
  const std::optional<double> second = convert_number(*array->get(1), min, max);
  if (!first || !second) return std::nullopt;
  return TomlTable::Pair{*first, *second};
}

template <typename T, typename Converter>
std::optional<std::vector<T>> convert_array(const toml::node& node, Converter convert_element) {
  if (!node.is_array()) return std::nullopt;
  std::vector<T> values;
  for (const toml::node& element : *node.as_array()) {
    std::optional<T> value = convert_element(element);
    if (!value) return std::nullopt;
    values.push_back(*std::move(value));
  }
  return values;
}

std::optional<std::string> convert_string(const toml::node& node) { return node.value_exact<std::string>(); }

std::string format_node(const toml::node& node) {
  if (node.is_table()) return "a table";
  if (node.is_string()) return fmt::format("\"{}\"", *convert_string(node));
  if (node.is_integer()) return fmt::to_string(*node.value<std::int64_t>());
  if (node.is_floating_point()) return fmt::to_string(*node.value<double>());
  if (node.is_boolean()) return fmt::to_string(*node.value<bool>());
  if (!node.is_array()) return "a date or time";
  std::vector<std::string> elements;
  for (const toml::node& element : *node.as_array()) elements.push_back(format_node(element));
  return fmt::format("[{}]", fmt::join(elements, ", "));
}

// Returns the index of the last character of the string or comment that starts at `start`.
std::size_t skip_string_or_comment(std::string_view text, std::size_t start) {
  const char quote = text[start];
  if (quote == '#') return std::min(text.find('\n', start), text.size()) - 1;
  const std::string delimiter(text.substr(start).starts_with(std::string(3, quote)) ? 3 : 1, quote);
  std::size_t index = start + delimiter.size();
  while (index < text.size() && !text.substr(index).starts_with(delimiter))
    index += quote == '"' && text[index] == '\\' ? 2 : 1;
  // A multi-line string may end in quotes of its own.
  return delimiter.size() == 1 ? index : std::min(text.find_first_not_of(quote, index), text.size()) - 1;
}

// toml++ limits the nesting of values but not that of dotted keys, over which it recurses.
void check_key_depth(std::string_view text, const std::filesystem::path& path) {
  constexpr int kMaxKeyDotCount = 16;
  int dot_count = 0;
  for (std::size_t index = 0; index < text.size(); ++index) {
    const char character = text[index];
    if (character == '"' || character == '\'' || character == '#') index = skip_string_or_comment(text, index);
    if (character == '\n' || character == ',' || character == '=') dot_count = 0;
    if (character != '.' || ++dot_count <= kMaxKeyDotCount) continue;
    throw ConfigError(fmt::format("{}:{}: a key or unquoted value has more than {} dots", path.string(),
                                  1 + std::ranges::count(text.substr(0, index), '\n'), kMaxKeyDotCount));
  }
}

}  // namespace

struct TomlTable::State {
  std::shared_ptr<Document> document;
  const toml::table* table = nullptr;
  // Empty, or the table's dotted name followed by a dot.
  std::string prefix;

  [[nodiscard]] TomlTable make_child(std::string_view key, const toml::table& child) const {
    return TomlTable(std::make_shared<State>(State{document, &child, fmt::format("{}{}.", prefix, key)}));
  }

  // Marks `key` as read. `convert` returns nothing for a value that is not as `expectation` describes.
  template <typename Converter>
  auto read_value(const TomlTable& owner, std::string_view key, std::string_view expectation, Converter convert) const
      -> decltype(convert(*table)) {
    const toml::node* node = table->get(key);
    if (node == nullptr) return {};
    document->read_nodes.insert(node);
    auto value = convert(*node);
    if (!value && document->is_secret) owner.throw_error(key, fmt::format("must be {}", expectation));
    if (!value) owner.throw_error(key, fmt::format("must be {}, got {}", expectation, format_node(*node)));
    return value;
  }
};

TomlTable TomlTable::parse_file(const std::filesystem::path& path) { return parse_text(read_text_file(path), path); }

TomlTable TomlTable::parse_text(std::string_view text, const std::filesystem::path& path, bool is_secret) {
  check_key_depth(text, path);
  auto document = std::make_shared<Document>();
  document->path = path;
  document->is_secret = is_secret;
  try {
    document->root = toml::parse(text);
  } catch (const toml::parse_error& error) {
    throw ConfigError(fmt::format("{}:{}: {}", path.string(), error.source().begin.line, error.description()));
  }
  return TomlTable(std::make_shared<State>(State{document, &document->root, ""}));
}

bool TomlTable::has_key(std::string_view key) const { return state_->table->contains(key); }

bool TomlTable::has_array(std::string_view key) const { return (*state_->table)[key].is_array(); }

std::vector<std::string> TomlTable::list_keys() const {
  std::vector<std::string> keys;
  for (const auto& [key, node] : *state_->table) keys.emplace_back(key.str());
  return keys;
}

std::optional<std::int64_t> TomlTable::find_integer(std::string_view key, std::int64_t min, std::int64_t max) const {
  return state_->read_value(*this, key, fmt::format("an integer in [{}, {}]", min, max), [&](const toml::node& node) {
    const std::optional<std::int64_t> value = node.value_exact<std::int64_t>();
    return value && *value >= min && *value <= max ? value : std::nullopt;
  });
}

std::optional<double> TomlTable::find_number(std::string_view key, double min, double max) const {
  return state_->read_value(*this, key, fmt::format("a number in [{}, {}]", min, max),
                            [&](const toml::node& node) { return convert_number(node, min, max); });
}

std::optional<bool> TomlTable::find_bool(std::string_view key) const {
  return state_->read_value(*this, key, "true or false",
                            [](const toml::node& node) { return node.value_exact<bool>(); });
}

std::optional<std::string> TomlTable::find_string(std::string_view key) const {
  return state_->read_value(*this, key, "a string", convert_string);
}

std::optional<std::vector<std::string>> TomlTable::find_strings(std::string_view key) const {
  return state_->read_value(*this, key, "an array of strings",
                            [](const toml::node& node) { return convert_array<std::string>(node, convert_string); });
}

std::optional<TomlTable::Pair> TomlTable::find_pair(std::string_view key, double min, double max) const {
  return state_->read_value(*this, key, fmt::format("an array of two numbers in [{}, {}]", min, max),
                            [&](const toml::node& node) { return convert_pair(node, min, max); });
}

std::optional<std::vector<TomlTable::Pair>> TomlTable::find_pairs(std::string_view key, double min, double max) const {
  const auto convert_element = [&](const toml::node& node) { return convert_pair(node, min, max); };
  return state_->read_value(*this, key, fmt::format("an array of pairs of numbers in [{}, {}]", min, max),
                            [&](const toml::node& node) { return convert_array<Pair>(node, convert_element); });
}

std::optional<std::filesystem::path> TomlTable::find_path(std::string_view key) const {
  const std::optional<std::string> text = find_string(key);
  if (!text) return std::nullopt;
  if (text->empty()) throw_error(key, "must not be empty");
  return get_file_path().parent_path() / *text;
}

std::optional<std::string> TomlTable::find_scalar_text(std::string_view key) const {
  return state_->read_value(*this, key, "a string, number or boolean", [](const toml::node& node) {
    return node.is_number() || node.is_boolean() ? format_node(node) : convert_string(node);
  });
}

TomlTable TomlTable::get_table(std::string_view key) const {
  const toml::table* child =
      state_->read_value(*this, key, "a table", [](const toml::node& node) { return node.as_table(); });
  return state_->make_child(key, child != nullptr ? *child : state_->document->empty_table);
}

std::vector<TomlTable> TomlTable::get_tables(std::string_view key) const {
  const auto convert_element = [&](const toml::node& node) -> std::optional<TomlTable> {
    if (!node.is_table()) return std::nullopt;
    return state_->make_child(key, *node.as_table());
  };
  return state_
      ->read_value(*this, key, fmt::format("an array of tables, written [[{}{}]]", state_->prefix, key),
                   [&](const toml::node& node) { return convert_array<TomlTable>(node, convert_element); })
      .value_or(std::vector<TomlTable>{});
}

const std::filesystem::path& TomlTable::get_file_path() const { return state_->document->path; }

std::string TomlTable::describe_key(std::string_view key) const {
  const toml::node* node = has_key(key) ? state_->table->get(key) : state_->table;
  const std::uint32_t line = std::max<std::uint32_t>(node->source().begin.line, 1);
  return fmt::format("{}:{}: {}{}", get_file_path().string(), line, state_->prefix, key);
}

void TomlTable::throw_error(std::string_view key, std::string_view message) const {
  throw ConfigError(fmt::format("{} {}", describe_key(key), message));
}

void TomlTable::reject_unknown_keys() const {
  for (const auto& [key, node] : *state_->table) {
    if (!state_->document->read_nodes.contains(&node)) throw_error(key, "is an unknown key");
    if (node.is_table()) get_table(key).reject_unknown_keys();
    if (!node.is_array_of_tables()) continue;
    for (const TomlTable& child : get_tables(key)) child.reject_unknown_keys();
  }
}

}  // namespace ridgeline
