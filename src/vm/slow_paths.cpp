// The general definitions of the instructions whose common cases the interpreter handles inline.

#include <fmt/format.h>

#include <array>
#include <set>

#include "base/check.h"
#include "base/format_count.h"
#include "value/symbol.h"
#include "vm/instruction_semantics.h"
#include "vm/machine.h"
#include "vm/procedure_call.h"

namespace alate {
namespace {

/// Also ends the traversal of a circular argument list.
constexpr size_t kMaxSpreadCount = size_t{1} << 25;

/// The minimum and maximum.
using ArgumentCounts = std::pair<uint32_t, uint32_t>;

ArgumentCounts get_argument_counts(const Code& code) {
  if (code.builtin != nullptr) {
    return {code.builtin->entry.min_argument_count, code.builtin->entry.max_argument_count};
  }
  const uint32_t required_count = code.get_definition().required_count;
  return {required_count,
          code.get_definition().has_rest ? BuiltinEntry::kUnlimited : required_count};
}

std::string describe_argument_counts(ArgumentCounts counts) {
  const auto [min_count, max_count] = counts;
  if (min_count != max_count && max_count != BuiltinEntry::kUnlimited) {
    return fmt::format("{} to {} arguments", min_count, max_count);
  }
  return (min_count == max_count ? "" : "at least ") + format_count(min_count, "argument");
}

std::string describe_arity(ClosureRef closure) {
  const Code& code = closure.get_code();
  if (!code.get_definition().is_dispatcher)
    return describe_argument_counts(get_argument_counts(code));
  std::set<ArgumentCounts> clauses;
  for (size_t index = 0; index < closure.get_free_count(); ++index) {
    const Value clause = closure.get_free_variable(index);
    if (clause.is_closure()) clauses.insert(get_argument_counts(ClosureRef(clause).get_code()));
  }
  if (clauses.empty()) return "a different number of arguments";
  std::string text;
  ArgumentCounts merged = *clauses.begin();
  for (const ArgumentCounts& counts : clauses) {
    if (counts.first > uint64_t{merged.second} + 1) {
      text += describe_argument_counts(std::exchange(merged, counts)) + " or ";
    }
    merged.second = std::max(merged.second, counts.second);
  }
  return text + describe_argument_counts(merged);
}

[[noreturn]] void throw_arity_error(ClosureRef closure, size_t argument_count) {
  const Value name = closure.get_code().get_definition().name;
  throw SchemeError(fmt::format("{} expects {}, but got {}",
                                name.is_false() ? "the procedure" : get_symbol_name(name),
                                describe_arity(closure), argument_count));
}

/// The slot of field `index` of `record`.
size_t get_field_slot(Value record, size_t index) {
  if (!RecordRef::matches(record) || 1 + index >= RecordRef(record).get_length()) {
    throw_type_error(fmt::format("a record with more than {} fields", index), record);
  }
  return 1 + index;
}

void set_free_variable(Heap& heap, Value closure, size_t index, Value content) {
  if (!closure.is_closure() || index >= ClosureRef(closure).get_free_count()) {
    throw_type_error(fmt::format("a closure with more than {} free variables", index), closure);
  }
  heap.store_slot(closure, ClosureRef::kFirstFreeSlot + index, content);
}

}  // namespace

const Builtin& get_primitive_builtin(Opcode opcode) {
  static const auto builtins = [] {
    std::array<const Builtin*, kOpcodeCount> table{};
    for (size_t index = 0; index < kOpcodeCount; ++index) {
      table[index] = find_builtin(kOpcodeInfos[index].procedure);
    }
    table[static_cast<size_t>(Opcode::kAddInteger)] = find_builtin("+");
    return table;
  }();
  const Builtin* builtin = builtins[static_cast<size_t>(opcode)];
  ALATE_CHECK(builtin != nullptr);
  return *builtin;
}

Machine::Step Machine::execute_slow_path() {
  const Instruction instruction = *stack_.pc;
  const Value* frame = stack_.frame;
  const size_t a = instruction.get_a();
  const size_t b = instruction.get_b();
  const size_t c = instruction.get_c();
  try {
    switch (instruction.get_opcode()) {
      case Opcode::kCall:
      case Opcode::kTailCall:
        return call_procedure(frame[b], {frame + b + 1, c});
      case Opcode::kTailApply:
        return apply_procedure(frame[a], frame[b]);
      case Opcode::kLoadGlobal:
      case Opcode::kLoadGlobalCell:
        return complete_instruction(load_global(instruction));
      case Opcode::kCaptureFrames:
        return complete_instruction(stack_.capture_callers(heap_));
      case Opcode::kReturnToFrames:
        if (!FramesRef::matches(frame[a])) throw_type_error("captured frames", frame[a]);
        operand_ = frame[b];
        stack_.replace_callers(FramesRef(frame[a]));
        return Step::kReturn;
      case Opcode::kRecordRef:
        return complete_instruction(load_slot(frame[b], get_field_slot(frame[b], c)));
      case Opcode::kRecordSet:
        heap_.store_slot(frame[a], get_field_slot(frame[a], c), frame[b]);
        return complete_instruction(kUnspecified);
      case Opcode::kSetFree:
        set_free_variable(heap_, frame[a], c, frame[b]);
        return complete_instruction(kUnspecified);
      default:
        return complete_instruction(execute_primitive(instruction));
    }
  } catch (...) {
    return complete_instruction(handle_current_exception());
  }
}

Value Machine::execute_primitive(Instruction instruction) {
  const Opcode opcode = instruction.get_opcode();
  Value arguments[3];
  const size_t count = read_primitive_arguments(instruction, stack_.frame, arguments);
  return get_primitive_builtin(opcode).entry.function(*this, arguments, count);
}

Value Machine::load_global(Instruction instruction) {
  const ClosureRef closure(stack_.frame[0]);
  const size_t index = instruction.get_c();
  const Value content =
      load_slot(closure.get_environment(), EnvironmentRef::kFirstGlobalSlot + index);
  const bool is_read = instruction.get_opcode() == Opcode::kLoadGlobal;
  if (is_read && has_type(content, ObjectType::kSharedVariable)) {
    return get_primitive_builtin(Opcode::kVariableRef).entry.function(*this, &content, 1);
  }
  const Value result =
      is_read && has_type(content, ObjectType::kVariable) ? read_private_cell(content) : content;
  if (result != kUnbound) return result;
  throw SchemeError("unbound variable", {closure.get_code().get_definition().global_names[index]});
}

Machine::Step Machine::call_procedure(Value callee, std::span<const Value> arguments) {
  if (ParameterRef::matches(callee)) {
    if (!arguments.empty()) throw SchemeError("a parameter takes no arguments; use parameterize");
    return complete_instruction(get_parameter_value(*this, ParameterRef(callee)));
  }
  if (!callee.is_closure())
    throw SchemeError("attempt to call a value that is not a procedure", {callee});
  const ClosureRef closure = select_clause(ClosureRef(callee), arguments.size());
  const Code& code = closure.get_code();
  if (!code.accepts(arguments.size())) throw_arity_error(closure, arguments.size());
  if (code.builtin != nullptr) {
    return complete_instruction(
        code.builtin->entry.function(*this, arguments.data(), arguments.size()));
  }

  const CodeDefinition& definition = code.get_definition();
  const Value rest = heap_.make_list(arguments.subspan(definition.required_count));
  if (stack_.pc->get_opcode() == Opcode::kCall) {
    stack_.frame += stack_.pc->get_b();
    Stack::get_link(stack_.frame) = {stack_.pc, stack_.interpreter_return_address};
  }
  Value* frame = stack_.frame;
  frame[0] = closure;
  for (size_t index = 0; index < definition.required_count; ++index)
    frame[1 + index] = arguments[index];
  if (definition.has_rest) frame[1 + definition.required_count] = rest;
  stack_.pc = code.instructions;
  count_entry(code);
  return --heap_.registers.fuel < 0 || frame > stack_.limit ? Step::kPoll : Step::kResume;
}

Machine::Step Machine::apply_procedure(Value callee, Value argument_list) {
  constexpr size_t kRetainedCapacity = 4096;
  if (spread_arguments_.capacity() > kRetainedCapacity) spread_arguments_ = std::vector<Value>();
  spread_arguments_.clear();
  Value rest = argument_list;
  for (; rest.is_pair(); rest = get_cdr(rest)) {
    if (spread_arguments_.size() == kMaxSpreadCount) {
      throw SchemeError(ErrorKind::kLimit,
                        fmt::format("apply: more than {} arguments", kMaxSpreadCount));
    }
    spread_arguments_.push_back(get_car(rest));
  }
  if (!rest.is_null()) throw SchemeError("apply: expected a list, but got", {argument_list});
  heap_.charge_fuel(spread_arguments_.size());
  return call_procedure(callee, spread_arguments_);
}

std::string_view Machine::get_current_builtin_name() const {
  const Instruction instruction = *stack_.pc;
  Value callee = kFalse;
  size_t argument_count = instruction.get_c();
  switch (instruction.get_opcode()) {
    case Opcode::kAddInteger:
      return instruction.get_c() < 0 ? "-" : "+";
    case Opcode::kCallBuiltin:
      return get_called_builtin(Stack::get_code(stack_.frame),
                                BuiltinOperand::decode(instruction.get_c()))
          .get_name();
    case Opcode::kCall:
    case Opcode::kTailCall:
      callee = stack_.frame[instruction.get_b()];
      break;
    case Opcode::kTailApply:
      callee = stack_.frame[instruction.get_a()];
      argument_count = 0;
      for (Value rest = stack_.frame[instruction.get_b()];
           rest.is_pair() && argument_count < kMaxSpreadCount; rest = get_cdr(rest)) {
        ++argument_count;
      }
      break;
    default:
      return get_opcode_info(instruction.get_opcode()).procedure;
  }
  const Builtin* builtin = callee.is_closure() ? ClosureRef(callee).get_code().builtin : nullptr;
  return builtin != nullptr && builtin->accepts(argument_count) ? builtin->get_name() : "";
}

}  // namespace alate
