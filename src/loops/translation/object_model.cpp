#include "loops/translation/object_model.h"

#include <algorithm>

#include "loops/derivatives/imports.h"
#include "loops/intrinsics/callbacks.h"
#include "loops/intrinsics/intrinsics.h"
#include "loops/intrinsics/numeric_vectors.h"
#include "vm/machine_layout.h"

namespace alate::loops {
namespace {

using enum simd::Opcode;
using enum VirtualObject::Layout;

NodeId convert_to_mask(bool truth) { return truth ? Graph::kTrueNode : Graph::kFalseNode; }

}  // namespace

uint64_t get_tag(ObjectType type) {
  if (type == kPairType) return Value::kPairTag;
  return type == ObjectType::kClosure ? Value::kClosureTag : Value::kObjectTag;
}

Term ObjectModel::call_intrinsic(const Intrinsic& intrinsic, IntrinsicCall& call) {
  return intrinsic.translate(call);
}

Term ObjectModel::call_builtin(IntrinsicCall& call) {
  return lanes.call_builtin(call.site, call.state, call.builtin, call.arguments);
}

Term ObjectModel::add_reading_callback(simd::Callback callback,
                                       const std::array<NodeId, 3>& operands, bool reads_pairs,
                                       TypeSet types) {
  if (reads_pairs) record_type_access(Access::Kind::kSearch, kPairType);
  const NodeId result =
      add_reading_call({kCall, operands, kNoNode, reinterpret_cast<int64_t>(callback)});
  check_different(graph_, result, kSignal);
  return Term::make_tagged(result, types);
}

std::vector<Access> ObjectModel::list_all_accesses() const {
  std::vector<Access> result = accesses;
  for (const Promotion& promotion : promotions)
    result.push_back({Access::Kind::kPromotion, promotion.address});
  for (const ScratchArray& array : scratch_arrays)
    result.push_back({Access::Kind::kScratchArray, {array.type, array.object, kNoNode}});
  return result;
}

Term ObjectModel::translate_call(const Profile::Site& site,
                                 const std::function<Term()>& translate) {
  const auto index = static_cast<int>(calls.size());
  calls.push_back({&site, std::exchange(current_call_index, index)});
  current_site = &site;
  const auto end_call = [index](ObjectModel* model) {
    model->current_call_index = model->calls[index].caller_index;
  };
  const std::unique_ptr<ObjectModel, decltype(end_call)> call_scope(this, end_call);
  try {
    return translate();
  } catch (Unsupported& failure) {
    if (failure.call_index < 0) failure.call_index = index;
    throw;
  }
}

void State::set_field(size_t object_index, size_t field, const Term& content) {
  boost::intrusive_ptr<SharedFields> copy =
      new SharedFields(static_cast<const Fields&>(*fields[object_index]));
  (*copy)[field] = content;
  fields[object_index] = std::move(copy);
}

Term ObjectModel::make_object(State& state, VirtualObject object, State::Fields fields) {
  if (object.layout == kChoice) {
    for (int side = 0; side < 2; ++side)
      object.alternatives[side] = fields[1 + side].is_virtual() ? fields[1 + side].index : -1;
  } else if (object.origin == nullptr && !object.is_heap_copy) {
    object.origin = current_site;
  }
  objects.push_back(std::move(object));
  state.fields.resize(objects.size());
  state.fields.back() = new State::SharedFields(std::move(fields));
  return {.representation = Representation::kVirtual,
          .types = kOtherType,
          .index = static_cast<int>(objects.size() - 1)};
}

Term ObjectModel::allocate_object(State& state, const void* origin, ObjectType type,
                                  State::Fields fields) {
  if (is_fallback_site(origin)) return lanes.allocate_object(type, fields);
  return make_object(state, {.type = type, .origin = origin}, std::move(fields));
}

Term ObjectModel::allocate_list(State& state, const void* origin, std::span<const Term> elements) {
  Term list = make_constant_term(graph_, kNull);
  for (size_t index = elements.size(); index-- > 0;) {
    list = allocate_object(state, origin, kPairType, {elements[index], list});
  }
  return list;
}

std::vector<Term> ObjectModel::get_elements(const State& state, Term list) {
  std::vector<Term> elements;
  while (is_virtual_pair(list) && elements.size() < kMaxVirtualListLength) {
    elements.push_back(state.get_fields(list)[0]);
    list = state.get_fields(list)[1];
  }
  if (list != make_constant_term(graph_, kNull)) {
    throw Unsupported{"copies or spreads a list of unknown length"};
  }
  return elements;
}

NodeId ObjectModel::test_choices(const State& state, const Term& term, const auto& test) {
  require_inspectable(term);
  if (!term.is_virtual() || objects[term.index].layout != kChoice) return test(term);
  // Nested choices share their parts, so the paths through them can be exponentially many.
  constexpr int kMaxChoiceTestCount = 20'000;
  if (++choice_test_count_ > kMaxChoiceTestCount)
    throw std::length_error("is too large after inlining");
  const State::Fields& fields = state.get_fields(term);
  return graph_.add_select(fields[0].get_node(), test_choices(state, fields[1], test),
                           test_choices(state, fields[2], test));
}

NodeId ObjectModel::test_type(const State& state, const Term& term, ObjectType type) {
  return test_choices(state, term, [&](const Term& choice) {
    if (type == kPairType && has_layout(choice, kPrivateList)) {
      return graph_.add_node(kLessUnsigned, Graph::kFalseNode,
                             state.get_fields(choice)[1].get_node());
    }
    if (!choice.is_tagged()) {
      return convert_to_mask(choice.is_virtual() && objects[choice.index].type == type);
    }
    return type == kPairType ? test_tag(graph_, choice.get_node(), Value::kPairTag)
                             : test_object_type(graph_, choice.get_node(), type);
  });
}

NodeId ObjectModel::test_first_slot(const State& state, const Term& term, ObjectType type,
                                    NodeId expected) {
  return test_choices(state, term, [&](const Term& choice) {
    const NodeId has_type = test_type(state, choice, type);
    if (has_type == Graph::kFalseNode) return has_type;
    return graph_.add_node(kEqual,
                           choice.is_virtual() ? state.get_fields(choice)[0].get_node()
                                               : load_word(graph_, choice.get_node(), get_tag(type),
                                                           Graph::kFalseNode, has_type),
                           expected);
  });
}

NodeId ObjectModel::test_record_type(const State& state, const Term& term, Value type) {
  const NodeId condition =
      test_first_slot(state, term, ObjectType::kRecord, graph_.add_constant(type.get_bits()));
  if (!term.is_tagged()) return condition;
  const auto [begin, end] = record_tests_.equal_range(term.get_node());
  if (std::none_of(begin, end,
                   [&](const auto& test) { return test.second.condition == condition; })) {
    record_tests_.emplace(
        term.get_node(),
        RecordTest{condition, 1 + RecordType::from_value(type).get_field_names().size()});
  }
  return condition;
}

void ObjectModel::check_no_qualified_form(NodeId type) {
  const NodeId word = graph_.add_node(
      {kLoad, {type, kNoNode, kNoNode}, Graph::kTrueNode, RecordTypeLayout::kHasQualifiedForm});
  graph_.add_check(graph_.add_node(kEqual, graph_.add_node(kAnd, word, graph_.add_constant(0xff)),
                                   graph_.add_constant(0)));
}

NodeId ObjectModel::test_record_forms(const State& state, const Term& term, NodeId expected) {
  const auto load_unqualified_type = [&](NodeId type, NodeId is_valid) {
    return graph_.add_node(
        {kLoad, {type, kNoNode, kNoNode}, is_valid, RecordTypeLayout::kUnqualifiedType});
  };
  const NodeId unqualified_type =
      load_unqualified_type(expected, test_object_type(graph_, expected, ObjectType::kRecordType));
  return test_choices(state, term, [&](const Term& choice) {
    const NodeId is_record = test_type(state, choice, ObjectType::kRecord);
    if (is_record == Graph::kFalseNode) return is_record;
    const NodeId actual =
        choice.is_virtual()
            ? state.get_fields(choice)[0].get_node()
            : load_word(graph_, choice.get_node(), Value::kObjectTag, Graph::kFalseNode, is_record);
    return graph_.add_or(
        graph_.add_or(graph_.add_node(kEqual, actual, expected),
                      graph_.add_node(kEqual, actual, unqualified_type)),
        graph_.add_node(kEqual, load_unqualified_type(actual, is_record), expected));
  });
}

NodeId ObjectModel::test_truth(const State& state, const Term& term) {
  return test_choices(state, term,
                      [&](const Term& choice) { return loops::test_truth(graph_, choice); });
}

NodeId ObjectModel::test_identity(const State& state, const Term& left, const Term& right) {
  const auto are_disjoint = [&](const Term& number, const Term& other) {
    return number.is_untagged_number() && other.types == kOtherType &&
           (!other.is_tagged() || graph_.get_constant(other.get_node()));
  };
  return test_choices(state, left, [&](const Term& first) {
    return test_choices(state, right, [&](const Term& second) {
      if (first.is_virtual() && second.is_virtual() && first != second &&
          objects[first.index].family >= 0 && objects[second.index].family >= 0) {
        throw_for_objects("compares objects that it allocated on different paths", {first, second});
      }
      if (first.is_tagged() && second.is_virtual()) return test_identity(state, second, first);
      if (first.is_virtual() && objects[first.index].family >= 0 && second.is_tagged()) {
        // It may be a copy of an existing object.
        graph_.add_check(graph_.add_not(test_type(state, second, objects[first.index].type)));
      }
      if (has_layout(first, kPrivateList) && second.is_tagged()) {
        return graph_.add_and(
            graph_.add_not(test_type(state, first, kPairType)),
            graph_.add_with_constant(kEqual, second.get_node(), kNull.get_bits()));
      }
      if (first.is_virtual() || second.is_virtual()) return convert_to_mask(first == second);
      if (are_disjoint(first, second) || are_disjoint(second, first)) return Graph::kFalseNode;
      if (first.is_fixnum() && second.is_fixnum()) {
        return graph_.add_node(kEqual, first.get_node(), second.get_node());
      }
      return graph_.add_node(kEqual, convert_to_tagged_node(graph_, first),
                             convert_to_tagged_node(graph_, second));
    });
  });
}

std::optional<Term> ObjectModel::find_association(const State& state, Term& list, const Term& key,
                                                  size_t position) {
  for (size_t index = 0; is_virtual_pair(list) && index < kMaxVirtualListLength; ++index) {
    const Term entry = state.get_fields(list)[0];
    const NodeId is_match = test_identity(state, key, load_slot(state, entry, kPairType, 0));
    graph_.add_check(index == position ? is_match : graph_.add_not(is_match));
    if (index == position) return entry;
    list = state.get_fields(list)[1];
  }
  return std::nullopt;
}

NodeId ObjectModel::get_length(const State& state, const Term& object, ObjectType type) {
  graph_.add_check(test_type(state, object, type));
  if (!object.is_virtual()) {
    const NodeId length = load_length(graph_, object.get_node());
    const unsigned size = is_float_vector(type) ? sizeof(double) : get_packed_element_size(type);
    return size > 1 ? graph_.add_with_constant(kShiftRight, length, std::countr_zero(size))
                    : length;
  }
  if (objects[object.index].layout == kChoice) {
    throw_for_objects("uses an object whose structure depends on a branch", {object});
  }
  const State::Fields& fields = state.get_fields(object);
  return objects[object.index].layout == kSlots ? graph_.add_constant(fields.size())
                                                : fields[1].get_node();
}

NodeId ObjectModel::check_access(const State& state, const Term& object, ObjectType type,
                                 NodeId index) {
  if (has_layout(object, kPrivateList))
    throw_for_objects("changes a list that it builds", {object});
  if (type == ObjectType::kRecord && object.is_tagged()) {
    // The type of a record implies its length.
    for (auto [entry, end] = record_tests_.equal_range(object.get_node()); entry != end; ++entry) {
      const auto [condition, slot_count] = entry->second;
      if (static_cast<size_t>(graph_.get_constant(index).value_or(-1)) < slot_count &&
          graph_.is_known(condition)) {
        graph_.add_check(condition);
        return condition;
      }
    }
  }
  NodeId is_valid = test_type(state, object, type);
  if (object.is_virtual() || type == ObjectType::kVector || is_float_vector(type) ||
      type == ObjectType::kRecord || type == ObjectType::kEnvironment ||
      get_packed_element_size(type) > 0) {
    is_valid = graph_.add_and(
        is_valid, graph_.add_node(kLessUnsigned, index, get_length(state, object, type)));
  } else if (type == ObjectType::kClosure) {
    const NodeId as_object =
        graph_.add_with_constant(kXor, object.get_node(), Value::kClosureTag ^ Value::kObjectTag);
    is_valid = graph_.add_and(
        is_valid, graph_.add_node(kLessUnsigned, index, load_length(graph_, as_object)));
  }
  graph_.add_check(is_valid);
  return is_valid;
}

size_t ObjectModel::get_virtual_field(const Term& object, NodeId index) const {
  const std::optional<int64_t> field = graph_.get_constant(index);
  if (!field) throw_for_objects("indexes the result of `vector` with a variable", {object});
  return *field;
}

std::optional<size_t> ObjectModel::find_promotion(const Address& address) const {
  const auto found = std::ranges::find(promotions, address, &Promotion::address);
  if (found == promotions.end()) return std::nullopt;
  return found - promotions.begin();
}

Term ObjectModel::load_field(const State& state, const Term& object, ObjectType type, NodeId index,
                             TypeSet types) {
  const NodeId is_valid = check_access(state, object, type, index);
  if (object.is_virtual()) {
    const State::Fields& fields = state.get_fields(object);
    if (objects[object.index].layout != kSlots) return load_private_element(fields, index, types);
    return fields[get_virtual_field(object, index)];
  }
  const Address address{type, object.get_node(), index};
  const simd::Instruction load_instruction =
      make_load(graph_, address.object, get_tag(type), index, is_valid);
  const auto make_content = [&](NodeId word) {
    return is_float_vector(type) ? import_element(graph_, type, word)
                                 : Term::make_tagged(word, types);
  };
  if (lanes.claim_address(address, /*is_write=*/false))
    return make_content(lanes.add_ordered_load(load_instruction));
  if (const ScratchArray* array = find_scratch_array(object, type)) {
    return load_private_element({Term::make_fixnum(array->offset), {}, {}}, index, kFloatTypes);
  }
  if (const auto promotion = find_promotion(address); promotion && *promotion < promoted_count) {
    return state.fields[*promotion]->front();
  }
  const NodeId load = lanes.add_read(load_instruction, make_type_set(type));
  Term content = make_content(load);
  if (type == ObjectType::kClosure || type == ObjectType::kEnvironment) return content;
  if (const auto pending = accumulations.try_load(state, address, content)) return *pending;
  const Access access{Access::Kind::kLoad, address, graph_.current, load, content, current_site};
  for (const Access& store : accesses) {
    if (!store.is_store() || store.address != address) continue;
    if (graph_.implies(graph_.current, store.predicate)) {
      content = store.content;
    } else {
      const auto convert = is_float_vector(type) ? convert_to_float_node : convert_to_tagged_node;
      const NodeId word =
          graph_.add_select(graph_.get_predicate(store.predicate).mask,
                            convert(graph_, store.content), convert(graph_, content));
      content = access.content;
      content.nodes[0] = word;
    }
  }
  accesses.push_back(access);
  return content;
}

simd::Instruction ObjectModel::make_packed_load(const State& state, const Term& vector,
                                                ObjectType type, NodeId index) {
  const NodeId is_valid = check_access(state, vector, type, index);
  const NodeId object = convert_to_tagged_node(graph_, vector);
  const uint8_t size = get_packed_element_size(type);
  if (size == sizeof(uint64_t)) return make_load(graph_, object, get_tag(type), index, is_valid);
  const NodeId offset =
      size == 1 ? index : graph_.add_with_constant(kShiftLeft, index, std::countr_zero(size));
  return {.opcode = kLoad,
          .operands = {graph_.add_node(kAdd, object, offset), kNoNode, kNoNode},
          .mask = is_valid,
          .immediate = get_first_word_offset(get_tag(type)),
          .byte_count = size};
}

NodeId ObjectModel::load_packed_element(const State& state, const Term& vector, ObjectType type,
                                        NodeId index) {
  // Loads the word that ends with the element. It starts no earlier than the header.
  simd::Instruction instruction = make_packed_load(state, vector, type, index);
  const int64_t excess = sizeof(uint64_t) - std::exchange(instruction.byte_count, sizeof(uint64_t));
  instruction.immediate -= excess;
  const NodeId load = lanes.add_read(instruction, make_type_set(type));
  accesses.push_back({Access::Kind::kLoad,
                      {type, vector.get_node(), index},
                      graph_.current,
                      load,
                      Term{},
                      current_site});
  return excess == 0 ? load : graph_.add_with_constant(kShiftRight, load, CHAR_BIT * excess);
}

Term ObjectModel::load_cell(State& state, const Term& cell, ObjectType type,
                            const Profile::Site& site) {
  if (site.reads_shared_cell) {
    if (!cell.is_tagged() || !graph_.is_invariant(cell.get_node()))
      throw Unsupported{"reads a different shared box in each iteration"};
    graph_.add_check(
        test_type(state, cell,
                  type == ObjectType::kBox ? ObjectType::kSharedBox : ObjectType::kSharedVariable));
    return read_shared_cell(state, cell.get_node(), site.types);
  }
  const Term content = load_slot(state, cell, type, 0, site.types);
  if (content.is_tagged()) check_different(graph_, content.get_node(), kUnbound);
  return content;
}

Term ObjectModel::read_shared_cell(State& state, NodeId cell, TypeSet types) {
  const auto call_once = [&](std::string_view name, TypeSet result_types) {
    return add_callback(graph_, callbacks::kCallUnaryBuiltin, result_types, cell, cell,
                        graph_.add_constant(reinterpret_cast<int64_t>(find_builtin(name))));
  };
  const auto call_here = [&](std::string_view name) {
    const NodeId builtin = graph_.add_constant(reinterpret_cast<int64_t>(find_builtin(name)));
    return graph_.add_pinned_node({kCall,
                                   {cell, cell, builtin},
                                   kNoNode,
                                   reinterpret_cast<int64_t>(callbacks::kCallUnaryBuiltin)});
  };
  const Term content = call_once("%preload-cached-cell", types);
  // A later store depends on the first read, so only an iteration that is certain to run logs that.
  // Any other leaves it to the interpreter.
  const NodeId is_read = loops::test_truth(graph_, call_once("%cached-cell-read?", kOtherType));
  add_rare_branch(state, graph_.add_not(is_read), [&] {
    add_rare_branch(state, test_certain_iteration(),
                    [&] { check_different(graph_, call_here("%read-cached-cell"), kSignal); });
    graph_.add_check(
        graph_.add_with_constant(kEqual, call_here("%cached-cell-read?"), kTrue.get_bits()));
  });
  return content;
}

NodeId ObjectModel::test_certain_iteration() {
  return graph_.add_node(kEqual, lanes.get_iteration_number(), Graph::kFalseNode);
}

void ObjectModel::add_rare_branch(State& /*state*/, NodeId condition,
                                  const std::function<void()>& add_body) {
  const Graph::Branch branch = {condition, 0};
  const PredicateId parent = std::exchange(graph_.current, graph_.split_predicate({&branch, 1}));
  add_body();
  graph_.current = parent;
}

NodeId ObjectModel::test_unshared(NodeId object) {
  return graph_.add_not(graph_.add_with_constant(
      kLessUnsigned, graph_.add_with_constant(kSubtract, object, shared_space_base),
      kSharedSpaceSize));
}

void ObjectModel::store_field(State& state, const Term& object, ObjectType type, NodeId index,
                              Term content) {
  const NodeId is_valid = check_access(state, object, type, index);
  if (Accumulations::is_pending(content) && object.is_tagged()) {
    const Address address{type, object.get_node(), index};
    lanes.check_postponed_store(address);
    graph_.add_check(test_unshared(address.object));
    return accumulations.store_term(state, address, content);
  }
  if (is_float_vector(type)) content = Term::make_float(convert_to_float_node(graph_, content));
  if (object.is_virtual() && objects[object.index].layout == kPrivateArray) {
    return store_private_word(
        state.get_fields(object)[0].get_node(), index,
        require_float(object, content, "fills a new vector with values other than floats"));
  }
  if (object.is_virtual()) {
    if (objects[object.index].family >= 0) {
      throw_for_objects("changes an object that it allocated on one of several paths", {object});
    }
    return state.set_field(object.index, get_virtual_field(object, index), content);
  }
  const Address address{type, object.get_node(), index};
  if (type != ObjectType::kDifferentiatedVector &&
      (lanes.try_store(*current_site, address, content) ||
       lanes.try_claimed_store(address, content)))
    return;
  if (const ScratchArray* array = find_scratch_array(object, type)) {
    const NodeId number =
        require_float(object, content, "stores values other than floats in a work vector");
    if (graph_[number].opcode < kFloatAdd || graph_[number].opcode > kFloatDivide)
      check_different(graph_, number, Value::from_bits(kFillMarker));
    return store_private_word(array->offset, index, number);
  }
  lanes.check_postponed_store(address);
  const NodeId is_unshared = test_unshared(address.object);
  graph_.add_check(is_unshared);
  if (!graph_.is_invariant(address.object) || !graph_.is_invariant(index)) {
    if (graph_.is_in_inner_loop()) {
      if (content.is_untagged_number() && accumulations.try_add_site(address)) return;
      throw Unsupported{"has an inner loop that stores into existing objects"};
    }
    accesses.push_back({Access::Kind::kStore, address, graph_.current, kNoNode, content});
  } else if (const auto promotion = find_promotion(address)) {
    promotions[*promotion].is_written = true;
    if (*promotion < promoted_count) state.set_field(*promotion, 0, content);
  } else {
    require_profiled_path();
    const NodeId load = load_word(graph_, address.object, get_tag(type), index, is_valid);
    promotions.push_back(
        {address, graph_.add_and(is_valid, is_unshared),
         is_float_vector(type) ? import_element(graph_, type, load) : Term::make_tagged(load, 0)});
  }
}

void ObjectModel::require_profiled_path() const {
  if (graph_.get_predicate(graph_.current).frequency == 0) {
    throw Unsupported{"takes a path that has not been profiled"};
  }
}

NodeId ObjectModel::draw_word(State& state, const Term& generator) {
  constexpr int kPositionField = 2;
  const NodeId position_index = graph_.add_constant(kPositionField);
  const NodeId is_valid = check_access(state, generator, ObjectType::kRng, position_index);
  NodeId words[3];
  for (int field = 0; field <= kPositionField; ++field) {
    words[field] = generator.is_virtual()
                       ? state.get_fields(generator)[field].get_node()
                       : load_word(graph_, generator.get_node(), Value::kObjectTag,
                                   graph_.add_constant(field), is_valid);
  }
  NodeId& position = words[kPositionField];
  const Address address{ObjectType::kRng, generator.get_node(), position_index};
  if (!generator.is_virtual() && graph_.is_invariant(address.object))
    lanes.claim_address(address, /*is_write=*/false);
  const auto increment = [&](NodeId count) {
    return Term::make_fixnum(graph_.add_with_constant(kAdd, count, 1));
  };
  if (generator.is_virtual()) {
    store_field(state, generator, ObjectType::kRng, position_index, increment(position));
  } else if (!graph_.is_invariant(address.object)) {
    position = lanes.advance_generator(address, is_valid);
  } else if (const auto promotion = find_promotion(address); !promotion) {
    require_profiled_path();
    promotions.push_back({address, graph_.add_and(is_valid, test_unshared(address.object)),
                          Term::make_fixnum(position)});
  } else if (*promotion < promoted_count) {
    promotions[*promotion].is_written = true;
    const NodeId draw_count = state.fields[*promotion]->front().get_node();
    position = graph_.add_node(kAdd, promotions[*promotion].first_position, draw_count);
    state.set_field(*promotion, 0, increment(draw_count));
  }
  // Pinned, because the position looks invariant until it has been promoted.
  return graph_.add_pinned_node({kRandomWord, {words[0], words[1], position}});
}

int ObjectModel::find_family(int index) const {
  while (objects[index].family >= 0 && objects[index].family != index)
    index = objects[index].family;
  return index;
}

void ObjectModel::record_copy(int original, int copy) {
  const auto [older, newer] = std::minmax({find_family(original), find_family(copy)});
  objects[older].family = objects[newer].family = older;
}

}  // namespace alate::loops
