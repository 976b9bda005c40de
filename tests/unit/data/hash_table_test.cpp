#include "data/hash_table.h"

#include <gtest/gtest.h>

namespace alate {
namespace {

class AddressKeyTest : public testing::Test, public RootScanner {
 protected:
  void scan_roots(Collector& collector) override {
    collector.visit(table_);
    for (Value& key : keys_) collector.visit(key);
  }

  void insert_keys(size_t count) {
    for (; count > 0; --count) {
      const Value index = Value::from_fixnum(std::ssize(keys_));
      keys_.push_back(heap_.make_pair(kNull, kNull));
      HashTableRef(table_).store_value(heap_, keys_.back(), index);
    }
  }

  /// Looks up every key, and returns the fuel that rehashing consumed.
  int64_t check_keys() {
    heap_.registers.fuel = 0;
    for (size_t index = 0; index < keys_.size(); ++index) {
      EXPECT_EQ(HashTableRef(table_).find_value(heap_, keys_[index]), Value::from_fixnum(index));
    }
    return -heap_.registers.fuel;
  }

  Heap heap_;
  Value table_ = HashTableRef::create(heap_, KeyEquivalence::kEqv);
  std::vector<Value> keys_;
};

TEST_F(AddressKeyTest, MinorCollectionRehashesOnlyYoungKeys) {
  insert_keys(10'000);
  heap_.collect(CollectionKind::kMajor, *this);
  const int64_t full_rehash_fuel = check_keys();
  EXPECT_GT(full_rehash_fuel, 0);
  EXPECT_EQ(check_keys(), 0);

  insert_keys(10);
  heap_.collect(CollectionKind::kMinor, *this);
  EXPECT_EQ(check_keys(), full_rehash_fuel / 1000);
}

TEST_F(AddressKeyTest, GrowthBetweenCollectionAndLookupKeepsKeys) {
  insert_keys(100);
  heap_.collect(CollectionKind::kMajor, *this);
  insert_keys(10);
  heap_.collect(CollectionKind::kMinor, *this);
  for (int64_t number = 0; number < 1000; ++number) {
    HashTableRef(table_).store_value(heap_, Value::from_fixnum(number), kTrue);
  }
  EXPECT_GT(check_keys(), 0);
}

}  // namespace
}  // namespace alate
