#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <optional>
#include <span>

#include "simd/emitter.h"

namespace alate::simd {

/// Keeps the masks that one AVX-512 lane loop computes in k3 to k7, which hold the sign of each
/// lane. Such a mask becomes a vector only if another instruction or block needs that.
class MaskRegisters {
 public:
  /// Assigns nothing for another instruction set.
  MaskRegisters(const Emitter& code, std::span<const Step* const> steps);

  /// Whether the instruction of `step` writes a mask register: its own, or else k1.
  bool is_computed(const Step& step) const { return entries_.contains(step.result); }
  /// For the result of such a step.
  bool needs_vector(ValueId value) const { return entries_.at(value).needs_vector; }
  std::optional<x86::KReg> find_register(ValueId value) const;
  /// The register from which `step` reads input `index`, unless it reads a vector.
  std::optional<x86::KReg> find_input(const Step& step, size_t index) const {
    return accepts_register(step, index) ? find_register(step.get_inputs()[index]) : std::nullopt;
  }
  bool is_negation(const Step& step) const {
    return step.opcode == Opcode::kXor && code_.get_constant(step.operands[1]) == -1;
  }

 private:
  struct Entry {
    bool is_mask = false;  ///< And not merely a word that is used as one.
    bool needs_vector = false;
    int last_use = -1;  ///< Of the register.
    std::optional<x86::KReg> mask_register;
  };

  bool accepts_register(const Step& step, size_t index) const;
  void find_candidates(std::span<const Step* const> steps);
  void record_uses(std::span<const Step* const> steps);
  void assign_registers(std::span<const Step* const> steps);

  const Emitter& code_;
  boost::unordered_flat_map<ValueId, Entry> entries_;
};

}  // namespace alate::simd
