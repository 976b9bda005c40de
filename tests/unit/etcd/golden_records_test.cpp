// Every release must read the records that earlier ones wrote. A new version of a format adds a
// golden file, and never changes an existing one.
#include "cluster/catalog/store_registry.h"
#include "cluster/jobs/job_record.h"
#include "cluster/storage/datasets/dataset_record.h"
#include "cluster/storage/job_keys.h"
#include "cluster/storage/retirement/retirement_record.h"
#include "etcd/etcd_encoding.h"
#include "etcd/store_json.h"
#include "unit/golden_file.h"

namespace alate {
namespace {

template <typename Record>
void check_json_record(const std::string& name, const Record& record) {
  const Bytes golden = read_golden_record(name);
  EXPECT_EQ(encode_checked_json(record), golden);
  EXPECT_EQ(decode_checked_json<Record>(golden), record);
}

template <typename Record, typename Decode>
void check_record(const std::string& name, const Record& record, const Decode& decode) {
  const Bytes golden = read_golden_record(name);
  EXPECT_EQ(record.encode(), golden) << name;
  EXPECT_EQ(decode(golden).encode(), golden) << name;
}

TEST(GoldenRecords, OfFilesAndDatasets) {
  const ContentHash hash = compute_content_hash("content");
  const auto decode_file = [](ByteView bytes) { return FileRecord::decode(bytes, 900).value(); };
  check_record("inline_file", FileRecord{{1, 2}, "ann", 5, "value", {}, {}, "metadata", 300},
               decode_file);
  check_record(
      "replicated_file",
      FileRecord{{1, 2}, "ann", 2049, {}, hash, {{3, {4, 5}}, {6, {7, 8}}}, "metadata", 300},
      decode_file);
  EXPECT_TRUE(FileRecord{.size = 2048}.is_inline());
  const auto decode_metadata = [](ByteView bytes) {
    ByteReader reader(bytes);
    return DatasetMetadata::read(reader);
  };
  check_record("dataset_metadata",
               DatasetMetadata{.digest = hash,
                               .has_content = true,
                               .has_fixed_holders = false,
                               .has_tombstone = true,
                               .extra_holders = {9, 10},
                               .holder_names = {"a0", "b1"}},
               decode_metadata);
  check_record("sized_dataset_metadata",
               DatasetMetadata{.digest = hash, .holder_names = {"a0"}, .value_size = 300},
               decode_metadata);
  const RetirementRecord retirement{"(feed 1", "ann", RetirementRecord::State::kSwept, 300};
  EXPECT_EQ(retirement.get_key(), "file/retired/(feed 1)");
  check_record("retirement", retirement, [&](ByteView bytes) {
    return RetirementRecord::decode({retirement.get_key(), Bytes(bytes), 900}).value();
  });
  const auto decode_tombstone = [](ByteView bytes) { return Tombstone::decode(bytes).value(); };
  check_record("tombstone", Tombstone{hash, 300, "ann"}, decode_tombstone);
  check_record("replaced_tombstone", Tombstone{hash, 300, "ann", true}, decode_tombstone);
  check_record("capacity", CapacityRecord{1000, 2000, "machine"}, CapacityRecord::decode);
  const Bytes upload = get_upload_key({1, 2}) + encode_fields(UploadRecord{{1, 2}, 3});
  EXPECT_EQ(upload, read_golden_record("upload"));
}

TEST(GoldenRecords, OfJobs) {
  JobRecord record{"eod", "ann",  {1, 2}, true, JobState::kRaised, 3, {4, 5}, "n0",
                   true,  {7, 6}, "why",  "ok", std::nullopt};
  check_record("job", record, JobRecord::decode);
  EXPECT_THROW(JobRecord::decode('\2' + record.encode().substr(1)), DecodeError);
  EXPECT_EQ(JobRecord::decode(record.encode() + '\3').retry_count, 3);
  record.submit_time = JobTime(8);
  record.end_time = JobTime(9);
  check_record("timed_job", record, JobRecord::decode);
  record.resume_count = 1;
  record.checkpoint_number = 2;
  record.checkpoint_version = 13;
  record.checkpoint_obstacle = "pid";
  record.checkpoint_time = JobTime(10);
  check_record("resumed_job", record, JobRecord::decode);
  EXPECT_EQ(get_checkpoint_file_key("eod", 2), "job/checkpoint/eod/2");
}

TEST(GoldenRecords, OfEtcdAndItsSupervisor) {
  EXPECT_EQ(encode_record("key", "value"), read_golden_record("etcd_value"));
  check_json_record("identity", StoreIdentity{1, 2, 3});
  check_json_record("member",
                    LocalMemberState{1,
                                     true,
                                     true,
                                     2,
                                     {{3, 4, 5}},
                                     {6, {{7, 8, 9, true}}},
                                     {{10, {"machine", "127.0.0.1:7000", {11, 12, 13}}}}});
}

}  // namespace
}  // namespace alate
