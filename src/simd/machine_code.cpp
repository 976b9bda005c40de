#include "simd/machine_code.h"

#include <asmjit/core.h>

#include <cstring>

namespace alate::simd {
namespace {

/// Thread-safe. Never destroyed, because workers may run kernels while the process exits.
asmjit::JitAllocator& get_allocator() {
  static const asmjit::JitAllocator::CreateParams parameters = {
      .options = asmjit::JitAllocatorOptions::kUseDualMapping};
  static auto* allocator = new asmjit::JitAllocator(&parameters);
  return *allocator;
}

}  // namespace

std::unique_ptr<MachineCode> MachineCode::create(std::span<const uint8_t> bytes) {
  void* executable = nullptr;
  void* writable = nullptr;
  if (get_allocator().alloc(&executable, &writable, bytes.size()) != asmjit::kErrorOk) {
    return nullptr;
  }
  std::memcpy(writable, bytes.data(), bytes.size());
  return std::make_unique<MachineCode>(std::span(static_cast<uint8_t*>(executable), bytes.size()));
}

MachineCode::~MachineCode() { get_allocator().release(memory_.data()); }

}  // namespace alate::simd
