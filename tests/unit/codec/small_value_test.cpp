#include "codec/wire/small_value.h"

#include <gtest/gtest.h>

#include "codec/flatten.h"
#include "codec/segments/freeze.h"
#include "codec/wire/encoded_messages.h"
#include "codec/wire/graph_reader.h"
#include "codec/wire/graph_writer.h"
#include "codec/wire/wire.h"
#include "unit/codec/random_graph.h"
#include "unit/codec/test_process.h"
#include "value/error.h"

namespace alate {
namespace {

class SmallValueTest : public testing::Test {
 protected:
  Value generate_tree(int depth) {
    const uint64_t bits = generator_();
    const auto generate_child = [&] { return generate_tree(depth - 1); };
    switch (generator_() % (depth == 0 ? 8 : 16)) {
      // clang-format off
      case 0: return Value::from_fixnum(static_cast<int64_t>(bits) >> (1 + bits % 63));
      case 1: return heap_.make_float(std::bit_cast<double>(bits));
      case 2: return Value::from_character(bits % 0xD800);
      case 3: return intern_symbol(std::string(bits % 20, 's'));
      case 4: return (bits % 2 == 0 ? make_pid : make_ref)({1 + bits % 3, bits >> 30});
      case 5: return heap_.make_string(std::u32string(bits % 7, U'a' + bits % 300));
      case 6: return heap_.make_bytevector(std::string(bits % 40, static_cast<char>(bits >> 8)));
      case 7: return bits % 2 == 0 ? kNull : kFalse;
      case 8: case 9: return heap_.make_object(ObjectType::kVector, {generate_child(), generate_child()});
      case 10: case 11: return heap_.make_object(ObjectType::kRecord, {record_type_, generate_child()});
      default: return heap_.make_pair(generate_child(), generate_child());
        // clang-format on
    }
  }

  Bytes encode_as_graph(Value value) {
    Payload payload;
    GraphCopy copy(make_send_policy({}));
    const Value root = flatten_value(heap_, copy, value, true);
    GraphWriter(payload.bytes, payload.dependencies).write_graph({root, copy.get_words()});
    return payload.bytes;
  }

  Value decode_as_graph(ByteView bytes) {
    ByteReader input(bytes);
    const Dependencies dependencies;
    GraphReader reader(input, dependencies);
    return unpack_message(heap_, *Message::create(reader.read_graph(), {}));
  }

  static Bytes encode_as_small(Value value, size_t capacity = kSmallEncodingCapacity) {
    std::vector<char> output(capacity);
    return {output.data(), try_encode_small_value(value, output)};
  }

  TestProcess process_;
  Heap& heap_ = process_.heap;
  std::mt19937_64 generator_{1};
  const std::vector<std::string> field_names_ = {"child"};
  const Value record_type_ = RecordType::intern("test", "wrapper", field_names_).get_value();
};

TEST_F(SmallValueTest, MatchesTheGeneralCodec) {
  for (int index = 0; index < 3000; ++index) {
    const Value tree = generate_tree(3);
    const Bytes bytes = encode_as_small(tree);
    ASSERT_EQ(bytes, encode_as_graph(tree));
    const size_t word_count = peek_small_word_count(bytes);
    Value* const words = heap_.allocate_words(word_count);
    ASSERT_TRUE(are_isomorphic(tree, try_decode_small_value(bytes, {words, word_count}, words)));
  }
}

TEST_F(SmallValueTest, WritesEverythingOrFailsForEveryCapacity) {
  for (int index = 0; index < 200; ++index) {
    const Value tree = generate_tree(3);
    const Bytes expected = encode_as_graph(tree);
    for (size_t capacity = 0; capacity < expected.size() + 30; ++capacity) {
      const Bytes bytes = encode_as_small(tree, capacity);
      ASSERT_TRUE(bytes.empty() || (bytes == expected && bytes.size() <= capacity));
    }
  }
}

TEST_F(SmallValueTest, AgreesWithTheGeneralDecoderOnCorruptBytes) {
  const auto try_decode = [](const auto& decode) {
    try {
      return decode();
    } catch (const DecodeError&) {
      return kAbsent;
    }
  };
  for (int index = 0; index < 10000; ++index) {
    Bytes bytes = encode_as_small(generate_tree(3));
    bytes[generator_() % bytes.size()] = static_cast<char>(generator_() % 24);
    const Value expected = try_decode([&] { return decode_as_graph(bytes); });
    ASSERT_TRUE(are_isomorphic(expected, try_decode([&] { return decode_value(heap_, bytes); })));
  }
}

TEST_F(SmallValueTest, DeclinesSharingCyclesCellsAndFrozenValues) {
  const Value pair = heap_.make_pair(kTrue, kNull);
  EXPECT_EQ(encode_as_small(heap_.make_pair(pair, pair)), "");
  EXPECT_EQ(encode_as_small(heap_.make_object(ObjectType::kBox, {kTrue})), "");
  EXPECT_EQ(encode_as_small(freeze_value(heap_, pair, SegmentKind::kFrozen)), "");
  EXPECT_EQ(encode_as_small(freeze_value(heap_, pair, SegmentKind::kLiteral)),
            encode_as_graph(pair));
  heap_.store_cdr(pair, pair);
  EXPECT_EQ(encode_as_small(pair), "");
}

TEST_F(SmallValueTest, AMalformedEncodedMessageRaisesAndLeavesTheNextIntact) {
  Bytes encodings;
  ByteWriter(encodings).write_bytes("\x02\x1F");
  ByteWriter(encodings).write_bytes(encode_as_small(kTrue));
  const MessagePtr message = wrap_encoded_values(encodings);
  EXPECT_EQ(count_encoded_values(*message), 2);
  EXPECT_THROW(decode_received_value(heap_, take_encoded_value(*message)), SchemeError);
  EXPECT_EQ(decode_received_value(heap_, take_encoded_value(*message)), kTrue);
  EXPECT_EQ(message->get_raw_bytes(), "");
  EXPECT_THROW(wrap_encoded_values("\x05"), DecodeError);
}

}  // namespace
}  // namespace alate
