#pragma once

#include <array>
#include <string>
#include <vector>

#include "etcd/etcd_route.h"
#include "etcd/request_queue.h"

namespace alate {

/// Combines concurrent transactions into etcd transactions, and retries them without applying any
/// twice. A proposal that timed out may commit at any later time, so each batch of writes is
/// fenced:
///
/// 1. A batch is sent on a lane, which has its own key. It applies only if that key has the
///    expected revision, and it writes its request id there. So at most one attempt per revision
///    applies.
/// 2. A retry that finds its own request id evaluates the conditions at the preceding revision to
///    learn the outcomes. One that finds another id knows that no attempt of its batch can apply.
/// 3. etcd evaluates all conditions before any write, so no transaction of a batch writes a key
///    that another one uses.
class TransactionBatcher {
 public:
  /// No other running batcher may have `lane_prefix`. `first_request_id` is random.
  TransactionBatcher(EtcdRoute& route, const std::string& lane_prefix, uint64_t first_request_id);

  /// A request without writes must have its PendingRequest::read_revision.
  void add_request(PendingRequestPtr request);
  void send_batches();

 private:
  using Batch = std::vector<PendingRequestPtr>;
  struct WriteLane {
    std::string key;
    Revision revision = kAbsentRevision;
    Batch batch;  // Kept after a failed attempt that may still apply.
    Bytes request_id;
    bool is_applied = false;  // At `revision`, but the outcomes were lost.
    bool is_busy = false;
  };

  /// Whether another attempt would probably be refused too, and might not be answered in time.
  bool should_await_quorum(const PendingRequest& request) const;
  Batch take_batch(RequestQueue& queue) const;
  static void return_batch(Batch& batch, RequestQueue& queue);
  void send_read_batch();
  /// Evaluates the conditions of `batch` at `read_revision`, and reports `result_revision`.
  void evaluate_conditions(const Batch& batch, Revision read_revision, Revision result_revision,
                           std::function<void()> on_end);
  void send_write_batch(WriteLane& lane);
  void handle_write_response(WriteLane& lane, const CatalogTransaction& fence,
                             ProtobufMessage response);

  EtcdRoute& route_;
  uint64_t next_request_id_;
  RequestQueue read_queue_;
  RequestQueue write_queue_;
  size_t read_batch_count_ = 0;
  std::array<WriteLane, 2> lanes_;
};

}  // namespace alate
