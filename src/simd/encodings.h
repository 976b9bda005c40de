#pragma once

#include "simd/emitter.h"

namespace alate::simd {

/// The x86 instructions at the core of an opcode, or kIdNone.
struct Encoding {
  asmjit::InstId scalar = x86::Inst::kIdNone;
  asmjit::InstId vector = x86::Inst::kIdNone;
  asmjit::Operand immediate;  ///< A rounding mode, a predicate, or none
};

inline Encoding get_encoding(Opcode opcode) {
  using enum Opcode;
  using enum x86::Inst::Id;
  using asmjit::Imm;
  switch (opcode) {
    // clang-format off
    case kAdd: return {kIdAdd, kIdVpaddq};
    case kSubtract: return {kIdSub, kIdVpsubq};
    case kAnd: return {kIdAnd, kIdVandpd};
    case kOr: return {kIdOr, kIdVorpd};
    case kXor: return {kIdXor, kIdVxorpd};
    case kShiftLeft: return {kIdShl, kIdVpsllq};
    case kShiftRight: return {kIdShr, kIdVpsrlq};
    case kShiftRightArithmetic: return {kIdSar, kIdVpsraq};
    case kRotateLeft: return {kIdRol, kIdVprolq};
    case kEqual: return {kIdNone, kIdVpcmpeqq};
    case kLess: return {kIdNone, kIdVpcmpq, Imm(x86::VPCmpImm::kLT)};
    case kLessUnsigned: return {kIdNone, kIdVpcmpuq, Imm(x86::VPCmpImm::kLT)};
    case kFloatAdd: return {kIdVaddsd, kIdVaddpd};
    case kFloatSubtract: return {kIdVsubsd, kIdVsubpd};
    case kFloatMultiply: return {kIdVmulsd, kIdVmulpd};
    case kFloatDivide: return {kIdVdivsd, kIdVdivpd};
    case kFloatMinimum: return {kIdVminsd, kIdVminpd};
    case kFloatMaximum: return {kIdVmaxsd, kIdVmaxpd};
    case kFloatEqual: return {kIdNone, kIdVcmppd, Imm(x86::VCmpImm::kEQ_OQ)};
    case kFloatLess: return {kIdNone, kIdVcmppd, Imm(x86::VCmpImm::kLT_OS)};
    case kFloatLessEqual: return {kIdNone, kIdVcmppd, Imm(x86::VCmpImm::kLE_OS)};
    case kSqrt: return {kIdVsqrtsd, kIdVsqrtpd};
    case kFloor: return {kIdVroundsd, kIdVroundpd, Imm(x86::RoundImm::kDown)};
    case kCeiling: return {kIdVroundsd, kIdVroundpd, Imm(x86::RoundImm::kUp)};
    case kTruncate: return {kIdVroundsd, kIdVroundpd, Imm(x86::RoundImm::kTrunc)};
    case kRound: return {kIdVroundsd, kIdVroundpd, Imm(x86::RoundImm::kNearest)};
    case kIntegerToFloat: return {kIdNone, kIdVcvtqq2pd};
    case kFloatToInteger: return {kIdNone, kIdVcvttpd2qq};
    default: return {};
      // clang-format on
  }
}

}  // namespace alate::simd
