#pragma once

#include <atomic>
#include <vector>

#include "base/byte_queue.h"
#include "base/prefetch.h"
#include "process/messaging/signal.h"
#include "process/spin_lock.h"

namespace alate {

class BatchPolicy;
class SendGate;
class SignalService;

/// The encoded signals that each worker has sent without taking the node's lock. Draining an outbox
/// passes its signals to the SignalService.
///
/// Invariants:
/// 1. The undrained signals of one process are in one outbox, in send order.
/// 2. If a SendGate denies a target before drain_all(), no outbox has a signal for it afterwards.
class Outboxes {
 public:
  /// `batch_policy` is told of each drained signal.
  Outboxes(size_t worker_count, BatchPolicy& batch_policy);
  /// Before the workers start.
  void set_service(SignalService& service);

  /// Returns false, having done nothing, if `signal` must be sent under the lock. `ticket` is the
  /// Process::outbox_ticket of its sender.
  bool try_append(size_t worker_index, uint16_t& ticket, const Signal& signal, ByteView encoding);
  bool has_signals(size_t worker_index) const { return outboxes_[worker_index].has_signals; }
  bool has_any_signals() const {
    return std::ranges::any_of(outboxes_,
                               [](const Outbox& outbox) { return outbox.has_signals.load(); });
  }

  // These need the node's lock. They do nothing if called while an outbox is being drained.
  void drain_outbox(size_t worker_index);
  void drain_all() {
    for (size_t index = 0; index < outboxes_.size(); ++index) {
      if (has_signals(index)) drain_outbox(index);
    }
  }

 private:
  struct Outbox {
    // Other workers read this line, which changes only twice per drain.
    alignas(kCacheLineSize) std::atomic<bool> has_signals = false;
    /// The worker's index plus `ticket_increment_` for each drain.
    std::atomic<uint16_t> ticket = 0;

    alignas(kCacheLineSize) SpinLock lock;
    ByteQueue records;
    size_t decoded_size = 0;
    ByteQueue drained_records;  // Guarded by the node's lock.
  };

  std::vector<Outbox> outboxes_;
  const size_t ticket_increment_;  // A power of two.
  BatchPolicy& batch_policy_;
  SignalService* service_ = nullptr;
  const SendGate* gate_ = nullptr;
  alignas(kCacheLineSize) bool is_draining_ = false;
};

}  // namespace alate
