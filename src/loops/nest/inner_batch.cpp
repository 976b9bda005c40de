#include "loops/nest/inner_batch.h"

#include <set>

#include "loops/compiled_loop.h"
#include "loops/settings.h"
#include "loops/translation/loop_variables.h"

namespace alate::loops {
namespace {

using enum simd::Opcode;

uint64_t run_iterations(void* context, uint64_t loop, uint64_t words, uint64_t count) {
  return std::bit_cast<const CompiledLoop*>(loop)->run_iterations(
      *static_cast<CallContext*>(context), std::bit_cast<uint64_t*>(words),
      static_cast<int64_t>(count));
}

}  // namespace

std::unique_ptr<InnerBatch> InnerBatch::create(const Profile& profile, Profile::Position head,
                                               Nest& nest, const State& state) {
  FallbackSites fallback_sites;
  try {
    return fallback_sites.repeat_translation([&] {
      auto batch = std::make_unique<InnerBatch>(nest);
      ObjectModel& model = batch->translation_.model;
      model.fallback_sites = &fallback_sites;
      try {
        batch->translate_stages(profile, head, state);
      } catch (const Unsupported& failure) {
        fallback_sites.add_blamed_sites(model, failure);
        throw;
      }
      model.fallback_sites = nullptr;
      return batch;
    });
  } catch (const Unsupported&) {
    return nullptr;
  }
}

void InnerBatch::translate_stages(const Profile& profile, Profile::Position head,
                                  const State& state) {
  const auto make_registers = [&](State& initial) {
    exported_objects_.clear();
    for (const Term& term : state.registers)
      initial.registers.push_back(export_term(state, term, initial));
  };
  const Predicate& block = nest_.graph.get_predicate(state.predicate);
  translation_.model.allows_scratch_arrays =
      nest_.graph.get_predicate(nest_.graph.get_loops()[block.loop].entry).loop ==
      Graph::kInvariant;
  // The batch of the outermost loop is only compared with the nest, and never runs in it.
  translation_.model.lanes.allows_claims = translation_.model.allows_scratch_arrays;
  translation_.graph.excludes_boundaries = !translation_.model.allows_scratch_arrays;
  translate_loop(profile, head, make_registers, translation_);
  schedule_ = schedule_loop(translation_);
  separate_results();
  for (const Access& access : translation_.model.accesses) {
    const auto [type, object, index] = access.address;
    if (!access.is_store() || !translation_.graph.is_invariant(object)) continue;
    const std::optional<AffineForm> form = find_affine_form(translation_.graph, schedule_, index);
    if (form && translation_.graph.get_constant(form->stride) == 1)
      first_store_ = {type, object, form->base};
  }
  assign_stages(translation_, schedule_, results_);
  exports_ = std::make_unique<Exports>(translation_.graph, schedule_, arguments_.size());
  for (const auto& [id, form] : result_forms_) {
    if (!form) exports_->locate_node(id);
  }
  loop_ = emit_loop(translation_, schedule_, *exports_,
                    simd::get_vector_width(get_settings().instruction_set));
  loop_.programs[static_cast<size_t>(Stage::kSetup)] = {};
}

Term InnerBatch::export_term(const State& source, Term term, State& destination) {
  if (term.is_virtual()) {
    const State::Fields& fields = source.get_fields(term);
    const VirtualObject object{.type = nest_.model.objects[term.index].type, .is_heap_copy = true};
    const auto [entry, is_new] =
        exported_objects_.try_emplace(term.index, translation_.model.objects.size());
    term.index = entry->second;
    if (!is_new) return term;
    translation_.model.make_object(destination, object, fields);
    for (size_t field = 0; field < fields.size(); ++field)
      destination.set_field(term.index, field, export_term(source, fields[field], destination));
    return term;
  }
  for (NodeId& id : term.nodes) {
    if (const std::optional<int64_t> constant = nest_.graph.get_constant(id)) {
      id = translation_.graph.add_constant(*constant);
    } else if (id != kNoNode) {
      const size_t index = std::ranges::find(arguments_, id) - arguments_.begin();
      if (index == arguments_.size()) arguments_.push_back(id);
      id = translation_.graph.add_argument(workspace::kFirstRegister + index);
    }
  }
  return term;
}

/// Leaves only the promotions and the new objects to the commit.
void InnerBatch::separate_results() {
  int committed_count = 0;
  for (CarriedVariable variable : std::exchange(translation_.variables, {})) {
    if (variable.object_index >= 0) {
      const auto original = std::ranges::find(exported_objects_, variable.object_index,
                                              &std::pair<const int, int>::second);
      if (original == exported_objects_.end()) {
        translation_.variables.push_back(variable);
        continue;
      }
      variable.object_index = original->first;
    }
    if (variable.is_opaque && !variable.initial.is_tagged())
      throw Unsupported{"replaces a number with an object"};
    if (variable.is_opaque || !variable.next.has_nodes()) {
      translation_.variables.push_back(
          {kRegisterOwner, committed_count, variable.is_opaque, variable.initial, variable.next});
      variable.next = {Representation::kOpaque,
                       static_cast<TypeSet>(variable.initial.types | variable.next.types),
                       {kNoNode, kNoNode, kNoNode},
                       committed_count++};
    }
    for (const NodeId id : variable.next.nodes) {
      if (id != kNoNode) result_forms_[id] = find_affine_form(translation_.graph, schedule_, id);
    }
    results_.push_back(variable);
  }
}

double InnerBatch::estimate_cost(double iteration_count) const {
  constexpr double kStagedCost = 45;
  const Costs& costs = loop_.costs;
  return (loop_.has_only_body ? kMinCost : kStagedCost) +
         costs.lane * std::max(iteration_count + 3, 8.0) +
         costs.lane_group * std::ceil(iteration_count / static_cast<double>(costs.lane_count));
}

int64_t InnerBatch::find_break_even_size(double scalar_cost) const {
  int size = 1;
  while (size < kMinLaneCount && estimate_cost(size) > size * scalar_cost) ++size;
  return size - 1;
}

bool InnerBatch::needs_own_site(double iteration_count) const {
  constexpr double kMaxCost = 5'000;
  return !loop_.draw_counts.empty() ||
         (loop_.has_inner_loops && loop_.costs.lane * iteration_count > kMaxCost);
}

NodeId InnerBatch::import_node(NodeId id) {
  id = translation_.graph.resolve_copies(id);
  if (id == kNoNode) return id;
  if (const auto found = imported_nodes_.find(id); found != imported_nodes_.end())
    return found->second;
  simd::Instruction instruction = translation_.graph[id];
  if (instruction.opcode == kArgument) {
    return instruction.immediate == workspace::kMaxIterationCount
               ? nest_.graph.add_constant(nest_.batches.back()->get_max_iteration_count())
               : arguments_[instruction.immediate - workspace::kFirstRegister];
  }
  for (NodeId& operand : instruction.operands) operand = import_node(operand);
  instruction.mask = import_node(instruction.mask);
  if (load_versions_.contains(id)) instruction.operands[2] = load_versions_[id];
  // Such a call may read what the nest changes between two batches.
  const bool is_ordered =
      instruction.opcode == kCall && (loop_.uses_lane_heap || nest_.model.has_opaque_stores);
  return imported_nodes_[id] = is_ordered ? nest_.graph.add_pinned_node(instruction)
                                          : nest_.graph.add_node(instruction);
}

void InnerBatch::compile_stages(const State& state) {
  const Graph& source = translation_.graph;
  nest_.batches.push_back(&CompiledLoop::create({}, loop_));
  const auto record_load = [&](NodeId load, const Address& address) {
    if (source[load].opcode == kLoad)
      load_versions_[load] =
          HeapModel::get_version(state, address.type, source.get_constant(address.index));
  };
  for (const Access& access : translation_.model.accesses) {
    if (access.kind == Access::Kind::kLoad) record_load(access.load, access.address);
  }
  for (const Promotion& promotion : translation_.model.promotions)
    record_load(promotion.initial.get_node(), promotion.address);
}

NodeId InnerBatch::add_misalignment() {
  if (!first_store_) return Graph::kFalseNode;
  FlowGraph& graph = nest_.graph;
  const NodeId header_word =
      graph.add_with_constant(kShiftRight, import_node(first_store_->object), 3);
  const NodeId previous_word = graph.add_node(kAdd, header_word, import_node(first_store_->index));
  return graph.add_with_constant(kAnd, graph.add_not(previous_word),
                                 simd::get_vector_width(get_settings().instruction_set) - 1);
}

InnerBatch::Setup InnerBatch::add_setup() {
  const Graph& source = translation_.graph;
  FlowGraph& graph = nest_.graph;
  NodeId is_valid = Graph::kTrueNode;
  for (const NodeId root : std::set(source.roots.begin(), source.roots.end())) {
    if (schedule_.stages[root] != Stage::kSetup) continue;
    const NodeId condition = import_node(source[root].operands[0]);
    if (!graph.is_proven(condition, graph.current)) is_valid = graph.add_and(is_valid, condition);
  }
  return {is_valid, import_node(schedule_.iteration_limit)};
}

NodeId InnerBatch::add_call(State& state, NodeId iteration_limit, double expected_count) {
  FlowGraph& graph = nest_.graph;
  std::set<size_t> read_words;
  for (const simd::Program& program : loop_.programs) {
    for (const simd::Instruction& instruction : program.instructions) {
      if (instruction.opcode == kReduce) read_words.insert(instruction.immediate);
      for (const simd::ValueId input : instruction.get_inputs()) {
        if (input != simd::kNoValue && program.instructions[input].opcode == kArgument)
          read_words.insert(program.instructions[input].immediate);
      }
    }
  }
  for (size_t index = 0; index < arguments_.size(); ++index) {
    if (read_words.contains(workspace::kFirstRegister + index))
      graph.add_output(workspace::kFirstRegister + index, arguments_[index]);
  }
  for (const NodeId id : exports_->list_nodes(Stage::kSetup)) {
    const size_t offset = exports_->request_node(id);
    if (!loop_.has_only_body || read_words.contains(offset))
      graph.add_output(offset, import_node(id));
  }
  const NodeId count =
      graph.add_call(run_iterations, estimate_cost(expected_count),
                     graph.add_constant(reinterpret_cast<int64_t>(nest_.batches.back())),
                     graph.add_argument(workspace::kAddress), iteration_limit);
  for (const Access& access : translation_.model.list_all_accesses()) {
    if (!access.is_postponed()) continue;
    nest_.model.record_effect(state, access.address.type,
                              translation_.graph.get_constant(access.address.index), count);
  }
  if (!loop_.has_only_body) nest_.model.count_call();
  if (translation_.model.has_access(Access::Kind::kSearch))
    nest_.model.record_type_access(Access::Kind::kSearch, kPairType);
  return count;
}

NodeId InnerBatch::import_result(NodeId id, NodeId iteration) {
  FlowGraph& graph = nest_.graph;
  const auto evaluate_form = [&](NodeId base, NodeId stride, NodeId step_count) {
    return graph.add_node(kAdd, base, graph.add_node(kMultiply, step_count, stride));
  };
  if (const std::optional<AffineForm> form = result_forms_[id])
    return evaluate_form(import_node(form->base), import_node(form->stride), iteration);
  const Location location = exports_->locate_node(id);
  const auto load_word = [&](uint32_t offset, NodeId index) {
    return graph.add_pinned_node({kLoad,
                                  {graph.add_argument(workspace::kAddress), index, kNoNode},
                                  kNoNode,
                                  static_cast<int64_t>(offset * sizeof(uint64_t))});
  };
  if (location.stride != 0) return load_word(location.offset, iteration);
  if (location.step_offset == workspace::kZero) return load_word(location.offset, kNoNode);
  return evaluate_form(load_word(location.offset, kNoNode),
                       load_word(location.step_offset, kNoNode),
                       graph.add_with_constant(kAdd, iteration, location.step_count));
}

void InnerBatch::load_results(State& state, NodeId iteration_count) {
  FlowGraph& graph = nest_.graph;
  const NodeId last_iteration = graph.add_with_constant(kSubtract, iteration_count, 1);
  for (const CarriedVariable& variable : results_) {
    Term term = variable.next;
    for (NodeId& id : term.nodes) {
      if (id != kNoNode) id = import_result(id, last_iteration);
    }
    if (!term.has_nodes()) {
      const auto offset = static_cast<int64_t>(loop_.workspace_size) + term.index;
      term = Term::make_tagged(graph.add_pinned_node({.opcode = kArgument, .immediate = offset}),
                               term.types);
    }
    Variable{variable.object_index, variable.index}.write_term(state, term);
  }
}

}  // namespace alate::loops
