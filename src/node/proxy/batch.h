#pragma once

#include <vector>

#include "cluster/proxy/proxy_service.h"
#include "objects/proxy.h"
#include "objects/shared_cell.h"
#include "process/messaging/request.h"
#include "value/error.h"

namespace alate {

class CallContext;

/// Operations that travel to a home in one request, with the processes that wait for them.
class OperationBatch {
 public:
  /// The operands must be shared pointers or no pointers. All reads share one operation.
  void add_operation(const Operation& operation, RequestToken token);
  /// For a request whose payload the caller encodes, and that has one result.
  void add_waiter(const Operation& operation, RequestToken token) {
    waiters_.push_back({operation.kind, token});
  }
  bool is_empty() const { return waiters_.empty() && readers_.empty(); }
  bool has_writes() const { return !waiters_.empty(); }
  size_t get_write_count() const { return waiters_.size(); }
  /// Removes all reads and the first `max_write_count` writes, or one write if that is nothing.
  OperationBatch extract_prefix(size_t max_write_count);
  /// Inserts the operations of `refused`, which has been sent, before those of this batch.
  void prepend_operations(const OperationBatch& refused);
  /// Moves the reads, and the writes that satisfy has_small_operands, to the result.
  OperationBatch extract_small_operations();
  bool has_large_write() const;
  /// Moves the reads to the result.
  OperationBatch extract_reads();

  // These need the NodeLock.
  /// Replaces by a read each operation whose process no longer waits for it.
  void withdraw_abandoned_operations();
  Bytes encode_details() const;
  Payload encode_request();
  /// Wakes every waiting process with its own result, or with a node-down error.
  void complete(const BoundObject& proxy, const ProxyReply& reply) const;

 private:
  struct Waiter {
    OperationKind kind;
    RequestToken token;
  };

  void answer_all(const std::any& failure) const;
  void deliver_results(const BoundObject& proxy, const Payload& payload) const;
  void fail(const BoundObject& proxy, ErrorOutcome outcome) const;

  std::vector<Operation> operations_;
  std::vector<Waiter> waiters_;  ///< One per operation.
  std::vector<RequestToken> readers_;
  std::vector<Pinned> operands_;
};

/// Returns or raises, in a built-in procedure, what OperationBatch::complete answered.
Value convert_answer(CallContext& call, const Answer& answer);
/// The same for an operation that satisfies returns_version. The content may be kSignal.
CellState convert_versioned_answer(CallContext& call, const Answer& answer);

}  // namespace alate
