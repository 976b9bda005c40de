// A batch loads before it stores, and keeps promoted words out of memory. This pass finds each pair
// of accesses for which that could show, and rules it out in the cheapest way that applies.
#include <algorithm>

#include "loops/lowering/schedule.h"
#include "loops/translation/linear_sum.h"

namespace alate::loops {
namespace {

using enum simd::Opcode;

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
    for (const Promotion& promotion : model_.promotions) {
      require_unsearched(promotion.address);
      for (const Access& access : accesses_) check_disjoint(access, promotion.address);
      for (const Promotion* other = model_.promotions.data(); other != &promotion; ++other) {
        check_disjoint({other->address, Graph::kEachIteration}, promotion.address);
      }
    }
    for (const ScratchArray& array : model_.scratch_arrays) isolate_scratch_array(array);
    for (const Access& access : accesses_) {
      if (access.is_accumulation) isolate_accumulation(access.address);
    }
    schedule_.store_stages.assign(accesses_.size(), Stage::kBody);
    for (size_t store = 0; store < accesses_.size(); ++store) {
      if (!accesses_[store].is_store()) continue;
      require_unsearched(accesses_[store].address);
      convert_content(store);
      for (size_t other = 0; other < accesses_.size(); ++other) {
        if (accesses_[other].is_accumulation ||
            !may_alias(accesses_[store].address, accesses_[other].address))
          continue;
        if (!accesses_[other].is_store()) {
          order_load(other, store);
        } else if (other < store) {
          order_stores(other, store);
        }
      }
    }
    for (size_t index = 0, count = accesses_.size(); index < count; ++index) {
      if (can_split_store(index)) split_store(index);
    }
  }

 private:
  void require_unsearched(const Address& address) const {
    if (address.type == kPairType && model_.has_list_search) {
      throw Unsupported{"both searches and changes lists"};
    }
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
    if (id == invariant) throw Unsupported{"has an inner loop that reads what the loop stores"};
    graph_.current = graph_[id].predicate;
    graph_.add_check(graph_.add_not(graph_.add_node(kEqual, id, invariant)));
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
    if (graph_.is_in_inner_loop())
      throw Unsupported{"has an inner loop that reads what the loop stores"};
    if (load_index > store_index && load != store) check_disjoint(accesses_[load_index], store);
    schedule_.sequential_nodes.push_back(accesses_[load_index].load);
    schedule_.observed_stores.push_back(store_index);
    delay_store(store_index, Stage::kTail);
  }

  /// Nothing but logged additions may reach the vector of `address`.
  void isolate_accumulation(const Address& address) {
    constexpr const char* kReason = "has an inner loop that reads what the loop stores";
    if ((model_.lanes.get_stored_types() & make_type_set(address.type)) != 0)
      throw Unsupported{kReason};
    for (const Access& other : accesses_) {
      if (other.is_accumulation || other.address.type != address.type) continue;
      if (graph_.is_invariant(address.object)) {
        check_unequal(other.address.object, address.object);
      } else if (graph_.is_invariant(other.address.object)) {
        check_unequal(address.object, other.address.object);
      } else {
        throw Unsupported{kReason};
      }
    }
  }

  /// Nothing may reach a scratch array except through its private copy.
  void isolate_scratch_array(const ScratchArray& array) {
    const auto check_object = [&](ObjectType type, NodeId object) {
      if (type == array.type) check_unequal(object, array.object);
    };
    for (const Access& access : accesses_) check_object(access.address.type, access.address.object);
    for (const Promotion& promotion : model_.promotions)
      check_object(promotion.address.type, promotion.address.object);
    for (const ScratchArray* other = model_.scratch_arrays.data(); other != &array; ++other)
      check_object(other->type, other->object);
    if (std::ranges::count(model_.copied_types, array.type) > 0)
      throw Unsupported{"both passes on and changes objects of one type"};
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
