#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <utility>

#include "value/symbol.h"

namespace alate {

/// While one exists, it sums the memory of the distinct symbols that its thread encodes.
class SymbolMeter {
 public:
  SymbolMeter() : previous_(std::exchange(current_, this)) {}
  SymbolMeter(const SymbolMeter&) = delete;
  SymbolMeter& operator=(const SymbolMeter&) = delete;
  ~SymbolMeter() { current_ = previous_; }

  static void count_symbol(const Symbol& symbol) {
    if (current_ != nullptr) [[unlikely]]
      current_->add_symbol(symbol);
  }
  size_t get_byte_count() const { return byte_count_; }

 private:
  [[gnu::noinline]] void add_symbol(const Symbol& symbol) {
    if (symbols_.insert(&symbol).second) byte_count_ += symbol.get_memory_size();
  }

  static inline thread_local constinit SymbolMeter* current_ = nullptr;

  SymbolMeter* const previous_;
  boost::unordered_flat_set<const Symbol*> symbols_;
  size_t byte_count_ = 0;
};

}  // namespace alate
