#pragma once

#include <atomic>
#include <mutex>
#include <vector>

#include "base/byte_queue.h"
#include "base/mix_bits.h"
#include "base/prefetch.h"
#include "base/time.h"
#include "process/messaging/signal.h"
#include "process/spin_lock.h"

namespace alate {

class Worker;

/// The plain messages that have arrived from other nodes and are not yet in their mailboxes. They
/// are delivered outside the node's lock, in batches whose cache misses overlap. Each worker has an
/// inbox for a fixed share of the pids. Under heavy traffic it delivers that inbox itself, so that
/// a process stays in one core's cache.
///
/// Invariants:
/// 1. The messages for one process are in one inbox, which one thread at a time delivers, in order.
/// 2. A thread that is delivering never waits for the node's lock.
class Inboxes {
 public:
  /// How long a message is left for the worker of its inbox.
  static constexpr std::chrono::microseconds kMaxDelay{1000};

  explicit Inboxes(size_t worker_count) : inboxes_(worker_count) {}

  // These need the node's lock.

  void append_message(Value sender, Value target, ByteView encoding) {
    get_inbox(target).appended_records.append_record(RecordHeader{sender, target, encoding.size()},
                                                     encoding);
    ++window_message_count_;
  }
  /// Makes the appended messages available to threads without the lock.
  void publish_messages(Instant now);
  /// Returns once every appended message for `target` is in its mailbox.
  void finish_deliveries(Value target) { finish_deliveries(get_inbox(target)); }
  void finish_all_deliveries();

  // These do not.

  /// Delivers the published messages of the calling `worker`, unless another thread is doing so.
  void deliver_own_inbox(Worker& worker);
  /// Delivers each inbox, or wakes its worker. While has_messages(), a call is due in kMaxDelay.
  void distribute_messages(Instant now);
  bool has_messages() const;
  bool is_traffic_heavy(Instant now) const { return now < heavy_traffic_end_.load(); }

 private:
  /// Precedes the encoding of each message.
  struct RecordHeader {
    Value sender;
    Value target;
    size_t encoding_size;
  };
  struct Inbox {
    alignas(kCacheLineSize) ByteQueue appended_records;  // Guarded by the node's lock.

    alignas(kCacheLineSize) SpinLock lock;
    std::atomic<bool> has_messages = false;  ///< Also while the last ones are being delivered.
    std::atomic<Instant> deadline = Instant();
    ByteQueue published_records;

    alignas(kCacheLineSize) AdaptiveMutex delivery_mutex;
    ByteQueue delivered_records;
  };

  Inbox& get_inbox(Value target) {
    // Processes with consecutive serials were spawned together, and share cache lines and pages.
    constexpr uint64_t kBlockLength = 64;
    const uint64_t block_index = (target.get_bits() >> 32) / kBlockLength;
    return inboxes_[(block_index * kGoldenRatio >> 32) * inboxes_.size() >> 32];
  }
  void deliver_inbox(size_t worker_index);
  static void publish_messages(Inbox& inbox, Instant deadline);
  static void finish_deliveries(Inbox& inbox);
  static void deliver_messages(Inbox& inbox, std::unique_lock<AdaptiveMutex> delivery_lock);

  std::vector<Inbox> inboxes_;
  std::atomic<Instant> heavy_traffic_end_ = Instant();

  // Guarded by the node's lock.
  alignas(kCacheLineSize) size_t window_message_count_ = 0;
  Instant window_start_;
};

}  // namespace alate
