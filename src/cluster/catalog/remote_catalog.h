#pragma once

#include <map>

#include "cluster/catalog/catalog.h"
#include "cluster/catalog/catalog_status.h"
#include "cluster/channel/endpoint.h"

namespace alate {

/// A catalog in another OS process, reached over an ordered connection to a CatalogSession.
/// Requests wait for a connection. After a disconnection, reads and watches are sent again, and a
/// write that was sent fails with kUnknown.
class RemoteCatalog final : public Catalog {
 public:
  /// The connection. Its methods must not call handle_message() or handle_disconnected().
  class Link {
   public:
    virtual ~Link() = default;
    /// A request waits for handle_connected().
    virtual void request_connection() {}
    virtual void send_message(ByteView message) = 0;
  };
  using StatusCallback = std::function<void(const CatalogStatus&)>;

  /// `endpoint` supplies timers. `on_status` receives each status that the session reports.
  RemoteCatalog(Endpoint& endpoint, Link& link, StatusCallback on_status)
      : endpoint_(endpoint), link_(link), on_status_(std::move(on_status)) {}

  void get_entry(std::string key, Callback callback) override;
  void list_entries(CatalogRange range, Callback callback) override;
  void commit_transaction(CatalogTransaction transaction, Callback callback) override;
  WatchId start_watch(std::string prefix, Revision after_revision, WatchCallback callback) override;
  void cancel_watch(WatchId watch) override;
  std::string describe_outage() const override {
    return restart_notice_.empty() ? "" : "; " + restart_notice_;
  }

  // These report this node's state to the current session and to later ones.
  void set_node_phase(NodePhase phase);
  void set_store_usage(const std::optional<StoreUsage>& usage);

  bool is_connected() const { return is_connected_; }
  bool has_pending_request() const { return !requests_.empty(); }

  /// Cancels the session's watches and disconnects. A write that was sent waits for
  /// handle_late_message(), and is sent again only if that reports it as not applied.
  void close_connection();

  void handle_connected();
  void handle_disconnected();
  /// Throws DecodeError.
  void handle_message(ByteView message);
  /// For a message from a session after close_connection(). Throws DecodeError.
  void handle_late_message(ByteView message);

 private:
  struct Request {
    Bytes message;
    bool is_write;
    Callback callback;
    TimerId timer;
    bool is_sent = false;
    bool is_detached = false;  // A write that was sent on a connection that is closed.
  };
  struct Watch {
    std::string prefix;
    Revision after_revision;
    WatchCallback callback;
  };

  /// `message` carries `serial_count_`.
  void submit_request(Bytes message, bool is_write, Callback callback);
  void complete_request(uint64_t serial, const CatalogResult& result);
  void send_request(Request& request);
  void send_watch(WatchId id, const Watch& watch);
  void send_cancellation(WatchId id);
  void send_node_state();
  void handle_late_result(uint64_t serial, const CatalogResult& result);
  void handle_status(const CatalogStatus& status);
  void deliver_update(WatchId id, const WatchUpdate& update);

  Endpoint& endpoint_;
  Link& link_;
  StatusCallback on_status_;
  bool is_connected_ = false;
  NodePhase node_phase_ = NodePhase::kActive;
  std::optional<StoreUsage> store_usage_;
  ClusterId cluster_id_ = 0;
  std::string restart_notice_;  // describe_awaited_members() of the last status.
  uint64_t serial_count_ = 0;
  std::map<uint64_t, Request> requests_;
  std::map<WatchId, Watch> watches_;
};

}  // namespace alate
