#include "data/lists.h"

#include <utility>
#include "data/arithmetic.h"
#include "data/equality.h"
#include "data/errors.h"
#include "value/call_limits.h"
#include "vm/invoke_builtin.h"

namespace alate {
namespace {

Value make_pair(Heap& heap, Value car, Value cdr) { return heap.make_pair(car, cdr); }
Value load_car(PairRef pair) { return pair.get_car(); }
Value load_cdr(PairRef pair) { return pair.get_cdr(); }
void store_car(Heap& heap, PairRef pair, Value content) { heap.store_car(pair, content); }
void store_cdr(Heap& heap, PairRef pair, Value content) { heap.store_cdr(pair, content); }
bool is_null(Value value) { return value.is_null(); }

Value make_list_of_arguments(Heap& heap, RestArguments elements) {
  return heap.make_list(elements);
}

Value prepend_arguments(Heap& heap, Value first, RestArguments rest) {
  if (rest.empty()) return first;
  return heap.make_pair(first, heap.make_list(rest.first(rest.size() - 1), rest.back()));
}

Value make_filled_list(Heap& heap, size_t length, std::optional<Value> fill) {
  return tabulate_list(heap, length, [element = fill.value_or(kFalse)](size_t) { return element; });
}

Value make_progression(Heap& heap, size_t count, std::optional<Value> start,
                       std::optional<Value> step) {
  const Value first = start.value_or(Value::from_fixnum(0));
  const Value increment = step.value_or(Value::from_fixnum(1));
  const auto is_small_integer = [](Value number) {
    return number.is_fixnum() && std::in_range<int32_t>(number.get_fixnum());
  };
  if (is_small_integer(first) && is_small_integer(increment) && std::in_range<int32_t>(count)) {
    return tabulate_list(heap, count, [=](size_t index) {
      return Value::from_fixnum(first.get_fixnum() +
                                static_cast<int64_t>(index) * increment.get_fixnum());
    });
  }
  const bool has_floats = is_float(first) && step && is_float(*step);
  return tabulate_list(heap, count, [&](size_t index) {
    if (has_floats && index > 0)
      return heap.make_float(get_float(first) + static_cast<double>(index) * get_float(*step));
    Value term = Value::from_fixnum(static_cast<int64_t>(index));
    if (step) term = multiply_numbers(heap, term, *step);
    return start ? add_numbers(heap, *start, term) : term;
  });
}

/// Returns the last pair of the non-empty `list`, or #f if it is circular.
Value search_last_pair(Heap& heap, Value list) {
  CycleDetector detector;
  for (; get_cdr(list).is_pair(); list = get_cdr(list)) {
    if (detector.detect_cycle(list)) return kFalse;
  }
  heap.charge_fuel(detector.get_step_count());
  return list;
}

bool is_proper_list(Heap& heap, Value value) {
  if (!value.is_pair()) return value.is_null();
  const Value last_pair = search_last_pair(heap, value);
  return last_pair.is_pair() && get_cdr(last_pair).is_null();
}

bool is_circular_list(Heap& heap, Value value) {
  return value.is_pair() && search_last_pair(heap, value).is_false();
}

void check_finite_list(Heap& heap, Value value) {
  if (is_circular_list(heap, value)) throw_circular_list_error(value);
}

Value find_last_pair(Heap& heap, PairRef list) {
  const Value last_pair = search_last_pair(heap, list);
  if (last_pair.is_false()) throw_circular_list_error(list);
  return last_pair;
}

Value copy_list(Heap& heap, Value list) {
  ListBuilder builder(heap);
  for (CycleDetector detector; list.is_pair(); list = get_cdr(list)) {
    if (detector.detect_cycle(list)) throw_circular_list_error(list);
    builder.append_element(get_car(list));
  }
  return builder.finish_list(list);
}

Value append_lists(Heap& heap, RestArguments lists) {
  if (lists.empty()) return kNull;
  ListBuilder builder(heap);
  for (const Value list : lists.first(lists.size() - 1)) {
    for (const Value element : ListElements(list)) builder.append_element(element);
  }
  return builder.finish_list(lists.back());
}

Value append_reversed(Heap& heap, Value list, Value tail) {
  // A short list needs no test for a cycle, and no test of the allocation limit for each pair.
  constexpr ptrdiff_t kMaxUncheckedWordCount = 8192;
  Value* const begin = heap.registers.top;
  Value* top = begin;
  Value result = tail;
  Value rest = list;
  for (; rest.is_pair() && top - begin < kMaxUncheckedWordCount; rest = get_cdr(rest), top += 2) {
    top[0] = get_car(rest);
    top[1] = std::exchange(result, Value::from_address(top, Value::kPairTag));
  }
  heap.allocate_words(top - begin);
  size_t length = (top - begin) / 2;
  for (CycleDetector detector; rest.is_pair(); rest = get_cdr(rest), ++length) {
    if (detector.detect_cycle(rest)) throw_circular_list_error(list);
    result = heap.make_pair(get_car(rest), result);
  }
  if (!rest.is_null()) throw_type_error("a list", list);
  heap.charge_fuel(length);
  return result;
}

Value reverse_list(Heap& heap, Value list) { return append_reversed(heap, list, kNull); }

[[noreturn]] void throw_short_list_error(Value list, size_t min_length) {
  throw_type_error(fmt::format("a list of at least {} elements", min_length), list);
}

/// Returns `list` without its first `count` pairs, or kAbsent if it has fewer.
Value skip_pairs(Heap& heap, Value list, size_t count) {
  CycleDetector detector;
  for (; count > 0; --count, list = get_cdr(list)) {
    if (!list.is_pair()) return kAbsent;
    if (!detector.detect_cycle(list)) continue;
    size_t period = 1;
    for (Value pair = get_cdr(list); pair != list; pair = get_cdr(pair)) ++period;
    count = (count - 1) % period + 1;
  }
  heap.charge_fuel(detector.get_step_count());
  return list;
}

Value drop_elements(Heap& heap, Value list, size_t count) {
  const Value tail = skip_pairs(heap, list, count);
  if (tail == kAbsent) throw_short_list_error(list, count);
  return tail;
}

Value take_elements(Heap& heap, Value list, size_t count) {
  ListBuilder builder(heap);
  Value tail = list;
  for (size_t index = 0; index < count; ++index, tail = get_cdr(tail)) {
    if (!tail.is_pair()) throw_short_list_error(list, count);
    builder.append_element(get_car(tail));
  }
  return builder.finish_list();
}

Value find_pair_at(Heap& heap, Value list, size_t index) {
  const Value pair = skip_pairs(heap, list, index);
  if (!pair.is_pair()) throw_index_error(static_cast<int64_t>(index), get_list_length(list));
  return pair;
}

Value load_list_element(Heap& heap, Value list, size_t index) {
  return get_car(find_pair_at(heap, list, index));
}

void store_list_element(Heap& heap, Value list, size_t index, Value element) {
  heap.store_car(find_pair_at(heap, list, index), element);
}

Value search_list(Heap& heap, Value list, auto is_match) {
  CycleDetector detector;
  Value tail = list;
  for (; tail.is_pair() && !is_match(get_car(tail)); tail = get_cdr(tail)) {
    if (detector.detect_cycle(tail)) throw_circular_list_error(list);
  }
  heap.charge_fuel(detector.get_step_count());
  if (tail.is_pair()) return tail;
  if (!tail.is_null()) throw_type_error("a list", list);
  return kFalse;
}

constexpr size_t kMaxShortKeyLength = 32;

enum class Equivalence : uint8_t { kEq, kEqv, kEqual };

template <Equivalence kEquivalence>
Value search_for_key(Heap& heap, Value key, Value list, auto get_key) {
  if (kEquivalence == Equivalence::kEq || !key.is_pointer() || is_node_object(key)) {
    return search_list(heap, list, [&](Value element) { return get_key(element) == key; });
  }
  if (kEquivalence == Equivalence::kEqual && StringRef::matches(key) &&
      StringRef(key).get_length() <= kMaxShortKeyLength) {
    return search_list(heap, list, [&, text = get_text(StringRef(key))](Value element) {
      const Value other = get_key(element);
      // Identifiers with a common prefix usually differ in their last character.
      return StringRef::matches(other) && StringRef(other).get_length() == text.size() &&
             std::equal(text.rbegin(), text.rend(), get_text(StringRef(other)).rbegin());
    });
  }
  return search_list(heap, list, [&](Value element) {
    check_cancellation();
    return kEquivalence == Equivalence::kEqv ? is_eqv(key, get_key(element))
                                             : is_equal(heap, key, get_key(element));
  });
}

template <Equivalence kEquivalence>
Value find_member(Heap& heap, Value key, Value list) {
  return search_for_key<kEquivalence>(heap, key, list, [](Value element) { return element; });
}

template <Equivalence kEquivalence>
Value find_entry(Heap& heap, Value key, Value alist) {
  const Value tail = search_for_key<kEquivalence>(
      heap, key, alist, [](Value entry) { return convert_argument<PairRef>(entry).get_car(); });
  return tail.is_pair() ? get_car(tail) : kFalse;
}

Value find_equal_member(Heap& heap, Value key, Value list) {
  return prefix_errors("member", [&] { return find_member<Equivalence::kEqual>(heap, key, list); });
}

Value find_equal_entry(Heap& heap, Value key, Value alist) {
  return prefix_errors("assoc", [&] { return find_entry<Equivalence::kEqual>(heap, key, alist); });
}

Value collect_cars(Heap& heap, Value lists, Value tail) {
  ListBuilder builder(heap);
  for (const Value list : ListElements(lists)) {
    if (list.is_null()) return kFalse;
    if (!list.is_pair()) throw_type_error("a list", list);
    builder.append_element(get_car(list));
  }
  return builder.finish_list(tail);
}

Value collect_cdrs(Heap& heap, Value lists) {
  ListBuilder builder(heap);
  for (const Value list : ListElements(lists)) {
    builder.append_element(convert_argument<PairRef>(list).get_cdr());
  }
  return builder.finish_list();
}

constexpr Builtin kListBuiltins[] = {
    {.signature = "(cons head tail)",
     .summary = "Returns a new pair.",
     .entry = invoke_builtin<make_pair>},
    {.signature = "(car pair)",
     .summary = "Returns the first field of `pair`.",
     .entry = invoke_builtin<load_car>},
    {.signature = "(cdr pair)",
     .summary = "Returns the second field of `pair`.",
     .entry = invoke_builtin<load_cdr>},
    {.signature = "(set-car! pair value)",
     .summary = "Stores `value` in the first field of `pair`.",
     .entry = invoke_builtin<store_car>,
     .effect = BuiltinEffect::kWritesObject},
    {.signature = "(set-cdr! pair value)",
     .summary = "Stores `value` in the second field of `pair`.",
     .entry = invoke_builtin<store_cdr>,
     .effect = BuiltinEffect::kWritesObject},
    {.signature = "(pair? value)",
     .summary = "Returns #t if `value` is a pair.",
     .entry = invoke_builtin<PairRef::matches>},
    {.signature = "(null? value)",
     .summary = "Returns #t if `value` is the empty list.",
     .entry = invoke_builtin<is_null>},
    {.signature = "(list? value)",
     .summary = "Returns #t if `value` is a finite list that ends in the empty list.",
     .entry = invoke_builtin<is_proper_list>},
    {.signature = "(circular-list? value)",
     .summary = "Returns #t if the cdrs of `value` form a cycle.",
     .entry = invoke_builtin<is_circular_list>},
    {.signature = "(%check-finite-list value)",
     .summary = "Raises if `value` is a circular list.",
     .entry = invoke_builtin<check_finite_list>},
    {.signature = "(list element ...)",
     .summary = "Returns a list of the arguments.",
     .entry = invoke_builtin<make_list_of_arguments>},
    {.signature = "(cons* element ... tail)",
     .summary = "Returns `tail` with the elements in front of it.",
     .entry = invoke_builtin<prepend_arguments>},
    {.signature = "(make-list length [fill])",
     .summary = "Returns a list of `length` elements, each `fill`.",
     .entry = invoke_builtin<make_filled_list>,
     .effect = BuiltinEffect::kAllocatesArray},
    {.signature = "(iota count [start [step]])",
     .summary = "Returns a list of `count` numbers from `start` (0), `step` (1) apart.",
     .entry = invoke_builtin<make_progression>,
     .effect = BuiltinEffect::kAllocatesArray},
    {.signature = "(length list)",
     .summary = "Returns the number of elements in `list`.",
     .entry = invoke_builtin<measure_list>},
    {.signature = "(last-pair list)",
     .summary = "Returns the last pair of the non-empty `list`.",
     .entry = invoke_builtin<find_last_pair>},
    {.signature = "(list-copy list)",
     .summary = "Returns `list` with new pairs and the same elements.",
     .entry = invoke_builtin<copy_list>},
    {.signature = "(append list ...)",
     .summary = "Concatenates the lists. The result shares the last one.",
     .entry = invoke_builtin<append_lists>,
     .effect = BuiltinEffect::kReadsSequences},
    {.signature = "(reverse list)",
     .summary = "Returns the elements of `list` in reverse order.",
     .entry = invoke_builtin<reverse_list>},
    {.signature = "(append-reverse list tail)",
     .summary = "Returns the reverse of `list` in front of `tail`.",
     .entry = invoke_builtin<append_reversed>},
    {.signature = "(take list count)",
     .summary = "Returns a new list of the first `count` elements of `list`.",
     .entry = invoke_builtin<take_elements>},
    {.signature = "(drop list count)",
     .summary = "Returns `list` without its first `count` elements.",
     .entry = invoke_builtin<drop_elements>},
    {.signature = "(list-tail list count)",
     .summary = "The same as `drop`.",
     .entry = invoke_builtin<drop_elements>},
    {.signature = "(list-ref list index)",
     .summary = "Returns the element of `list` at the zero-based `index`.",
     .entry = invoke_builtin<load_list_element>},
    {.signature = "(list-set! list index value)",
     .summary = "Stores `value` at the zero-based `index` of `list`.",
     .entry = invoke_builtin<store_list_element>},
    {.signature = "(memq item list)",
     .summary = "Returns the first tail of `list` whose car is `eq?` to `item`, or #f.",
     .entry = invoke_builtin<find_member<Equivalence::kEq>>},
    {.signature = "(memv item list)",
     .summary = "Returns the first tail of `list` whose car is `eqv?` to `item`, or #f.",
     .entry = invoke_builtin<find_member<Equivalence::kEqv>>},
    {.signature = "(%member item list)",
     .summary = "As `memq`, with `equal?`.",
     .entry = invoke_builtin<find_equal_member>},
    {.signature = "(assq key alist)",
     .summary = "Returns the first pair of `alist` whose car is `eq?` to `key`, or #f.",
     .entry = invoke_builtin<find_entry<Equivalence::kEq>>,
     .effect = BuiltinEffect::kSearchesList},
    {.signature = "(assv key alist)",
     .summary = "Returns the first pair of `alist` whose car is `eqv?` to `key`, or #f.",
     .entry = invoke_builtin<find_entry<Equivalence::kEqv>>,
     .effect = BuiltinEffect::kSearchesList},
    {.signature = "(%assoc key alist)",
     .summary = "As `assq`, with `equal?`.",
     .entry = invoke_builtin<find_equal_entry>,
     .effect = BuiltinEffect::kSearchesList},
    {.signature = "(%get-cars lists tail)",
     .summary = "Returns the cars of `lists` in front of `tail`, or #f if a list is empty.",
     .entry = invoke_builtin<collect_cars>},
    {.signature = "(%get-cdrs lists)",
     .summary = "Returns the cdrs of `lists`.",
     .entry = invoke_builtin<collect_cdrs>},
};

const BuiltinTopic kTopic("Pairs and lists", kListBuiltins, BuiltinEffect::kComputes);

}  // namespace
}  // namespace alate
