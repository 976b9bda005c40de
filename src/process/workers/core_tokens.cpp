// A worker whose account has over 2 ms of service holds a token, and loses it to a worker of any
// node whose account has less service; users are not compared between nodes. Without a token, an
// account with over 20 ms of service, or only batch work on a node with several workers, runs just
// its woken processes, for 100 us each. A node's sole worker that shares its CPU with another
// holder moves to a CPU that has none.

#include "process/workers/core_tokens.h"

#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <bit>
#include <random>
#include <thread>

#include "base/log.h"
#include "base/shared_memory.h"

namespace alate {
namespace {

using std::chrono::milliseconds;

constexpr std::chrono::microseconds kCpuCheckInterval{500};
constexpr std::chrono::microseconds kHandoverTime{120};
constexpr size_t kTableBytes = 32768;

struct Token {
  uint16_t renewed_at_ms;  // The monotonic clock, which all nodes of a machine share; wraps.
  uint16_t cpu_index;
  uint16_t service_ms;
  uint16_t holder_id;
};

bool has_expired(Token token, uint16_t now_ms) {
  // The age is negative if the holder read the clock later than the caller did.
  const int64_t age_ms = static_cast<int16_t>(now_ms - token.renewed_at_ms);
  return token.holder_id == 0 || std::abs(age_ms) > CoreLease::kDuration.count();
}

}  // namespace

CoreTokenTable::CoreTokenTable(const std::string& path, size_t core_count) {
  if (path.empty()) return;
  void* const memory = attach_shared_memory(path, kTableBytes);
  if (memory == nullptr) {
    log_warning("core_tokens_unavailable", {{"path", path}});
    return;
  }
  const std::span words(static_cast<std::atomic<uint64_t>*>(memory),
                        kTableBytes / sizeof(uint64_t));
  tokens_ = words.first(std::min(core_count, words.size() / 4));
  memory_slots_ = words.subspan(words.size() / 4);
}

CoreTokenTable::~CoreTokenTable() {
  if (!tokens_.empty()) detach_shared_memory(tokens_.data());
}

CoreLease::CoreLease(const CoreTokenTable& table)
    : tokens_(table.get_tokens()), holder_id_(tokens_.empty() ? 0 : std::random_device()() | 1) {}

bool CoreLease::acquire_token(Duration service, Instant now, bool may_take_over) {
  if (tokens_.empty()) return true;
  const Token own{.renewed_at_ms = static_cast<uint16_t>(now.time_since_epoch() / milliseconds(1)),
                  .cpu_index = static_cast<uint16_t>(sched_getcpu()),
                  .service_ms = static_cast<uint16_t>(
                      std::clamp<int64_t>(service / milliseconds(1), 0, UINT16_MAX)),
                  .holder_id = holder_id_};
  const auto own_word = std::bit_cast<uint64_t>(own);
  if (held_token_ != nullptr) {
    if (own_word == held_word_ && held_token_->load(std::memory_order_relaxed) == own_word)
      return true;
    if (replace_token(*held_token_, held_word_, own_word)) return true;
  }

  if (!may_take_over) return false;
  std::atomic<uint64_t>* victim = nullptr;
  uint64_t victim_word = 0;
  // A holder on this CPU is first, because this worker has already displaced it.
  const auto get_rank = [&](uint64_t word) {
    const auto token = std::bit_cast<Token>(word);
    return std::pair(token.cpu_index == own.cpu_index, token.service_ms);
  };
  for (std::atomic<uint64_t>& candidate : tokens_) {
    const uint64_t word = candidate.load(std::memory_order_relaxed);
    const auto token = std::bit_cast<Token>(word);
    if (has_expired(token, own.renewed_at_ms)) {
      if (replace_token(candidate, word, own_word)) return true;
    } else if (token.service_ms > own.service_ms + std::max<int64_t>(kTakeoverMargin.count(),
                                                                     own.service_ms / 16) &&
               (victim == nullptr || get_rank(word) > get_rank(victim_word))) {
      victim = &candidate;
      victim_word = word;
    }
  }
  if (victim == nullptr || !replace_token(*victim, victim_word, own_word)) return false;
  // The former holder must run once more to leave the idle scheduling class. Until then its whole
  // node waits.
  next_cpu_check_ = now + 2 * kHandoverTime;
  if (get_rank(victim_word).first) std::this_thread::sleep_for(kHandoverTime);
  return true;
}

void CoreLease::move_to_unshared_cpu(Instant now) {
  if (held_token_ == nullptr || now < next_cpu_check_) return;
  next_cpu_check_ = now + kCpuCheckInterval;
  const auto own = std::bit_cast<Token>(held_word_);
  cpu_set_t used_cpus{};
  holder_count_ = 1;
  for (const std::atomic<uint64_t>& word : tokens_) {
    const auto token = std::bit_cast<Token>(word.load(std::memory_order_relaxed));
    if (&word != held_token_ && !has_expired(token, own.renewed_at_ms)) {
      CPU_SET(token.cpu_index, &used_cpus);
      ++holder_count_;
    }
  }
  cpu_set_t allowed_cpus;
  if (!CPU_ISSET(own.cpu_index, &used_cpus) ||
      sched_getaffinity(0, sizeof(allowed_cpus), &allowed_cpus) != 0)
    return;
  for (int offset = 1; offset < CPU_SETSIZE; ++offset) {
    Token moved = own;
    moved.cpu_index = (own.cpu_index + offset) % CPU_SETSIZE;
    if (!CPU_ISSET(moved.cpu_index, &allowed_cpus) || CPU_ISSET(moved.cpu_index, &used_cpus))
      continue;
    if (!replace_token(*held_token_, held_word_, std::bit_cast<uint64_t>(moved))) return;
    // The thread is not left pinned, because other programs may use that CPU.
    cpu_set_t destination{};
    CPU_SET(moved.cpu_index, &destination);
    sched_setaffinity(0, sizeof(destination), &destination);
    sched_setaffinity(0, sizeof(allowed_cpus), &allowed_cpus);
    return;
  }
}

void CoreLease::release_token() {
  if (held_token_ != nullptr) replace_token(*held_token_, held_word_, 0);
  held_token_ = nullptr;
}

bool CoreLease::replace_token(std::atomic<uint64_t>& token, uint64_t expected, uint64_t desired) {
  const bool is_replaced =
      token.compare_exchange_strong(expected, desired, std::memory_order_relaxed);
  held_token_ = is_replaced ? &token : nullptr;
  held_word_ = desired;
  return is_replaced;
}

}  // namespace alate
