#include "loops/nest/heap_model.h"

#include "loops/intrinsics/intrinsics.h"
#include "loops/lowering/commit.h"
#include "loops/nest/workspace.h"
#include "math/random_generator.h"
#include "vm/instruction_semantics.h"

namespace alate::loops {
namespace {

using enum simd::Opcode;

/// Each has one alias class, except that the fields of records are spread over several.
constexpr std::array kMutableTypes = {ObjectType::kF64Vector, ObjectType::kVector, kPairType,
                                      ObjectType::kVariable,  ObjectType::kBox,    ObjectType::kRng,
                                      ObjectType::kRecord};
constexpr size_t kRecordClassCount = 8;

size_t get_version_field(ObjectType type, std::optional<int64_t> index) {
  return size_t{ObjectModel::kIterationFieldCount} +
         (std::ranges::find(kMutableTypes, type) - kMutableTypes.begin()) +
         (type == ObjectType::kRecord ? index.value_or(0) % kRecordClassCount : 0);
}

Heap& get_heap(void* context) { return static_cast<CallContext*>(context)->get_heap(); }

uint64_t box_float(void* context, uint64_t number, uint64_t /*b*/, uint64_t /*c*/) {
  return make_float_unchecked(get_heap(context), std::bit_cast<double>(number)).get_bits();
}

uint64_t store_with_barrier(void* context, uint64_t object, uint64_t index, uint64_t content) {
  store_field_value(get_heap(context), Value::from_bits(object), index, Value::from_bits(content));
  return 0;
}

template <auto kDraw>
uint64_t draw_from_generator(void* /*context*/, uint64_t object, uint64_t /*b*/, uint64_t /*c*/) {
  auto* generator =
      reinterpret_cast<math::RandomGenerator*>(Value::from_bits(object).get_address() + 1);
  return std::bit_cast<uint64_t>((generator->*kDraw)());
}

uint64_t invoke_builtin(void* context, uint64_t builtin, uint64_t words, uint64_t count) {
  const Value* arguments = std::bit_cast<const Value*>(words) + workspace::kFirstRegister;
  return std::bit_cast<const Builtin*>(builtin)
      ->entry.function(*static_cast<CallContext*>(context), arguments, count)
      .get_bits();
}

/// Returns the result of `if_true()` or of `if_false()`, each of which runs in a block of its own.
NodeId add_conditional(FlowGraph& graph, NodeId condition, double probability, const auto& if_true,
                       const auto& if_false) {
  if (graph.is_proven(condition, graph.current)) return if_true();
  const PredicateId first = graph.current = graph.add_branch(condition, probability);
  const NodeId a = if_true();
  const PredicateId first_end = std::exchange(graph.current, first + 1);
  const NodeId b = if_false();
  graph.current = graph.unite_predicates({first_end, graph.current});
  return graph.add_merge(condition, a, b);
}

/// Whether encode_float gives the Value of `number`.
NodeId test_immediate(Graph& graph, NodeId number) {
  return graph.add_and(test_tag(graph, encode_float(graph, number), kFloatTag, kFloatTag),
                       graph.add_node(kFloatEqual, number, number));
}

}  // namespace

State HeapModel::make_initial_state() {
  State state{.predicate = graph_.current};
  make_object(state, ObjectType::kBox,
              State::Fields(get_version_field(ObjectType::kRecord, 0) + kRecordClassCount));
  return state;
}

NodeId HeapModel::get_version(const State& state, ObjectType type, std::optional<int64_t> index) {
  if (std::ranges::count(kMutableTypes, type) == 0) return kNoNode;
  return (*state.fields[kIterationObject])[get_version_field(type, index)].get_node();
}

void HeapModel::record_effect(State& state, ObjectType type, std::optional<int64_t> index,
                              NodeId effect) {
  state.set_field(kIterationObject, get_version_field(type, index), Term::make_fixnum(effect));
  has_pair_store |= type == kPairType;
  graph_.invalidate_snapshot();
}

Term HeapModel::load_field(const State& state, const Term& object, ObjectType type, NodeId index,
                           TypeSet types) {
  if (object.is_virtual()) return ObjectModel::load_field(state, object, type, index, types);
  const NodeId is_valid = check_access(state, object, type, index);
  const NodeId version = get_version(state, type, graph_.get_constant(index));
  if (const auto store = stores_.find(version);
      store != stores_.end() && store->second.address == Address{type, object.get_node(), index}) {
    return store->second.content;
  }
  const NodeId load = load_word(graph_, object.get_node(), get_tag(type), index, is_valid, version);
  return type == ObjectType::kF64Vector ? Term::make_float(load) : Term::make_tagged(load, types);
}

void HeapModel::store_field(State& state, const Term& object, ObjectType type, NodeId index,
                            Term content) {
  if (object.is_virtual()) return ObjectModel::store_field(state, object, type, index, content);
  check_access(state, object, type, index);
  const Address address{type, object.get_node(), index};
  graph_.add_check(test_unshared(address.object));
  const auto store_word = [&](NodeId word) {
    return graph_.add_pinned_node(
        {kStore, {address.object, index, word}, kNoNode, get_first_word_offset(get_tag(type))});
  };
  const auto store_pointer = [&](NodeId word) {
    return graph_.add_call(store_with_barrier, 3, address.object, index, word);
  };
  NodeId effect;
  if (type == ObjectType::kF64Vector) {
    content = Term::make_float(convert_to_float_node(graph_, content));
    effect = store_word(content.get_node());
  } else if (const NodeId number = content.get_node(); content.is_float()) {
    effect = add_conditional(
        graph_, test_immediate(graph_, number), (content.types & kBoxedFloatType) != 0 ? 0.5 : 1,
        [&] { return store_word(encode_float(graph_, number)); },
        [&] { return store_pointer(graph_.add_call(box_float, 3, number)); });
  } else {
    const NodeId word = make_value(state, content = materialize_term(state, content));
    const NodeId is_pointer =
        content.is_fixnum() || content.representation == Representation::kBoolean
            ? Graph::kFalseNode
            : test_tag(graph_, word, Value::kPairTag, kFloatTag);
    effect = add_conditional(
        graph_, graph_.add_not(is_pointer), (content.types & kOtherType) != 0 ? 0.5 : 1,
        [&] { return store_word(word); }, [&] { return store_pointer(word); });
  }
  state.predicate = graph_.current;
  stores_.emplace(effect, Access{address, graph_.current, kNoNode, content});
  record_effect(state, type, graph_.get_constant(index), effect);
}

NodeId HeapModel::draw_word(State& state, const Term& generator) {
  return add_draw(state, generator, draw_from_generator<&math::RandomGenerator::draw_word>);
}

NodeId HeapModel::add_draw(State& state, const Term& generator, simd::Callback draw) {
  graph_.add_check(test_type(state, generator, ObjectType::kRng));
  graph_.add_check(test_unshared(generator.get_node()));
  const NodeId word = graph_.add_call(draw, 4, generator.get_node());
  record_effect(state, ObjectType::kRng, 0, word);
  return word;
}

NodeId HeapModel::make_float(NodeId number) {
  return add_conditional(
      graph_, test_immediate(graph_, number), 1, [&] { return encode_float(graph_, number); },
      [&] { return graph_.add_call(box_float, 3, number); });
}

NodeId HeapModel::make_value(State& state, const Term& term) {
  const auto make_inexact = [&] { return make_float(term.get_node()); };
  const auto make_exact = [&] {
    return convert_to_tagged_node(graph_, Term::make_fixnum(convert_to_fixnum_node(graph_, term)));
  };
  NodeId word;
  if (term.is_float() || term.get_exactness() == Graph::kFalseNode) {
    word = make_inexact();
  } else if (term.representation == Representation::kNumber) {
    word = add_conditional(graph_, term.get_exactness(), 0, make_exact, make_inexact);
  } else {
    word = convert_to_tagged_node(graph_, materialize_term(state, term));
  }
  state.predicate = graph_.current;
  return word;
}

NodeId HeapModel::load_heap_register(size_t offset) {
  return graph_.add_pinned_node({kLoad,
                                 {graph_.add_argument(workspace::kHeapRegisters), kNoNode, kNoNode},
                                 kNoNode,
                                 static_cast<int64_t>(offset)});
}

Term HeapModel::materialize_term(State& state, Term term) {
  if (!term.is_virtual()) return term;
  graph_.current = state.predicate;
  ++allocation_count;
  const ObjectType type = objects[term.index].type;
  const size_t field_count = state.get_fields(term).size();
  const bool has_header = type != kPairType;
  const size_t word_count = has_header ? Header(type, field_count).get_word_count() : field_count;
  const auto store_word = [&](NodeId base, size_t offset, NodeId word) {
    graph_.add_pinned_node({kStore, {base, kNoNode, word}, kNoNode, static_cast<int64_t>(offset)});
  };
  const NodeId address = load_heap_register(offsetof(Heap::Registers, top));
  store_word(graph_.add_argument(workspace::kHeapRegisters), offsetof(Heap::Registers, top),
             graph_.add_with_constant(kAdd, address, word_count * sizeof(Value)));
  if (has_header)
    store_word(address, 0, graph_.add_constant(Header(type, field_count).get_word().get_bits()));
  if (has_header + field_count < word_count)
    store_word(address, (word_count - 1) * sizeof(Value), Graph::kFalseNode);

  const Term result =
      Term::make_tagged(graph_.add_with_constant(kAdd, address, get_tag(type)), kOtherType);
  std::ranges::replace(state.registers, term, result);
  for (size_t owner = 0; owner < state.fields.size(); ++owner) {
    for (size_t field = 0; state.fields[owner] && field < state.fields[owner]->size(); ++field) {
      if ((*state.fields[owner])[field] == term) state.set_field(owner, field, result);
    }
  }
  for (size_t field = 0; field < field_count; ++field) {
    const Term content = state.get_fields(term)[field];
    store_word(address, (has_header + field) * sizeof(Value), make_value(state, content));
  }
  state.fields[term.index] = nullptr;
  return result;
}

void HeapModel::check_allocation(int64_t size, ExitKind kind) {
  const NodeId top = load_heap_register(offsetof(Heap::Registers, top));
  const NodeId excess =
      graph_.add_node(kSubtract, top, load_heap_register(offsetof(Heap::Registers, soft_limit)));
  graph_.exit_unless(graph_.add_with_constant(kLess, excess, size + 1), kind);
}

void HeapModel::check_fuel(int64_t fuel, ExitKind kind) {
  const NodeId remaining_fuel = load_heap_register(offsetof(Heap::Registers, fuel));
  graph_.exit_unless(graph_.add_not(graph_.add_with_constant(kLess, remaining_fuel, -fuel)), kind);
}

std::vector<Term> HeapModel::materialize_terms(State& state, std::span<const Term> terms) {
  // As fields, the terms are replaced too.
  const Term holder = make_object(state, ObjectType::kVector, {terms.begin(), terms.end()});
  for (size_t index = 0; index < terms.size(); ++index)
    materialize_term(state, state.get_fields(holder)[index]);
  return *std::exchange(state.fields[holder.index], nullptr);
}

Term HeapModel::call_procedure(const Profile::Site& site, State& state,
                               std::span<const Term> operands) {
  if (site.count == 0 || site.has_effects || site.changes_new_objects ||
      has_changed_dynamic_register(state))
    throw Unsupported{"makes a call that cannot be inlined"};
  count_call();
  std::vector<NodeId> words;
  for (const Term& operand : materialize_terms(state, operands))
    words.push_back(make_value(state, operand));
  const NodeId result = lanes.add_call_in_nest(words);
  const double cost = LaneHeap::estimate_call_cost(site, /*is_builtin=*/false).lane;
  graph_.get_current_block().call_cost += cost;
  opaque_calls.emplace_back(graph_.current, cost);
  check_different(graph_, result, kSignal);
  return Term::make_tagged(result, site.types);
}

Term HeapModel::call_builtin(IntrinsicCall& call) {
  const BuiltinAccess access = get_builtin_access(call.builtin);
  // Only then are the reading calls ordered. Pairs change only through store_field.
  const bool is_supported_store =
      has_opaque_stores && !find_intrinsic(call.builtin) && access != BuiltinAccess::kWritesGraph;
  if (call.site.count == 0 || access == BuiltinAccess::kUnknown ||
      access == BuiltinAccess::kWatchesFlags || (is_mutator(access) && !is_supported_store))
    throw Unsupported{"calls " + std::string(call.builtin.get_name())};
  const std::vector<Term> arguments = materialize_terms(call.state, call.arguments);
  call.arguments = arguments;
  // The native tier has inline code for the cheapest of them.
  constexpr double kCallCost = 10;
  opaque_calls.emplace_back(graph_.current, kCallCost);
  return invoke_directly(call);
}

Term HeapModel::invoke_directly(IntrinsicCall& call) {
  const Builtin& builtin = call.builtin;
  if (builtin.entry.uses_context) throw Unsupported{"calls " + std::string(builtin.get_name())};
  count_call();
  for (size_t index = 0; index < call.arguments.size(); ++index)
    graph_.add_output(workspace::kFirstRegister + index,
                      make_value(call.state, call.arguments[index]));
  const NodeId result = graph_.add_call(invoke_builtin, 10 + 0.3 * call.site.last_length,
                                        graph_.add_constant(reinterpret_cast<int64_t>(&builtin)),
                                        graph_.add_argument(workspace::kAddress),
                                        graph_.add_constant(call.arguments.size()));
  // A call that signals has had no effect.
  check_different(graph_, result, kSignal);
  if (is_mutator(get_builtin_access(builtin))) {
    for (const ObjectType type : kMutableTypes) {
      // Records and pairs change only through store_field.
      if (type != ObjectType::kRecord && type != kPairType)
        record_effect(call.state, type, 0, result);
    }
  }
  return Term::make_tagged(result, call.site.types);
}

Term HeapModel::call_intrinsic(const Intrinsic& intrinsic, IntrinsicCall& call) {
  // The generator computes many variates at once.
  if (intrinsic.name == "rng-normal!") {
    return Term::make_float(add_draw(call.state, call.arguments[0],
                                     draw_from_generator<&math::RandomGenerator::draw_normal>));
  }
  // Its check would follow the effect of the draw.
  if (intrinsic.name == "%rng-fixnum!") return invoke_directly(call);
  if (intrinsic.name == "vector")
    return make_object(call.state, ObjectType::kVector,
                       {call.arguments.begin(), call.arguments.end()});
  const size_t root_count = graph_.roots.size();
  const auto progress = std::pair(graph_.current, allocation_count);
  try {
    const Term result = intrinsic.translate(call);
    if (!result.is_virtual() || objects[result.index].type != ObjectType::kRng) return result;
  } catch (const Unsupported&) {
    if (std::pair(graph_.current, allocation_count) != progress) throw;
  }
  graph_.roots.resize(root_count);
  if (std::ranges::none_of(call.arguments, &Term::is_virtual)) return invoke_directly(call);
  const std::vector<Term> arguments = materialize_terms(call.state, call.arguments);
  call.arguments = arguments;
  return call_intrinsic(intrinsic, call);
}

}  // namespace alate::loops
