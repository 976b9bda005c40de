#include "loops/translation/path_translator.h"

#include "loops/compiled_formula.h"
#include "loops/intrinsics/intrinsics.h"
#include "loops/translation/natural_loops.h"
#include "loops/translation/step_budget.h"
#include "vm/procedure_call.h"

namespace alate::loops {
namespace {

/// Thrown if a call ends only through continuations.
struct NoReturn {};

bool is_loop_head(const Frame& frame, int index) {
  return frame.code.instructions[index].get_opcode() == Opcode::kLoop ||
         (index == 0 && std::ranges::any_of(frame.scope.sites, &Profile::Site::is_self_call));
}

/// Whether the path from `index` is worth translating: the profile took it, or it needs none.
bool is_viable(const Frame& frame, int index, int branch_count = 6) {
  for (;; ++index) {
    if (frame.allowed && !(*frame.allowed)[index]) return frame.translates_exits;
    if (frame.scope.sites[index].count > 0) return true;
    const Instruction instruction = frame.code.instructions[index];
    switch (instruction.get_opcode()) {
      case Opcode::kReturn:
        return true;
      case Opcode::kJump:
        index += static_cast<int>(instruction.get_c());
        break;
      case Opcode::kJumpIfFalse:
      case Opcode::kJumpIfTrue:
        if (branch_count > 0 &&
            is_viable(frame, get_jump_target(frame.code, index), --branch_count))
          return true;
        break;
      case Opcode::kCallBuiltin: {
        const Builtin& builtin =
            get_called_builtin(frame.code, BuiltinOperand::decode(instruction.get_c()));
        // Without that path, the read set of an assigned variable is a constant.
        if (builtin.get_name() == "%join-reads") return false;
        if (!find_intrinsic(builtin) || builtin.effect == BuiltinEffect::kAllocatesArray ||
            builtin.effect == BuiltinEffect::kReadsSequences)
          return false;
        break;
      }
      case Opcode::kLoop:
      case Opcode::kCall:
        return false;
      default:
        if (!can_fall_through(instruction.get_opcode())) return false;
    }
  }
}

/// Returns nothing if the callee of `site` must be inlined.
std::optional<Term> try_call_formula(const Profile& profile, const Profile::Site& site,
                                     Graph& graph, std::span<const Term> operands) {
  const auto is_float = [](const Term& term) {
    return term.is_float() ||
           (term.is_tagged() && term.types != 0 && (term.types & ~kFloatTypes) == 0);
  };
  if (!profile.is_formula_call(site) || operands.size() < 2 ||
      operands.size() > 1 + CompiledFormula::kMaxArgumentCount || !operands[0].is_tagged() ||
      !graph.is_invariant(operands[0].get_node()) ||
      !std::ranges::all_of(operands.subspan(1), is_float))
    return std::nullopt;
  std::vector<NodeId> arguments;
  for (const Term& operand : operands.subspan(1))
    arguments.push_back(convert_to_float_node(graph, operand));
  return CompiledFormula::add_call(graph, operands[0].get_node(), arguments);
}

Edges make_edge(int target, State state) {
  Edges edges;
  edges[target].push_back(std::move(state));
  return edges;
}

Edges make_return(State state, Term result) {
  state.registers = {result};
  return make_edge(kReturnTarget, std::move(state));
}

}  // namespace

void clear_dead_registers(const Frame& frame, int index, State& state) {
  for (size_t number = 0; number < state.registers.size(); ++number) {
    if (!frame.code.is_register_live(index, number)) state.registers[number] = {};
  }
}

void append_edges(Edges& edges, Edges&& added) {
  for (auto& [target, states] : added) std::ranges::move(states, std::back_inserter(edges[target]));
}

std::vector<int> list_written_registers(const Frame& frame, const Region& region) {
  std::vector<int> registers;
  for (size_t index = region.start; index < region.members->size(); ++index) {
    const Instruction instruction = frame.code.instructions[index];
    if (!(*region.members)[index] || frame.scope.sites[index].count == 0 ||
        get_opcode_info(instruction.get_opcode()).operands[0] != Operand::kWrite ||
        !frame.code.is_register_live(region.start, instruction.get_a())) {
      continue;
    }
    registers.push_back(instruction.get_a());
  }
  return registers;
}

void PathTranslator::require_complete_translation() const {
  if (!obstacle_.reason.empty()) throw obstacle_;
}

double PathTranslator::get_frequency(const Frame& frame, int index) const {
  return static_cast<double>(frame.scope.sites[index].count) /
         static_cast<double>(iteration_count_);
}

/// Calls `translate`, and leaves the lanes of `predicate` to the scalar tier if that fails.
void PathTranslator::translate_or_fail(PredicateId predicate, const auto& translate) {
  try {
    graph_.current = predicate;
    translate();
  } catch (Unsupported& unsupported) {
    if (obstacle_.reason.empty() && graph_.get_predicate(predicate).frequency > 0) {
      obstacle_ = std::move(unsupported);
      if (obstacle_.call_index < 0) obstacle_.call_index = model_.current_call_index;
    }
    graph_.fail_predicate(predicate);
  }
}

Edges PathTranslator::translate_region(const Frame& frame, const Region& region, State entry) {
  Edges exits;
  Edges pending;
  pending[region.start].push_back(std::move(entry));
  while (!pending.empty()) {
    auto edges = pending.extract(pending.begin());
    const int index = edges.key();
    State state = merge_paths(frame, index, std::move(edges.mapped()));
    const int end = pending.empty() ? INT32_MAX : pending.begin()->first;
    Edges successors;
    translate_or_fail(state.predicate, [&] {
      Edges escapes;
      const auto block_scope = assign_temporarily(escapes_, &escapes);
      try {
        successors = is_loop_head(frame, index) && (!region.members || index != region.start)
                         ? translate_inner_loop(frame, index, state)
                         : translate_block(frame, index, end, std::move(state));
      } catch (NoReturn) {  // NOLINT(bugprone-empty-catch): the block has no other successor.
      }
      append_edges(successors, std::move(escapes));
    });
    for (auto& [target, states] : successors) {
      const bool is_inside = region.members ? target > region.start && (*region.members)[target]
                                            : target > kReturnTarget;
      for (State& successor : states) {
        if (target > kReturnTarget) clear_dead_registers(frame, target, successor);
        (is_inside ? pending : exits)[target].push_back(std::move(successor));
      }
    }
  }
  return exits;
}

Edges PathTranslator::translate_branch(const Frame& frame, State state, NodeId condition,
                                       int if_true, int if_false) {
  const auto is_pruned = [&](int target) {
    // Only the count of the next instruction excludes other paths.
    const int next = std::min(if_true, if_false);
    const double frequency = target == next ? get_frequency(frame, next)
                                            : graph_.get_predicate(state.predicate).frequency -
                                                  get_frequency(frame, next);
    return !is_viable(frame, target) || (is_viable(frame, if_true + if_false - target) &&
                                         graph_.is_excluded_boundary(condition, frequency));
  };
  if (condition == Graph::kTrueNode || (condition != Graph::kFalseNode && is_pruned(if_false))) {
    graph_.add_check(condition);
    return make_edge(if_true, std::move(state));
  }
  if (condition == Graph::kFalseNode || is_pruned(if_true)) {
    graph_.add_check(graph_.add_not(condition));
    return make_edge(if_false, std::move(state));
  }
  const Graph::Branch branches[] = {{condition, get_frequency(frame, if_true)},
                                    {graph_.add_not(condition), get_frequency(frame, if_false)}};
  state.predicate = graph_.split_predicate(branches);
  Edges edges = make_edge(if_true, state);
  ++state.predicate;
  edges[if_false].push_back(std::move(state));
  return edges;
}

/// Translates from `index` to the next transfer of control, loop head or `end`.
Edges PathTranslator::translate_block(const Frame& frame, int index, int end, State state) {
  do {
    // Each branch and call copies the state, which has an entry for each virtual object.
    constexpr int64_t kObjectsPerStep = 256;
    StepBudget::charge_steps(1 + std::ssize(state.fields) / kObjectsPerStep);
    begin_instruction(frame, index, state);
    const Instruction instruction = frame.code.instructions[index];
    const Profile::Site& site = frame.scope.sites[index];
    if (site.is_recursive_call) return make_edge(kRecursionTarget, std::move(state));
    const int target = get_jump_target(frame.code, index++);
    const auto get_a = [&] { return state.registers[instruction.get_a()]; };
    const auto test_a = [&] { return model_.test_truth(state, get_a()); };
    switch (instruction.get_opcode()) {
      case Opcode::kLoop:
        break;
      case Opcode::kJump:
        return make_edge(target, std::move(state));
      case Opcode::kJumpIfFalse:
        return translate_branch(frame, state, test_a(), index, target);
      case Opcode::kJumpIfTrue:
        return translate_branch(frame, state, test_a(), target, index);
      case Opcode::kReturn:
        return make_return(state, get_a());
      case Opcode::kTailCall:
      case Opcode::kTailApply:
        return translate_tail_call(site, instruction, std::move(state));
      case Opcode::kCaptureFrames:
        if (frame.escape_target == kReturnTarget || !supports_continuations())
          throw Unsupported{"uses a continuation or guard"};
        model_.current_site = nullptr;
        state.registers[instruction.get_a()] =
            model_.make_object(state, ObjectType::kFrames,
                               {Term::make_fixnum(graph_.add_constant(frame.escape_target))});
        break;
      case Opcode::kReturnToFrames:
        return translate_escape(instruction, std::move(state));
      default: {
        const Term result =
            instruction.get_opcode() == Opcode::kCall
                ? translate_call(
                      frame, index - 1, state,
                      read_registers(state, instruction.get_b(), instruction.get_c() + 1))
                : instructions_.translate_instruction(frame.scope, site, instruction, state);
        if (get_opcode_info(instruction.get_opcode()).operands[0] == Operand::kWrite) {
          state.registers[instruction.get_a()] = untag_if_monomorphic(result);
        }
      }
    }
  } while (index != end && !is_loop_head(frame, index));
  return make_edge(index, std::move(state));
}

/// Untagging at the definition shares the work between the branches and loops that use it.
Term PathTranslator::untag_if_monomorphic(const Term& term) {
  const bool is_monomorphic = term.types == kFixnumType || term.types == kImmediateFloatType;
  return term.is_tagged() && is_monomorphic && !graph_.is_invariant(term.get_node())
             ? untag_number(graph_, term)
             : term;
}

// Calls. `operands` are the procedure and its arguments.

Edges PathTranslator::translate_tail_call(const Profile::Site& site, Instruction instruction,
                                          State state) {
  std::vector<Term> operands;
  if (instruction.get_opcode() == Opcode::kTailCall) {
    operands = read_registers(state, instruction.get_b(), instruction.get_c() + 1);
  } else {
    model_.current_site = nullptr;
    operands = PrivateLists(graph_, model_)
                   .spread_list(state, state.registers[instruction.get_b()], site.last_length,
                                site.argument_types);
    operands.insert(operands.begin(), state.registers[instruction.get_a()]);
  }
  if (site.is_self_call) {
    graph_.add_check(model_.test_identity(state, operands[0], state.registers[0]));
    std::copy(operands.begin() + 1, operands.end(), state.registers.begin() + 1);
    return make_edge(0, std::move(state));
  }
  const Term result = call_procedure(site, state, operands);
  return make_return(std::move(state), result);
}

/// Captured frames are a virtual object, which can never become real.
Edges PathTranslator::translate_escape(Instruction instruction, State state) {
  const Term frames = state.registers[instruction.get_a()];
  const std::optional<int64_t> target =
      frames.is_virtual() && model_.objects[frames.index].type == ObjectType::kFrames
          ? graph_.get_constant(state.get_fields(frames)[0].get_node())
          : std::nullopt;
  if (!target || std::ranges::count(escape_targets_, *target) == 0)
    throw Unsupported{"resumes a continuation that has returned, or that leaves the loop"};
  state.registers = {state.registers[instruction.get_b()]};
  return make_edge(static_cast<int>(*target), std::move(state));
}

/// Returns the only alternative of `procedure` that may be `callee`, if it has just one.
Term PathTranslator::select_procedure(const State& state, const Term& procedure,
                                      const Profile::Callee& callee) {
  if (!model_.has_layout(procedure, VirtualObject::Layout::kChoice)) return procedure;
  const State::Fields& fields = state.get_fields(procedure);
  for (int side = 1; side <= 2; ++side) {
    if (instructions_.test_callee(state, fields[3 - side], callee) == Graph::kFalseNode)
      return select_procedure(state, fields[side], callee);
  }
  return procedure;
}

Term PathTranslator::call_procedure(const Profile::Site& site, State& state,
                                    const std::vector<Term>& operands) {
  if (const std::optional<Term> result = try_call_formula(profile_, site, graph_, operands))
    return *result;
  return model_.translate_call(site, [&] {
    return site.is_opaque || model_.is_fallback_site(&site)
               ? model_.call_procedure(site, state, operands)
               : inline_callees(site, state, operands);
  });
}

/// Returns the paths that return from `callee`.
Edges PathTranslator::inline_callee(const Profile::Site& site, const Profile::Callee& callee,
                                    State state, std::vector<Term> operands) {
  if (callee.code == nullptr) {
    if (operands.size() != 1) throw Unsupported{"raises an error"};
    const Term result = instructions_.read_parameter(site, state, operands[0]);
    return make_return(std::move(state), result);
  }
  if (callee.code->builtin != nullptr) {
    const Term result = instructions_.call_builtin(site, state, *callee.code->builtin,
                                                   std::span(operands).subspan(1));
    return make_return(std::move(state), result);
  }
  operands[0] = select_procedure(state, operands[0], callee);
  instructions_.bind_arguments(callee, state, std::move(operands));
  Frame frame = make_frame(callee.scope_index);
  if (frame.scope.folds_recursion) return translate_recursion(frame, state);
  frame.escape_target = --last_escape_target_;
  const auto call_scope = assign_temporarily(escape_targets_, escape_targets_);
  escape_targets_.push_back(frame.escape_target);
  Edges exits = translate_region(frame, {}, std::move(state));
  if (auto escapes = exits.extract(frame.escape_target))
    std::ranges::move(escapes.mapped(), std::back_inserter(exits[kReturnTarget]));
  return exits;
}

Term PathTranslator::inline_callees(const Profile::Site& site, State& state,
                                    const std::vector<Term>& operands) {
  std::vector<Term> registers = std::exchange(state.registers, {});
  Edges returns;
  for (const Profile::Callee& callee : site.callees) {
    graph_.current = state.predicate;
    const NodeId is_callee = instructions_.test_callee(state, operands[0], callee);
    const bool is_last = is_callee == Graph::kTrueNode || &callee == &site.callees.back();
    if (is_callee == Graph::kFalseNode && !is_last) continue;
    State entry = state;
    if (!is_last) {
      const double frequency = graph_.get_predicate(state.predicate).frequency / 2;
      const Graph::Branch branches[] = {{is_callee, frequency},
                                        {graph_.add_not(is_callee), frequency}};
      entry.predicate = graph_.split_predicate(branches);
      state.predicate = entry.predicate + 1;
    }
    translate_or_fail(entry.predicate, [&] {
      if (is_last) graph_.add_check(is_callee);
      append_edges(returns, inline_callee(site, callee, std::move(entry), operands));
    });
    if (is_last) break;
  }
  if (returns.empty()) throw Unsupported{"makes a call that has not been profiled"};
  auto results = returns.extract(kReturnTarget);
  append_edges(*escapes_, std::move(returns));
  if (!results) throw NoReturn{};
  state = merge_states(std::move(results.mapped()));
  return std::exchange(state.registers, std::move(registers))[0];
}

}  // namespace alate::loops
