#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

/// The loop compiler's intermediate representation: one iteration of a loop, as a linear list of
/// predicated SSA instructions. An executor runs it on a *batch* of consecutive iterations, one in
/// each *lane*. Every value is an untyped 64-bit word: an integer, an address, the bits of a Value
/// or of a double, or a *mask* (kTrueMask or 0). A value is *uniform* if all lanes share it, and
/// otherwise *varying*; see find_varying_values.
///
/// A valid program keeps these invariants:
/// 1. It has one kBody, outside any region. The instructions before it are uniform.
/// 2. An operand precedes its use, except the second operand of kPhi. Regions nest. A value stays
///    visible after the end of its region.
/// 3. After kBody, effects are outside any region, and only effects and constants follow the first
///    effect. Hence an iteration takes effect completely or not at all. Before kBody, kStore and
///    kReduce may be anywhere, and take effect once and immediately.
/// 4. The result does not depend on the size of a batch: no iteration loads a word that an earlier
///    one stores, and two effect instructions never update one word from different iterations.
///    Only kReduce updates a word that kArgument reads.
/// 5. A uniform load or call is made safe by its mask or by checks of uniform conditions,
///    because it may run ahead of the checks of varying conditions.
namespace alate::simd {

/// The index of the defining instruction.
using ValueId = int32_t;
inline constexpr ValueId kNoValue = -1;
inline constexpr uint64_t kTrueMask = ~uint64_t{0};
/// A signalling NaN, which no Value holds.
inline constexpr uint64_t kNoFloat = 0x7FF0'0000'0000'0BAD;

/// A function whose effects, if any, are limited to memory that its iteration owns.
/// `context` is Invocation::context.
using Callback = uint64_t (*)(void* context, uint64_t a, uint64_t b, uint64_t c);

/// `a`, `b` and `c` are the operands. Arithmetic is defined for all inputs, and needs no mask.
enum class Opcode : uint8_t {
  kConstant,   ///< immediate, also in a skipped region
  kArgument,   ///< arguments[immediate] at the start of the run, also in a skipped region
  kIteration,  ///< The number of the lane's iteration, in [begin, end)
  kCopy,       ///< a
  kSelect,     ///< b if the mask a is true, and otherwise c

  // Integers and masks.
  kAdd,         ///< Wraps
  kSubtract,    ///< Wraps
  kMultiply,    ///< INT64_MIN if the product overflows, so kFitsFixnum detects that
  kQuotient,    ///< Truncates and wraps; 0 if b is 0
  kRemainder,   ///< Has the sign of a; 0 if b is 0
  kModulo,      ///< Has the sign of b; 0 if b is 0
  kAnd,         ///< a & b
  kAndNot,      ///< a & ~b
  kOr,          ///< a | b
  kXor,         ///< a ^ b
  kShiftLeft,   ///< a by immediate, which is in [0, 63], as for the next three
  kShiftRight,  ///< Logical
  kShiftRightArithmetic,
  kRotateLeft,
  kEqual,         ///< The mask of a == b
  kLess,          ///< Signed
  kLessUnsigned,  ///< A bounds check
  kFitsFixnum,    ///< The mask of -2^62 <= a < 2^62

  // Doubles. The sign and payload of a NaN result are unspecified.
  kFloatAdd,
  kFloatSubtract,
  kFloatMultiply,
  kFloatDivide,
  kFloatMinimum,  ///< Scheme's (min a b): NaN if either is, and a if they are equal
  kFloatMaximum,
  kFloatEqual,  ///< False for NaN, as are the next two
  kFloatLess,
  kFloatLessEqual,
  kSqrt,
  kFloor,
  kCeiling,
  kTruncate,
  kRound,           ///< Ties to even
  kIntegerToFloat,  ///< Rounds to nearest
  kFloatToInteger,  ///< Truncates; INT64_MIN for NaN or out of range

  // The functions of src/math.
  kExp,
  kLog,
  kSin,
  kCos,
  kTan,
  kAsin,
  kAcos,
  kAtan,
  kNormalCdf,
  kNormalQuantile,
  kPow,
  kAtan2,
  kRandomWord,  ///< Word number c of math::RandomGenerator(a, b)

  /// The double of the Value a, immediate or boxed, and otherwise kNoFloat. It needs no mask, but
  /// reads memory, so a must be a valid Value in every lane.
  kDecodeFloat,

  // These instructions and the effects apply to the lanes in which `mask` is true, or to all lanes
  // if it is kNoValue. In the other lanes they access no memory, and a varying result is 0.
  kCheck,            ///< Fails the batch unless the mask a is true
  kLoad,             ///< The word at a + 8 * b + immediate, aligned or not; b may be kNoValue
  kLoadConsecutive,  ///< The word at a + 8 * iteration + immediate, for a uniform a
  kLoadDescending,   ///< The word at a - 8 * iteration + immediate, for a uniform a
  kLoadPrivate,      ///< Word a of the lane's private memory. A uniform a must always be in range.
  kStorePrivate,     ///< Stores b there. Not an effect: private memory lasts for one iteration.
  /// Stores c at a + 8 * b + immediate. Not an effect: the word must belong to one iteration, which
  /// sees the store at once.
  kStoreOwned,
  kCall,  ///< The Callback at the address `immediate`, applied to a, b and c
  /// As kCall, if the result depends only on the operands, of which the varying ones keep their
  /// values throughout the iteration. The results for recent uniform operands are reused.
  kCallCached,
  /// As kCall of Formula::evaluate_lane, for a uniform c. The result in masked lanes is
  /// unspecified.
  kCallFormula,

  // Effects. Each processes its lanes in the order of their iterations.
  kStore,             ///< Stores c at a + 8 * b + immediate; b may be kNoValue
  kStoreConsecutive,  ///< Stores b at a + 8 * iteration + immediate, for a uniform a
  kStoreDescending,   ///< Stores b at a - 8 * iteration + immediate, for a uniform a
  /// arguments[immediate] = reducer(arguments[immediate], a). The reducer is kAdd, kFloatAdd,
  /// kFloatSubtract, kFloatMultiply, kFloatMinimum, kFloatMaximum, or kCopy, which keeps a.
  kReduce,

  // Structure.
  kBody,     ///< What precedes it runs once per Kernel::run, and what follows it once per batch
  kIf,       ///< Skips to its kEndIf if the mask a is false in all lanes. Skipped values are 0.
  kEndIf,    ///< The region masks nothing: its loads and checks need their own masks.
  kLoop,     ///< Starts a region that runs at least once, in all lanes
  kPhi,      ///< Directly after kLoop or a kPhi: a in the first pass, then the previous pass's b
  kEndLoop,  ///< Repeats the region if the mask a is true in any lane

  // Only for the passes of this layer.
  kWhile,  ///< Leaves the innermost loop if the mask a is false in all lanes
  kAny,    ///< The uniform mask of whether the mask a is true in any lane
};
inline constexpr size_t kOpcodeCount = static_cast<size_t>(Opcode::kAny) + 1;

struct Instruction {
  Opcode opcode;
  std::array<ValueId, 3> operands = {kNoValue, kNoValue, kNoValue};
  ValueId mask = kNoValue;
  int64_t immediate = 0;
  Opcode reducer = Opcode::kCopy;  ///< For kReduce
  /// Of a kStore, or of a kLoad, which zero-extends. Only nests access less than a word.
  uint8_t byte_count = sizeof(uint64_t);

  /// The operands and the mask, some of which may be kNoValue.
  std::array<ValueId, 4> get_inputs() const {
    return {operands[0], operands[1], operands[2], mask};
  }
  friend auto operator<=>(const Instruction&, const Instruction&) = default;
};

struct Program {
  std::vector<Instruction> instructions;

  ValueId append(const Instruction& instruction) {
    instructions.push_back(instruction);
    return static_cast<ValueId>(instructions.size() - 1);
  }
  ValueId append(Opcode opcode, ValueId a = kNoValue, ValueId b = kNoValue, ValueId c = kNoValue) {
    return append({.opcode = opcode, .operands = {a, b, c}});
  }
};

/// Whether the result depends only on the operands and the immediate.
constexpr bool is_arithmetic(Opcode opcode) {
  return opcode >= Opcode::kCopy && opcode <= Opcode::kRandomWord;
}
constexpr bool is_comparison(Opcode opcode) {
  return (opcode >= Opcode::kEqual && opcode <= Opcode::kFitsFixnum) ||
         (opcode >= Opcode::kFloatEqual && opcode <= Opcode::kFloatLessEqual);
}
constexpr bool has_float_operands(Opcode opcode) {
  return opcode >= Opcode::kFloatAdd && opcode <= Opcode::kFloatToInteger &&
         opcode != Opcode::kIntegerToFloat;
}
constexpr bool has_float_result(Opcode opcode) {
  return (opcode >= Opcode::kFloatAdd && opcode <= Opcode::kFloatMaximum) ||
         (opcode >= Opcode::kSqrt && opcode <= Opcode::kIntegerToFloat);
}
constexpr bool is_effect(Opcode opcode) {
  return opcode >= Opcode::kStore && opcode <= Opcode::kReduce;
}
constexpr bool is_descending(Opcode opcode) {
  return opcode == Opcode::kLoadDescending || opcode == Opcode::kStoreDescending;
}
constexpr bool is_consecutive(Opcode opcode) {
  return opcode == Opcode::kLoadConsecutive || opcode == Opcode::kStoreConsecutive ||
         is_descending(opcode);
}
constexpr bool is_private_access(Opcode opcode) {
  return opcode == Opcode::kLoadPrivate || opcode == Opcode::kStorePrivate;
}
constexpr bool has_result(Opcode opcode) {
  return (opcode < Opcode::kStore && opcode != Opcode::kCheck && opcode != Opcode::kStorePrivate &&
          opcode != Opcode::kStoreOwned) ||
         opcode == Opcode::kPhi;
}

/// The result of an instruction for which is_arithmetic holds.
uint64_t evaluate_arithmetic(Opcode opcode, uint64_t a, uint64_t b, uint64_t c, int64_t immediate);

/// For each instruction, whether it is varying: an effect after kBody, kIteration,
/// a consecutive, private or owned access, or one with a varying operand. A varying `mask` does not
/// count: a uniform load or check runs if the mask is true in any lane.
std::vector<bool> find_varying_values(const Program& program);

/// Describes the first violation of invariants 1 to 3, or returns an empty string.
std::string find_violation(const Program& program);

std::string_view get_opcode_name(Opcode opcode);

/// One line per instruction. Uniform values are named u0, u1, ..., and varying ones v0, v1, ...
std::string print_program(const Program& program);

}  // namespace alate::simd
