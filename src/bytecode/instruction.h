#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

// This header specifies the bytecode. R[n] is register n of the current frame and K[n] is constant
// n. R[0] is the running closure and is never written; the arguments are R[1], R[2] and so on.
//
// A call passes the callee in R[b] and its arguments in R[b+1]...R[b+c], which become the callee's
// R[0]...R[c]. The return link occupies R[b-2] and R[b-1], so b is at least 3 and no register from
// b-2 up survives the call.
//
// An instruction either completes or has no effect. One that suspends or collects is executed
// again from its start. Calls, kLoop and those retries are the only safepoints.

namespace alate {

/// What an operand field means.
enum class Operand : uint8_t {
  kNone,
  kRead,      ///< A register that is read.
  kWrite,     ///< A register that is written, after all reads.
  kRange,     ///< The first of consecutive registers that are read; the opcode gives the count.
  kInteger,   ///< A signed 24-bit number.
  kCount,     ///< An argument count.
  kOffset,    ///< The jump target minus the index of the next instruction.
  kConstant,  ///< An index into the constants.
  kBuiltin,   ///< A BuiltinOperand.
  kFree,      ///< An index into the running closure's free variables.
  kGlobal,    ///< An index into the top-level variables that this code names.
  kChild,     ///< An index into the nested lambdas.
  kDynamic,   ///< A DynamicRegister.
};

/// Operand c of kCallBuiltin.
struct BuiltinOperand {
  static constexpr size_t kMaxArgumentCount = 0xFF;

  static constexpr BuiltinOperand decode(int64_t operand) {
    return {static_cast<size_t>(operand >> 8), static_cast<size_t>(operand) & kMaxArgumentCount};
  }
  constexpr int64_t encode() const {
    return static_cast<int64_t>(constant_index << 8 | argument_count);
  }

  size_t constant_index;  ///< Of the closure of a built-in procedure.
  size_t argument_count;
};

/// Per-process registers for Scheme code in lib/. Each starts as the empty list. Continuations do
/// not capture them.
enum class DynamicRegister : uint8_t {
  kHandlers,
  kParameters,  ///< A list of (ref of the parameter . value), searched when a parameter is called.
  kWinders,
  kProcessLocals,  ///< An association list of per-process state; see CallContext.
  kReadClock,      ///< The number of reads of shared cells, if any; see CellAccessLog.
};
inline constexpr int kDynamicRegisterCount = 5;

// X(name, a, b, c, procedure). An opcode with a `procedure` is a primitive: it is equivalent to
// calling that built-in procedure on its kRead operands, which is how it handles uncommon cases.
// One with no kWrite operand discards the result.
// clang-format off
#define ALATE_OPCODES(X)                                                                           \
  X(Move, kWrite, kRead, kNone, "")            /* R[a] = R[b] */                                   \
  X(LoadConstant, kWrite, kNone, kConstant, "") /* R[a] = K[c] */                                  \
  X(LoadInteger, kWrite, kNone, kInteger, "")  /* R[a] = c */                                      \
  X(LoadFree, kWrite, kNone, kFree, "")        /* R[a] = free variable c */                        \
  X(LoadGlobal, kWrite, kNone, kGlobal, "")    /* Raises if unbound; reads through a cell */       \
  X(LoadGlobalCell, kWrite, kNone, kGlobal, "") /* Raises if unbound; R[a] = the slot itself */    \
  X(LoadDynamic, kWrite, kNone, kDynamic, "")                                                      \
  X(StoreDynamic, kRead, kNone, kDynamic, "")                                                      \
  X(MakeClosure, kWrite, kRange, kChild, "")   /* The child's free variables are R[b]... */        \
  X(SetFree, kRead, kRead, kCount, "")         /* Free variable c of closure R[a] = R[b] */        \
  X(MakeVariable, kWrite, kRead, kConstant, "") /* A cell named K[c] that holds R[b] */            \
  X(MakeRecord, kWrite, kRange, kConstant, "") /* Of RecordType K[c]; the fields are R[b]... */    \
  X(IsRecord, kWrite, kRead, kConstant, "")    /* Whether the RecordType K[c] accepts R[b] */      \
  X(RecordRef, kWrite, kRead, kCount, "")      /* Field c of any record R[b] that has one */       \
  X(RecordSet, kRead, kRead, kCount, "")       /* Field c of any record R[a] = R[b] */             \
  X(Jump, kNone, kNone, kOffset, "")           /* A backward jump of any kind must target kLoop */ \
  X(JumpIfFalse, kRead, kNone, kOffset, "")    /* Fastest directly after the predicate */          \
  X(JumpIfTrue, kRead, kNone, kOffset, "")                                                         \
  X(Loop, kNone, kNone, kNone, "")             /* The head of a loop; consumes fuel */             \
  X(Call, kWrite, kRange, kCount, "")          /* R[a] = R[b](R[b+1]...R[b+c]) */                  \
  X(TailCall, kNone, kRange, kCount, "")       /* Return R[b](R[b+1]...R[b+c]) */                  \
  X(TailApply, kRead, kRead, kNone, "")        /* Return (apply R[a] R[b]) */                      \
  X(CallBuiltin, kWrite, kRange, kBuiltin, "") /* Arguments from R[b]; all registers survive */    \
  X(Return, kRead, kNone, kNone, "")                                                               \
  X(CaptureFrames, kWrite, kNone, kNone, "")   /* R[a] = the frames that this frame returns to */  \
  X(ReturnToFrames, kRead, kRead, kNone, "")   /* Return R[b] to the captured frames R[a] */       \
  X(AddInteger, kWrite, kRead, kInteger, "")   /* R[a] = (+ R[b] c) */                             \
  X(Add, kWrite, kRead, kRead, "+")                                                                \
  X(Subtract, kWrite, kRead, kRead, "-")                                                           \
  X(Multiply, kWrite, kRead, kRead, "*")                                                           \
  X(Divide, kWrite, kRead, kRead, "/")                                                             \
  X(Quotient, kWrite, kRead, kRead, "quotient")                                                    \
  X(Remainder, kWrite, kRead, kRead, "remainder")                                                  \
  X(Modulo, kWrite, kRead, kRead, "modulo")                                                        \
  X(NumberEqual, kWrite, kRead, kRead, "=")                                                        \
  X(Less, kWrite, kRead, kRead, "<")                                                               \
  X(LessOrEqual, kWrite, kRead, kRead, "<=")                                                       \
  X(Greater, kWrite, kRead, kRead, ">")                                                            \
  X(GreaterOrEqual, kWrite, kRead, kRead, ">=")                                                    \
  X(IsEq, kWrite, kRead, kRead, "eq?")                                                             \
  X(IsEqv, kWrite, kRead, kRead, "eqv?")                                                           \
  X(IsPair, kWrite, kRead, kNone, "pair?")                                                         \
  X(IsNull, kWrite, kRead, kNone, "null?")                                                         \
  X(Not, kWrite, kRead, kNone, "not")                                                              \
  X(Cons, kWrite, kRead, kRead, "cons")                                                            \
  X(Car, kWrite, kRead, kNone, "car")                                                              \
  X(Cdr, kWrite, kRead, kNone, "cdr")                                                              \
  X(SetCar, kRead, kRead, kNone, "set-car!")                                                       \
  X(SetCdr, kRead, kRead, kNone, "set-cdr!")                                                       \
  X(VectorLength, kWrite, kRead, kNone, "vector-length")                                           \
  X(VectorRef, kWrite, kRead, kRead, "vector-ref")                                                 \
  X(VectorSet, kRead, kRead, kRead, "vector-set!")                                                 \
  X(F64VectorRef, kWrite, kRead, kRead, "f64vector-ref")                                           \
  X(F64VectorSet, kRead, kRead, kRead, "f64vector-set!")                                           \
  X(IsUnsharedVariable, kWrite, kRead, kNone, "%unshared-variable?")                               \
  X(VariableRef, kWrite, kRead, kNone, "%variable-ref")                                            \
  X(VariableSet, kRead, kRead, kNone, "%variable-set!")
// clang-format on

enum class Opcode : uint8_t {
#define ALATE_OPCODE_ENUMERATOR(name, a, b, c, procedure) k##name,
  ALATE_OPCODES(ALATE_OPCODE_ENUMERATOR)
#undef ALATE_OPCODE_ENUMERATOR
};

struct OpcodeInfo {
  std::string_view name;
  Operand operands[3];
  std::string_view procedure;
};

inline constexpr OpcodeInfo kOpcodeInfos[] = {
#define ALATE_OPCODE_INFO(name, a, b, c, procedure) \
  {#name, {Operand::a, Operand::b, Operand::c}, procedure},
    ALATE_OPCODES(ALATE_OPCODE_INFO)
#undef ALATE_OPCODE_INFO
};
inline constexpr size_t kOpcodeCount = std::size(kOpcodeInfos);

constexpr const OpcodeInfo& get_opcode_info(Opcode opcode) {
  return kOpcodeInfos[static_cast<size_t>(opcode)];
}

/// Whether execution can continue with the following instruction.
constexpr bool can_fall_through(Opcode opcode) {
  return opcode != Opcode::kJump && opcode != Opcode::kTailCall && opcode != Opcode::kTailApply &&
         opcode != Opcode::kReturn && opcode != Opcode::kReturnToFrames;
}

/// The opcode for a call of the built-in `procedure` with `argument_count` arguments, if any.
constexpr std::optional<Opcode> find_primitive(std::string_view procedure, size_t argument_count) {
  for (size_t index = 0; index < kOpcodeCount; ++index) {
    if (procedure.empty() || kOpcodeInfos[index].procedure != procedure) continue;
    size_t read_count = 0;
    for (const Operand kind : kOpcodeInfos[index].operands) read_count += kind == Operand::kRead;
    if (read_count == argument_count) return static_cast<Opcode>(index);
  }
  return std::nullopt;
}

/// From the low byte up: the opcode, a and b (16 bits, unsigned) and c (24 bits, signed).
class Instruction {
 public:
  static constexpr int32_t kMaxC = (1 << 23) - 1;

  Instruction() = default;
  constexpr explicit Instruction(Opcode opcode, uint16_t a = 0, uint16_t b = 0, int32_t c = 0)
      : bits_(static_cast<uint64_t>(opcode) | uint64_t{a} << 8 | uint64_t{b} << 24 |
              static_cast<uint64_t>(c) << 40) {}

  constexpr Opcode get_opcode() const { return static_cast<Opcode>(bits_); }
  constexpr uint16_t get_a() const { return static_cast<uint16_t>(bits_ >> 8); }
  constexpr uint16_t get_b() const { return static_cast<uint16_t>(bits_ >> 24); }
  constexpr int64_t get_c() const { return static_cast<int64_t>(bits_) >> 40; }
  /// Operand a, b or c for `position` 0, 1 or 2.
  constexpr int64_t get_operand(int position) const {
    return position == 0 ? get_a() : position == 1 ? get_b() : get_c();
  }

  friend constexpr bool operator==(Instruction, Instruction) = default;

 private:
  uint64_t bits_;
};

}  // namespace alate
