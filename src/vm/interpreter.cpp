// The interpreter executes the common case of each instruction and never throws. For anything else
// it returns the Step that Machine::run takes next.

#include <functional>

#include "vm/fast_arithmetic.h"
#include "vm/instruction_semantics.h"
#include "vm/machine.h"
#include "vm/procedure_call.h"

namespace alate {
namespace {

[[gnu::always_inline]] inline Value call_builtin(CallContext& call, const Code& code,
                                                 BuiltinOperand operand, const Value* arguments) {
  return get_called_builtin(code, operand).entry.function(call, arguments, operand.argument_count);
}

template <typename View>
bool has_element(Value object, Value index) {
  return View::matches(object) && index.is_fixnum() &&
         static_cast<size_t>(index.get_fixnum()) < View(object).get_length();
}

bool has_field(Value record, int64_t index) {
  return has_element<RecordRef>(record, Value::from_fixnum(1 + index));
}

}  // namespace

// The operands of the current instruction.
#define R_A frame[instruction.get_a()]
#define R_B frame[instruction.get_b()]
#define R_C frame[instruction.get_c()]
#define K_C code->constants[instruction.get_c()]

// Each handler has its own indirect jump, which the CPU predicts separately.
#define JUMP_TO_HANDLER() goto* kHandlers[static_cast<size_t>(instruction.get_opcode())]
#define DISPATCH()   \
  instruction = *pc; \
  JUMP_TO_HANDLER()
#define NEXT() \
  ++pc;        \
  DISPATCH()
// The next instruction is fetched before the store. With speculative store bypass disabled, as in
// many virtual machines, a load waits until the addresses of all earlier stores are known.
#define COMPLETE(expression)                                 \
  result = (expression);                                     \
  frame[std::exchange(instruction, *++pc).get_a()] = result; \
  JUMP_TO_HANDLER()
#define REQUIRE(condition)       \
  if (!(condition)) [[unlikely]] \
  goto slow_path
#define COMPLETE_IF_HANDLED(expression) \
  result = (expression);                \
  REQUIRE(result != kSignal);           \
  COMPLETE(result)
// In a recursive call, fetching the next instruction then does not wait for the callee's code.
#define SELECT_CALLEE_CODE()            \
  if (R_B != frame[0]) {                \
    REQUIRE(R_B.is_closure());          \
    code = &ClosureRef(R_B).get_code(); \
  }                                     \
  REQUIRE(code->fixed_arity == instruction.get_c())

// Also executes a following kJumpIfFalse on the result.
#define COMPLETE_TEST(expression)                                                           \
  result = (expression);                                                                    \
  REQUIRE(result != kSignal);                                                               \
  if (pc[1].get_opcode() == Opcode::kJumpIfFalse && pc[1].get_a() == instruction.get_a()) { \
    ++pc;                                                                                   \
    if (result.is_false()) {                                                                \
      pc += pc->get_c();                                                                    \
      COMPLETE(kFalse);                                                                     \
    }                                                                                       \
  }                                                                                         \
  COMPLETE(result)

Machine::Step Machine::interpret() {
#define HANDLER_ADDRESS(name, a, b, c, procedure) &&Handle##name,
  static const void* const kHandlers[] = {ALATE_OPCODES(HANDLER_ADDRESS)};

  Value* frame = stack_.frame;
  const Instruction* pc = stack_.pc;
  const Code* code = &Stack::get_code(frame);
  Instruction instruction;
  Value result;
  const auto exit_with = [&](Step step) __attribute__((always_inline)) {
    stack_.frame = frame;
    stack_.pc = pc;
    return step;
  };

  // A resumed loop has already polled and looked for native code.
  if (pc->get_opcode() == Opcode::kLoop) ++pc;
  DISPATCH();

HandleMove:
  COMPLETE(R_B);
HandleLoadConstant:
  COMPLETE(K_C);
HandleLoadInteger:
  COMPLETE(Value::from_fixnum(instruction.get_c()));
HandleLoadFree:
  COMPLETE(ClosureRef(frame[0]).get_free_variable(instruction.get_c()));
HandleLoadGlobal:
  result = load_global_slot(frame, instruction.get_c());
  if (result.is_object()) {
    REQUIRE(get_header(result).get_type() != ObjectType::kSharedVariable);
    if (get_header(result).get_type() == ObjectType::kVariable) result = read_private_cell(result);
  }
  REQUIRE(result != kUnbound);
  COMPLETE(result);
HandleLoadGlobalCell:
  result = load_global_slot(frame, instruction.get_c());
  REQUIRE(result != kUnbound);
  COMPLETE(result);
HandleLoadDynamic:
  COMPLETE(dynamic_[instruction.get_c()]);
HandleStoreDynamic:
  dynamic_[instruction.get_c()] = R_A;
  NEXT();

HandleMakeClosure:
  COMPLETE(make_closure(heap_, ClosureRef(frame[0]), instruction.get_c(), &R_B));
HandleSetFree:
  REQUIRE(R_A.is_closure() && heap_.is_young(R_A));
  REQUIRE(static_cast<size_t>(instruction.get_c()) < ClosureRef(R_A).get_free_count());
  initialize_slot(R_A, ClosureRef::kFirstFreeSlot + instruction.get_c(), R_B);
  NEXT();
HandleMakeVariable:
  COMPLETE(make_variable(heap_, R_B, K_C));
HandleIsUnsharedVariable:
  COMPLETE_TEST(Value::from_boolean(has_type(R_B, ObjectType::kVariable)));
HandleVariableRef:
  REQUIRE(has_type(R_B, ObjectType::kVariable) && load_slot(R_B, 0) != kUnbound);
  COMPLETE(read_private_cell(R_B));
HandleVariableSet:
  REQUIRE(has_type(R_A, ObjectType::kVariable) && !is_in_shared_space(R_A));
  heap_.store_slot(R_A, 0, R_B);
  NEXT();
HandleMakeRecord:
  COMPLETE(make_record(heap_, K_C, &R_B));
HandleIsRecord:
  COMPLETE_TEST(Value::from_boolean(RecordRef::matches(R_B) &&
                                    is_record_type_accepted(load_slot(R_B, 0), K_C)));
HandleRecordRef:
  REQUIRE(has_field(R_B, instruction.get_c()));
  COMPLETE(load_slot(R_B, 1 + instruction.get_c()));
HandleRecordSet:
  REQUIRE(has_field(R_A, instruction.get_c()) && !is_in_shared_space(R_A));
  heap_.store_slot(R_A, 1 + instruction.get_c(), R_B);
  NEXT();

HandleJump:
  pc += instruction.get_c();
  NEXT();
HandleJumpIfFalse:
  if (R_A.is_false()) goto HandleJump;
  NEXT();
HandleJumpIfTrue:
  if (!R_A.is_false()) goto HandleJump;
  NEXT();
HandleLoop:
  if (--heap_.registers.fuel < 0) [[unlikely]]
    return exit_with(Step::kPoll);
  if (count_entry(*code)) return exit_with(Step::kResume);
  NEXT();

HandleCall:
  SELECT_CALLEE_CODE();
  frame = &R_B;
  Stack::get_link(frame) = {pc, stack_.interpreter_return_address};
  pc = code->instructions;
  if (--heap_.registers.fuel < 0 || frame > stack_.limit) [[unlikely]]
    return exit_with(Step::kPoll);
  if (count_entry(*code)) return exit_with(Step::kResume);
  DISPATCH();
HandleTailCall:
  SELECT_CALLEE_CODE();
  copy_registers(&R_B, instruction.get_c() + 1, frame);
  pc = code->instructions;
  if (--heap_.registers.fuel < 0) [[unlikely]]
    return exit_with(Step::kPoll);
  if (count_entry(*code)) return exit_with(Step::kResume);
  DISPATCH();
HandleCallBuiltin:
  exit_with(Step::kSignal);  // The built-in procedure may inspect the stack.
  result = call_builtin(*this, *code, BuiltinOperand::decode(instruction.get_c()), &R_B);
  if (result == kSignal) [[unlikely]]
    return Step::kSignal;
  if (is_interrupted_.load(std::memory_order_relaxed)) [[unlikely]]
    request_poll();
  COMPLETE(result);
HandleReturn:
  result = R_A;
  if (Stack::get_link(frame).return_address != stack_.interpreter_return_address ||
      Stack::get_link(frame).call == nullptr) [[unlikely]] {
    operand_ = result;
    return exit_with(Step::kReturn);
  }
  pc = Stack::get_link(frame).call;
  frame -= pc->get_b();
  frame[pc++->get_a()] = result;
  code = &Stack::get_code(frame);
  if (code->native_entries.load(std::memory_order_relaxed) != nullptr)
    return exit_with(Step::kResume);
  DISPATCH();

HandleAddInteger:
  COMPLETE_IF_HANDLED(try_add(heap_, R_B, Value::from_fixnum(instruction.get_c())));
HandleAdd:
  COMPLETE_IF_HANDLED(try_add(heap_, R_B, R_C));
HandleSubtract:
  COMPLETE_IF_HANDLED(try_subtract(heap_, R_B, R_C));
HandleMultiply:
  COMPLETE_IF_HANDLED(try_multiply(heap_, R_B, R_C));
HandleDivide:
  COMPLETE_IF_HANDLED(combine_floats(heap_, R_B, R_C, std::divides()));
HandleQuotient:
  COMPLETE_IF_HANDLED(try_divide_fixnums(R_B, R_C, std::divides()));
HandleRemainder:
  COMPLETE_IF_HANDLED(try_divide_fixnums(R_B, R_C, std::modulus()));
HandleModulo:
  COMPLETE_IF_HANDLED(try_divide_fixnums(R_B, R_C, compute_modulo));
HandleNumberEqual:
  COMPLETE_TEST(try_compare(R_B, R_C, std::equal_to()));
HandleLess:
  COMPLETE_TEST(try_compare(R_B, R_C, std::less()));
HandleLessOrEqual:
  COMPLETE_TEST(try_compare(R_B, R_C, std::less_equal()));
HandleGreater:
  COMPLETE_TEST(try_compare(R_B, R_C, std::greater()));
HandleGreaterOrEqual:
  COMPLETE_TEST(try_compare(R_B, R_C, std::greater_equal()));

HandleIsEqv:
  REQUIRE(heap_.registers.tape == nullptr);  // A differentiated float may equal an immediate one.
  REQUIRE(R_B == R_C || !R_B.is_object() || !R_C.is_object() || is_node_object(R_C));
HandleIsEq:
  COMPLETE_TEST(Value::from_boolean(R_B == R_C));
HandleIsPair:
  COMPLETE_TEST(Value::from_boolean(R_B.is_pair()));
HandleIsNull:
  COMPLETE_TEST(Value::from_boolean(R_B.is_null()));
HandleNot:
  COMPLETE_TEST(Value::from_boolean(R_B.is_false()));

HandleCons:
  COMPLETE(make_pair_unchecked(heap_, R_B, R_C));
HandleCar:
  REQUIRE(R_B.is_pair());
  COMPLETE(get_car(R_B));
HandleCdr:
  REQUIRE(R_B.is_pair());
  COMPLETE(get_cdr(R_B));
HandleSetCar:
  REQUIRE(R_A.is_pair() && !is_in_shared_space(R_A));
  heap_.store_car(R_A, R_B);
  NEXT();
HandleSetCdr:
  REQUIRE(R_A.is_pair() && !is_in_shared_space(R_A));
  heap_.store_cdr(R_A, R_B);
  NEXT();
HandleVectorLength:
  REQUIRE(VectorRef::matches(R_B));
  COMPLETE(Value::from_fixnum(VectorRef(R_B).get_length()));
HandleVectorRef:
  REQUIRE(has_element<VectorRef>(R_B, R_C));
  COMPLETE(load_slot(R_B, R_C.get_fixnum()));
HandleVectorSet:
  REQUIRE(has_element<VectorRef>(R_A, R_B) && !is_in_shared_space(R_A));
  heap_.store_slot(R_A, R_B.get_fixnum(), R_C);
  NEXT();
HandleF64VectorRef:
  REQUIRE(has_element<F64VectorRef>(R_B, R_C));
  COMPLETE(heap_.make_float(F64VectorRef(R_B).get_elements()[R_C.get_fixnum()]));
HandleF64VectorSet:
  REQUIRE(has_element<F64VectorRef>(R_A, R_B) && !is_in_shared_space(R_A) && is_float(R_C));
  Heap::get_writable_elements(F64VectorRef(R_A))[R_B.get_fixnum()] = get_float(R_C);
  NEXT();

HandleTailApply:
HandleCaptureFrames:
HandleReturnToFrames:
slow_path:
  return exit_with(Step::kSlowPath);
}

}  // namespace alate
