#include "runtime/terminal_text.h"

#include <gtest/gtest.h>

namespace ridgeline {
namespace {

TEST(TerminalText, ReplacesOnlyControlCharacters) {
  // NOLINTNEXTLINE(misc-misleading-bidirectional)
  EXPECT_EQ(replace_control_characters("a\x1B[2J\u009Bb\u202Ec\u2066d\ne\x7F"), "a [2J b c d e ");
  EXPECT_EQ(replace_control_characters("a\r\nb", "\n"), "a \nb");
  EXPECT_EQ(replace_control_characters("Pe\u00F1a \u00A0\u2013 \u5C71 \u202F"), "Pe\u00F1a \u00A0\u2013 \u5C71 \u202F");
}

}  // namespace
}  // namespace ridgeline
