#include <gtest/gtest.h>

#include <random>

#include "cluster/services/shard_log.h"
#include "cluster/services/state_blocks.h"
#include "cluster/services/state_table.h"
#include "cluster/services/stream_table.h"
#include "unit/golden_file.h"

namespace alate {
namespace {

using StateMap = std::map<Bytes, Bytes>;

void add_states(ByteView blocks, StateMap& states) {
  for (ByteReader reader(blocks); !reader.is_at_end();)
    read_state_block(reader, [&](ByteView key, ByteView state) { states[Bytes(key)] = state; });
}

StateMap list_states(const StateTable& table) {
  StateMap states;
  for (const Bytes& blocks : table.take_snapshot()) add_states(blocks, states);
  return states;
}

// A merged file commits some rounds after its start, and obsolete files are removed late.
TEST(ShardLog, RestoresAModelOfTheStatesFromItsFiles) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    std::mt19937_64 random(seed);
    StateMap model;
    StateTable table;
    ShardLog log;
    StateMap files;
    std::optional<std::pair<ShardFile, Bytes>> merged;
    const auto add_file = [&](const ShardFile& file, const Bytes& content) {
      files[file.format_name()] = content;
      log.add_file(file);
    };
    for (uint64_t number = 1; number <= 200; ++number) {
      for (size_t count = random() % (seed + 2); count > 0; --count) {
        const Bytes key = std::to_string(random() % (1 + 20 * seed));
        model[key] = Bytes(random() % 20, 'p') + std::to_string(random() % 1000);
        table.store_state(key, model[key], number);
        ASSERT_EQ(table.find_state(key), model[key]);
      }
      const Bytes changes = table.take_changes();
      add_file({number, number, changes.size()}, changes);
      if (merged && random() % 3 == 0) std::apply(add_file, *std::exchange(merged, std::nullopt));
      for (const ShardFile& file : log.take_obsolete_files(random() % 4))
        ASSERT_EQ(files.erase(file.format_name()), 1);
      if (const auto first_number = log.select_merge_start(8); first_number && !merged) {
        Bytes content;
        table.append_blocks(*first_number, content);
        merged = {{*first_number, number, content.size()}, content};
      }
      if (random() % 10 != 0) continue;
      std::vector<ShardFile> listed;
      for (const auto& [name, content] : files)
        listed.push_back(ShardFile::parse_name(name).value());
      const ShardLog loaded_log(listed);
      ASSERT_FALSE(loaded_log.has_gap());
      StateTable loaded;
      for (const ShardFile& file : loaded_log.get_files())
        loaded.load_blocks(files.at(file.format_name()), file.last_number);
      ASSERT_EQ(list_states(loaded), model) << seed;
      ASSERT_EQ(list_states(table), model) << seed;
    }
  }
}

TEST(ShardLog, ReportsAGapAndRefusesMalformedNames) {
  EXPECT_TRUE(ShardLog({{1, 4}, {6, 6}}).has_gap());
  EXPECT_TRUE(ShardLog({{2, 2}}).has_gap());
  for (const char* name : {"", "1", "1-", "-1", "0-1", "2-1", "01-2", "1-2x", "1+2"})
    EXPECT_FALSE(ShardFile::parse_name(name)) << name;
}

ApplyRequest make_batch(uint64_t first_unconfirmed, uint64_t first_sequence, size_t chunk_count,
                        uint64_t known_commit_number = 0) {
  return {.sender = 1,
          .known_commit_number = known_commit_number,
          .first_unconfirmed = first_unconfirmed,
          .first_sequence = first_sequence,
          .chunks = std::vector<RequestChunk>(chunk_count)};
}

TEST(StreamTable, AppliesNoChunkAfterAGapOrAfterALaterOne) {
  StreamTable streams;
  EXPECT_EQ(streams.admit_batch(make_batch(0, 2, 1), 1, {}).status, ApplyStatus::kOutdated);
  EXPECT_EQ(streams.admit_batch(make_batch(0, 0, 2), 2, {}).first_new_index, 0);
  // The chunks 2 to 4 have failed, and arrive late.
  EXPECT_EQ(streams.admit_batch(make_batch(5, 5, 1), 3, {}).status, ApplyStatus::kCommitted);
  EXPECT_GE(streams.admit_batch(make_batch(2, 2, 3), 4, {}).first_new_index, 3);
}

TEST(StreamTable, ThatRefusesAGapInAForgottenStreamAppliesNoConfirmedChunkAgain) {
  StreamTable streams;
  streams.admit_batch(make_batch(0, 0, 1), 1, {});
  streams.forget_streams(Instant::max(), [](NodeId) { return false; });
  EXPECT_EQ(streams.admit_batch(make_batch(1, 2, 1, 1), 2, {}).status, ApplyStatus::kOutdated);
  EXPECT_EQ(streams.admit_batch(make_batch(0, 0, 1), 3, {}).first_new_index, 1);
}

Bytes make_shard_file() {
  const ShardFileHeader header{
      .has_all_streams = true,
      .forgotten_number = 300,
      .streams = {
          {0xA1, {.next_sequence = 7, .commit_number = 301, .results = {{6, {true, "no"}}}}}}};
  StateTable table;
  table.store_state("acme", "position 10", 1);
  table.store_state("globex", "position 25", 1);
  return encode_service_record(header) + table.take_changes();
}

TEST(ServiceRecords, MatchTheStoredFormat) {
  const ServiceRecord service{
      .state = ServiceState::kDropping, .id = 0xB1, .handler_id = 0xB2, .user = "desk"};
  const ShardAddress address{.name = "positions", .service_id = 0xB1, .index = 3};
  Bytes shard_indexes;
  for (const char* key : {"", "a", "acme", "12345678", "a key of more than two words"})
    shard_indexes += static_cast<char>(compute_shard_index(key));
  const StateMap records = {
      {"service", encode_service_record(service)},
      {"shard",
       encode_service_record(ShardRecord{.owner = 0xA1, .epoch = 2, .commit_number = 301})},
      {"shard-file", make_shard_file()},
      {"shard-indexes", shard_indexes},
      {"service-keys",
       fmt::format("{} {} {} {} {}{}", get_service_key(address.name), get_shard_key(address),
                   get_initial_state_key(service.id), get_handler_key(service),
                   get_shard_file_prefix(address), ShardFile{2, 30}.format_name())}};
  for (const auto& [name, bytes] : records)
    EXPECT_EQ(bytes, read_golden_record(name)) << name << ' ' << boost::algorithm::hex(bytes);
}

TEST(ServiceRecords, ThatAreDamagedAreDecodedSafely) {
  std::mt19937_64 random(1);
  size_t refusal_count = 0;
  for (int count = 0; count < 20'000; ++count) {
    Bytes file = make_shard_file();
    file.replace(random() % file.size(), random() % 3, random() % 3, static_cast<char>(random()));
    try {
      ByteReader reader(file);
      StreamTable().load_header(read_service_record<ShardFileHeader>(reader), {});
      StateTable().load_blocks(reader.get_remaining(), 1);
    } catch (const DecodeError&) {
      ++refusal_count;
    }
  }
  EXPECT_GT(refusal_count, 1000);
}

}  // namespace
}  // namespace alate
