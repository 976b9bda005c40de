#include "simd/lane_loop.h"

#include <algorithm>
#include <bit>

#include "simd/encodings.h"
#include "simd/mask_registers.h"
#include "simd/register_allocator.h"

namespace alate::simd {
namespace {

using enum Opcode;
using x86::eax;
using x86::rax;

/// Describes a register whose first lanes are iterations, and whose other lanes are padding.
struct alignas(256) LanePattern {
  std::array<uint64_t, kChunkLaneCount> mask;
  std::array<uint64_t, kChunkLaneCount> lane_numbers;  ///< Padding repeats the last lane.
  std::array<uint32_t, 2 * size_t{kChunkLaneCount}> permutation;  ///< The same, for vpermd.
};

/// By the number of iterations minus 1.
constexpr auto kLanePatterns = [] {
  std::array<LanePattern, kChunkLaneCount> patterns{};
  for (size_t last = 0; last < kChunkLaneCount; ++last) {
    for (size_t lane = 0; lane < kChunkLaneCount; ++lane) {
      const size_t source = std::min(lane, last);
      patterns[last].mask[lane] = lane <= last ? kTrueMask : 0;
      patterns[last].lane_numbers[lane] = source;
      patterns[last].permutation[2 * lane] = 2 * source;
      patterns[last].permutation[2 * lane + 1] = 2 * source + 1;
    }
  }
  return patterns;
}();

constexpr x86::Gpq kPatternRegister = x86::rdx;
constexpr x86::Gpq kEndOffsetRegister = x86::rcx;

bool needs_lane_pattern(const Step* step) {
  return step->opcode == kIteration || step->opcode == kReduce || is_consecutive(step->opcode);
}

/// Whether `step` is a gather whose uniform base can stay in a general-purpose register.
bool has_scalar_base(const Step& step, const VectorEmitter& vectors) {
  return step.opcode == kLoad && !step.sources[0].is_varying && vectors.has_fast_gather();
}

/// Whether the lanes of `step` access adjacent words.
bool uses_pointer(const Step& step) {
  return is_consecutive(step.opcode) ||
         (is_private_access(step.opcode) && !step.sources[0].is_varying);
}

/// The inputs that each step reads from vector registers.
std::vector<RegisterAllocator::Uses> list_uses(const std::vector<const Step*>& steps,
                                               const VectorEmitter& vectors,
                                               const MaskRegisters& masks) {
  std::vector<RegisterAllocator::Uses> uses;
  uses.reserve(steps.size());
  for (const Step* step : steps) {
    RegisterAllocator::Uses& inputs = uses.emplace_back(step->get_inputs());
    if (uses_pointer(*step) || has_scalar_base(*step, vectors)) inputs[0] = kNoValue;
    if (masks.is_computed(*step) && masks.is_negation(*step)) inputs[1] = kNoValue;
    for (size_t index = 0; index < inputs.size(); ++index) {
      if (masks.find_input(*step, index)) inputs[index] = kNoValue;
    }
  }
  return uses;
}

/// The register of the address that `step` and similar accesses use.
struct Pointer {
  const Step* step;
  x86::Gpq gpr;
};

const Pointer* find_pointer(const std::vector<Pointer>& pointers, const Step& step) {
  const auto found = std::ranges::find_if(pointers, [&](const Pointer& pointer) {
    const Step& other = *pointer.step;
    return other.operands[0] == step.operands[0] && other.immediate == step.immediate &&
           is_private_access(other.opcode) == is_private_access(step.opcode) &&
           is_descending(other.opcode) == is_descending(step.opcode);
  });
  return found == pointers.end() ? nullptr : &*found;
}

std::vector<Pointer> assign_pointers(const std::vector<const Step*>& steps) {
  std::vector<x86::Gpq> gprs(kAllocatableGprs.begin(), kAllocatableGprs.end());
  if (std::ranges::none_of(steps, needs_lane_pattern))
    gprs.insert(gprs.end(), {kPatternRegister, kEndOffsetRegister});
  std::vector<Pointer> pointers;
  for (const Step* step : steps) {
    if (uses_pointer(*step) && !gprs.empty() && find_pointer(pointers, *step) == nullptr) {
      pointers.push_back({step, gprs.back()});
      gprs.pop_back();
    }
  }
  return pointers;
}

class LaneLoop {
 public:
  LaneLoop(Emitter& code, const Block& block)
      : code_(code),
        steps_(block.fused_steps),
        is_last_(&block == &code.get_schedule().blocks.back()),
        vectors_(code, steps_.front()->instruction_set),
        masks_(code, steps_),
        registers_(code, vectors_, list_uses(steps_, vectors_, masks_)) {}

  void emit_loop() {
    for (const Step* step : steps_) prepare_step(*step);
    for (const Pointer& pointer : pointers_) compute_pointer(*pointer.step, pointer.gpr);
    registers_.pin_uniform_values();
    code_.xor_(kLaneOffsetRegister.r32(), kLaneOffsetRegister.r32());
    if (std::ranges::any_of(steps_, needs_lane_pattern)) {
      emit_passes_with_tail();
    } else {
      emit_passes(kBatchSizeRegister);
    }
    for (const auto& [step, accumulator] : accumulators_) {
      if (step->opcode != kAny) continue;
      vectors_.extract_mask_bits(accumulator);
      code_.neg(eax);
      code_.sbb(rax, rax);
      code_.mov(address_location(step->destination), rax);
    }
  }

 private:
  using Mask = VectorEmitter::Mask;

  /// Emits the part of `step` that precedes the loop.
  void prepare_step(const Step& step) {
    if (step.opcode == kAny || step.opcode == kReduce) {
      const x86::Vec total =
          accumulators_.emplace_back(&step, registers_.reserve_register()).second;
      step.opcode == kAny ? code_.vxorpd(total, total, total)
                          : code_.vmovsd(total.xmm(), address_argument(step.immediate));
    } else if (step.opcode == kCheck && !failure_.isValid()) {
      defer_failure();
    }
  }

  /// At the label, eax has a bit for each lane that fails.
  void defer_failure() {
    failure_ = code_.defer_code([&code = code_, is_last = is_last_] {
      code.shr(kLaneOffsetRegister, 3);
      code.add(kBeginRegister, kLaneOffsetRegister);
      if (is_last) code.mov(address_invocation(offsetof(Invocation, begin)), kBeginRegister);
      code.bsf(eax, eax);
      code.add(rax, kBeginRegister);
      code.mov(address_invocation(offsetof(Invocation, failed_iteration)), rax);
      code.jmp(code.get_exit(Outcome::kCheckFailed));
    });
  }

  void emit_passes(const x86::Gpq& end_offset) {
    const asmjit::Label head = code_.newLabel();
    code_.align(asmjit::AlignMode::kCode, 16);
    code_.bind(head);
    emit_body();
    code_.add(kLaneOffsetRegister, vectors_.get_register_size());
    code_.cmp(kLaneOffsetRegister, end_offset);
    code_.jb(head);
  }

  /// A second copy of the body handles a last register that has padding.
  void emit_passes_with_tail() {
    const asmjit::Label tail = code_.newLabel();
    const asmjit::Label done = code_.newLabel();
    code_.mov(kPatternRegister, &kLanePatterns.back());
    code_.mov(kEndOffsetRegister, kBatchSizeRegister);
    code_.and_(kEndOffsetRegister, -vectors_.get_register_size());
    code_.jz(tail);
    emit_passes(kEndOffsetRegister);
    code_.bind(tail);
    code_.mov(rax, kBatchSizeRegister);
    code_.sub(rax, kLaneOffsetRegister);
    code_.jz(done);
    code_.imul(rax, rax, sizeof(LanePattern) / sizeof(uint64_t));
    code_.lea(kPatternRegister, x86::ptr(kPatternRegister, rax, 0, -int{sizeof(kLanePatterns)}));
    is_tail_ = true;
    emit_body();
    code_.bind(done);
  }

  bool emit_with_memory_operand(const Step& step) {
    if (step.opcode < kFloatAdd || step.opcode > kFloatDivide) return false;
    const bool is_commutative = step.opcode == kFloatAdd || step.opcode == kFloatMultiply;
    const size_t index = is_commutative && registers_.find_memory_use(0) ? 0 : 1;
    const std::optional<x86::Mem> memory = registers_.find_memory_use(index);
    if (!memory) return false;
    const x86::Vec other = registers_.load_use(1 - index);
    code_.emit(get_encoding(step.opcode).vector, registers_.allocate_result(step.result), other,
               *memory);
    registers_.finish_step(step.result);
    return true;
  }

  void emit_body() {
    registers_.begin_body();
    for (const Step* step : steps_) {
      if (emit_with_memory_operand(*step)) continue;
      const std::array<x86::Vec, 4> inputs = registers_.load_uses();
      const bool has_vector = step->destination.is_varying &&
                              (!masks_.is_computed(*step) || masks_.needs_vector(step->result));
      const ValueId value = has_vector ? step->result : kNoValue;
      const x86::Vec result = value == kNoValue ? x86::Vec() : registers_.allocate_result(value);
      masks_.is_computed(*step) ? emit_mask(*step, result, inputs)
                                : emit_step(*step, result, inputs);
      registers_.finish_step(value);
    }
  }

  x86::Reg get_mask(const Step& step, const std::array<x86::Vec, 4>& inputs, size_t index) const {
    const std::optional<x86::KReg> mask_register = masks_.find_input(step, index);
    return mask_register ? x86::Reg(*mask_register) : x86::Reg(inputs[index]);
  }

  /// For a step that computes a mask register. `result` is valid if it needs a vector too.
  void emit_mask(const Step& step, const x86::Vec& result, const std::array<x86::Vec, 4>& inputs) {
    const x86::KReg destination = masks_.find_register(step.result).value_or(x86::k1);
    if (is_comparison(step.opcode)) {
      const Encoding encoding = get_encoding(step.opcode);
      code_.emit(encoding.vector, destination, inputs[0], inputs[1], encoding.immediate);
    } else if (const x86::KReg left = vectors_.convert_mask(get_mask(step, inputs, 0));
               masks_.is_negation(step)) {
      code_.knotb(destination, left);
    } else {
      const x86::KReg right = vectors_.convert_mask(get_mask(step, inputs, 1), x86::k2);
      if (step.opcode == kAnd) code_.kandb(destination, left, right);
      if (step.opcode == kAndNot) code_.kandnb(destination, right, left);
      if (step.opcode == kOr) code_.korb(destination, left, right);
      if (step.opcode == kXor) code_.kxorb(destination, left, right);
    }
    if (result.isValid()) code_.vpmovm2q(result, destination);
  }

  void emit_step(const Step& step, const x86::Vec& result, const std::array<x86::Vec, 4>& inputs) {
    const VectorEmitter::Operands operands = {inputs[0], inputs[1], inputs[2]};
    const auto& [a, b, c] = operands;
    const Mask mask = step.mask == kNoValue ? Mask() : get_mask(step, inputs, 3);
    switch (step.opcode) {
      case kIteration:
        return emit_iteration(result);
      case kCheck:
        return emit_check(get_mask(step, inputs, 0), mask);
      case kSelect:
        return vectors_.select_lanes(result, get_mask(step, inputs, 0), b, c);
      case kDecodeFloat:
        return vectors_.decode_floats(
            result, a,
            {registers_.allocate_temporary(), registers_.allocate_temporary(),
             registers_.allocate_temporary()});
      case kLoad:
        return emit_gather(step, result, operands, mask);
      case kLoadConsecutive:
      case kLoadDescending:
        vectors_.load_lanes(result, address_lanes(step), get_memory_mask(step, mask));
        if (is_descending(step.opcode)) vectors_.reverse_lanes(result, result);
        if (!is_tail_) return;
        vectors_.load_lanes(vectors_.get_scratch(),
                            x86::ptr(kPatternRegister, offsetof(LanePattern, permutation)));
        code_.vpermd(result, vectors_.get_scratch(), result);
        return;
      case kStoreConsecutive:
        return vectors_.store_lanes(address_lanes(step), b, get_memory_mask(step, mask));
      case kStoreDescending: {
        const x86::Vec reversed = registers_.allocate_temporary();
        vectors_.reverse_lanes(reversed, b);
        return vectors_.store_lanes(address_lanes(step), reversed, get_memory_mask(step, mask));
      }
      case kLoadPrivate:
        if (uses_pointer(step)) return vectors_.load_lanes(result, address_lanes(step), mask);
        if (mask) code_.vxorpd(result, result, result);
        return vectors_.gather_elements(result, address_private_words(step, a), mask);
      case kStorePrivate:
        if (uses_pointer(step)) return vectors_.store_lanes(address_lanes(step), b, mask);
        return vectors_.scatter_elements(address_private_words(step, a), b, mask);
      case kReduce:
        return emit_reduction(step, a, exclude_padding(mask));
      case kAny:
        code_.vorpd(get_accumulator(step), get_accumulator(step), a);
        return;
      default:
        return vectors_.emit_arithmetic(step, result, operands);
    }
  }

  x86::Vec get_accumulator(const Step& step) const {
    return std::ranges::find(accumulators_, &step, &Accumulator::first)->second;
  }

  /// The result may be the scratch register.
  Mask exclude_padding(const Mask& mask) {
    if (!is_tail_) return mask;
    x86::Vec lanes = vectors_.get_scratch();
    vectors_.load_lanes(lanes, x86::ptr(kPatternRegister, offsetof(LanePattern, mask)));
    if (mask) code_.vandpd(lanes, lanes, mask->as<x86::Vec>());
    return lanes;
  }

  /// The lanes of a consecutive access, in the order of memory.
  Mask get_memory_mask(const Step& step, const Mask& mask) {
    Mask lanes = exclude_padding(mask);
    if (!lanes || !is_descending(step.opcode)) return lanes;
    vectors_.reverse_lanes(vectors_.get_scratch(), lanes->as<x86::Vec>());
    return vectors_.get_scratch();
  }

  /// The address of the first register of the batch, for a consecutive or private access.
  void compute_pointer(const Step& step, const x86::Gpq& pointer) {
    const auto immediate = static_cast<int32_t>(step.immediate);
    const asmjit::Operand home = code_.get_home(step.operands[0]);
    if (is_private_access(step.opcode)) {
      code_.emit(x86::Inst::kIdImul, pointer, home, 8 * immediate);
      code_.add(pointer, address_invocation(offsetof(Invocation, private_memory)));
    } else if (is_descending(step.opcode)) {
      code_.imul(pointer, kBeginRegister, -8);
      code_.emit(x86::Inst::kIdAdd, pointer, home);
      code_.add(pointer, immediate);
      code_.sub(pointer, vectors_.get_register_size() - 8);
    } else {
      code_.emit(x86::Inst::kIdMov, pointer, home);
      code_.lea(pointer, x86::ptr(pointer, kBeginRegister, 3, immediate));
    }
  }

  x86::Mem address_lanes(const Step& step) {
    const Pointer* pointer = find_pointer(pointers_, step);
    if (pointer == nullptr) compute_pointer(step, rax);
    if (is_descending(step.opcode)) {
      if (pointer != nullptr) code_.mov(rax, pointer->gpr);
      code_.sub(rax, kLaneOffsetRegister);
      return x86::ptr(rax);
    }
    return x86::ptr(pointer == nullptr ? rax : pointer->gpr, kLaneOffsetRegister);
  }

  /// For a private access at varying `offsets`.
  x86::Mem address_private_words(const Step& step, const x86::Vec& offsets) {
    const x86::Vec indexes = vectors_.get_scratch();
    vectors_.broadcast_constant(indexes, step.immediate);
    code_.vpmuludq(indexes, indexes, offsets);
    code_.mov(rax, &kLanePatterns.back().lane_numbers);
    code_.vpaddq(indexes, indexes, x86::ptr(rax));
    code_.mov(rax, address_invocation(offsetof(Invocation, private_memory)));
    code_.add(rax, kLaneOffsetRegister);
    return x86::ptr(rax, indexes, 3);
  }

  void emit_iteration(const x86::Vec& result) {
    code_.mov(rax, kLaneOffsetRegister);
    code_.shr(rax, 3);
    code_.add(rax, kBeginRegister);
    code_.vmovq(result.xmm(), rax);
    code_.vpbroadcastq(result, result.xmm());
    code_.vpaddq(result, result, x86::ptr(kPatternRegister, offsetof(LanePattern, lane_numbers)));
  }

  void emit_check(const x86::Reg& condition, const Mask& mask) {
    if (mask && (mask->isKReg() || condition.isKReg())) {
      const x86::KReg passes = vectors_.convert_mask(condition);
      code_.kandnb(x86::k1, passes, vectors_.convert_mask(*mask, x86::k2));
      vectors_.extract_mask_bits(x86::k1);
      code_.test(eax, eax);
    } else if (mask) {
      code_.vandnpd(vectors_.get_scratch(), condition.as<x86::Vec>(), mask->as<x86::Vec>());
      vectors_.extract_mask_bits(vectors_.get_scratch());
      code_.test(eax, eax);
    } else {
      vectors_.extract_mask_bits(condition);
      code_.xor_(eax, (1 << vectors_.get_register_size() / 8) - 1);
    }
    code_.jnz(failure_);
  }

  void emit_gather(const Step& step, const x86::Vec& result,
                   const VectorEmitter::Operands& operands, const Mask& mask) {
    const asmjit::Label done = code_.newLabel();
    if (mask) {
      code_.vxorpd(result, result, result);
      vectors_.extract_mask_bits(*mask);
      code_.test(eax, eax);
      code_.jz(done);
    }
    const auto offset = static_cast<int32_t>(step.immediate);
    if (has_scalar_base(step, vectors_)) {
      code_.emit(x86::Inst::kIdMov, rax, code_.get_home(step.operands[0]));
      vectors_.gather_elements(result, x86::ptr(rax, operands[1], 3, offset), mask);
    } else if (step.operands[1] == kNoValue) {
      vectors_.gather_lanes(result, operands[0], offset, mask);
    } else {
      const x86::Vec addresses = vectors_.get_scratch();
      code_.vpsllq(addresses, operands[1], 3);
      code_.vpaddq(addresses, addresses, operands[0]);
      vectors_.gather_lanes(result, addresses, offset, mask);
    }
    code_.bind(done);
  }

  /// An inactive lane contributes the operand that leaves every total unchanged, also -0.0.
  void emit_reduction(const Step& step, x86::Vec terms, const Mask& mask) {
    if (mask) {
      const double zero = step.reducer == kFloatAdd ? -0.0 : 0.0;
      const x86::Vec selected = registers_.allocate_temporary();
      vectors_.broadcast_constant(
          selected, std::bit_cast<uint64_t>(step.reducer == kFloatMultiply ? 1 : zero));
      vectors_.select_lanes(selected, *mask, terms, selected);
      terms = selected;
    }
    vectors_.spill_lanes(terms);
    if (step.reducer == kAdd) {
      code_.mov(rax, address_frame(offsetof(Frame, lanes)));
      for (int offset = 8; offset < vectors_.get_register_size(); offset += 8)
        code_.add(rax, address_frame(offsetof(Frame, lanes) + offset));
      code_.add(address_argument(step.immediate), rax);
      return;
    }
    const x86::Xmm total = get_accumulator(step).xmm();
    for (int offset = 0; offset < vectors_.get_register_size(); offset += 8) {
      code_.emit(get_encoding(step.reducer).scalar, total, total,
                 address_frame(offsetof(Frame, lanes) + offset));
    }
    code_.vmovsd(address_argument(step.immediate), total);
  }

  using Accumulator = std::pair<const Step*, x86::Vec>;

  Emitter& code_;
  const std::vector<const Step*>& steps_;
  const bool is_last_;
  VectorEmitter vectors_;
  const MaskRegisters masks_;
  RegisterAllocator registers_;
  std::vector<Accumulator> accumulators_;
  const std::vector<Pointer> pointers_ = assign_pointers(steps_);
  asmjit::Label failure_;
  bool is_tail_ = false;
};

}  // namespace

std::vector<x86::Gpq> list_pointer_registers(const Block& block) {
  std::vector<x86::Gpq> gprs;
  for (const Pointer& pointer : assign_pointers(block.fused_steps)) gprs.push_back(pointer.gpr);
  return gprs;
}

void emit_lane_loop(Emitter& code, const Block& block) { LaneLoop(code, block).emit_loop(); }

}  // namespace alate::simd
