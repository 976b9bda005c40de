#pragma once

#include <mutex>
#include <optional>
#include <utility>

#include "cluster/proxy/proxy_service.h"

namespace alate {

/// Combines one node's operations on one remote cell: one request is in flight, and operations that
/// arrive meanwhile travel in the next. A read therefore never joins a request that has already
/// left.
///
/// `Batch` holds operations and their waiters, and has is_empty() and has_writes(). `Lock` guards
/// the queued batch, so that joining it does not need the endpoint.
template <typename Batch, typename Lock>
class RequestCombiner {
 protected:
  struct EncodedBatch {
    Bytes details;
    Payload payload;
  };

  /// See ProxyService::send_request().
  explicit RequestCombiner(bool is_resumable = false) : is_resumable_(is_resumable) {}
  ~RequestCombiner() = default;

  /// Calls `add_operation` with the queued batch. Returns true if no request is in flight; the
  /// caller must then call send_queued_batch(). Thread-safe.
  template <typename Function>
  [[nodiscard]] bool queue_operation(const Function& add_operation) {
    const std::lock_guard guard(lock_);
    add_operation(queued_batch_);
    return !std::exchange(is_sending_, true) || !is_enabled(Safeguard::kCombining);
  }

  /// `proxy` must keep this combiner alive.
  void send_queued_batch(ProxyService& service, const BoundReference& proxy) {
    Batch batch = take_queued_batch();
    if (!batch.is_empty()) send_batch(service, proxy, std::move(batch));
  }

 private:
  /// Removes the operations of the next request from `queued`. Runs under the `Lock`.
  virtual Batch extract_batch(Batch& queued) { return std::exchange(queued, {}); }
  /// Returns nothing if `batch` cannot be encoded, which fails it as not applied.
  virtual std::optional<EncodedBatch> encode_batch(Batch& batch) = 0;
  /// Called once for each batch.
  virtual void complete_batch(const BoundReference& proxy, const Batch& batch,
                              const ProxyReply& reply) = 0;

  Batch take_queued_batch() {
    const std::lock_guard guard(lock_);
    is_sending_ = !queued_batch_.is_empty();
    return extract_batch(queued_batch_);
  }

  void send_batch(ProxyService& service, const BoundReference& proxy, Batch batch) {
    std::optional<EncodedBatch> encoded = encode_batch(batch);
    if (!encoded) return handle_reply(service, proxy, batch, {ProxyReply::Status::kNotApplied});
    const BoundReference successor = get_handle(proxy).get_successor();
    service.send_request(
        get_handle(successor ? successor : proxy).get_id(), encoded->details,
        std::move(encoded->payload),
        [this, &service, proxy, batch = std::move(batch)](const ProxyReply& reply) {
          handle_reply(service, proxy, batch, reply);
        },
        is_resumable_);
  }

  void handle_reply(ProxyService& service, const BoundReference& proxy, const Batch& batch,
                    const ProxyReply& reply) {
    if (!is_enabled(Safeguard::kSingleSend) && reply.status == ProxyReply::Status::kUnknown) {
      return send_batch(service, proxy, batch);
    }
    complete_batch(proxy, batch, reply);
    if (!is_enabled(Safeguard::kReadFreshness) && !queued_batch_.has_writes()) {
      complete_batch(proxy, std::exchange(queued_batch_, {}), reply);
    }
    if (reply.status == ProxyReply::Status::kApplied) return send_queued_batch(service, proxy);
    // Deferred, because the next request may fail at once and call this again.
    service.get_endpoint().start_timer(
        Duration::zero(), [this, &service, proxy] { send_queued_batch(service, proxy); });
  }

  Lock lock_;
  Batch queued_batch_;
  bool is_sending_ = false;
  const bool is_resumable_;
};

}  // namespace alate
