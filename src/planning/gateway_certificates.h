// The gateways' self-signed certificates in OUTPUT/nodes.
#pragma once

#include "planning/network_map.h"
#include "planning/pending_actions.h"

namespace ridgeline {

inline constexpr const char* kGatewayCertificateFile = "certificate.pem";
inline constexpr const char* kGatewayPrivateKeyFile = "private_key.pem";

// The next write_certificates() then replaces every certificate, even if this run is interrupted.
void revoke_certificates(const std::filesystem::path& output_directory, const NetworkMap& network);

// Replaces each unusable certificate after a call of `record_renewal`. Returns what clients must trust: the current
// certificates, and the replaced ones for as long as a gateway may still serve one.
std::string write_certificates(const std::filesystem::path& output_directory, const NetworkMap& network,
                               const PendingActions& pending_actions,
                               const std::function<void(NodeId)>& record_renewal);

}  // namespace ridgeline
