#pragma once

#include <asmjit/x86.h>

#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>
#include <optional>

#include "simd/machine_code.h"

namespace alate::simd {

namespace x86 = asmjit::x86;

inline bool fits_int32(int64_t number) { return number == static_cast<int32_t>(number); }

/// The assembler for one function, with its constant pool and cold code. A subclass knows where the
/// uniform values are.
class Assembler : public x86::Assembler, private asmjit::ErrorHandler {
 public:
  /// Emits a prologue that saves the callee-saved registers.
  Assembler();
  ~Assembler() override;

  /// The word of a constant. A missing operand is 0.
  virtual std::optional<int64_t> get_constant(ValueId value) const = 0;
  /// The register of a uniform `value`, or an invalid one.
  virtual const x86::Reg& get_register(ValueId value) const = 0;
  /// The register or memory of a uniform `value`.
  virtual asmjit::Operand get_home(ValueId value) = 0;

  x86::Mem intern_constant(uint64_t word);
  /// Returns the label of the code that `emit_code` will emit after the function.
  asmjit::Label defer_code(std::function<void()> emit_code);
  void emit_epilogue();
  /// Emits the deferred code and the constants.
  std::unique_ptr<MachineCode> create_machine_code();

 private:
  void handleError(asmjit::Error error, const char* message, asmjit::BaseEmitter* origin) override;

  asmjit::CodeHolder holder_;
  asmjit::Label pool_label_;
  std::vector<uint64_t> pool_;
  boost::unordered_flat_map<uint64_t, int32_t> pool_offsets_;
  std::vector<std::pair<asmjit::Label, std::function<void()>>> deferred_code_;
};

}  // namespace alate::simd
