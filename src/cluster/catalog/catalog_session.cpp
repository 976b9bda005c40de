#include "cluster/catalog/catalog_session.h"

#include "cluster/catalog/catalog_frames.h"

namespace alate {

CatalogSession::~CatalogSession() {
  for (const auto& [serial, watch] : watches_) catalog_.cancel_watch(watch);
}

void CatalogSession::handle_message(ByteView message) {
  CatalogFrames::dispatch(
      message,
      [this](CatalogGetFrame frame) {
        catalog_.get_entry(std::move(frame.key), make_reply_callback(frame.serial));
      },
      [this](CatalogListFrame frame) {
        catalog_.list_entries(std::move(frame.range), make_reply_callback(frame.serial));
      },
      [this](CatalogCommitFrame frame) {
        catalog_.commit_transaction(std::move(frame.transaction),
                                    make_reply_callback(frame.serial));
      },
      [this](StartWatchFrame frame) {
        start_watch(frame.serial, std::move(frame.prefix), frame.after_revision);
      },
      [this](CancelWatchFrame frame) {
        if (const auto entry = watches_.extract(frame.serial))
          catalog_.cancel_watch(entry.mapped());
      },
      [this](const NodeStateFrame& frame) {
        peer_phase_ = frame.phase;
        has_reported_store_drain_ |= peer_phase_ == NodePhase::kStoreDrained;
        store_usage_ = frame.store_usage;
        reported_status_.reset();
      },
      kRefuseCatalogFrame);
}

Catalog::Callback CatalogSession::make_reply_callback(uint64_t serial) const {
  return [weak_sender = std::weak_ptr(send_message_), serial](const CatalogResult& result) {
    const auto send_message = weak_sender.lock();
    if (send_message == nullptr) return;
    (*send_message)(CatalogFrames::encode(
        CatalogResultFrame{serial, result.failure ? CatalogResult{result.failure} : result}));
  };
}

void CatalogSession::start_watch(uint64_t serial, std::string prefix, Revision after_revision) {
  if (watches_.contains(serial)) throw DecodeError("duplicate watch serial");
  watches_[serial] =
      catalog_.start_watch(std::move(prefix), after_revision,
                           std::bind_front(&CatalogSession::send_update, this, serial));
}

void CatalogSession::send_update(uint64_t serial, const WatchUpdate& update) {
  const Bytes message = CatalogFrames::encode(WatchUpdateFrame{serial, update});
  if (update.is_compacted) {
    catalog_.cancel_watch(watches_.extract(serial).mapped());
  } else if (get_backlog_() + message.size() > kMaxWatchBacklogBytes) {
    return send_update(serial, {.is_compacted = true});
  }
  (*send_message_)(message);
}

void CatalogSession::report_status(const CatalogStatus& status) {
  if (status == reported_status_) return;
  reported_status_ = status;
  CatalogStatusFrame echo{status};
  echo.status.is_draining = is_peer_draining();
  (*send_message_)(CatalogFrames::encode(echo));
}

}  // namespace alate
