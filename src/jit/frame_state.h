#pragma once

#include <span>

#include "jit/code_cache.h"
#include "jit/context.h"

namespace alate::jit {

/// The register allocator. It emits the code that moves values between registers and the stack and
/// converts floats between their tagged and raw forms, and keeps the slots up to date.
///
/// A register that `load_*` or `allocate_*` returns keeps its content until unpin_registers. Any
/// function may overwrite rax, rcx and the flags, but none overwrites rdx, xmm0 or xmm1 unless it
/// says so.
class FrameState {
 public:
  FrameState(CodeCache& cache, std::vector<Slot> slots)
      : cache_(cache), code_(cache.get_hot_code()), slots_(std::move(slots)) {}

  std::vector<Slot>& get_slots() { return slots_; }
  int get_slot_count() const { return static_cast<int>(slots_.size()); }
  Slot& operator[](int slot) { return slots_[slot]; }

  void unpin_registers();
  x86::Gp allocate_gpr();
  x86::Xmm allocate_xmm();

  /// Returns a register that holds the tagged value of `slot`. The caller must not change it.
  x86::Gp load_gpr(int slot);
  /// As load_gpr, but returns an immediate or a memory operand for a constant.
  asmjit::Operand load_operand(int slot);
  /// As load_gpr, for the double of a kFloat.
  x86::Xmm load_xmm(int slot);
  /// As load_xmm, but returns a memory operand for a constant.
  asmjit::Operand load_double_operand(int slot);
  /// Decodes the immediate float in `source`.
  void emit_float_decoding(const x86::Xmm& destination, const x86::Gp& source);

  /// Writes the tagged value of `slot` to `destination`, which must not use rax or rcx.
  void store_tagged(const x86::Mem& destination, int slot);
  /// Puts the tagged value of `slot` in rax.
  void load_result(int slot);
  /// Gives `destination` the value of `source`.
  void copy_slot(int destination, int source);
  /// Calls `update` on `slot` and on each slot that shares a register with it.
  template <typename Update>
  void update_aliases(int slot, Update update) {
    const Slot original = slots_[slot];
    for (Slot& other : slots_) {
      if (&other == &slots_[slot] || other.shares_register(original)) update(other);
    }
  }

  /// Makes the stack hold the tagged value of `slot`, if it is live.
  void flush_slot(int slot);
  /// Calls flush_slot on the slots below `end`.
  void flush_slots(int end);
  /// Frees the registers that a C++ function may overwrite.
  void spill_caller_saved();

  /// Moves a constant into a register, and forgets that it is constant.
  void materialize_constant(int slot);
  /// Ensures that `slot` shares no register with another slot.
  void separate_slot(int slot);
  /// Puts every value where `target` expects it. The facts in `target` must hold. This overwrites
  /// xmm0, and leaves the slots meaningless.
  void emit_transition(std::span<const Slot> target);

 private:
  /// The allocation state of the general-purpose or the XMM registers.
  struct RegisterFile {
    int8_t Slot::*member;
    std::span<const int8_t> ids;
    uint32_t pinned_mask = 0;
    std::array<uint32_t, 16> last_uses{};
  };

  int8_t pin_register(RegisterFile& file, int8_t id);
  int8_t allocate_register(RegisterFile& file);
  void evict_gpr(int slot);
  void evict_xmm(int slot);
  void emit_tagged_load(const x86::Gp& destination, int slot);
  void emit_double_load(const x86::Xmm& destination, int slot);
  void emit_register_moves(const RegisterFile& file, std::span<const Slot> target);

  CodeCache& cache_;
  Assembler& code_;
  std::vector<Slot> slots_;
  RegisterFile gprs_{&Slot::gpr, kSlotGprs};
  RegisterFile xmms_{&Slot::xmm, kSlotXmms};
  uint32_t use_count_ = 0;
};

}  // namespace alate::jit
