#include "cluster/catalog/remote_catalog.h"

#include <algorithm>

#include "cluster/catalog/catalog_frames.h"

namespace alate {
namespace {

CatalogResult make_unreachable_result(bool may_have_applied, const std::string& reason = "") {
  using Kind = CatalogFailure::Kind;
  return {.failure = CatalogFailure{may_have_applied ? Kind::kUnknown : Kind::kNotApplied,
                                    "the catalog is unreachable" + reason}};
}

}  // namespace

void RemoteCatalog::get_entry(std::string key, Callback callback) {
  submit_request(CatalogFrames::encode(CatalogGetFrame{++serial_count_, std::move(key)}),
                 /*is_write=*/false, std::move(callback));
}

void RemoteCatalog::list_entries(CatalogRange range, Callback callback) {
  submit_request(CatalogFrames::encode(CatalogListFrame{++serial_count_, std::move(range)}),
                 /*is_write=*/false, std::move(callback));
}

void RemoteCatalog::commit_transaction(CatalogTransaction transaction, Callback callback) {
  const bool is_write = !transaction.writes.empty();
  submit_request(CatalogFrames::encode(CatalogCommitFrame{++serial_count_, std::move(transaction)}),
                 is_write, std::move(callback));
}

void RemoteCatalog::submit_request(Bytes message, bool is_write, Callback callback) {
  const uint64_t serial = serial_count_;
  const TimerId timer = endpoint_.start_timer(kCatalogTimeout, [this, serial, is_write] {
    complete_request(serial, make_unreachable_result(is_write && requests_.at(serial).is_sent,
                                                     describe_outage()));
  });
  Request& request = requests_[serial] = {std::move(message), is_write, std::move(callback), timer};
  if (!is_connected_) return link_.request_connection();
  send_request(request);
}

void RemoteCatalog::send_request(Request& request) {
  request.is_sent = true;
  link_.send_message(request.message);
}

void RemoteCatalog::complete_request(uint64_t serial, const CatalogResult& result) {
  const auto entry = requests_.extract(serial);
  if (entry.empty()) return;
  endpoint_.cancel_timer(entry.mapped().timer);
  entry.mapped().callback(result);
}

void RemoteCatalog::close_connection() {
  for (auto& [serial, request] : requests_)
    request.is_detached = request.is_write && request.is_sent;
  for (const auto& [id, watch] : watches_) send_cancellation(id);
  is_connected_ = false;
}

void RemoteCatalog::send_cancellation(WatchId id) {
  link_.send_message(CatalogFrames::encode(CancelWatchFrame{id}));
}

WatchId RemoteCatalog::start_watch(std::string prefix, Revision after_revision,
                                   WatchCallback callback) {
  const WatchId id = ++serial_count_;
  const Watch& watch = watches_[id] = {std::move(prefix), after_revision, std::move(callback)};
  if (is_connected_) {
    send_watch(id, watch);
  } else {
    link_.request_connection();
  }
  return id;
}

void RemoteCatalog::cancel_watch(WatchId watch) {
  if (watches_.erase(watch) != 0 && is_connected_) send_cancellation(watch);
}

void RemoteCatalog::send_watch(WatchId id, const Watch& watch) {
  link_.send_message(
      CatalogFrames::encode(StartWatchFrame{id, watch.prefix, watch.after_revision}));
}

void RemoteCatalog::deliver_update(WatchId id, const WatchUpdate& update) {
  const auto watch = watches_.find(id);
  if (watch == watches_.end()) return;
  if (!update.changes.empty()) watch->second.after_revision = update.changes.back().revision;
  const WatchCallback callback = watch->second.callback;  // It may cancel the watch.
  if (update.is_compacted) watches_.erase(watch);
  callback(update);
}

void RemoteCatalog::set_node_phase(NodePhase phase) {
  if (std::exchange(node_phase_, phase) != phase && is_connected_) send_node_state();
}

void RemoteCatalog::set_store_usage(const std::optional<StoreUsage>& usage) {
  if (std::exchange(store_usage_, usage) != usage && is_connected_) send_node_state();
}

void RemoteCatalog::send_node_state() {
  link_.send_message(CatalogFrames::encode(NodeStateFrame{node_phase_, store_usage_}));
}

void RemoteCatalog::handle_connected() {
  is_connected_ = true;
  send_node_state();
  for (const auto& [id, watch] : watches_) send_watch(id, watch);
  for (auto& [serial, request] : requests_) {
    if (!request.is_detached) send_request(request);
  }
}

void RemoteCatalog::handle_disconnected() {
  if (!std::exchange(is_connected_, false)) return;
  std::erase_if(requests_, [this](const auto& entry) {
    const Request& request = entry.second;
    if (!request.is_write || !request.is_sent || request.is_detached) return false;
    endpoint_.cancel_timer(request.timer);
    endpoint_.start_timer({}, [callback = request.callback] {
      callback(make_unreachable_result(/*may_have_applied=*/true));
    });
    return true;
  });
  for (auto& [serial, request] : requests_) request.is_sent = request.is_detached;
}

void RemoteCatalog::handle_status(const CatalogStatus& status) {
  std::vector<WatchId> foreign_watches;  // Their revisions belong to another catalog.
  if (cluster_id_ != 0 && cluster_id_ != status.cluster_id) {
    for (const auto& [id, watch] : watches_) foreign_watches.push_back(id);
  }
  cluster_id_ = status.cluster_id;
  restart_notice_ = describe_awaited_members(status);
  on_status_(status);
  for (const WatchId id : foreign_watches) {
    send_cancellation(id);
    deliver_update(id, {.is_compacted = true});
  }
}

void RemoteCatalog::handle_late_message(ByteView message) {
  CatalogFrames::dispatch(
      message,
      [this](const CatalogResultFrame& frame) { handle_late_result(frame.serial, frame.result); },
      [](const auto& /*frame*/) {});
}

void RemoteCatalog::handle_late_result(uint64_t serial, const CatalogResult& result) {
  const auto request = requests_.find(serial);
  if (request == requests_.end() || !request->second.is_detached) return;
  if (!is_connected_ || !result.failure ||
      result.failure->kind != CatalogFailure::Kind::kNotApplied)
    return complete_request(request->first, result);
  request->second.is_detached = false;
  send_request(request->second);
}

void RemoteCatalog::handle_message(ByteView message) {
  CatalogFrames::dispatch(
      message,
      [this](const CatalogResultFrame& frame) { complete_request(frame.serial, frame.result); },
      [this](const WatchUpdateFrame& frame) { deliver_update(frame.serial, frame.update); },
      [this](const CatalogStatusFrame& frame) { handle_status(frame.status); },
      kRefuseCatalogFrame);
}

}  // namespace alate
