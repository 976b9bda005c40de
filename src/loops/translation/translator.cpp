// A loop is translated repeatedly, until the shapes of its variables stop changing.
#include "loops/translation/translator.h"

#include "loops/translation/linear_sum.h"
#include "loops/translation/loop_variables.h"
#include "loops/translation/natural_loops.h"
#include "loops/translation/recursion.h"

namespace alate::loops {
namespace {

class Translator final : PathTranslator {
 public:
  Translator(const Profile& profile, uint64_t iteration_count, const RegisterSource& make_registers,
             Translation& translation)
      : PathTranslator(profile, iteration_count, translation.graph, translation.model),
        translation_(translation),
        make_registers_(make_registers) {}

  void translate_outer_loop(int scope_index, int head) {
    Frame frame = make_frame(scope_index);
    const std::vector<bool> members = find_loop_members(frame.code, head);
    frame.allowed = &members;
    const Region region{head, &members};
    LoopVariables variables = predict_variables(frame, region, make_initial_state());
    int attempt_count = 0;
    for (bool has_changed = true; has_changed;) {
      if (++attempt_count > 2 * kMaxAttemptCount)
        throw Unsupported{"has variables whose structure keeps changing"};
      State entry = make_initial_state();
      const auto array_counts = count_special_arrays();
      variables.convert_initial_values(entry);
      std::vector<NodeId> phis;
      State header = variables.add_phis(entry, variables.flatten_variables(entry), phis);
      Edges exits = translate_region(frame, region, header);
      if (count_special_arrays() != array_counts) {
        model_.promotions.resize(model_.promoted_count);
        continue;
      }
      if (!exits.contains(head)) throw obstacle_;
      const State& last = translation_.final_state = merger_.merge_states(std::move(exits[head]));
      exits.erase(head);
      fail_paths(exits);

      has_changed = update_promotions();
      if (has_changed) {
        variables.forget_objects();
        continue;
      }
      for (const Variable variable : find_changed_variables(header, last)) {
        has_changed |=
            !is_counter(variable) && variables.revise_outer_variable(variable, entry, header, last);
      }
      if (has_changed) continue;
      require_complete_translation();
      has_changed = model_.lanes.revise_assumptions();
      if (has_changed) continue;
      if (model_.has_changed_dynamic_register(last))
        throw Unsupported{"continues inside a parameterize"};
      variables.close_phis(last, phis);
      translation_.pass_count = get_pass_counter().read_term(last).get_node();
      for (const auto& [site, frequency] : loop_frequencies_)
        translation_.profiled_pass_count += frequency;
      translation_.variables = variables.list_variables(entry, last);
    }
  }

 private:
  // The outer loop.

  /// An attempt that changes these must be repeated.
  std::pair<size_t, size_t> count_special_arrays() const {
    return {model_.scratch_arrays.size(), model_.accumulations.get_site_count()};
  }

  /// Also forgets the previous attempt.
  State make_initial_state() {
    restore_checkpoint({.private_word_count = Graph::kFalseNode});

    graph_.current = Graph::kEachIteration;
    model_.objects.clear();
    model_.current_site = nullptr;
    model_.lanes.begin_attempt();
    model_.promoted_count = model_.promotions.size();
    State state;
    for (Promotion& promotion : model_.promotions) {
      promotion.is_written = false;
      graph_.add_check(promotion.is_writable);
      const bool is_generator = promotion.address.type == ObjectType::kRng;
      if (is_generator) promotion.first_position = graph_.add_phi(promotion.initial.get_node());
      model_.make_object(state, ObjectType::kBox, {is_generator ? Term{} : promotion.initial});
    }
    model_.make_object(state, ObjectType::kBox, State::Fields(ObjectModel::kIterationFieldCount));
    make_registers_(state);
    model_.initialize_scratch_arrays(state);
    model_.accumulations.begin_attempt();
    return state;
  }

  /// Whether `variable` starts at 0 in each iteration: a count of draws, log words or passes.
  bool is_counter(Variable variable) const {
    if (variable.owner == kRegisterOwner || std::cmp_greater(variable.owner, model_.promoted_count))
      return false;
    return std::cmp_equal(variable.owner, model_.promoted_count) ||
           model_.promotions[variable.owner].address.type == ObjectType::kRng;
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
    Unsupported obstacle;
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
    for (const int index : list_written_registers(frame, region))
      variables.assume_variable({kRegisterOwner, index}, entry);
    return variables;
  }

  // Inner loops.

  auto begin_unrolling() {
    return assign_temporarily(
        graph_.first_unrolled_predicate,
        std::min(graph_.first_unrolled_predicate, graph_.get_predicate_count()));
  }

  Variable get_pass_counter() const {
    return {static_cast<int>(model_.promoted_count), ObjectModel::kPassCount};
  }

  void count_passes(State& state, int64_t count) {
    const NodeId total = graph_.add_with_constant(
        Operation::kAdd, get_pass_counter().read_term(state).get_node(), count);
    get_pass_counter().write_term(state, Term::make_fixnum(total));
  }

  Edges translate_inner_loop(const Frame& frame, int head, const State& entry) override {
    const std::vector<bool> members = find_loop_members(frame.code, head);
    const Region region{head, &members};
    const Profile::Site& site = frame.scope.sites[head];
    const auto translate_pass = [&](State header) {
      return translate_region(frame, region, std::move(header));
    };
    if (searches_lane_list(frame, region, entry)) return peel_loop(frame, region, entry);
    LoopVariables variables = predict_variables(frame, region, entry);
    try {
      return translate_passes({site, head, get_frequency(frame, head), translate_pass}, entry,
                              variables);
    } catch (const Unsupported&) {
      if ((site.pass_counts & 1) != 0 || variables.has_owned_successor()) throw;
    }
    return unroll_loop(frame, region, entry);
  }

  Edges translate_recursion(const Frame& frame, const State& entry) override {
    const auto translate_loop = [&](const Profile::Site& site, const State& initial,
                                    const RecursionTranslator::Pass& pass) {
      LoopVariables variables(graph_, model_, frame.scope.sites[0]);
      variables.forbid_unrolling();
      return translate_passes({site, 0, get_frequency(frame, 0), pass}, initial, variables);
    };
    const auto translate_part = [&](const Region& region, State state) {
      return translate_region(frame, region, std::move(state));
    };
    return RecursionTranslator(graph_, model_, frame, translate_loop, translate_part)
        .translate_call(entry);
  }

  struct InnerLoop {
    const Profile::Site& site;
    int head;  ///< The target of its back edges.
    double frequency;
    RecursionTranslator::Pass translate_pass;
    bool counts_passes = true;
  };

  /// Has no effect on the translation if it throws.
  Edges translate_passes(const InnerLoop& loop, const State& entry, LoopVariables& variables) {
    const Checkpoint checkpoint = make_checkpoint();
    if (loop.counts_passes) variables.assume_variable(get_pass_counter(), entry);
    try {
      for (Widening widening = Widening::kChanged; widening == Widening::kChanged;) {
        Edges exits;
        widening = try_inner_loop(loop, entry, variables, exits);
        if (widening == Widening::kUnchanged) return exits;
        restore_checkpoint(checkpoint);
      }
      throw Unsupported{"has a long inner loop that passes on a new list or vector"};
    } catch (Unsupported& failure) {
      restore_checkpoint(checkpoint);
      if (failure.objects.empty()) failure.objects = variables.get_irregular_objects();
      throw;
    }
  }

  Widening try_inner_loop(const InnerLoop& source, State entry, LoopVariables& variables,
                          Edges& exits) {
    graph_.current = entry.predicate;
    model_.current_site = nullptr;
    variables.convert_initial_values(entry);
    // The last pass usually only tests for the end.
    if (source.counts_passes) count_passes(entry, -1);
    const std::vector<NodeId> initial_nodes = variables.flatten_variables(entry);
    const auto first_object = static_cast<int>(model_.objects.size());
    const auto count_copied_objects = [&] {
      int count = 0;
      for (const VirtualObject& object : std::span(model_.objects).first(first_object))
        count += (object.family >= 0) + object.is_heap_copy;
      return count;
    };
    const auto copied_count = count_copied_objects();
    const LoopId loop = graph_.begin_loop(source.frequency);
    std::vector<NodeId> phis;
    const State header = variables.add_phis(entry, initial_nodes, phis);
    const size_t array_count = model_.carried_array_offsets.size();
    variables.record_carried_arrays(header);
    State counted = header;
    if (source.counts_passes) count_passes(counted, 1);
    exits = source.translate_pass(std::move(counted));
    model_.carried_array_offsets.resize(array_count);
    NodeId repeats = Graph::kFalseNode;
    if (auto back_edges = exits.extract(source.head)) {
      State last = merger_.merge_states(std::move(back_edges.mapped()));
      const Widening widening = variables.revise_inner_loop(entry, header, last);
      if (widening != Widening::kUnchanged) return widening;
      model_.current_site = nullptr;
      variables.push_list_elements(header, last);
      variables.close_phis(last, phis);
      // The next pass must not change an object that this one has copied.
      if (count_copied_objects() != copied_count) return Widening::kChanged;
      graph_.current = header.predicate;
      repeats = graph_.add_relative_condition(last.predicate, header.predicate);
    }
    finish_inner_loop(loop, repeats, exits);
    loop_frequencies_[&source.site] =
        std::max(0.0, source.frequency - graph_.get_predicate(entry.predicate).frequency);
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

  /// Whether a short loop without allocation walks a list that is the same in all passes of the
  /// enclosing loop, but differs by lane. The loads of its peeled passes leave that loop.
  bool searches_lane_list(const Frame& frame, const Region& region, const State& entry) const {
    constexpr int kMaxPassCount = 8;
    const uint32_t pass_counts = frame.scope.sites[region.start].pass_counts;
    if (!graph_.is_in_inner_loop() || (pass_counts & 1) != 0 || pass_counts >> kMaxPassCount > 1)
      return false;
    bool has_cursor = false;
    for (const int index : list_written_registers(frame, region)) {
      const Term& term = entry.registers[index];
      if (term.is_untagged_number()) continue;
      if (!term.is_tagged() || graph_.get_loop(term.get_node()) != Graph::kEachIteration)
        return false;
      has_cursor |= term.types == kOtherType;
    }
    return has_cursor;
  }

  /// Unrolls the passes that the profile has seen, and leaves any others to a loop.
  Edges peel_loop(const Frame& frame, const Region& region, State state) {
    const Profile::Site& site = frame.scope.sites[region.start];
    const auto translate_pass = [&](State header) {
      return translate_region(frame, region, std::move(header));
    };
    const auto unrolling_scope = begin_unrolling();
    Edges exits;
    for (uint32_t remaining = site.pass_counts >> 1; remaining != 0; remaining >>= 1) {
      append_edges(exits, translate_pass(std::move(state)));
      auto back_edges = exits.extract(region.start);
      if (!back_edges) return exits;
      state = merger_.merge_states(std::move(back_edges.mapped()));
    }
    LoopVariables variables = predict_variables(frame, region, state);
    // The counter would make the search depend on earlier passes. See simd/search_caching.h.
    const InnerLoop remainder{site, region.start, 0, translate_pass, /*counts_passes=*/false};
    append_edges(exits, translate_passes(remainder, state, variables));
    return exits;
  }

  /// For a loop whose variables change their structure, such as `map` over a short list.
  Edges unroll_loop(const Frame& frame, const Region& region, State state) {
    const uint32_t pass_counts = frame.scope.sites[region.start].pass_counts;
    const auto unrolling_scope = begin_unrolling();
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

  void fail_paths(const Edges& edges) {
    for (const auto& [target, states] : edges) {
      for (const State& state : states) graph_.fail_predicate(state.predicate);
    }
  }

  Translation& translation_;
  const RegisterSource& make_registers_;
  std::map<const Profile::Site*, double> loop_frequencies_;
};

}  // namespace

void translate_loop(const Profile& profile, Profile::Position head,
                    const RegisterSource& make_registers, Translation& translation) {
  Translator(profile, profile.get_site(head).count, make_registers, translation)
      .translate_outer_loop(head.scope_index, head.instruction_index);
}

}  // namespace alate::loops
