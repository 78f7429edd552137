#include "sites/site_file.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "core/error.h"
#include "runtime/text_file.h"
#include "support/temporary_directory.h"
#include "testbed/model/topology.h"

namespace ridgeline {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

SiteList read_sites(const std::string& text) {
  const TemporaryDirectory directory;
  write_text_file(directory.get_path() / "sites", text);
  return read_site_file(directory.get_path() / "sites");
}

constexpr const char* kCleanFile =
    "id,role,latitude,longitude,name,bearing,field_of_view\n"
    "g1,gateway,45,-120,,,\n"
    "r1,relay,45.02,-120,,,\n"
    "c1,camera,45.02,-119.97,\"Butte, \"\"North\"\"\",270,62.5\n"
    "a1,archive,,,,,\n";

TEST(SiteFile, GivesTheSameSitesForEachWayOfSavingThem) {
  const std::vector<std::string> texts{
      kCleanFile,
      "\xEF\xBB\xBFSite list;;;\r\n\r\nLon;Lat; ID ;Role;Notes;Name;Bearing (deg);FOV\r\n"
      "-120;45;g1;Gateway;\"two\r\nlines\"\r\n;;;\r\n-120;45,02;r1; RELAY \r\n"
      "\u2212119,97\u00B0;+45,02;c1;camera;;\"Butte, \"\"North\"\"\";270;62,5;;\r\n;;a1;archive",
      "id\trole\tlatitude\tlongitude\tname\tbearing\tfield of view\rg1\tgateway\t45\t-120\rr1\trelay\t45.02\t-120\r"
      "c1\tcamera\t45.02\t-119.97\t\"Butte, \"\"North\"\"\"\t270\t62.5\ra1\tarchive\r",
      R"({"type": "FeatureCollection", "features": [
        {"id": "g1", "properties": {"role": "gateway"}, "geometry": {"type": "Point", "coordinates": [-120, 45, 900]}},
        {"properties": {"ID": "r1", "role": "relay", "name": null}, "geometry": {"type": "Point", "coordinates": [-120, 45.02]}},
        {"properties": {"id": 1, "role": "camera", "name": "Butte, \"North\"", "bearing": 270, "fov": "62.5"},
         "geometry": {"type": "Point", "coordinates": [-119.97, 45.02]}},
        {"properties": {"id": "a1", "role": "archive"}, "geometry": null}]})"};
  for (const std::string& text : texts) {
    SCOPED_TRACE(text);
    const SiteList list = read_sites(text);
    ASSERT_EQ(list.sites.size(), 3);
    EXPECT_EQ(list.archive_count, 1);
    EXPECT_EQ(list.sites[1].name, "r1");
    const Site& camera = list.sites[2];
    EXPECT_EQ(camera.id, (NodeId{Role::kCamera, 0}));
    EXPECT_EQ(camera.name, "Butte, \"North\"");
    EXPECT_EQ(camera.bearing_degrees, 270);
    EXPECT_EQ(camera.field_of_view_degrees, 62.5);
    // At latitude 45 on WGS 84, a degree is 78.85 km to the east and 111.13 km to the north.
    EXPECT_NEAR(camera.position.x_m, 0.03 * 78'850, 2);
    EXPECT_NEAR(camera.position.y_m, 0.02 * 111'130, 2);
  }
}

constexpr const char* kPoint = R"("type": "Point", "coordinates": [-119.97, 45.02])";

// The arguments are members of the collection, of the camera's feature, and of its geometry.
std::string make_geojson(const std::string& collection, const std::string& feature, const std::string& geometry) {
  return fmt::format(R"({{{}"features": [
      {{"properties": {{"id": "g", "role": "gateway"}}, "geometry": {{"type": "Point", "coordinates": [-120, 45]}}}},
      {{"properties": {{"id": "a", "role": "archive"}}, "geometry": {{"type": "Point", "coordinates": []}}}},
      {{{}"properties": {{"id": "c", "role": "camera"}}, "geometry": {{{}}}}}]}})",
                     collection, feature, geometry);
}

std::string make_named_crs(const std::string& name) {
  return fmt::format(R"("crs": {{"type": "name", "properties": {{"name": "{}"}}}},)", name);
}

TEST(SiteFile, ReadsEachGeoJsonFormOfAPointOnWgs84) {
  std::vector<std::string> texts{
      make_geojson(R"("crs": null,)", "", R"("type": "MultiPoint", "coordinates": [[-119.97, 45.02, 900]])"),
      make_geojson(R"("crs": {"type": "EPSG", "properties": {"code": 4326}},)", "",
                   fmt::format(R"("type": "GeometryCollection", "geometries": [{{{}}}])", kPoint))};
  for (const char* name : {"urn:ogc:def:crs:OGC:1.3:CRS84", "EPSG:4326", "urn:ogc:def:crs:EPSG::4269",
                           "http://www.opengis.net/def/crs/OGC/0/CRS84h"})
    texts.push_back(make_geojson(make_named_crs(name), "", kPoint));
  for (const std::string& text : texts) {
    const GeographicPosition position = read_sites(text).sites.at(1).geographic_position;
    EXPECT_EQ(std::pair(position.longitude, position.latitude), std::pair(-119.97, 45.02)) << text;
  }
}

TEST(SiteFile, RefusesGeoJsonInAnotherCoordinateSystem) {
  for (const std::string& crs :
       {make_named_crs("urn:ogc:def:crs:EPSG::4267"), make_named_crs("urn:ogc:def:crs:OGC:1.3:CRS27"),
        make_named_crs("EPSG:32610"), std::string(R"("crs": {"type": "EPSG", "properties": {"code": 4230}},)"),
        std::string(R"("crs": {"type": "link", "properties": {"href": "sites.prj"}},)"),
        std::string(R"("crs": "NAD27",)")}) {
    for (const std::string& text :
         {make_geojson(crs, "", kPoint), make_geojson("", crs, kPoint), make_geojson("", "", crs + kPoint)})
      EXPECT_THAT([&] { read_sites(text); }, ThrowsMessage<ConfigError>(HasSubstr("crs must be WGS 84"))) << text;
  }
}

TEST(SiteFile, ReadsMinutesSecondsAndHemispheres) {
  for (const std::string position : {"45.025 N,120.5 W", "N45 01.5,W120 30", "45\u00B0 1.5' N,120\u00B030'w",
                                     "45\u00B001\u203230\u2033,-120 30 00"}) {
    const SiteList list = read_sites("id,role,lat,lon\ng,gateway,45,-120\nc,camera," + position);
    EXPECT_DOUBLE_EQ(list.sites[1].geographic_position.latitude, 45.025) << position;
    EXPECT_DOUBLE_EQ(list.sites[1].geographic_position.longitude, -120.5) << position;
  }
}

TEST(SiteFile, ListsTheColumnsAndRowsThatItIgnores) {
  const TemporaryDirectory directory;
  const std::string path = directory.get_path() / "sites";
  write_text_file(path,
                  "id,role,lat,lon,bearing,Height\n,,deg,deg,deg,m\ng,gateway,45,-120,N/A,9\n-,camera,45,-120,-,9\n"
                  "Total,,90,-240,,18\nSurveyed on 3 May");
  const SiteTable table = read_site_table(path);
  ASSERT_EQ(table.rows.size(), 2);
  EXPECT_EQ(table.rows[0].site.bearing_degrees, std::nullopt);
  EXPECT_EQ(table.rows[1].site.name, "-");
  EXPECT_THAT(table.ignored.headings, testing::ElementsAre("Height"));
  EXPECT_THAT(table.ignored.rows, testing::ElementsAre(path + ":2", path + ":5", path + ":6"));
}

TEST(SiteFile, ProjectsAcrossTheAntimeridian) {
  const SiteList list = read_sites("id,role,lat,lon\n1,gateway,0,179.99\n1,camera,0,-179.99");
  EXPECT_NEAR(list.sites[1].position.x_m, 0.02 * 111'320, 1);
}

TEST(SiteFile, NamesTheCauseOfEachError) {
  const std::string start = "id,role,lat,lon\ng,gateway,45,-120\n\n";
  const std::vector<std::pair<std::string, std::string>> cases{
      {"", "no row names the columns id, role, latitude, longitude"},
      {start, "no site has the role camera"},
      {start + "c,tower,45,-120",
       "sites:4: role must be camera, relay, gateway, viewer_gateway or archive, got \"tower\""},
      {start + "c,camera,-120,45", "sites:4: latitude must be in degrees, in [-90, 90], got \"-120\""},
      {start + "c,camera,45,120 N", "sites:4: longitude must be in degrees"},
      {start + "c,camera,45,-120 W", "sites:4: longitude must be in degrees"},
      {start + "c,camera,45-01-30,-120", "sites:4: latitude must be in degrees"},
      {start + "c,camera,nan,-120", "sites:4: latitude must be in degrees"},
      {start + "c,camera,45,120", "sites:4: the site is over 1000 km from the one at"},
      {start + "c,,45,-120", "sites:4: role is missing"},
      {start + "c,camera,45", "sites:4: longitude is missing"},
      {start + "c,camera,45,1,-120,1", "sites:4: the row has 6 cells, but the header has 4"},
      {start + "g,gateway,45,-120", "sites:4: id \"g\" is already used at"},
      {start + "\"c,camera,45,-120", "sites:4: a quote is misplaced or not closed"},
      {start + "\xE9,camera,45,-120", "not UTF-8"},
      {R"({"features": [{"properties": {}, "geometry": {"type": "Polygon"}}]})",
       "feature 1: the geometry must be a Point"},
      {make_geojson("", "", R"("type": "MultiPoint", "coordinates": [[1, 2], [3, 4]])"), "got a MultiPoint of 2"},
      {"\x1E{}\n", "got a GeoJSON text sequence"},
      {R"({"type": "Point"})", "expected a GeoJSON FeatureCollection"},
  };
  for (const auto& test_case : cases) {
    EXPECT_THAT([&] { read_sites(test_case.first); }, ThrowsMessage<ConfigError>(HasSubstr(test_case.second)));
  }
}

TEST(SiteFile, IsFoundBesideTheScenarioAndLinkedByRange) {
  const TemporaryDirectory directory;
  write_text_file(directory.get_path() / "sites.csv", kCleanFile);
  const Topology topology = build_topology(
      parse_scenario("topology = {layout = 'file', sites_file = 'sites.csv'}", directory.get_path() / "scenario.toml"));
  EXPECT_EQ(topology.archive_count, 1);
  EXPECT_THAT(topology.get_site({Role::kCamera, 0}).neighbors, testing::ElementsAre(0));
  EXPECT_THAT(topology.get_site({Role::kRelay, 0}).neighbors, testing::ElementsAre(1, 2));
}

}  // namespace
}  // namespace ridgeline
