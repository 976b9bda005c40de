#include "compiler/race_checks/read_set.h"

#include "bytecode/instruction.h"

namespace alate {
namespace {

template <typename T>
void append_distinct(std::vector<T>& elements, const std::vector<T>& others) {
  for (const T& other : others) {
    if (std::ranges::count(elements, other) == 0) elements.push_back(other);
  }
}

ExpressionBuilder::Operands make_bounds(const ExpressionBuilder& builder,
                                        ReadSet::Interval interval) {
  const auto [start, end] = interval;
  if (end) ++end->reference_count;
  return {builder.make_reference(start),
          end ? builder.make_reference(end) : make_read_clock_load(builder)};
}

Expression* prepend_interval(const ExpressionBuilder& builder, ReadSet::Interval interval,
                             Expression* reads) {
  return builder.make_builtin_call(
      "cons", {builder.make_builtin_call("cons", make_bounds(builder, interval)), reads});
}

Expression* make_union(const ExpressionBuilder& builder, const ReadSet& reads) {
  Expression* result = builder.make_constant(kNull);
  for (const ReadSet::Interval& interval : reads.intervals)
    result = prepend_interval(builder, interval, result);
  for (Variable* shadow : reads.shadows) {
    Expression* value = builder.make_reference(shadow);
    result =
        result->is_immediate() ? value : builder.make_builtin_call("%join-reads", {value, result});
  }
  return result;
}

}  // namespace

void ReadSet::add_reads(const ReadSet& other) {
  append_distinct(intervals, other.intervals);
  append_distinct(shadows, other.shadows);
  append_distinct(named_reads, other.named_reads);
}

Expression* ReadSet::make_emptiness_test(const ExpressionBuilder& builder) const {
  Expression* has_no_read = builder.make_constant(kTrue);
  const auto require = [&](std::string_view predicate, ExpressionBuilder::Operands arguments) {
    has_no_read =
        builder.make_and(builder.make_builtin_call(predicate, std::move(arguments)), has_no_read);
  };
  for (const Interval& interval : intervals) require("eq?", make_bounds(builder, interval));
  for (Variable* shadow : shadows) require("null?", {builder.make_reference(shadow)});
  return has_no_read;
}

Expression* ReadSet::make_shadow_value(const ExpressionBuilder& builder) const {
  if (intervals.empty() && shadows.size() <= 1) return make_union(builder, *this);
  return builder.make_if(make_emptiness_test(builder), builder.make_constant(kNull),
                         make_union(builder, *this));
}

Expression* ReadSet::make_store_argument(const ExpressionBuilder& builder, CellName cell) const {
  ReadSet others = *this;
  const auto is_named = [&](const Interval& interval) {
    return std::ranges::count(named_reads, std::pair(interval.first, cell)) > 0;
  };
  std::erase_if(others.intervals, is_named);
  Expression* reads = make_union(builder, others);
  const auto prepend_time = [&](Variable* time) {
    ++time->reference_count;
    reads = builder.make_builtin_call("cons", {builder.make_reference(time), reads});
  };
  for (const auto& [start, read_cell] : named_reads) {
    if (read_cell == cell && std::ranges::count(intervals, start, &Interval::first) == 0)
      prepend_time(start);
  }
  // The current time ends the last of the named intervals.
  if (!others.is_empty() && others.intervals.size() < intervals.size())
    reads = builder.make_builtin_call("cons", {make_read_clock_load(builder), reads});
  for (const Interval& interval : intervals) {
    if (!is_named(interval)) continue;
    reads = prepend_interval(builder, interval, reads);
    prepend_time(interval.first);
  }
  return reads;
}

Expression* make_global_peek(const ExpressionBuilder& builder, const CellName& cell) {
  if (cell.is_box && cell.global->is_assigned) return nullptr;
  Expression* load = builder.make_expression(ExpressionKind::kGlobalCell);
  load->global = const_cast<GlobalVariable*>(cell.global);
  // The load itself would raise if the variable is not defined yet.
  return builder.make_builtin_call("%peek-global", {builder.make_lambda({}, load)});
}

Expression* make_read_clock_load(const ExpressionBuilder& builder) {
  return builder.make_builtin_call(
      "%get-dynamic", {builder.make_integer(static_cast<size_t>(DynamicRegister::kReadClock))});
}

}  // namespace alate
