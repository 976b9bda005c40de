#pragma once

#include <span>

#include "simd/plan.h"

namespace alate::simd {

/// Position-independent machine code in executable memory, which the destructor releases. No page
/// is both writable and executable.
class MachineCode {
 public:
  /// Copies `bytes`. Returns nullptr if the OS refuses executable memory.
  static std::unique_ptr<MachineCode> create(std::span<const uint8_t> bytes);
  explicit MachineCode(std::span<uint8_t> memory) : memory_(memory) {}
  MachineCode(const MachineCode&) = delete;
  MachineCode& operator=(const MachineCode&) = delete;
  ~MachineCode();

  template <typename Function>
  Function get_function() const {
    return reinterpret_cast<Function>(memory_.data());
  }
  Outcome run(Frame& frame, Invocation& invocation) const {
    return get_function<Entry>()(frame, invocation);
  }
  size_t get_size() const { return memory_.size(); }

 private:
  using Entry = Outcome (*)(Frame&, Invocation&);

  std::span<uint8_t> memory_;
};

}  // namespace alate::simd
