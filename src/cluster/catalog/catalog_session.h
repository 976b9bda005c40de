#pragma once

#include <map>
#include <memory>

#include "cluster/catalog/catalog.h"
#include "cluster/catalog/catalog_status.h"

namespace alate {

/// Serves `catalog` to one RemoteCatalog, for the lifetime of one connection.
class CatalogSession {
 public:
  using SendFunction = std::function<void(ByteView message)>;
  /// Returns the bytes that the connection has accepted and not transmitted.
  using BacklogFunction = std::function<size_t()>;

  /// A watch ends as compacted if an update would take the backlog past this size. The peer then
  /// lists the prefix again, one page at a time.
  static constexpr size_t kMaxWatchBacklogBytes = size_t{32} << 20;

  /// `catalog` must outlive the session. The functions are not called after its destruction.
  CatalogSession(
      Catalog& catalog, SendFunction send_message, BacklogFunction get_backlog = [] { return 0; })
      : catalog_(catalog),
        send_message_(std::make_shared<SendFunction>(std::move(send_message))),
        get_backlog_(std::move(get_backlog)) {}
  CatalogSession(const CatalogSession&) = delete;
  CatalogSession& operator=(const CatalogSession&) = delete;
  ~CatalogSession();

  /// Throws DecodeError.
  void handle_message(ByteView message);
  /// Sends `status` unless the peer already has it.
  void report_status(const CatalogStatus& status);
  // Both are false until the peer has joined.
  bool is_peer_draining() const { return peer_phase_ >= NodePhase::kDraining; }
  bool is_peer_active() const { return peer_phase_ == NodePhase::kActive; }
  /// Whether the peer has ever reported NodePhase::kStoreDrained.
  bool has_reported_store_drain() const { return has_reported_store_drain_; }
  const std::optional<StoreUsage>& get_store_usage() const { return store_usage_; }

 private:
  Catalog::Callback make_reply_callback(uint64_t serial) const;
  void start_watch(uint64_t serial, std::string prefix, Revision after_revision);
  void send_update(uint64_t serial, const WatchUpdate& update);

  Catalog& catalog_;
  std::shared_ptr<SendFunction> send_message_;
  BacklogFunction get_backlog_;
  std::map<uint64_t, WatchId> watches_;  // By the peer's serial.
  NodePhase peer_phase_ = NodePhase::kJoining;
  bool has_reported_store_drain_ = false;
  std::optional<StoreUsage> store_usage_;
  std::optional<CatalogStatus> reported_status_;
};

}  // namespace alate
