#include "bytecode/frames.h"
#include "jit/operations.h"
#include "vm/machine_layout.h"
#include "vm/procedure_call.h"

namespace alate::jit {

using namespace x86::regs;

namespace {

/// Moves the callers of the frame at `slots` to the heap, and `slot_count` words from there to the
/// bottom of the stack.
void spill_callers(Machine& machine, Value* slots, size_t slot_count) {
  Stack& stack = machine.get_stack();
  const size_t register_count = Stack::get_code(slots).register_count;
  stack.frame = slots;
  stack.spill_callers(machine.get_heap());
  if (slot_count <= register_count) return;
  copy_registers(slots + register_count, slot_count - register_count,
                 stack.bottom + register_count);
}

/// Makes the outermost frame of the current scope the oldest on the stack.
void emit_caller_spill(Compiler& compiler) {
  Assembler& code = compiler.code;
  compiler.state.flush_slot(0);
  compiler.state.spill_caller_saved();
  const asmjit::Label done = code.newLabel();
  code.cmp(kFrame, address_machine_field(MachineLayout::kStackBottom));
  code.je(done);
  emit_heap_store(code);
  code.mov(rdi, kMachine);
  code.mov(rsi, kFrame);
  code.mov(edx, compiler.state.get_slot_count() - Compiler::kTemporaryCount);
  code.load_address(rax, spill_callers);
  code.call(rax);
  emit_heap_load(code);
  code.mov(kFrame, address_machine_field(MachineLayout::kStackBottom));
  code.bind(done);
}

}  // namespace

// The frames that the current one is inlined into are copied, and also stay where they are, so
// returning to them normally costs nothing.
void compile_capture(Compiler& compiler, int result) {
  emit_caller_spill(compiler);
  const Scope& current = compiler.get_scope();
  const auto define_fixnum = [&](int64_t number) {
    const int slot = compiler.append_slots(1);
    compiler.define_constant(slot, Value::from_fixnum(number));
    return slot;
  };
  std::vector<int> fields = list_slots(0, current.base);
  std::ranges::replace_if(
      fields, [&](int slot) { return !compiler.state[slot].is_live(); }, define_fixnum(0));
  for (const Scope* scope = &current; scope->parent != nullptr; scope = scope->parent) {
    fields[scope->base - 2] = define_fixnum(scope->call_index);
    fields[scope->base - 1] = define_fixnum(scope->base - scope->parent->base);
  }

  const int parent = compiler.get_temporary(0);
  const int parent_end = compiler.get_temporary(1);
  compiler.code.mov(rax, address_machine_field(MachineLayout::kParentFrames));
  compiler.define_gpr(parent, rax, Type::kUnknown);
  compiler.code.imul(rax, address_machine_field(MachineLayout::kParentEnd), 2);
  compiler.define_gpr(parent_end, rax, Type::kFixnum);
  fields.insert(fields.begin(), {parent, parent_end});
  compile_allocation(compiler, result, ObjectType::kFrames, fields, Header::kVerifiedFlag);
}

bool compile_return_to_frames(Compiler& compiler, int frames, int result) {
  if (!compiler.can_speculate()) return false;
  Assembler& code = compiler.code;
  const x86::Gp parent = compiler.state.load_gpr(frames);
  emit_object_test(code, parent, ObjectType::kFrames);
  compiler.generalize_if(Condition::kNZ);
  // As Stack::replace_callers.
  code.mov(address_machine_field(MachineLayout::kParentFrames), parent);
  code.mov(rax, address_word(parent, Value::kObjectTag, 0));
  code.shr(rax, Header::kLengthShift);
  code.mov(address_machine_field(MachineLayout::kParentEnd), rax);
  code.mov(address_machine_field(MachineLayout::kRestoredWordCount), 0);
  compiler.state.load_result(result);
  code.mov(kFrame, address_machine_field(MachineLayout::kStackBottom));
  code.load_address(rcx, compiler.cache.get_routines().trampoline.return_address);
  code.jmp(rcx);
  compiler.finish_fragment();
  return true;
}

}  // namespace alate::jit
