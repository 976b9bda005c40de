#pragma once

#include <functional>
#include <variant>

#include "base/payload.h"
#include "cluster/catalog/catalog.h"
#include "cluster/failure.h"
#include "cluster/storage/files/disk.h"
#include "cluster/storage/files/storage_quota.h"
#include "cluster/storage/replicas/placement.h"
#include "cluster/transfer/payload_requests.h"

namespace alate {

using ValueResult = std::variant<Payload, Failure>;
using ValueCallback = std::function<void(const ValueResult&)>;

/// What storage needs from its node, besides the catalog and the disk.
class StorageHost {
 public:
  using EncodeCallback = std::function<void(const std::variant<SharedBytes, Failure>&)>;

  virtual ~StorageHost() = default;

  /// These convert to and from the stored format. Their callbacks run like timer callbacks.
  virtual void encode_dataset(Payload value, EncodeCallback on_done) = 0;
  virtual void decode_dataset(const std::string& name, SharedBytes content,
                              ValueCallback on_done) = 0;
  /// False in a cluster that ends with its client. Its datasets are only in their holders' memory.
  virtual bool is_durable() = 0;
  /// False while the start of this server can still fail. Its store is not registered until then.
  virtual bool has_started() { return true; }
  virtual uint64_t get_cluster_id() = 0;
  /// The members that this node last knew of, also before a restart. The result is valid until the
  /// endpoint is next driven.
  virtual std::span<const CatalogStatus::Member> get_catalog_members() { return {}; }
  virtual bool has_idle_worker() = 0;
  /// Frees the values that are unreferenced now. `on_done` runs like a timer callback.
  virtual void collect_garbage(std::function<void()> on_done) = 0;
  /// The bytes that one user's records and tombstones may take in the catalog.
  virtual int64_t get_catalog_share() = 0;
  /// Gets StorageService::get_store_usage() periodically.
  virtual void report_store_usage(const std::optional<StoreUsage>& /*usage*/) {}
};

/// What the parts of StorageService share. Each must outlive them.
struct StorageContext {
  Endpoint& endpoint;
  Membership& membership;
  RequestService& requests;
  PayloadRequests& payload_requests;
  Catalog& catalog;  ///< A RestoreFence.
  Disk& disk;
  StorageHost& host;
  Placement& placement;
  StorageQuota& quota;
  Catalog& unfenced_catalog;

  /// For the maintenance of replicas, which continues during a restore.
  StorageContext remove_fence() const {
    return {endpoint, membership, requests, payload_requests, unfenced_catalog, disk,
            host,     placement,  quota,    unfenced_catalog};
  }
  StoreId get_store() const { return get_member_store(membership.get_self()); }
};

/// kAbsentRevision unless the transaction is known to have committed.
inline Revision get_commit_revision(const CatalogResult& result) {
  return !result.failure && result.is_committed ? result.revision : kAbsentRevision;
}

/// `action` completes "cannot ...".
inline Failure make_catalog_failure(const std::string& action, const CatalogFailure& failure) {
  FailureKind kind = FailureKind::kNodeDownNotApplied;
  if (failure.kind == CatalogFailure::Kind::kUnknown) kind = FailureKind::kNodeDownUnknown;
  if (failure.kind == CatalogFailure::Kind::kNoSpace) kind = FailureKind::kMemoryLimit;
  return {kind, "cannot " + action + ": " + failure.message};
}

}  // namespace alate
