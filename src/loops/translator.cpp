// Abstract interpretation of bytecode. Both sides of a branch are translated under predicates and
// merged. A loop is translated repeatedly, until the shapes of its variables stop changing.
#include "loops/translator.h"

#include <map>

#include "loops/instruction_translator.h"
#include "loops/intrinsics.h"
#include "loops/loop_variables.h"
#include "loops/natural_loops.h"
#include "loops/private_lists.h"
#include "loops/workspace.h"
#include "vm/procedure_call.h"

namespace alate::loops {
namespace {

/// The target of a return. The only register of its state is the result.
constexpr int kReturnTarget = -1;

/// The paths that are waiting at each instruction.
using Edges = std::map<int, std::vector<State>>;

struct Frame {
  const Profile::Scope& scope;
  const Code& code;
  /// In the outermost frame, the instructions of the loop.
  const std::vector<bool>* allowed = nullptr;
};

/// A whole frame, or one pass of the loop that has `members`.
struct Region {
  int start = 0;
  const std::vector<bool>* members = nullptr;
};

class Translator {
 public:
  Translator(const Profile& profile, Translation& translation)
      : profile_(profile),
        translation_(translation),
        graph_(translation.graph),
        model_(translation.model),
        merger_(graph_, model_),
        lists_(graph_, model_),
        instructions_(profile, graph_, model_) {}

  void translate_outer_loop(int head) {
    const Profile::Scope& scope = profile_.scopes[0];
    const std::vector<bool> members = find_loop_members(*scope.code, head);
    const Frame frame{scope, *scope.code, &members};
    const Region region{head, &members};
    LoopVariables variables = predict_variables(frame, region, make_initial_state(frame, head));
    int attempt_count = 0;
    for (bool has_changed = true; has_changed;) {
      if (++attempt_count > 2 * kMaxAttemptCount)
        throw Unsupported{"has variables whose structure keeps changing"};
      State entry = make_initial_state(frame, head);
      variables.convert_initial_values(entry);
      std::vector<NodeId> phis;
      State header = variables.add_phis(entry, variables.flatten_variables(entry), phis);
      Edges exits = translate_region(frame, region, header);
      if (!exits.contains(head)) throw Unsupported{obstacle_};
      const State& last = translation_.final_state = merger_.merge_states(std::move(exits[head]));
      exits.erase(head);
      fail_paths(exits);

      has_changed = update_promotions() || model_.update_log();
      if (has_changed) {
        variables.forget_objects();
        continue;
      }
      for (const Variable variable : find_changed_variables(header, last)) {
        has_changed |=
            !is_counter(variable) && variables.revise_outer_variable(variable, entry, header, last);
      }
      if (has_changed) continue;
      if (!obstacle_.empty()) throw Unsupported{obstacle_};
      if (model_.get_iteration_field(last, ObjectModel::kParameters) != Term{})
        throw Unsupported{"continues inside a parameterize"};
      require_unchanged_originals();
      // The clock would not advance between its loads, which would hide a lost update.
      if (model_.loads_read_clock && model_.has_shared_read)
        throw Unsupported{"both reads a shared variable and assigns a variable"};
      variables.close_phis(last, phis);
      translation_.pass_count = get_pass_counter().read_term(last).get_node();
      for (const auto& [site, frequency] : loop_frequencies_)
        translation_.profiled_pass_count += frequency;
      translation_.variables = variables.list_variables(entry, last);
    }
  }

 private:
  // The outer loop.

  /// Also forgets the previous attempt.
  State make_initial_state(const Frame& frame, int head) {
    restore_checkpoint({.private_word_count = graph_.add_constant(model_.log_capacity)});

    graph_.current = Graph::kEachIteration;
    model_.objects.clear();
    model_.copied_types.clear();
    model_.promoted_count = model_.promotions.size();
    State state;
    for (size_t index = 0; index < frame.code.register_count; ++index) {
      state.registers.push_back(Term::make_tagged(
          graph_.add_argument(workspace::kFirstRegister + index), profile_.register_types[index]));
    }
    clear_dead_registers(frame, head, state);
    graph_.add_check(instructions_.test_scope(state, state.registers[0], frame.scope));
    for (Promotion& promotion : model_.promotions) {
      promotion.is_written = false;
      graph_.add_check(promotion.is_writable);
      const bool is_generator = promotion.address.type == ObjectType::kRng;
      if (is_generator) promotion.first_position = graph_.add_phi(promotion.initial.get_node());
      model_.make_object(state, ObjectType::kBox, {is_generator ? Term{} : promotion.initial});
    }
    model_.make_object(state, ObjectType::kBox, State::Fields(ObjectModel::kIterationFieldCount));
    return state;
  }

  /// Whether `variable` starts at 0 in each iteration: a count of draws, log words or passes.
  bool is_counter(Variable variable) const {
    if (variable.owner == kRegisterOwner) return false;
    return std::cmp_equal(variable.owner, model_.promoted_count) ||
           model_.promotions[variable.owner].address.type == ObjectType::kRng;
  }

  void require_unchanged_originals() const {
    const auto is_copied = [&](const Address& address) {
      return std::ranges::count(model_.copied_types, address.type) > 0;
    };
    if (std::ranges::any_of(model_.promotions, is_copied, &Promotion::address) ||
        std::ranges::any_of(model_.accesses, [&](const Access& access) {
          return access.is_store() && is_copied(access.address);
        })) {
      throw Unsupported{"both passes on and changes objects of one type"};
    }
  }

  /// Keeps the promotions that the last attempt wrote. Returns whether they have changed.
  bool update_promotions() {
    std::vector<Promotion>& promotions = model_.promotions;
    const bool has_new_promotions = promotions.size() > model_.promoted_count;
    for (Promotion& promotion : std::span(promotions).subspan(model_.promoted_count)) {
      for (const Access& access : model_.accesses) {
        if (access.address == promotion.address) promotion.initial.types |= access.content.types;
      }
      if (promotion.initial.types == 0) promotion.initial.types = kOtherType;
    }
    return std::erase_if(promotions, std::not_fn(&Promotion::is_written)) > 0 || has_new_promotions;
  }

  // Loops in general.

  struct Checkpoint {
    size_t root_count = 0;
    size_t access_count = 0;
    NodeId private_word_count = Graph::kFalseNode;
    size_t array_count = 0;
    std::string obstacle;
  };

  Checkpoint make_checkpoint() const {
    return {graph_.roots.size(), model_.accesses.size(), model_.private_word_count,
            model_.carried_array_offsets.size(), obstacle_};
  }

  void restore_checkpoint(const Checkpoint& checkpoint) {
    graph_.roots.resize(checkpoint.root_count);
    model_.accesses.resize(checkpoint.access_count);
    model_.private_word_count = checkpoint.private_word_count;
    model_.carried_array_offsets.resize(checkpoint.array_count);
    obstacle_ = checkpoint.obstacle;
  }

  /// Saves an attempt, by assuming that each register that the profile wrote is a loop variable.
  LoopVariables predict_variables(const Frame& frame, const Region& region, const State& entry) {
    LoopVariables variables(graph_, model_, frame.scope.sites[region.start]);
    for (size_t index = region.start; index < region.members->size(); ++index) {
      const Instruction instruction = frame.code.instructions[index];
      if (!(*region.members)[index] || frame.scope.sites[index].count == 0 ||
          get_opcode_info(instruction.get_opcode()).operands[0] != Operand::kWrite ||
          !frame.code.is_register_live(region.start, instruction.get_a())) {
        continue;
      }
      variables.assume_variable({kRegisterOwner, instruction.get_a()}, entry);
    }
    return variables;
  }

  // Inner loops.

  Variable get_pass_counter() const {
    return {static_cast<int>(model_.promoted_count), ObjectModel::kPassCount};
  }

  void count_passes(State& state, int64_t count) {
    const NodeId total = graph_.add_with_constant(
        Operation::kAdd, get_pass_counter().read_term(state).get_node(), count);
    get_pass_counter().write_term(state, Term::make_fixnum(total));
  }

  Edges translate_inner_loop(const Frame& frame, int head, const State& entry) {
    const std::vector<bool> members = find_loop_members(frame.code, head);
    const Region region{head, &members};
    const Checkpoint checkpoint = make_checkpoint();
    LoopVariables variables = predict_variables(frame, region, entry);
    variables.assume_variable(get_pass_counter(), entry);
    try {
      for (Widening widening = Widening::kChanged; widening == Widening::kChanged;) {
        Edges exits;
        widening = try_inner_loop(frame, region, entry, variables, exits);
        if (widening == Widening::kUnchanged) return exits;
        restore_checkpoint(checkpoint);
      }
    } catch (const Unsupported&) {
      restore_checkpoint(checkpoint);
      if ((frame.scope.sites[head].pass_counts & 1) != 0) throw;
    }
    return unroll_loop(frame, region, entry);
  }

  Widening try_inner_loop(const Frame& frame, const Region& region, State entry,
                          LoopVariables& variables, Edges& exits) {
    const Profile::Site& head = frame.scope.sites[region.start];
    graph_.current = entry.predicate;
    variables.convert_initial_values(entry);
    count_passes(entry, -1);  // The last pass usually only tests for the end.
    const std::vector<NodeId> initial_nodes = variables.flatten_variables(entry);
    const auto first_object = static_cast<int>(model_.objects.size());
    const auto count_copied_objects = [&] {
      int count = 0;
      for (const VirtualObject& object : std::span(model_.objects).first(first_object))
        count += (object.family >= 0) + object.is_heap_copy;
      return count;
    };
    const auto copied_count = count_copied_objects();
    const LoopId loop = graph_.begin_loop(get_frequency(frame, region.start));
    std::vector<NodeId> phis;
    const State header = variables.add_phis(entry, initial_nodes, phis);
    const size_t array_count = model_.carried_array_offsets.size();
    variables.record_carried_arrays(header);
    State counted = header;
    count_passes(counted, 1);
    exits = translate_region(frame, region, std::move(counted));
    model_.carried_array_offsets.resize(array_count);
    NodeId repeats = Graph::kFalseNode;
    if (auto back_edges = exits.extract(region.start)) {
      State last = merger_.merge_states(std::move(back_edges.mapped()));
      const Widening widening = variables.revise_inner_loop(entry, header, last);
      if (widening != Widening::kUnchanged) return widening;
      variables.push_list_elements(header, last);
      variables.close_phis(last, phis);
      // The next pass must not change an object that this one has copied.
      if (count_copied_objects() != copied_count) return Widening::kChanged;
      graph_.current = header.predicate;
      repeats = graph_.add_relative_condition(last.predicate, header.predicate);
    }
    finish_inner_loop(loop, repeats, exits);
    loop_frequencies_[&head] = std::max(
        0.0, get_frequency(frame, region.start) - graph_.get_predicate(entry.predicate).frequency);
    return Widening::kUnchanged;
  }

  /// Moves the paths of `exits` to after `loop`.
  void finish_inner_loop(LoopId loop, NodeId repeats, Edges& exits) {
    if (exits.empty()) throw Unsupported{"has an inner loop with no supported exit"};
    const PredicateId body = graph_.get_loops()[loop].body;
    std::map<NodeId, NodeId> final_values;
    const auto finalize_term = [&](Term term) {
      for (NodeId& node : term.nodes) {
        if (node == kNoNode || !graph_.is_in_loop(node, loop)) continue;
        if (!final_values.contains(node)) final_values[node] = graph_.add_final_value(loop, node);
        node = final_values[node];
      }
      return term;
    };
    std::vector<State*> states;
    std::vector<Graph::Branch> branches;
    for (auto& [target, edges] : exits) {
      for (State& state : edges) states.push_back(&state);
    }
    for (State* state : states) {
      for (Term& term : state->registers) term = finalize_term(term);
      for (size_t owner = 0; owner < state->fields.size(); ++owner) {
        for (size_t field = 0; state->fields[owner] && field < state->fields[owner]->size();
             ++field) {
          const Term term = finalize_term((*state->fields[owner])[field]);
          if (term != (*state->fields[owner])[field]) state->set_field(owner, field, term);
        }
      }
      graph_.current = body;
      const NodeId condition = graph_.add_relative_condition(state->predicate, body);
      branches.push_back({graph_.add_final_value(loop, condition),
                          graph_.get_predicate(state->predicate).frequency});
    }
    graph_.end_loop(loop, repeats);
    PredicateId predicate = states.size() == 1 ? graph_.current : graph_.split_predicate(branches);
    for (State* state : states) state->predicate = predicate++;
  }

  /// For a loop whose variables change their structure, such as `map` over a short list.
  Edges unroll_loop(const Frame& frame, const Region& region, State state) {
    const uint32_t pass_counts = frame.scope.sites[region.start].pass_counts;
    if ((pass_counts & 1) != 0) {
      throw Unsupported{"has a long inner loop that passes on a new list or vector"};
    }
    Edges exits;
    for (uint32_t remaining = pass_counts >> 1; remaining != 0; remaining >>= 1) {
      Edges edges = translate_region(frame, region, std::move(state));
      auto back_edges = edges.extract(region.start);
      (remaining & 1) != 0 ? append_edges(exits, std::move(edges)) : fail_paths(edges);
      if (!back_edges) return exits;
      state = merger_.merge_states(std::move(back_edges.mapped()));
    }
    graph_.fail_predicate(state.predicate);
    return exits;
  }

  // Paths.

  double get_frequency(const Frame& frame, int index) const {
    return static_cast<double>(frame.scope.sites[index].count) /
           static_cast<double>(profile_.iteration_count);
  }

  static bool is_loop_head(const Frame& frame, int index) {
    return frame.code.instructions[index].get_opcode() == Opcode::kLoop ||
           (index == 0 && std::ranges::any_of(frame.scope.sites, &Profile::Site::is_self_call));
  }

  static void clear_dead_registers(const Frame& frame, int index, State& state) {
    for (size_t number = 0; number < state.registers.size(); ++number) {
      if (!frame.code.is_register_live(index, number)) state.registers[number] = {};
    }
  }

  static void append_edges(Edges& edges, Edges&& added) {
    for (auto& [target, states] : added)
      std::ranges::move(states, std::back_inserter(edges[target]));
  }

  void fail_paths(const Edges& edges) {
    for (const auto& [target, states] : edges) {
      for (const State& state : states) graph_.fail_predicate(state.predicate);
    }
  }

  /// Calls `translate`, and leaves the lanes of `predicate` to the scalar tier if that fails.
  void translate_or_fail(PredicateId predicate, const auto& translate) {
    try {
      graph_.current = predicate;
      translate();
    } catch (Unsupported& unsupported) {
      if (obstacle_.empty() && graph_.get_predicate(predicate).frequency > 0) {
        obstacle_ = std::move(unsupported.reason);
      }
      graph_.fail_predicate(predicate);
    }
  }

  /// Returns the paths that leave `region`, including its back edges.
  Edges translate_region(const Frame& frame, const Region& region, State entry) {
    Edges exits;
    Edges pending;
    pending[region.start].push_back(std::move(entry));
    while (!pending.empty()) {
      auto edges = pending.extract(pending.begin());
      const int index = edges.key();
      State state = merger_.merge_states(std::move(edges.mapped()));
      const int end = pending.empty() ? INT32_MAX : pending.begin()->first;
      Edges successors;
      translate_or_fail(state.predicate, [&] {
        successors = is_loop_head(frame, index) && (!region.members || index != region.start)
                         ? translate_inner_loop(frame, index, state)
                         : translate_block(frame, index, end, std::move(state));
      });
      for (auto& [target, states] : successors) {
        const bool is_inside = region.members ? target > region.start && (*region.members)[target]
                                              : target != kReturnTarget;
        for (State& successor : states) {
          if (target != kReturnTarget) clear_dead_registers(frame, target, successor);
          (is_inside ? pending : exits)[target].push_back(std::move(successor));
        }
      }
    }
    return exits;
  }

  /// Whether the path from `index` is worth translating: the profile took it, or it needs none.
  static bool is_viable(const Frame& frame, int index, int branch_count = 6) {
    for (;; ++index) {
      if (frame.allowed && !(*frame.allowed)[index]) return false;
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

  static Edges make_edge(int target, State state) {
    Edges edges;
    edges[target].push_back(std::move(state));
    return edges;
  }

  static Edges make_return(State state, Term result) {
    state.registers = {result};
    return make_edge(kReturnTarget, std::move(state));
  }

  Edges translate_branch(const Frame& frame, State state, NodeId condition, int if_true,
                         int if_false) {
    if (condition == Graph::kTrueNode ||
        (condition != Graph::kFalseNode && !is_viable(frame, if_false))) {
      graph_.add_check(condition);
      return make_edge(if_true, std::move(state));
    }
    if (condition == Graph::kFalseNode || !is_viable(frame, if_true)) {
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
  Edges translate_block(const Frame& frame, int index, int end, State state) {
    do {
      const Instruction instruction = frame.code.instructions[index];
      const Profile::Site& site = frame.scope.sites[index];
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
        default: {
          const Term result =
              instruction.get_opcode() == Opcode::kCall
                  ? translate_call(
                        site, state,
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
  Term untag_if_monomorphic(const Term& term) {
    const bool is_monomorphic = term.types == kFixnumType || term.types == kImmediateFloatType;
    return term.is_tagged() && is_monomorphic && !graph_.is_invariant(term.get_node())
               ? untag_number(graph_, term)
               : term;
  }

  // Calls. `operands` are the procedure and its arguments.

  Edges translate_tail_call(const Profile::Site& site, Instruction instruction, State state) {
    std::vector<Term> operands;
    if (instruction.get_opcode() == Opcode::kTailCall) {
      operands = read_registers(state, instruction.get_b(), instruction.get_c() + 1);
    } else {
      operands = lists_.spread_list(state, state.registers[instruction.get_b()], site.last_length,
                                    site.argument_types);
      operands.insert(operands.begin(), state.registers[instruction.get_a()]);
    }
    if (site.is_self_call) {
      graph_.add_check(model_.test_identity(state, operands[0], state.registers[0]));
      std::copy(operands.begin() + 1, operands.end(), state.registers.begin() + 1);
      return make_edge(0, std::move(state));
    }
    const Term result = translate_call(site, state, operands);
    return make_return(std::move(state), result);
  }

  /// Returns the paths that return from `callee`.
  Edges inline_callee(const Profile::Site& site, const Profile::Callee& callee, State state,
                      std::vector<Term> operands) {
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
    const Profile::Scope& scope = profile_.scopes[callee.scope_index];
    const Code& code = *scope.code;
    instructions_.bind_arguments(callee, state, std::move(operands));
    return translate_region({scope, code}, {}, std::move(state));
  }

  Term translate_call(const Profile::Site& site, State& state, const std::vector<Term>& operands) {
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
    state = merger_.merge_states(std::move(returns[kReturnTarget]));
    return std::exchange(state.registers, std::move(registers))[0];
  }

  const Profile& profile_;
  Translation& translation_;
  Graph& graph_;
  ObjectModel& model_;
  Merger merger_;
  PrivateLists lists_;
  std::map<const Profile::Site*, double> loop_frequencies_;
  InstructionTranslator instructions_;

  std::string obstacle_;  ///< Why a profiled path cannot be translated, if one cannot.
};

}  // namespace

void translate_loop(const Profile& profile, int head, Translation& translation) {
  Translator(profile, translation).translate_outer_loop(head);
}

}  // namespace alate::loops
