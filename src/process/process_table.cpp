#include "process/process_table.h"

#include <sys/mman.h>

#include "base/check.h"
#include "value/identity.h"

namespace alate {
namespace {

constexpr size_t kRecordBatchSize = 128;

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
    if (process.get_pid().is_pid()) process.reset_state();
  }
  munmap(records_, kMaxRecordCount * sizeof(Process));
  munmap(buckets_, kBucketCount * sizeof(uint32_t));
}

Value ProcessTable::generate_pid(Cache& cache) {
  if (cache.next_serial == cache.serial_limit) {
    cache.next_serial = lease_serials(kSerialBlockSize);
    cache.serial_limit = cache.next_serial + kSerialBlockSize;
  }
  return make_pid({get_local_node_id(), cache.next_serial++});
}

Process& ProcessTable::allocate_record(Cache& cache) {
  if (cache.free_records.empty()) {
    const std::lock_guard guard(free_mutex_);
    if (free_records_.empty()) {
      const size_t end = record_count_ + kRecordBatchSize;
      ALATE_CHECK(end <= kMaxRecordCount);
      for (size_t index = end; index-- > end - kRecordBatchSize;) {
        free_records_.push_back(new (&records_[index]) Process);
      }
      record_count_ = end;
    }
    move_batch(free_records_, cache.free_records);
  }
  Process& process = *cache.free_records.back();
  cache.free_records.pop_back();
  return process;
}

void ProcessTable::free_record(Process& process, Cache& cache) {
  if (cache.free_records.size() == 2 * kRecordBatchSize) {
    const std::lock_guard guard(free_mutex_);
    move_batch(cache.free_records, free_records_);
  }
  cache.free_records.push_back(&process);
}

void ProcessTable::insert_process(Process& process, Value pid) {
  const size_t bucket_index = get_bucket_index(pid);
  const std::lock_guard bucket_guard(get_bucket_lock(bucket_index));
  const std::lock_guard process_guard(process.lock);
  std::atomic<uint32_t>& bucket = buckets_[bucket_index];
  process.pid.store(pid, std::memory_order_relaxed);
  process.next_in_bucket.store(bucket.load(std::memory_order_relaxed), std::memory_order_relaxed);
  bucket.store(&process - records_, std::memory_order_release);
}

void ProcessTable::remove_process(Process& process) {
  const size_t bucket_index = get_bucket_index(process.get_pid());
  const std::lock_guard bucket_guard(get_bucket_lock(bucket_index));
  const std::lock_guard process_guard(process.lock);
  std::atomic<uint32_t>* link = &buckets_[bucket_index];
  while (&records_[*link] != &process) link = &records_[*link].next_in_bucket;
  link->store(process.next_in_bucket, std::memory_order_release);
  process.pid.store(kAbsent, std::memory_order_relaxed);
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
