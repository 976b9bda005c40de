#include "process/process_table.h"

#include <sys/mman.h>

#include "base/check.h"
#include "value/identity.h"

namespace alate {
namespace {

constexpr size_t kRecordBatchSize = 256;
static_assert(kRecordBatchSize * sizeof(Process) % (64 << 10) == 0, "a batch must be whole pages");
constexpr size_t kRetainedRecordCount = 4096;

void move_batch(std::vector<Process*>& source, std::vector<Process*>& destination) {
  destination.insert(destination.end(), source.end() - kRecordBatchSize, source.end());
  source.resize(source.size() - kRecordBatchSize);
}

}  // namespace

ProcessTable::ProcessTable()
    : records_(new (reserve_address_space(kMaxRecordCount * sizeof(Process))) Process),
      buckets_(static_cast<std::atomic<uint32_t>*>(
          reserve_address_space(kBucketCount * sizeof(uint32_t)))) {}

ProcessTable::~ProcessTable() {
  for (Process& process : get_records()) {
    if (!process.get_pid().is_pid()) continue;
    process.watches.clear();  // The shares that paid for them are destroyed before this table.
    process.reset_state();
    process.fiber.clear();
  }
  munmap(records_, kMaxRecordCount * sizeof(Process));
  munmap(buckets_, kBucketCount * sizeof(uint32_t));
}

void ProcessTable::lease_pids(Cache& cache) {
  const uint64_t serial = lease_serials(kSerialBlockSize);
  cache.next_pid = make_pid({get_local_node_id(), serial});
  // Serials that differ in their high halves have different origins.
  cache.pid_count = std::min<uint64_t>(kSerialBlockSize, (serial | UINT32_MAX) - serial + 1);
}

Process& ProcessTable::allocate_record(Cache& cache) {
  if (cache.free_records.empty()) {
    const std::lock_guard guard(free_mutex_);
    if (free_records_.empty()) add_batch();
    move_batch(free_records_, cache.free_records);
  }
  Process& process = *cache.free_records.back();
  cache.free_records.pop_back();
  return process;
}

void ProcessTable::add_batch() {
  if (unused_batches_.empty()) {
    const size_t first_index = std::max(record_count_.load(), kRecordBatchSize);
    ALATE_CHECK(first_index < kMaxRecordCount);
    std::uninitialized_default_construct_n(&records_[first_index], kRecordBatchSize);
    unused_batches_.push_back(&records_[first_index]);
    record_count_ = first_index + kRecordBatchSize;
  }
  for (size_t index = kRecordBatchSize; index-- > 0;) {
    // Not the constructor, which would write `lock` while a stale lookup may hold it.
    free_records_.emplace_back(unused_batches_.back() + index)->reset_state();
  }
  unused_batches_.pop_back();
}

void ProcessTable::release_free_memory() {
  std::vector<Process*> batches;
  {
    const std::lock_guard guard(free_mutex_);
    if (free_records_.size() <= kRetainedRecordCount) return;
    std::vector<size_t> free_counts(record_count_ / kRecordBatchSize);
    const auto get_batch_index = [this](const Process* process) {
      return (process - records_) / kRecordBatchSize;
    };
    for (const Process* process : free_records_) {
      const size_t index = get_batch_index(process);
      if (++free_counts[index] == kRecordBatchSize) {
        batches.push_back(&records_[index * kRecordBatchSize]);
      }
    }
    std::erase_if(free_records_, [&](const Process* process) {
      return free_counts[get_batch_index(process)] == kRecordBatchSize;
    });
    free_records_.shrink_to_fit();
  }
  for (Process* batch : batches) {
    // A zeroed record is free and unlocked.
    for (Process& process : std::span(batch, kRecordBatchSize)) process.lock.lock();
    if (madvise(batch, kRecordBatchSize * sizeof(Process), MADV_DONTNEED) != 0) {
      for (Process& process : std::span(batch, kRecordBatchSize)) process.lock.unlock();
    }
    const std::lock_guard guard(free_mutex_);
    unused_batches_.push_back(batch);
  }
}

void ProcessTable::free_record(Process& process, Cache& cache) {
  if (cache.free_records.size() == 2 * kRecordBatchSize) {
    const std::lock_guard guard(free_mutex_);
    move_batch(cache.free_records, free_records_);
  }
  cache.free_records.push_back(&process);
}

void ProcessTable::insert_process(Process& process, Value pid) {
  if (has_foreign_origin(pid)) ++get_foreign_count(pid);
  const size_t bucket_index = get_bucket_index(pid);
  const std::lock_guard bucket_guard(get_bucket_lock(bucket_index));
  std::atomic<uint32_t>& bucket = buckets_[bucket_index];
  process.pid.store(pid, std::memory_order_release);
  process.next_in_bucket.store(bucket.load(std::memory_order_relaxed), std::memory_order_relaxed);
  bucket.store(&process - records_, std::memory_order_release);
}

void ProcessTable::unlink_process(Process& process, size_t bucket_index) {
  std::atomic<uint32_t>* link = &buckets_[bucket_index];
  while (&records_[*link] != &process) link = &records_[*link].next_in_bucket;
  link->store(process.next_in_bucket, std::memory_order_release);
  if (has_foreign_origin(process.get_pid())) --get_foreign_count(process.get_pid());
  process.pid.store(kAbsent, std::memory_order_relaxed);
}

void ProcessTable::prefetch_processes(std::span<const Value> pids) {
  for (const Value pid : pids) prefetch_bytes(&get_first_record(pid), sizeof(Process));
  for (const Value pid : pids) {
    const LockedProcess process = lock_if_named(get_first_record(pid), pid);
    if (process && !process->flags.is_claimed) process->fiber.prefetch_frames();
  }
}

LockedProcess ProcessTable::search_bucket(Value pid) {
  const size_t bucket_index = get_bucket_index(pid);
  if (buckets_[bucket_index] == 0) return nullptr;
  const std::lock_guard guard(get_bucket_lock(bucket_index));
  for (uint32_t index = buckets_[bucket_index]; index != 0;
       index = records_[index].next_in_bucket) {
    if (LockedProcess process = lock_if_named(records_[index], pid)) return process;
  }
  return nullptr;
}

}  // namespace alate
