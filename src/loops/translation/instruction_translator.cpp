#include "loops/translation/instruction_translator.h"

#include "loops/intrinsics/callbacks.h"
#include "loops/intrinsics/intrinsics.h"
#include "loops/workspace.h"
#include "value/record_type.h"
#include "vm/procedure_call.h"

namespace alate::loops {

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
                                        const State& state) {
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
  return model_.make_object(state, ObjectType::kClosure, std::move(fields));
}

Term InstructionTranslator::translate_instruction(const Profile::Scope& scope,
                                                  const Profile::Site& site,
                                                  Instruction instruction, State& state) {
  const Code& code = *scope.code;
  const Opcode opcode = instruction.get_opcode();
  const int64_t c = instruction.get_c();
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
      if (static_cast<DynamicRegister>(c) != DynamicRegister::kParameters) break;
      state.set_field(model_.promoted_count, ObjectModel::kParameters,
                      operands[0] == load_dynamic_register(c, 0) ? Term{} : operands[0]);
      return {};
    case Opcode::kLoadDynamic:
      if (const Term& parameters = model_.get_iteration_field(state, ObjectModel::kParameters);
          parameters != Term{} && static_cast<DynamicRegister>(c) == DynamicRegister::kParameters) {
        return parameters;
      }
      return load_dynamic_register(c, site.types);
    case Opcode::kIsEq:
      // A batch logs its reads of shared cells before its first iteration.
      if (profile_.reads_shared_cell && operands[0] == operands[1] && operands[0].is_tagged() &&
          graph_[operands[0].get_node()].opcode == Operation::kCall)
        throw Unsupported{"reads a shared cell for a value that it may store in a cell"};
      return call_builtin(site, state, get_primitive_builtin(opcode), operands);
    case Opcode::kMakeClosure:
      return make_closure(scope, instruction, state);
    case Opcode::kSetFree:
      if (!operands[0].is_virtual()) break;
      model_.store_field(state, operands[0], ObjectType::kClosure,
                         graph_.add_constant(ClosureRef::kFirstFreeSlot + c), operands[1]);
      return {};
    case Opcode::kMakeVariable:
      return model_.make_object(state, ObjectType::kVariable, operands);
    case Opcode::kMakeRecord:
      std::ranges::copy(
          read_registers(state, instruction.get_b(),
                         RecordType::from_value(code.constants[c]).get_field_names().size()),
          std::back_inserter(operands));
      return model_.make_object(state, ObjectType::kRecord, operands);
    case Opcode::kIsRecord:
      if (RecordType::from_value(code.constants[c]).has_qualified_form())
        throw Unsupported{"tests for a record type that a macro also names"};
      model_.check_no_qualified_form(operands[1].get_node());
      return Term::make_boolean(
          model_.test_first_slot(state, operands[0], ObjectType::kRecord, operands[1].get_node()));
    case Opcode::kRecordRef:
      return model_.load_slot(state, operands[0], ObjectType::kRecord, 1 + c, site.types);
    case Opcode::kRecordSet:
      model_.store_field(state, operands[0], ObjectType::kRecord, graph_.add_constant(1 + c),
                         operands[1]);
      return {};
    case Opcode::kCallBuiltin: {
      const auto operand = BuiltinOperand::decode(c);
      return call_builtin(site, state, get_called_builtin(code, operand),
                          read_registers(state, instruction.get_b(), operand.argument_count));
    }
    case Opcode::kCaptureFrames:
    case Opcode::kReturnToFrames:
      break;
    default:
      return call_builtin(site, state, get_primitive_builtin(opcode), operands);
  }
  throw Unsupported{"takes a path that has not been profiled"};
}

Term InstructionTranslator::call_builtin(const Profile::Site& site, State& state,
                                         const Builtin& builtin, std::span<const Term> arguments) {
  const Intrinsic* intrinsic = find_intrinsic(builtin);
  if (!intrinsic || !builtin.accepts(arguments.size())) {
    throw Unsupported{"calls " + std::string(builtin.get_name())};
  }
  IntrinsicCall call{graph_, model_, state, builtin, arguments, site};
  return model_.call_intrinsic(*intrinsic, call);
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
    const Term rest = model_.make_list(state, std::span(operands).subspan(rest_index));
    operands.resize(rest_index);
    operands.push_back(rest);
  }
  state.registers = std::move(operands);
  state.registers.resize(code.register_count);
}

}  // namespace alate::loops
