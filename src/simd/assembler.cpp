#include "simd/assembler.h"

#include "base/check.h"

namespace alate::simd {
namespace {

/// rcx only aligns the stack.
constexpr std::array kSavedRegisters = {x86::rbx, x86::rbp, x86::r12, x86::r13,
                                        x86::r14, x86::r15, x86::rcx};

}  // namespace

Assembler::Assembler() {
  holder_.init(asmjit::Environment(asmjit::Arch::kX64));
  holder_.setErrorHandler(this);
  holder_.attach(this);
  addEncodingOptions(asmjit::EncodingOptions::kOptimizedAlign);
  pool_label_ = newLabel();
  for (const x86::Gpq& saved : kSavedRegisters) push(saved);
}

Assembler::~Assembler() { holder_.detach(this); }

x86::Mem Assembler::intern_constant(uint64_t word) {
  const auto [entry, is_new] = pool_offsets_.emplace(word, static_cast<int32_t>(8 * pool_.size()));
  if (is_new) pool_.push_back(word);
  return x86::qword_ptr(pool_label_, entry->second);
}

asmjit::Label Assembler::defer_code(std::function<void()> emit_code) {
  return deferred_code_.emplace_back(newLabel(), std::move(emit_code)).first;
}

void Assembler::emit_epilogue() {
  vzeroupper();
  for (size_t index = kSavedRegisters.size(); index-- > 0;) pop(kSavedRegisters[index]);
  ret();
}

std::unique_ptr<MachineCode> Assembler::create_machine_code() {
  for (const auto& [label, emit_code] : deferred_code_) {
    bind(label);
    emit_code();
  }
  align(asmjit::AlignMode::kData, sizeof(uint64_t));
  bind(pool_label_);
  embed(pool_.data(), sizeof(uint64_t) * pool_.size());
  return MachineCode::create({bufferData(), offset()});
}

void Assembler::handleError(asmjit::Error /*error*/, const char* message,
                            asmjit::BaseEmitter* /*origin*/) {
  fail_check(message, __FILE__, __LINE__);
}

}  // namespace alate::simd
