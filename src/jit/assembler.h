#pragma once

#include "jit/abi.h"

namespace alate::jit {

/// An AsmJit assembler that appends to a fixed buffer whose executable address is known, so that
/// instructions need no relocation. Invalid instructions and overflow are internal errors.
class Assembler : public x86::Assembler, private asmjit::ErrorHandler {
 public:
  Assembler(uint8_t* writable, const uint8_t* executable, size_t capacity);
  ~Assembler() override;

  /// The executable address of the next instruction.
  const uint8_t* get_address() const { return executable_ + offset(); }

  /// Loads any 64-bit constant with the shortest instruction that preserves the flags.
  void load_bits(const x86::Gp& destination, uint64_t bits);
  template <typename T>
  void load_address(const x86::Gp& destination, T* address) {
    load_bits(destination, reinterpret_cast<uint64_t>(address));
  }

  /// Emits padding so that the 32-bit displacement after the next `opcode_size` bytes lies within
  /// 16 aligned bytes, where one store changes it atomically for other CPUs.
  void align_displacement(size_t opcode_size);

 private:
  void handleError(asmjit::Error error, const char* message, asmjit::BaseEmitter* origin) override;

  const uint8_t* executable_;
  asmjit::CodeHolder holder_;
};

inline bool fits_immediate(uint64_t bits) {
  return static_cast<int64_t>(bits) == static_cast<int32_t>(bits);
}

}  // namespace alate::jit
