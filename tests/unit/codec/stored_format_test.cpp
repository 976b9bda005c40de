#include "codec/stored/stored_format.h"

#include <gmock/gmock.h>

#include "bytecode/stamp.h"
#include "codec/segments/freeze.h"
#include "codec/stored/stored_tags.h"
#include "codec/wire/wire.h"
#include "data/equality.h"
#include "unit/codec/payload_archive.h"
#include "unit/codec/random_graph.h"
#include "unit/codec/test_process.h"
#include "value/identity.h"

namespace alate {
namespace {

class StoredFormatTest : public testing::Test {
 protected:
  Bytes store_dataset(Value value) {
    return encode_stored_value(
        encode_frozen(freeze_value(process_.heap, value, SegmentKind::kDataset)));
  }
  static Value load_dataset(ByteView bytes) {
    const Payload payload = decode_stored_value(bytes, SegmentKind::kDataset);
    return decode_frozen(read_archive(write_archive(payload)), SegmentKind::kDataset);
  }

  /// Returns a closure of stamped code whose environment has the generation 9.
  Value make_stamped_closure() {
    CodeDefinition definition = create_global_reader(0).get_definition();
    definition.is_stamped = true;
    const Code& code = Code::create(std::move(definition));
    const Value environment = make_environment(process_.heap, code, kTrue);
    initialize_slot(environment, EnvironmentRef::kGenerationSlot, Value::from_fixnum(9));
    initialize_slot(environment, EnvironmentRef::kStampSlot,
                    StampRef::create({make_ref(generate_global_id()), 7, {300}, {4, 70000}}));
    return process_.heap.make_object(ObjectType::kClosure, {code.get_value(), environment});
  }
  Bytes store_thunk(Value procedure) {
    Heap& heap = process_.heap;
    return encode_stored_value(
        encode_value(heap, heap.make_list({freeze_task_procedure(heap, procedure), kNull}),
                     {.keeps_read_only = true}),
        StoredStamps::kKeep);
  }
  ClosureRef load_thunk(ByteView bytes) {
    return ClosureRef(get_car(
        decode_value(process_.heap, decode_stored_value(bytes, SegmentKind::kTaskCapture))));
  }

  TestProcess process_;
};

TEST_F(StoredFormatTest, PreservesRandomGraphs) {
  for (const size_t size : {1, 10, 300, 30000}) {
    for (uint64_t seed = 0; seed < 2 + 300 / size; ++seed) {
      const Value graph = generate_graph(process_.heap, seed, size);
      const Bytes bytes = store_dataset(graph);
      ASSERT_TRUE(are_isomorphic(graph, load_dataset(bytes))) << "seed " << seed;
      const Payload payload = decode_stored_value(bytes, SegmentKind::kCopyOnWrite);
      const Value copy = decode_value(process_.heap, payload);
      ASSERT_TRUE(are_isomorphic(graph, copy)) << "seed " << seed;
      EXPECT_FALSE(is_frozen(copy));
      ASSERT_TRUE(are_isomorphic(graph, load_dataset(encode_stored_value(payload))));
    }
  }
}

TEST_F(StoredFormatTest, RebuildsTheIndexOfAHashTable) {
  Heap& heap = process_.heap;
  for (const KeyEquivalence equivalence : {KeyEquivalence::kEqv, KeyEquivalence::kEqual}) {
    const HashTableRef table = HashTableRef::create(heap, equivalence);
    std::vector<Value> keys;
    for (int index = 0; index < 50; ++index) {
      const Value number = Value::from_fixnum(index);
      keys.insert(keys.end(), {number, heap.make_pair(number, kNull), heap.make_float(index + 0.5),
                               intern_symbol(std::to_string(index))});
    }
    table.store_value(heap, kTrue, kTrue);
    for (const Value key : keys) table.store_value(heap, key, key);
    table.delete_key(heap, kTrue);

    const Value loaded = load_dataset(store_dataset(heap.make_pair(table, heap.make_list(keys))));
    for (const Value copy : {loaded, thaw_value(heap, loaded)}) {
      EXPECT_EQ(HashTableRef(get_car(copy)).get_size(), keys.size());
      for (Value rest = get_cdr(copy); rest.is_pair(); rest = get_cdr(rest)) {
        ASSERT_EQ(HashTableRef(get_car(copy)).find_value(heap, get_car(rest)), get_car(rest));
      }
    }
  }
}

TEST_F(StoredFormatTest, StoresNumericArraysRawAndAligned) {
  const auto array = process_.heap.allocate_array<F64VectorRef>(100);
  std::ranges::fill(Heap::get_writable_elements(array), 1.1);
  for (const char* text : {"", "a", "ab", "abc"}) {
    const Bytes bytes =
        store_dataset(process_.heap.make_pair(process_.heap.make_string(text), array));
    EXPECT_EQ(bytes.find(get_raw_bytes(array)) % sizeof(double), 0);
  }
}

TEST_F(StoredFormatTest, KeepsStampsOnlyInAThunk) {
  const ClosureRef original(make_stamped_closure());
  const ClosureRef loaded = load_thunk(store_thunk(original));
  const StampRef stamp = StampRef::from_closure(loaded);
  EXPECT_EQ(stamp.get_namespace_id(), StampRef::from_closure(original).get_namespace_id());
  EXPECT_EQ(stamp.get_generation(), 7);
  EXPECT_THAT(stamp.list_binding_indexes(), testing::ElementsAre(300));
  EXPECT_THAT(stamp.list_name_keys(), testing::ElementsAre(4, 70000));
  EXPECT_EQ(EnvironmentRef(loaded.get_environment()).get_generation(), 9);
  EXPECT_FALSE(ClosureRef(load_dataset(store_dataset(original))).get_code().is_stamped());
}

TEST_F(StoredFormatTest, DecodesOrRefusesADamagedThunkWithStamps) {
  const auto decode_thunk = [&](const Bytes& bytes) {
    decode_value(process_.heap, decode_stored_value(bytes, SegmentKind::kTaskCapture));
  };
  EXPECT_GT(count_rejected_mutations(store_thunk(make_stamped_closure()), 5000, decode_thunk), 0);
  TestProcess::collect_node({&process_});
}

TEST_F(StoredFormatTest, RefusesALaterVersion) {
  Bytes bytes = store_dataset(kTrue);
  bytes[kStoredMagic.size()] = kStoredVersion + 1;
  EXPECT_THAT([&] { load_dataset(bytes); },
              testing::ThrowsMessage<DecodeError>(testing::HasSubstr("format version")));
}

TEST_F(StoredFormatTest, RefusesEveryTruncation) {
  const Bytes bytes = store_dataset(generate_graph(process_.heap, 3, 40));
  for (size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_THROW(load_dataset(ByteView(bytes).substr(0, size)), DecodeError) << "size " << size;
  }
  TestProcess::collect_node({&process_});
}

}  // namespace
}  // namespace alate
