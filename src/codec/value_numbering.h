#pragma once

#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <memory>

#include "value/value.h"

namespace alate {

/// Numbers Values from zero in order of first appearance. It allocates nothing for the first few,
/// which is all that a small message has.
class ValueNumbering {
 public:
  struct Result {
    size_t number;
    bool is_new;
  };

  Result assign_number(Value value) {
    for (size_t index = 0; index < std::min(count_, first_values_.size()); ++index) {
      if (first_values_[index] == value) return {index, false};
    }
    if (count_ < first_values_.size()) {
      first_values_[count_] = value;
      return {count_++, true};
    }
    if (!later_numbers_) later_numbers_ = std::make_unique<Table>();
    const auto [entry, is_new] = later_numbers_->try_emplace(value, count_);
    count_ += is_new;
    return {entry->second, is_new};
  }

 private:
  using Table = boost::unordered_flat_map<Value, size_t>;

  size_t count_ = 0;
  std::array<Value, 8> first_values_;
  std::unique_ptr<Table> later_numbers_;
};

}  // namespace alate
