#include "jit/cached_reads.h"

#include "jit/operations.h"
#include "vm/machine_layout.h"

namespace alate::jit {

namespace {

using namespace x86::regs;
using Entry = ReadCache::Entry;

/// Guards that `pointer` has `type`, and sets rax to the offset of its entry.
void emit_entry_offset(Compiler& compiler, const x86::Gp& pointer, ObjectType type) {
  Assembler& code = compiler.code;
  code.lea(rax, x86::ptr(pointer, -static_cast<int>(Value::kObjectTag)));
  code.test(al, Value::kTagMask);
  compiler.retry_if(Condition::kNZ);
  code.cmp(x86::byte_ptr(rax, 1), static_cast<uint8_t>(type));
  compiler.retry_if(Condition::kNE);

  code.shr(eax, ReadCache::kAlignmentBitCount);
  code.imul(eax, eax, static_cast<int32_t>(ReadCache::kHashMultiplier));
  code.shr(eax, 32 - ReadCache::kIndexBitCount);
  static_assert(std::has_single_bit(sizeof(Entry)));
  code.shl(eax, std::countr_zero(sizeof(Entry)));
}

}  // namespace

bool compile_cached_read(Compiler& compiler, int result, int cell, ObjectType type) {
  const Value sample = compiler.samples[cell];
  if (!has_type(sample, type)) return false;
  Assembler& code = compiler.code;
  const x86::Gp pointer = compiler.state.load_gpr(cell);
  // Most sites read one cell, whose entry needs neither a type test nor a hash.
  const bool expects_sample = compiler.get_attempt() == 0;
  if (expects_sample) {
    code.mov(eax, ReadCache::get_index(sample) * sizeof(Entry));
  } else {
    emit_entry_offset(compiler, pointer, type);
  }
  const auto address_field = [](size_t offset) {
    return x86::qword_ptr(kMachine, rax, 0, static_cast<int>(MachineLayout::kReadEntries + offset));
  };
  code.cmp(pointer, address_field(offsetof(Entry, cell)));
  expects_sample ? compiler.retry_if(Condition::kNE) : compiler.generalize_if(Condition::kNE);
  code.mov(rcx, address_machine_field(MachineLayout::kReadEpoch));
  code.cmp(rcx, address_field(offsetof(Entry, epoch)));
  compiler.generalize_if(Condition::kNE);
  code.add(address_machine_field(MachineLayout::kDynamicRegisters +
                                 static_cast<size_t>(DynamicRegister::kReadClock) * kWordSize),
           Value::from_fixnum(2).get_bits());
  code.mov(rax, address_field(offsetof(Entry, content)));
  compiler.define_gpr(result, rax, Type::kUnknown);
  return true;
}

}  // namespace alate::jit
