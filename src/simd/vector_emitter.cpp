#include "simd/vector_emitter.h"

#include <bit>

#include "simd/encodings.h"
#include "simd/float_layout.h"

namespace alate::simd {
namespace {

using enum Opcode;
using x86::k1;

constexpr uint64_t kSignBit = uint64_t{1} << 63;

/// On the Intel CPUs before AMX, microcode makes a gather several times slower than scalar loads.
/// On AMD's they are equally fast. See journal/loop-short-blocks.md.
bool has_fast_gather_instruction() {
  static const bool is_fast = asmjit::CpuInfo::host().features().x86().hasAMX_TILE();
  return is_fast;
}

}  // namespace

bool has_vector_instructions(const Step& step) {
  switch (step.opcode) {
    case kMultiply:
    case kFloatToInteger:
      return step.instruction_set == math::InstructionSet::kAvx512;
    case kQuotient:
    case kRemainder:
    case kModulo:
      return false;
    case kLoad:
    case kLoadConsecutive:
    case kLoadDescending:
    case kStoreConsecutive:
    case kStoreDescending:
      return fits_int32(step.immediate);
    case kLoadPrivate:
    case kStorePrivate:
      return !step.sources[0].is_varying ||
             (step.instruction_set == math::InstructionSet::kAvx512 &&
              has_fast_gather_instruction());
    case kReduce:
      return step.reducer == kAdd || (step.reducer >= kFloatAdd && step.reducer <= kFloatMultiply);
    default:
      return step.opcode < kExp || step.opcode == kCheck || step.opcode == kAny ||
             step.opcode == kDecodeFloat;
  }
}

bool VectorEmitter::has_fast_gather() const { return has_avx512_ && has_fast_gather_instruction(); }

x86::KReg VectorEmitter::convert_mask(const x86::Reg& mask, const x86::KReg& destination) {
  if (mask.isKReg()) return mask.as<x86::KReg>();
  code_.vpmovq2m(destination, mask.as<x86::Vec>());
  return destination;
}

void VectorEmitter::broadcast_constant(const x86::Vec& result, uint64_t word) {
  code_.vbroadcastsd(result, code_.intern_constant(word));
}

void VectorEmitter::broadcast_uniform(const x86::Vec& result, ValueId value) {
  const asmjit::Operand home = code_.get_home(value);
  const bool needs_move = home.isReg() && !has_avx512_;
  if (needs_move) code_.vmovq(result.xmm(), home.as<x86::Gpq>());
  code_.emit(x86::Inst::kIdVpbroadcastq, result, needs_move ? asmjit::Operand(result.xmm()) : home);
}

void VectorEmitter::select_lanes(const x86::Vec& result, const x86::Reg& mask,
                                 const x86::Vec& selected, const x86::Vec& otherwise) {
  if (mask.isKReg()) {
    code_.k(mask.as<x86::KReg>()).vblendmpd(result, otherwise, selected);
  } else if (has_avx512_) {
    constexpr int kSecondSelectsThird = 0xB8;
    if (result != otherwise) code_.vmovapd(result, otherwise);
    code_.vpternlogq(result, mask.as<x86::Vec>(), selected, kSecondSelectsThird);
  } else {
    code_.vblendvpd(result, otherwise, selected, mask.as<x86::Vec>());
  }
}

void VectorEmitter::load_lanes(const x86::Vec& result, const x86::Mem& source, const Mask& mask) {
  if (!mask) {
    code_.vmovupd(result, source);
  } else if (has_avx512_) {
    const x86::KReg lanes = convert_mask(*mask);
    code_.k(lanes).z().vmovupd(result, source);
  } else {
    code_.vmaskmovpd(result, mask->as<x86::Vec>(), source);
  }
}

void VectorEmitter::store_lanes(const x86::Mem& destination, const x86::Vec& value,
                                const Mask& mask) {
  if (!mask) {
    code_.vmovupd(destination, value);
  } else if (has_avx512_) {
    const x86::KReg lanes = convert_mask(*mask);
    code_.k(lanes).vmovupd(destination, value);
  } else {
    code_.vmaskmovpd(destination, mask->as<x86::Vec>(), value);
  }
}

void VectorEmitter::spill_lanes(const x86::Vec& value) {
  // Intel CPUs do not forward the upper half of a 64-byte store to a smaller load.
  code_.vmovupd(x86::ptr(kFrameRegister, offsetof(Frame, lanes)), value.ymm());
  if (has_avx512_)
    code_.vextractf64x4(x86::ptr(kFrameRegister, offsetof(Frame, lanes) + 32), value, 1);
}

void VectorEmitter::gather_lanes(const x86::Vec& result, const x86::Vec& addresses, int32_t offset,
                                 const Mask& mask) {
  if (has_fast_gather()) {
    code_.xor_(x86::eax, x86::eax);
    return gather_elements(result, x86::ptr(x86::rax, addresses, 0, offset), mask);
  }
  if (mask) {
    static constexpr uint64_t kZeroWord = 0;
    broadcast_constant(result, reinterpret_cast<uint64_t>(&kZeroWord) - offset);
    select_lanes(result, *mask, addresses, result);
  }
  spill_lanes(mask ? result : addresses);
  for (size_t index = 0; index < static_cast<size_t>(get_register_size()) / 16; ++index) {
    const x86::Xmm pair = (index == 0 ? result : get_scratch()).xmm();
    code_.mov(x86::rax, address_frame(offsetof(Frame, lanes) + 16 * index));
    code_.vmovsd(pair, x86::qword_ptr(x86::rax, offset));
    code_.mov(x86::rax, address_frame(offsetof(Frame, lanes) + 16 * index + 8));
    code_.vmovhpd(pair, pair, x86::qword_ptr(x86::rax, offset));
    if (index == 0) continue;
    has_avx512_ ? code_.vinsertf64x2(result, result, pair, index)
                : code_.vinsertf128(result, result, pair, index);
  }
}

void VectorEmitter::copy_element_mask(const Mask& mask) {
  if (!mask) {
    code_.kxnorw(x86::k2, x86::k0, x86::k0);
  } else if (const x86::KReg lanes = convert_mask(*mask, x86::k2); lanes != x86::k2) {
    code_.kmovw(x86::k2, lanes);
  }
}

void VectorEmitter::gather_elements(const x86::Vec& result, const x86::Mem& address,
                                    const Mask& mask) {
  copy_element_mask(mask);
  if (!mask) code_.vxorpd(result, result, result);  // It would wait for the previous content.
  code_.k(x86::k2).vpgatherqq(result, address);
}

void VectorEmitter::scatter_elements(const x86::Mem& address, const x86::Vec& value,
                                     const Mask& mask) {
  copy_element_mask(mask);
  code_.k(x86::k2).vpscatterqq(address, value);
}

void VectorEmitter::decode_floats(const x86::Vec& result, const x86::Vec& values,
                                  const Operands& temporaries) {
  const auto& [mask, word, constant] = temporaries;
  const auto test_bits = [&, mask = mask, constant = constant](const x86::Vec& source,
                                                               uint64_t bits, uint64_t expected) {
    broadcast_constant(constant, bits);
    code_.vandpd(get_scratch(), source, constant);
    if (expected != bits) broadcast_constant(constant, expected);
    if (!has_avx512_) {
      code_.vpcmpeqq(mask, get_scratch(), constant);
      return x86::Reg(mask);
    }
    code_.vpcmpeqq(k1, get_scratch(), constant);
    return x86::Reg(k1);
  };
  const auto load_word = [&, word = word](int32_t offset, const x86::Reg& lanes) {
    code_.vxorpd(word, word, word);
    gather_lanes(word, values, offset, lanes);
  };
  const asmjit::Label done = code_.newLabel();
  emit_arithmetic({{.opcode = kRotateLeft, .immediate = kFloatDecodingRotation}}, result, {values});
  broadcast_constant(constant, Value::kFloatBias);
  code_.vpsubq(result, result, constant);
  const x86::Reg is_immediate = test_bits(values, kImmediateFloatTag, kImmediateFloatTag);
  extract_mask_bits(is_immediate);
  code_.cmp(x86::eax, (1 << get_register_size() / 8) - 1);
  code_.je(done);

  broadcast_constant(word, kNoFloat);
  select_lanes(word, is_immediate, result, word);
  code_.vmovapd(result, word);
  load_word(kHeaderOffset, test_bits(values, Value::kTagMask, Value::kObjectTag));
  const x86::Reg is_boxed = test_bits(word, UINT16_MAX, kFloatHeader);
  load_word(kBoxedFloatOffset, is_boxed);
  select_lanes(result, is_boxed, word, result);
  code_.bind(done);
}

void VectorEmitter::reverse_lanes(const x86::Vec& result, const x86::Vec& value) {
  constexpr int kReversedQuarters = 0x1B;
  constexpr int kReversedPairs = 0x55;
  if (has_avx512_) {
    code_.vshuff64x2(result, value, value, kReversedQuarters);
    code_.vpermilpd(result, result, kReversedPairs);
  } else {
    code_.vpermpd(result, value, kReversedQuarters);
  }
}

void VectorEmitter::extract_mask_bits(const x86::Reg& mask) {
  has_avx512_ ? code_.kmovb(x86::eax, convert_mask(mask))
              : code_.vmovmskpd(x86::eax, mask.as<x86::Vec>());
}

bool VectorEmitter::emit_avx512_sequence(const Step& step, const x86::Vec& result,
                                         const Operands& operands) {
  const auto& [a, b, c] = operands;
  const x86::Vec scratch = get_scratch();
  const Encoding encoding = get_encoding(step.opcode);
  switch (step.opcode) {
    case kMultiply:
      // The wrapped product is within 2^12 of the product of the doubles, or about 2^64 from it.
      code_.vcvtqq2pd(scratch, a);
      code_.vcvtqq2pd(result, b);
      code_.vmulpd(scratch, scratch, result);
      code_.vpmullq(result, a, b);
      code_.vcvtqq2pd(result, result);
      code_.vsubpd(scratch, scratch, result);
      code_.vmulpd(scratch, scratch, scratch);
      code_.vcmppd(k1, scratch, code_.intern_constant(std::bit_cast<uint64_t>(0x1p100))._1to8(),
                   x86::VCmpImm::kGT_OQ);
      code_.vpmullq(result, a, b);
      code_.k(k1).vbroadcastsd(result, code_.intern_constant(kSignBit));
      return true;
    case kFitsFixnum: {
      constexpr int kFirstEqualsSecond = 0xC3;
      code_.vpaddq(result, a, a);
      code_.vpternlogq(result, a, a, kFirstEqualsSecond);
      code_.vpsraq(result, result, 63);
      return true;
    }
    case kFloatMinimum:
    case kFloatMaximum: {
      constexpr uint64_t kCopyNanInputs = 0x11;
      code_.emit(encoding.vector, result, b, a);
      code_.vfixupimmpd(result, b, code_.intern_constant(kCopyNanInputs)._1to8(), 0);
      return true;
    }
    default:
      if (encoding.vector != x86::Inst::kIdVroundpd) return false;
      code_.emit(x86::Inst::kIdVrndscalepd, result, a, encoding.immediate);
      return true;
  }
}

bool VectorEmitter::emit_avx2_sequence(const Step& step, const x86::Vec& result,
                                       const Operands& operands) {
  const auto& [a, b, c] = operands;
  const x86::Vec scratch = get_scratch();
  switch (step.opcode) {
    case kShiftRightArithmetic:
      broadcast_constant(scratch, kSignBit >> step.immediate);
      code_.vpsrlq(result, a, step.immediate);
      code_.vxorpd(result, result, scratch);
      code_.vpsubq(result, result, scratch);
      return true;
    case kRotateLeft:
      code_.vpsllq(result, a, step.immediate);
      code_.vpsrlq(scratch, a, 64 - step.immediate);
      code_.vorpd(result, result, scratch);
      return true;
    case kLess:
      code_.vpcmpgtq(result, b, a);
      return true;
    case kLessUnsigned:
      broadcast_constant(scratch, kSignBit);
      code_.vxorpd(result, a, scratch);
      code_.vxorpd(scratch, b, scratch);
      code_.vpcmpgtq(result, scratch, result);
      return true;
    case kFitsFixnum:
      broadcast_constant(scratch, kTrueMask);
      code_.vpaddq(result, a, a);
      code_.vxorpd(result, result, a);
      code_.vpcmpgtq(result, result, scratch);
      return true;
    case kFloatMinimum:
    case kFloatMaximum:
      code_.emit(get_encoding(step.opcode).vector, result, b, a);
      code_.vcmppd(scratch, b, b, x86::VCmpImm::kUNORD_Q);
      code_.vorpd(result, result, scratch);
      return true;
    case kIntegerToFloat: {
      // Each half becomes the fraction of a double. Only the final addition rounds.
      constexpr int kLowHalves = 0x55;
      broadcast_constant(scratch, std::bit_cast<uint64_t>(0x1p84 + 0x1p63));
      code_.vpsrlq(result, a, 32);
      code_.vxorpd(result, result, scratch);
      broadcast_constant(scratch, std::bit_cast<uint64_t>(0x1p84 + 0x1p63 + 0x1p52));
      code_.vsubpd(result, result, scratch);
      broadcast_constant(scratch, std::bit_cast<uint64_t>(0x1p52));
      code_.vpblendd(scratch, scratch, a, kLowHalves);
      code_.vaddpd(result, result, scratch);
      return true;
    }
    default:
      return false;
  }
}

void VectorEmitter::emit_arithmetic(const Step& step, const x86::Vec& result,
                                    const Operands& operands) {
  if (has_avx512_ ? emit_avx512_sequence(step, result, operands)
                  : emit_avx2_sequence(step, result, operands)) {
    return;
  }
  const auto& [a, b, c] = operands;
  Encoding encoding = get_encoding(step.opcode);
  if (step.opcode >= kShiftLeft && step.opcode <= kRotateLeft) {
    encoding.immediate = asmjit::Imm(step.immediate);
  }
  if (step.opcode == kCopy) {
    code_.vmovapd(result, a);

  } else if (step.opcode == kAndNot) {
    code_.vandnpd(result, b, a);
  } else if (step.operands[1] == kNoValue) {
    code_.emit(encoding.vector, result, a, encoding.immediate);
  } else {
    code_.emit(encoding.vector, result, a, b, encoding.immediate);
  }
}

}  // namespace alate::simd
