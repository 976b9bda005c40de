#pragma once

#include <span>
#include <string_view>

#include "bytecode/builtin.h"
#include "jit/compiler.h"

// The functions that compile instructions.
namespace alate::jit {

// instructions.cpp

/// Compiles the current instruction, and either advances to another or ends the fragment.
void compile_instruction(Compiler& compiler);

// type_tests.cpp

/// Whether the value in `slot` counts as true, if that is known.
std::optional<bool> get_truth(const Slot& slot);

/// Whether `eqv?` and `equal?` are `eq?` when one operand has `type`.
bool has_only_identity(Type type);

/// Sets the zero flag if `value` has `type`. For kFloat, it must also be immediate.
void emit_type_test(Assembler& code, const x86::Gp& value, Type type);
void emit_object_test(Assembler& code, const x86::Gp& value, ObjectType type);

/// Returns the type of `slot`. If it is unknown, this guards that it is the type of the sample.
/// Returns kUnknown if that is not possible, in which case the fragment may have ended.
Type specialize_type(Compiler& compiler, int slot);

/// Guards that `slot` has `type`, for an instruction whose general case handles every other type.
/// Returns false if the caller must compile that general case.
[[nodiscard]] bool expect_type(Compiler& compiler, int slot, Type type);

/// Guards that the closure in `slot` has the code of its sample, unless its code is known. Returns
/// the code, or nullptr if the sample is not a closure.
CodeInfo* specialize_code(Compiler& compiler, int slot);

void compile_record_test(Compiler& compiler, int result, int slot, Value record_type);
/// The types that a record test accepts besides the expected one.
enum class RecordTypeMatch : uint8_t { kExact, kQualifiedForms, kQualifiedAndUnqualifiedForms };
/// Tests for the record type in `type`, a register or memory operand. A match teaches the compiler
/// the Slot::detail `detail`, unless that is zero.
void emit_record_test(Compiler& compiler, int result, int slot, const asmjit::Operand& type,
                      Value type_sample, uint64_t detail, RecordTypeMatch match);

// objects.cpp

/// Sets `result` to a new object or closure whose slots have the values of `fields`.
void compile_allocation(Compiler& compiler, int result, ObjectType type,
                        std::span<const int> fields, uint64_t header_flags = 0);
/// Uses the first temporary.
void compile_list_allocation(Compiler& compiler, int result, std::span<const int> elements);
/// Sets `result` to word `index`, counting any header, of the `tag`ged pointer in `object`.
void compile_word_load(Compiler& compiler, int result, int object, uint64_t tag, size_t index);
/// Compiles read_private_cell.
void compile_cell_load(Compiler& compiler, int result, int cell);
/// Stores `content` in such a word, with the write barrier.
void compile_word_store(Compiler& compiler, int object, uint64_t tag, size_t index, int content);
/// Executes the general case if `slot` holds kUnbound.
void guard_bound(Compiler& compiler, int slot);
/// Executes the general case if the pointer in `object` is in the shared space.
void guard_private(Compiler& compiler, int object);

inline constexpr int kCharacterShift = 8;
/// Turns the code point in `gpr` into a character.
inline void emit_character_tagging(Assembler& code, const x86::Gp& gpr) {
  code.shl(gpr.r32(), kCharacterShift);
  code.or_(gpr.r32(), Value::kCharacterTag);
}

// builtin_calls.cpp

/// The slots of one application of a built-in procedure. `result` may be one of the `arguments`.
struct Operation {
  std::span<const int> arguments;
  int result;

  int operator[](size_t index) const { return arguments[index]; }
};

/// Inline code for the common cases of a built-in procedure.
struct Intrinsic {
  /// As `argument_count`: two or more arguments, which `compile` combines in pairs from the left.
  static constexpr int kFolded = -1;
  static constexpr int kAnyCount = -2;

  std::string_view name;
  int argument_count;
  /// Returns false, having changed no value, if the procedure must be called.
  bool (*compile)(Compiler& compiler, const Operation& operation);
};

std::span<const Intrinsic> get_arithmetic_intrinsics();
std::span<const Intrinsic> get_integer_intrinsics();
std::span<const Intrinsic> get_object_intrinsics();
std::span<const Intrinsic> get_sequence_intrinsics();
std::span<const Intrinsic> get_predicate_intrinsics();

/// Compiles `operation`, by an intrinsic if possible. `builtin` must accept its argument count.
void compile_builtin(Compiler& compiler, const Builtin& builtin, const Operation& operation);

/// As compile_builtin, without an intrinsic.
void emit_builtin_call(Compiler& compiler, const BuiltinEntry& entry, const Operation& operation);

/// At the first instruction of a procedure that has a Shortcut, calls that and returns its result.
/// If it declines, the instruction executes its general case. Returns false for any other position.
bool compile_shortcut(Compiler& compiler);

/// Returns `count` consecutive slots.
std::vector<int> list_slots(int first, size_t count);

// arithmetic.cpp

/// As FrameState::load_xmm, for a slot that is known to be a float or a fixnum.
x86::Xmm load_number(Compiler& compiler, int slot);

// differentiated.cpp

/// As Intrinsic::compile, extended to the values that exist inside `gradient`.
bool compile_operation(Compiler& compiler, const Intrinsic& intrinsic, const Operation& operation);

// integers.cpp

/// Guards that the second fixnum divides the first, and computes their quotient.
bool compile_exact_division(Compiler& compiler, const Operation& operation);

// ratios.cpp

/// The intrinsic for `/` on two fixnums.
bool compile_fixnum_quotient(Compiler& compiler, const Operation& operation);
/// Guards that `slot` is a ratio, if its sample is one. Otherwise the fragment may have ended.
bool specialize_ratio(Compiler& compiler, int slot);
/// Sets `result` to the float nearest to `slot`, for which specialize_ratio has returned true. With
/// `excludes_squares`, a ratio that has an exact square root executes the general case.
void compile_ratio_rounding(Compiler& compiler, int result, int slot, bool excludes_squares);

// continuations.cpp

void compile_capture(Compiler& compiler, int result);
/// Returns false if the interpreter must execute the instruction.
bool compile_return_to_frames(Compiler& compiler, int frames, int result);

// calls.cpp

/// For kCall, kTailCall and kTailApply.
void compile_call(Compiler& compiler);
void compile_return(Compiler& compiler, int slot);

}  // namespace alate::jit
