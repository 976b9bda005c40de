#pragma once

#include <functional>

#include "etcd/etcd_route.h"
#include "etcd/request_queue.h"

namespace alate {

/// Orders reads through Raft's log, because a linearizable read of etcd 3.4 can be stale after a
/// pause or a change of leader (its issues 20418 and 21385).
///
/// The reads that are waiting share one deletion of an unused key, proposed after they all began.
/// Its response has a revision that was current during each of them, at which they then read.
class ReadBarrier {
 public:
  /// `on_ordered` gets each request once its PendingRequest::read_revision is set, and
  /// `on_batch_end` follows the requests of one barrier.
  ReadBarrier(EtcdRoute& route, std::function<void(PendingRequestPtr)> on_ordered,
              std::function<void()> on_batch_end)
      : route_(route), on_ordered_(std::move(on_ordered)), on_batch_end_(std::move(on_batch_end)) {}

  void add_request(PendingRequestPtr request) { queue_.push_back(std::move(request)); }
  void send_barrier();

 private:
  EtcdRoute& route_;
  std::function<void(PendingRequestPtr)> on_ordered_;
  std::function<void()> on_batch_end_;
  RequestQueue queue_;
  size_t barrier_count_ = 0;  // In flight.
};

}  // namespace alate
