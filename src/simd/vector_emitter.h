#pragma once

#include "simd/emitter.h"

namespace alate::simd {

/// Whether a varying `step` can be part of a lane loop.
bool has_vector_instructions(const Step& step);

/// Selects AVX2 or AVX-512 instructions for operations on registers. A mask is an
/// ordinary vector register, or where it has the type x86::Reg also one of k3 to k7. A result must
/// differ from the operands, unless noted.
class VectorEmitter {
 public:
  using Operands = std::array<x86::Vec, 3>;
  /// No register stands for all lanes.
  using Mask = std::optional<x86::Reg>;

  VectorEmitter(Emitter& code, math::InstructionSet instruction_set)
      : code_(code), has_avx512_(instruction_set == math::InstructionSet::kAvx512) {}

  /// In bytes.
  int get_register_size() const { return has_avx512_ ? 64 : 32; }
  /// Without the scratch register, which has this number.
  uint32_t get_register_count() const { return has_avx512_ ? 31 : 15; }
  x86::Vec get_register(uint32_t number) const {
    return has_avx512_ ? x86::Vec(x86::zmm(number)) : x86::Vec(x86::ymm(number));
  }
  /// Any operation may overwrite it, but it may be passed as a Mask.
  x86::Vec get_scratch() const { return get_register(get_register_count()); }

  void emit_arithmetic(const Step& step, const x86::Vec& result, const Operands& operands);
  /// `result` may be `otherwise`.
  void select_lanes(const x86::Vec& result, const x86::Reg& mask, const x86::Vec& selected,
                    const x86::Vec& otherwise);
  void broadcast_constant(const x86::Vec& result, uint64_t word);
  void broadcast_uniform(const x86::Vec& result, ValueId value);
  void load_lanes(const x86::Vec& result, const x86::Mem& source, const Mask& mask = {});
  void store_lanes(const x86::Mem& destination, const x86::Vec& value, const Mask& mask = {});
  /// Stores `value` in Frame::lanes, for scalar loads.
  void spill_lanes(const x86::Vec& value);
  /// Whether gather_lanes is one instruction, and gather_elements exists.
  bool has_fast_gather() const;
  /// Loads the word at `offset` from each of `addresses`, which may be the scratch register. The
  /// lanes outside `mask` keep the 0 that `result` must have.
  void gather_lanes(const x86::Vec& result, const x86::Vec& addresses, int32_t offset,
                    const Mask& mask);
  /// As gather_lanes, for an address with a vector as its index.
  void gather_elements(const x86::Vec& result, const x86::Mem& address, const Mask& mask);
  void scatter_elements(const x86::Mem& address, const x86::Vec& value, const Mask& mask);
  /// For kDecodeFloat.
  void decode_floats(const x86::Vec& result, const x86::Vec& values, const Operands& temporaries);
  /// `result` may be `value`.
  void reverse_lanes(const x86::Vec& result, const x86::Vec& value);
  /// Sets a bit of eax for each true lane of `mask`.
  void extract_mask_bits(const x86::Reg& mask);
  /// For AVX-512: returns `mask` if it is a mask register, and otherwise `destination`.
  x86::KReg convert_mask(const x86::Reg& mask, const x86::KReg& destination = x86::k1);

 private:
  /// To k2, which a gather or a scatter clears.
  void copy_element_mask(const Mask& mask);

  bool emit_avx512_sequence(const Step& step, const x86::Vec& result, const Operands& operands);
  bool emit_avx2_sequence(const Step& step, const x86::Vec& result, const Operands& operands);

  Emitter& code_;
  bool has_avx512_;
};

}  // namespace alate::simd
