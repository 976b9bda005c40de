#pragma once

#include <iterator>
#include <vector>

#include "heap/heap.h"
#include "value/error.h"
#include "value/symbol.h"

namespace alate {

/// Detects that a walk along cdrs has entered a cycle, in constant space (Brent's algorithm).
class CycleDetector {
 public:
  /// Call with each successive pair.
  bool detect_cycle(Value pair) {
    if (pair == checkpoint_) return true;
    if (++step_count_ == next_checkpoint_step_) [[unlikely]] {
      checkpoint_ = pair;
      next_checkpoint_step_ *= 2;
    }
    return false;
  }

  size_t get_step_count() const { return step_count_; }

 private:
  Value checkpoint_ = kAbsent;
  size_t step_count_ = 0;
  size_t next_checkpoint_step_ = 256;
};

[[noreturn]] inline void throw_circular_list_error(Value list) {
  throw_type_error("a list that is not circular", list);
}

/// The elements of a list, for a range-based `for`. Iteration throws a type error on reaching an
/// improper tail or a cycle.
class ListElements {
 public:
  explicit ListElements(Value list) : list_(list), tail_(list) {}

  ListElements begin() const { return *this; }
  std::default_sentinel_t end() const { return {}; }

  Value operator*() const { return get_car(tail_); }
  void operator++() {
    if (detector_.detect_cycle(tail_)) throw_circular_list_error(list_);
    tail_ = get_cdr(tail_);
  }
  bool operator==(std::default_sentinel_t) const {
    if (tail_.is_pair()) return false;
    if (!tail_.is_null()) throw_type_error("a list", list_);
    return true;
  }

 private:
  Value list_;
  Value tail_;
  CycleDetector detector_;
};

/// Both throw a type error unless `list` is a proper list.
inline size_t get_list_length(Value list) {
  size_t length = 0;
  for ([[maybe_unused]] const Value element : ListElements(list)) ++length;
  return length;
}

inline std::vector<Value> get_list_elements(Value list) {
  std::vector<Value> elements;
  for (const Value element : ListElements(list)) elements.push_back(element);
  return elements;
}

/// As get_list_length, and charges fuel for the walk.
inline size_t measure_list(Heap& heap, Value list) {
  const size_t length = get_list_length(list);
  heap.charge_fuel(length);
  return length;
}

/// Returns the list of `make_element(0)` to `make_element(length - 1)`, called in that order.
Value tabulate_list(Heap& heap, size_t length, auto&& make_element) {
  if (length == 0) return kNull;
  Value* words = heap.allocate_words(2 * std::min(length, Header::kMaxLength));
  for (size_t index = 0; index < length; ++index) {
    words[2 * index] = make_element(index);
    words[2 * index + 1] = Value::from_address(words + 2 * index + 2, Value::kPairTag);
  }
  words[2 * length - 1] = kNull;
  heap.charge_fuel(length);
  return Value::from_address(words, Value::kPairTag);
}

/// Builds a list from its first element to its last, within one built-in call.
class ListBuilder {
 public:
  explicit ListBuilder(Heap& heap) : heap_(heap) {}
  ListBuilder(const ListBuilder&) = delete;
  ListBuilder& operator=(const ListBuilder&) = delete;

  void append_element(Value element) {
    const Value pair = heap_.make_pair(element, kNull);
    *std::exchange(last_cdr_, pair.get_address() + 1) = pair;
    ++length_;
  }

  Value finish_list(Value tail = kNull) {
    *last_cdr_ = tail;
    heap_.charge_fuel(length_);
    return head_;
  }

 private:
  Heap& heap_;
  Value head_ = kNull;
  Value* last_cdr_ = &head_;
  size_t length_ = 0;
};

/// Returns an association list whose keys are symbols.
inline Value make_association_list(
    Heap& heap, std::initializer_list<std::pair<std::string_view, Value>> entries) {
  ListBuilder list(heap);
  for (const auto& [key, value] : entries) {
    list.append_element(heap.make_pair(intern_symbol(key), value));
  }
  return list.finish_list();
}

}  // namespace alate
