#pragma once

#include <deque>
#include <span>
#include <vector>

#include "value/header.h"

namespace alate::jit {

/// For each slot, the value that it is expected to have when the code being compiled first runs, or
/// kAbsent. The compiler starts from the actual values and evaluates instructions on them, without
/// side effects. Samples only choose what to specialize on: generated code never relies on one.
class Samples {
 public:
  Value& operator[](int slot) { return values_[slot]; }
  void resize(size_t slot_count) { values_.resize(slot_count, kAbsent); }

  /// Returns a pair or an object that consists of `words`, and that lives as long as this does.
  Value make_object(uint64_t tag, std::vector<Value> words) {
    static_assert(__STDCPP_DEFAULT_NEW_ALIGNMENT__ >= 16);
    if (words.size() < 2) words.resize(2);  // A smaller allocation may be less aligned.
    return Value::from_address(objects_.emplace_back(std::move(words)).data(), tag);
  }

  Value make_float(double number) {
    const Value value = Value::encode_float(number);
    if (value.is_immediate_float()) return value;
    const Header header(ObjectType::kFloat, sizeof(double));
    return make_object(Value::kObjectTag, {header.get_word(), std::bit_cast<Value>(number)});
  }

 private:
  std::vector<Value> values_;
  std::vector<std::vector<Value>> objects_;
};

/// Word `index` of `sample`, counting any header, if it has `tag` and a Value there; else kAbsent.
inline Value get_sample_word(Value sample, uint64_t tag, size_t index) {
  if (sample.get_tag() != tag) return kAbsent;
  const bool is_valid = sample.is_pair() || (get_header(sample).has_slots() &&
                                             index - 1 < get_header(sample).get_length());
  return is_valid ? sample.get_address()[index] : kAbsent;
}

}  // namespace alate::jit
