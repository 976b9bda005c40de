#include "jit/frame_state.h"

#include <algorithm>

#include "base/check.h"
#include "value/object.h"

namespace alate::jit {

using namespace x86::regs;

void FrameState::unpin_registers() { gprs_.pinned_mask = xmms_.pinned_mask = 0; }

int8_t FrameState::pin_register(RegisterFile& file, int8_t id) {
  file.pinned_mask |= 1U << id;
  file.last_uses[id] = ++use_count_;
  return id;
}

int8_t FrameState::allocate_register(RegisterFile& file) {
  uint32_t used_mask = file.pinned_mask;
  for (const Slot& slot : slots_) {
    if (slot.*file.member != kNoRegister) used_mask |= 1U << slot.*file.member;
  }
  int8_t oldest = kNoRegister;
  for (const int8_t id : file.ids) {
    if ((used_mask >> id & 1) == 0) return pin_register(file, id);
    if ((file.pinned_mask >> id & 1) != 0) continue;
    if (oldest == kNoRegister || file.last_uses[id] < file.last_uses[oldest]) oldest = id;
  }
  ALATE_CHECK(oldest != kNoRegister);
  for (int slot = 0; slot < get_slot_count(); ++slot) {
    if (slots_[slot].*file.member == oldest) &file == &gprs_ ? evict_gpr(slot) : evict_xmm(slot);
  }
  return pin_register(file, oldest);
}

x86::Gp FrameState::allocate_gpr() { return x86::gpq(allocate_register(gprs_)); }
x86::Xmm FrameState::allocate_xmm() { return x86::xmm(allocate_register(xmms_)); }

void FrameState::evict_gpr(int slot) {
  if (!slots_[slot].has_xmm()) flush_slot(slot);
  slots_[slot].gpr = kNoRegister;
}

void FrameState::evict_xmm(int slot) {
  Slot& state = slots_[slot];
  if (state.storage == Storage::kStale) {
    code_.movsd(address_slot(slot), x86::xmm(state.xmm));
    state.storage = Storage::kRawDouble;
  }
  state.xmm = kNoRegister;
}

void FrameState::spill_caller_saved() {
  for (int slot = 0; slot < get_slot_count(); ++slot) {
    if (slots_[slot].has_gpr() && !is_callee_saved(slots_[slot].gpr)) evict_gpr(slot);
    if (slots_[slot].has_xmm()) evict_xmm(slot);
  }
  unpin_registers();
}

void FrameState::emit_tagged_load(const x86::Gp& destination, int slot) {
  const Slot& state = slots_[slot];
  if (state.is_constant()) return code_.load_bits(destination, state.constant.get_bits());
  if (state.storage == Storage::kTagged) {
    code_.mov(destination, address_slot(slot));
    return;
  }
  if (state.has_xmm()) {
    code_.movq(rax, x86::xmm(state.xmm));
  } else {
    ALATE_CHECK(state.storage == Storage::kRawDouble);
    code_.mov(rax, address_slot(slot));
  }
  Assembler& cold = cache_.get_cold_code();
  if (state.has_xmm()) {
    code_.ucomisd(x86::xmm(state.xmm), x86::xmm(state.xmm));
    code_.jp(cold.get_address());
  } else {
    constexpr auto kInfinityBits = std::bit_cast<uint64_t>(std::numeric_limits<double>::infinity());
    code_.lea(rcx, x86::ptr(rax, rax));
    code_.cmp(rcx, cache_.intern_constant(kInfinityBits << 1));
    code_.ja(cold.get_address());
  }
  cold.load_bits(rax, std::bit_cast<uint64_t>(std::numeric_limits<double>::quiet_NaN()));
  cold.jmp(code_.get_address());
  code_.add(rax, cache_.intern_constant(Value::kFloatBias));
  code_.rol(rax, Value::kFloatRotation);
  code_.lea(ecx, x86::ptr(rax, 1));
  code_.test(cl, 3);
  code_.jnz(cold.get_address());
  cold.call(cache_.get_routines().box_float);
  cold.jmp(code_.get_address());
  if (destination != rax) code_.mov(destination, rax);
}

void FrameState::emit_float_decoding(const x86::Xmm& destination, const x86::Gp& source) {
  if (asmjit::CpuInfo::host().features().x86().hasBMI2()) {
    code_.rorx(rax, source, Value::kFloatRotation);
  } else {
    if (source != rax) code_.mov(rax, source);
    code_.ror(rax, Value::kFloatRotation);
  }
  code_.sub(rax, cache_.intern_constant(Value::kFloatBias));
  code_.movq(destination, rax);
}

void FrameState::emit_double_load(const x86::Xmm& destination, int slot) {
  const Slot& state = slots_[slot];
  if (state.is_constant() || state.storage == Storage::kRawDouble) {
    code_.emit(x86::Inst::kIdMovsd, destination,
               state.is_constant() ? load_double_operand(slot) : address_slot(slot));
    return;
  }
  const x86::Gp source = state.has_gpr() ? x86::gpq(state.gpr) : rax;
  if (!state.has_gpr()) emit_tagged_load(rax, slot);
  Assembler& cold = cache_.get_cold_code();
  code_.test(source.r8(), 2);  // Clear in the tag of a boxed float.
  code_.jz(cold.get_address());
  emit_float_decoding(destination, source);
  cold.movsd(destination, address_word(source, Value::kObjectTag, 1));
  cold.jmp(code_.get_address());
}

x86::Gp FrameState::load_gpr(int slot) {
  if (slots_[slot].has_gpr()) return x86::gpq(pin_register(gprs_, slots_[slot].gpr));
  const int8_t id = allocate_register(gprs_);
  emit_tagged_load(x86::gpq(id), slot);
  if (!slots_[slot].is_constant()) slots_[slot].gpr = id;
  return x86::gpq(id);
}

x86::Xmm FrameState::load_xmm(int slot) {
  if (slots_[slot].has_xmm()) return x86::xmm(pin_register(xmms_, slots_[slot].xmm));
  const int8_t id = allocate_register(xmms_);
  emit_double_load(x86::xmm(id), slot);
  if (!slots_[slot].is_constant())
    update_aliases(slot, [id](Slot& alias) {
      if (alias.type == Type::kFloat) alias.xmm = id;
    });
  return x86::xmm(id);
}

asmjit::Operand FrameState::load_operand(int slot) {
  if (!slots_[slot].is_constant()) return load_gpr(slot);
  const uint64_t bits = slots_[slot].constant.get_bits();
  if (fits_immediate(bits)) return asmjit::Imm(bits);
  return cache_.intern_constant(bits);
}

asmjit::Operand FrameState::load_double_operand(int slot) {
  if (!slots_[slot].is_constant()) return load_xmm(slot);
  return cache_.intern_constant(std::bit_cast<uint64_t>(get_float(slots_[slot].constant)));
}

void FrameState::store_tagged(const x86::Mem& destination, int slot) {
  const Slot& state = slots_[slot];
  if (state.has_gpr()) {
    code_.mov(destination, x86::gpq(state.gpr));
  } else if (state.is_constant() && fits_immediate(state.constant.get_bits())) {
    code_.mov(destination, state.constant.get_bits());
  } else {
    emit_tagged_load(rax, slot);
    code_.mov(destination, rax);
  }
}

void FrameState::load_result(int slot) {
  if (!slots_[slot].has_gpr()) return emit_tagged_load(rax, slot);
  code_.mov(rax, x86::gpq(slots_[slot].gpr));
}

void FrameState::copy_slot(int destination, int source) {
  if (destination == source) return;
  slots_[destination] = {};
  const Slot& state = slots_[source];
  if (!state.is_constant() && !state.has_gpr() && !state.has_xmm()) {
    state.storage == Storage::kRawDouble ? void(load_xmm(source)) : void(load_gpr(source));
  }
  slots_[destination] = state;
  slots_[destination].storage = Storage::kStale;
}

void FrameState::flush_slot(int slot) {
  if (!slots_[slot].is_live() || slots_[slot].storage == Storage::kTagged) return;
  store_tagged(address_slot(slot), slot);
  slots_[slot].storage = Storage::kTagged;
}

void FrameState::flush_slots(int end) {
  for (int slot = 0; slot < end; ++slot) flush_slot(slot);
}

void FrameState::materialize_constant(int slot) {
  Slot& state = slots_[slot];
  unpin_registers();
  if (state.storage == Storage::kStale) {
    if (state.type == Type::kFloat) {
      state.xmm = static_cast<int8_t>(load_xmm(slot).id());
    } else {
      state.gpr = static_cast<int8_t>(load_gpr(slot).id());
    }
  }
  state.constant = kAbsent;
}

void FrameState::separate_slot(int slot) {
  Slot& state = slots_[slot];
  int8_t gpr = kNoRegister;
  int8_t xmm = kNoRegister;
  unpin_registers();
  if (state.storage == Storage::kStale && state.has_xmm()) {
    const x86::Xmm source = load_xmm(slot);
    xmm = allocate_register(xmms_);
    code_.movaps(x86::xmm(xmm), source);
  } else if (state.storage == Storage::kStale) {
    const x86::Gp source = load_gpr(slot);
    gpr = allocate_register(gprs_);
    code_.mov(x86::gpq(gpr), source);
  }
  state.gpr = gpr;
  state.xmm = xmm;
}

void FrameState::emit_register_moves(const RegisterFile& file, std::span<const Slot> target) {
  constexpr int8_t kScratch = 0;  // rax or xmm0
  std::array<int8_t, 16> sources;
  sources.fill(kNoRegister);
  for (size_t slot = 0; slot < target.size(); ++slot) {
    const int8_t id = target[slot].*file.member;
    const int8_t source = slots_[slot].*file.member;
    if (id != kNoRegister && id != source) sources[id] = source;
  }
  const auto emit_move = [&](int8_t destination, int8_t source) {
    &file == &gprs_ ? code_.mov(x86::gpq(destination), x86::gpq(source))
                    : code_.movaps(x86::xmm(destination), x86::xmm(source));
  };
  const auto is_pending = [&](int8_t id) { return sources[id] != kNoRegister; };
  const auto is_ready = [&](int8_t id) {
    return is_pending(id) && std::ranges::count(sources, id) == 0;
  };
  while (std::ranges::any_of(file.ids, is_pending)) {
    if (const auto ready = std::ranges::find_if(file.ids, is_ready); ready != file.ids.end()) {
      emit_move(*ready, std::exchange(sources[*ready], kNoRegister));
    } else {
      const int8_t cycle_member = *std::ranges::find_if(file.ids, is_pending);
      emit_move(kScratch, cycle_member);
      std::ranges::replace(sources, cycle_member, kScratch);
    }
  }
}

void FrameState::emit_transition(std::span<const Slot> target) {
  const int slot_count = static_cast<int>(target.size());
  // A value that changes between a general-purpose and an XMM register passes through the stack.
  for (int slot = 0; slot < slot_count; ++slot) {
    const Slot& to = target[slot];
    Slot& from = slots_[slot];
    const bool needs_load = (to.has_gpr() && !from.has_gpr()) ||
                            (to.has_xmm() && !from.has_xmm() && from.storage == Storage::kStale);
    if (to.storage == Storage::kRawDouble) {
      if (from.storage == Storage::kRawDouble) continue;
      if (!from.has_xmm()) emit_double_load(xmm0, slot);
      code_.movsd(address_slot(slot), from.has_xmm() ? x86::xmm(from.xmm) : xmm0);
      from.storage = Storage::kRawDouble;
    } else if (to.storage == Storage::kTagged || (needs_load && !from.is_constant())) {
      flush_slot(slot);
    }
  }
  emit_register_moves(gprs_, target);
  emit_register_moves(xmms_, target);
  for (int slot = 0; slot < slot_count; ++slot) {
    const Slot& to = target[slot];
    const bool had_gpr = std::exchange(slots_[slot].gpr, kNoRegister) != kNoRegister;
    if (to.has_gpr() && !had_gpr) emit_tagged_load(x86::gpq(to.gpr), slot);
    if (to.has_xmm() && !slots_[slot].has_xmm()) emit_double_load(x86::xmm(to.xmm), slot);
  }
}

}  // namespace alate::jit
