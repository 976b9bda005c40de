#include "loops/nest/heap_model.h"

#include "loops/intrinsics/intrinsics.h"
#include "loops/intrinsics/numeric_vectors.h"
#include "loops/lowering/commit.h"
#include "loops/nest/workspace.h"
#include "math/random_generator.h"
#include "vm/instruction_semantics.h"

namespace alate::loops {
namespace {

using enum simd::Opcode;

/// Each has one alias class, except that the fields of records are spread over several.
/// kBytevector stands for all vectors of numeric_vectors.h.
constexpr std::array kMutableTypes = {
    ObjectType::kF64Vector,  ObjectType::kVector, kPairType,
    ObjectType::kVariable,   ObjectType::kBox,    ObjectType::kRng,
    ObjectType::kBytevector, ObjectType::kRecord};
constexpr size_t kRecordClassCount = 8;

size_t get_version_field(ObjectType type, std::optional<int64_t> index) {
  if (get_packed_element_size(type) > 0) type = ObjectType::kBytevector;
  return size_t{ObjectModel::kIterationFieldCount} +
         (std::ranges::find(kMutableTypes, type) - kMutableTypes.begin()) +
         (type == ObjectType::kRecord ? index.value_or(0) % kRecordClassCount : 0);
}

size_t get_forwarding_field(size_t slot) {
  return get_version_field(ObjectType::kRecord, 0) + kRecordClassCount + slot;
}

bool has_short_fixed_length(const Profile::Site& site) {
  return site.count > 0 && !site.has_varying_length && !site.reads_non_floats &&
         site.last_length <= kMaxUnrolledLength;
}

Heap& get_heap(void* context) { return static_cast<CallContext*>(context)->get_heap(); }

uint64_t box_float(void* context, uint64_t number, uint64_t /*b*/, uint64_t /*c*/) {
  return make_float_unchecked(get_heap(context), std::bit_cast<double>(number)).get_bits();
}

uint64_t store_with_barrier(void* context, uint64_t object, uint64_t index, uint64_t content) {
  store_field_value(get_heap(context), Value::from_bits(object), index, Value::from_bits(content));
  return 0;
}

math::RandomGenerator& get_generator(uint64_t object) {
  return *reinterpret_cast<math::RandomGenerator*>(Value::from_bits(object).get_address() + 1);
}

template <auto kDraw>
uint64_t draw_from_generator(void* /*context*/, uint64_t object, uint64_t /*b*/, uint64_t /*c*/) {
  return std::bit_cast<uint64_t>((get_generator(object).*kDraw)());
}

uint64_t draw_integer(void* /*context*/, uint64_t object, uint64_t bound, uint64_t /*c*/) {
  return get_generator(object).draw_integer(bound);
}

uint64_t invoke_builtin(void* context, uint64_t builtin, uint64_t words, uint64_t count) {
  const Value* arguments = std::bit_cast<const Value*>(words) + workspace::kFirstRegister;
  return std::bit_cast<const Builtin*>(builtin)
      ->entry.function(*static_cast<CallContext*>(context), arguments, count)
      .get_bits();
}

/// In nanoseconds per element of its arguments. A compensated sum waits for each addition.
double estimate_element_cost(const Builtin& builtin) {
  const std::string_view name = builtin.get_name();
  if (name == "variance" || name == "standard-deviation") return 3;
  return name == "mean" ? 1.5 : 0.3;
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
  make_object(state, ObjectType::kBox, State::Fields(get_forwarding_field(kForwardingSlotCount)));
  clear_forwarding_slots(state);
  return state;
}

void HeapModel::clear_forwarding_slots(State& state) {
  const Term zero = Term::make_float(Graph::kFalseNode);
  for (size_t slot = 0; slot < kForwardingSlotCount; ++slot) {
    if (state.get_fields(kIterationObject)[get_forwarding_field(slot)] != zero)
      state.set_field(kIterationObject, get_forwarding_field(slot), zero);
  }
}

Term HeapModel::forward_float(const State& state, const Address& address, const Term& loaded) {
  if (current_site == nullptr || (loaded.types & ~kFixnumType) != kImmediateFloatType)
    return loaded;
  float_accesses.push_back(
      {current_site, address, graph_.get_predicate(graph_.current).loop, /*is_store=*/false});
  const auto slot = forwarding_slots.find(current_site);
  if (slot == forwarding_slots.end()) return loaded;
  const NodeId stored =
      state.get_fields(kIterationObject)[get_forwarding_field(slot->second)].get_node();
  if (graph_.get_constant(stored)) return loaded;
  Term number = untag_number(graph_, loaded);
  const NodeId is_equal = graph_.add_node(kEqual, number.get_node(), stored);
  number.nodes[0] =
      graph_.add_node({kSelect, {is_equal, stored, number.get_node()}, kNoNode, kPredictedSelect});
  return number;
}

void HeapModel::record_stored_float(State& state, const Address& address, NodeId number) {
  if (current_site == nullptr) return;
  float_accesses.push_back(
      {current_site, address, graph_.get_predicate(graph_.current).loop, /*is_store=*/true});
  for (auto [slot, end] = forwarding_slots.equal_range(current_site); slot != end; ++slot)
    state.set_field(kIterationObject, get_forwarding_field(slot->second), Term::make_float(number));
}

NodeId HeapModel::get_version(const State& state, ObjectType type, std::optional<int64_t> index) {
  if (std::ranges::count(kMutableTypes, type) == 0 && get_packed_element_size(type) == 0)
    return kNoNode;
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
  const Term content =
      type == ObjectType::kF64Vector ? Term::make_float(load) : Term::make_tagged(load, types);
  return forward_float(state, {type, object.get_node(), index}, content);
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
  if (content.is_untagged_number() && !content.is_fixnum())
    record_stored_float(state, address, content.get_node());
  stores_.emplace(effect, Access{Access::Kind::kStore, address, graph_.current, kNoNode, content});
  record_effect(state, type, graph_.get_constant(index), effect);
}

NodeId HeapModel::load_packed_element(const State& state, const Term& vector, ObjectType type,
                                      NodeId index) {
  simd::Instruction load = make_packed_load(state, vector, type, index);
  load.operands[2] = get_version(state, type, std::nullopt);
  return graph_.add_node(load);
}

Term HeapModel::store_packed_element(IntrinsicCall& call, ObjectType type,
                                     NodeId (*encode)(Graph&, const Term&)) {
  const Term& vector = call.arguments[0];
  simd::Instruction store =
      make_packed_load(call.state, vector, type, convert_to_fixnum_node(graph_, call.arguments[1]));
  graph_.add_check(test_unshared(vector.get_node()));
  store.opcode = kStore;
  store.mask = kNoNode;
  store.operands[2] = encode(graph_, call.arguments[2]);
  record_effect(call.state, type, std::nullopt, graph_.add_pinned_node(store));
  return make_constant_term(graph_, kUnspecified);
}

NodeId HeapModel::draw_word(State& state, const Term& generator) {
  return add_draw(state, generator, draw_from_generator<&math::RandomGenerator::draw_word>);
}

NodeId HeapModel::add_draw(State& state, const Term& generator, simd::Callback draw, NodeId bound) {
  graph_.add_check(test_type(state, generator, ObjectType::kRng));
  graph_.add_check(test_unshared(generator.get_node()));
  const NodeId word = graph_.add_call(draw, 4, generator.get_node(), bound);
  record_effect(state, ObjectType::kRng, 0, word);
  return word;
}

void HeapModel::add_rare_branch(State& state, NodeId condition,
                                const std::function<void()>& add_body) {
  add_conditional(
      graph_, condition, 0,
      [&] {
        add_body();
        return Graph::kFalseNode;
      },
      [] { return Graph::kFalseNode; });
  state.predicate = graph_.current;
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

void HeapModel::initialize_word(NodeId address, size_t index, NodeId word) {
  graph_.add_pinned_node(
      {kStore, {address, kNoNode, word}, kNoNode, static_cast<int64_t>(index * sizeof(Value))});
}

NodeId HeapModel::allocate_words(ObjectType type, size_t field_count) {
  ++allocation_count;
  const bool has_header = type != kPairType;
  const Header header(type, field_count * (type == ObjectType::kF64Vector ? sizeof(double) : 1));
  const size_t word_count = has_header ? header.get_word_count() : field_count;
  const NodeId address = load_heap_register(offsetof(Heap::Registers, top));
  initialize_word(graph_.add_argument(workspace::kHeapRegisters),
                  offsetof(Heap::Registers, top) / sizeof(Value),
                  graph_.add_with_constant(kAdd, address, word_count * sizeof(Value)));
  if (has_header) initialize_word(address, 0, graph_.add_constant(header.get_word().get_bits()));
  if (has_header + field_count < word_count)
    initialize_word(address, word_count - 1, Graph::kFalseNode);
  return address;
}

std::optional<Term> HeapModel::try_allocate_array(std::string_view name, IntrinsicCall& call) {
  const ObjectType type = name == "make-vector" ? ObjectType::kVector : ObjectType::kF64Vector;
  const auto is_element = [&](const Term& term) {
    return type == ObjectType::kVector ? !term.is_virtual() : (term.types & kOtherType) == 0;
  };
  const auto make_word = [&](const Term& term) {
    return type == ObjectType::kVector ? make_value(call.state, term)
                                       : convert_to_float_node(graph_, term);
  };
  std::vector<NodeId> words;
  if (name == "f64vector" && std::ranges::all_of(call.arguments, is_element)) {
    std::ranges::transform(call.arguments, std::back_inserter(words), make_word);
  } else if (name == "make-vector" || name == "make-f64vector") {
    const Term fill = call.arguments.size() == 2 ? call.arguments[1] : Term{};
    if (!has_short_fixed_length(call.site) || !is_element(fill)) return std::nullopt;
    graph_.add_check(graph_.add_with_constant(
        kEqual, convert_to_fixnum_node(graph_, call.arguments[0]), call.site.last_length));
    words.assign(call.site.last_length, make_word(fill));
  } else {
    return std::nullopt;
  }
  const NodeId address = allocate_words(type, words.size());
  for (size_t index = 0; index < words.size(); ++index)
    initialize_word(address, 1 + index, words[index]);
  return Term::make_tagged(graph_.add_with_constant(kAdd, address, get_tag(type)), kOtherType);
}

void HeapModel::add_element_loop(NodeId length, uint32_t expected_length,
                                 std::span<NodeId> /*accumulators*/,
                                 const std::function<void(NodeId)>& add_pass) {
  if (current_site == nullptr || !has_short_fixed_length(*current_site))
    throw Unsupported{"needs a loop over elements"};
  graph_.add_check(graph_.add_with_constant(kEqual, length, expected_length));
  for (uint32_t index = 0; index < expected_length; ++index) add_pass(graph_.add_constant(index));
}

Term HeapModel::materialize_term(State& state, Term term) {
  if (!term.is_virtual()) return term;
  graph_.current = state.predicate;
  const ObjectType type = objects[term.index].type;
  const size_t field_count = state.get_fields(term).size();
  const bool has_header = type != kPairType;
  const NodeId address = allocate_words(type, field_count);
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
    initialize_word(address, has_header + field, make_value(state, content));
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
  const NodeId result = graph_.add_call(
      invoke_builtin, 10 + estimate_element_cost(builtin) * call.site.last_length,
      graph_.add_constant(reinterpret_cast<int64_t>(&builtin)),
      graph_.add_argument(workspace::kAddress), graph_.add_constant(call.arguments.size()));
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
  // The intrinsic's check would follow the effect of the draw.
  if (intrinsic.name == "%rng-fixnum!") {
    if (call.site.false_count > 0) return invoke_directly(call);
    const NodeId bound = convert_to_fixnum_node(graph_, call.arguments[1]);
    graph_.add_check(graph_.add_node(kLess, Graph::kFalseNode, bound));
    return Term::make_fixnum(add_draw(call.state, call.arguments[0], draw_integer, bound));
  }
  if (intrinsic.name == "vector")
    return make_object(call.state, ObjectType::kVector,
                       {call.arguments.begin(), call.arguments.end()});
  if (const std::optional<Term> array = try_allocate_array(intrinsic.name, call)) return *array;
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
