// The part of LaneHeap that stores into existing objects at once; see claims.h.
#include "loops/fallback/claims.h"
#include "loops/translation/linear_sum.h"
#include "loops/translation/object_model.h"

namespace alate::loops {

using enum simd::Opcode;

bool LaneHeap::is_per_iteration(NodeId id) const {
  return graph_.get_loop(id) == Graph::kEachIteration;
}

std::optional<LaneHeap::Row> LaneHeap::find_row(NodeId index) const {
  for (const auto& [id, factor] : LinearSum(graph_, index).terms) {
    if (factor != 1 || graph_[id].opcode != kMultiply) continue;
    const auto [a, b, c] = graph_[id].operands;
    if (is_per_iteration(a) && graph_.is_invariant(b)) return Row{a, b, id};
    if (is_per_iteration(b) && graph_.is_invariant(a)) return Row{b, a, id};
  }
  return std::nullopt;
}

bool LaneHeap::claim_address(const Address& address, bool is_write) {
  if ((assumptions_.claimed_types & make_type_set(address.type)) == 0) return false;
  const bool is_partitioned =
      std::ranges::count(assumptions_.partitioned_objects, address.object) > 0;
  const bool is_own = is_partitioned || is_per_iteration(address.object);
  // The claim may be hoisted above the type check, and must not save an object of another type.
  const NodeId object =
      is_write ? graph_.add_select(test_object_type(graph_, address.object, address.type),
                                   address.object, graph_.add_constant(kFalse.get_bits()))
               : address.object;
  NodeId claim;
  if (is_partitioned) {
    const std::optional<Row> row = find_row(address.index);
    if (!row) throw Unsupported{"has an inner loop that stores into a vector that lanes share"};
    graph_.add_check(graph_.add_node(
        kLessUnsigned, graph_.add_node(kSubtract, address.index, row->first_index), row->length));
    const NodeId words[] = {object, row->length};
    claim = add_call(is_write ? callbacks::kClaimRowForWriting : callbacks::kClaimRowForReading,
                     link_words(words), row->number, get_iteration_number());
  } else {
    claim = add_call(callbacks::kClaimObject, object,
                     is_own ? get_iteration_number() : graph_.add_constant(kAnyIteration),
                     is_own && is_write ? Graph::kTrueNode : Graph::kFalseNode);
  }
  constexpr double kClaimCost = 15;
  call_costs_[claim] = {kClaimCost, 0};
  graph_.add_check(claim);
  if (is_own) model_.accesses.push_back({Access::Kind::kClaimed, address, graph_.current});
  return is_own;
}

bool LaneHeap::try_claimed_store(const Address& address, const Term& content) {
  const bool is_number = (content.types & kOtherType) == 0 && content.has_nodes();
  const bool is_immediate = is_number || content.representation == Representation::kBoolean;
  if (allows_claims && is_immediate && graph_.is_in_inner_loop() && address.type != kPairType &&
      model_.current_site->count > 0) {
    const bool is_row = graph_.is_invariant(address.object) && find_row(address.index);
    if (is_row && std::ranges::count(assumptions_.partitioned_objects, address.object) == 0)
      assumptions_.partitioned_objects.push_back(address.object);
    if (is_row || is_per_iteration(address.object))
      assumptions_.claimed_types |= make_type_set(address.type);
  }
  if (!claim_address(address, /*is_write=*/true)) return false;
  // Only a word that is no pointer needs no write barrier.
  if (!is_immediate) throw Unsupported{"has an inner loop that stores into existing objects"};
  const NodeId word =
      address.type == ObjectType::kF64Vector
          ? content.get_node()
          : convert_to_tagged_node(graph_, is_number ? untag_number(graph_, content) : content);
  store_word(address.object, address.type, address.index, word);
  claimed_stores_.insert(ordered_nodes_.back());
  return true;
}

NodeId LaneHeap::advance_generator(const Address& position, NodeId is_valid) {
  if (!allows_claims || !is_per_iteration(position.object) || !model_.current_site->has_effects)
    throw Unsupported{"draws from a different existing generator in each iteration"};
  assumptions_.claimed_types |= make_type_set(position.type);
  check_postponed_store(position);  // A lane call needs the block of an owned generator.
  claim_address(position, /*is_write=*/true);
  const NodeId count = add_ordered_load(
      make_load(graph_, position.object, get_tag(position.type), position.index, is_valid));
  store_word(position.object, position.type, position.index,
             graph_.add_with_constant(kAdd, count, 1));
  return count;
}

bool LaneHeap::has_recurrence(NodeId store) const {
  const auto [object, index, word] = graph_[store].operands;
  const LoopId loop = graph_.get_loop(store);
  std::vector<NodeId> pending = {word};
  std::set<NodeId> visited;
  while (!pending.empty()) {
    const NodeId id = graph_.resolve_copies(pending.back());
    pending.pop_back();
    if (id == kNoNode || !graph_.is_in_loop(id, loop) || !visited.insert(id).second) continue;
    const Node& node = graph_[id];
    if (node.opcode == kPhi) {
      const bool is_counter = graph_[graph_.resolve_copies(node.operands[1])].opcode == kAdd;
      if (!is_counter) return true;
    } else if (node.opcode != kLoad) {
      pending.insert(pending.end(), node.operands.begin(), node.operands.end());
    } else if (graph_.resolve_copies(node.operands[0]) == graph_.resolve_copies(object) &&
               (node.operands[1] != index || !graph_.is_in_loop(index, loop))) {
      return true;
    }
  }
  return false;
}

bool LaneHeap::are_claims_profitable() const {
  constexpr double kMinVectorizedFrequency = 15;
  return claimed_stores_.empty() || std::ranges::any_of(ordered_nodes_, [&](NodeId id) {
           return claimed_stores_.contains(id) &&
                  (graph_.get_predicate(graph_[id].predicate).frequency < kMinVectorizedFrequency ||
                   has_recurrence(id));
         });
}

}  // namespace alate::loops
