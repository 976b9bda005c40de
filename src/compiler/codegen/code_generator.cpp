#include "compiler/codegen/code_generator.h"

#include <map>
#include <unordered_map>
#include <unordered_set>

#include "base/check.h"
#include "compiler/codegen/assembler.h"
#include "compiler/race_checks/read_dependence.h"
#include "compiler/top_level/builtin_library.h"
#include "value/record_type.h"
#include "value/symbol.h"

namespace alate {
namespace {

using enum ExpressionKind;
using Register = size_t;
using Label = Assembler::Label;
using Arguments = std::span<Expression* const>;

/// The procedures of lib/ that call an argument in tail position. A program calls the others with
/// its own frame intact, so that the backtrace of an error in them shows the call.
constexpr std::string_view kTailCallingProcedures[] = {"apply",
                                                       "call-with-current-continuation",
                                                       "call-with-values",
                                                       "eval",
                                                       "force",
                                                       "any",
                                                       "every",
                                                       "hash-table-ref"};

/// Nested bindings reclaim the registers of their dead variables each time they have taken so many.
constexpr size_t kCompactionInterval = 512;

/// What the code of an expression does with its value.
struct Context {
  enum Kind : uint8_t { kEffect, kValue, kTest, kTail };

  static Context make_value(Register destination) { return {kValue, destination}; }

  Kind kind;
  /// For kValue. It is written last, so it may be a register that the expression reads or uses.
  Register destination = 0;
  Label true_label = 0;
  Label false_label = 0;
  /// The registers from this one on hold variables that are dead after the expression. 0 for none.
  Register first_dead_register = 0;
  Register next_compaction_register = 0;
};

Value make_name(std::string_view name) { return name.empty() ? kFalse : intern_symbol(name); }

/// Returns the value of `expression` if it is an integer that fits operand c, also when negated.
std::optional<int64_t> get_small_integer(const Expression& expression) {
  if (!expression.is_immediate() || !expression.datum->value.is_fixnum()) return std::nullopt;
  const int64_t integer = expression.datum->value.get_fixnum();
  return std::abs(integer) <= Instruction::kMaxC ? std::optional(integer) : std::nullopt;
}

bool is_constant_record_type(const Expression& expression) {
  return expression.kind == kLiteral && RecordType::matches(expression.datum->value);
}

template <typename T>
size_t find_or_append(std::vector<T>& elements, T element) {
  const size_t index = std::ranges::find(elements, element) - elements.begin();
  if (index == elements.size()) elements.push_back(element);
  return index;
}

/// Generates the code of one lambda. Registers are allocated as a stack.
class LambdaGenerator {
 public:
  /// `self` is the variable that the lambda is recursively bound to, or null.
  LambdaGenerator(CodeOrigin origin, const Variable* self, std::deque<Value>& reused_literals,
                  bool is_stamped)
      : origin_(origin), reused_literals_(reused_literals), is_stamped_(is_stamped) {
    registers_[self] = allocate_register();
  }

  CompiledLambda generate_lambda(const Expression& lambda) {
    for (const Variable* parameter : lambda.variables) registers_[parameter] = allocate_register();
    code_.required_count = lambda.variables.size() - lambda.has_rest;
    code_.has_rest = lambda.has_rest;
    code_.name = make_name(lambda.name);
    if (origin_ == CodeOrigin::kProgram && lambda.position.file) {
      code_.file = intern_symbol(*lambda.position.file);
    }
    generate_expression(lambda.get_body(), {Context::kTail});
    for (const GlobalVariable* global : result_.globals) {
      code_.global_names.push_back(intern_symbol(global->name));
    }
    for (const Variable* variable : result_.free_variables) {
      code_.free_names.push_back(intern_symbol(variable->name));
    }
    code_.free_count = result_.free_variables.size();
    if (origin_ == CodeOrigin::kProgram) assembler_.record_origins();
    assembler_.finish_code(reused_literals_);
    code_.is_stamped = is_stamped_;
    result_.code = &Code::create(std::move(code_));
    return std::move(result_);
  }

 private:
  struct JumpTarget {
    Label label;
    const Expression* lambda;
  };

  /// Returns the first unallocated register, which is free until the next allocation.
  Register get_scratch_register() {
    if (next_register_ == kMaxRegisterCount) {
      throw_compiler_limit_error({}, "the procedure has too many variables or arguments");
    }
    code_.register_count = std::max<size_t>(code_.register_count, next_register_ + 1);
    return next_register_;
  }

  Register allocate_register() { return std::exchange(next_register_, get_scratch_register() + 1); }

  /// Evaluates `expression` into a new register.
  Register push_value(const Expression& expression) {
    generate_expression(expression, Context::make_value(get_scratch_register()));
    return allocate_register();
  }

  /// Evaluates `expressions` into consecutive new registers, and returns the first.
  Register push_values(Arguments expressions) {
    const Register first = next_register_;
    for (const Expression* expression : expressions) push_value(*expression);
    return first;
  }

  /// Returns a register that holds the value of `expression`.
  Register generate_operand(const Expression& expression) {
    if (expression.kind == kLocalReference && !expression.variable->is_assigned) {
      const auto found = registers_.find(expression.variable);
      if (found != registers_.end()) return found->second;
    }
    return push_value(expression);
  }

  void deliver_register(Register source, Context context) {
    if (context.kind == Context::kValue) {
      assembler_.emit_instruction(Opcode::kMove, context.destination, source);
    } else if (context.kind == Context::kTail) {
      assembler_.emit_instruction(Opcode::kReturn, source);
    } else if (context.kind == Context::kTest) {
      assembler_.emit_jump(context.false_label, Opcode::kJumpIfFalse, source);
      assembler_.emit_jump(context.true_label);
    }
  }

  /// Emits an instruction whose operand a is its result.
  void deliver_result(Context context, Opcode opcode, size_t b, int64_t c) {
    const Register result =
        context.kind == Context::kValue ? context.destination : get_scratch_register();
    assembler_.emit_instruction(opcode, result, b, c);
    deliver_register(result, context);
  }

  void deliver_constant(Value value, Context context) {
    if (context.kind == Context::kTest) {
      assembler_.emit_jump(value.is_false() ? context.false_label : context.true_label);
    } else if (context.kind != Context::kEffect) {
      deliver_result(context, Opcode::kLoadConstant, 0, assembler_.add_constant(value));
    }
  }

  void deliver_variable(const Variable* variable, Context context) {
    const auto found = registers_.find(variable);
    if (found != registers_.end()) return deliver_register(found->second, context);
    deliver_result(context, Opcode::kLoadFree, 0, find_or_append(result_.free_variables, variable));
  }

  void generate_expression(const Expression& expression, Context context) {
    check_stack_depth(expression.position);
    const Register first_free_register = next_register_;
    const Assembler::Origin outer_origin = assembler_.get_origin();
    assembler_.set_origin({expression.position.line, get_library_procedure_name(expression)});
    dispatch_expression(expression, context);
    assembler_.set_origin(outer_origin);
    next_register_ = first_free_register;
  }

  void dispatch_expression(const Expression& expression, Context context) {
    switch (expression.kind) {
      // clang-format off
      case kLiteral: return generate_literal(expression, context);
      case kBuiltin: return deliver_constant(get_procedure_closure(*expression.builtin), context);
      case kLocalReference: return deliver_variable(expression.variable, context);
      case kLocalAssignment: return generate_assignment(expression, context);
      case kGlobalReference: return generate_global(Opcode::kLoadGlobal, expression, context);
      case kGlobalCell: return generate_global(Opcode::kLoadGlobalCell, expression, context);
      case kIf: return generate_if(expression, context);
      case kSequence: return generate_sequence(expression, context);
      case kCall: return generate_call(expression, context);
      case kLambda: return deliver_closure(add_lambda(expression, nullptr), context);
      case kCaseLambda: return generate_case_lambda(expression, context);
      case kLet: return generate_let(expression, context);
      case kFix: return generate_fix(expression, context);
      case kLabels: return generate_labels(expression, context);
      case kJump: return generate_jump(expression);
      // clang-format on
      case kLocalCell:
      case kGlobalAssignment:
      case kGlobalDefinition:
        fail_check("the expression is lowered", __FILE__, __LINE__);
    }
  }

  void generate_literal(const Expression& literal, Context context) {
    if (const auto integer = get_small_integer(literal)) {
      deliver_result(context, Opcode::kLoadInteger, 0, *integer);
    } else if (literal.is_immediate()) {
      deliver_constant(literal.datum->value, context);
    } else {
      deliver_result(context, Opcode::kLoadConstant, 0, assembler_.add_literal(*literal.datum));
    }
  }

  void generate_assignment(const Expression& assignment, Context context) {
    const Register target = registers_.at(assignment.variable);
    generate_expression(*assignment.operands[0], Context::make_value(target));
    deliver_constant(kUnspecified, context);
  }

  void generate_global(Opcode opcode, const Expression& reference, Context context) {
    GlobalVariable* global = reference.forwarder ? reference.forwarder : reference.global;
    deliver_result(context, opcode, 0, find_or_append(result_.globals, global));
  }

  void generate_if(const Expression& branch, Context context) {
    const Expression& test = *branch.operands[0];
    const Expression& consequent = *branch.operands[1];
    const Context test_context{Context::kTest, 0, assembler_.make_label(), assembler_.make_label()};
    const Label end = assembler_.make_label();
    generate_expression(test, test_context);
    assembler_.bind_label(test_context.true_label);
    if (context.kind == Context::kTest && test.kind == kLocalReference &&
        consequent.kind == kLocalReference && test.variable == consequent.variable) {
      deliver_constant(kTrue, context);  // The expansion of `or`.
    } else {
      generate_expression(consequent, context);
    }
    assembler_.emit_jump(end);
    assembler_.bind_label(test_context.false_label);
    generate_expression(*branch.operands[2], context);
    assembler_.bind_label(end);
  }

  void generate_sequence(const Expression& sequence, Context context) {
    for (size_t index = 0; index + 1 < sequence.operands.size(); ++index) {
      generate_expression(*sequence.operands[index], {Context::kEffect});
    }
    generate_expression(sequence.get_body(), context);
  }

  /// Moves the variables that `expression` uses from above `first_register` down to it. Returns
  /// their previous registers.
  std::unordered_map<const Variable*, Register> compact_registers(const Expression& expression,
                                                                  Register first_register) {
    std::unordered_map<const Variable*, Register> previous_registers;
    std::map<Register, std::vector<const Variable*>> live_variables;
    for (const Variable* variable : list_free_variables(const_cast<Expression&>(expression))) {
      const auto found = registers_.find(variable);
      if (found == registers_.end() || found->second < first_register) continue;
      previous_registers.insert(*found);
      live_variables[found->second].push_back(variable);
    }
    next_register_ = first_register;
    for (const auto& [source, variables] : live_variables) {
      const Register target = allocate_register();
      if (target != source) assembler_.emit_instruction(Opcode::kMove, target, source);
      for (const Variable* variable : variables) registers_[variable] = target;
    }
    return previous_registers;
  }

  void generate_let(const Expression& binding, Context context) {
    std::unordered_map<const Variable*, Register> previous_registers;
    if (context.first_dead_register == 0) {
      context.first_dead_register = next_register_;
      context.next_compaction_register = next_register_ + kCompactionInterval;
    } else if (next_register_ >= context.next_compaction_register) {
      previous_registers = compact_registers(binding, context.first_dead_register);
      context.next_compaction_register = next_register_ + kCompactionInterval;
    }
    for (size_t index = 0; index < binding.variables.size(); ++index) {
      const Variable* variable = binding.variables[index];
      const Expression& value = *binding.operands[index];
      // A jump overwrites the parameters of a label, so those cannot share their registers.
      const bool may_alias = !variable->is_assigned && !label_parameters_.contains(value.variable);
      registers_[variable] = may_alias ? generate_operand(value) : push_value(value);
    }
    generate_expression(binding.get_body(), context);
    for (const auto& [variable, source] : previous_registers) registers_[variable] = source;
  }

  size_t add_child(CompiledLambda child) {
    code_.children.push_back(child.code);
    result_.children.push_back(std::move(child));
    return code_.children.size() - 1;
  }

  size_t add_lambda(const Expression& lambda, const Variable* self) {
    return add_child(
        LambdaGenerator(origin_, self, reused_literals_, is_stamped_).generate_lambda(lambda));
  }

  /// The slots for `uninitialized` variables get #f.
  void deliver_closure(size_t child_index, Context context,
                       std::span<Variable* const> uninitialized = {}) {
    const Register first = next_register_;
    for (const Variable* variable : result_.children[child_index].free_variables) {
      const Context slot = Context::make_value(allocate_register());
      if (std::ranges::count(uninitialized, variable) > 0) {
        deliver_constant(kFalse, slot);
      } else {
        deliver_variable(variable, slot);
      }
    }
    next_register_ = first;
    deliver_result(context, Opcode::kMakeClosure, first, child_index);
  }

  void generate_case_lambda(const Expression& procedure, Context context) {
    const Register first = push_values(procedure.operands);
    const Code& code = make_dispatcher_code(procedure.name, procedure.operands.size());
    deliver_result(context, Opcode::kMakeClosure, first, add_child({&code}));
  }

  void generate_fix(const Expression& binding, Context context) {
    const std::span<Variable* const> variables = binding.variables;
    const size_t first_child = code_.children.size();
    for (size_t index = 0; index < variables.size(); ++index) {
      const Register closure = registers_[variables[index]] = allocate_register();
      deliver_closure(add_lambda(*binding.operands[index], variables[index]),
                      Context::make_value(closure), variables.subspan(index));
    }
    for (size_t index = 0; index < variables.size(); ++index) {
      const auto& captured = result_.children[first_child + index].free_variables;
      for (size_t slot = 0; slot < captured.size(); ++slot) {
        if (std::ranges::count(variables.subspan(index), captured[slot]) == 0) continue;
        assembler_.emit_instruction(Opcode::kSetFree, registers_.at(variables[index]),
                                    registers_.at(captured[slot]), slot);
      }
    }
    generate_expression(binding.get_body(), context);
  }

  void generate_labels(const Expression& binding, Context context) {
    for (size_t index = 0; index < binding.variables.size(); ++index) {
      const Expression* lambda = binding.operands[index];
      jump_targets_[binding.variables[index]] = {assembler_.make_label(), lambda};
      for (const Variable* parameter : lambda->variables)
        registers_[parameter] = allocate_register();
      label_parameters_.insert(lambda->variables.begin(), lambda->variables.end());
    }
    const Label end = assembler_.make_label();
    // Code that may jump to one of the labels must keep the variables that those use.
    Context jumping_context = context;
    jumping_context.first_dead_register = 0;
    generate_expression(binding.get_body(), jumping_context);
    for (const Variable* variable : binding.variables) {
      const auto [label, lambda] = jump_targets_.at(variable);
      assembler_.emit_jump(end);
      binding.is_loop ? assembler_.bind_loop_label(label) : assembler_.bind_label(label);
      const bool may_jump = binding.is_loop || binding.variables.size() > 1;
      generate_expression(lambda->get_body(), may_jump ? jumping_context : context);
    }
    assembler_.bind_label(end);
  }

  /// An argument goes directly to its parameter unless a later argument reads the parameter.
  void generate_jump(const Expression& jump) {
    const auto [label, lambda] = jump_targets_.at(jump.variable);
    const Arguments arguments = jump.operands;
    std::vector<std::pair<Register, Register>> moves;
    for (size_t index = 0; index < arguments.size(); ++index) {
      const Variable* parameter = lambda->variables[index];
      auto is_use = [&](const Expression& part) { return part.variable == parameter; };
      auto has_use = [&](const Expression* later) { return contains_expression(*later, is_use); };
      const Expression& argument = *arguments[index];
      if (argument.kind == kLocalReference && is_use(argument) && !parameter->is_assigned) continue;
      const Register target = registers_.at(parameter);
      if (std::ranges::any_of(arguments.subspan(index + 1), has_use)) {
        moves.emplace_back(target, push_value(argument));
      } else {
        generate_expression(argument, Context::make_value(target));
      }
    }
    for (auto [target, source] : moves) assembler_.emit_instruction(Opcode::kMove, target, source);
    assembler_.emit_jump(label);
  }

  void generate_call(const Expression& call, Context context) {
    const Expression& procedure = *call.operands[0];
    const Arguments arguments = call.get_arguments();
    BuiltinDefinition* builtin = procedure.kind == kBuiltin ? procedure.builtin : nullptr;
    if (builtin && builtin->instruction) {
      return generate_primitive(*builtin->instruction, arguments, context);
    }
    if (builtin && builtin->native && builtin->native->accepts(arguments.size()) &&
        arguments.size() <= BuiltinOperand::kMaxArgumentCount) {
      return generate_native_call(*builtin, arguments, context);
    }
    if (context.kind == Context::kTail && !(builtin && should_keep_frame(*builtin))) {
      const Register first = push_values(call.operands);
      return assembler_.emit_instruction(Opcode::kTailCall, 0, first, arguments.size());
    }
    const Register return_link = allocate_register();
    allocate_register();
    const Register first = push_values(call.operands);
    next_register_ = return_link;
    deliver_result(context, Opcode::kCall, first, arguments.size());
  }

  /// Returns the procedure of lib/ that an error in `expression` should name, or an empty string.
  std::string_view get_library_procedure_name(const Expression& expression) const {
    if (expression.kind != kCall || expression.operands[0]->kind != kBuiltin) return {};
    const Expression& callee = *expression.operands[0];
    if (is_private_name(callee.inlined_procedure_name)) return {};
    if (!callee.inlined_procedure_name.empty()) return callee.inlined_procedure_name;
    if (!callee.builtin->form || !should_keep_frame(*callee.builtin)) return {};
    return remove_clause_index(callee.builtin->name);
  }

  bool should_keep_frame(const BuiltinDefinition& callee) const {
    const std::string_view name = remove_clause_index(callee.name);
    return origin_ == CodeOrigin::kProgram && !is_private_name(name) &&
           std::ranges::count(kTailCallingProcedures, name) == 0;
  }

  void generate_native_call(BuiltinDefinition& builtin, Arguments arguments, Context context) {
    if (const auto opcode = find_primitive(builtin.name, arguments.size())) {
      const bool is_additive = opcode == Opcode::kAdd || opcode == Opcode::kSubtract;
      const int64_t addend = is_additive ? get_small_integer(*arguments[1]).value_or(0) : 0;
      if (addend <= 0) return generate_primitive(*opcode, arguments, context);
      return deliver_result(context, Opcode::kAddInteger, generate_operand(*arguments[0]),
                            opcode == Opcode::kAdd ? addend : -addend);
    }
    if (builtin.name == "%record?" && is_constant_record_type(*arguments[1])) {
      return generate_primitive(Opcode::kIsRecord, arguments, context);
    }
    if (builtin.name == "%make-record" && is_constant_record_type(*arguments[0])) {
      const size_t type_index = assembler_.add_literal(*arguments[0]->datum);
      return deliver_result(context, Opcode::kMakeRecord, push_values(arguments.subspan(1)),
                            type_index);
    }
    const size_t procedure_index = assembler_.add_constant(get_procedure_closure(builtin));
    const Register first =
        arguments.size() == 1 ? generate_operand(*arguments[0]) : push_values(arguments);
    deliver_result(context, Opcode::kCallBuiltin, first,
                   BuiltinOperand{procedure_index, arguments.size()}.encode());
  }

  /// `arguments` supply the operands of `opcode` in order. One that is not a register is a literal.
  void generate_primitive(Opcode opcode, Arguments arguments, Context context) {
    const auto& kinds = get_opcode_info(opcode).operands;
    int64_t operands[3] = {};
    for (size_t position = 0; position < 3; ++position) {
      if (kinds[position] == Operand::kNone || kinds[position] == Operand::kWrite) continue;
      ALATE_CHECK(!arguments.empty());
      const Expression& argument = *arguments[0];
      arguments = arguments.subspan(1);
      if (kinds[position] == Operand::kRead) {
        operands[position] = generate_operand(argument);
      } else if (kinds[position] == Operand::kConstant) {
        operands[position] = assembler_.add_literal(*argument.datum);
      } else {
        operands[position] = argument.datum->value.get_fixnum();
      }
    }
    if (kinds[0] == Operand::kWrite)
      return deliver_result(context, opcode, operands[1], operands[2]);
    assembler_.emit_instruction(opcode, operands[0], operands[1], operands[2]);
    deliver_constant(kUnspecified, context);
  }

  CodeOrigin origin_;
  std::deque<Value>& reused_literals_;
  bool is_stamped_;
  CompiledLambda result_;
  CodeDefinition code_;
  Assembler assembler_{code_};
  Register next_register_ = 0;
  std::unordered_map<const Variable*, Register> registers_;
  std::unordered_map<const Variable*, JumpTarget> jump_targets_;
  std::unordered_set<const Variable*> label_parameters_;
};

/// In the order in which they were frozen.
void append_literals(const Code& code, std::deque<Value>& literals) {
  for (const Code* child : code.get_definition().children) append_literals(*child, literals);
  std::ranges::copy_if(
      code.get_definition().constants, std::back_inserter(literals), [](Value constant) {
        return constant.is_pointer() && !constant.is_closure() && !is_node_object(constant);
      });
}

}  // namespace

CompiledLambda generate_code(const Expression& lambda, CodeOrigin origin, const Code* previous_code,
                             bool is_stamped) {
  std::deque<Value> reused_literals;
  if (previous_code != nullptr) append_literals(*previous_code, reused_literals);
  return LambdaGenerator(origin, nullptr, reused_literals, is_stamped).generate_lambda(lambda);
}

const Code& make_dispatcher_code(std::string_view name, size_t clause_count) {
  return Code::create({.is_dispatcher = true,
                       .free_count = static_cast<uint16_t>(clause_count),
                       .name = make_name(name)});
}

}  // namespace alate
