#pragma once

#include <deque>
#include <memory>
#include <unordered_map>

#include "jit/assembler.h"
#include "jit/routines.h"
#include "jit/scope.h"

namespace alate::loops {
class LoopSite;
}

namespace alate::jit {

/// A jump or call whose target has not been compiled. It leads to a few cold instructions that pass
/// this record to handle_stub.
struct Stub {
  enum class Kind : uint8_t {
    kBranch,  ///< Continue at the context's instruction.
    kRetry,   ///< A guard failed or a value was unknown: compile the same instruction again.
    kCall,    ///< Compile `callee`.
    kExit,    ///< Leave native code with `exit`.
    kPoll,    ///< Poll, then continue at `target` in the same context. Never patched.
  };

  Kind kind;
  /// The number of specializations of this instruction that have already failed on this path.
  int attempt = 0;
  Context context;  ///< Its slots are released once the stub is resolved.
  Version* callee = nullptr;
  /// Also applies to the other kinds, when the cache has been discarded.
  NativeTier::Exit exit = NativeTier::Exit::kPoll;
  loops::LoopSite* loop = nullptr;    ///< For the kPoll of a loop head.
  int dispatch_depth = 0;             ///< See Compiler::add_dispatch_level.
  const uint8_t* jump_end = nullptr;  ///< The address just after the displacement.
  const uint8_t* target = nullptr;    ///< Where execution continues; null until resolved.
};

/// Machine code and its metadata, which are freed together. The memory is mapped twice, so no page
/// is both writable and executable. Not thread-safe, although other threads run the code meanwhile.
class CodeCache {
 public:
  /// The largest amount of code that one compilation may add before it ends with a stub.
  static constexpr size_t kMaxFragmentSize = size_t{32} << 10;

  /// Returns nullptr if the OS refuses executable memory.
  static std::unique_ptr<CodeCache> create(const Trampoline& trampoline);
  CodeCache(const CodeCache&) = delete;
  CodeCache& operator=(const CodeCache&) = delete;
  ~CodeCache();

  /// The kCall instruction of a return address in any cache. Thread-safe.
  static const Instruction*& get_call_instruction(const void* return_address) {
    const uintptr_t word_address = reinterpret_cast<uintptr_t>(return_address) & ~uintptr_t{7};
    return *reinterpret_cast<const Instruction**>(word_address + kMappedSize);
  }

  /// In bytes, including an estimate of the metadata.
  size_t get_size() const;
  /// Whether each region has room for another compilation.
  bool has_room() const;
  bool contains(const uint8_t* address) const {
    return address >= executable_ && address < executable_ + kMappedSize;
  }
  void account_metadata(size_t size) { metadata_size_ += size; }

  Assembler& get_hot_code() { return hot_; }
  Assembler& get_cold_code() { return cold_; }
  const Routines& get_routines() const { return routines_; }
  /// An operand that holds `bits`. It is 16-byte aligned and followed by 8 zero bytes.
  x86::Mem intern_constant(uint64_t bits);

  CodeInfo& ensure_info(const Code& code);
  /// Disables the guards on `code`, which is being destroyed.
  void forget_code(const Code& code);
  /// Whether more than half of the Code that this cache has seen has been destroyed.
  bool is_mostly_garbage() const { return 2 * live_infos_.size() < infos_.size(); }
  /// Removes every pointer into this cache from the live Code, and makes every guard on code fail.
  void unpublish_entries();

  /// Emits a conditional jump, a jump (for no `condition`) or a call (for Kind::kCall) to `stub`.
  Stub& emit_stub(Stub stub, std::optional<Condition> condition = std::nullopt);
  /// Redirects the jump or call of `stub` to `address`.
  void resolve_stub(Stub& stub, const uint8_t* address);
  /// Makes each head of `loop` jump to its stub always if it is armed, and otherwise only to poll.
  void patch_loop_heads(const loops::LoopSite& loop);

 private:
  // The regions are hot code, cold code and constants. A private region follows them, with one
  // word for each word of hot code, for get_call_instruction.
  static constexpr size_t kRegionSize = size_t{64} << 20;
  static constexpr size_t kMappedSize = 3 * kRegionSize;

  CodeCache(uint8_t* writable, uint8_t* executable, const Trampoline& trampoline);
  uint8_t* get_writable(const uint8_t* address) { return writable_ + (address - executable_); }
  const uint8_t* allocate_cell(uint64_t bits);
  void disable_guards(const CodeInfo& info);
  void emit_countdown(const Stub& stub);
  void patch_loop_head(const Stub& stub, bool is_armed);

  uint8_t* writable_;
  uint8_t* executable_;
  Assembler hot_;
  Assembler cold_;
  Routines routines_;
  size_t constants_size_ = 0;
  size_t metadata_size_ = 0;
  std::unordered_map<uint64_t, const uint8_t*> constants_;
  std::deque<Stub> stubs_;
  /// A destroyed site keeps its entry, whose code is unreachable.
  std::unordered_multimap<const loops::LoopSite*, const Stub*> loop_heads_;
  std::deque<CodeInfo> infos_;
  std::unordered_map<const Code*, CodeInfo*> live_infos_;
};

}  // namespace alate::jit
