#include "planning/client_files.h"

#include <fmt/format.h>

#include <boost/algorithm/string.hpp>
#include <nlohmann/json.hpp>

#include "client/websocket/endpoints.h"
#include "config/config_fields.h"
#include "gateway/http/credentials.h"
#include "gateway/http/directory_index.h"
#include "planning/generated_file.h"
#include "planning/mediamtx_config.h"
#include "planning/provision.h"

namespace ridgeline {
namespace {

namespace fs = std::filesystem;

constexpr const char* kOperatorTokenFile = "operator.token";
constexpr const char* kPrometheusTokenFile = "prometheus/ridgeline.token";
constexpr const char* kMediaMtxTokenFile = "mediamtx/ridgeline.token";
constexpr const char* kMediaMtxPasswordFile = "mediamtx/password";
constexpr const char* kMediaMtxPublisherFile = "mediamtx/publisher.password";

constexpr const char* kAccountsTemplate =
    R"(# Who may use the gateways. After a change, run `ridgeline provision` again.
# A role is "viewer", "detector" or "operator".
#
# [[user]]
# name = "dispatch-1"
# role = "viewer"
# password_hash = "..."  # from `ridgeline hash-password`
#
# [[token]]
# name = "smoke-detector"
# role = "detector"
# token_hash = "..."  # from `ridgeline create-token FILE`
#
# [[webhook]]
# url = "https://dispatch.example.org/ridgeline"
# secret = "whsec_..."  # and the output of `openssl rand -base64 32`
)";

// Prometheus resolves the relative paths against this file's directory.
constexpr const char* kPrometheusTemplate = R"(# Written by `ridgeline provision`, which overwrites changes.
global:
  scrape_interval: 10s
  evaluation_interval: 15s
rule_files:
  - /usr/share/ridgeline/prometheus/alerts.yml
scrape_configs:
  - job_name: ridgeline
    scheme: https
    authorization:
      credentials_file: ridgeline.token
{}    static_configs:
      - targets: {}
)";

std::string obtain_token(const fs::path& path) {
  std::string token = boost::trim_copy(read_generated_file(path));
  if (!token.empty()) return token;
  std::string new_token = generate_api_token();
  write_generated_file(path, new_token + "\n", FileAccess::kOwner);
  return new_token;
}

// A spreadsheet would evaluate a cell that starts like a formula.
std::string quote_csv_cell(const std::string& text) {
  const bool is_formula = text.find_first_of("=+-@") == 0;
  return fmt::format(R"("{}{}")", is_formula ? "'" : "", boost::replace_all_copy(text, "\"", "\"\""));
}

std::string format_node_list(const Plan& plan, const NetworkMap& network) {
  std::string text = "id,name,directory,address,wired_address,gateway_url\n";
  for (const PlannedSite& site : plan.sites) {
    const auto format_address = [&](const AddressBook& addresses) {
      return addresses.contains(site.id) ? to_string(addresses.at(site.id)) : "";
    };
    text += fmt::format("{},{},{},{},{},{}\n", quote_csv_cell(site.label), quote_csv_cell(site.name),
                        make_directory_name(site.id), format_address(network.radio), format_address(network.wired),
                        network.gateways.contains(site.id) ? network.gateways.at(site.id).url : "");
  }
  return text;
}

// The directory is complete, so that it can be copied to another host.
void write_mediamtx_files(const fs::path& output_directory, const Plan& plan,
                          const std::vector<std::string>& gateway_urls, const std::string& certificates) {
  const fs::path directory = output_directory / "mediamtx";
  write_generated_file(directory / "endpoints.json",
                       format_endpoints({gateway_urls, obtain_token(output_directory / kMediaMtxTokenFile)}),
                       FileAccess::kOwner);
  write_generated_file(directory / "gateways.pem", certificates, FileAccess::kAll);
  write_generated_file(directory / "resume.sh", kMediaMtxResumeScript, FileAccess::kAll);
  write_generated_file(directory / "mediamtx.yml",
                       format_mediamtx_config(plan,
                                              {obtain_token(output_directory / kMediaMtxPasswordFile),
                                               obtain_token(output_directory / kMediaMtxPublisherFile)},
                                              !certificates.empty()),
                       FileAccess::kOwner);
}

}  // namespace

std::vector<std::string> list_token_files() {
  return {kOperatorTokenFile, kPrometheusTokenFile, kMediaMtxTokenFile, kMediaMtxPasswordFile, kMediaMtxPublisherFile};
}

HttpDirectory prepare_accounts(const fs::path& output_directory) {
  const fs::path path = output_directory / kAccountsFile;
  if (!fs::exists(path)) write_generated_file(path, kAccountsTemplate, FileAccess::kOwner);
  const TomlTable root = parse_secret_file(path);
  HttpDirectory accounts{
      .tokens = {
          {"operator", AccessRole::kOperator, hash_api_token(obtain_token(output_directory / kOperatorTokenFile))},
          {"prometheus", AccessRole::kViewer, hash_api_token(obtain_token(output_directory / kPrometheusTokenFile))},
          {"mediamtx", AccessRole::kViewer, hash_api_token(obtain_token(output_directory / kMediaMtxTokenFile))}}};
  read_accounts(root, accounts);
  root.reject_unknown_keys();
  try {
    // A gateway's own validation. The key signs nothing here.
    const DirectoryIndex index(accounts, Key{1});
  } catch (const ConfigError& error) {
    throw ConfigError(fmt::format("{}: {}", path.string(), error.what()));
  }
  return accounts;
}

void write_client_files(const fs::path& output_directory, const Plan& plan, const NetworkMap& network,
                        const std::string& certificates) {
  Endpoints endpoints{.token = obtain_token(output_directory / kOperatorTokenFile)};
  nlohmann::json targets;
  // Clients prefer the first, and a viewer gateway's clients load no hilltop's link.
  std::set<NodeId> viewer_gateways;
  for (const PlannedSite& site : plan.sites) {
    if (site.is_viewer_gateway) viewer_gateways.insert(site.id);
  }
  for (const NodeId id : viewer_gateways) endpoints.gateway_urls.push_back(network.gateways.at(id).url);
  for (const auto& [id, gateway] : network.gateways) {
    if (!viewer_gateways.contains(id)) endpoints.gateway_urls.push_back(gateway.url);
    targets.push_back(boost::erase_first_copy(gateway.url, "https://"));
  }
  write_mediamtx_files(output_directory, plan, endpoints.gateway_urls, certificates);
  std::string tls_config;
  if (!certificates.empty()) {
    write_generated_file(output_directory / kTrustedCertificatesFile, certificates, FileAccess::kAll);
    write_generated_file(output_directory / "prometheus/ridgeline.pem", certificates, FileAccess::kAll);
    endpoints.certificate_authority_file = fs::canonical(output_directory / kTrustedCertificatesFile);
    tls_config = "    tls_config:\n      ca_file: ridgeline.pem\n";
  }
  write_generated_file(output_directory / "endpoints.json", format_endpoints(endpoints), FileAccess::kOwner);
  write_generated_file(output_directory / "prometheus/prometheus.yml",
                       fmt::format(kPrometheusTemplate, tls_config, targets.dump()), FileAccess::kAll);
  write_generated_file(output_directory / kNodeListFile, format_node_list(plan, network), FileAccess::kAll);
}

}  // namespace ridgeline
