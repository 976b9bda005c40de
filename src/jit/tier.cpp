// Between 32 MiB and its maximum size, the code cache counts as full only if it filled at under 2
// MiB/s. The node collector frees a discarded cache. While three await it, nothing is compiled,
// which bounds the memory.

// The native tier's shared state. One mutex serializes compilation; running code never takes it.
#include "jit/tier.h"

#include <charconv>
#include <mutex>
#include <stdexcept>

#include "base/compilation_timer.h"
#include "jit/cache_policy.h"
#include "jit/compiler.h"
#include "jit/interrupted_frames.h"
#include "jit/runtime.h"
#include "loops/settings.h"
#include "loops/site_table.h"
#include "value/shared_space.h"
#include "vm/machine.h"

namespace alate::jit {
namespace {

/// The number of calls and loop iterations after which a procedure is compiled.
constexpr uint32_t kHotThreshold = 200;
constexpr size_t kDefaultCacheKib = size_t{512} << 10;
/// While this many discarded caches await the node collector, nothing is compiled.
constexpr int kMaxRetiredCount = 3;
/// A smaller cache is kept even if most of its Code has been collected.
constexpr size_t kMinReclaimedSize = size_t{1} << 20;

/// Owns a cache that can no longer be entered. Only the stack of a running process refers to native
/// code, and a cycle of the node collector deschedules each process. So when the collector deletes
/// this unreferenced object, which survives the cycle in progress, no worker uses the cache.
class RetiredCache final : public NodeObject {
 public:
  explicit RetiredCache(std::unique_ptr<CodeCache> cache)
      : NodeObject(ObjectType::kHandle), cache_(std::move(cache)) {
    ++total_count;
    total_size += cache_->get_size();
    count_external_allocation(cache_->get_size());
  }
  ~RetiredCache() override {
    total_size -= cache_->get_size();
    --total_count;
  }

  static inline std::atomic<int> total_count = 0;
  static inline std::atomic<size_t> total_size = 0;

 private:
  std::unique_ptr<CodeCache> cache_;
};

/// Owns Code::native_entries, and tells the tier when the Code is destroyed.
class NativeAttachment final : public CodeAttachment {
 public:
  explicit NativeAttachment(const Code& code) : code_(code) {}
  ~NativeAttachment() override;

  static NativeAttachment& ensure(const Code& code) {
    CodeAttachment* attachment = code.get_attachment(Code::AttachmentKind::kNative);
    if (attachment == nullptr) {
      attachment =
          &code.attach(Code::AttachmentKind::kNative, std::make_unique<NativeAttachment>(code));
    }
    return static_cast<NativeAttachment&>(*attachment);
  }

  std::atomic<const void*>& get_entry(size_t index) {
    if (entries_.empty()) {
      entries_ = std::vector<std::atomic<const void*>>(code_.get_definition().instructions.size());
      code_.native_entries = entries_.data();
    }
    return entries_[index];
  }

 private:
  const Code& code_;
  std::vector<std::atomic<const void*>> entries_;
};

class Tier final : public NativeTier {
 public:
  Tier(Trampoline trampoline, uint32_t hot_threshold, size_t max_cache_size)
      : trampoline_(trampoline), max_cache_size_(max_cache_size) {
    enter = trampoline.enter;
    threshold = hot_threshold;
    interpreter_return_address = trampoline.return_address;
  }

  // The sanitizer cannot see that running a call's code is ordered after compiling it.
  [[gnu::no_sanitize("thread")]] const Instruction* get_call_instruction(
      const void* return_address) const override {
    return CodeCache::get_call_instruction(return_address);
  }

  const void* compile_entry(Machine& machine, const Code& code, size_t index) override {
    if (!can_compile(code)) return nullptr;
    const CompilationTimer timer;
    const std::lock_guard lock(mutex_);
    if (!ensure_cache()) return nullptr;
    std::atomic<const void*>& entry = NativeAttachment::ensure(code).get_entry(index);
    if (entry == nullptr) {
      entry = make_compiler(code, index, machine.get_stack().frame, 0).compile_entry();
    }
    return entry;
  }

  const void* compile_call_entry(const Code& code, const Value* registers) {
    if (!can_compile(code)) return nullptr;
    const CompilationTimer timer;
    const std::lock_guard lock(mutex_);
    if (!ensure_cache()) return nullptr;
    if (code.native_call_entry == nullptr) {
      code.native_call_entry =
          make_compiler(code, 0, registers, kRegisterArgumentCount).compile_procedure();
    }
    return code.native_call_entry;
  }

  StubResult resolve_stub(Machine& machine, Stub& stub, InterruptedFrames& frames) {
    const CompilationTimer timer;
    const std::lock_guard lock(mutex_);
    if (stub.target != nullptr) return {stub.target};
    if (!ensure_cache() || !cache_->contains(stub.jump_end)) {
      frames.publish(machine);
      return {nullptr, stub.exit};
    }
    Compiler compiler(*cache_, stub.context, frames.read_samples());
    if (stub.kind == Stub::Kind::kCall) {
      if (stub.callee->address == nullptr) stub.callee->address = compiler.compile_procedure();
      stub.target = stub.callee->address + Compiler::kCallPrologueSize;
      cache_->resolve_stub(stub, stub.callee->address);
    } else {
      stub.target = compiler.compile_stub(stub);
      cache_->resolve_stub(stub, stub.target);
    }
    return {stub.target};
  }

  void patch_loop_heads(const loops::LoopSite& loop) {
    const std::lock_guard lock(mutex_);
    if (cache_ != nullptr) cache_->patch_loop_heads(loop);
  }

  bool is_discarded(const Stub& stub) {
    const std::lock_guard lock(mutex_);
    return cache_ == nullptr || !cache_->contains(stub.jump_end);
  }

  void forget_code(const Code& code) {
    const std::lock_guard lock(mutex_);
    if (cache_ == nullptr) return;
    cache_->forget_code(code);
    if (cache_->get_size() > kMinReclaimedSize && cache_->is_mostly_garbage()) retire_cache();
  }

  size_t get_size() {
    const std::lock_guard lock(mutex_);
    return (cache_ ? cache_->get_size() : 0) + RetiredCache::total_size;
  }

 private:
  bool can_compile(const Code& code) const {
    if (is_compilable(code) && RetiredCache::total_count < kMaxRetiredCount && !is_refused_) {
      return true;
    }
    code.entry_count.store(0, std::memory_order_relaxed);
    return false;
  }

  void retire_cache() {
    cache_->unpublish_entries();
    new RetiredCache(std::move(cache_));
  }

  bool is_cache_full() const {
    return !cache_->has_room() ||
           should_discard_cache(cache_->get_size(), max_cache_size_,
                                std::chrono::steady_clock::now() - cache_created_at_);
  }

  /// Returns whether `cache_` has room, after replacing it if necessary.
  bool ensure_cache() {
    if (cache_ && is_cache_full()) retire_cache();
    if (cache_ == nullptr && RetiredCache::total_count < kMaxRetiredCount && !is_refused_) {
      cache_ = CodeCache::create(trampoline_);
      cache_created_at_ = std::chrono::steady_clock::now();
      is_refused_ = cache_ == nullptr;
    }
    return cache_ != nullptr;
  }

  /// For a frame about which only its code is known. Its first `register_count` registers are in
  /// kSlotGprs, and the others are on the stack.
  Compiler make_compiler(const Code& code, size_t index, const Value* values, int register_count) {
    CodeInfo& info = cache_->ensure_info(code);
    Context context{&info.ensure_root(), static_cast<int>(index)};
    context.slots.resize(Compiler::count_slots(*context.scope));
    Samples samples;
    samples.resize(context.slots.size());
    for (int slot = 0; slot < static_cast<int>(code.register_count); ++slot) {
      if (!code.is_register_live(index, slot)) continue;
      context.slots[slot] = slot < register_count
                                ? Slot{.type = Type::kUnknown, .gpr = kSlotGprs[slot]}
                                : Slot::make_stored(Type::kUnknown);
      samples[slot] = values[slot];
    }
    context.slots[0].type = Type::kClosure;
    context.slots[0].detail = reinterpret_cast<uint64_t>(&info);
    return {*cache_, context, std::move(samples)};
  }

  const Trampoline trampoline_;
  const size_t max_cache_size_;
  std::atomic<bool> is_refused_ = false;
  std::mutex mutex_;
  std::unique_ptr<CodeCache> cache_;
  std::chrono::steady_clock::time_point cache_created_at_;
};

/// Never destroyed, because workers may run until the process exits.
Tier* tier = nullptr;

NativeAttachment::~NativeAttachment() { tier->forget_code(code_); }

std::string get_setting(const char* name, const std::string& default_value) {
  const char* value = std::getenv(name);
  return value == nullptr || *value == '\0' ? default_value : value;
}

size_t read_cache_size() {
  const std::string text = get_setting("ALATE_NATIVE_CACHE_KIB", std::to_string(kDefaultCacheKib));
  uint32_t size_kib = 0;
  const char* end = text.data() + text.size();
  if (std::from_chars(text.data(), end, size_kib).ptr != end || size_kib == 0) {
    throw std::invalid_argument("ALATE_NATIVE_CACHE_KIB must be a positive integer, not " + text);
  }
  return size_t{size_kib} << 10;
}

}  // namespace

void install_native_tier() {
  if (tier != nullptr) return;
  const std::string mode = get_setting("ALATE_NATIVE", "on");
  if (mode != "on" && mode != "eager" && mode != "off") {
    throw std::invalid_argument("ALATE_NATIVE must be on, eager or off, not " + mode);
  }
  const size_t cache_size = read_cache_size();
  loops::get_settings();  // Reports invalid ones.
  if (mode == "off" || asmjit::Arch::kHost != asmjit::Arch::kX64) return;
  if (const std::optional<Trampoline> trampoline = Trampoline::create()) {
    tier = new Tier(*trampoline, mode == "eager" ? 0 : kHotThreshold, cache_size);
    Machine::set_native_tier(tier);
    loops::LoopSite::set_arming_listener(
        [](const loops::LoopSite& loop) { tier->patch_loop_heads(loop); });
  }
}

size_t get_native_code_size() { return tier == nullptr ? 0 : tier->get_size(); }

void watch_code(const Code& code) { NativeAttachment::ensure(code); }

const void* compile_call_entry(const Code& code, const Value* registers) {
  return tier->compile_call_entry(code, registers);
}

// The sanitizer cannot see that running a stub's code is ordered after creating the stub.
StubResult handle_stub(Machine& machine, Stub& stub, Value* slots, SavedRegisters& registers) {
#ifdef __SANITIZE_THREAD__
  tier->get_size();  // Takes the mutex.
#endif
  InterruptedFrames frames(stub.context, slots, registers);
  if (stub.kind != Stub::Kind::kPoll) return tier->resolve_stub(machine, stub, frames);
  frames.publish(machine);
  const Stack& stack = machine.get_stack();
  if (stack.frame > stack.limit) return {nullptr, NativeTier::Exit::kPoll};
  const auto position = std::pair(stack.frame, stack.pc);
  const bool is_due = stub.loop == nullptr || machine.get_heap().registers.fuel < 0;
  if (is_due) loops::sample_loops(machine);
  if (is_due && machine.poll()) {
    static_cast<void>(machine.yield_and_retry());
    return {nullptr, NativeTier::Exit::kSignal};
  }
  // The poll may have moved the callers to the heap, or raised an error.
  if (position != std::pair(stack.frame, stack.pc)) return {nullptr, NativeTier::Exit::kResume};
  const bool has_tape = machine.get_heap().registers.tape != nullptr;
  if (!is_due && !stub.loop->select_site(has_tape).is_armed()) {
    tier->patch_loop_heads(*stub.loop);
    if (tier->is_discarded(stub)) return {nullptr, NativeTier::Exit::kResume};
  } else if (stub.loop != nullptr) {
    // After a batch, the frame no longer has the constants and types of the stub's context.
    using loops::Progress;
    const Progress progress = stub.loop->select_site(has_tape).run_batches(machine);
    if (progress == Progress::kPaused) return {nullptr, NativeTier::Exit::kResume};
    if (progress == Progress::kNeedsScalar) {
      // The interpreter's poll takes no sample.
      if (machine.get_heap().registers.fuel < 0) loops::sample_loops(machine);
      return {nullptr, NativeTier::Exit::kInterpret};
    }
  }
  frames.reload();
  return {stub.target};
}

}  // namespace alate::jit
