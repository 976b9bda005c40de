#include "cluster/storage/files/marker_log.h"

#include <gmock/gmock.h>

#include "unit/cluster/simulated_disk.h"
#include "unit/golden_file.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

TEST(MarkerLog, WritesAndReadsTheGoldenSegment) {
  SimulatedNetwork network(1);
  SimulatedNode& node = *network.add_servers(1).front();
  SimulatedStorage storage(network);
  SimulatedDisk disk(storage, node);
  MarkerLog written_log(disk, 7);
  written_log.append_marker({"dataset/a", "record", 300});
  written_log.append_marker({"dataset/b", std::nullopt, 301});
  written_log.flush_markers();
  network.run_for(1s);
  ASSERT_EQ(storage.get_drive(node).files.size(), 1);
  const auto& [path, content] = *storage.get_drive(node).files.begin();
  EXPECT_EQ(path + content, read_golden_record("marker_segment"));

  std::vector<std::string> markers;
  MarkerLog loaded_log(disk, 8);
  loaded_log.load_markers(
      [&](const CatalogChange& marker, uint64_t cluster_id) {
        markers.push_back(fmt::format("{} {} {} {}", marker.key, marker.value.value_or("removed"),
                                      marker.revision, cluster_id));
      },
      [] {});
  network.run_for(1s);
  EXPECT_THAT(markers, testing::ElementsAre("dataset/a record 300 7", "dataset/b removed 301 7"));
}

TEST(MarkerLog, ASegmentWrittenAfterAFailedListingFollowsTheExistingOnes) {
  SimulatedNetwork network(1);
  SimulatedNode& node = *network.add_servers(1).front();
  SimulatedStorage storage(network);
  SimulatedDisk disk(storage, node);
  std::vector<Revision> revisions;  // Of the last load.
  for (Revision revision = 1; revision <= 4; ++revision) {
    MarkerLog log(disk, 7);
    revisions.clear();
    storage.get_drive(node).is_failing = revision == 3;
    log.load_markers(
        [&](const CatalogChange& marker, uint64_t) { revisions.push_back(marker.revision); },
        [] {});
    network.run_for(1s);
    storage.get_drive(node).is_failing = false;
    log.append_marker({"dataset/a", "record", revision});
    log.flush_markers();
    network.run_for(1s);
  }
  EXPECT_THAT(revisions, testing::ElementsAre(1, 2, 3));
}

}  // namespace
}  // namespace alate
