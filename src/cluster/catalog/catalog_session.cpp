#include "cluster/catalog/catalog_session.h"

#include "cluster/catalog/catalog_messages.h"
#include "cluster/wire_format.h"

namespace alate {

CatalogSession::~CatalogSession() {
  for (const auto& [serial, watch] : watches_) catalog_.cancel_watch(watch);
}

void CatalogSession::handle_message(ByteView message) {
  ByteReader reader(message);
  const auto type = reader.read_fixed<CatalogMessage>();
  const uint64_t serial = reader.read_varint();
  switch (type) {
    case CatalogMessage::kGet:
      return catalog_.get_entry(std::string(reader.read_bytes()), make_reply_callback(serial));
    case CatalogMessage::kList:
      return catalog_.list_entries(read_range(reader), make_reply_callback(serial));
    case CatalogMessage::kCommit:
      return catalog_.commit_transaction(read_transaction(reader), make_reply_callback(serial));
    case CatalogMessage::kStartWatch:
      return start_watch(serial, reader);
    case CatalogMessage::kCancelWatch:
      if (const auto entry = watches_.extract(serial)) catalog_.cancel_watch(entry.mapped());
      return;
    case CatalogMessage::kNodeState:
      peer_phase_ = static_cast<NodePhase>(serial);
      has_reported_store_drain_ |= peer_phase_ == NodePhase::kStoreDrained;
      store_usage_ = read_store_usage(reader);
      return reported_status_.reset();
    default:
      throw DecodeError("unexpected catalog message type");
  }
}

Catalog::Callback CatalogSession::make_reply_callback(uint64_t serial) const {
  return [weak_sender = std::weak_ptr(send_message_), serial](const CatalogResult& result) {
    const auto send_message = weak_sender.lock();
    if (send_message == nullptr) return;
    Bytes message = make_request_header(CatalogMessage::kResult, serial);
    write_catalog_result(ByteWriter(message), result);
    (*send_message)(message);
  };
}

void CatalogSession::start_watch(uint64_t serial, ByteReader& reader) {
  if (watches_.contains(serial)) throw DecodeError("duplicate watch serial");
  std::string prefix(reader.read_bytes());
  const Revision after_revision = reader.read_varint();
  watches_[serial] =
      catalog_.start_watch(std::move(prefix), after_revision,
                           std::bind_front(&CatalogSession::send_update, this, serial));
}

void CatalogSession::send_update(uint64_t serial, const WatchUpdate& update) {
  Bytes message = make_request_header(CatalogMessage::kWatchUpdate, serial);
  write_watch_update(ByteWriter(message), update);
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
  CatalogStatus echo = status;
  echo.is_draining = is_peer_draining();
  Bytes message = make_request_header(CatalogMessage::kStatus, 0);
  write_catalog_status(ByteWriter(message), echo);
  (*send_message_)(message);
}

}  // namespace alate
