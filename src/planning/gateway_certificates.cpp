#include "planning/gateway_certificates.h"

#include "planning/certificate.h"
#include "planning/client_files.h"
#include "planning/generated_file.h"

namespace ridgeline {

namespace fs = std::filesystem;

void revoke_certificates(const fs::path& output_directory, const NetworkMap& network) {
  fs::remove(output_directory / kTrustedCertificatesFile);
  for (const auto& [id, gateway] : network.gateways)
    fs::remove(output_directory / "nodes" / make_directory_name(id) / kGatewayPrivateKeyFile);
}

std::string write_certificates(const fs::path& output_directory, const NetworkMap& network,
                               const PendingActions& pending_actions,
                               const std::function<void(NodeId)>& record_renewal) {
  bool keeps_previous = std::ranges::any_of(
      network.gateways, [&](const auto& gateway) { return pending_actions.contains(gateway.first); });
  std::vector<std::string> certificates;
  for (const auto& [id, gateway] : network.gateways) {
    const fs::path directory = output_directory / "nodes" / make_directory_name(id);
    const std::set<std::string> hosts{gateway.host, network.wired.at(id).format_host()};
    ServerCertificate server{read_generated_file(directory / kGatewayCertificateFile),
                             read_generated_file(directory / kGatewayPrivateKeyFile)};
    if (!is_certificate_usable(server, hosts)) {
      record_renewal(id);
      keeps_previous = true;
      server = generate_certificate("Ridgeline " + to_string(id), hosts);
      write_generated_file(directory / kGatewayPrivateKeyFile, server.private_key, FileAccess::kOwner);
      write_generated_file(directory / kGatewayCertificateFile, server.certificate, FileAccess::kAll);
    }
    certificates.push_back(server.certificate);
  }
  std::string trusted = keeps_previous ? read_generated_file(output_directory / kTrustedCertificatesFile) : "";
  for (const std::string& certificate : certificates) {
    if (trusted.find(certificate) == std::string::npos) trusted += certificate;
  }
  return trusted;
}

}  // namespace ridgeline
