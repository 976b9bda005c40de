#include "jit/code_cache.h"

#include <sys/mman.h>
#include <unistd.h>

#include <cstring>

#include "jit/runtime.h"
#include "loops/loop_site.h"
#include "vm/machine_layout.h"

namespace alate::jit {
namespace {

constexpr size_t kCellSize = 16;
constexpr uint8_t kJumpOpcode = 0xE9;
/// `mov eax, imm32` has the size of a jump, and only writes a scratch register.
constexpr uint8_t kLoadEaxOpcode = 0xB8;
// The second bytes of two conditional jumps. Decrementing the fuel never overflows.
constexpr uint8_t kJumpIfLessOpcode = 0x8C;
constexpr uint8_t kJumpIfNoOverflowOpcode = 0x81;

}  // namespace

std::unique_ptr<CodeCache> CodeCache::create(const Trampoline& trampoline) {
  // perf takes names from its map file only for memory that it considers anonymous, which includes
  // shared anonymous memory but not a memfd. mremap with an old size of 0 maps the pages again.
  constexpr int kReadWrite = PROT_READ | PROT_WRITE;
  constexpr int kFlags = MAP_ANONYMOUS | MAP_NORESERVE;
  void* writable = mmap(nullptr, kMappedSize, kReadWrite, MAP_SHARED | kFlags, -1, 0);
  void* executable =
      mmap(nullptr, kMappedSize + kRegionSize, kReadWrite, MAP_PRIVATE | kFlags, -1, 0);
  if (writable == MAP_FAILED || executable == MAP_FAILED ||
      mremap(writable, 0, kMappedSize, MREMAP_MAYMOVE | MREMAP_FIXED, executable) == MAP_FAILED ||
      mprotect(executable, kMappedSize, PROT_READ | PROT_EXEC) != 0) {
    if (writable != MAP_FAILED) munmap(writable, kMappedSize);
    if (executable != MAP_FAILED) munmap(executable, kMappedSize + kRegionSize);
    return nullptr;
  }
  return std::unique_ptr<CodeCache>(new CodeCache(static_cast<uint8_t*>(writable),
                                                  static_cast<uint8_t*>(executable), trampoline));
}

CodeCache::CodeCache(uint8_t* writable, uint8_t* executable, const Trampoline& trampoline)
    : writable_(writable),
      executable_(executable),
      hot_(writable, executable, kRegionSize),
      cold_(writable + kRegionSize, executable + kRegionSize, kRegionSize),
      routines_(emit_routines(cold_, trampoline)) {}

CodeCache::~CodeCache() {
  munmap(writable_, kMappedSize);
  munmap(executable_, kMappedSize + kRegionSize);
}

size_t CodeCache::get_size() const {
  return 2 * hot_.offset() + cold_.offset() + constants_size_ + metadata_size_;
}

bool CodeCache::has_room() const {
  constexpr size_t kReserve = 16 * kMaxFragmentSize;
  return std::max({hot_.offset(), cold_.offset(), constants_size_}) + kReserve < kRegionSize;
}

const uint8_t* CodeCache::allocate_cell(uint64_t bits) {
  const uint8_t* cell = executable_ + 2 * kRegionSize + constants_size_;
  constants_size_ += kCellSize;
  std::memcpy(get_writable(cell), &bits, sizeof(bits));
  return cell;
}

x86::Mem CodeCache::intern_constant(uint64_t bits) {
  const uint8_t*& cell = constants_[bits];
  if (cell == nullptr) cell = allocate_cell(bits);
  return address_relative(cell);
}

CodeInfo& CodeCache::ensure_info(const Code& code) {
  CodeInfo*& info = live_infos_[&code];
  if (info == nullptr) {
    watch_code(code);
    info = &infos_.emplace_back(code, allocate_cell(code.get_value().get_bits()));
    account_metadata(sizeof(CodeInfo) + sizeof(Scope));
  }
  return *info;
}

void CodeCache::forget_code(const Code& code) {
  const auto node = live_infos_.extract(&code);
  if (node.empty()) return;
  node.mapped()->code = nullptr;
  disable_guards(*node.mapped());
}

void CodeCache::disable_guards(const CodeInfo& info) {
  std::atomic_ref(*reinterpret_cast<uint64_t*>(get_writable(info.guard_cell))).store(0);
}

void CodeCache::unpublish_entries() {
  for (const auto& [code, info] : live_infos_) {
    disable_guards(*info);
    code->native_call_entry = nullptr;
    code->entry_count = 0;
    if (std::atomic<const void*>* entries = code->native_entries) {
      std::fill_n(entries, code->get_definition().instructions.size(), nullptr);
    }
  }
}

Stub& CodeCache::emit_stub(Stub new_stub, std::optional<Condition> condition) {
  Stub& stub = stubs_.emplace_back(std::move(new_stub));
  account_metadata(sizeof(Stub) + stub.context.slots.size() * sizeof(Slot));
  const asmjit::Imm cold_address(cold_.get_address());
  hot_.align_displacement(condition ? 2 : 1);
  if (condition) {
    hot_.long_().j(*condition, cold_address);
  } else if (stub.kind == Stub::Kind::kCall) {
    hot_.call(cold_address);
  } else {
    hot_.long_().jmp(cold_address);
  }
  stub.jump_end = hot_.get_address();

  if (stub.loop != nullptr) {
    loop_heads_.emplace(stub.loop, &stub);
    patch_loop_head(stub, stub.loop->update_entry_flags());
    emit_countdown(stub);
  }
  if (stub.kind == Stub::Kind::kCall) cold_.pop(address_return_link());
  cold_.load_address(x86::rax, &stub);
  cold_.jmp(routines_.handle_stub);
  return stub;
}

void CodeCache::emit_countdown(const Stub& stub) {
  const asmjit::Label done = cold_.newLabel();
  const auto emit_for_site = [&](const loops::LoopSite& site) {
    const asmjit::Label skip = cold_.newLabel();
    cold_.load_address(x86::rax, &site.get_entry_flag());
    cold_.cmp(x86::byte_ptr(x86::rax), 0);
    cold_.short_().je(skip);
    cold_.load_address(x86::rax, &site);
    cold_.cmp(x86::rax, address_machine_field(MachineLayout::kCountedSite));
    cold_.short_().jne(done);
    cold_.dec(address_machine_field(MachineLayout::kCountdown));
    cold_.short_().jle(done);
    cold_.bind(skip);
    cold_.test(kFuel, kFuel);
    cold_.jns(asmjit::Imm(stub.jump_end));
  };
  const asmjit::Label is_plain = cold_.newLabel();
  cold_.cmp(address_machine_field(MachineLayout::kTape), 0);
  cold_.short_().je(is_plain);
  emit_for_site(stub.loop->select_site(/*has_tape=*/true));
  cold_.short_().jmp(done);
  cold_.bind(is_plain);
  emit_for_site(*stub.loop);
  cold_.bind(done);
}

void CodeCache::patch_loop_head(const Stub& stub, bool is_armed) {
  volatile uint8_t& opcode = get_writable(stub.jump_end)[-1 - int{sizeof(int32_t)}];
  const uint8_t expected = is_armed ? kJumpIfNoOverflowOpcode : kJumpIfLessOpcode;
  if (opcode != expected) opcode = expected;
}

void CodeCache::patch_loop_heads(const loops::LoopSite& loop) {
  const auto [begin, end] = loop_heads_.equal_range(&loop);
  const bool is_armed = loop.update_entry_flags();
  for (auto head = begin; head != end; ++head) patch_loop_head(*head->second, is_armed);
}

void CodeCache::resolve_stub(Stub& stub, const uint8_t* address) {
  using UnalignedInt32 [[gnu::aligned(1)]] = int32_t;
  const auto displacement = static_cast<int32_t>(address - stub.jump_end);
  volatile uint8_t* field = get_writable(stub.jump_end) - sizeof(displacement);
  // x86 keeps stores in order, so the code at `address` is complete when a CPU sees the jump.
  std::atomic_signal_fence(std::memory_order_release);
  if (displacement == 0 && field[-1] == kJumpOpcode) {
    field[-1] = kLoadEaxOpcode;
  } else {
    *reinterpret_cast<volatile UnalignedInt32*>(field) = displacement;
  }
  metadata_size_ -= stub.context.slots.size() * sizeof(Slot);
  stub.context.slots = std::vector<Slot>();
}

}  // namespace alate::jit
