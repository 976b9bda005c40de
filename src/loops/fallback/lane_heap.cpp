#include "loops/fallback/lane_heap.h"

#include "heap/heap.h"
#include "loops/translation/private_lists.h"

namespace alate::loops {
namespace {

using enum simd::Opcode;
using Layout = VirtualObject::Layout;

simd::Instruction make_call_instruction(simd::Callback callback, NodeId a, NodeId b, NodeId c) {
  return {kCall, {a, b, c}, kNoNode, reinterpret_cast<int64_t>(callback)};
}

void require_lane_call(const Profile::Site& site, const std::string& reason) {
  if (site.count == 0 || site.has_effects) throw Unsupported{reason};
}

}  // namespace

LaneHeap::CallCost LaneHeap::estimate_call_cost(const Profile::Site& site, bool is_builtin) {
  constexpr double kBuiltinCost = 10;
  constexpr double kEntryCost = 12;
  constexpr double kFuelCost = 2;
  constexpr double kNativeInstructionCost = 0.3;
  const double work =
      static_cast<double>(site.work) / static_cast<double>(std::max<uint64_t>(site.count, 1));
  const double cost = kBuiltinCost + kFuelCost * work;
  if (is_builtin) return {cost + kEntryCost, cost};
  return {cost + 2 * kEntryCost, site.is_opaque ? kNativeInstructionCost * work : 0};
}

const LaneHeap::CallCost* LaneHeap::find_call_cost(NodeId call) const {
  const auto found = call_costs_.find(call);
  return found == call_costs_.end() ? nullptr : &found->second;
}

void LaneHeap::begin_attempt() {
  ordered_nodes_.clear();
  may_be_owned_.clear();
  table_accesses_.clear();
  initial_assumptions_ = assumptions_;
}

bool LaneHeap::revise_assumptions() {
  constexpr size_t kMaxObjectCount = 8;
  assumptions_.written_types |= assumptions_.claimed_types;
  assumptions_.varying_types |= assumptions_.claimed_types;
  const auto add_write = [&](ObjectType type, NodeId object) {
    const ObjectTypeSet member = make_type_set(type);
    const bool is_listed = std::ranges::count(assumptions_.written_objects, object) > 0 &&
                           (assumptions_.written_types & member) != 0;
    if (!reads_write_set_ || is_listed || (assumptions_.varying_types & member) != 0) return;
    assumptions_.written_types |= member;
    if (graph_.is_invariant(object) && assumptions_.written_objects.size() < kMaxObjectCount) {
      assumptions_.written_objects.push_back(object);
    } else {
      assumptions_.varying_types |= member;
    }
  };
  for (const Access& access : model_.list_all_accesses()) {
    if (access.is_postponed()) add_write(access.address.type, access.address.object);
  }
  for (const NodeId table : assumptions_.updated_tables) add_write(ObjectType::kHashTable, table);
  return assumptions_ != initial_assumptions_;
}

// Nodes.

NodeId LaneHeap::add_call(simd::Callback callback, NodeId a, NodeId b, NodeId c) {
  is_used_ = true;
  const NodeId call = graph_.add_node(make_call_instruction(callback, a, b, c));
  call_costs_.try_emplace(call, CallCost{3, 0});
  return call;
}

NodeId LaneHeap::get_iteration_number() {
  if (iteration_number_ != kNoNode) return iteration_number_;
  const PredicateId predicate = std::exchange(graph_.current, Graph::kEachIteration);
  iteration_number_ = graph_.add_phi(Graph::kFalseNode);
  const NodeId next = graph_.add_with_constant(kAdd, iteration_number_, 1);
  graph_[iteration_number_].operands[1] = next;
  graph_.current = predicate;
  return iteration_number_;
}

NodeId LaneHeap::add_allocation(simd::Callback callback, NodeId a, NodeId b) {
  is_used_ = has_allocations_ = true;
  const NodeId object =
      graph_.add_pinned_node(make_call_instruction(callback, a, b, get_iteration_number()));
  call_costs_[object] = {4, 0};
  check_different(graph_, allocations_.emplace_back(object), kSignal);
  return object;
}

NodeId LaneHeap::link_words(std::span<const NodeId> words, NodeId next) {
  for (size_t index = (words.size() + 1) / 2 * 2; index > 0; index -= 2) {
    next = add_call(callbacks::kLinkWords, words[index - 2],
                    index <= words.size() ? words[index - 1] : Graph::kFalseNode, next);
  }
  return next;
}

NodeId LaneHeap::test_owned(NodeId object) {
  const NodeId distance =
      graph_.add_node(kSubtract, object, add_call(callbacks::kGetHeapTop, Graph::kFalseNode));
  // A batch allocates far less, and the nursery's reservation extends much further.
  return graph_.add_with_constant(kLessUnsigned, distance, Heap::kNurseryReservation / 16);
}

bool LaneHeap::may_be_owned(NodeId id) {
  if (!has_allocations_) return false;
  for (auto next = static_cast<NodeId>(may_be_owned_.size()); next <= id; ++next) {
    const Node& node = graph_[next];
    // The operands of an inner loop's phi are not known yet. An outer one is from another lane.
    const bool is_source = node.opcode == kLoadPrivate ||
                           (node.opcode == kPhi && node.predicate != Graph::kEachIteration) ||
                           std::ranges::binary_search(allocations_, next);
    may_be_owned_.push_back(is_source || std::ranges::any_of(node.operands, [&](NodeId operand) {
                              return operand != kNoNode && operand < next && may_be_owned_[operand];
                            }));
  }
  return may_be_owned_[id];
}

NodeId LaneHeap::add_read(const simd::Instruction& instruction, ObjectTypeSet types) {
  const auto reaches_owned = [&](NodeId operand) {
    return operand != kNoNode && may_be_owned(operand);
  };
  const bool is_ordered =
      (assumptions_.stored_types & types) != 0 && instruction.mask != Graph::kFalseNode &&
      (instruction.opcode == kLoad ? reaches_owned(instruction.operands[0])
                                   : std::ranges::any_of(instruction.operands, reaches_owned));
  if (is_ordered) return add_ordered_load(instruction);
  const NodeId read = graph_.add_node(instruction);
  if (instruction.opcode == kCall) cacheable_calls_.insert(read);
  return read;
}

// Objects.

/// The bits of the Value of `term`, which is boxed if necessary.
NodeId LaneHeap::make_value(const Term& term) {
  if (!term.is_untagged_number() || term.is_fixnum()) return convert_to_tagged_node(graph_, term);
  const Term number = convert_to_number_term(graph_, term);
  const auto [immediate, is_immediate] = tag_number(graph_, term);
  if (is_immediate == Graph::kTrueNode) return immediate;
  const Graph::Branch branch = {graph_.add_not(is_immediate), 0};
  const PredicateId parent = std::exchange(graph_.current, graph_.split_predicate({&branch, 1}));
  const NodeId boxed = add_call(callbacks::kMakeNumber, number.get_node(), number.get_exactness(),
                                number.get_denominator());
  call_costs_[boxed] = {0.2, 0};  // It rarely runs.
  check_different(graph_, boxed, kSignal);
  graph_.current = parent;
  return graph_.add_select(is_immediate, immediate, boxed);
}

void LaneHeap::store_word(NodeId object, ObjectType type, NodeId index, NodeId word) {
  ordered_nodes_.push_back(graph_.add_pinned_node(
      {kStoreOwned, {object, index, word}, kNoNode, get_first_word_offset(get_tag(type))}));
}

Term LaneHeap::allocate_object(ObjectType type, std::span<const Term> fields) {
  Unsupported failure{"keeps a new object in one that is in memory"};
  if (type == ObjectType::kRng || type == ObjectType::kFrames) throw failure;
  for (const Term& field : fields) {
    if (field.is_virtual()) failure.objects.push_back(field.index);
  }
  if (!failure.objects.empty()) throw failure;
  std::vector<NodeId> words;
  for (const Term& field : fields) words.push_back(make_value(field));
  if (type == kPairType)
    return Term::make_tagged(add_allocation(callbacks::kMakePair, words[0], words[1]), kOtherType);
  const NodeId object = add_allocation(
      callbacks::kMakeObject, graph_.add_constant(Header(type, words.size()).get_word().get_bits()),
      Graph::kFalseNode);
  for (size_t index = 0; index < words.size(); ++index)
    store_word(object, type, graph_.add_constant(index), words[index]);
  return Term::make_tagged(object, kOtherType);
}

bool LaneHeap::try_store(const Profile::Site& site, const Address& address, const Term& content) {
  if (!site.changes_new_objects || site.has_effects || !may_be_owned(address.object)) return false;
  assumptions_.stored_types |= make_type_set(address.type);
  graph_.add_check(test_owned(address.object));
  store_word(address.object, address.type, address.index,
             address.type == ObjectType::kF64Vector ? content.get_node() : make_value(content));
  return true;
}

void LaneHeap::check_postponed_store(const Address& address) {
  // It would overwrite what a later store has stored at once.
  if ((assumptions_.stored_types & make_type_set(address.type)) != 0 &&
      !graph_.is_invariant(address.object))
    graph_.add_check(graph_.add_not(test_owned(address.object)));
}

/// Returns `sequence` itself, or a temporary copy if it is a virtual sequence of numbers.
NodeId LaneHeap::copy_numbers(State& state, const Term& sequence) {
  const auto prepend_element = [&](const Term& element, NodeId list) {
    const NodeId pair = add_call(callbacks::kMakePair, make_value(element), list);
    check_different(graph_, pair, kSignal);
    return pair;
  };
  if (model_.is_virtual_pair(sequence)) {
    std::vector<Term> elements;
    Term rest = sequence;
    for (; model_.is_virtual_pair(rest) && elements.size() < kMaxVirtualListLength;
         rest = state.get_fields(rest)[1])
      elements.push_back(state.get_fields(rest)[0]);
    NodeId list = model_.is_virtual_pair(rest) ? make_value(rest) : copy_numbers(state, rest);
    for (size_t index = elements.size(); index-- > 0;)
      list = prepend_element(elements[index], list);
    return list;
  }
  const bool is_list = model_.has_layout(sequence, Layout::kPrivateList);
  if (!is_list && !model_.has_layout(sequence, Layout::kPrivateArray)) return make_value(sequence);
  // A lane call then makes the only copy.
  if (model_.objects[sequence.index].is_slice)
    throw_for_objects("passes a part of a vector to a procedure that needs it in memory",
                      {sequence});
  constexpr uint32_t kDefaultLength = 16;
  const uint32_t expected_length = std::max(model_.current_site->last_length, kDefaultLength);
  const NodeId length = state.get_fields(sequence)[1].get_node();
  if (is_list) {
    PrivateLists lists(graph_, model_);
    const Term reversed = lists.reverse_list(state, sequence);
    NodeId list = graph_.add_constant(kNull.get_bits());
    model_.add_element_loop(length, expected_length, {&list, 1}, [&](NodeId index) {
      list = prepend_element(lists.load_element(state, reversed, index), list);
    });
    return list;
  }
  const ObjectType type = model_.objects[sequence.index].type;
  const bool is_raw = type == ObjectType::kF64Vector;
  const NodeId header = graph_.add_with_constant(
      kOr, graph_.add_with_constant(kShiftLeft, length, Header::kLengthShift + (is_raw ? 3 : 0)),
      Header(type, 0).get_word().get_bits());
  const NodeId copy = add_allocation(callbacks::kMakeObject, header, Graph::kFalseNode);
  model_.add_element_loop(length, expected_length, [&](NodeId index) {
    const Term element = model_.load_field(state, sequence, type, index, kFloatTypes);
    store_word(copy, type, index, is_raw ? element.get_node() : make_value(element));
  });
  return copy;
}

// Calls.

/// The part of a call's descriptor that follows its options.
NodeId LaneHeap::describe_batch() {
  reads_write_set_ = true;
  const NodeId words[] = {
      add_call(callbacks::kGetHeapTop, Graph::kFalseNode),
      graph_.add_constant(static_cast<int64_t>(uint64_t{assumptions_.written_types} << 32 |
                                               assumptions_.varying_types))};
  return link_words(words, link_words(assumptions_.written_objects));
}

NodeId LaneHeap::make_call(const Profile::Site& site, const Builtin* builtin,
                           LaneCallOptions options, std::vector<NodeId> operands) {
  options.operand_count = operands.size();
  options.may_change_owned_objects = site.changes_new_objects;
  const bool is_shareable =
      options.access == BuiltinAccess::kPacksNumbers ||
      (!site.returns_new_object && !site.changes_new_objects && !is_mutator(options.access));
  options.may_return_new_object = options.access == BuiltinAccess::kPacksNumbers || !is_shareable;
  const NodeId words[] = {graph_.add_constant(reinterpret_cast<int64_t>(builtin)),
                          graph_.add_constant(std::bit_cast<int64_t>(options))};
  const NodeId descriptor = link_words(words, describe_batch());
  if (!is_shareable) operands.push_back(get_iteration_number());
  operands.resize(std::max<size_t>(operands.size(), 2), Graph::kFalseNode);
  const bool has_chain = operands.size() > 2;
  const simd::Instruction instruction = make_call_instruction(
      has_chain ? callbacks::kCallInLaneWithChain : callbacks::kCallInLane, operands[0],
      has_chain ? link_words(std::span(operands).subspan(1)) : operands[1], descriptor);
  NodeId call;
  if (is_shareable) {
    call = add_read(instruction, kAllObjectTypes);
  } else {
    has_allocations_ = true;
    if (site.changes_new_objects) assumptions_.stored_types = kAllObjectTypes;
    call = allocations_.emplace_back(graph_.add_pinned_node(instruction));
    if (assumptions_.stored_types != 0) ordered_nodes_.push_back(call);
  }
  call_costs_[call] = estimate_call_cost(site, builtin != nullptr);
  check_different(graph_, call, kSignal);
  return call;
}

Term LaneHeap::call_builtin(const Profile::Site& site, State& state, const Builtin& builtin,
                            std::span<const Term> arguments) {
  const BuiltinAccess access = get_builtin_access(builtin);
  const std::string reason = "calls " + std::string(builtin.get_name());
  if (builtin.get_name() == "%hash-table-set!") {
    if (const std::optional<Term> result = try_table_store(site, arguments)) return *result;
  }
  require_lane_call(site, reason);
  if (access == BuiltinAccess::kUnknown || access == BuiltinAccess::kWatchesFlags)
    throw Unsupported{reason};
  const bool accepts_copies =
      access == BuiltinAccess::kReadsNumbers || access == BuiltinAccess::kPacksNumbers;
  Unsupported failure{reason};
  std::vector<NodeId> operands;
  for (const Term& argument : arguments) {
    if (argument.is_virtual() && !accepts_copies) {
      failure.objects.push_back(argument.index);
    } else {
      operands.push_back(copy_numbers(state, argument));
    }
  }
  if (!failure.objects.empty()) throw failure;
  return Term::make_tagged(make_call(site, &builtin, {.access = access}, std::move(operands)),
                           site.types);
}

Term LaneHeap::call_procedure(const Profile::Site& site, const State& state,
                              std::span<const Term> operands) {
  Unsupported failure{"makes a call that cannot be inlined"};
  require_lane_call(site, failure.reason);
  std::vector<Term> terms(operands.begin(), operands.end());
  const Term& parameters = model_.get_iteration_field(state, ObjectModel::kParameters);
  if (parameters != Term{}) terms.push_back(parameters);
  std::vector<NodeId> words;
  for (const Term& term : terms)
    term.is_virtual() ? failure.objects.push_back(term.index) : words.push_back(make_value(term));
  if (!failure.objects.empty()) throw failure;
  // A merge with a path that has not changed the register leaves Term{} in some lanes.
  if (parameters != Term{}) check_different(graph_, words.back(), Value{});
  return Term::make_tagged(
      make_call(site, nullptr, {.has_parameters = parameters != Term{}}, std::move(words)),
      site.types);
}

NodeId LaneHeap::add_call_in_nest(std::span<const NodeId> operands) {
  const LaneCallOptions options{.operand_count = static_cast<uint32_t>(operands.size()),
                                .may_return_new_object = true};
  const NodeId words[] = {Graph::kFalseNode, graph_.add_constant(std::bit_cast<int64_t>(options)),
                          Graph::kFalseNode, Graph::kFalseNode};
  const NodeId others = link_words(operands.subspan(1));
  const NodeId descriptor = link_words(words);
  return graph_.add_pinned_node(
      make_call_instruction(callbacks::kCallInLaneWithChain, operands[0], others, descriptor));
}

}  // namespace alate::loops
