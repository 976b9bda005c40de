#pragma once

#include <atomic>
#include <span>
#include <string>

#include "base/time.h"

namespace alate {

/// One token per core, in a file that all nodes of a machine map.
///
/// The OS shares a core equally between nodes, so a node's batch work would delay its neighbors'
/// interactive work. Instead, a busy worker holds a token, a worker whose account has used less
/// takes it over, and batch work without a token waits. A token is a short lease in one atomic
/// word, so a killed or paused node cannot keep one, and any file content is a valid state.
class CoreTokenTable {
 public:
  /// Creates or maps `path`. With an empty `path` or on failure, the table has no tokens.
  CoreTokenTable(const std::string& path, size_t core_count);
  ~CoreTokenTable();
  CoreTokenTable(const CoreTokenTable&) = delete;
  CoreTokenTable& operator=(const CoreTokenTable&) = delete;

  std::span<std::atomic<uint64_t>> get_tokens() const { return tokens_; }
  /// The rest of the file, for MachineLimit.
  std::span<std::atomic<uint64_t>> get_memory_slots() const { return memory_slots_; }

 private:
  std::span<std::atomic<uint64_t>> tokens_;
  std::span<std::atomic<uint64_t>> memory_slots_;
};

/// One worker's lease on at most one token. Not thread-safe.
class CoreLease {
 public:
  static constexpr std::chrono::milliseconds kDuration{20};
  /// A holder loses its token to an account whose service is lower by more than this and a
  /// sixteenth.
  static constexpr std::chrono::milliseconds kTakeoverMargin{10};

  explicit CoreLease(const CoreTokenTable& table);

  /// Renews the lease, or takes a free token, or that of the holder with the most service.
  /// Returns whether the worker holds a token. Always true if the table has no tokens.
  bool acquire_token(Duration service, Instant now, bool may_take_over = true);
  void release_token();
  bool has_tokens() const { return !tokens_.empty(); }
  /// Moves the calling thread if it shares its CPU with another holder while some CPU has none.
  void move_to_unshared_cpu(Instant now);
  /// Whether over half of the tokens were held, as of the last move_to_unshared_cpu.
  bool is_machine_busy() const { return 2 * holder_count_ > tokens_.size(); }

 private:
  bool replace_token(std::atomic<uint64_t>& token, uint64_t expected, uint64_t desired);

  std::span<std::atomic<uint64_t>> tokens_;
  uint16_t holder_id_;
  std::atomic<uint64_t>* held_token_ = nullptr;
  uint64_t held_word_ = 0;
  Instant next_cpu_check_;
  size_t holder_count_ = 0;
};

}  // namespace alate
