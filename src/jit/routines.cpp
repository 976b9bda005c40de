#include "jit/routines.h"

#include <sys/mman.h>

#include "jit/runtime.h"
#include "vm/machine_layout.h"

namespace alate::jit {
namespace {

using namespace x86::regs;

constexpr x86::Gp kCalleeSavedGprs[] = {rbx, rbp, r12, r13, r14, r15};

x86::Mem address_saved_gpr(uint32_t id) {
  return x86::qword_ptr(rsp, offsetof(SavedRegisters, gprs) + id * kWordSize);
}
x86::Mem address_saved_xmm(uint32_t id) {
  return x86::qword_ptr(rsp, offsetof(SavedRegisters, xmms) + id * kWordSize);
}

/// Pushes a SavedRegisters.
void emit_register_save(Assembler& code) {
  code.sub(rsp, sizeof(SavedRegisters));
  for (const int8_t id : kSlotGprs) code.mov(address_saved_gpr(id), x86::gpq(id));
  for (const int8_t id : kSlotXmms) code.movsd(address_saved_xmm(id), x86::xmm(id));
}

void emit_register_restore(Assembler& code) {
  for (const int8_t id : kSlotGprs) code.mov(x86::gpq(id), address_saved_gpr(id));
  for (const int8_t id : kSlotXmms) code.movsd(x86::xmm(id), address_saved_xmm(id));
  code.add(rsp, sizeof(SavedRegisters));
}

/// Brings back the caller of the oldest frame. Returns its kCall, or nullptr to let the VM do it.
const Instruction* restore_caller(Machine& machine) noexcept {
  try {
    return machine.get_stack().restore_caller() ? machine.get_stack().pc : nullptr;
  } catch (const SchemeError&) {
    return nullptr;
  }
}

/// The common case of Machine::return_from_frame. Falls through to leave native code.
void emit_return_to_native_entry(Assembler& code, const uint8_t* resume) {
  constexpr int kRestoreFuel = 8;
  const x86::Gp call = rdx;
  const x86::Mem operand_a = x86::word_ptr(call, 1);
  const x86::Mem operand_b = x86::word_ptr(call, 3);
  const asmjit::Label leave = code.newLabel();
  const asmjit::Label in_caller = code.newLabel();
  const asmjit::Label underflow = code.newLabel();
  const asmjit::Label no_entry = code.newLabel();
  code.cmp(rax, kSignal.get_bits());
  code.je(leave);
  code.mov(call, address_slot(-2));
  code.test(call, call);
  code.jz(underflow);
  code.movzx(ecx, operand_b);
  code.shl(ecx, 3);
  code.sub(kFrame, rcx);

  code.bind(in_caller);
  code.mov(rsi, address_slot(0));
  code.mov(rsi, address_word(rsi, Value::kClosureTag, 1 + ClosureRef::kCodeSlot));
  code.mov(rdi, x86::qword_ptr(rsi, CodeLayout::kNativeEntries));
  code.movzx(ecx, operand_a);
  code.mov(x86::qword_ptr(kFrame, rcx, 3), rax);
  code.lea(rcx, x86::ptr(call, sizeof(Instruction)));
  code.test(rdi, rdi);
  code.jz(no_entry);
  code.sub(rdi, x86::qword_ptr(rsi, CodeLayout::kInstructions));
  code.mov(rdx, x86::qword_ptr(rdi, rcx));
  code.test(rdx, rdx);
  code.jnz(resume);
  code.bind(no_entry);
  code.mov(address_machine_field(MachineLayout::kPc), rcx);
  code.mov(eax, kSignal.get_bits());
  code.mov(ecx, NativeTier::Exit::kResume);
  code.jmp(leave);

  code.bind(underflow);
  code.sub(kFuel, kRestoreFuel);
  code.jl(leave);
  code.mov(rbp, rax);
  code.mov(rdi, kMachine);
  code.load_address(rax, restore_caller);
  code.call(rax);
  code.mov(call, rax);
  code.mov(rax, rbp);
  code.test(call, call);
  code.cmovnz(kFrame, address_machine_field(MachineLayout::kFrame));
  code.jnz(in_caller);
  code.bind(leave);
}

void emit_exit(Assembler& code, const Trampoline& trampoline) {
  code.mov(address_machine_field(MachineLayout::kPc), rax);
  code.load_address(rax, trampoline.return_address);
  code.push(rax);
  code.mov(eax, kSignal.get_bits());
  code.ret();
}

void emit_stub_handler(Assembler& code, const uint8_t* exit) {
  emit_register_save(code);
  emit_heap_store(code);
  code.mov(rdi, kMachine);
  code.mov(rsi, rax);
  code.mov(rdx, kFrame);
  code.mov(rcx, rsp);
  code.load_address(rax, handle_stub);
  code.call(rax);
  emit_heap_load(code);
  emit_register_restore(code);
  const asmjit::Label leave = code.newLabel();
  code.test(rax, rax);
  code.jz(leave);
  code.jmp(rax);
  code.bind(leave);
  code.movzx(ecx, dl);
  code.mov(kFrame, address_machine_field(MachineLayout::kFrame));
  code.mov(rax, address_machine_field(MachineLayout::kPc));
  code.jmp(exit);
}

void emit_float_boxing(Assembler& code) {
  code.ror(rax, Value::kFloatRotation);
  code.load_bits(rcx, Value::kFloatBias);
  code.sub(rax, rcx);
  const Header header(ObjectType::kFloat, sizeof(double));
  code.mov(address_word(kHeapTop, 0, 0), header.get_word().get_bits());
  code.mov(address_word(kHeapTop, 0, 1), rax);
  code.lea(rax, x86::ptr(kHeapTop, Value::kObjectTag));
  code.add(kHeapTop, 2 * kWordSize);
  code.ret();
}

void remember_slot(Machine& machine, Value* slot) { machine.get_heap().remember_slot(slot); }

void emit_slot_remembering(Assembler& code) {
  // A slot that points into the nursery is already remembered.
  const asmjit::Label remember = code.newLabel();
  code.mov(rcx, x86::qword_ptr(rax));
  emit_nursery_test(code, rcx);
  code.jnz(remember);
  code.mov(ecx, x86::dword_ptr(rax));
  code.dec(ecx);
  code.and_(ecx, Value::kTagMask);
  code.ror(ecx, 2);  // The three pointer tags become 0, 1 and 2.
  code.cmp(ecx, 2);
  code.ja(remember);
  code.ret();

  code.bind(remember);
  code.push(rdx);
  emit_register_save(code);
  emit_heap_store(code);
  code.mov(rdi, kMachine);
  code.mov(rsi, rax);
  code.load_address(rax, remember_slot);
  code.call(rax);
  emit_heap_load(code);
  emit_register_restore(code);
  code.pop(rdx);
  code.ret();
}

}  // namespace

void emit_heap_store(Assembler& code) {
  code.mov(address_machine_field(MachineLayout::kHeapTop), kHeapTop);
  code.mov(address_machine_field(MachineLayout::kFuel), kFuel);
}

void emit_heap_load(Assembler& code) {
  code.mov(kHeapTop, address_machine_field(MachineLayout::kHeapTop));
  code.mov(kFuel, address_machine_field(MachineLayout::kFuel));
}

void emit_nursery_test(Assembler& code, const x86::Gp& pointer) {
  static_assert(std::has_single_bit(Heap::kNurseryReservation));
  code.sub(pointer, address_machine_field(MachineLayout::kNurseryBegin));
  code.shr(pointer, std::countr_zero(Heap::kNurseryReservation));
}

std::optional<Trampoline> Trampoline::create() {
  constexpr size_t kPageSize = 4096;
  void* page = mmap(nullptr, kPageSize, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (page == MAP_FAILED) return std::nullopt;
  Assembler code(static_cast<uint8_t*>(page), static_cast<uint8_t*>(page), kPageSize);
  Trampoline trampoline{reinterpret_cast<decltype(enter)>(page)};

  for (const x86::Gp& gpr : kCalleeSavedGprs) code.push(gpr);
  code.push(rax);  // Aligns rsp.
  code.mov(kMachine, rdi);
  code.mov(kFrame, address_machine_field(MachineLayout::kFrame));
  emit_heap_load(code);
  code.mov(rax, rdx);
  code.mov(rdx, rsi);
  // Jumps to rdx. The call only makes the CPU predict the `ret` to the return address.
  const uint8_t* resume = code.get_address();
  const asmjit::Label jump = code.newLabel();
  code.call(jump);

  trampoline.return_address = code.get_address();
  emit_return_to_native_entry(code, resume);
  code.mov(address_machine_field(MachineLayout::kFrame), kFrame);
  emit_heap_store(code);
  code.mov(rdx, rax);
  code.cmp(rax, kSignal.get_bits());
  code.mov(eax, NativeTier::Exit::kReturn);
  code.cmove(eax, ecx);
  code.pop(rcx);
  for (size_t index = std::size(kCalleeSavedGprs); index-- > 0;) code.pop(kCalleeSavedGprs[index]);
  code.ret();

  code.bind(jump);
  code.pop(rcx);
  code.jmp(rdx);
  if (mprotect(page, kPageSize, PROT_READ | PROT_EXEC) == 0) return trampoline;
  munmap(page, kPageSize);
  return std::nullopt;
}

Routines emit_routines(Assembler& code, const Trampoline& trampoline) {
  Routines routines{trampoline};
  routines.exit = code.get_address();
  emit_exit(code, trampoline);
  routines.handle_stub = code.get_address();
  emit_stub_handler(code, routines.exit);
  routines.box_float = code.get_address();
  emit_float_boxing(code);
  routines.remember_slot = code.get_address();
  emit_slot_remembering(code);
  return routines;
}

}  // namespace alate::jit
