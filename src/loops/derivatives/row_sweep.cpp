#include "loops/derivatives/row_sweep.h"

#include <algorithm>
#include <boost/container/small_vector.hpp>

namespace alate::loops {
namespace {

using Kind = RowOperation::Kind;

constexpr uint64_t kOneBits = std::bit_cast<uint64_t>(1.0);

}  // namespace

RowSweep::RowSweep(const BatchLog& log, NodeSink& sink)
    : log_(log), sink_(sink), length_(log.get_padded_count()) {
  thread_local workspace::Words buffer;
  // The extra row is for the initial values of the recurrences.
  const size_t size = (log.get_register_count() + 1) * log.width;
  adjoints_ = reinterpret_cast<double*>(workspace::reserve_words(buffer, size));
  std::fill_n(adjoints_, size, 0.0);
}

void RowSweep::sweep_import(const RowOperation& operation, BatchLog::Offsets record) {
  double* const target = get_row(operation.target);
  const BatchLog::Lanes partials = log_.resolve_operand(operation.partial, record);
  const BatchLog::Lanes nodes = log_.resolve_operand(operation.address, record);
  const auto differs = [&](uint64_t node) { return node != nodes[0]; };
  if (nodes.stride != 0 && std::any_of(nodes.words, nodes.words + log_.count, differs)) {
    sink_.add_to_nodes(nodes.words, target, partials);
  } else if (nodes[0] != kPlainNode) {
    sink_.add_to_node(nodes[0], target, partials);
  }
}

void RowSweep::sweep_private_access(const RowOperation& operation, BatchLog::Offsets record) {
  double* const target = get_row(operation.target);
  const BatchLog::Lanes indexes = log_.resolve_operand(operation.address, record);
  const BatchLog::Lanes masks = log_.resolve_operand(operation.partial, record);
  const bool is_load = operation.kind == Kind::kLoad;
  double* const memory = get_row(log_.plan->register_count);
  const auto is_whole_row = [&] {
    uint64_t conjunction = simd::kTrueMask;
    for (size_t lane = 0; lane < (masks.stride == 0 ? 1 : log_.count); ++lane)
      conjunction &= masks.words[lane];
    return conjunction != 0;
  };
  if (indexes.stride == 0 && indexes[0] < log_.private_word_count && is_whole_row()) {
    double* const word = memory + indexes[0] * log_.width;
    return kernels_.add_products(is_load ? word : target, is_load ? target : word, &kOneBits, 0,
                                 !is_load, length_);
  }
  for (size_t lane = 0; lane < log_.count; ++lane) {
    // A lane that has not made a load has any index, and no adjoint.
    if (masks[lane] == 0 || indexes[lane] >= log_.private_word_count) continue;
    double& word = memory[indexes[lane] * log_.width + lane];
    if (is_load) {
      word += target[lane];
    } else {
      target[lane] += std::exchange(word, 0);
    }
  }
}

void RowSweep::sweep_operations(std::span<const RowOperation> operations,
                                BatchLog::Offsets record) {
  for (size_t index = operations.size(); index-- > 0;) {
    const RowOperation& operation = operations[index];
    double* const target = get_row(operation.target);
    if (operation.kind == Kind::kAddRegister) {
      const auto [partials, stride] = log_.resolve_operand(operation.partial, record);
      kernels_.add_products(get_row(operation.source), target, partials, stride,
                            operation.clears_target, length_);
      continue;
    }
    if (operation.kind == Kind::kAddNode) {
      sweep_import(operation, record);
    } else if (operation.kind != Kind::kClear) {
      sweep_private_access(operation, record);
    }
    if (operation.clears_target) std::fill_n(target, length_, 0.0);
  }
}

void RowSweep::sweep_body() {
  for (const auto& [operations, record] : log_.body) sweep_operations(operations, record);
}

void RowSweep::sweep_linear_recurrences() {
  for (const RowOperation& operation : log_.plan->sequential_tail) {
    double* const next = get_row(operation.target);
    double* const current = get_row(operation.source);
    const BatchLog::Lanes partials = log_.resolve_operand(operation.partial, log_.batch_record);
    double carry = 0;
    if (partials.stride == 0 && partials[0] == kOneBits) {
      for (size_t lane = log_.count; lane-- > 0;) {
        next[lane] += carry;
        // For a sum whose last value is the only result, this branch ends the chain of additions.
        if (next[lane] != carry || current[lane] != 0) [[unlikely]]
          carry = next[lane] + current[lane];
      }
    } else {
      for (size_t lane = log_.count; lane-- > 0;)
        carry = multiply_derivatives(next[lane] += carry, partials.get_float(lane)) + current[lane];
    }
    current[0] = carry;
  }
}

void RowSweep::sweep_recurrences() {
  struct Term {
    double* sums;
    const double* adjoints;
    BatchLog::Lanes partials;
  };
  const DerivativePlan& plan = *log_.plan;
  boost::container::small_vector<Term, 64> terms;
  for (const auto& [current, next, initial_node] : plan.recurrences)
    terms.push_back({get_row(next), get_row(current) + 1, {&kOneBits, 0}});
  for (size_t index = plan.sequential_tail.size(); index-- > 0;) {
    const RowOperation& operation = plan.sequential_tail[index];
    terms.push_back({get_row(operation.source), get_row(operation.target),
                     log_.resolve_operand(operation.partial, log_.batch_record)});
  }
  // The last iteration has no successor.
  std::span<const Term> applied_terms =
      std::span(terms.data(), terms.size()).subspan(plan.recurrences.size());
  for (size_t lane = log_.count; lane-- > 0; applied_terms = {terms.data(), terms.size()}) {
    for (const auto& [sums, adjoints, partials] : applied_terms)
      sums[lane] += multiply_derivatives(adjoints[lane], partials.get_float(lane));
  }
}

void RowSweep::sweep_tail() {
  const DerivativePlan& plan = *log_.plan;
  plan.are_recurrences_linear ? sweep_linear_recurrences() : sweep_recurrences();
  double* const initial = get_row(log_.get_register_count());
  for (const auto& recurrence : plan.recurrences) {
    const TapeNode node = log_.resolve_operand(recurrence.initial_node, log_.batch_record)[0];
    initial[0] = get_row(recurrence.current)[0];
    if (node != kPlainNode) sink_.add_to_node(node, initial, {&kOneBits, 0});
  }
  sweep_operations(plan.parallel_tail, log_.batch_record);
}

}  // namespace alate::loops
