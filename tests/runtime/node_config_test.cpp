#include "config/node_config.h"

#include <regex>

#include "runtime/test_support.h"
#include "runtime/text_file.h"
#include "support/temporary_directory.h"

namespace ridgeline {
namespace {

namespace fs = std::filesystem;

// Uses a copy of examples/nodes.
class NodeConfigTest : public testing::Test {
 protected:
  NodeConfigTest() {
    fs::copy(fs::path(RIDGELINE_SOURCE_DIRECTORY) / "examples/nodes", directory.get_path(),
             fs::copy_options::recursive);
    for (const fs::directory_entry& node_directory : fs::directory_iterator(directory.get_path())) {
      fs::permissions(node_directory.path() / "keys.toml", fs::perms::owner_read | fs::perms::owner_write);
    }
  }
  [[nodiscard]] NodeConfig load_example(const std::string& name) const {
    return load_node_config(directory.get_path() / name / "node.toml");
  }
  void edit_example(const std::string& file, const std::string& pattern, const std::string& replacement) const {
    const fs::path path = directory.get_path() / file;
    write_secret_file(path, std::regex_replace(read_text_file(path), std::regex(pattern), replacement,
                                               std::regex_constants::format_first_only));
  }

  TemporaryDirectory directory;
};

TEST_F(NodeConfigTest, ReadsTheExamples) {
  const NodeConfig relay = load_example("relay-17");
  EXPECT_EQ(relay.id, (NodeId{Role::kRelay, 17}));
  EXPECT_EQ(relay.mesh.max_rate, DataRate{60'000'000});
  EXPECT_EQ(to_string(relay.radio.neighbors.at({Role::kCamera, 3})), "10.1.1.3:7400");
  const NodeConfig camera = load_example("camera-3");
  EXPECT_EQ(camera.video.password, "p@ss/word");
  EXPECT_EQ(camera.spool_quota_bytes, CameraConfig{}.spool_quota_bytes);
  const NodeConfig gateway = load_example("gateway-0");
  EXPECT_EQ(gateway.camera_keys.at(3), camera.camera_key);
  EXPECT_EQ(gateway.count_wired_nodes(Role::kGateway), 2);
  EXPECT_EQ(gateway.http.directory.tokens.at(0).role, AccessRole::kViewer);
  EXPECT_EQ(gateway.http.tls_private_key_file, directory.get_path() / "gateway-0/private_key.pem");
  const NodeConfig archive = load_example("archive-1");
  EXPECT_EQ(archive.archive.archive_count, 3);
  EXPECT_EQ(archive.archive.retention, ArchiveConfig{}.retention);
}

TEST_F(NodeConfigTest, WrittenFilesLoadAgainAndKeepSecretsInTheKeysFile) {
  for (const std::string name : {"relay-17", "camera-3", "gateway-0", "archive-1"}) {
    const NodeConfig original = load_example(name);
    const fs::path first_path = write_node_config(directory.get_path() / "first", original);
    const NodeConfig copy = load_node_config(first_path);
    EXPECT_EQ(std::tie(copy.mesh.mesh_key, copy.wired.key, copy.camera_keys, copy.video.password, copy.wired.peers),
              std::tie(original.mesh.mesh_key, original.wired.key, original.camera_keys, original.video.password,
                       original.wired.peers));
    const std::string text = read_text_file(first_path);
    EXPECT_EQ(read_text_file(write_node_config(directory.get_path() / "second", copy)), text);
    EXPECT_FALSE(std::regex_search(text, std::regex("[0-9a-f]{64}|p@ss"))) << text;
  }
}

TEST_F(NodeConfigTest, ListsTheChangesThatNeedARestart) {
  NodeConfig config = load_example("gateway-0");
  const NodeConfigText before = format_node_config(config);
  config.radio.neighbors.clear();
  config.camera_keys.clear();
  config.http.directory = {};
  config.wired.peers.at({Role::kArchive, 0}) = *SocketAddress::parse("192.0.2.1:7401");
  EXPECT_THAT(list_restart_keys(before, format_node_config(config)), testing::IsEmpty());
  config.wired.peers[{Role::kArchive, 3}] = *SocketAddress::parse("192.0.2.2:7401");
  config.mesh.mesh_key = {};
  config.mesh.position.x_m += 1;
  EXPECT_THAT(list_restart_keys(before, format_node_config(config)),
              testing::ElementsAre("mesh_key", "radio.position_m", "wired.peers.archive:3"));
}

TEST_F(NodeConfigTest, RefusesKeysFileThatOthersCanRead) {
  fs::permissions(directory.get_path() / "relay-17/keys.toml", fs::perms::group_read, fs::perm_options::add);
  EXPECT_THAT([&] { (void)load_example("relay-17"); }, throws_config_error("chmod 600"));
}

TEST_F(NodeConfigTest, ErrorsNameTheCauseAndNeverASecret) {
  struct Case {
    std::string file;
    std::string pattern;
    std::string replacement;
    std::string expected;
  };
  for (const Case& test_case : std::vector<Case>{
           {"relay-17/node.toml", "relay:17", "tower:17", "node.toml:2: node must name a node"},
           {"relay-17/node.toml", "rate_mbit_s", "rate_mbits", "radio.rate_mbits"},
           {"relay-17/node.toml", "\\[radio\\]", "[radio]\nport = 1", "node.toml:5: radio.port is an unknown key"},
           {"relay-17/node.toml", "10.1.1.3", "cam3.local", "radio.neighbors.camera:3 must be an IP address"},
           {"relay-17/node.toml", "10.1.1.3", "[2001:db8::3]", "same IP version"},
           {"relay-17/node.toml", "camera:3", "relay:17", "is this node itself"},
           {"relay-17/keys.toml", "= \"", "= \"c0ffee", "keys.toml:2: mesh_key must be 64 hexadecimal digits"},
           {"relay-17/keys.toml", "\n", "\nwired_key = 'c0ffee'\n", "wired_key is an unknown key"},
           {"relay-17/keys.toml", "= \".*", "= 0xc0ffeec0ffeec0ffee", "keys.toml:2: invalid TOML"},
           {"camera-3/keys.toml", "\"p@ss/word\"", "['c0ffee']", "video_password must be in quotes"},
           {"camera-3/keys.toml", "\"p@ss/word\"", "1.50", "video_password must be in quotes"},
           {"archive-1/node.toml", "archive:2", "archive:3", "wired.peers.archive:2 is required"},
       }) {
    const fs::path path = directory.get_path() / test_case.file;
    const std::string original = read_text_file(path);
    edit_example(test_case.file, test_case.pattern, test_case.replacement);
    EXPECT_THAT([&] { load_node_config(path.parent_path() / "node.toml"); },
                testing::ThrowsMessage<ConfigError>(testing::AllOf(testing::HasSubstr(test_case.expected),
                                                                   testing::Not(testing::HasSubstr("c0ffee")))));
    write_secret_file(path, original);
  }
}

}  // namespace
}  // namespace ridgeline
