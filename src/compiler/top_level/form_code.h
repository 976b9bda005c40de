#pragma once

#include "bytecode/stamp.h"
#include "heap/heap.h"

namespace alate {

/// Identifies one compilation of a lambda in its namespace. Equal code of several compilations is
/// one Code after a transfer, so the `generation` of a stamp takes precedence.
inline Value make_lambda_key(const Code& code, int64_t generation) {
  return code.is_stamped() ? Value::from_fixnum(generation) : code.get_value();
}

/// One compilation of a top-level form: the code of its thunk, and the generation in the stamp of
/// that, or zero.
class FormCodeRef : public ValueRef {
 public:
  using ValueRef::ValueRef;

  static FormCodeRef create(Heap& heap, const Code& code, int64_t generation) {
    return FormCodeRef(heap.make_pair(code.get_value(), Value::from_fixnum(generation)));
  }
  static FormCodeRef create(Heap& heap, Value thunk) {
    const ClosureRef closure(thunk);
    return create(heap, closure.get_code(), StampRef::from_closure(closure).get_generation());
  }

  const Code& get_code() const { return Code::from_value(get_car(value_)); }
  int64_t get_generation() const { return get_cdr(value_).get_fixnum(); }
  Value get_key() const { return make_lambda_key(get_code(), get_generation()); }
};

}  // namespace alate
