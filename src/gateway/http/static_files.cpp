#include <fmt/format.h>

#include <regex>

#include "gateway/http/handlers.h"
#include "runtime/text_file.h"

namespace ridgeline {
namespace {

namespace fs = std::filesystem;

std::string_view get_content_type(const fs::path& path) {
  static const std::map<std::string, std::string_view> types{{".html", "text/html; charset=utf-8"},
                                                             {".js", "text/javascript; charset=utf-8"},
                                                             {".css", "text/css; charset=utf-8"},
                                                             {".json", "application/json"},
                                                             {".map", "application/json"},
                                                             {".svg", "image/svg+xml"},
                                                             {".png", "image/png"},
                                                             {".jpg", "image/jpeg"},
                                                             {".webp", "image/webp"},
                                                             {".ico", "image/x-icon"},
                                                             {".woff2", "font/woff2"}};
  const auto entry = types.find(path.extension());
  return entry == types.end() ? "application/octet-stream" : entry->second;
}

// Empty unless `segments` name a regular file under `root`, with no hidden or parent segment.
std::optional<fs::path> resolve_file(const fs::path& root, const std::vector<std::string>& segments) {
  if (root.empty()) return std::nullopt;
  fs::path path = root;
  for (const std::string& segment : segments) {
    const bool has_separator = segment.find('/') != std::string::npos || segment.find('\0') != std::string::npos;
    if (segment.starts_with('.') || has_separator) return std::nullopt;
    path /= segment;
  }
  std::error_code error;
  if (fs::is_directory(path, error)) path /= "index.html";
  return fs::is_regular_file(path, error) ? std::optional(path) : std::nullopt;
}

std::string make_content_security_policy(const DirectoryIndex& directory) {
  static const std::regex kIpv6Address(R"(\[.*\])");
  std::string gateways;
  for (const std::string& origin : directory.get_gateway_origins()) {
    // A policy cannot name an IPv6 address, so it allows that port on any host.
    const std::string source = std::regex_replace(origin, kIpv6Address, "*");
    gateways += fmt::format(" {} ws{}", source, source.substr(std::string_view("http").size()));
  }
  return fmt::format(
      "default-src 'self'; style-src 'self' 'unsafe-inline'; connect-src 'self'{0}; img-src 'self' blob: data:{0}; "
      "media-src 'self' blob:{0}; base-uri 'none'; frame-ancestors 'none'",
      gateways);
}

}  // namespace

Task<> handle_static_file(Exchange& exchange) {
  HttpConnection& connection = exchange.connection;
  const ParsedRequest& request = connection.get_request();
  const auto path = resolve_file(exchange.server.config.console_directory, request.path_segments);
  if (!path || (request.message.method() != http::verb::get && request.message.method() != http::verb::head)) {
    throw HttpError(http::status::not_found, "not_found", "there is no such path; the API is under /api/v1");
  }
  const std::string version =
      fmt::format("\"{:x}-{:x}\"", fs::last_write_time(*path).time_since_epoch().count(), fs::file_size(*path));
  connection.set_header("ETag", version);
  // A crowd loads a link's page, whereas the console must follow an upgrade at once.
  connection.set_header("Cache-Control", path->stem() == "share" ? "public, max-age=300" : "no-cache");
  connection.set_header("Referrer-Policy", "no-referrer");
  connection.set_header("Content-Security-Policy", make_content_security_policy(*exchange.directory));
  if (request.get_header(http::field::if_none_match) == version) {
    co_return co_await connection.send_response(http::status::not_modified, get_content_type(*path), "");
  }
  const auto read_file = [path] { return read_text_file(*path); };
  const std::string content = co_await call_on(exchange.server.workers.choose_executor(), read_file);
  co_await connection.send_response(http::status::ok, get_content_type(*path), content);
}

}  // namespace ridgeline
