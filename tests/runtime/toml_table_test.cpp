#include "runtime/toml_table.h"

#include "runtime/test_support.h"

namespace ridgeline {
namespace {

TomlTable parse(std::string_view text) { return TomlTable::parse_text(text, "etc/a.toml"); }

TEST(TomlTable, ReadsEveryType) {
  const TomlTable table = parse("i = 3\nn = 4\nb = true\ns = ['x']\np = [[1, 2.5]]\nf = 'k.pem'\n[[t]]\nv = 0.5");
  EXPECT_EQ(table.find_integer("i", 3, 3), 3);
  EXPECT_EQ(table.find_number("n", 0, 9), 4.0);
  EXPECT_EQ(table.find_bool("b"), true);
  EXPECT_EQ(table.find_strings("s"), std::vector<std::string>{"x"});
  EXPECT_EQ(table.find_pairs("p", 0, 9)->at(0), (TomlTable::Pair{1, 2.5}));
  EXPECT_EQ(table.find_path("f"), "etc/k.pem");
  EXPECT_EQ(table.get_tables("t").at(0).find_scalar_text("v"), "0.5");
  EXPECT_EQ(table.get_table("absent").find_string("key"), std::nullopt);
  EXPECT_NO_THROW(table.reject_unknown_keys());
}

TEST(TomlTable, NamesFileLineKeyAndValue) {
  const TomlTable table = parse("[radio]\nrate = 9000\nloss = nan\ncount = 1.5\npair = [1]").get_table("radio");
  EXPECT_THAT([&] { table.find_integer("rate", 64, 1400); },
              throws_config_error("etc/a.toml:2: radio.rate must be an integer in [64, 1400], got 9000"));
  EXPECT_THAT([&] { table.find_number("loss", 0, 1); }, throws_config_error("a.toml:3: radio.loss must be a number"));
  EXPECT_THAT([&] { table.find_integer("count", 0, 9); }, throws_config_error("got 1.5"));
  EXPECT_THAT([&] { table.find_pair("pair", 0, 9); }, throws_config_error("got [1]"));
  EXPECT_THAT([&] { table.require("name", table.find_string("name")); },
              throws_config_error("a.toml:1: radio.name is required"));
}

TEST(TomlTable, RejectsUnknownKeyInsideArrayOfTables) {
  const TomlTable table = parse("[[event]]\nat = 1\n[[event]]\nta = 2");
  for (const TomlTable& event : table.get_tables("event")) event.find_number("at", 0, 9);
  EXPECT_THAT([&] { table.reject_unknown_keys(); }, throws_config_error("a.toml:4: event.ta is an unknown key"));
}

TEST(TomlTable, ReportsSyntaxErrorAndUnreadableFile) {
  EXPECT_THAT([] { parse("a = 1\nb = = 2"); }, throws_config_error("a.toml:2: "));
  EXPECT_THAT([] { TomlTable::parse_file(RIDGELINE_SOURCE_DIRECTORY); }, throws_config_error("Is a directory"));
}

TEST(TomlTable, RejectsDeeplyDottedKeysButNotDotsElsewhere) {
  const std::string dots(100, '.');
  std::string prefix = "# it's " + dots + "\na = \"\\\"" + dots + "\"\nb = '''it's\n" + dots + "\\''''\nc = [";
  for (int index = 0; index < 100; ++index) prefix += "[0.5, 0.5], ";
  prefix += "]\n";
  EXPECT_TRUE(TomlTable::parse_text(prefix + "d.e.f = 0.5", "a.toml").has_key("d"));
  for (const char* part : {"x.", "'='.", "\",\" . "}) {
    std::string key;
    for (int index = 0; index < 100'000; ++index) key += part;
    for (const std::string& line : {key + "x = 1", "[" + key + "x]", "y = {" + key + "x = 1}"}) {
      EXPECT_THAT([&] { TomlTable::parse_text(prefix + line, "a.toml"); },
                  throws_config_error("a.toml:6: a key or unquoted value has more than 16 dots"));
    }
  }
}

}  // namespace
}  // namespace ridgeline
