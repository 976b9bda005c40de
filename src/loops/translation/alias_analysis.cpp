// A batch loads before it stores, and keeps promoted words out of memory. This pass finds each pair
// of accesses for which that could show, and rules it out in the cheapest way that applies. It runs
// after the last translation. A pair that no rule covers leaves the loop scalar.
//
// LaneHeap orders the accesses to a lane's own objects, and checks lane calls as they run.
#include <algorithm>

#include "loops/lowering/schedule.h"
#include "loops/translation/linear_sum.h"

namespace alate::loops {
namespace {

using enum simd::Opcode;
using Kind = Access::Kind;

constexpr const char* kDependenceReason = "has an inner loop that reads what the loop stores";

/// A dependence over fewer iterations is left to the tail, rather than shortening the batch.
constexpr int64_t kMinDependenceDistance = 64;

class AliasAnalysis {
 public:
  AliasAnalysis(Translation& translation, Schedule& schedule)
      : translation_(translation),
        graph_(translation.graph),
        model_(translation.model),
        accesses_(model_.accesses),
        schedule_(schedule) {}

  void resolve_aliases() {
    const std::vector<Access> all_accesses = model_.list_all_accesses();
    require_unchanged_originals(all_accesses);
    schedule_.store_stages.assign(accesses_.size(), Stage::kBody);
    for (size_t write = 0; write < all_accesses.size(); ++write) {
      if (!all_accesses[write].is_postponed()) continue;
      if (all_accesses[write].is_store()) convert_content(write);
      if (all_accesses[write].kind == Kind::kAccumulation &&
          is_stored_at_once(all_accesses[write].address.type))
        throw Unsupported{kDependenceReason};
      for (size_t other = 0; other < all_accesses.size(); ++other) {
        if (other != write && all_accesses[other].address.type == all_accesses[write].address.type)
          resolve_pair(all_accesses, write, other);
      }
    }
    for (size_t index = 0, count = accesses_.size(); index < count; ++index) {
      if (can_split_store(index)) split_store(index);
    }
  }

 private:
  bool is_stored_at_once(ObjectType type) const {
    return (model_.lanes.get_stored_types() & make_type_set(type)) != 0;
  }

  /// A store would miss the copy of its object. The next translation makes the copies real.
  void require_unchanged_originals(std::span<const Access> all_accesses) const {
    ObjectTypeSet changed_types = model_.lanes.get_stored_types();
    for (const Access& access : all_accesses) {
      if (access.is_postponed()) changed_types |= make_type_set(access.address.type);
    }
    if (std::ranges::none_of(all_accesses, [&](const Access& access) {
          return access.kind == Kind::kCopy &&
                 (changed_types & make_type_set(access.address.type)) != 0;
        }))
      return;
    Unsupported failure{"both passes on and changes objects of one type"};
    for (int index = 0; index < std::ssize(model_.objects); ++index) {
      if (model_.objects[index].is_heap_copy) failure.objects.push_back(index);
    }
    throw failure;
  }

  /// The two accesses are to objects of one type, and that at `write_index` is postponed.
  void resolve_pair(std::span<const Access> all_accesses, size_t write_index, size_t other_index) {
    const Access& write = all_accesses[write_index];
    const Access& other = all_accesses[other_index];
    const auto has_kind = [&](Kind kind) { return write.kind == kind || other.kind == kind; };
    if (other.address.object == kNoNode) throw Unsupported{"both searches and changes lists"};
    // Two postponed accesses are visited in both orders.
    if (other.is_postponed() && other_index > write_index) return;
    if (write.kind == Kind::kAccumulation && other.kind == Kind::kAccumulation) return;
    if (has_kind(Kind::kAccumulation) || has_kind(Kind::kScratchArray))
      return check_distinct_objects(other.address.object, write.address.object);
    if (!may_alias(write.address, other.address)) return;
    if (write.kind == Kind::kPromotion) return check_disjoint(other, write.address);
    if (other.kind == Kind::kLoad) return order_load(other_index, write_index);
    if (other.kind == Kind::kStore) return order_stores(other_index, write_index);
    check_distinct_objects(other.address.object, write.address.object);
  }

  void delay_store(size_t store, Stage stage) {
    schedule_.store_stages[store] = std::max(schedule_.store_stages[store], stage);
  }

  /// A program stores only words that are no pointers, and so need no write barrier.
  void convert_content(size_t index) {
    Access& store = accesses_[index];
    if (store.address.type == ObjectType::kF64Vector) return;
    if (store.content.is_tagged() || !store.content.has_nodes() ||
        (store.content.types & (kBoxedFloatType | kRatioType | kDifferentiatedType)) != 0) {
      return delay_store(index, Stage::kCommit);
    }
    graph_.current = store.predicate;
    store.content = Term::make_tagged(convert_to_tagged_node(graph_, store.content), kOtherType);
  }

  /// Whether only boxed floats keep a store out of the body, and no other store has its address.
  bool can_split_store(size_t index) {
    const Access& store = accesses_[index];
    const auto is_related = [&](const auto& pair) {
      return pair.first == index || pair.second == index;
    };
    if (!store.is_store() || schedule_.store_stages[index] != Stage::kCommit ||
        !store.content.is_untagged_number() || store.content.is_fixnum() ||
        (store.content.types & (kRatioType | kDifferentiatedType)) != 0 ||
        std::ranges::any_of(schedule_.related_stores, is_related) ||
        std::ranges::count(schedule_.observed_stores, index) > 0) {
      return false;
    }
    const std::optional<AffineForm> form = find_index_form(store.address);
    return form && graph_.get_constant(form->stride).value_or(0) != 0;
  }

  /// The commit stores the floats that may need a box. The body leaves their slots alone, because
  /// the write barrier tells from the old content whether a slot is already remembered.
  void split_store(size_t index) {
    Access rare_store = accesses_[index];
    graph_.current = rare_store.predicate;
    const NodeId number = rare_store.content.get_node();
    const NodeId is_rare =
        graph_.add_select(test_magnitude(graph_, number, 0x1p-127),
                          graph_.add_not(graph_.add_node(kFloatEqual, number, Graph::kFalseNode)),
                          graph_.add_not(test_magnitude(graph_, number, 0x1p129)));
    Term common = rare_store.content;
    common.nodes[0] = graph_.add_select(is_rare, Graph::kFalseNode, number);
    accesses_[index].content =
        Term::make_tagged(convert_to_tagged_node(graph_, common), kOtherType);
    schedule_.store_stages[index] = Stage::kBody;
    const Graph::Branch branches[] = {{graph_.add_not(is_rare), 1}, {is_rare, 0}};
    accesses_[index].predicate = graph_.split_predicate(branches);
    rare_store.predicate = accesses_[index].predicate + 1;
    accesses_.push_back(rare_store);
    schedule_.store_stages.push_back(Stage::kCommit);
  }

  bool may_alias(const Address& left, const Address& right) const {
    return left.type == right.type &&
           (left.index == right.index || !graph_.get_constant(left.index) ||
            !graph_.get_constant(right.index));
  }

  bool is_invariant(const Address& address) const {
    return graph_.is_invariant(address.object) && graph_.is_invariant(address.index);
  }

  /// `invariant` must be. The check is made where `id` is defined.
  void check_unequal(NodeId id, NodeId invariant) {
    if (id == invariant) throw Unsupported{kDependenceReason};
    graph_.current = graph_[id].predicate;
    graph_.add_check(graph_.add_not(graph_.add_node(kEqual, id, invariant)));
  }

  void check_distinct_objects(NodeId left, NodeId right) {
    if (graph_.is_invariant(right)) return check_unequal(left, right);
    if (!graph_.is_invariant(left)) throw Unsupported{kDependenceReason};
    check_unequal(right, left);
  }

  /// `address` must be invariant if `access` is in an inner loop.
  void check_disjoint(const Access& access, const Address& address) {
    if (!may_alias(access.address, address)) return;
    graph_.current = is_invariant(access.address) && is_invariant(address) ? Graph::kInvariant
                                                                           : access.predicate;
    if (graph_.is_in_inner_loop()) return check_unequal(access.address.object, address.object);
    graph_.add_check(graph_.add_not(
        graph_.add_and(graph_.add_node(kEqual, access.address.object, address.object),
                       graph_.add_node(kEqual, access.address.index, address.index))));
  }

  std::optional<AffineForm> find_index_form(const Address& address) {
    if (!graph_.is_invariant(address.object)) return std::nullopt;
    return find_affine_form(graph_, schedule_, address.index);
  }

  /// Whether an index that grows by `stride` is certain to grow by `offset` in a few iterations.
  bool is_short_distance(NodeId offset, NodeId stride) const {
    const int64_t step = graph_.get_constant(stride).value_or(0);
    const int64_t distance = graph_.get_constant(offset).value_or(0);
    return step != 0 && distance % step == 0 && distance / step > 0 &&
           distance / step < kMinDependenceDistance;
  }

  /// Ends the batch before the first iteration that would load a stored word.
  void limit_to_distance(const Address& load, const Address& store, NodeId offset, NodeId stride,
                         bool is_load_later) {
    graph_.current = Graph::kInvariant;
    graph_.add_check(graph_.add_not(graph_.add_with_constant(kEqual, stride, 0)));
    const NodeId distance = graph_.add_node(kQuotient, offset, stride);
    // ObjectModel has already forwarded a store to a later load of the same Address.
    NodeId is_dependent = graph_.add_and(
        graph_.add_node(kEqual, load.object, store.object),
        graph_.add_with_constant(kEqual, graph_.add_node(kRemainder, offset, stride), 0));
    if (!is_load_later || load == store)
      is_dependent =
          graph_.add_and(is_dependent, graph_.add_node(kLess, Graph::kFalseNode, distance));
    lower_limit(graph_, schedule_, graph_.add_or(distance, graph_.add_not(is_dependent)));
  }

  void order_load(size_t load_index, size_t store_index) {
    const Address& load = accesses_[load_index].address;
    const Address& store = accesses_[store_index].address;
    if (is_invariant(load)) return check_disjoint(accesses_[store_index], load);
    const std::optional<AffineForm> load_form = find_index_form(load);
    const std::optional<AffineForm> store_form = find_index_form(store);
    if (load_form && store_form && load_form->stride == store_form->stride) {
      const NodeId offset = LinearSum(graph_, store_form->base, load_form->base).build_node(graph_);
      if (load.object != store.object || !is_short_distance(offset, load_form->stride))
        return limit_to_distance(load, store, offset, load_form->stride, load_index > store_index);
    } else if (load.object != store.object && graph_.is_invariant(store.object)) {
      return check_unequal(load.object, store.object);
    } else if (load.object != store.object && graph_.is_invariant(load.object)) {
      return check_unequal(store.object, load.object);
    } else if (load.index != store.index && graph_.is_invariant(load.index) &&
               graph_.is_invariant(store.index)) {
      return check_unequal(load.index, store.index);
    }
    graph_.current = accesses_[load_index].predicate;
    if (graph_.is_in_inner_loop()) throw Unsupported{kDependenceReason};
    if (load_index > store_index && load != store) check_disjoint(accesses_[load_index], store);
    schedule_.sequential_nodes.push_back(accesses_[load_index].load);
    schedule_.observed_stores.push_back(store_index);
    delay_store(store_index, Stage::kTail);
  }

  void order_stores(size_t first_index, size_t second_index) {
    const Address& first = accesses_[first_index].address;
    const Address& second = accesses_[second_index].address;
    if (first.object != second.object && graph_.is_invariant(first.object) &&
        graph_.is_invariant(second.object)) {
      return check_unequal(first.object, second.object);
    }
    schedule_.related_stores.emplace_back(first_index, second_index);
    const std::optional<AffineForm> form = find_index_form(first);
    if (first != second || !form || graph_.get_constant(form->stride).value_or(0) == 0) {
      delay_store(first_index, Stage::kTail);
    }
  }

  const Translation& translation_;
  Graph& graph_;
  ObjectModel& model_;
  std::vector<Access>& accesses_;
  Schedule& schedule_;
};

}  // namespace

void resolve_aliases(Translation& translation, Schedule& schedule) {
  AliasAnalysis(translation, schedule).resolve_aliases();
}

}  // namespace alate::loops
