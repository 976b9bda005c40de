#include "loops/fallback/evaluator.h"

#include <memory>

#include "data/arithmetic.h"
#include "loops/fallback/object_search.h"
#include "loops/fallback/pure_instructions.h"
#include "objects/shared_cell.h"

namespace alate::loops {
namespace {

using enum BuiltinAccess;

constexpr size_t kStackWordCount = 1 << 16;
constexpr size_t kMaxSpreadCount = 1024;
constexpr size_t kMaxSearchCount = 4096;
/// A result of enter_procedure: the frame is ready to run.
constexpr Value kEntered = kForwarded;

/// Beyond its end there is room for one frame and its spread arguments.
std::span<Value> get_thread_stack() {
  thread_local const auto words = std::make_unique_for_overwrite<Value[]>(
      kStackWordCount + 2 * kMaxRegisterCount + kMaxSpreadCount);
  return {words.get(), kStackWordCount};
}

/// As in the VM's stack, the word below a frame has the caller's kCall.
const Instruction*& get_caller(Value* frame) {
  return reinterpret_cast<const Instruction**>(frame)[-1];
}

/// The bytes outside the nursery, which grow with each large object.
size_t get_old_size(const Heap& heap) {
  return heap.get_size() - (heap.registers.top - heap.registers.nursery_begin) * sizeof(Value);
}

template <typename ArrayRef>
bool has_element(Value array, Value index) {
  return ArrayRef::matches(array) && index.is_fixnum() &&
         static_cast<size_t>(index.get_fixnum()) < ArrayRef(array).get_length();
}

}  // namespace

bool Evaluator::is_new_object(Value value) const {
  return is_in_nursery_from(value, first_new_word_) && !is_number(value);
}

bool Evaluator::try_record_write(Value object) {
  if (!is_in_nursery_from(object, owned_begin_)) return false;
  has_changed_older_object_ |= object.get_address() < first_new_word_;
  return true;
}

bool Evaluator::has_resources() const {
  const Heap::Registers& registers = heap_.registers;
  return registers.fuel >= min_fuel_ && registers.top - registers.soft_limit < kMaxExcessWordCount;
}

bool Evaluator::are_readable(BuiltinAccess access, std::span<const Value> arguments) const {
  if (writes_.types == 0) return true;
  for (const Value argument : arguments) {
    if (!argument.is_pointer()) continue;
    // Any pair may lie in the middle of a list.
    if ((writes_.types & make_type_set(kPairType)) != 0 ||
        !is_readable(argument, get_object_type(argument)))
      return false;
  }
  if (access == kReadsGraph || access == kWritesGraph) {
    return std::ranges::none_of(arguments, [&](Value argument) {
      return search_objects(argument, kMaxSearchCount, [&](Value object) {
        return is_readable(object, get_object_type(object)) ? SearchStep::kDescend
                                                            : SearchStep::kFound;
      });
    });
  }
  if (access != kComparesKey && access != kWritesTable) return true;
  // A comparison reads an object only if the key has one of the same type.
  const bool has_table = arguments.size() > 1 && has_type(arguments[0], ObjectType::kHashTable);
  return !search_objects(arguments[has_table], kMaxSearchCount, [&](Value object) {
    const ObjectType type = get_object_type(object);
    return type == ObjectType::kClosure || type == ObjectType::kHashTable ||
                   (writes_.types & make_type_set(type)) != 0
               ? SearchStep::kFound
               : SearchStep::kDescend;
  });
}

/// Like a compiled loop, this does not maintain Header::kReadFlag.
Value Evaluator::read_cell(Value cell) const {
  if (!is_private_cell(cell) || !is_readable(cell, get_header(cell).get_type())) return kSignal;
  const Value content = load_slot(cell, 0);
  return content == kUnbound ? kSignal : content;
}

Value Evaluator::call_builtin(const Builtin& builtin, BuiltinAccess access,
                              std::span<const Value> arguments) {
  if (access == kUnknown || !builtin.accepts(arguments.size()) || !has_resources()) return kSignal;
  if (access == kReadsCell) return read_cell(arguments[0]);
  if ((is_mutator(access) && !try_record_write(arguments[0])) || !are_readable(access, arguments))
    return kSignal;
  if (access == kWritesGraph && search_objects(arguments[0], kMaxSearchCount, [&](Value object) {
        return is_number(object) || try_record_write(object) ? SearchStep::kDescend
                                                             : SearchStep::kFound;
      }))
    return kSignal;
  // The iteration may never happen, so it must not fill the memory.
  const size_t limit = heap_.get_allocation_limit();
  const Heap::Registers& registers = heap_.registers;
  heap_.set_allocation_limit(std::min<size_t>(
      limit,
      (registers.soft_limit - registers.nursery_begin + kMaxExcessWordCount) * sizeof(Value)));
  const size_t old_size = get_old_size(heap_);
  const Value result = builtin.entry.function(call_, arguments.data(), arguments.size());
  heap_.set_allocation_limit(limit);
  // A large object is outside the nursery, and would be taken for an existing one.
  return get_old_size(heap_) == old_size ? result : kSignal;
}

/// Executes an instruction that continues with the next one, and returns its result, if any.
[[gnu::always_inline]] inline Value Evaluator::run_instruction(const Code& code,
                                                               Instruction instruction,
                                                               Value* frame) {
  const Value* const a = frame + instruction.get_a();
  const Value* const b = frame + instruction.get_b();
  const int64_t c = instruction.get_c();
  const auto has_field = [c](Value record) {
    return has_element<RecordRef>(record, Value::from_fixnum(1 + c));
  };
  switch (instruction.get_opcode()) {
    case Opcode::kLoadGlobal:
    case Opcode::kLoadGlobalCell: {
      const Value content = load_global_slot(frame, c);
      if (instruction.get_opcode() == Opcode::kLoadGlobal && is_variable_cell(content))
        return read_cell(content);
      return content == kUnbound ? kSignal : content;
    }
    case Opcode::kLoadDynamic:
      return dynamic_[c];
    case Opcode::kStoreDynamic:
      return dynamic_[c] = *a;
    case Opcode::kCar:
    case Opcode::kCdr:
      if (!b->is_pair() || !is_readable(*b, kPairType)) return kSignal;
      return instruction.get_opcode() == Opcode::kCar ? get_car(*b) : get_cdr(*b);
    case Opcode::kVectorRef:
      if (!has_element<VectorRef>(*b, frame[c]) || !is_readable(*b, ObjectType::kVector))
        return kSignal;
      return load_slot(*b, frame[c].get_fixnum());
    case Opcode::kF64VectorRef:
      if (!has_element<F64VectorRef>(*b, frame[c]) || !is_readable(*b, ObjectType::kF64Vector))
        return kSignal;
      return heap_.make_float(F64VectorRef(*b).get_elements()[frame[c].get_fixnum()]);
    case Opcode::kRecordRef:
      return has_field(*b) && is_readable(*b, ObjectType::kRecord) ? load_slot(*b, 1 + c) : kSignal;
    case Opcode::kRecordSet:
      if (!has_field(*a) || !try_record_write(*a)) return kSignal;
      initialize_slot(*a, 1 + c, *b);
      return kUnspecified;
    case Opcode::kSetFree:
      if (!a->is_closure() || !is_in_nursery_from(*a, first_new_word_) ||
          static_cast<size_t>(c) >= ClosureRef(*a).get_free_count())
        return kSignal;
      initialize_slot(*a, ClosureRef::kFirstFreeSlot + c, *b);
      return kUnspecified;
    case Opcode::kCaptureFrames:
      has_captured_frames_ = true;
      captures_.push_back({allocate_object_unchecked(heap_, ObjectType::kFrames, 0), frame});
      return captures_.back().frames;
    case Opcode::kCallBuiltin: {
      const auto operand = BuiltinOperand::decode(c);
      const Builtin& builtin = get_called_builtin(code, operand);
      return call_builtin(builtin, get_builtin_access(builtin), {b, operand.argument_count});
    }
    default: {
      const Value result = evaluate_pure_instruction(heap_, code, instruction, frame);
      if (result != kSignal) [[likely]]
        return result;
      Value arguments[3];
      const Builtin& builtin = get_primitive_builtin(instruction.get_opcode());
      return call_builtin(builtin, get_builtin_access(builtin),
                          {arguments, read_primitive_arguments(instruction, frame, arguments)});
    }
  }
}

/// `frame` starts with a procedure and its arguments. Returns kEntered, or else the call's result.
Value Evaluator::enter_procedure(Value* frame, size_t argument_count) {
  if (frame > stack_limit_ || !has_resources()) return kSignal;
  if (frame[0].is_closure() && ClosureRef(frame[0]).get_code().fixed_arity == argument_count)
    return kEntered;
  if (ParameterRef::matches(frame[0]) && argument_count == 0) {
    const Value binding = find_association(
        dynamic_[static_cast<size_t>(DynamicRegister::kParameters)], load_slot(frame[0], 0));
    return binding.is_pair() ? get_cdr(binding) : load_slot(frame[0], 1);
  }
  if (!frame[0].is_closure()) return kSignal;
  frame[0] = select_clause(ClosureRef(frame[0]), argument_count);
  const Code& code = ClosureRef(frame[0]).get_code();
  if (!code.accepts(argument_count)) return kSignal;
  if (code.builtin != nullptr) {
    return call_builtin(*code.builtin, get_builtin_access(*code.builtin),
                        {frame + 1, argument_count});
  }
  if (const CodeDefinition& definition = code.get_definition(); definition.has_rest) {
    Value rest = kNull;
    for (; argument_count > definition.required_count; --argument_count)
      rest = make_pair_unchecked(heap_, frame[argument_count], rest);
    frame[1 + argument_count] = rest;
  }
  return kEntered;
}

Value Evaluator::run_frames(Value* const bottom) {
  Value* frame = bottom;
  const Code* code = &ClosureRef(frame[0]).get_code();
  for (const Instruction* pc = code->instructions;;) {
    const Instruction instruction = *pc++;
    const Opcode opcode = instruction.get_opcode();
    Value& a = frame[instruction.get_a()];
    Value* const b = frame + instruction.get_b();
    const int64_t c = instruction.get_c();
    --heap_.registers.fuel;
    Value result;
    switch (opcode) {
      case Opcode::kJump:
        pc += c;
        continue;
      case Opcode::kJumpIfFalse:
      case Opcode::kJumpIfTrue:
        if (a.is_false() == (opcode == Opcode::kJumpIfFalse)) pc += c;
        continue;
      case Opcode::kLoop:
        if (!has_resources()) return kSignal;
        continue;
      case Opcode::kCall:
        get_caller(b) = pc - 1;
        result = enter_procedure(frame = b, c);
        break;
      case Opcode::kTailCall:
        copy_registers(b, c + 1, frame);
        result = enter_procedure(frame, c);
        break;
      case Opcode::kTailApply: {
        Value rest = *b;
        size_t count = 0;
        frame[0] = a;
        for (; rest.is_pair() && count < kMaxSpreadCount && is_readable(rest, kPairType);
             rest = get_cdr(rest))
          frame[++count] = get_car(rest);
        result = rest.is_null() ? enter_procedure(frame, count) : kSignal;
        break;
      }
      case Opcode::kReturn:
        result = a;
        break;
      case Opcode::kReturnToFrames: {
        const auto capture = std::ranges::find(captures_, a, &Capture::frames);
        if (capture == captures_.end()) return kSignal;
        result = *b;
        frame = capture->frame;
        break;
      }
      default:
        result = run_instruction(*code, instruction, frame);
        if (result == kSignal) return result;
        if (get_opcode_info(opcode).operands[0] == Operand::kWrite) a = result;
        continue;
    }
    if (result == kEntered) {
      code = &ClosureRef(frame[0]).get_code();
      pc = code->instructions;
      continue;
    }
    if (result == kSignal || frame == bottom) return result;
    while (!captures_.empty() && captures_.back().frame >= frame) captures_.pop_back();
    pc = get_caller(frame);
    frame -= pc->get_b();
    frame[pc++->get_a()] = result;
    code = &ClosureRef(frame[0]).get_code();
  }
}

Value Evaluator::call_procedure(std::span<const Value> operands, Value parameters) {
  const auto get_initial_dynamic = [&](int index) {
    const auto name = static_cast<DynamicRegister>(index);
    return name == DynamicRegister::kParameters ? parameters : call_.get_dynamic(name);
  };
  for (int index = 0; index < kDynamicRegisterCount; ++index)
    dynamic_[index] = get_initial_dynamic(index);
  const std::span<Value> stack = get_thread_stack();
  stack_limit_ = stack.data() + stack.size();
  copy_registers(operands.data(), operands.size(), stack.data());
  Value result = enter_procedure(stack.data(), operands.size() - 1);
  if (result == kEntered) result = run_frames(stack.data());
  for (int index = 0; index < kDynamicRegisterCount; ++index) {
    if (dynamic_[index] != get_initial_dynamic(index)) return kSignal;
  }
  if (!has_captured_frames_) return result;
  // Only this evaluator understands its continuations, so none may outlive the call.
  const bool keeps_continuation =
      has_changed_older_object_ || search_objects(result, kMaxSearchCount, [&](Value object) {
        if (!is_in_nursery_from(object, first_new_word_)) return SearchStep::kSkip;
        return has_type(object, ObjectType::kFrames) ? SearchStep::kFound : SearchStep::kDescend;
      });
  return keeps_continuation ? kSignal : result;
}

}  // namespace alate::loops
