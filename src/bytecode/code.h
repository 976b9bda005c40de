#pragma once

#include <atomic>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "bytecode/instruction.h"
#include "value/node_object.h"

namespace alate {

struct Builtin;
class Code;

inline constexpr size_t kMaxRegisterCount = 16384;

/// The instructions from `start` up to the next range call, or are inlined from, a procedure of
/// lib/.
struct LibraryCallRange {
  uint32_t start;
  std::string procedure_name;  ///< Empty for the program's own instructions.
};

/// Everything that defines the code of one lambda. The compiler and the decoder fill it in.
struct CodeDefinition {
  uint16_t required_count = 0;
  /// Further arguments arrive as a list in R[required_count + 1].
  bool has_rest = false;
  /// A `case-lambda`: it has no instructions, and a call goes to the first of the closure's free
  /// variables that accepts the argument count.
  bool is_dispatcher = false;
  uint16_t register_count = 1;
  uint16_t free_count = 0;
  std::vector<Instruction> instructions;
  /// Each is a shared pointer or no pointer, so literals must be frozen first.
  std::vector<Value> constants;
  /// The symbols of the top-level variables that the instructions name.
  std::vector<Value> global_names;
  std::vector<const Code*> children;

  // Debugging information, which procedure-hash ignores.
  Value name = kFalse;  ///< A symbol, or #f for an anonymous lambda.
  Value file = kFalse;  ///< A symbol, or #f to omit this code from backtraces.
  /// The symbol (or #f) of each free variable, or empty.
  std::vector<Value> free_names;
  /// The source line of each instruction, or empty.
  std::vector<uint32_t> lines;
  /// In order of `start`. Empty in lib/, and omitted from the stored format.
  std::vector<LibraryCallRange> library_calls;

  /// Whether its environments have a stamp (stamp.h). `equal?` and procedure-hash ignore it, and a
  /// dataset omits it.
  bool is_stamped = false;
};

/// Data that a higher layer derives from a Code and that is deleted with it.
class CodeAttachment {
 public:
  virtual ~CodeAttachment() = default;
  /// As NodeObject::trace.
  virtual void trace() const {}
};

/// Verified bytecode with its liveness maps. Immutable apart from its atomic members.
class Code final : public TypedNodeObject<Code, ObjectType::kCode> {
 public:
  static constexpr std::string_view kTypeName = "code";
  static constexpr uint32_t kVariableArity = UINT32_MAX;
  enum class AttachmentKind : uint8_t { kCodec, kNative, kLoops, kStub };

  /// Throws DecodeError if `definition` fails verification.
  static const Code& create(CodeDefinition definition);
  static const Code& create_for_builtin(const Builtin& builtin);
  /// The memory that all live Code occupies.
  static size_t get_total_bytes();
  static bool has_had_stamped_code();

  ~Code() override;
  void trace() const override;
  /// Its blob and its native entries are about as large as the code itself.
  size_t get_memory_size() const override { return 2 * get_size(); }
  std::string describe() const override { return "code"; }

  const CodeDefinition& get_definition() const { return definition_; }
  bool accepts(size_t argument_count) const;

  /// A bit per register: whether it is read later, just before instruction `index` executes. R[0]
  /// is always live.
  std::span<const uint64_t> get_live_registers(size_t index) const {
    const size_t word_count = (register_count + 63) / 64;
    return {liveness_.data() + index * word_count, word_count};
  }
  bool is_register_live(size_t index, size_t register_index) const {
    return (get_live_registers(index)[register_index / 64] >> register_index % 64 & 1) != 0;
  }

  /// Whether this code or a nested lambda names a top-level variable.
  bool names_variables() const { return names_variables_; }
  bool is_stamped() const { return definition_.is_stamped; }
  bool needs_environment() const { return needs_environment_; }
  /// See procedure_stub.h.
  bool is_stub() const { return is_stub_; }

  CodeAttachment* get_attachment(AttachmentKind kind) const {
    return attachments_[static_cast<size_t>(kind)].load(std::memory_order_acquire);
  }
  /// Stores `attachment` unless another thread has stored one, and returns the stored one.
  CodeAttachment& attach(AttachmentKind kind, std::unique_ptr<CodeAttachment> attachment) const;

  // Both tiers read the following members on each call.

  /// The argument count that needs no adaptation; kVariableArity for rest arguments, dispatchers
  /// and built-in procedures.
  uint32_t fixed_arity = kVariableArity;
  uint32_t register_count = 0;
  const Instruction* instructions = nullptr;
  const Value* constants = nullptr;
  /// Set for a procedure that is written in C++, which has no instructions and gets no frame.
  const Builtin* builtin = nullptr;
  /// Set by the native tier: for each instruction, an address for NativeTier::enter, or nullptr.
  mutable std::atomic<std::atomic<const void*>*> native_entries = nullptr;
  /// Set by the native tier: where native callers enter.
  mutable std::atomic<const void*> native_call_entry = nullptr;
  /// Approximately how often the interpreter has entered this code or one of its loops.
  mutable std::atomic<uint32_t> entry_count = 0;

 private:
  Code(CodeDefinition definition, std::vector<uint64_t> liveness);
  size_t get_size() const;

  std::vector<uint64_t> liveness_;
  CodeDefinition definition_;
  bool names_variables_ = false;
  bool needs_environment_ = false;
  bool is_stub_ = false;
  mutable std::atomic<CodeAttachment*> attachments_[4] = {};
};

/// One line per instruction, followed by the nested lambdas. For tests and debugging.
std::string disassemble_code(const Code& code);

}  // namespace alate
