#pragma once

#include "simd/vector_emitter.h"

namespace alate::simd {

/// Allocates vector registers for the straight-line body of a lane loop. It loads a value at its
/// first use, and evicts the one whose next use is farthest.
class RegisterAllocator {
 public:
  /// The values that one step needs in registers, or kNoValue.
  using Uses = std::array<ValueId, 4>;

  RegisterAllocator(Emitter& code, VectorEmitter& vectors, std::vector<Uses> uses);

  /// Before the loop: takes a register for the whole loop.
  x86::Vec reserve_register();
  /// Before the loop: broadcasts uniform values to the registers that the body does not need.
  void pin_uniform_values();

  /// Starts a copy of the body.
  void begin_body();
  /// The memory of use `index` of the current step, if it is the last use of a varying value that
  /// is in no register.
  std::optional<x86::Mem> find_memory_use(size_t index);
  x86::Vec load_use(size_t index);
  /// The registers of the Uses of the current step.
  std::array<x86::Vec, 4> load_uses() {
    return {load_use(0), load_use(1), load_use(2), load_use(3)};
  }
  /// A register for the result of the current step. It differs from those of load_uses.
  x86::Vec allocate_result(ValueId value);
  /// A further register for the current step.
  x86::Vec allocate_temporary() { return get_operand(evict_register() = {kNoValue, position_}); }
  /// Stores `result` if other blocks need it, and advances to the next step.
  void finish_step(ValueId result);

 private:
  static constexpr int kNever = INT32_MAX;

  struct Register {
    ValueId value = kNoValue;
    int next_use = kNever;
    bool is_in_memory = true;
    bool is_reserved = false;
  };

  Register* find_register(ValueId value);
  Register& evict_register();
  x86::Vec get_operand(const Register& entry) const;
  x86::Mem address_varying(ValueId value) const;
  /// The largest number of varying values that are live at once.
  int measure_pressure() const;

  Emitter& code_;
  VectorEmitter& vectors_;
  std::vector<Uses> uses_;
  std::vector<std::array<int, 4>> next_uses_;  // For each use, the next step that has the value.
  boost::unordered_flat_map<ValueId, int> first_uses_;
  std::vector<Register> registers_;
  int position_ = 0;
};

}  // namespace alate::simd
