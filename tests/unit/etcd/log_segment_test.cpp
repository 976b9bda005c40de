#include "etcd/log_segment.h"

#include <gtest/gtest.h>

#include <boost/algorithm/hex.hpp>
#include <random>

#include "etcd/protobuf.h"
#include "etcd/store_directory.h"
#include "net/private_files.h"

namespace alate {
namespace {

namespace fs = std::filesystem;

constexpr size_t kSegmentBytes = 32 << 10;
constexpr size_t kSectorBytes = 512;

class LogSegmentTest : public testing::Test {
 protected:
  ~LogSegmentTest() override { fs::remove(path_); }

  /// Writes a preallocated segment with only the checksum record that etcd starts it with.
  void create_segment() {
    const Bytes record = encode_protobuf_field(1, uint64_t{4});
    Bytes content;
    ByteWriter(content).write_fixed<uint64_t>(record.size() | (0x80 | (8 - record.size())) << 56);
    content += record;
    content.resize(kSegmentBytes);
    write_private_file(path_, content);
  }

  /// Returns `last_position` and up to five later entries of `term`.
  LogTail generate_entries(LogPosition last_position, uint64_t term) {
    LogTail entries = {{last_position}};
    for (size_t count = 1 + random_() % 5; count > 0; --count) {
      const LogPosition position{term, entries.back().position.index + 1};
      const Bytes entry = encode_protobuf_field(2, position.term) +
                          encode_protobuf_field(3, position.index) +
                          encode_protobuf_field(4, Bytes(random_() % 1500, 'x'));
      entries.push_back({position, boost::algorithm::hex(entry)});
    }
    return entries;
  }

  LogState read_state() { return read_log_state({path_}, tail_ = {}); }

  const fs::path path_ =
      fs::temp_directory_path() / ("alate-" + std::to_string(generate_random_id()) + ".wal");
  std::mt19937_64 random_{1};
  LogTail tail_;
};

TEST_F(LogSegmentTest, RepairFollowsTheLastWholeEntryOfATornWrite) {
  for (int round = 0; round < 30; ++round) {
    create_segment();
    const LogTail first_entries = generate_entries({}, 2);
    repair_log({path_}, {2, first_entries});
    const LogPosition synced_position = first_entries.back().position;
    ASSERT_EQ(read_state(), (LogState{2, synced_position}));
    ASSERT_EQ(tail_, LogTail(first_entries.begin() + 1, first_entries.end()));

    const Bytes synced_content = read_private_file(path_);
    repair_log({path_}, {2, generate_entries(synced_position, 2)});
    Bytes content = read_private_file(path_);
    for (size_t offset = 0; offset < kSegmentBytes; offset += kSectorBytes) {
      if (random_() % 3 == 0)
        content.replace(offset, kSectorBytes, synced_content, offset, kSectorBytes);
    }
    write_private_file(path_, content);
    const LogPosition torn_position = read_state().position;
    ASSERT_GE(torn_position, synced_position);

    const LogRepair repair{5, generate_entries(torn_position, 3)};
    for (int attempt = 0; attempt < 2; ++attempt) repair_log({path_}, repair);
    ASSERT_EQ(read_state(), (LogState{5, repair.entries.back().position}));
    ASSERT_EQ(tail_.size(), repair.entries.back().position.index);
    ASSERT_EQ(fs::file_size(path_), kSegmentBytes);
  }
}

TEST_F(LogSegmentTest, CorruptSegmentThrowsOrYieldsOnlyItsOwnEntries) {
  create_segment();
  const LogTail entries = generate_entries({}, 2);
  repair_log({path_}, {2, entries});
  const Bytes intact_content = read_private_file(path_);
  const size_t used_size = intact_content.find_last_not_of('\0') + 1;
  size_t error_count = 0;
  for (int round = 0; round < 3000; ++round) {
    Bytes content = intact_content;
    for (size_t count = 1 + random_() % 3; count > 0; --count)
      content[random_() % (round % 2 == 0 ? used_size : 64)] = static_cast<char>(random_());
    if (round % 5 == 0) content.resize(random_() % used_size);
    write_private_file(path_, content);
    try {
      read_state();
      for (const LogEntry& entry : tail_) ASSERT_EQ(std::ranges::count(entries, entry), 1) << round;
    } catch (const DecodeError&) {
      ++error_count;
    }
  }
  EXPECT_GT(error_count, 1000);
}

}  // namespace
}  // namespace alate
