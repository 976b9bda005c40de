#include "codec/segments/excerpt.h"

#include <gtest/gtest.h>

#include <random>

#include "codec/segments/freeze.h"
#include "codec/segments/object_directory.h"
#include "codec/stored/stored_format.h"
#include "codec/wire/receipt_copy.h"
#include "codec/wire/wire.h"
#include "unit/codec/payload_archive.h"
#include "unit/codec/random_graph.h"
#include "unit/codec/test_process.h"

namespace alate {
namespace {

constexpr SegmentKind kContent = SegmentKind::kCellContent;

Value make_excerpt(Value object, SegmentKind kind) {
  create_sent_excerpt({&object, 1}, kind, [](const SegmentInstance&) { return true; });
  return object;
}

/// As an excerpt that has arrived at a node which lacks the original.
Value make_excerpt_without_representatives(Value object) {
  create_excerpt({&object, 1}, kContent,
                 [](const SegmentInstance&, Value) { return std::optional<Value>(); });
  return object;
}

class ExcerptTest : public testing::Test {
 protected:
  Value decode_archive(const Bytes& archive) {
    return decode_value(process_.heap, read_archive(archive));
  }
  /// A job's thunk whose only data is `part`, as a stored file.
  Bytes encode_thunk(Value part, uint32_t wire_version = 0) {
    Heap& heap = process_.heap;
    const std::vector<Value> words = {part, kNull};
    const Value capture =
        SegmentInstance::create(words, SegmentKind::kTaskCapture).get_first_object();
    return encode_stored_value(
        encode_value(heap, heap.make_list({capture, kNull}), {.keeps_read_only = true}),
        StoredStamps::kOmit, wire_version);
  }

  TestProcess process_;
};

TEST_F(ExcerptTest, EveryObjectOfAnExcerptResolvesToItsOriginal) {
  for (uint64_t seed = 0; seed < 40; ++seed) {
    const Value content =
        freeze_value(process_.heap, generate_graph(process_.heap, seed, 60), kContent);
    const std::span<const Value> words = SegmentInstance::find_containing(content)->get_words();
    for (size_t index = 0; index < words.size(); index += get_object_word_count(words[index])) {
      const Value object = Value::from_address(&words[index], get_pointer_tag(words[index]));
      const Value copy = make_excerpt(object, kContent);
      ASSERT_NE(copy, object);
      ASSERT_EQ(decode_archive(write_archive(encode_frozen(copy))), object) << "seed " << seed;
    }
  }
}

TEST_F(ExcerptTest, CopiesInSeveralExcerptsResolveToOneNewRepresentative) {
  for (uint64_t seed = 0; seed < 40; ++seed) {
    const Value content =
        freeze_value(process_.heap, generate_graph(process_.heap, seed, 60), kContent);
    const std::span<const Value> words = SegmentInstance::find_containing(content)->get_words();
    std::vector<Value> values;
    for (size_t index = 0; index < words.size(); index += get_object_word_count(words[index])) {
      const Value object = Value::from_address(&words[index], get_pointer_tag(words[index]));
      values.push_back(make_excerpt_without_representatives(object));
      values.push_back(make_excerpt_without_representatives(object));
    }
    resolve_objects(values, {kContent});
    for (size_t index = 0; index < values.size(); index += 2)
      ASSERT_EQ(values[index], values[index + 1]) << "seed " << seed;
    ASSERT_TRUE(are_isomorphic(content, values.front())) << "seed " << seed;
  }
}

TEST_F(ExcerptTest, CopiesOfDifferentTypesWithOneNameAreRejected) {
  Heap& heap = process_.heap;
  const Value pair = freeze_value(heap, heap.make_pair(kTrue, kNull), kContent);
  const Value vector = freeze_value(heap, heap.make_vector(3, kTrue), kContent);
  const_cast<SegmentInstance*>(SegmentInstance::find_containing(vector))->id =
      SegmentInstance::find_containing(pair)->id;
  std::vector<Value> values = {make_excerpt_without_representatives(pair),
                               make_excerpt_without_representatives(vector)};
  EXPECT_THROW(resolve_objects(values, {kContent}), DecodeError);
}

TEST_F(ExcerptTest, ADamagedExcerptIsRejectedOrDecoded) {
  for (uint64_t seed = 0; seed < 10; ++seed) {
    const Value content =
        freeze_value(process_.heap, generate_graph(process_.heap, seed, 8), kContent);
    const Bytes archive = write_archive(encode_frozen(make_excerpt(content, kContent)));
    EXPECT_GT(
        count_rejected_mutations(archive, 2000, [&](const Bytes& bytes) { decode_archive(bytes); }),
        0);
  }
}

TEST_F(ExcerptTest, ADamagedCopyOfAReceiptIsRejectedOrDecoded) {
  const Value graph = generate_graph(process_.heap, 1, 4);
  const Value original = freeze_value(process_.heap, graph, SegmentKind::kFrozen);
  const Value copy = obtain_receipt_copy(*SegmentInstance::find_containing(original), 7, kContent)
                         .get_first_object();
  const Bytes archive = write_archive(encode_frozen(copy));
  EXPECT_NE(copy, original);
  EXPECT_TRUE(are_isomorphic(graph, copy));
  EXPECT_EQ(decode_archive(archive), copy);
  EXPECT_GT(
      count_rejected_mutations(archive, 5000, [&](const Bytes& bytes) { decode_archive(bytes); }),
      0);
}

TEST_F(ExcerptTest, AStoredThunkKeepsTheNamesOfItsPartOfADataset) {
  Heap& heap = process_.heap;
  const Value row = heap.make_list({heap.make_string("row"), heap.make_vector(3, kTrue)});
  const Value value = heap.make_pair(row, heap.make_vector(3'000'000, kFalse));
  const Value dataset = decode_frozen(
      encode_frozen(freeze_value(heap, value, SegmentKind::kDataset, "the dataset book")),
      SegmentKind::kDataset);
  const Bytes file = encode_thunk(get_car(dataset));
  const auto decode_thunk = [&](const Bytes& bytes) {
    return decode_value(heap, decode_stored_value(bytes, SegmentKind::kTaskCapture));
  };
  EXPECT_LT(file.size(), 200);
  EXPECT_EQ(get_car(get_car(decode_thunk(file))), get_car(dataset));
  EXPECT_GT(count_rejected_mutations(file, 5000, decode_thunk), 0);
}

TEST_F(ExcerptTest, AStoredThunkKeepsItsPartOfAContentInTheSameWireVersion) {
  Heap& heap = process_.heap;
  const Value row = get_car(freeze_value(
      heap, heap.make_list({heap.make_vector(3, kTrue), heap.make_string("row")}), kContent));
  const Bytes file = encode_thunk(row, /*wire_version=*/5);
  const auto decode_thunk = [&](const Bytes& bytes, uint32_t wire_version = 5) {
    return decode_value(heap,
                        decode_stored_value(bytes, SegmentKind::kTaskCapture, {}, wire_version));
  };
  EXPECT_EQ(get_car(get_car(decode_thunk(file))), row);
  // Its stubs stay active in a later version.
  const Value copy = get_car(get_car(decode_thunk(file, 6)));
  EXPECT_NE(copy, row);
  EXPECT_TRUE(are_isomorphic(row, copy));
  EXPECT_EQ(SegmentInstance::find_containing(copy)->get_kind(), kContent);
  EXPECT_GT(count_rejected_mutations(file, 5000, decode_thunk), 0);
}

}  // namespace
}  // namespace alate
