#include "loops/translation/recursion.h"

#include "loops/translation/merging.h"

namespace alate::loops {

RecursionTranslator::RecursionTranslator(Graph& graph, ObjectModel& model, const Frame& frame,
                                         LoopTranslator translate_loop,
                                         RegionTranslator translate_region)
    : graph_(graph),
      model_(model),
      frame_(frame),
      translate_loop_(std::move(translate_loop)),
      translate_region_(std::move(translate_region)) {
  const std::vector<Profile::Site>& sites = frame.scope.sites;
  call_index_ = static_cast<int>(std::ranges::find_if(sites, &Profile::Site::is_recursive_call) -
                                 sites.begin());
}

Edges RecursionTranslator::translate_call(State entry) {
  model_.current_site = nullptr;
  const Term empty_stack = make_constant_term(graph_, kNull);
  holder_ = model_.make_object(entry, ObjectType::kBox, {empty_stack});
  first_node_ = graph_.get_node_count();
  clear_dead_registers(frame_, 0, entry);
  Edges exits = translate_loop_(frame_.scope.sites[0], entry, [this](State header) {
    return translate_descent(std::move(header));
  });
  auto returns = exits.extract(kReturnTarget);
  if (!returns) return exits;
  const State base = Merger(graph_, model_).merge_states(std::move(returns.mapped()));
  if (get_stack(base) == empty_stack) {
    exits[kReturnTarget].push_back(base);
  } else {
    append_edges(exits,
                 translate_loop_(frame_.scope.sites[call_index_], base, [this](State header) {
                   return translate_ascent(std::move(header));
                 }));
  }
  return exits;
}

Edges RecursionTranslator::translate_descent(State header) {
  const std::vector<bool> members(frame_.scope.sites.size(), true);
  Edges exits = translate_region_({0, &members}, std::move(header));
  auto calls = exits.extract(kRecursionTarget);
  if (!calls) return exits;
  State state = Merger(graph_, model_).merge_states(std::move(calls.mapped()));
  const Instruction call = frame_.code.instructions[call_index_];
  const std::vector<Term> operands = read_registers(state, call.get_b(), call.get_c() + 1);
  graph_.add_check(model_.test_identity(state, operands[0], state.registers[0]));
  push_frame(state);
  std::copy(operands.begin() + 1, operands.end(), state.registers.begin() + 1);
  clear_dead_registers(frame_, 0, state);
  exits[0].push_back(std::move(state));
  return exits;
}

bool RecursionTranslator::precedes_recursion(const Term& term) const {
  if (term.is_virtual()) return term.index < holder_.index;
  return std::ranges::all_of(
      term.nodes, [&](NodeId id) { return id < first_node_ || graph_.is_invariant(id); });
}

void RecursionTranslator::push_frame(State& state) {
  common_registers_.assign(state.registers.size(), {});
  pushed_registers_.clear();
  State::Fields fields;
  for (size_t index = 0; index < state.registers.size(); ++index) {
    if (index == frame_.code.instructions[call_index_].get_a() ||
        !frame_.code.is_register_live(call_index_ + 1, index))
      continue;
    if (precedes_recursion(state.registers[index])) {
      common_registers_[index] = state.registers[index];
    } else {
      pushed_registers_.push_back(index);
      fields.push_back(state.registers[index]);
    }
  }
  model_.current_site = nullptr;
  const Term element = model_.make_object(state, ObjectType::kVector, std::move(fields));
  const Term stack = model_.make_object(state, kPairType, {element, get_stack(state)});
  state.set_field(holder_.index, 0, stack);
}

/// The only register of `header` is the result of the latest frame that has returned.
Edges RecursionTranslator::translate_ascent(State header) {
  const Term stack = get_stack(header);
  const NodeId has_frames = model_.test_type(header, stack, kPairType);
  const double frequency = graph_.get_predicate(header.predicate).frequency;
  const Graph::Branch branches[] = {{has_frames, frequency},
                                    {graph_.add_not(has_frames), frequency}};
  State state = header;
  graph_.current = state.predicate = graph_.split_predicate(branches);
  header.predicate = state.predicate + 1;

  PrivateLists lists(graph_, model_);
  const Term element = lists.load_element(state, stack, Graph::kFalseNode);
  state.set_field(holder_.index, 0, lists.drop_elements(state, stack, graph_.add_constant(1)));
  state.registers = common_registers_;
  for (size_t field = 0; field < pushed_registers_.size(); ++field)
    state.registers[pushed_registers_[field]] = state.get_fields(element)[field];
  state.registers[frame_.code.instructions[call_index_].get_a()] = header.registers[0];

  Edges exits = translate_region_({call_index_ + 1}, std::move(state));
  if (exits.contains(kRecursionTarget)) throw Unsupported{"recurses several times in one call"};
  if (auto returns = exits.extract(kReturnTarget)) exits[0] = std::move(returns.mapped());
  exits[kReturnTarget].push_back(std::move(header));
  return exits;
}

}  // namespace alate::loops
