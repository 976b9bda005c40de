#include "codec/message.h"

#include <gtest/gtest.h>

#include "codec/graph_copy.h"
#include "codec/segments/freeze.h"
#include "codec/segments/snapshot.h"
#include "objects/shared_cell.h"
#include "unit/codec/random_graph.h"
#include "unit/codec/test_process.h"
#include "value/error.h"

namespace alate {
namespace {

constexpr size_t kLargeLength = 200000;

class MessageTest : public testing::Test {
 protected:
  Value& add_large_vector() { return sender_.add_root(heap_.make_vector(kLargeLength, kFalse)); }
  Value& transfer_value(const Value& root) {
    return receiver_.receive_message(*sender_.send_value(root));
  }
  static void store_first_slot(TestProcess& process, const Value& vector, Value content) {
    process.run_operation([&] { process.heap.store_slot(vector, 0, content); });
  }

  TestProcess sender_;
  TestProcess receiver_;
  Heap& heap_ = sender_.heap;
};

TEST_F(MessageTest, PreservesRandomGraphsAndTheirSource) {
  for (uint64_t seed = 0; seed < 100; ++seed) {
    const Value expected = generate_graph(heap_, seed, 100);
    const Value graph = generate_graph(heap_, seed, 100);
    ASSERT_TRUE(are_isomorphic(expected, transfer_value(graph))) << "seed " << seed;
    ASSERT_TRUE(are_isomorphic(expected, graph)) << "seed " << seed;
  }
}

TEST_F(MessageTest, PreservesRandomGraphsAroundTheSmallGraphLimit) {
  int small_count = 0;
  for (uint64_t seed = 0; seed < 3000; ++seed) {
    const Value graph = generate_graph(heap_, seed, 1 + seed % 30);
    const MessagePtr message = copy_to_message(heap_, graph, {.moves_large_graphs = false});
    small_count += message->is_small() && graph.is_pointer();
    ASSERT_TRUE(are_isomorphic(graph, unpack_message(receiver_.heap, *message))) << "seed " << seed;
  }
  EXPECT_GT(small_count, 500);
}

TEST_F(MessageTest, ASmallGraphKeepsSharingAtAnyDistanceBetweenItsObjects) {
  for (size_t padding_length = 0; padding_length < 300; ++padding_length) {
    const Value first = heap_.make_pair(kTrue, kNull);
    heap_.make_vector(padding_length, kFalse);
    const Value second = heap_.make_pair(kTrue, first);
    heap_.store_cdr(first, second);
    const Value list = heap_.make_list({first, second, first, second});
    ASSERT_TRUE(are_isomorphic(list, transfer_value(list))) << "padding " << padding_length;
  }
}

TEST_F(MessageTest, ACopyStopsAtAnySizeLimit) {
  const Value list = heap_.make_list(std::vector<Value>(100, kTrue));
  for (size_t size_limit = 0; size_limit < 64; ++size_limit) {
    GraphCopy copy({});
    copy.set_size_limit(size_limit);
    copy.add_root(list);
    EXPECT_TRUE(copy.has_exceeded_limit());
    EXPECT_LE(copy.get_size(), size_limit);
  }
}

TEST_F(MessageTest, ALargeGraphIsSharedUntilSomeoneWrites) {
  const Value& original = add_large_vector();
  const Value& received = transfer_value(original);
  EXPECT_EQ(received, original);
  EXPECT_LT(sender_.send_value(original)->get_size(), 100);
  store_first_slot(receiver_, received, kTrue);
  EXPECT_EQ(load_slot(received, 0), kTrue);
  EXPECT_EQ(load_slot(original, 0), kFalse);
}

TEST_F(MessageTest, WritersShareAnInstanceUnlessTheyRunAtTheSameTime) {
  const Value& original = add_large_vector();
  const Value& received = transfer_value(original);
  store_first_slot(receiver_, received, kTrue);
  receiver_.heap.store_slot(received, 1, receiver_.heap.make_list({received}));
  receiver_.deschedule();
  store_first_slot(sender_, original, kNull);
  EXPECT_EQ(original, received);
  EXPECT_EQ(load_slot(original, 1), kFalse);

  receiver_.reschedule();
  EXPECT_EQ(load_slot(original, 0), kNull);
  EXPECT_EQ(load_slot(received, 0), kTrue);
  EXPECT_EQ(get_car(load_slot(received, 1)), received);
}

TEST_F(MessageTest, AnOverlayThatOverflowsBecomesAPrivateCopy) {
  const Value& original = add_large_vector();
  const Value& received = transfer_value(original);
  store_first_slot(receiver_, received, kTrue);
  for (size_t index = 1; index < 2 * SegmentOverlay::kMaxSlotCount; ++index) {
    receiver_.heap.store_slot(received, index, receiver_.heap.make_list({kTrue}));
  }
  receiver_.deschedule();
  store_first_slot(sender_, original, kNull);
  EXPECT_FALSE(is_in_shared_space(received));
  for (size_t index = 1; index < 2 * SegmentOverlay::kMaxSlotCount; ++index) {
    ASSERT_EQ(get_car(load_slot(received, index)), kTrue);
    ASSERT_EQ(load_slot(original, index), kFalse);
  }
}

TEST_F(MessageTest, EachRetainedReceiptIsADistinctObject) {
  const Value& original = add_large_vector();
  Value& first = transfer_value(original);
  const Value& second = transfer_value(original);
  EXPECT_NE(first, second);
  const Value dropped = std::exchange(first, kFalse);
  EXPECT_EQ(transfer_value(original), dropped);
}

TEST_F(MessageTest, SmallObjectsBesideALargeGraphStayPrivate) {
  const Value& pair =
      sender_.add_root(heap_.make_pair(heap_.make_vector(1, kFalse), add_large_vector()));
  const Value& received = transfer_value(pair);
  EXPECT_FALSE(is_in_shared_space(get_car(pair)));
  EXPECT_FALSE(is_in_shared_space(get_car(received)));
  EXPECT_TRUE(is_in_shared_space(get_cdr(received)));
}

TEST_F(MessageTest, ASmallPartOfASegmentIsCopiedUnlessTheSegmentIsSentToo) {
  const Value& whole = add_large_vector();
  heap_.store_slot(whole, 0, heap_.make_list({kTrue}));
  sender_.send_value(whole);
  const Value part = load_slot(whole, 0);
  ASSERT_TRUE(is_in_shared_space(part));
  EXPECT_FALSE(is_in_shared_space(transfer_value(part)));
  const Value both = transfer_value(heap_.make_pair(part, whole));
  EXPECT_EQ(get_car(both), load_slot(get_cdr(both), 0));
}

TEST_F(MessageTest, AWriteIsSeenThroughAGraphThatWasMovedLater) {
  const Value& inner = add_large_vector();
  sender_.send_value(inner);
  const Value& outer = add_large_vector();
  heap_.store_slot(outer, 0, inner);
  sender_.send_value(outer);
  ASSERT_TRUE(is_in_shared_space(outer));
  store_first_slot(sender_, inner, kTrue);
  EXPECT_EQ(load_slot(outer, 0), inner);
}

TEST_F(MessageTest, AStreamOfDistinctLargeValuesIsSeldomMoved) {
  Value& vector = sender_.add_root(kFalse);
  int move_count = 0;
  for (int index = 0; index < 100; ++index) {
    vector = heap_.make_vector(kLargeLength, Value::from_fixnum(index));
    sender_.send_value(vector);
    move_count += is_in_shared_space(vector);
    sender_.collect_heap();
  }
  EXPECT_LT(move_count, 15);
}

TEST_F(MessageTest, OnlyFrozenValuesStayReadOnly) {
  for (const SegmentKind kind : {SegmentKind::kFrozen, SegmentKind::kLiteral,
                                 SegmentKind::kTaskCapture, SegmentKind::kDataset}) {
    for (const size_t length : {size_t{3}, kLargeLength}) {
      const Value& vector = sender_.add_root(heap_.make_vector(length, kTrue));
      const Value frozen = sender_.run_operation([&] { return freeze_value(heap_, vector, kind); });
      EXPECT_THROW(Heap::ensure_writable(frozen), SchemeError);
      EXPECT_EQ(is_frozen(transfer_value(frozen)), kind == SegmentKind::kFrozen);
      EXPECT_FALSE(is_frozen(thaw_value(heap_, frozen)));
    }
  }
}

TEST_F(MessageTest, SharingACyclicCellRedirectsTheOwnersAliases) {
  const Value& content = sender_.add_root(heap_.make_vector(1, kFalse));
  const Value& box = sender_.add_root(heap_.make_object(ObjectType::kBox, {content}));
  heap_.store_slot(content, 0, box);
  EXPECT_EQ(transfer_value(box), box);
  EXPECT_EQ(static_cast<SharedCell&>(BoundObject::from_value(box)).get_content(), content);
  EXPECT_EQ(load_slot(content, 0), box);
  EXPECT_TRUE(is_frozen(content));
}

TEST_F(MessageTest, MigrationCopiesAnUnsharedCell) {
  const Value& box = sender_.add_root(heap_.make_object(ObjectType::kBox, {kTrue}));
  const Value copy = receiver_.receive_message(*sender_.send_value(box, kMigrationOptions));
  EXPECT_TRUE(is_private_cell(box) && is_private_cell(copy) && copy != box);
}

TEST_F(MessageTest, ASnapshotIsReusedUntilADefinitionChanges) {
  const Code& code = create_global_reader(0);
  const auto make_closure = [&](Value global) {
    return heap_.make_object(ObjectType::kClosure,
                             {code.get_value(), make_environment(heap_, code, global)});
  };
  const auto get_global = [](Value closure) {
    return load_slot(ClosureRef(closure).get_environment(), EnvironmentRef::kFirstGlobalSlot);
  };
  const Value helper = make_closure(kFalse);
  const Value caller = make_closure(helper);
  const Value first = transfer_value(caller);
  EXPECT_EQ(transfer_value(caller), first);
  EXPECT_EQ(transfer_value(helper), get_global(first));

  const EnvironmentRef environment(ClosureRef(helper).get_environment());
  heap_.store_slot(environment, EnvironmentRef::kFirstGlobalSlot, heap_.make_list({kTrue}));
  invalidate_snapshots(environment);
  const Value data = get_global(get_global(transfer_value(caller)));
  EXPECT_TRUE(data.is_pair() && !is_frozen(data));
  EXPECT_EQ(get_global(get_global(first)), kFalse);
}

TEST_F(MessageTest, TheNodeCollectorFreesExactlyTheUnreachableSegments) {
  TestProcess::collect_node({});
  const size_t initial_size = get_shared_space_usage().live_bytes;
  const Value& graph = sender_.add_root(generate_graph(heap_, 5, 100000));
  transfer_value(graph) = kFalse;
  const Value& received = transfer_value(graph);
  sender_.drop_roots();
  TestProcess::collect_node({&sender_, &receiver_});
  EXPECT_TRUE(are_isomorphic(generate_graph(heap_, 5, 100000), received));
  receiver_.drop_roots();
  TestProcess::collect_node({&sender_, &receiver_});
  EXPECT_EQ(get_shared_space_usage().live_bytes, initial_size);
}

}  // namespace
}  // namespace alate
