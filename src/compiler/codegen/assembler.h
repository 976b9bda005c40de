#pragma once

#include <deque>
#include <unordered_map>
#include <vector>

#include "bytecode/code.h"
#include "compiler/syntax/syntax.h"

namespace alate {

/// Builds the instructions and constants of one CodeDefinition. It drops unreachable instructions
/// and jumps to the next instruction, and redirects jumps to jumps.
class Assembler {
 public:
  using Label = size_t;

  explicit Assembler(CodeDefinition& code) : code_(code) {}

  struct Origin {
    uint32_t line = 0;
    std::string_view library_procedure_name;  ///< See LibraryCallRange.
  };

  /// Sets the origin of the following instructions.
  void set_origin(Origin origin) { origin_ = origin; }
  Origin get_origin() const { return origin_; }

  void emit_instruction(Opcode opcode, size_t a = 0, size_t b = 0, int64_t c = 0);
  void emit_jump(Label target, Opcode opcode = Opcode::kJump, size_t tested_register = 0);
  Label make_label();
  void bind_label(Label label);
  /// Binds `label` to a new kLoop, which later instructions may jump back to.
  void bind_loop_label(Label label);

  /// Both return an index into the constants. `value` must be a shared pointer or no pointer.
  size_t add_constant(Value value);
  size_t add_literal(const Syntax& datum);

  /// Fills in the lines and library calls, which the code of lib/ omits.
  void record_origins();
  /// Resolves the labels and freezes the literals. Each takes the first of `reused_literals` that
  /// is `equal?` to it, if there is one.
  void finish_code(std::deque<Value>& reused_literals);

 private:
  struct LabelState {
    size_t index = SIZE_MAX;
    bool is_used = false;
  };

  size_t find_final_target(Label label) const;

  CodeDefinition& code_;
  Origin origin_;
  std::vector<Origin> origins_;  // Of each instruction.
  bool is_reachable_ = true;
  std::vector<LabelState> labels_;   // Until finish_code, a jump's operand c is its Label.
  std::vector<Label> bound_labels_;  // In order of index.
  std::unordered_map<uint64_t, size_t> constant_indexes_;
  std::vector<const Syntax*> literals_;
  std::vector<size_t> literal_indexes_;
};

}  // namespace alate
