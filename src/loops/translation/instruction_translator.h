#pragma once

#include "loops/translation/object_model.h"

namespace alate::loops {

std::vector<Term> read_registers(const State& state, size_t first, size_t count);

/// The part of translation that involves no control flow.
class InstructionTranslator {
 public:
  InstructionTranslator(const Profile& profile, Graph& graph, ObjectModel& model)
      : profile_(profile), graph_(graph), model_(model) {}

  /// Returns the result of an instruction that is no jump, call or return.
  Term translate_instruction(const Profile::Scope& scope, const Profile::Site& site,
                             Instruction instruction, State& state);
  Term call_builtin(const Profile::Site& site, State& state, const Builtin& builtin,
                    std::span<const Term> arguments);

  /// Sets the registers of `state` to the workspace's copy of the profile's first frame, at `head`.
  void load_frame(int head, State& state);

  Term read_parameter(const Profile::Site& site, const State& state, const Term& parameter);

  NodeId test_callee(const State& state, const Term& procedure, const Profile::Callee& callee);
  /// Whether `procedure` has code that `scope` stands for.
  NodeId test_scope(const State& state, const Term& procedure, const Profile::Scope& scope);
  /// Sets the registers of `state` to the frame of `callee`, from the procedure and its arguments.
  void bind_arguments(const Profile::Callee& callee, State& state, std::vector<Term> operands);

 private:
  using OperandTranslator = std::function<Term(State&, std::span<const Term>)>;

  /// Returns `translate(state, operands)`. If that cannot handle an operand that is a choice, it is
  /// applied to each alternative, on a path of its own.
  Term distribute_choices(State& state, std::span<const Term> operands,
                          const OperandTranslator& translate);
  Term split_choice(State& state, std::vector<Term> operands, size_t position,
                    const OperandTranslator& translate);
  NodeId add_tagged_integer(int64_t number);
  Term load_dynamic_register(int64_t index, TypeSet types);
  NodeId load_code(const State& state, const Term& closure);
  Term load_environment_slot(const State& state, size_t slot, TypeSet types);
  Term load_global(const Profile::Site& site, Instruction instruction, State& state);
  Term make_closure(const Profile::Scope& scope, Instruction instruction, State& state);
  NodeId test_code(const State& state, const Term& procedure, const Code* code);

  const Profile& profile_;
  Graph& graph_;
  ObjectModel& model_;
};

}  // namespace alate::loops
