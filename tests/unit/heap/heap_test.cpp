#include "heap/heap.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

#include "base/allocation_counter.h"
#include "value/error.h"
#include "value/symbol.h"

namespace alate {
namespace {

class HeapTest : public testing::Test, public RootScanner {
 protected:
  HeapTest() { heap_.attach(private_heap_); }
  void scan_roots(Collector& collector) override {
    for (Value& root : roots_) collector.visit(root);
  }
  void collect(CollectionKind kind) { heap_.collect(kind, *this); }

  PrivateHeap private_heap_;
  Heap heap_;
  std::vector<Value> roots_;
};

/// Each vertex is a vector of its number, two edges and padding. `edges` is the model.
TEST_F(HeapTest, RandomMutationsPreserveTheGraph) {
  std::mt19937_64 random(1);
  std::vector<std::array<int64_t, 2>> edges;
  const auto add_vertex = [&] {
    const size_t length = random() % 500 == 0 ? Heap::kLargeObjectWords : 3 + random() % 4;
    const Value vertex = heap_.make_vector(length, kFalse);
    initialize_slot(vertex, 0, Value::from_fixnum(edges.size()));
    edges.push_back({-1, -1});
    return vertex;
  };
  const auto get_number = [](Value vertex) { return load_slot(vertex, 0).get_fixnum(); };
  roots_.resize(64);
  std::ranges::generate(roots_, add_vertex);

  for (int step = 1; step <= 100'000; ++step) {
    roots_[random() % roots_.size()] = add_vertex();
    const Value source = roots_[random() % roots_.size()];
    const Value target = roots_[random() % roots_.size()];
    const size_t edge = random() % 2;
    heap_.store_slot(source, 1 + edge, heap_.make_pair(target, heap_.make_float(1e200)));
    edges[get_number(source)][edge] = get_number(target);
    if (random() % 50 != 0) continue;

    collect(random() % 10 == 0 ? CollectionKind::kMajor : CollectionKind::kMinor);
    std::map<int64_t, Value> visited;
    for (std::vector<Value> pending = roots_; !pending.empty();) {
      const Value vertex = pending.back();
      pending.pop_back();
      const auto [entry, is_new] = visited.emplace(get_number(vertex), vertex);
      ASSERT_EQ(entry->second, vertex);
      ASSERT_FALSE(heap_.is_young(vertex));
      for (size_t index = 0; is_new && index < 2; ++index) {
        const Value link = load_slot(vertex, 1 + index);
        ASSERT_EQ(link.is_pair() ? get_number(get_car(link)) : -1, edges[entry->first][index]);
        if (!link.is_pair()) continue;
        ASSERT_EQ(get_float(get_cdr(link)), 1e200);
        pending.push_back(get_car(link));
      }
    }
  }
}

TEST_F(HeapTest, CollectionKeepsThePairsOfEachListConsecutive) {
  constexpr int64_t kListCount = 50;
  constexpr int64_t kLength = 1000;
  // All lists end in one shared, circular pair.
  const Value shared_tail = heap_.make_pair(kTrue, kNull);
  shared_tail.get_address()[1] = shared_tail;
  roots_.assign(kListCount + 1, shared_tail);
  for (int64_t index = kListCount * kLength; index-- > 0;) {
    Value& list = roots_[index % kListCount];
    list = heap_.make_pair(heap_.make_vector(1, Value::from_fixnum(index)), list);
  }
  for (const CollectionKind kind : {CollectionKind::kMinor, CollectionKind::kMajor}) {
    collect(kind);
    int64_t consecutive_count = 0;
    for (int64_t list_index = 0; list_index < kListCount; ++list_index) {
      Value rest = roots_[list_index];
      for (int64_t index = 0; index < kLength; ++index, rest = get_cdr(rest)) {
        ASSERT_EQ(load_slot(get_car(rest), 0).get_fixnum(), index * kListCount + list_index);
        consecutive_count += get_cdr(rest).get_address() == rest.get_address() + 2;
      }
      ASSERT_EQ(rest, roots_.back());
    }
    EXPECT_EQ(get_cdr(roots_.back()), roots_.back());
    EXPECT_GT(consecutive_count, kListCount * kLength * 9 / 10);
  }
}

TEST_F(HeapTest, NurseryCapacityFollowsSurvivalWithinTheAllocationLimit) {
  // Fills the nursery with arrays, collects it, and returns the new capacity in MiB.
  const auto run_cycle = [&](bool keeps_arrays) {
    roots_.clear();
    while (!heap_.needs_collection()) {
      const Value array = heap_.allocate_array<F64VectorRef>(2 * Heap::kLargeObjectWords);
      EXPECT_TRUE(heap_.is_young(array));
      if (keeps_arrays) roots_.push_back(array);
    }
    collect(CollectionKind::kMinor);
    return (heap_.registers.soft_limit - heap_.registers.nursery_begin) * sizeof(Value) >> 20;
  };
  heap_.set_allocation_limit(size_t{4} << 30);
  // The limit is at most half of the reservation, which is smaller under ThreadSanitizer.
  const size_t maximum = Heap::kNurseryReservation >= size_t{8} << 30 ? 16 : 8;
  for (const size_t expected : {size_t{4}, size_t{8}, maximum, maximum})
    EXPECT_EQ(run_cycle(true), expected);
  for (const size_t expected : {maximum / 2, size_t{4}, size_t{4}})
    EXPECT_EQ(run_cycle(false), expected);
  EXPECT_TRUE(heap_.has_grown_nursery());
  heap_.release_nursery_pages();
  EXPECT_FALSE(heap_.has_grown_nursery());

  heap_.set_allocation_limit(size_t{1} << 30);
  for (const size_t expected : {4, 4, 4}) EXPECT_EQ(run_cycle(true), expected);
}

TEST_F(HeapTest, RedirectionFindsAStoreOfAnActivationThatAllocatedNothing) {
  // The first object makes the heap large enough for a ReferrerIndex.
  roots_ = {heap_.make_vector(100'000, kFalse), heap_.make_pair(kTrue, kNull),
            heap_.make_pair(kFalse, kNull)};
  collect(CollectionKind::kMajor);
  const Value replacement = intern_symbol("replacement");
  heap_.redirect_object(roots_[1], replacement);
  collect(CollectionKind::kMinor);
  heap_.store_slot(roots_[0], 50'000, roots_[2]);
  heap_.detach(*this);

  Heap other_heap;
  other_heap.attach(private_heap_);
  other_heap.resume_segment_use(*this);
  other_heap.redirect_object(roots_[2], replacement);
  other_heap.collect(CollectionKind::kMinor, *this);
  EXPECT_EQ(load_slot(roots_[0], 50'000), replacement);
}

TEST_F(HeapTest, CompactionOnAFullNodePreservesObjectsAndFreesGarbage) {
  constexpr int64_t kElementCount = 60'000;
  const auto budget = std::make_shared<MemoryBudget>();
  const auto counter = std::make_shared<AllocationCounter>(budget);
  heap_.share_allocation_limit(counter);
  roots_ = {heap_.make_vector(kElementCount, kFalse), kNull};
  for (int64_t index = kElementCount; index-- > 0;) {
    const Value key = heap_.make_pair(Value::from_fixnum(index), roots_[0]);
    const Value value = heap_.make_pair(key, heap_.make_float(1e200));
    heap_.store_slot(roots_[0], index, key);
    roots_[1] = heap_.make_pair(heap_.make_object(ObjectType::kEphemeron, {key, value}), roots_[1]);
  }
  std::swap(roots_[0], roots_[1]);  // The ephemerons are found before their keys.
  collect(CollectionKind::kMajor);
  const size_t initial_size = private_heap_.get_size();
  for (int64_t index = 0; index < kElementCount; index += 2)
    heap_.store_slot(roots_[1], index, kAbsent);

  budget->max_bytes = 0;
  collect(CollectionKind::kMajor);
  collect(CollectionKind::kMajor);
  EXPECT_LT(private_heap_.get_size(), initial_size - kElementCount * 16);
  for (int64_t index = 0; index < kElementCount; ++index, roots_[0] = get_cdr(roots_[0])) {
    const Value key = load_slot(get_car(roots_[0]), 0);
    const Value value = load_slot(get_car(roots_[0]), 1);
    ASSERT_EQ(key, load_slot(roots_[1], index));
    ASSERT_EQ(value == kAbsent, index % 2 == 0);
    if (value == kAbsent) continue;
    ASSERT_EQ(get_car(key), Value::from_fixnum(index));
    ASSERT_EQ(get_cdr(key), roots_[1]);
    ASSERT_EQ(get_car(value), key);
    ASSERT_EQ(get_float(get_cdr(value)), 1e200);
  }
}

TEST_F(HeapTest, MajorCollectionFreesGarbage) {
  roots_ = {heap_.make_vector(1'000'000, kFalse), heap_.make_pair(kTrue, kNull)};
  collect(CollectionKind::kMinor);
  EXPECT_GT(private_heap_.get_size(), 8'000'000);
  roots_[0] = kFalse;
  collect(CollectionKind::kMajor);
  EXPECT_LT(private_heap_.get_size(), 200'000);
}

TEST_F(HeapTest, EphemeronKeepsItsValueOnlyWhileItsKeyIsReachable) {
  const Value key = heap_.make_pair(kTrue, kNull);
  const Value inner_key = heap_.make_pair(key, kNull);
  roots_ = {heap_.make_object(ObjectType::kEphemeron, {inner_key, kTrue}),
            heap_.make_object(ObjectType::kEphemeron, {key, inner_key}), key};
  collect(CollectionKind::kMinor);
  EXPECT_EQ(load_slot(roots_[0], 1), kTrue);
  EXPECT_EQ(load_slot(roots_[1], 0), roots_[2]);
  roots_.pop_back();
  collect(CollectionKind::kMajor);
  EXPECT_EQ(load_slot(roots_[0], 1), kAbsent);
  EXPECT_EQ(load_slot(roots_[1], 1), kAbsent);
}

TEST_F(HeapTest, ForwardingRedirectsReferencesFromOldObjects) {
  const Value object = heap_.make_pair(kTrue, kNull);
  roots_ = {heap_.make_pair(object, object)};
  collect(CollectionKind::kMinor);
  const Value replacement = intern_permanent_symbol("replacement");
  heap_.forward_object(get_car(roots_[0]), replacement);
  collect(CollectionKind::kMinor);
  EXPECT_EQ(get_car(roots_[0]), replacement);
  EXPECT_EQ(get_cdr(roots_[0]), replacement);
}

TEST_F(HeapTest, AllocationPastTheLimitThrows) {
  heap_.set_allocation_limit(16 << 20);
  EXPECT_THROW(heap_.make_vector(4 << 20, kFalse), SchemeError);
  EXPECT_THROW(heap_.allocate_array<F64VectorRef>(SIZE_MAX), SchemeError);
}

}  // namespace
}  // namespace alate
