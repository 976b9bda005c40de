// The parts of ObjectModel that use each lane's private memory: new vectors and work vectors.
#include <algorithm>

#include "loops/translation/object_model.h"

namespace alate::loops {

using enum simd::Opcode;

void ObjectModel::add_element_loop(NodeId length, uint32_t expected_length,
                                   std::span<NodeId> accumulators,
                                   const std::function<void(NodeId)>& add_pass) {
  const double frequency = graph_.get_predicate(graph_.current).frequency;
  const PredicateId entry = graph_.current;
  const NodeId has_elements = graph_.add_node(kLess, Graph::kFalseNode, length);
  const Graph::Branch branches[] = {{has_elements, frequency}, {graph_.add_not(has_elements), 0}};
  graph_.current = graph_.split_predicate(branches);
  const size_t root_count = graph_.roots.size();
  const LoopId loop = graph_.begin_loop(frequency * expected_length);
  graph_.mark_builtin_loop(loop);
  const NodeId index = graph_.add_phi(Graph::kFalseNode);
  const std::vector<NodeId> initial_values(accumulators.begin(), accumulators.end());
  for (NodeId& accumulator : accumulators) accumulator = graph_.add_phi(accumulator);
  const std::vector<NodeId> phis(accumulators.begin(), accumulators.end());
  try {
    add_pass(index);
  } catch (const Unsupported&) {
    graph_.roots.resize(root_count);
    throw;
  }
  const NodeId next_index = graph_.add_with_constant(kAdd, index, 1);
  graph_[index].operands[1] = next_index;
  for (size_t part = 0; part < phis.size(); ++part) {
    graph_[phis[part]].operands[1] = accumulators[part];
    accumulators[part] = graph_.add_final_value(loop, accumulators[part]);
  }
  graph_.end_loop(loop, graph_.add_node(kLess, next_index, length));
  graph_.current = entry;
  for (size_t part = 0; part < phis.size(); ++part) {
    accumulators[part] = graph_.add_select(has_elements, accumulators[part], initial_values[part]);
  }
}

NodeId ObjectModel::reserve_private_words(NodeId count) {
  const NodeId offset = private_word_count;
  const NodeId room = graph_.add_node(kSubtract, graph_.add_constant(kMaxPrivateWordCount), offset);
  const NodeId has_room = graph_.add_node(kLessUnsigned, count, room);
  if (has_room == Graph::kFalseNode) throw Unsupported{"allocates long vectors in each iteration"};
  graph_.add_check(has_room);
  // The spare word gives each array, even an empty one, an offset of its own.
  private_word_count = graph_.add_node(
      kAdd, offset, graph_.add_and(has_room, graph_.add_with_constant(kAdd, count, 1)));
  return offset;
}

NodeId ObjectModel::allocate_private_words(NodeId count) {
  // An earlier pass of an enclosing loop may have made an array here that is still in use.
  const auto test_in_use = [&](NodeId offset) {
    NodeId is_in_use = Graph::kFalseNode;
    for (const NodeId carried : carried_array_offsets) {
      is_in_use = graph_.add_or(is_in_use, graph_.add_node(kEqual, carried, offset));
    }
    return is_in_use;
  };
  constexpr size_t kMaxSpareCount = 2;
  NodeId offset = reserve_private_words(count);
  for (size_t spare = 0; spare < std::min(carried_array_offsets.size(), kMaxSpareCount); ++spare) {
    const NodeId is_in_use = test_in_use(offset);
    offset = graph_.add_select(is_in_use, reserve_private_words(count), offset);
  }
  graph_.add_check(graph_.add_not(test_in_use(offset)));
  return offset;
}

Term ObjectModel::make_private_array(State& state, ObjectType type, NodeId length,
                                     int64_t max_length, const Term& fill) {
  NodeId capacity = length;
  if (!graph_.is_invariant(length)) {
    capacity = graph_.add_constant(max_length);
    graph_.add_check(graph_.add_with_constant(kLessUnsigned, length, max_length + 1));
  }
  const NodeId offset = allocate_private_words(capacity);
  return make_object(state,
                     {.layout = VirtualObject::Layout::kPrivateArray,
                      .type = type,
                      .expected_length = current_site ? current_site->last_length : 0},
                     {Term::make_fixnum(offset), Term::make_fixnum(length), fill});
}

void ObjectModel::store_private_word(NodeId offset, NodeId index, NodeId word) {
  graph_.add_pinned_node({kStorePrivate, {graph_.add_node(kAdd, index, offset), word, kNoNode}});
}

Term ObjectModel::load_private_element(const State::Fields& array, NodeId index, TypeSet types) {
  const NodeId offset = graph_.add_node(kAdd, index, array[0].get_node());
  const NodeId word = graph_.add_pinned_node({kLoadPrivate, {offset, kNoNode, kNoNode}});
  if (array[2].is_float()) return Term::make_float(word);
  const NodeId is_fill = graph_.add_with_constant(kEqual, word, kFillMarker);
  if ((types & kFixnumType) != 0 && array[2].is_fixnum()) {
    const NodeId fill = convert_to_number_term(graph_, array[2]).get_node();
    return make_number_term(graph_, graph_.add_select(is_fill, fill, word), is_fill,
                            graph_.add_float(1));
  }
  graph_.add_check(graph_.add_not(is_fill));
  return Term::make_float(word);
}

const ScratchArray* ObjectModel::find_scratch_array(const Term& object, ObjectType type) const {
  const auto found = std::ranges::find(scratch_arrays, object.get_node(), &ScratchArray::object);
  return found == scratch_arrays.end() || found->type != type ? nullptr : &*found;
}

bool ObjectModel::try_add_scratch_array(const Profile::Site& site, const Term& object,
                                        ObjectType type) {
  if (!allows_scratch_arrays || !object.is_tagged()) return false;
  if (find_scratch_array(object, type) != nullptr) return true;
  if (site.array_use != Profile::ArrayUse::kScratch || !graph_.is_invariant(object.get_node()))
    return false;
  scratch_arrays.push_back({type, object.get_node(), Graph::kFalseNode});
  return true;
}

void ObjectModel::initialize_scratch_arrays(const State& state) {
  for (ScratchArray& array : scratch_arrays) {
    const NodeId length =
        get_length(state, Term::make_tagged(array.object, kOtherType), array.type);
    graph_.add_check(test_unshared(array.object));
    array.offset = allocate_private_words(length);
    constexpr uint32_t kExpectedLength = 16;
    add_element_loop(length, kExpectedLength, [&](NodeId index) {
      store_private_word(array.offset, index, graph_.add_constant(kFillMarker));
    });
  }
}

NodeId ObjectModel::require_float(const Term& array, const Term& term, const char* reason) {
  if ((term.types & kOtherType) != 0 || term.types == kFixnumType)
    throw_for_objects(reason, {array});
  const Term number = convert_to_number_term(graph_, term);
  graph_.add_check(graph_.add_not(number.get_exactness()));
  return number.get_node();
}

}  // namespace alate::loops
