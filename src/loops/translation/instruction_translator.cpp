#include "loops/translation/instruction_translator.h"

#include "loops/intrinsics/callbacks.h"
#include "loops/intrinsics/intrinsics.h"
#include "loops/translation/merging.h"
#include "loops/workspace.h"
#include "value/record_type.h"
#include "vm/procedure_call.h"

namespace alate::loops {
namespace {

std::optional<ObjectModel::IterationField> find_iteration_field(int64_t dynamic_register) {
  switch (static_cast<DynamicRegister>(dynamic_register)) {
    // clang-format off
    case DynamicRegister::kHandlers: return ObjectModel::kHandlers;
    case DynamicRegister::kParameters: return ObjectModel::kParameters;
    case DynamicRegister::kWinders: return ObjectModel::kWinders;
    default: return std::nullopt;
      // clang-format on
  }
}

}  // namespace

NodeId InstructionTranslator::add_tagged_integer(int64_t number) {
  return graph_.add_constant(Value::from_fixnum(number).get_bits());
}

std::vector<Term> read_registers(const State& state, size_t first, size_t count) {
  return {state.registers.begin() + first, state.registers.begin() + first + count};
}

Term InstructionTranslator::load_dynamic_register(int64_t index, TypeSet types) {
  return add_callback(graph_, callbacks::kGetDynamicRegister, types, add_tagged_integer(index));
}

void InstructionTranslator::load_frame(int head, State& state) {
  const Profile::Scope& scope = profile_.scopes[0];
  state.registers.resize(scope.code->register_count);
  for (size_t index = 0; index < state.registers.size(); ++index) {
    if (!scope.code->is_register_live(head, index)) continue;
    state.registers[index] = Term::make_tagged(
        graph_.add_argument(workspace::kFirstRegister + index), profile_.register_types[index]);
  }
}

Term InstructionTranslator::read_parameter(const Profile::Site& site, const State& state,
                                           const Term& parameter) {
  if (Term bindings = model_.get_iteration_field(state, ObjectModel::kParameters);
      bindings != Term{}) {
    const Term key = model_.load_slot(state, parameter, ObjectType::kParameter, 0);
    if (const auto binding = model_.find_association(state, bindings, key, site.last_length)) {
      return model_.load_slot(state, *binding, kPairType, 1, site.types);
    }
    graph_.add_check(model_.test_identity(
        state, bindings,
        load_dynamic_register(static_cast<int64_t>(DynamicRegister::kParameters), 0)));
  }
  return add_callback(graph_, callbacks::kFindParameterValue, site.types,
                      convert_to_tagged_node(graph_, parameter));
}

NodeId InstructionTranslator::load_code(const State& state, const Term& closure) {
  return model_.load_slot(state, closure, ObjectType::kClosure, ClosureRef::kCodeSlot).get_node();
}

Term InstructionTranslator::load_environment_slot(const State& state, size_t slot, TypeSet types) {
  const Term environment = model_.load_slot(state, state.registers[0], ObjectType::kClosure,
                                            ClosureRef::kEnvironmentSlot);
  return model_.load_slot(state, environment, ObjectType::kEnvironment, slot, types);
}

Term InstructionTranslator::load_global(const Profile::Site& site, Instruction instruction,
                                        State& state) {
  Term content = load_environment_slot(
      state, EnvironmentRef::kFirstGlobalSlot + instruction.get_c(), site.types);
  if (site.reads_cell) return model_.load_cell(state, content, ObjectType::kVariable, site);
  if (instruction.get_opcode() == Opcode::kLoadGlobal) {
    if (site.types == kFixnumType || site.types == kImmediateFloatType)
      return untag_number(graph_, content);
    for (const ObjectType type : {ObjectType::kVariable, ObjectType::kSharedVariable}) {
      graph_.add_check(graph_.add_not(model_.test_type(state, content, type)));
    }
  }
  check_different(graph_, content.get_node(), kUnbound);
  return content;
}

Term InstructionTranslator::make_closure(const Profile::Scope& scope, Instruction instruction,
                                         State& state) {
  const Code& parent = *scope.code;
  const Code& code = *parent.get_definition().children[instruction.get_c()];
  const Term environment =
      code.needs_environment()
          ? load_environment_slot(
                state, EnvironmentRef::get_child_slot(parent, instruction.get_c()), kOtherType)
          : make_constant_term(graph_, kFalse);
  State::Fields fields =
      read_registers(state, instruction.get_b(), code.get_definition().free_count);
  const Term child = scope.has_variable_literals
                         ? add_callback(graph_, callbacks::kGetCodeChild, kOtherType,
                                        load_code(state, state.registers[0]),
                                        add_tagged_integer(instruction.get_c()))
                         : make_constant_term(graph_, code.get_value());
  fields.insert(fields.begin(), {child, environment});
  return model_.allocate_object(state, model_.current_site, ObjectType::kClosure,
                                std::move(fields));
}

Term InstructionTranslator::translate_instruction(const Profile::Scope& scope,
                                                  const Profile::Site& site,
                                                  Instruction instruction, State& state) {
  const Code& code = *scope.code;
  const Opcode opcode = instruction.get_opcode();
  const int64_t c = instruction.get_c();
  model_.current_site = &site;
  std::vector<Term> operands;
  for (int position = 0; position < 3; ++position) {
    const Operand kind = get_opcode_info(opcode).operands[position];
    if (kind == Operand::kRead)
      operands.push_back(state.registers[instruction.get_operand(position)]);
    if (kind == Operand::kInteger) operands.push_back(Term::make_fixnum(graph_.add_constant(c)));
    if (kind == Operand::kConstant)
      operands.push_back(make_constant_term(graph_, code.constants[c]));
  }
  switch (opcode) {
    case Opcode::kLoadConstant:
      if (!scope.has_variable_literals || !is_variable_literal(code.constants[c]))
        return operands[0];
      return add_callback(graph_, callbacks::kGetCodeConstant,
                          site.types | classify_type(code.constants[c]),
                          load_code(state, state.registers[0]), add_tagged_integer(c));
    case Opcode::kMove:
    case Opcode::kLoadInteger:
      return operands[0];
    case Opcode::kLoadFree:
      return model_.load_slot(state, state.registers[0], ObjectType::kClosure,
                              ClosureRef::kFirstFreeSlot + c, site.types);
    case Opcode::kLoadGlobal:
    case Opcode::kLoadGlobalCell:
      return load_global(site, instruction, state);
    case Opcode::kStoreDynamic:
      if (!find_iteration_field(c)) break;
      state.set_field(model_.promoted_count, *find_iteration_field(c),
                      operands[0] == load_dynamic_register(c, 0) ? Term{} : operands[0]);
      return {};
    case Opcode::kLoadDynamic:
      if (const auto field = find_iteration_field(c);
          field && model_.get_iteration_field(state, *field) != Term{})
        return model_.get_iteration_field(state, *field);
      return load_dynamic_register(c, site.types);
    case Opcode::kIsEq:
      // A batch logs one read of a shared cell for many iterations.
      if (profile_.reads_shared_cell && operands[0] == operands[1] && operands[0].is_tagged() &&
          graph_[operands[0].get_node()].opcode == Operation::kCall)
        throw Unsupported{"reads a shared cell for a value that it may store in a cell"};
      return call_builtin(site, state, get_primitive_builtin(opcode), operands);
    case Opcode::kMakeClosure:
      return make_closure(scope, instruction, state);
    case Opcode::kSetFree:
      if (!operands[0].is_virtual()) {
        const Address address{ObjectType::kClosure, convert_to_tagged_node(graph_, operands[0]),
                              graph_.add_constant(ClosureRef::kFirstFreeSlot + c)};
        model_.load_field(state, operands[0], address.type, address.index, kOtherType);  // Checks.
        if (model_.lanes.try_store(site, address, operands[1])) return {};
        break;
      }
      model_.store_field(state, operands[0], ObjectType::kClosure,
                         graph_.add_constant(ClosureRef::kFirstFreeSlot + c), operands[1]);
      return {};
    case Opcode::kMakeVariable:
      return model_.allocate_object(state, &site, ObjectType::kVariable, operands);
    case Opcode::kMakeRecord:
      std::ranges::copy(
          read_registers(state, instruction.get_b(),
                         RecordType::from_value(code.constants[c]).get_field_names().size()),
          std::back_inserter(operands));
      return model_.allocate_object(state, &site, ObjectType::kRecord, operands);
    case Opcode::kIsRecord:
      if (RecordType::from_value(code.constants[c]).has_qualified_form())
        throw Unsupported{"tests for a record type that a macro also names"};
      model_.check_no_qualified_form(operands[1].get_node());
      return Term::make_boolean(model_.test_record_type(state, operands[0], code.constants[c]));
    case Opcode::kRecordRef:
      return distribute_choices(state, operands, [&](State& path, std::span<const Term> terms) {
        return model_.load_slot(path, terms[0], ObjectType::kRecord, 1 + c, site.types);
      });
    case Opcode::kRecordSet:
      return distribute_choices(state, operands, [&](State& path, std::span<const Term> terms) {
        model_.store_field(path, terms[0], ObjectType::kRecord, graph_.add_constant(1 + c),
                           terms[1]);
        return Term{};
      });
    case Opcode::kCallBuiltin: {
      const auto operand = BuiltinOperand::decode(c);
      return call_builtin(site, state, get_called_builtin(code, operand),
                          read_registers(state, instruction.get_b(), operand.argument_count));
    }
    default:
      return call_builtin(site, state, get_primitive_builtin(opcode), operands);
  }
  throw Unsupported{"takes a path that has not been profiled"};
}

Term InstructionTranslator::call_builtin(const Profile::Site& site, State& state,
                                         const Builtin& builtin, std::span<const Term> arguments) {
  if (!builtin.accepts(arguments.size())) throw Unsupported{"raises an error"};
  const Intrinsic* intrinsic = find_intrinsic(builtin);
  if (intrinsic != nullptr &&
      (site.is_opaque || (model_.is_fallback_site(&site) && !intrinsic->is_constructor)))
    intrinsic = nullptr;
  return model_.translate_call(site, [&] {
    return distribute_choices(state, arguments, [&](State& path, std::span<const Term> terms) {
      IntrinsicCall call{graph_, model_, path, builtin, terms, site};
      return intrinsic ? model_.call_intrinsic(*intrinsic, call) : model_.call_builtin(call);
    });
  });
}

Term InstructionTranslator::distribute_choices(State& state, std::span<const Term> operands,
                                               const OperandTranslator& translate) {
  const auto choice = std::ranges::find_if(operands, [&](const Term& term) {
    return model_.has_layout(term, VirtualObject::Layout::kChoice);
  });
  if (choice == operands.end()) return translate(state, operands);
  const size_t root_count = graph_.roots.size();
  const size_t access_count = model_.accesses.size();
  try {
    State path = state;
    const Term result = translate(path, operands);
    state = std::move(path);
    return result;
  } catch (const Unsupported&) {
    graph_.roots.resize(root_count);
    model_.accesses.resize(access_count);
    graph_.current = state.predicate;
  }
  return split_choice(state, {operands.begin(), operands.end()}, choice - operands.begin(),
                      translate);
}

Term InstructionTranslator::split_choice(State& state, std::vector<Term> operands, size_t position,
                                         const OperandTranslator& translate) {
  const Term choice = operands[position];
  const State::Fields fields = state.get_fields(choice);
  // The profile does not say which side runs, so neither may hoist its checks.
  const Graph::Branch branches[] = {{fields[0].get_node(), 0},
                                    {graph_.add_not(fields[0].get_node()), 0}};
  const PredicateId first = graph_.split_predicate(branches);
  const ptrdiff_t first_new_object = std::ssize(model_.objects);
  std::vector<State> paths;
  for (int side = 0; side < 2; ++side) {
    State path = state;
    graph_.current = path.predicate = first + side;
    operands[position] = fields[1 + side];
    try {
      const Term result = distribute_choices(path, operands, translate);
      path.registers.push_back(result);
      paths.push_back(std::move(path));
    } catch (const Unsupported& failure) {
      if (!failure.is_error) {
        Unsupported blamed = failure;
        blamed.objects.push_back(choice.index);
        throw blamed;
      }
      if (side == 1 && paths.empty()) throw;
      graph_.fail_predicate(first + side);
      // Later instructions of this path then need no split.
      std::ranges::replace(side == 0 ? state.registers : paths[0].registers, choice,
                           fields[2 - side]);
    }
  }
  // Merging two records would copy them, and a copy cannot be changed.
  const auto has_record_result = [&](const State& path) {
    const Term& result = path.registers.back();
    return model_.has_layout(result, VirtualObject::Layout::kChoice) ||
           (result.is_virtual() && model_.objects[result.index].type == ObjectType::kRecord &&
            result.index < first_new_object);
  };
  if (paths.size() == 2 && std::ranges::all_of(paths, has_record_result) &&
      paths[0].registers.back() != paths[1].registers.back()) {
    State::Fields alternatives = {fields[0], paths[0].registers.back(), paths[1].registers.back()};
    for (State& path : paths) path.registers.pop_back();
    state = Merger(graph_, model_).merge_states(std::move(paths));
    return model_.make_object(state, {.layout = VirtualObject::Layout::kChoice},
                              std::move(alternatives));
  }
  state = Merger(graph_, model_).merge_states(std::move(paths));
  const Term result = state.registers.back();
  state.registers.pop_back();
  return result;
}

NodeId InstructionTranslator::test_callee(const State& state, const Term& procedure,
                                          const Profile::Callee& callee) {
  if (callee.code == nullptr) return model_.test_type(state, procedure, ObjectType::kParameter);
  if (callee.scope_index < 0 || !callee.clauses.empty())
    return test_code(state, procedure, callee.code);
  return test_scope(state, procedure, profile_.scopes[callee.scope_index]);
}

NodeId InstructionTranslator::test_scope(const State& state, const Term& procedure,
                                         const Profile::Scope& scope) {
  if (!scope.has_variable_literals) return test_code(state, procedure, scope.code);
  return test_truth(graph_, add_callback(graph_, callbacks::kTestCodeStructure, kOtherType,
                                         load_code(state, procedure),
                                         graph_.add_constant(scope.code->get_value().get_bits())));
}

NodeId InstructionTranslator::test_code(const State& state, const Term& procedure,
                                        const Code* code) {
  return model_.test_first_slot(state, procedure, ObjectType::kClosure,
                                graph_.add_constant(code->get_value().get_bits()));
}

void InstructionTranslator::bind_arguments(const Profile::Callee& callee, State& state,
                                           std::vector<Term> operands) {
  const Code& code = *profile_.scopes[callee.scope_index].code;
  if (!code.accepts(operands.size() - 1)) throw Unsupported{"raises an error"};
  if (!callee.clauses.empty()) {
    const Term dispatcher = operands[0];
    for (size_t index = 0; index < callee.clauses.size(); ++index) {
      const Code* clause = callee.clauses[index];
      if (clause != &code && clause->accepts(operands.size() - 1))
        throw Unsupported{"applies a case-lambda"};
      operands[0] = model_.load_slot(state, dispatcher, ObjectType::kClosure,
                                     ClosureRef::kFirstFreeSlot + index);
      graph_.add_check(test_code(state, operands[0], clause));
    }
  }
  if (code.get_definition().has_rest) {
    const size_t rest_index = 1 + code.get_definition().required_count;
    const Term rest = model_.allocate_list(state, &profile_.scopes[callee.scope_index],
                                           std::span(operands).subspan(rest_index));
    operands.resize(rest_index);
    operands.push_back(rest);
  }
  state.registers = std::move(operands);
  state.registers.resize(code.register_count);
}

}  // namespace alate::loops
