#include "codec/wire/wire.h"

#include <gtest/gtest.h>

#include "codec/segments/freeze.h"
#include "codec/segments/segment_instance.h"
#include "data/hash_table.h"
#include "unit/codec/payload_archive.h"
#include "unit/codec/random_graph.h"
#include "unit/codec/test_process.h"
#include "value/error.h"
#include "value/symbol.h"

namespace alate {
namespace {

class WireTest : public testing::TestWithParam<size_t> {
 protected:
  Payload encode_root(const Value& root, SendOptions options = {}) {
    return sender_.run_operation([&] { return encode_value(sender_.heap, root, options); });
  }
  Value decode_elsewhere(const Payload& payload) {
    return decode_value(receiver_.heap, read_archive(write_archive(payload)));
  }

  TestProcess sender_;
  TestProcess receiver_;
};

TEST_P(WireTest, PreservesRandomGraphs) {
  for (uint64_t seed = 0; seed < 2 + 4000 / GetParam(); ++seed) {
    const Value& graph = sender_.add_root(generate_graph(sender_.heap, seed, GetParam()));
    const Value expected = generate_graph(receiver_.heap, seed, GetParam());
    const Value copy = decode_elsewhere(encode_root(graph, {.moves_large_graphs = seed % 2 == 0}));
    ASSERT_TRUE(are_isomorphic(expected, copy)) << "seed " << seed;
    ASSERT_TRUE(are_isomorphic(expected, graph)) << "seed " << seed;
    EXPECT_FALSE(is_frozen(copy));
  }
}

TEST_P(WireTest, AReceivedSegmentIsServedWithTheSameBytes) {
  const Value graph = generate_graph(sender_.heap, 7, GetParam());
  const Value frozen = freeze_value(sender_.heap, graph, SegmentKind::kFrozen);
  const Bytes archive = write_archive(encode_frozen(frozen));
  const Value received = decode_frozen(read_archive(archive));
  EXPECT_NE(received, frozen);
  EXPECT_TRUE(is_frozen(received));
  EXPECT_TRUE(are_isomorphic(graph, received));
  EXPECT_TRUE(write_archive(encode_frozen(received)) == archive);
}

TEST_P(WireTest, ADatasetHashDependsOnlyOnStructure) {
  const auto hash_dataset = [](Heap& heap, Value value) {
    return compute_frozen_hash(freeze_value(heap, value, SegmentKind::kDataset));
  };
  const Value frozen = freeze_value(receiver_.heap, generate_graph(receiver_.heap, 1, GetParam()),
                                    SegmentKind::kDataset);
  const ContentHash hash = hash_dataset(receiver_.heap, frozen);
  EXPECT_EQ(hash_dataset(sender_.heap, generate_graph(sender_.heap, 1, GetParam())), hash);
  EXPECT_NE(hash_dataset(sender_.heap, generate_graph(sender_.heap, 2, GetParam())), hash);
}

TEST_P(WireTest, SurvivingValuesAreIntactAfterCollections) {
  size_t live_size = 0;
  std::vector<const Value*> copies;
  for (uint64_t seed = 0; seed < 3; ++seed) {
    const Value& graph = sender_.add_root(generate_graph(sender_.heap, seed, GetParam()));
    const Payload payload = encode_root(graph, {.moves_large_graphs = seed == 0});
    copies.push_back(
        &receiver_.add_root(decode_surviving_value(receiver_.heap, payload, live_size)));
  }
  receiver_.deschedule();  // A minor collection.
  receiver_.reschedule();
  for (const bool needs_major_collection : {false, true}) {
    if (needs_major_collection) receiver_.collect_heap();
    for (uint64_t seed = 0; seed < copies.size(); ++seed)
      EXPECT_TRUE(are_isomorphic(generate_graph(sender_.heap, seed, GetParam()), *copies[seed]));
  }
}

INSTANTIATE_TEST_SUITE_P(ValueCounts, WireTest, testing::Values(20, 400, 120000));

HashTableRef make_table(Heap& heap, int entry_count) {
  const HashTableRef table = HashTableRef::create(heap, KeyEquivalence::kEqual);
  for (int index = 0; index < entry_count; ++index) {
    const Value key = index % 50 == 3 ? intern_permanent_symbol("key" + std::to_string(index))
                                      : Value::from_fixnum(int64_t{index} * 13 - 40);
    table.store_value(heap, key,
                      index == 5 ? heap.make_pair(key, table) : heap.make_float(index + 0.5));
  }
  return table;
}

TEST_F(WireTest, PreservesHashTablesWithAndWithoutADerivableIndex) {
  Heap& heap = sender_.heap;
  for (int entry_count = 0; entry_count < 300; ++entry_count) {
    const HashTableRef table = make_table(heap, entry_count);
    const Value tables = heap.make_list({make_table(heap, 20), table, make_table(heap, 9)});
    EXPECT_TRUE(are_isomorphic(tables, decode_elsewhere(encode_root(tables)))) << entry_count;
    if (entry_count % 2 == 0) {
      table.delete_key(heap, Value::from_fixnum(-40));
    } else {
      table.store_value(heap, heap.make_string("key"), kTrue);
    }
    EXPECT_TRUE(are_isomorphic(tables, decode_elsewhere(encode_root(tables)))) << entry_count;
  }
}

TEST_F(WireTest, OmitsTheDerivableIndexOfAHashTable) {
  const Payload payload = encode_root(make_table(sender_.heap, 500));
  EXPECT_LT(payload.bytes.size(), 500 * 13);
  for (size_t size = 0; size < payload.bytes.size(); size += 7)
    EXPECT_THROW(decode_to_message(payload.bytes.substr(0, size), {}), DecodeError);
}

TEST_F(WireTest, RejectsEveryTruncation) {
  const Payload payload = encode_root(generate_graph(sender_.heap, 3, 60));
  for (size_t size = 0; size < payload.bytes.size(); ++size) {
    EXPECT_THROW(decode_to_message(payload.bytes.substr(0, size), payload.dependencies),
                 DecodeError);
  }
}

TEST_F(WireTest, RejectsAClosureWhoseEnvironmentBelongsToOtherCode) {
  const Value environment = make_environment(sender_.heap, create_global_reader(2), kTrue);
  const Value closure = sender_.heap.make_object(
      ObjectType::kClosure, {create_global_reader(1).get_value(), environment, kNull});
  EXPECT_THROW(decode_to_message(encode_root(closure)), DecodeError);
}

TEST_F(WireTest, RejectsAnEnvironmentWithMalformedBindings) {
  const Value environment = make_environment(sender_.heap, create_global_reader(1), kTrue);
  initialize_slot(environment, EnvironmentRef::kBindingsSlot, Value::from_fixnum(0));
  EXPECT_THROW(decode_to_message(encode_root(environment, kMigrationOptions)), DecodeError);
}

TEST_F(WireTest, EncodesALongChainOfSegmentsWithoutRecursion) {
  Value list = kNull;
  for (int index = 0; index < 100000; ++index) {
    list = freeze_value(sender_.heap, sender_.heap.make_pair(Value::from_fixnum(index), list),
                        SegmentKind::kCellContent);
  }
  const Payload copied = encode_root(list);
  EXPECT_TRUE(copied.dependencies.is_empty());
  EXPECT_TRUE(are_isomorphic(list, decode_value(receiver_.heap, copied)));
  const Payload merged = encode_root(list, {.keeps_read_only = true});
  ASSERT_EQ(merged.dependencies.blobs.size(), 1);
  EXPECT_TRUE(merged.dependencies.blobs[0]->get_dependencies().is_empty());
  EXPECT_TRUE(are_isomorphic(list, decode_frozen(merged)));
  EXPECT_EQ(decode_frozen(encode_frozen(list)), list);
}

TEST_F(WireTest, SegmentsThatHoldDifferentCellsHaveDifferentHashes) {
  const auto hash_new_box = [&] {
    const Value box = sender_.heap.make_object(ObjectType::kBox, {kTrue});
    const Value& list = sender_.add_root(sender_.heap.make_list({box}));
    return compute_frozen_hash(sender_.run_operation(
        [&] { return freeze_value(sender_.heap, list, SegmentKind::kFrozen); }));
  };
  EXPECT_NE(hash_new_box(), hash_new_box());
}

TEST_F(WireTest, ABundleKeepsIdentityAndADamagedOneIsRejectedOrDecoded) {
  Heap& heap = sender_.heap;
  Value list = kNull;
  for (int index = 0; index < 70; ++index) {
    list = freeze_value(heap, heap.make_pair(Value::from_fixnum(index), list),
                        SegmentKind::kCellContent);
  }
  const Bytes archive = write_archive(encode_root(list, {.keeps_read_only = true}));
  EXPECT_EQ(decode_value(receiver_.heap, read_archive(archive)), list);
  size_t rejected_count = 0;
  for (size_t index = 0; index < archive.size(); ++index) {
    for (const int mask : {1, 2, 0x40}) {
      Bytes damaged = archive;
      damaged[index] = static_cast<char>(damaged[index] ^ mask);
      try {
        decode_value(receiver_.heap, read_archive(damaged));
      } catch (const DecodeError&) {
        ++rejected_count;
      }
    }
  }
  EXPECT_GT(rejected_count, archive.size());
}

TEST_F(WireTest, AHandleRaisesInTheSenderAndLeavesTheOutputUnchanged) {
  struct Handle final : TypedNodeObject<Handle, ObjectType::kHandle> {};
  const Value handle = (new Handle)->get_value();
  const Value list = sender_.heap.make_list({kTrue, handle});
  Bytes output = "header";
  EXPECT_THROW(encode_value(sender_.heap, list, output), SchemeError);
  EXPECT_EQ(output, "header");
  EXPECT_EQ(get_car(list), kTrue);
}

}  // namespace
}  // namespace alate
