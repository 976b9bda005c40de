#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <utility>

#include "base/ids.h"
#include "base/time.h"

namespace alate {

/// Limits the evictions of a drain to a destination that has refused a process for its size. Each
/// attempt pauses a process and sends its whole heap. A refusal depends on the memory share of the
/// process, so each share is limited separately.
///
/// 1. After a refusal, a first attempt that is at least as large is deferred before its encoding.
/// 2. Refused and deferred processes are retried in turn, one at a time. Each success allows one
///    more at a time.
/// 3. After a refused retry the next waits for a multiple of its duration, which grows to eight.
class EvictionPacer {
 public:
  struct Attempt {
    GlobalId pid;
    NodeId destination = kNoNode;
    bool is_retry = false;
    uint64_t share_id = 0;
    size_t byte_count = 0;
    Instant start_time;  ///< Of the encoding.
  };
  enum class Outcome : uint8_t { kMoved, kTooLarge, kFailed };

  /// Returns nothing if `pid` must wait. Otherwise finish_attempt() must follow.
  std::optional<Attempt> start_attempt(GlobalId pid, NodeId destination, Instant now);
  /// Returns false if `attempt` is deferred.
  bool admit_encoding(Attempt& attempt, uint64_t share_id, size_t byte_count, Instant now);
  void finish_attempt(const Attempt& attempt, Outcome outcome, Instant now);
  /// For a new drain.
  void clear_refusals() { *this = {}; }

 private:
  struct WaitingProcess {
    uint64_t share_id = 0;
    uint64_t last_round = 0;
  };
  struct Share {
    uint64_t round = 0;
    size_t min_refused_byte_count = SIZE_MAX;
    size_t retry_count = 0;  ///< In progress.
    size_t max_retry_count = 1;
    int delay_factor = 1;
    Instant next_retry_time;
  };

  // Both by destination.
  std::map<std::pair<NodeId, uint64_t>, Share> shares_;
  std::map<std::pair<NodeId, GlobalId>, WaitingProcess> waiting_processes_;
};

}  // namespace alate
