#include "planning/provision.h"

#include <fmt/format.h>

#include <regex>

#include "config/config_fields.h"
#include "config/desired_state_files.h"
#include "gateway/http/credentials.h"
#include "management/channel_packets.h"
#include "planning/certificate.h"
#include "planning/gateway_files.h"
#include "planning/plan_fixture.h"
#include "support/known_bug.h"

namespace ridgeline {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

const std::string kHeader = "id,role,lat,lon,video_user,video_password\n";
const std::string kFirstCamera = "c1,camera,0,0.04,lookout,\"p@ss\"\"word\"\n";
const std::string kOtherSites =
    "g1,gateway,0,0\nr1,relay,0,0.02\nc2,camera,0.02,0.02\na1,archive\na2,archive\na3,archive\n";
const std::string kSites = kHeader + kFirstCamera + kOtherSites;
const std::string kSettings = "video.source = 'rtsp://192.0.2.1/stream'\n";

auto throws_config_error(const std::string& text) { return testing::ThrowsMessage<ConfigError>(HasSubstr(text)); }

FleetBundle load_bundle(const std::filesystem::path& output_directory) {
  DesiredState state;
  EXPECT_THAT(load_desired_state(output_directory / "nodes/gateway-0", state), testing::IsEmpty());
  return *state.bundle;
}

class ProvisionTest : public PlanFixture {
 protected:
  // Returns the actions, such as "reload relay-0". Confirms those of the run before, unless `confirms_actions` is off.
  std::vector<std::string> provision_sites(const std::string& sites, const RegistryChanges& changes = {},
                                           const std::string& settings = kSettings) {
    if (confirms_actions) fs::remove_all(output_directory / "pending");
    std::vector<std::string> actions;
    const ProvisionResult result =
        provision_nodes(make_plan(sites, settings), output_directory, changes, [&] { return reconciled_disks; });
    for (const ProvisionedNode& node : result.nodes) {
      if (node.action == NodeAction::kNone) continue;
      actions.push_back(fmt::format("{} {}", to_string(node.action), make_directory_name(node.id)));
    }
    return actions;
  }
  [[nodiscard]] NodeConfig load_node(const std::string& name) const {
    return load_node_config(output_directory / "nodes" / name / "node.toml");
  }
  [[nodiscard]] std::map<fs::path, std::string> read_files() const {
    std::map<fs::path, std::string> files;
    for (const fs::directory_entry& entry : fs::recursive_directory_iterator(output_directory)) {
      if (entry.is_regular_file() && entry.path().parent_path().filename() != "pending")
        files[entry.path()] = read_text_file(entry.path());
    }
    return files;
  }

  // Writes those of `files` whose path in the output directory starts with `prefix`.
  void write_files(const std::map<fs::path, std::string>& files, const std::string& prefix = "") const {
    for (const auto& [path, text] : files) {
      if (!path.string().starts_with((output_directory / prefix).string())) continue;
      fs::create_directories(path.parent_path());
      write_secret_file(path, text);
    }
  }

  // Leaves only `backup` as registry.toml, and the directory of `kept_node` unless that is empty.
  void restore_backup(const std::string& backup, const std::string& kept_node = "") const {
    const fs::path lost_directory = directory.get_path() / "lost";
    fs::remove_all(lost_directory);
    fs::rename(output_directory, lost_directory);
    fs::create_directories(output_directory / "nodes");
    write_secret_file(output_directory / "registry.toml", backup);
    if (!kept_node.empty()) fs::rename(lost_directory / "nodes" / kept_node, output_directory / "nodes" / kept_node);
  }
  [[nodiscard]] std::string read_file(const std::string& name) const { return read_text_file(output_directory / name); }
  void write_token_account(const std::string& name) const {
    write_secret_file(output_directory / "accounts.toml",
                      fmt::format("[[token]]\nname = '{}'\ntoken_hash = '{}'", name, hash_api_token(name)));
  }

  fs::path output_directory = directory.get_path() / "output";
  ReconciledDisks reconciled_disks;
  bool confirms_actions = true;
};

TEST_F(ProvisionTest, WritesFilesThatAgreeWithEachOther) {
  EXPECT_EQ(provision_sites(kSites).size(), 7);
  const NodeConfig camera = load_node("camera-0");
  const NodeConfig relay = load_node("relay-0");
  const NodeConfig gateway = load_node("gateway-0");
  const NodeConfig archive = load_node("archive-2");
  EXPECT_EQ(camera.radio.neighbors, (AddressBook{{relay.id, relay.radio.listen_address}}));
  EXPECT_EQ(relay.radio.neighbors.at(camera.id), camera.radio.listen_address);
  EXPECT_NEAR(compute_distance_m(camera.mesh.position, gateway.mesh.position), 4453, 1);
  EXPECT_EQ(camera.video.password, "p@ss\"word");
  EXPECT_EQ(camera.mesh.mesh_key, gateway.mesh.mesh_key);
  EXPECT_EQ(camera.camera_key, gateway.camera_keys.at(0));
  EXPECT_EQ(archive.wired.key, gateway.wired.key);
  EXPECT_EQ(gateway.wired.peers.at(archive.id), archive.wired.listen_address);
  EXPECT_EQ((std::set{camera.camera_key, gateway.camera_keys.at(1), relay.mesh.mesh_key, archive.wired.key}).size(), 4);
  EXPECT_THAT(gateway.http.directory.users, IsEmpty());
  EXPECT_THAT(gateway.http.directory.gateway_urls, ElementsAre("https://10.80.0.1:8443"));
}

TEST_F(ProvisionTest, CameraWithALoginLoadsWithATrialSource) {
  for (const std::string source : {"synthetic", "/srv/trial.mp4"}) {
    provision_sites(kSites, {}, fmt::format("video.source = '{}'", source));
    EXPECT_EQ(load_node("camera-0").video.source, source);
  }
}

TEST_F(ProvisionTest, KeepsTheSpacesOfAQuotedPassword) {
  provision_sites(kHeader + "c1,camera,0,0.04,a,\" b\u00A0c \"\n" + kOtherSites + "c3,camera,0,0.04,a, b \n");
  EXPECT_EQ(load_node("camera-0").video.password, " b\u00A0c ");
  EXPECT_EQ(load_node("camera-2").video.password, "b");
}

TEST_F(ProvisionTest, ARateWithThreeDecimalsCanBeWritten) {
  const std::string sites = "id,role,lat,lon,rate_mbit_s\nc,camera,0,0\ng,gateway,0,0,7.225";
  EXPECT_THAT([&] { provision_sites(sites); }, throws_config_error("write 7.2250 or 7225"));
  provision_sites(sites + "0");
  EXPECT_EQ(load_node("gateway-0").mesh.max_rate, DataRate{7'225'000});
  const SiteRecords features = parse_geojson_sites(
      R"({"features": [{"geometry": null, "properties": {"id": "g", "role": "gateway", "rate_mbit_s": 7.225}}]})", "");
  EXPECT_EQ(features.records.at(0).find_number("rate_mbit_s", 0, 1e5), 7.225);
}

TEST_F(ProvisionTest, OnlyTheOwnerCanReadASecret) {
  provision_sites(kSites);
  const std::string token = read_text_file(output_directory / "operator.token").substr(0, 40);
  const std::regex secret("[0-9a-f]{64}|p@ss|PRIVATE KEY|" + token);
  int secret_file_count = 0;
  for (const auto& [path, text] : read_files()) {
    if (!std::regex_search(text, secret)) continue;
    ++secret_file_count;
    EXPECT_EQ(fs::status(path).permissions(), fs::perms::owner_read | fs::perms::owner_write) << path;
  }
  EXPECT_GE(secret_file_count, 11);
}

TEST_F(ProvisionTest, AnotherInstallationSharesNoKey) {
  provision_sites(kSites);
  const NodeConfig first = load_node("gateway-0");
  output_directory += "-2";
  provision_sites(kSites);
  const NodeConfig second = load_node("gateway-0");
  EXPECT_NE(first.mesh.mesh_key, second.mesh.mesh_key);
  EXPECT_NE(first.http.directory.tokens.at(0).token_hash, second.http.directory.tokens.at(0).token_hash);
}

TEST_F(ProvisionTest, SortingTheRowsChangesNoNode) {
  provision_sites(kSites);
  const auto files = read_files();
  EXPECT_THAT(provision_sites(kSites), IsEmpty());
  EXPECT_EQ(read_files(), files);
  EXPECT_THAT(provision_sites(kHeader + kOtherSites + kFirstCamera), IsEmpty());
}

TEST_F(ProvisionTest, NewSitesKeepTheOthersIdentitiesKeysAndPositions) {
  provision_sites(kSites);
  const Key first_key = load_node("camera-0").camera_key;
  EXPECT_THAT(
      provision_sites(kHeader + "c0,camera,-0.04,0.02\nr0,relay,-0.02,0.02\n" + kFirstCamera + kOtherSites),
      ElementsAre("reload relay-0", "install relay-1", "reload camera-0", "install camera-2", "reload gateway-0"));
  EXPECT_EQ(load_node("camera-0").camera_key, first_key);
  EXPECT_EQ(load_node("gateway-0").camera_keys.at(2), load_node("camera-2").camera_key);
}

TEST_F(ProvisionTest, ARemovedCameraLosesItsKeyAndKeepsItsIdAndSite) {
  provision_sites(kSites);
  const Key revoked_key = load_node("camera-0").camera_key;
  const auto files = read_files();
  EXPECT_THAT([&] { provision_sites(kHeader + kOtherSites); }, throws_config_error(R"(camera "c1". Restore each row)"));
  EXPECT_EQ(read_files(), files);

  EXPECT_THAT(provision_sites(kHeader + kOtherSites, {.removed_labels = {"c1"}}),
              ElementsAre("reload relay-0", "remove camera-0", "reload gateway-0"));
  const NodeConfig gateway = load_node("gateway-0");
  EXPECT_FALSE(gateway.camera_keys.contains(0));
  EXPECT_THAT(gateway.http.directory.sites, testing::Contains(testing::Field(&MapSite::name, "c1")));

  EXPECT_THAT(provision_sites(kHeader + kOtherSites + "c3,camera,0,0.04\n"), testing::Contains("install camera-2"));
  EXPECT_THAT(provision_sites(kSites + "c3,camera,0,0.04\n"), testing::Contains("install camera-0"));
  EXPECT_NE(load_node("camera-0").camera_key, revoked_key);
}

TEST_F(ProvisionTest, ARowThatReturnsGetsAManagementKeyThatTheRemovedNodeLacks) {
  provision_sites(kSites);
  const NodeConfig stolen = load_node("camera-0");
  provision_sites(kHeader + kOtherSites, {.removed_labels = {"c1"}});
  provision_sites(kSites);
  const NodeConfig gateway = load_node("gateway-0");
  const Key key = derive_management_key(*gateway.management_secret, stolen.id, gateway.key_generations.at(stolen.id));
  EXPECT_EQ(load_node("camera-0").management_key, key);
  EXPECT_NE(stolen.management_key, key);
  const FleetBundle bundle = load_bundle(output_directory);
  EXPECT_EQ(std::ranges::find(bundle.nodes, stolen.id, &BundleNode::id)->ticket,
            seal_ticket(*load_node("camera-0").provisioning_key, bundle.serial, gateway.mesh.mesh_key, key));
  EXPECT_NE(stolen.provisioning_key, load_node("camera-0").provisioning_key);
}

TEST_F(ProvisionTest, NoNodeHasTheSigningKeyAndARestoreKeepsIt) {
  provision_sites(kSites);
  const std::string backup = read_file("registry.toml");
  const Key key = load_registry(output_directory / "registry.toml").signing_key.value();
  provision_sites(kSites + "r2,relay,0,0.01\n");
  for (const auto& [path, text] : read_files())
    EXPECT_EQ(text.find(format_key(key)) != std::string::npos, path == output_directory / "registry.toml") << path;
  const std::uint64_t serial = load_bundle(output_directory).serial;
  restore_backup(backup, "gateway-0");
  provision_sites(kSites + "r2,relay,0,0.01\nr3,relay,0,0.03\n");
  const FleetBundle bundle = load_bundle(output_directory);
  EXPECT_GT(bundle.serial, serial);
  EXPECT_TRUE(is_signed_by(Signer(key).get_public_key(), SignaturePurpose::kNodeFiles, bundle.nodes.front().files));
}

TEST_F(ProvisionTest, NewGatewayKeysReplaceAllThatAGatewayHasAndNoneThatOpensTheNewFiles) {
  provision_sites(kSites);
  const NodeConfig old_camera = load_node("camera-0");
  std::string stolen_bytes;
  for (const auto& entry : std::filesystem::directory_iterator(output_directory / "nodes/gateway-0"))
    stolen_bytes += view_text(read_binary_file(entry.path()).view());
  const auto is_stolen = [&](const Key& key) {
    return stolen_bytes.find(format_key(key)) != std::string::npos ||
           stolen_bytes.find(view_text(key)) != std::string::npos;
  };
  ASSERT_TRUE(is_stolen(old_camera.camera_key));
  provision_sites(kSites, {.replaces_all_keys = true, .is_applied_over_mesh = true, .keeps_signing_key = true});
  const NodeConfig camera = load_node("camera-0");
  const NodeConfig gateway = load_node("gateway-0");
  for (const Key& key : {camera.camera_key, camera.mesh.mesh_key, camera.provisioning_key.value(),
                         gateway.management_secret.value(), gateway.wired.key}) {
    EXPECT_FALSE(is_stolen(key));
  }
  EXPECT_NE(camera.management_key, old_camera.management_key);
  EXPECT_GT(camera.key_epoch, old_camera.key_epoch);
  const FleetBundle bundle = load_bundle(output_directory);
  const SignedBytes& files = std::ranges::find(bundle.nodes, camera.id, &BundleNode::id)->files;
  EXPECT_TRUE(is_signed_by(*old_camera.signing_public_key, SignaturePurpose::kNodeFiles, files));
  EXPECT_EQ(open_desired_files(*old_camera.provisioning_key, files.content).value().text.keys,
            read_file("nodes/camera-0/keys.toml"));
  EXPECT_FALSE(open_desired_files(*old_camera.management_key, files.content));
  EXPECT_EQ(view_text(files.content).find(format_key(camera.camera_key)), std::string_view::npos);
}

TEST_F(ProvisionTest, RefusesANewRadioAddressThroughTheMeshAndChangesNothing) {
  const auto make_sites = [](const std::string& address) {
    return "id,role,lat,lon,address\ng,gateway,0,0,10.0.0.1\nc,camera,0,0.02,10.0.0.9\nr,relay,0,0.01," + address +
           "\n";
  };
  const RegistryChanges over_mesh{.is_applied_over_mesh = true};
  provision_sites(make_sites("10.0.0.2"));
  std::filesystem::remove_all(output_directory / "pending");
  const auto files = read_files();
  for (const char* address : {"10.0.0.3", "10.0.0.2:7500"}) {
    EXPECT_THAT([&] { provision_sites(make_sites(address), over_mesh); },
                throws_config_error("r (was 10.0.0.2:7400). Pass --ssh"));
    EXPECT_EQ(read_files(), files);
  }
  // Also once the move is pending, until the row has the old address again.
  confirms_actions = false;
  provision_sites(make_sites("10.0.0.3"), {.is_applied_over_mesh = true, .ssh_labels = {"r"}});
  EXPECT_THROW(provision_sites(make_sites("10.0.0.3"), over_mesh), ConfigError);
  EXPECT_NO_THROW(provision_sites(make_sites("10.0.0.2"), over_mesh));
}

// Both keys are in one file, and gateways send the new camera key to whoever has the management key.
TEST_F(ProvisionTest, ANewCameraKeyRevokesTheManagementKeyToo) {
  provision_sites(kSites);
  const NodeConfig stolen = load_node("camera-1");
  provision_sites(kSites, {.rekeyed_camera_labels = {"c2"}});
  const NodeConfig gateway = load_node("gateway-0");
  ASSERT_NE(load_node("camera-1").management_key, stolen.management_key);
  EXPECT_EQ(load_node("camera-1").management_key,
            derive_management_key(*gateway.management_secret, stolen.id, gateway.key_generations.at(stolen.id)));
}

TEST_F(ProvisionTest, ANewKeyRestartsOnlyItsHolders) {
  provision_sites(kSites);
  EXPECT_THAT(provision_sites(kSites, {.rekeyed_camera_labels = {"c2"}}),
              ElementsAre("restart camera-1", "reload gateway-0"));
  EXPECT_THAT(provision_sites(kSites, {.replaces_mesh_key = true}),
              ElementsAre("restart relay-0", "restart camera-0", "restart camera-1", "restart gateway-0"));
  EXPECT_THAT(provision_sites(kSites, {.replaces_wired_key = true}),
              ElementsAre("restart gateway-0", "restart archive-0", "restart archive-1", "restart archive-2"));
  const Key camera_key = load_node("camera-0").camera_key;
  const std::string certificates = read_text_file(output_directory / "gateways.pem");
  EXPECT_EQ(provision_sites(kSites, {.replaces_all_keys = true}).size(), 7);
  EXPECT_NE(load_node("camera-0").camera_key, camera_key);
  EXPECT_NE(read_text_file(output_directory / "gateways.pem"), certificates);
}

TEST_F(ProvisionTest, RotatesTheMeshKeyInThreeConfirmedSteps) {
  provision_sites(kSites);
  const Key old_key = load_node("relay-0").mesh.mesh_key;
  const auto rotate_key = [&] { return provision_sites(kSites, {.rotates_mesh_key = true}); };
  const auto take_step = [&] {
    confirms_actions = true;
    EXPECT_THAT(rotate_key(), ElementsAre("reload relay-0", "reload camera-0", "reload camera-1", "reload gateway-0"));
    return load_node("relay-0").mesh.get_keys();
  };
  const auto [first_key, new_key] = take_step();
  EXPECT_EQ(first_key, old_key);
  EXPECT_NE(new_key.value(), old_key);
  confirms_actions = false;
  EXPECT_THAT(rotate_key, throws_config_error("not confirmed on"));
  EXPECT_THAT(take_step(), testing::FieldsAre(*new_key, old_key));
  EXPECT_THAT(take_step(), testing::FieldsAre(*new_key, std::nullopt));

  take_step();
  fs::remove(output_directory / "nodes/relay-0/keys.toml");
  EXPECT_THAT(rotate_key, throws_config_error("not confirmed on r1."));
  provision_sites(kSites, {.replaces_mesh_key = true});
  EXPECT_FALSE(load_node("relay-0").mesh.accepted_mesh_key);
}

TEST_F(ProvisionTest, ARevocationIsListedUntilEachNodeIsConfirmed) {
  confirms_actions = false;
  provision_sites(kSites);
  EXPECT_THAT(provision_sites(kSites), IsEmpty());
  const auto restarts = provision_sites(kSites, {.replaces_mesh_key = true});
  EXPECT_EQ(provision_sites(kSites), restarts);
  EXPECT_EQ(read_text_file(output_directory / "pending/relay-0"), "install 10.64.0.1 restart\n");
  EXPECT_EQ(read_text_file(output_directory / "pending/archive-0"), "install 10.84.0.1 none\n");

  for (const char* name : {"camera-0", "camera-1", "gateway-0"}) fs::remove(output_directory / "pending" / name);
  const std::string sites = kSites + "c3,camera,0,0.04\n";
  EXPECT_THAT(provision_sites(sites), ElementsAre("restart relay-0", "install camera-2", "reload gateway-0"));
  EXPECT_THAT(provision_sites(sites), ElementsAre("restart relay-0"));
  EXPECT_THAT(provision_nodes(make_plan(sites, kSettings), output_directory).warnings,
              ElementsAre(HasSubstr("stays valid on 1 node")));
}

TEST_F(ProvisionTest, RemovingACameraOrAnAccountOrARightIsARevocation) {
  const auto write_account = [&](const std::string& role) {
    write_secret_file(output_directory / "accounts.toml",
                      fmt::format("[[token]]\nname = 'a'\nrole = '{}'\ntoken_hash = '{}'", role, hash_api_token("a")));
  };
  const auto repeat_run = [&](const std::string& sites, const RegistryChanges& changes = {}) {
    confirms_actions = true;
    provision_sites(sites, changes);
    confirms_actions = false;
    return provision_sites(sites);
  };
  provision_sites(kSites);
  write_account("operator");
  EXPECT_THAT(repeat_run(kSites), IsEmpty());
  write_account("viewer");
  EXPECT_THAT(repeat_run(kSites), ElementsAre("reload gateway-0"));
  write_secret_file(output_directory / "accounts.toml", "");
  EXPECT_THAT(repeat_run(kSites), ElementsAre("reload gateway-0"));
  EXPECT_THAT(repeat_run(kHeader + kOtherSites, {.removed_labels = {"c1"}}), ElementsAre("reload gateway-0"));
}

TEST_F(ProvisionTest, WebhookAndDetectorReachTheGatewaysWithoutARestart) {
  provision_sites(kSites);
  const auto write_accounts = [&](const std::string& secret) {
    write_secret_file(output_directory / "accounts.toml",
                      fmt::format("token = [{{name = 'a', role = 'detector', token_hash = '{}'}}]\n"
                                  "[[webhook]]\nurl = 'https://cad.example/a'\nunconfirmed = true\nsecret = '{}'",
                                  hash_api_token("a"), secret));
  };
  write_accounts("password");
  EXPECT_THAT([&] { provision_sites(kSites); }, throws_config_error("accounts.toml: the secret of the webhook"));
  write_accounts("whsec_" + std::string(32, 'A'));
  EXPECT_THAT(provision_sites(kSites), ElementsAre("reload gateway-0"));
  const HttpDirectory accounts = load_node("gateway-0").http.directory;
  EXPECT_EQ(accounts.tokens.back().role, AccessRole::kDetector);
  EXPECT_TRUE(accounts.webhooks.at(0).includes_unconfirmed);
  EXPECT_THAT(read_file("nodes/gateway-0/node.toml"), Not(HasSubstr("cad.example")));
}

TEST_F(ProvisionTest, AReloadNeverReplacesAnActionThatRestarts) {
  confirms_actions = false;
  provision_sites(kSites);
  write_token_account("a");
  EXPECT_THAT(provision_sites(kSites), ElementsAre("install gateway-0"));
  EXPECT_THAT(read_file("pending/gateway-0"), testing::StartsWith("install "));
}

TEST_F(ProvisionTest, NewKeysAfterARestoreAreARevocationOfEverySecret) {
  provision_sites(kSites);
  const auto stolen_files = read_files();
  restore_backup(read_file("registry.toml"));
  provision_sites(kSites, {.replaces_all_keys = true});
  confirms_actions = false;
  write_token_account("a");
  EXPECT_THAT(provision_sites(kSites), AllOf(testing::SizeIs(7), Each(testing::StartsWith("restart "))));
  for (const char* name : {"operator.token", "mediamtx/password", "nodes/gateway-0/private_key.pem"})
    EXPECT_NE(read_file(name), stolen_files.at(output_directory / name)) << name;
  EXPECT_THAT(read_file("gateways.pem"), Not(HasSubstr(stolen_files.at(output_directory / "gateways.pem"))));
}

TEST_F(ProvisionTest, AnInterruptedRunWithNewKeysStillReplacesTheCertificates) {
  provision_sites(kSites);
  const std::string stolen_key = read_file("nodes/gateway-0/private_key.pem");
  const fs::path obstacle = output_directory / "nodes/relay-0/keys.toml.new";
  fs::create_directories(obstacle / "content");
  EXPECT_THROW(provision_sites(kSites, {.replaces_all_keys = true}), std::system_error);
  fs::remove_all(obstacle);
  provision_sites(kSites);
  EXPECT_NE(read_file("nodes/gateway-0/private_key.pem"), stolen_key);
}

TEST_F(ProvisionTest, TheRegistryAloneRestoresEveryFile) {
  provision_sites(kSites);
  write_token_account("a");
  provision_sites(kSites);
  const auto files = read_files();
  restore_backup(read_file("registry.toml"));
  provision_sites(kSites);
  EXPECT_EQ(read_files(), files);

  fs::remove(output_directory / "operator.token");
  EXPECT_THAT(provision_sites(kSites), ElementsAre("reload gateway-0"));
}

TEST_F(ProvisionTest, AnOldBackupChangesNoIdentityAndUndoesNoRevocation) {
  provision_sites(kSites);
  write_token_account("revoked");
  provision_sites(kSites);
  const std::string backup = read_file("registry.toml");
  write_token_account("current");
  provision_sites(kSites + "c4,camera,0,0.03\n", {.replaces_mesh_key = true});
  const std::string sites = kSites + "c3,camera,0,0.03\nc4,camera,0,0.03\n";
  provision_sites(sites);
  const NodeConfig expected = load_node("gateway-0");

  write_secret_file(output_directory / "registry.toml", backup);
  EXPECT_THAT(provision_sites(sites), IsEmpty());

  restore_backup(backup, "gateway-0");
  provision_sites(sites);
  const NodeConfig gateway = load_node("gateway-0");
  EXPECT_EQ(gateway.http.directory.site_ids, expected.http.directory.site_ids);
  EXPECT_EQ(gateway.camera_keys, expected.camera_keys);
  EXPECT_EQ(gateway.mesh.mesh_key, expected.mesh.mesh_key);
  EXPECT_EQ(gateway.http.directory.tokens.back().name, "current");

  restore_backup(backup);
  EXPECT_THAT([&] { provision_sites(sites); }, throws_config_error("lacks c3, c4"));
}

TEST_F(ProvisionTest, RefusesUnknownCamerasAfterARestoreUnlessEveryGatewaysCopyIsPresent) {
  const std::string sites = kSites + "g2,gateway,0.01,0\n";
  provision_sites(sites);
  const auto old_files = read_files();
  provision_sites(sites + "c4,camera,0,0.03\n");
  const std::string more_sites = sites + "c3,camera,0,0.03\nc4,camera,0,0.03\n";
  provision_sites(more_sites);
  const auto current_files = read_files();

  // gateway-0 has applied neither addition.
  restore_backup(old_files.at(output_directory / "registry.toml"));
  write_files(old_files, "nodes/gateway-0/");
  EXPECT_THAT([&] { provision_sites(more_sites); }, throws_config_error("lacks c3, c4"));
  write_files(current_files, "nodes/gateway-1/");
  EXPECT_THAT(provision_sites(more_sites + "c5,camera,0,0.03\n"), testing::Contains("install camera-4"));
  EXPECT_EQ(load_node("gateway-0").http.directory.site_ids.at({Role::kCamera, 2}), "c4");
}

TEST_F(ProvisionTest, AGatewaysCopyInABackupOfTheWholeDirectoryIsNotItsCurrentOne) {
  const std::string sites = kSites + "g2,gateway,0.01,0\n";
  provision_sites(sites);
  const auto backup_files = read_files();
  provision_sites(sites + "c5,camera,0,0.03\n");
  const auto lagging_files = read_files();
  provision_sites(sites + "c4,camera,0,0.03\nc5,camera,0,0.03\n");

  fs::remove_all(output_directory);
  write_files(backup_files);
  write_files(lagging_files, "nodes/gateway-0/");
  EXPECT_THAT([&] { provision_sites(sites + "c3,camera,0,0.03\nc4,camera,0,0.03\nc5,camera,0,0.03\n"); },
              throws_config_error("lacks c3, c4"));
}

TEST_F(ProvisionTest, RetiresADiskOnOneNodeAtATime) {
  const auto provision_disks = [&](const std::string& disks, const std::string& retired_disks) {
    return provision_sites(kSites, {},
                           kSettings + "[archive]\ndisks = [" + disks + "]\nretired_disks = {" + retired_disks + "}");
  };
  provision_disks("'x', 'y'", "");
  EXPECT_THAT([&] { provision_disks("'x'", ""); }, throws_config_error("would all lose a disk"));
  EXPECT_THAT([&] { provision_disks("'x', 'y'", "a1 = ['z']"); }, throws_config_error("not in archive.disks"));
  EXPECT_THAT([&] { provision_disks("'x', 'y'", "g1 = ['y']"); }, throws_config_error("no archive node"));
  reconciled_disks = {{"a2", {"x", "y"}}, {"a3", {"x", "y"}}};
  provision_disks("'x', 'y'", "a1 = ['y']");
  EXPECT_THAT(load_node("archive-0").archive.disks, ElementsAre("x"));
  EXPECT_THAT(load_node("archive-1").archive.disks, ElementsAre("x", "y"));

  confirms_actions = false;
  EXPECT_THAT([&] { provision_disks("'x', 'y'", "a1 = ['y'], a2 = ['y']"); }, throws_config_error("actions of a1"));
  confirms_actions = true;
  // a1 is catching up, and then reports the disks from before its restart.
  for (int count = 0; count < 2; ++count) {
    EXPECT_THAT([&] { provision_disks("'x', 'y'", "a1 = ['y'], a2 = ['y']"); }, throws_config_error("shows a1 as up"));
    reconciled_disks["a1"] = {"x", "y"};
  }
  EXPECT_THAT(load_node("archive-1").archive.disks, ElementsAre("x", "y"));
  reconciled_disks["a1"] = {"x"};
  provision_disks("'x', 'y'", "a1 = ['y'], a2 = ['y']");
  reconciled_disks["a2"] = {"x"};
  provision_disks("'x'", "");
  EXPECT_THAT(load_node("archive-2").archive.disks, ElementsAre("x"));
}

TEST_F(ProvisionTest, RefusesToReplaceLostSettingsByTheDefaults) {
  const std::string settings = kSettings + "archive.retention_days = 90\n";
  const auto provision_without_settings = [&] {
    fs::remove(directory.get_path() / "settings.toml");
    provision_nodes(load_plan(directory.get_path() / "sites.csv"), output_directory, {});
  };
  provision_sites(kSites, {}, settings);
  EXPECT_THAT(provision_without_settings, throws_config_error("last-settings.toml"));
  // As written by a release that recorded no settings.
  const std::string backup = read_file("registry.toml");
  const std::string old_backup = std::regex_replace(backup, std::regex(".*last-settings.*\n"), "");
  write_secret_file(output_directory / "registry.toml", old_backup);
  EXPECT_THAT(provision_without_settings, throws_config_error("archive-0/node.toml"));
  restore_backup(old_backup);
  EXPECT_THAT(provision_without_settings, throws_config_error("does not record them"));

  restore_backup(backup);
  EXPECT_THAT(provision_without_settings, throws_config_error("last-settings.toml"));
  EXPECT_EQ(read_file("last-settings.toml"), settings);
  provision_sites(kSites, {}, settings);
  provision_sites(kSites, {}, "");
  EXPECT_NO_THROW(provision_without_settings());
}

TEST_F(ProvisionTest, RecordsTheSettingsThatItHasParsed) {
  const std::string settings = kSettings + "archive.retention_days = 90\n";
  Plan plan = make_plan(kSites, settings);
  // A pipe is empty when it is read again.
  write_secret_file(plan.settings.path, "");
  provision_nodes(std::move(plan), output_directory, {});
  EXPECT_EQ(read_file("last-settings.toml"), settings);
}

TEST_F(ProvisionTest, RefusesASiteListThatWouldUndoARemovalOrASurveyAfterARestore) {
  const std::string old_sites = kSites + "r2,relay,0,0.03\nc3,camera,0,0.03\n";
  provision_sites(old_sites);
  const std::string backup = read_file("registry.toml");
  const std::string sites = kSites + "c3,camera,0,0.035\n";
  provision_sites(sites, {.removed_labels = {"r2"}, .replaces_mesh_key = true});
  restore_backup(backup, "gateway-0");
  EXPECT_THAT([&] { provision_sites(old_sites); },
              throws_config_error("r2 is removed; c3 has latitude 0, longitude 0.035,"));
  EXPECT_FALSE(fs::exists(output_directory / "nodes/relay-1"));
  provision_sites(sites);
  EXPECT_THAT(provision_sites(old_sites), testing::Contains("install relay-1"));
}

TEST_F(ProvisionTest, RefusesASiteListThatWouldUndoASurveyWhicheverRegistryIsRestored) {
  for (const char* backup_path : {"registry.toml", "nodes/gateway-0/registry.toml"}) {
    provision_sites(kSites + "c3,camera,0,0.035\n");
    restore_backup(read_file(backup_path), "gateway-0");
    EXPECT_THAT([&] { provision_sites(kSites + "c3,camera,0,0.03\n"); },
                throws_config_error("c3 has latitude 0, longitude 0.035,"));
  }
}

TEST_F(ProvisionTest, RefusesASiteListThatWouldUndoAMoveAfterARestore) {
  const auto make_sites = [](int gateway_host, int archive_host) {
    return fmt::format(
        "id,role,lat,lon,wired_address\ng,gateway,0,0,10.80.0.{}\na,archive,,,10.84.0.{}\nc,camera,0,0.01\n",
        gateway_host, archive_host);
  };
  provision_sites(make_sites(1, 1));
  const std::string backup = read_file("registry.toml");
  provision_sites(make_sites(2, 2));
  restore_backup(backup, "gateway-0");
  EXPECT_THAT([&] { provision_sites(make_sites(1, 1)); },
              throws_config_error("g has wired_address 10.80.0.2:7401; a has wired_address 10.84.0.2:7401."));
  provision_sites(make_sites(2, 2));
  provision_sites(make_sites(2, 1));
  EXPECT_EQ(read_file("pending/archive-0"), "restart 10.84.0.1 none 10.84.0.2\n");
}

TEST_F(ProvisionTest, RefusesAnAddressThatOnlyALaggingGatewayHasAfterARestore) {
  const std::string sites =
      "id,role,lat,lon,wired_address\ng,gateway,0,0,10.80.0.1\ng2,gateway,0.01,0,10.80.0.2\nc,camera,0,0.01\n"
      "a,archive,,,";
  provision_sites(sites + "10.84.0.1\n");
  const auto old_files = read_files();
  provision_sites(sites + "10.84.0.2\n");
  restore_backup(old_files.at(output_directory / "registry.toml"), "gateway-1");
  write_files(old_files, "nodes/gateway-0/");
  EXPECT_THAT([&] { provision_sites(sites + "10.84.0.1\n"); },
              throws_config_error("a has wired_address 10.84.0.2:7401."));
  provision_sites(sites + "10.84.0.2\n");

  // No gateway has applied the backup's move, so the node is still on its old host.
  restore_backup(read_file("registry.toml"));
  write_files(old_files, "nodes/gateway-");
  EXPECT_THAT([&] { provision_sites(sites + "10.84.0.2\n"); },
              throws_config_error("a has wired_address 10.84.0.1:7401."));
  EXPECT_NO_THROW(provision_sites(sites + "10.84.0.1\n"));
}

TEST_F(ProvisionTest, RestartsAGatewayThatMayNotRunItsFilesAfterARestore) {
  provision_sites(kSites);
  const std::string backup = read_file("registry.toml");
  provision_sites(kSites, {.replaces_mesh_key = true});
  restore_backup(backup, "gateway-0");
  EXPECT_THAT(provision_sites(kSites), testing::Contains("restart gateway-0"));
}

TEST_F(ProvisionTest, ARestoredInstallMayHaveBeenAppliedIfAGatewayHasItsFiles) {
  confirms_actions = false;
  const std::string sites = "id,role,lat,lon,address\ng,gateway,0,0,10.64.0.1\nc,camera,0,0.01,";
  provision_sites(sites + "10.64.0.2\n");
  fs::remove(output_directory / "nodes.csv");
  provision_sites(sites + "10.64.0.2\n");
  provision_sites(sites + "10.64.0.3\n");
  EXPECT_EQ(read_file("pending/camera-0"), "restart 10.64.0.3 none 10.64.0.2\n");
}

TEST_F(ProvisionTest, ARowThatReturnsWithANewAddressKeepsItsPendingRemoval) {
  const std::string sites = "id,role,lat,lon,address\ng,gateway,0,0,10.64.0.1\nc,camera,0,0.01,10.64.0.2\n";
  provision_sites(sites + "r,relay,0,0.02,10.64.0.3\n");
  provision_sites(sites, {.removed_labels = {"r"}});
  confirms_actions = false;
  provision_sites(sites + "r,relay,0,0.02,10.64.0.4\n");
  EXPECT_EQ(read_file("pending/relay-0"), "restart 10.64.0.4 none 10.64.0.3\n");
}

TEST_F(ProvisionTest, RestoresAnInstallationWithEmptySettings) {
  provision_sites(kSites, {}, "");
  restore_backup(read_file("registry.toml"), "gateway-0");
  EXPECT_NO_THROW(provision_sites(kSites, {}, ""));
}

const std::string kSitesBeforeCameraAddress =
    "id,role,lat,lon,address\ng,gateway,0,0,10.64.0.1\nr,relay,0,0.02,10.64.0.2\nc,camera,0,0.04,";

TEST_F(ProvisionTest, RefusesAnOutdatedRadioAddressAfterARestore) {
  const std::string& sites = kSitesBeforeCameraAddress;
  provision_sites(sites + "10.64.0.3\n");
  const std::string backup = read_file("registry.toml");
  // The camera is no neighbor of the gateway, whose copy must change even so.
  EXPECT_THAT(provision_sites(sites + "10.64.0.4\n"), testing::Contains("reload gateway-0"));
  restore_backup(backup, "gateway-0");
  EXPECT_THAT([&] { provision_sites(sites + "10.64.0.3\n"); }, throws_config_error("c has address 10.64.0.4:7400."));
  provision_sites(sites + "10.64.0.4\nr2,relay,0,0.03,10.64.0.5\n");
  provision_sites(sites + "10.64.0.3\nr2,relay,0,0.03,10.64.0.5\n");
  EXPECT_EQ(read_file("pending/camera-0"), "restart 10.64.0.3 none 10.64.0.4\n");
}

TEST_F(ProvisionTest, NamesTheOldHostOfARadioNodeWhoseMoveOnlyTheBackupHas) {
  const std::string& sites = kSitesBeforeCameraAddress;
  provision_sites(sites + "10.64.0.3\n");
  const auto old_files = read_files();
  provision_sites(sites + "10.64.0.4\n");
  restore_backup(read_file("registry.toml"));
  write_files(old_files, "nodes/gateway-0/");
  EXPECT_THAT([&] { provision_sites(sites + "10.64.0.4\n"); }, throws_config_error("c has address 10.64.0.3:7400."));
  provision_sites(sites + "10.64.0.3\n");
  provision_sites(sites + "10.64.0.4\n");
  EXPECT_EQ(read_file("pending/camera-0"), "restart 10.64.0.4 none 10.64.0.3\n");
}

TEST_F(ProvisionTest, RepeatsARemovalThatOnlyTheBackupHas) {
  const std::string sites = kSitesBeforeCameraAddress + "10.64.0.3\n";
  provision_sites(sites + "r2,relay,0,0.03,10.64.0.4\n");
  const auto old_files = read_files();
  // The node has applied neither its move nor its removal.
  provision_sites(sites + "r2,relay,0,0.03,10.64.0.5\n");
  provision_sites(sites, {.removed_labels = {"r2"}});
  restore_backup(read_file("registry.toml"));
  write_files(old_files, "nodes/gateway-0/");
  EXPECT_THAT([&] { provision_sites(sites + "r2,relay,0,0.03,10.64.0.4\n"); }, throws_config_error("r2 is removed"));
  EXPECT_FALSE(fs::exists(output_directory / "pending/relay-1"));
  ASSERT_THAT(provision_sites(sites), testing::UnorderedElementsAre("restart gateway-0", "restart relay-0",
                                                                    "restart camera-0", "remove relay-1"));
  EXPECT_EQ(read_file("pending/relay-1"), "remove 10.64.0.4 none\n");
  EXPECT_THAT(provision_sites(sites), IsEmpty());
}

TEST_F(ProvisionTest, DoesNotRepeatARemovalThatWasAppliedOrUndone) {
  const std::string all_sites = kSites + "r2,relay,0,0.03\n";
  const auto has_no_removal = testing::Each(testing::Not(testing::StartsWith("remove")));
  provision_sites(all_sites);
  provision_sites(kSites, {.removed_labels = {"r2"}});
  provision_sites(kSites);
  const std::string backup = read_file("registry.toml");
  restore_backup(backup, "gateway-0");
  EXPECT_THAT(provision_sites(kSites), has_no_removal);
  provision_sites(all_sites);
  restore_backup(backup, "gateway-0");
  EXPECT_THAT([&] { provision_sites(kSites); }, throws_config_error("provisioned but not in the site list"));
  EXPECT_THAT(provision_sites(all_sites), has_no_removal);
}

TEST_F(ProvisionTest, GivesNoActionForARemovalThatOnlyTheGatewaysHaveApplied) {
  provision_sites(kSites + "r2,relay,0,0.03\n");
  ASSERT_THAT(provision_sites(kSites, {.removed_labels = {"r2"}}), testing::Contains("remove relay-1"));
  restore_backup(read_file("registry.toml"), "gateway-0");
  const std::vector<std::string> actions = provision_sites(kSites);
  EXPECT_KNOWN_BUG(356, std::ranges::count(actions, "remove relay-1") == 1);
}

TEST_F(ProvisionTest, AcceptsARadioAddressThatNoGatewaysCopyContradicts) {
  const std::string& sites = kSitesBeforeCameraAddress;
  provision_sites(sites + "10.64.0.3\n");
  // The site list may be newer than the backup.
  restore_backup(read_file("registry.toml"));
  EXPECT_NO_THROW(provision_sites(sites + "10.64.0.4\n"));
  // As written by a release that recorded no addresses.
  const std::string copy =
      std::regex_replace(read_file("nodes/gateway-0/registry.toml"), std::regex(".*last-addresses.*\n"), "");
  write_secret_file(output_directory / "nodes/gateway-0/registry.toml", copy);
  restore_backup(copy, "gateway-0");
  EXPECT_NO_THROW(provision_sites(sites + "10.64.0.5\n"));
}

TEST_F(ProvisionTest, ARestoredPendingFileGetsTheCurrentHost) {
  const std::string sites = "id,role,lat,lon,wired_address\nc,camera,0,0.01\ng,gateway,0,0,";
  provision_sites(sites + "10.80.0.1\n");
  const std::string pending_action = read_file("pending/gateway-0");
  provision_sites(sites + "10.80.0.2\n");
  fs::remove(output_directory / "nodes.csv");
  write_files({{output_directory / "pending/gateway-0", pending_action}});
  confirms_actions = false;
  provision_sites(sites + "10.80.0.2\n");
  EXPECT_THAT(read_file("pending/gateway-0"), HasSubstr(" 10.80.0.2 "));
}

TEST_F(ProvisionTest, RefusesOutdatedSettingsThatWouldLoseFootageAfterARestore) {
  provision_sites(kSites);
  const std::string backup = read_file("registry.toml");
  const std::string retention = kSettings + "archive.retention_days = 90\n";
  provision_sites(kSites, {}, retention);
  restore_backup(backup, "gateway-0");
  for (const auto& [settings, key] :
       {std::pair(kSettings, "retention_days"), std::pair(retention + "archive.quota_mib = 100000", "quota_mib"),
        std::pair(retention + "video.spool_quota_mib = 10", "spool_quota_mib"),
        std::pair(retention + "data_directory = '/srv'", "data_directory")}) {
    const auto provision_with_settings = [this, text = settings] { provision_sites(kSites, {}, text); };
    EXPECT_THAT(provision_with_settings, throws_config_error(key));
  }
  provision_sites(kSites, {}, retention);
  provision_sites(kSites);
  EXPECT_EQ(load_node("archive-0").archive.retention, 30 * 24h);
}

TEST_F(ProvisionTest, AnOldBackupOfTheWholeDirectoryUndoesNoRevocation) {
  const std::string sites = kSites + "g2,gateway,0.01,0\n";
  provision_sites(sites);
  write_token_account("revoked");
  provision_sites(sites);
  const auto old_files = read_files();
  write_token_account("current");
  fs::remove(output_directory / "operator.token");
  provision_sites(sites, {.replaces_all_keys = true});
  const auto current_files = read_files();

  write_files(old_files);
  write_files(current_files, "nodes/gateway-0/");
  provision_sites(sites);
  EXPECT_EQ(load_node("gateway-0").http.directory.tokens.back().name, "current");
  EXPECT_EQ(read_file("accounts.toml.old"), old_files.at(output_directory / "accounts.toml"));
  for (const char* name : {"operator.token", "nodes/gateway-1/private_key.pem"})
    EXPECT_NE(read_file(name), old_files.at(output_directory / name)) << name;
  for (const char* name : {"prometheus/ridgeline.token", "nodes/gateway-0/private_key.pem"})
    EXPECT_EQ(read_file(name), current_files.at(output_directory / name)) << name;
  EXPECT_THAT(read_file("gateways.pem"),
              Not(HasSubstr(old_files.at(output_directory / "nodes/gateway-1/certificate.pem"))));
}

TEST_F(ProvisionTest, NodesMayBeAheadOfABackupOfTheWholeDirectoryAndOfTheGateways) {
  provision_sites(kSites);
  const auto old_files = read_files();
  provision_sites(kSites, {.replaces_wired_key = true});
  // No gateway has applied the new key.
  fs::remove_all(output_directory);
  write_files(old_files);
  fs::remove(output_directory / "nodes.csv");
  EXPECT_THAT(provision_sites(kSites), testing::IsSupersetOf({"restart archive-0", "restart camera-0"}));
  EXPECT_THAT(provision_sites(kSites), IsEmpty());
}

TEST_F(ProvisionTest, AnOldBackupRestoresOnlyTheTokensThatAreStillCurrent) {
  provision_sites(kSites);
  const auto old_files = read_files();
  fs::remove(output_directory / "mediamtx/password");
  EXPECT_THAT(provision_sites(kSites), ElementsAre("reload gateway-0"));
  restore_backup(old_files.at(output_directory / "registry.toml"), "gateway-0");
  provision_sites(kSites);
  EXPECT_NE(read_file("mediamtx/password"), old_files.at(output_directory / "mediamtx/password"));
  EXPECT_EQ(read_file("operator.token"), old_files.at(output_directory / "operator.token"));
}

TEST_F(ProvisionTest, AGatewayThatIsOlderThanTheBackupRestoresNoRevokedTlsKey) {
  provision_sites(kSites);
  const auto old_files = read_files();
  provision_sites(kSites, {.replaces_all_keys = true});
  const std::string current_key = read_file("nodes/gateway-0/private_key.pem");
  restore_backup(read_file("registry.toml"));
  write_files(old_files, "nodes/gateway-0/");
  EXPECT_THAT(provision_sites(kSites), testing::Contains("restart gateway-0"));
  EXPECT_EQ(read_file("nodes/gateway-0/private_key.pem"), current_key);
}

TEST_F(ProvisionTest, AGatewayWithoutACopyOfTheRegistryGetsAnAction) {
  provision_sites(kSites);
  // As 0.5.0 left the directory.
  fs::remove(output_directory / "nodes/gateway-0/registry.toml");
  EXPECT_THAT(provision_sites(kSites), ElementsAre("reload gateway-0"));
  EXPECT_THAT(provision_sites(kSites), IsEmpty());
}

TEST_F(ProvisionTest, RefusesAnOldBackupBesideNodesWithoutACopy) {
  provision_sites(kSites);
  const std::string backup = read_file("registry.toml");
  const std::string sites = kSites + "c3,camera,0,0.03\n";
  provision_sites(sites);
  fs::remove(output_directory / "nodes/gateway-0/registry.toml");
  write_secret_file(output_directory / "registry.toml", backup);
  EXPECT_THAT([&] { provision_sites(sites); }, throws_config_error("lacks camera-2"));
}

TEST_F(ProvisionTest, OpensTheRegistryOfRelease050) {
  const std::string backup =
      read_text_file(fs::path(RIDGELINE_SOURCE_DIRECTORY) / "tests/planning/release_0.5.0/registry.toml");
  fs::create_directories(output_directory);
  restore_backup(backup);
  EXPECT_THAT([&] { provision_sites(kSites); }, throws_config_error("accounts.toml is missing"));
  write_token_account("a");
  provision_sites(kSites);
  const NodeConfig gateway = load_node("gateway-0");
  EXPECT_EQ(gateway.http.directory.site_ids.at({Role::kCamera, 1}), "c1");
  for (const Key& key : {gateway.mesh.mesh_key, gateway.mesh.accepted_mesh_key.value(), gateway.wired.key,
                         gateway.camera_keys.at(0), gateway.camera_keys.at(1)})
    EXPECT_THAT(backup, HasSubstr(format_key(key)));
}

TEST_F(ProvisionTest, OpensTheRegistryOfRelease080AndAddsManagementKeys) {
  const std::string backup =
      read_text_file(fs::path(RIDGELINE_SOURCE_DIRECTORY) / "tests/planning/release_0.8.0/registry.toml");
  fs::create_directories(output_directory);
  restore_backup(backup);
  provision_sites(kSites);
  const NodeConfig gateway = load_node("gateway-0");
  for (const Key& key : {gateway.mesh.mesh_key, gateway.wired.key, gateway.camera_keys.at(0)})
    EXPECT_THAT(backup, HasSubstr(format_key(key)));
  for (const char* name : {"relay-0", "camera-0", "camera-1"}) {
    const NodeConfig node = load_node(name);
    EXPECT_EQ(node.management_key, derive_management_key(gateway.management_secret.value(), node.id));
    EXPECT_THAT(read_file(fmt::format("nodes/{}/keys.toml", name)), testing::Not(HasSubstr("management_secret")));
  }
  EXPECT_THAT(read_file("nodes/archive-0/keys.toml"), testing::Not(HasSubstr("management")));
  EXPECT_THAT(provision_sites(kSites), IsEmpty());
  provision_sites(kSites, {.replaces_all_keys = true});
  EXPECT_NE(load_node("gateway-0").management_secret, gateway.management_secret);
}

TEST_F(ProvisionTest, ARemovalIsPendingUntilItIsConfirmed) {
  provision_sites(kSites);
  provision_sites(kHeader + kOtherSites, {.removed_labels = {"c1"}});
  confirms_actions = false;
  provision_sites(kHeader + kOtherSites);
  EXPECT_EQ(read_file("pending/camera-0"), "remove 10.68.0.1 none\n");
  EXPECT_THAT(provision_sites(kSites), testing::Contains("restart camera-0"));
}

TEST_F(ProvisionTest, ClientsTrustBothCertificatesUntilARenewalIsConfirmed) {
  provision_sites(kSites);
  const std::string old_certificate = read_file("nodes/gateway-0/certificate.pem");
  fs::remove(output_directory / "nodes/gateway-0/private_key.pem");
  EXPECT_THAT(provision_nodes(make_plan(kSites, kSettings), output_directory).warnings,
              ElementsAre(HasSubstr("new certificate for g1")));
  const std::string new_certificate = read_file("nodes/gateway-0/certificate.pem");
  confirms_actions = false;
  provision_sites(kSites);
  EXPECT_EQ(read_file("prometheus/ridgeline.pem"), old_certificate + new_certificate);
  confirms_actions = true;
  provision_sites(kSites);
  EXPECT_EQ(read_file("prometheus/ridgeline.pem"), new_certificate);
}

TEST_F(ProvisionTest, RefusesAGatewayNumberBeyondTheLimit) {
  std::string sites = "id,role,lat,lon\nc,camera,0,0\n";
  for (int index = 0; index < 254; ++index) sites += fmt::format("g{},gateway,0,0\n", index);
  provision_sites(sites + "old,gateway,0,0\n");
  EXPECT_THAT([&] { provision_sites(sites + "new,gateway,0,0\n", {.removed_labels = {"old"}}); },
              throws_config_error("at most 255 gateway numbers"));
  EXPECT_THAT(provision_sites(sites + "old,gateway,0,0\n"), IsEmpty());
}

TEST_F(ProvisionTest, AnErrorInTheAccountsQuotesNoValue) {
  provision_sites(kSites);
  for (const char* text : {"user = 'admin:8374'", "[[user]]\nname = 'a'\npassword_hash = 8374",
                           "[[user]]\nname = 'a'\nrole = '8374'", "[[token]]\nname = ['8374']"}) {
    write_secret_file(output_directory / "accounts.toml", text);
    EXPECT_THAT([&] { provision_sites(kSites); },
                testing::ThrowsMessage<ConfigError>(testing::ContainsRegex("accounts.toml:[0-9]: [^8]*$")));
  }
}

TEST_F(ProvisionTest, RefusesArchiveSettingsWithWhichANodeCannotStart) {
  for (const std::string setting : {"quota_mib = 0.01", "segment_mib = 0.001", "retention_days = 0.00001",
                                    "disks = ['a', './a/']", "disks = ['.']"}) {
    EXPECT_THAT([&] { provision_sites(kSites, {}, fmt::format("{}archive.{}", kSettings, setting)); },
                throws_config_error("settings.toml:2: archive." + setting.substr(0, setting.find(' '))));
  }
}

TEST_F(ProvisionTest, RefusesALinkLocalAddress) {
  const std::string sites = "id,role,lat,lon,address\nc1,camera,0,0.01,fd00::2\ng1,gateway,0,0,";
  EXPECT_THAT([&] { provision_sites(sites + "fe80::1\n"); }, throws_config_error("outside fe80::/10"));
  EXPECT_THAT(provision_sites(sites + "fd00::1\n"), testing::Contains("install gateway-0"));
}

TEST_F(ProvisionTest, RefusesALinkLocalAddressInAGatewayUrl) {
  const std::string sites = "id,role,lat,lon,gateway_url\nc1,camera,0,0.01\ng1,gateway,0,0,";
  EXPECT_THAT([&] { provision_sites(sites + "https://[fe80::1]:8443\n"); }, throws_config_error("outside fe80::/10"));
  EXPECT_THAT(provision_sites(sites + "https://[fd00::1]:8443\n"), testing::Contains("install gateway-0"));
}

TEST_F(ProvisionTest, LimitsARadioOnlyIfItHasARate) {
  const std::string sites = "id,role,lat,lon,rate_mbit_s\ng,gateway,0,0\nc,camera,0,0,12";
  provision_sites(sites);
  EXPECT_FALSE(load_node("gateway-0").mesh.max_rate);
  provision_sites(sites, {}, kSettings + "radio.rate_mbit_s = 40");
  EXPECT_EQ(load_node("gateway-0").mesh.max_rate.value().bits_per_second, 40'000'000);
  EXPECT_EQ(load_node("camera-0").mesh.max_rate.value().bits_per_second, 12'000'000);
}

TEST_F(ProvisionTest, ASteerableCameraNeedsItsWholeCalibration) {
  const std::string sites =
      "id,role,lat,lon,ONVIF URL,bearing,fov,Optical zoom,tilt_start,tilt_end,pan_start,pan_end,ONVIF profile\n"
      "g,gateway,0,0\nc0,camera,0,0\nc1,camera,0,0,http://192.0.2.1/onvif/device_service,";
  provision_sites(sites + "215,62,32,20,-90,0,350,Profile_201");
  EXPECT_FALSE(load_node("camera-0").steering);
  for (const MapSite& site : load_node("gateway-0").http.directory.sites) {
    EXPECT_EQ(site.is_steerable, (site.id == NodeId{Role::kCamera, 1})) << site.name;
  }
  const SteeringConfig steering = load_node("camera-1").steering.value();
  EXPECT_EQ(steering.onvif_url, "http://192.0.2.1/onvif/device_service");
  EXPECT_EQ(steering.onvif_profile, "Profile_201");
  const Pose pose = steering.calibration.compute_pose({1, 1, 1});
  EXPECT_EQ(pose.bearing_deg, 205);
  EXPECT_EQ(pose.tilt_deg, -90);
  EXPECT_NEAR(pose.field_of_view_deg, 2.15, 0.01);
  EXPECT_THAT([&] { provision_sites(sites + "215,62,32"); }, throws_config_error("sites.csv:4: tilt_start is missing"));
  EXPECT_THAT([&] { provision_sites(sites + ",62,32,20,-90"); }, throws_config_error("bearing is missing"));
  EXPECT_THAT([&] { provision_sites(sites + "215,62,32,20,20"); }, throws_config_error("tilt_end must differ"));
}

TEST_F(ProvisionTest, RecordsWhenACameraWasTurnedOrMoved) {
  const auto list_realigned_cameras = [&](const std::string& cameras) {
    provision_sites("id,role,lat,lon,bearing,field_of_view\ng,gateway,0,0\n" + cameras);
    std::vector<std::uint32_t> indexes;
    for (const MapSite& site : load_node("gateway-0").http.directory.sites) {
      if (site.realignment_time) indexes.push_back(site.id.index);
    }
    return indexes;
  };
  EXPECT_THAT(list_realigned_cameras("a,camera,0,0,90,60\nb,camera,0,0,90,60\nc,camera,0,0,90,60\n"
                                     "d,camera,0,0,90,60\ne,camera,0,0\n"),
              testing::IsEmpty());
  const std::string edited_cameras =
      "a,camera,0,0,200,60\nb,camera,0,0,90,30\nc,camera,0.001,0,90,60\n"
      "d,camera,0,0,90,60\ne,camera,0,0,90,60\nf,camera,0.002,0,90,60\n";
  for (int run = 0; run < 2; ++run) EXPECT_THAT(list_realigned_cameras(edited_cameras), testing::ElementsAre(0, 1, 2));
}

TEST_F(ProvisionTest, TheDefaultSubstreamGoesOnlyWithTheDefaultSource) {
  provision_sites(
      "id,role,lat,lon,video_source,Substream\ng,gateway,0,0\nc0,camera,0,0\nc1,camera,0,0,/a.mp4\n"
      "c2,camera,0,0,/a.mp4,/b.mp4\nc3,camera,0,0,synthetic,Synthetic",
      {}, kSettings + "video.substream_source = 'rtsp://192.0.2.1/small'");
  EXPECT_EQ(load_node("camera-0").video.substream_source, "rtsp://192.0.2.1/small");
  EXPECT_EQ(load_node("camera-1").video.substream_source, "");
  EXPECT_EQ(load_node("camera-2").video.substream_source, "/b.mp4");
  EXPECT_EQ(load_node("camera-3").video.synthetic_substream_ratio, 0.1);
}

TEST_F(ProvisionTest, RemovesAGatewayAndAnArchiveNodeOnlyAfterItsRetirement) {
  const std::string sites = kHeader + "g0,gateway,0.01,0\na0,archive\n" + kFirstCamera + kOtherSites;
  provision_sites(sites);
  EXPECT_THAT([&] { provision_sites(kSites, {.removed_labels = {"g0", "a0"}}); }, throws_config_error("--retire"));
  EXPECT_THAT([&] { provision_sites(sites, {.retiring_labels = {"g0"}}); }, throws_config_error("no archive node"));
  EXPECT_THAT(
      [&] {
        provision_sites(sites, {.retiring_labels = {"a0", "a1", "a2"}});
      },
      throws_config_error("only 1 of 4"));
  EXPECT_THAT(provision_sites(sites, {.retiring_labels = {"a0"}}), testing::Contains("restart archive-3"));
  EXPECT_THAT(provision_sites(sites), IsEmpty());
  EXPECT_THAT(load_node("archive-0").archive.placement.retiring_nodes, ElementsAre(0));

  EXPECT_THAT(provision_sites(kSites, {.removed_labels = {"g0", "a0"}}),
              testing::IsSupersetOf({"remove archive-0", "remove gateway-0", "restart gateway-1"}));
  EXPECT_THAT(provision_sites(kSites), IsEmpty());
  const NodeConfig gateway = load_node("gateway-1");
  EXPECT_EQ(gateway.count_wired_nodes(Role::kGateway), 2);
  EXPECT_EQ(gateway.count_wired_nodes(Role::kArchive), 4);
  EXPECT_EQ(gateway.wired.placement, archive::PlacementConfig{.retired_nodes = {0}});
  EXPECT_EQ(load_node("archive-2").archive.placement, gateway.wired.placement);
}

TEST_F(ProvisionTest, PlacesCamerasNearArchiveNodesThatHaveCoordinates) {
  const std::string sites =
      kHeader + "g1,gateway,0,0\nc1,camera,0,0.01\nc2,camera,1,0.01\n" +
      "a0,archive,0,0\na1,archive,1,0\na2,archive,0,0\na3,archive,1,0\na4,archive,0,0\na5,archive,1,0\n";
  provision_sites(sites);
  const archive::PlacementConfig placement = load_node("gateway-0").wired.placement;
  EXPECT_THAT(placement.cameras.at(0), testing::FieldsAre(ElementsAre(0, 2, 4), IsEmpty()));
  EXPECT_THAT(placement.cameras.at(1), testing::FieldsAre(ElementsAre(1, 3, 5), IsEmpty()));
  EXPECT_EQ(load_node("archive-5").archive.placement, placement);

  const std::string more_sites = sites + "c3,camera,1,0.02\n";
  EXPECT_THAT(provision_sites(more_sites), testing::Not(testing::Contains(HasSubstr("restart"))));
  provision_sites(more_sites, {.places_cameras = true});
  const archive::Placement moved(6, load_node("gateway-0").wired.placement);
  EXPECT_THAT(moved.list_replicas(2), ElementsAre(1, 3, 5));
  EXPECT_THAT(moved.list_holders(2), testing::IsSupersetOf(archive::Placement(6).list_replicas(2)));
}

TEST_F(ProvisionTest, GivesAnAddedArchiveNodeItsShareOfThePlacedCameras) {
  std::string sites = kHeader + "g1,gateway,0,0\na0,archive,0,0\na1,archive,0,0\na2,archive,0,0\na3,archive,0,0\n";
  for (int camera = 0; camera < 5; ++camera) sites += fmt::format("c{0},camera,0,0.01{0}\n", camera);
  provision_sites(sites);
  sites += "a4,archive,1,0\n";
  provision_sites(sites);
  const archive::Placement placement(5, load_node("gateway-0").wired.placement);
  int camera_count = 0;
  for (CameraId camera = 0; camera < 5; ++camera) camera_count += placement.is_replica(4, camera) ? 1 : 0;
  EXPECT_EQ(camera_count, 3);
  EXPECT_THAT(provision_sites(sites), IsEmpty());
}

TEST_F(ProvisionTest, RefusesToAddSoManyArchiveNodesThatFootageWouldBeHidden) {
  std::string sites = kHeader + "g1,gateway,0,0\na0,archive\n";
  for (int camera = 0; camera < 9; ++camera) sites += fmt::format("c{0},camera,0,0.01{0}\n", camera);
  provision_sites(sites);
  sites += "a1,archive\na2,archive\n";
  provision_sites(sites);
  EXPECT_THAT([&] { provision_sites(sites + "a3,archive\na4,archive\na5,archive\n"); },
              throws_config_error("adding 3 archive nodes at once"));
  EXPECT_THAT(provision_sites(sites + "a3,archive\n"), testing::Contains("install archive-3"));
}

TEST_F(ProvisionTest, AddsAnArchiveNodeOnlyOnceTheLastOneIsAppliedOrBeforeTheInstallation) {
  std::string sites = kHeader + "g1,gateway,0,0\nc0,camera,0,0.01\na0,archive\na1,archive\na2,archive\n";
  confirms_actions = false;
  provision_sites(sites);
  provision_sites(sites += "a3,archive\n");
  fs::remove_all(output_directory / "pending");
  provision_sites(sites += "a4,archive\n");
  sites += "a5,archive\n";
  EXPECT_THAT([&] { provision_sites(sites); }, throws_config_error("is not confirmed"));
  fs::remove_all(output_directory / "pending");
  EXPECT_THAT(provision_sites(sites), testing::Contains("install archive-5"));
}

TEST_F(ProvisionTest, TakesNoInstallationForNewBecauseEveryNodeMustRestart) {
  std::string sites = kHeader + "g1,gateway,0,0\nc0,camera,0,0.01\na0,archive\na1,archive\na2,archive\n";
  confirms_actions = false;
  provision_sites(sites);
  provision_sites(sites += "a3,archive\n", {.replaces_all_keys = true});
  provision_sites(sites += "a4,archive\n");
  fs::remove_all(output_directory / "pending");
  provision_sites(sites += "a5,archive\n", {.replaces_all_keys = true});
  EXPECT_THAT([&] { provision_sites(sites + "a6,archive\n"); }, throws_config_error("is not confirmed"));
}

TEST_F(ProvisionTest, RefusesToHideFootageThatWasSavedDuringARetirement) {
  std::string sites = kHeader + "g1,gateway,0,0\n";
  for (int node = 0; node < 6; ++node) sites += fmt::format("a{},archive\n", node);
  // This camera's hash ranks the nodes 4, 1, 3, 0, 2, 5.
  sites += "c0,camera,0,0.01\n";
  provision_sites(sites);
  provision_sites(sites, {.retiring_labels = {"a4", "a1"}});
  const auto retire_replacements = [&] { provision_sites(sites, {.retiring_labels = {"a0", "a2"}}); };
  EXPECT_THAT(retire_replacements, throws_config_error("finish the running retirement first"));
  EXPECT_THAT(provision_sites(sites, {.retiring_labels = {"a2"}}), testing::Not(testing::IsEmpty()));
  EXPECT_THAT([&] { provision_sites(sites, {.retiring_labels = {"a0"}}); },
              throws_config_error("finish the running retirement first"));
}

TEST_F(ProvisionTest, RefusesChangesThatWouldLoseAnIdentity) {
  provision_sites(kSites + "g2,gateway,0.01,0\n");
  EXPECT_THAT([&] { provision_sites(kSites); }, throws_config_error("--remove ID"));
  const std::string sites = kSites + "g2,gateway,0.01,0\n";
  EXPECT_THAT([&] { provision_sites(sites, {.removed_labels = {"c1"}}); }, throws_config_error("whose row is deleted"));
  EXPECT_THAT([&] { provision_sites(sites, {.rekeyed_camera_labels = {"r1"}}); }, throws_config_error("no camera"));
  fs::remove(output_directory / "registry.toml");
  EXPECT_THAT([&] { provision_sites(sites); }, throws_config_error("registry.toml is missing"));
}

TEST_F(ProvisionTest, PassesValidAccountsToTheGateways) {
  provision_sites(kSites);
  const fs::path path = output_directory / "accounts.toml";
  write_secret_file(path, "[[user]]\nname = 'a'\npassword_hash = 'plain text'");
  EXPECT_THAT([&] { provision_sites(kSites); }, throws_config_error("not an Argon2 hash"));
  write_secret_file(path, fmt::format("[[token]]\nname = 'a'\ntoken_hash = '{}'", hash_api_token("a")));
  EXPECT_THAT(provision_sites(kSites), ElementsAre("reload gateway-0"));
  EXPECT_EQ(load_node("gateway-0").http.directory.tokens.back().role, AccessRole::kViewer);
}

TEST_F(ProvisionTest, TheCertificateFollowsTheGatewaysUrl) {
  const auto make_sites = [](const std::string& url) {
    return "id,role,lat,lon,IP address,Wired address,Gateway URL\ng,gateway,0,0,2001:db8::1,192.0.2.1," + url +
           "\nc,camera,0,0,[2001:db8::2]:9\na,archive,,,192.0.2.2";
  };
  provision_sites(make_sites("https://old.example"));
  EXPECT_THAT(provision_sites(make_sites("https://New.example")), ElementsAre("reload gateway-0"));
  const NodeConfig gateway = load_node("gateway-0");
  EXPECT_EQ(gateway.http.port, 443);
  EXPECT_EQ(to_string(gateway.radio.neighbors.begin()->second), "[2001:db8::2]:9");
  EXPECT_EQ(to_string(gateway.wired.peers.begin()->second), "192.0.2.2:7401");
  const ServerCertificate server{read_text_file(gateway.http.tls_certificate_file),
                                 read_text_file(gateway.http.tls_private_key_file)};
  EXPECT_TRUE(is_certificate_usable(server, {"new.example", "192.0.2.1"}));
  EXPECT_FALSE(is_certificate_usable(server, {"old.example"}));
}

TEST_F(ProvisionTest, ErrorsNameTheRowAndNeverASecret) {
  const std::vector<std::array<std::string, 3>> cases{
      {"address", "192.0.2.1", "sites.csv:2: address is missing"},
      {"video_source", "rtsp://user:c0ffee@192.0.2.1/", "sites.csv:3: the RTSP URL must not contain '@'"},
      {"video_source", "192.0.2.1", "the video source must be an RTSP URL"},
      {"video_source", "rtsp://192.0.2.1:c0ffee/", "sites.csv:3: the RTSP URL's port must be a number"},
      {"video_password", "c0ffee", "sites.csv:3: video_password is set, but video_user is not"},
      {"video_certificate_sha256", "AB:CD", "sites.csv:3: video.certificate_sha256 is set"},
      {"video_substream_source", "rtsp://user:c0ffee@192.0.2.1/",
       "sites.csv:3: in the substream, the RTSP URL must not"},
      {"video_substream_source", "rtsp://192.0.2.1/stream", "the substream must differ from the video source"},
      {"onvif_url", "http://user:c0ffee@192.0.2.1/onvif", "sites.csv:3: onvif_url must be like"},
      {"video_substream_source", "synthetic", R"(must both be "synthetic")"},
      {"name", std::string(201, 'x'), "sites.csv:3: name must have at most 200 characters, got 201"},
      {"links", "g;r9", R"(links names "r9", which is the id of 0 radio sites)"},
      {"rate_mbit_s", "\"1,200\"", R"("1,200" is ambiguous; write 1.2 or 1200)"},
      {"bitrate_mbit_s", "1500", "bitrate_mbit_s must be a number in [0.001, 100]"}};
  for (const auto& test_case : cases) {
    const std::string sites =
        fmt::format("id,role,lat,lon,{}\ng,gateway,0,0\nc,camera,0,0,{}", test_case[0], test_case[1]);
    EXPECT_THAT([&] { provision_sites(sites); },
                testing::ThrowsMessage<ConfigError>(AllOf(HasSubstr(test_case[2]), Not(HasSubstr("c0ffee")))));
  }
  EXPECT_THAT([&] { provision_sites("id,role,lat,lon,ip\ng,gateway,0,0,192.0.2.1\nc,camera,0,0,192.0.2.1:7400"); },
              throws_config_error("address 192.0.2.1:7400 is already used at"));
  EXPECT_THAT([&] { provision_sites("id,role,lat,lon,gateway_url\ng,gateway,0,0,http://127.0.0.1\nc,camera,0,0"); },
              throws_config_error("sites.csv:2: gateway_url must be https://"));
  EXPECT_THAT([&] { provision_sites(kSites, {}, "radio.range_m = 1"); }, throws_config_error("is an unknown key"));
}

}  // namespace
}  // namespace ridgeline
