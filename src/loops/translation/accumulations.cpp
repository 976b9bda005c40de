#include "loops/translation/accumulations.h"

#include <algorithm>
#include <utility>

#include "loops/intrinsics/generic_arithmetic.h"
#include "loops/translation/object_model.h"

namespace alate::loops {
namespace {

using enum simd::Opcode;

[[noreturn]] void throw_unsupported_store() {
  throw Unsupported{"has an inner loop that stores into existing objects"};
}

/// With this bound on an operand, and half of the fixnum range for an element, no batch overflows.
constexpr int64_t kMaxIntegerOperand = int64_t{1} << 31;

}  // namespace

void Accumulations::begin_attempt() {
  pending_terms_.clear();
  if (!sites_.empty())
    log_offset_ = model_.allocate_private_words(graph_.add_constant(log_capacity_));
}

bool Accumulations::try_add_site(const Address& address) {
  // The log has no derivatives.
  if (!model_.lanes.allows_claims || graph_.tape_nodes ||
      (address.type != ObjectType::kVector && address.type != ObjectType::kF64Vector))
    return false;
  const auto load = std::find_if(
      model_.accesses.rbegin(), model_.accesses.rend(),
      [&](const Access& access) { return access.address == address && access.site != nullptr; });
  if (load == model_.accesses.rend()) return false;
  constexpr double kSpareEntryCount = 16;
  const double frequency =
      graph_.get_predicate(graph_.get_loops()[graph_.get_predicate(graph_.current).loop].body)
          .frequency;
  if (sites_.insert(load->site).second)
    log_capacity_ += kLogWordCount * static_cast<int64_t>(2 * frequency + kSpareEntryCount);
  return true;
}

Term Accumulations::make_term(Pending pending) {
  pending_terms_.push_back(std::move(pending));
  return {Representation::kOpaque, kOtherType, {}, -static_cast<int>(pending_terms_.size())};
}

std::optional<Term> Accumulations::try_load(const State& state, const Address& address,
                                            const Term& element) {
  if (log_offset_ == kNoNode || !sites_.contains(model_.current_site)) return std::nullopt;
  // Additions keep an element a fixnum or a float, and a float stays one.
  Term number = element;
  number.types &= ~kRatioType;
  number = untag_number(graph_, number);
  if (number.is_fixnum())
    check_fixnum(graph_, graph_.add_node(kAdd, number.get_node(), number.get_node()));
  return make_term({address.object,
                    address.index,
                    number,
                    model_.get_iteration_field(state, ObjectModel::kLogLength).get_node(),
                    {}});
}

Term Accumulations::combine_terms(Operation operation, Term left, Term right) {
  if (operation == kFloatAdd && !is_pending(left)) std::swap(left, right);
  if (!is_pending(left) || (operation != kFloatAdd && operation != kFloatSubtract))
    throw_unsupported_store();
  Pending pending = pending_terms_[~left.index];
  const Term operand = untag_number(graph_, right);
  Step step{operand.get_node(), operation == kFloatSubtract ? kIsSubtraction : 0};
  if (operand.is_fixnum() && !pending.element.is_float()) {
    graph_.add_check(graph_.add_with_constant(
        kLessUnsigned, graph_.add_with_constant(kAdd, step.operand, kMaxIntegerOperand),
        2 * kMaxIntegerOperand));
    step.flags |= kIsInteger;
  } else {
    if (!operand.is_float() && !pending.element.is_float()) {
      const NodeId is_exact = convert_to_number_term(graph_, pending.element).get_exactness();
      graph_.add_check(graph_.add_not(graph_.add_and(is_exact, operand.get_exactness())));
    }
    step.operand = convert_to_float_node(graph_, operand);
  }
  pending.steps.push_back(step);
  return make_term(std::move(pending));
}

void Accumulations::store_term(State& state, const Address& address, const Term& term) {
  const Pending& pending = pending_terms_[~term.index];
  NodeId length = model_.get_iteration_field(state, ObjectModel::kLogLength).get_node();
  // An addition in between may have been to the same element.
  if (pending.object != address.object || pending.index != address.index ||
      pending.log_length != length)
    throw_unsupported_store();
  for (const auto [operand, flags] : pending.steps) {
    graph_.add_check(graph_.add_with_constant(kLess, length, log_capacity_));
    const NodeId words[kLogWordCount] = {
        address.object,
        graph_.add_with_constant(
            kAdd, graph_.add_with_constant(kShiftLeft, address.index, kLogFlagBitCount), flags),
        operand};
    for (int position = 0; position < kLogWordCount; ++position) {
      model_.store_private_word(graph_.add_with_constant(kAdd, log_offset_, position), length,
                                words[position]);
    }
    length = graph_.add_with_constant(kAdd, length, kLogWordCount);
  }
  state.set_field(model_.promoted_count, ObjectModel::kLogLength, Term::make_fixnum(length));
  model_.accesses.push_back({Access::Kind::kAccumulation, address, graph_.current});
}

}  // namespace alate::loops
