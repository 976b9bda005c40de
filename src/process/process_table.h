#pragma once

#include <array>
#include <mutex>
#include <span>

#include "process/process.h"

namespace alate {

struct ProcessUnlocker {
  void operator()(Process* process) const { process->lock.unlock(); }
};
/// Holds the lock of a process.
using LockedProcess = std::unique_ptr<Process, ProcessUnlocker>;

/// Allocates process records and finds them by pid. Thread-safe. A successful lookup writes only
/// the lock of the process that it finds, so lookups on different workers share no cache line.
class ProcessTable {
 public:
  /// One thread's supply of free records and unused pid serials.
  struct Cache {
    std::vector<Process*> free_records;
    Value next_pid = kFalse;
    uint64_t pid_count = 0;
  };

  ProcessTable();
  ProcessTable(const ProcessTable&) = delete;
  ProcessTable& operator=(const ProcessTable&) = delete;
  ~ProcessTable();

  uint64_t lease_serials(uint32_t count) { return next_serial_.fetch_add(count); }
  Value generate_pid(Cache& cache) {
    if (cache.pid_count == 0) lease_pids(cache);
    --cache.pid_count;
    return std::exchange(cache.next_pid,
                         Value::from_bits(cache.next_pid.get_bits() + (uint64_t{1} << 32)));
  }
  Process& allocate_record(Cache& cache);
  void free_record(Process& process, Cache& cache);

  /// Returns the pages of free records to the OS, if there are many.
  void release_free_memory();

  void insert_process(Process& process, Value pid);
  void remove_process(Process& process) {
    remove_process_if(process, [] { return true; });
  }
  /// Calls `is_removable` under the lock of `process`, and returns its result.
  template <typename Predicate>
  bool remove_process_if(Process& process, const Predicate& is_removable) {
    const size_t bucket_index = get_bucket_index(process.get_pid());
    const std::lock_guard bucket_guard(get_bucket_lock(bucket_index));
    const std::lock_guard process_guard(process.lock);
    if (!is_removable()) return false;
    unlink_process(process, bucket_index);
    return true;
  }

  /// Returns null if there is no such process, or it is exiting.
  LockedProcess find_process(Value pid) {
    LockedProcess process = lock_if_named(get_first_record(pid), pid);
    return process ? std::move(process) : search_bucket(pid);
  }

  /// The record of `pid`, unlocked, if it is the first in its bucket; otherwise null.
  Process* find_likely_record(Value pid) {
    if (is_surely_remote(pid)) return nullptr;
    Process& record = get_first_record(pid);
    return record.get_pid() == pid ? &record : nullptr;
  }

  /// Returns null unless `process` still has `pid`, and is not exiting.
  static LockedProcess lock_if_named(Process& process, Value pid) {
    if (process.get_pid() != pid) return nullptr;
    process.lock.lock();
    LockedProcess locked(&process);
    return process.get_pid() == pid && !process.flags.is_exiting ? std::move(locked) : nullptr;
  }

  /// A cheaper test than find_process, which may also be true for an exiting process.
  bool may_contain(Value pid) {
    if (is_surely_remote(pid)) return false;
    return get_first_record(pid).get_pid() == pid || search_bucket(pid) != nullptr;
  }

  /// Loads what a message to each of `pids` will touch, so that the cache misses overlap.
  void prefetch_processes(std::span<const Value> pids);

  /// Every record that has ever been allocated, free ones included.
  std::span<Process> get_records() { return {records_, record_count_.load()}; }

 private:
  static constexpr size_t kMaxRecordCount = size_t{1} << 28;
  static constexpr size_t kBucketCount = size_t{1} << 20;
  static constexpr size_t kSerialBlockSize = 256;

  struct alignas(64) BucketLock : SpinLock {};

  /// Consecutive serials use consecutive buckets, so a worker's spawns stay in a few cache lines.
  static size_t get_bucket_index(Value pid) {
    return ((pid.get_bits() >> 32) + (static_cast<uint32_t>(pid.get_bits()) >> 8) * 0x9E3779B1U) %
           kBucketCount;
  }
  static bool has_foreign_origin(Value pid) {
    return static_cast<uint32_t>(pid.get_bits()) != Value::kPidTag;
  }
  std::atomic<uint32_t>& get_foreign_count(Value pid) {
    return foreign_counts_[get_bucket_index(pid) % foreign_counts_.size()];
  }
  /// Saves a remote send the cache miss of a bucket.
  bool is_surely_remote(Value pid) {
    return has_foreign_origin(pid) && get_foreign_count(pid) == 0;
  }
  Process& get_first_record(Value pid) {
    Process& record = records_[buckets_[get_bucket_index(pid)].load(std::memory_order_acquire)];
    // The lock would otherwise serialize the cache misses of a process that has been idle.
    __builtin_prefetch(&record.mailbox);
    __builtin_prefetch(&record.owner);
    __builtin_prefetch(&record.watches);
    return record;
  }
  SpinLock& get_bucket_lock(size_t bucket_index) {
    return bucket_locks_[bucket_index / kSerialBlockSize % bucket_locks_.size()];
  }
  LockedProcess search_bucket(Value pid);
  void lease_pids(Cache& cache);
  void unlink_process(Process& process, size_t bucket_index);
  void add_batch();

  Process* const records_;  // Record 0 is always free, and ends each chain.
  std::atomic<uint32_t>* const buckets_;
  /// A counting filter of the processes that has_foreign_origin.
  std::array<std::atomic<uint32_t>, 128> foreign_counts_{};
  std::array<BucketLock, 256> bucket_locks_;

  std::atomic<uint64_t> next_serial_ = 1;
  std::atomic<size_t> record_count_ = 1;
  std::mutex free_mutex_;
  std::vector<Process*> free_records_;
  std::vector<Process*> unused_batches_;
};

}  // namespace alate
