// Debian ships fmt and toml++ as shared libraries only. This builds their compiled parts for the static relay.
#define TOML_HEADER_ONLY 0
#define TOML_IMPLEMENTATION
// Syntax errors fail assertions that precede the parser's own checks. NDEBUG would turn them into assumptions.
#define TOML_ASSERT(expression) static_assert(true)
#include <fmt/format-inl.h>
#include <toml++/toml.h>

// The templates that fmt's headers declare extern.
namespace fmt::detail {
template dragonbox::decimal_fp<float> dragonbox::to_decimal(float) noexcept;
template dragonbox::decimal_fp<double> dragonbox::to_decimal(double) noexcept;
template thousands_sep_result<char> thousands_sep_impl(locale_ref);
template char decimal_point_impl(locale_ref);
}  // namespace fmt::detail
