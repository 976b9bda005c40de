#pragma once

#include <atomic>

#include "node/proxy/batch.h"
#include "process/spin_lock.h"

namespace alate {

/// Combines this node's operations on one remote cell: one request is in flight, and operations
/// that arrive meanwhile travel in the next. A read therefore never joins a request that has
/// already left. Thread-safe.
class CellCombiner {
 public:
  /// `proxy` owns this combiner.
  void submit_operation(Proxy& proxy, const Operation& operation, RequestToken token);

  /// Returns true once, when many consecutive requests have only read the same value.
  bool take_read_loop_notice() {
    return has_read_loop_notice_.load(std::memory_order_relaxed) &&
           has_read_loop_notice_.exchange(false);
  }

 private:
  // These run under the NodeLock.
  OperationBatch take_queued_batch();
  void send_queued_batch(Proxy& proxy);
  void handle_reply(Proxy& proxy, const OperationBatch& batch, const ProxyReply& reply);
  void count_repeated_reply(const ProxyReply& reply);

  SpinLock lock_;  ///< Guards the next three members.
  OperationBatch queued_batch_;
  bool is_sending_ = false;
  bool has_written_ = false;

  size_t last_reply_hash_ = 0;
  size_t repeated_reply_count_ = 0;
  std::atomic<bool> has_read_loop_notice_ = false;
};

}  // namespace alate
