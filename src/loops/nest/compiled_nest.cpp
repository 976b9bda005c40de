#include "loops/nest/compiled_nest.h"

#include <fmt/format.h>

#include "loops/compiled_loop.h"
#include "loops/nest/workspace.h"
#include "loops/settings.h"
#include "vm/machine.h"

namespace alate::loops {

const CompiledNest& CompiledNest::create(Profile profile, int head, bool is_vectorized) {
  const std::unique_ptr<Nest> nest = translate_nest(profile, head);
  if (is_vectorized && nest->is_slower_than_batches) throw Unsupported{"is faster in batches"};
  LinearCode code = linearize_nest(*nest, profile);
  const RegisterAssignment assignment = assign_registers(nest->graph, code);
  std::unique_ptr<simd::MachineCode> function = generate_nest(nest->graph, code, assignment);
  if (function == nullptr) throw Unsupported{"could not get executable memory"};
  return *new CompiledNest(std::move(profile), *nest, std::move(code), assignment,
                           std::move(function));
}

CompiledNest::CompiledNest(Profile profile, const Nest& nest, LinearCode code,
                           const RegisterAssignment& assignment,
                           std::unique_ptr<simd::MachineCode> function)
    : NodeObject(ObjectType::kHandle),
      profile_(std::move(profile)),
      batches_(nest.batches),
      code_(std::move(function)),
      spill_word_count_((7 - assignment.lowest_word_index) & ~7),
      workspace_size_(workspace::kFirstRegister + profile_.register_types.size()),
      is_fallback_(nest.is_slower_than_batches),
      description_(fmt::format("nest with {} vectorized inner loops: about {:.1f} ns per iteration",
                               batches_.size(), nest.iteration_cost)) {
  if (get_settings().logs_programs) {
    description_ += print_nest(nest.graph, code);
    for (const CompiledLoop* batch : batches_)
      description_ += print_stages(batch->get_lowered_loop());
  }
  exits_ = std::move(code.exits);
  exit_states_ = std::move(code.exit_states);
  for (NodeId id = 0; id < nest.graph.get_node_count(); ++id) {
    const Node& node = nest.graph[id];
    const auto [number, word_index] = assignment.homes[id];
    sources_.push_back(
        node.opcode == Operation::kConstant
            ? WordSource{true, node.immediate}
            : WordSource{false, number < 0 ? word_index : workspace::kSavedRegisters + number});
    if (node.opcode == Operation::kReduce && node.immediate >= 0)
      workspace_size_ = std::max<size_t>(workspace_size_, node.immediate + 1);
  }
  for (const CompiledLoop* batch : batches_) {
    const LoweredLoop& loop = batch->get_lowered_loop();
    workspace_size_ = std::max(workspace_size_, loop.workspace_size + loop.commit.variables.size());
  }
  for (const ExitState& state : exit_states_) {
    workspace_size_ = std::max(workspace_size_, state.nodes.size());
    stack_word_count_ = std::max(stack_word_count_, state.plan.variables.back().register_index);
  }
  count_external_allocation(CompiledNest::get_memory_size());
  CompiledNest::trace();
}

bool CompiledNest::fits_stack(Machine& machine) const {
  return machine.get_stack().frame + stack_word_count_ <= machine.get_stack().limit;
}

CompiledNest::Run CompiledNest::run_loop(Machine& machine) const {
  if (profile_.reads_shared_cell && !machine.is_speculating)
    machine.get_host().prepare_cached_reads();
  thread_local workspace::Words buffer;
  uint64_t* const words =
      workspace::reserve_words(buffer, spill_word_count_ + workspace_size_) + spill_word_count_;
  Stack& stack = machine.get_stack();
  words[workspace::kHeapRegisters] = reinterpret_cast<uint64_t>(&machine.get_heap().registers);
  words[workspace::kContext] = reinterpret_cast<uint64_t>(static_cast<CallContext*>(&machine));
  words[workspace::kZero] = words[workspace::kHeadCount] = 0;
  words[workspace::kAddress] = reinterpret_cast<uint64_t>(words);
  std::memcpy(words + workspace::kFirstRegister, stack.frame,
              profile_.register_types.size() * sizeof(Value));

  const Exit& exit = exits_[code_->get_function<NestFunction>()(words)];

  const ExitState& state = exit_states_[exit.snapshot_index];
  for (size_t index = 0; index < state.nodes.size(); ++index) {
    const auto [is_constant, word] = sources_[state.nodes[index]];
    words[index] = is_constant ? word : words[word];
  }
  commit_batch(state.plan, {words}, 1, machine.get_heap(), stack.frame);
  for (const Profile::Position& position : state.positions) {
    stack.pc = Stack::get_code(stack.frame).instructions + position.instruction_index;
    if (&position == &state.positions.back()) break;
    stack.frame += stack.pc->get_b();
    Stack::get_link(stack.frame) = {stack.pc, stack.interpreter_return_address};
  }
  return {exit, state.positions, static_cast<int64_t>(words[1]) / kTicksPerNanosecond,
          static_cast<int64_t>(words[workspace::kHeadCount])};
}

void CompiledNest::trace() const {
  profile_.mark_code();
  for (const CompiledLoop* batch : batches_) batch->mark();
}

size_t CompiledNest::get_memory_size() const {
  size_t size = sizeof(CompiledNest) + profile_.get_memory_size() + code_->get_size() +
                std::span(sources_).size_bytes() + std::span(exits_).size_bytes();
  for (const ExitState& state : exit_states_) size += std::span(state.plan.variables).size_bytes();
  return size;
}

}  // namespace alate::loops
