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

  /// `catalog` must outlive the session. `send_message` is not called after its destruction.
  CatalogSession(Catalog& catalog, SendFunction send_message)
      : catalog_(catalog), send_message_(std::make_shared<SendFunction>(std::move(send_message))) {}
  CatalogSession(const CatalogSession&) = delete;
  CatalogSession& operator=(const CatalogSession&) = delete;
  ~CatalogSession();

  /// Throws DecodeError.
  void handle_message(ByteView message);
  /// Sends `status` unless the peer already has it.
  void report_status(const CatalogStatus& status);
  // Both are false until the peer has reported its state.
  bool is_peer_draining() const { return is_peer_draining_ == true; }
  bool is_peer_active() const { return is_peer_draining_ == false; }
  const std::optional<StoreUsage>& get_store_usage() const { return store_usage_; }

 private:
  Catalog::Callback make_reply_callback(uint64_t serial) const;
  void start_watch(uint64_t serial, ByteReader& reader);

  Catalog& catalog_;
  std::shared_ptr<SendFunction> send_message_;
  std::map<uint64_t, WatchId> watches_;  // By the peer's serial.
  std::optional<bool> is_peer_draining_;
  std::optional<StoreUsage> store_usage_;
  std::optional<CatalogStatus> reported_status_;
};

}  // namespace alate
