#include "codec/sums/partial_sum.h"

#include <gtest/gtest.h>

#include <random>

#include "data/arithmetic.h"
#include "data/hash_table.h"
#include "data/printer.h"
#include "test_process.h"

namespace alate {
namespace {

class PartialSumTest : public testing::Test {
 protected:
  double generate_term(int exponent_range) {
    return std::ldexp(std::uniform_real_distribution(-1.0, 1.0)(generator),
                      std::uniform_int_distribution(-exponent_range, exponent_range)(generator));
  }

  /// Merges random groups until one part is left.
  Value add_in_random_order(std::vector<Payload> parts) {
    while (parts.size() > 1) {
      std::ranges::shuffle(parts, generator);
      const size_t first_index = generator() % (parts.size() - 1);
      std::vector<ByteView> group;
      for (const Payload& part : std::span(parts).subspan(first_index)) group.push_back(part.bytes);
      parts[first_index].bytes = merge_sums(group).value_or("");
      parts.resize(first_index + 1);
    }
    return get_car(finish_sum(heap, parts));
  }

  TestProcess process;
  Heap& heap = process.heap;
  std::mt19937_64 generator{7};
};

TEST_F(PartialSumTest, RoundsTheExactSumOnceInAnyGrouping) {
  constexpr size_t kLength = 300;
  for (const int exponent_range : {2, 60, 1024}) {
    std::vector<Payload> parts;
    std::vector<Value> exact_sums(kLength, Value::from_fixnum(0));
    while (parts.size() < 30) {
      const auto terms = heap.allocate_array<F64VectorRef>(kLength);
      for (size_t index = 0; index < kLength; ++index) {
        const double term = Heap::get_writable_elements(terms)[index] =
            generate_term(exponent_range);
        exact_sums[index] =
            add_numbers(heap, exact_sums[index], convert_to_exact(heap, heap.make_float(term)));
      }
      parts.push_back(encode_summand(heap, terms, parts.size()));
    }
    // Only terms above 2^900 take more than their 8 bytes.
    EXPECT_EQ(parts[0].bytes.size() < kLength * sizeof(double) + 16, exponent_range < 900);
    for (int round = 0; round < 5; ++round) {
      const F64VectorRef sums(add_in_random_order(parts));
      for (size_t index = 0; index < kLength; ++index)
        ASSERT_EQ(sums.get_elements()[index], convert_to_double(exact_sums[index]));
    }
  }
}

TEST_F(PartialSumTest, OrdersKeysByFirstOccurrenceInAnyGrouping) {
  const HashTableRef expected = HashTableRef::create(heap, KeyEquivalence::kEqual);
  std::vector<Payload> parts;
  while (parts.size() < 40) {
    const HashTableRef table = HashTableRef::create(heap, KeyEquivalence::kEqual);
    for (int count = 0; count < 5; ++count) {
      const Value key = heap.make_string(std::to_string(generator() % 60));
      for (const HashTableRef target : {table, expected}) {
        const Value sum = target.find_value(heap, key);
        target.store_value(heap, key,
                           Value::from_fixnum(sum == kAbsent ? 1 : sum.get_fixnum() + 1));
      }
    }
    parts.push_back(encode_summand(heap, table, parts.size()));
  }
  const auto format_entries = [](Value table) {
    std::string text;
    HashTableRef(table).visit_entries(
        [&](Value key, Value sum) { text += format_value(key) + format_value(sum); });
    return text;
  };
  for (int round = 0; round < 20; ++round)
    EXPECT_EQ(format_entries(add_in_random_order(parts)), format_entries(expected));
}

TEST_F(PartialSumTest, DoesNotMergeDifferentShapesOrTruncatedParts) {
  const Bytes number = encode_summand(heap, heap.make_float(1e300), 0).bytes;
  const Bytes vector = encode_summand(heap, heap.make_vector(3, heap.make_float(1e300)), 1).bytes;
  EXPECT_FALSE(merge_sums(std::array<ByteView, 2>{number, vector}));
  for (size_t size = 0; size <= vector.size(); ++size)
    EXPECT_EQ(merge_sums(std::array{ByteView(vector).substr(0, size)}).has_value(),
              size == vector.size());
}

}  // namespace
}  // namespace alate
