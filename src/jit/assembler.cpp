#include "jit/assembler.h"

#include "base/check.h"

namespace alate::jit {

Assembler::Assembler(uint8_t* writable, const uint8_t* executable, size_t capacity)
    : executable_(executable) {
  holder_.init(asmjit::Environment(asmjit::Arch::kX64), reinterpret_cast<uint64_t>(executable));
  holder_.setErrorHandler(this);
  holder_.textSection()->buffer() = {
      writable, 0, capacity,
      asmjit::CodeBufferFlags::kIsExternal | asmjit::CodeBufferFlags::kIsFixed};
  holder_.attach(this);
  addEncodingOptions(asmjit::EncodingOptions::kOptimizedAlign);
}

Assembler::~Assembler() { holder_.detach(this); }

void Assembler::load_bits(const x86::Gp& destination, uint64_t bits) {
  if (bits <= UINT32_MAX) {
    mov(destination.r32(), bits);
  } else {
    mov(destination, bits);
  }
}

void Assembler::align_displacement(size_t opcode_size) {
  // Unlike a nop, a segment prefix costs no micro-operation. It has no effect in 64-bit mode.
  constexpr uint8_t kCsPrefix = 0x2E;
  const size_t remaining = 16 - (offset() + opcode_size) % 16;
  if (remaining < sizeof(int32_t)) embedUInt8(kCsPrefix, remaining);
}

void Assembler::handleError(asmjit::Error /*error*/, const char* message,
                            asmjit::BaseEmitter* /*origin*/) {
  fail_check(message, __FILE__, __LINE__);
}

}  // namespace alate::jit
