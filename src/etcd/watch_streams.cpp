#include "etcd/watch_streams.h"

namespace alate {

using rpc::WatchCreateRequest;
using rpc::WatchResponse;

ChangeFeed& WatchStreams::get_feed(const std::string& prefix, Revision after_revision) {
  const size_t separator = prefix.find('/');
  const auto [entry, is_new] = streams_.try_emplace(
      separator == std::string::npos ? prefix : prefix.substr(0, separator + 1));
  WatchStream& stream = entry->second;
  if (is_new) {
    stream.revision = after_revision;
    stream.feed.reset_history(after_revision);
  }
  return stream.feed;
}

void WatchStreams::open_streams() {
  if (!route_.is_usable) return;
  for (auto& entry : streams_) {
    WatchStream& stream = entry.second;
    if (std::exchange(stream.is_open, true)) continue;
    // A watch that starts exactly at the compacted revision misses its deletions, so this overlaps.
    const Revision start_revision = std::max<Revision>(stream.revision, 1);
    const Bytes request =
        encode_key_range(entry.first, compute_prefix_end(entry.first)) +
        encode_protobuf_field(WatchCreateRequest::kStartRevision, start_revision) +
        encode_protobuf_field(WatchCreateRequest::kProgressNotify, true);
    const auto on_message = [this, &stream](ByteView message) {
      const std::string error =
          route_.decode_response({}, [&] { apply_message(stream, {message}); });
      if (!error.empty()) throw DecodeError(error);
    };
    route_.client.open_stream(
        "Watch/Watch", encode_protobuf_field(rpc::WatchRequest::kCreateRequest, request),
        on_message, [&stream](const std::string&) { stream.is_open = false; });
  }
}

void WatchStreams::apply_message(WatchStream& stream, ProtobufMessage message) {
  if (const Revision compacted = message.get_integer(WatchResponse::kCompactRevision);
      compacted != 0) {
    stream.publish_changes();
    stream.revision = compacted;
    stream.feed.reset_history(compacted);
  }
  if (message.get_integer(WatchResponse::kCanceled) != 0) throw DecodeError("the watch ended");
  if (message.get_integer(WatchResponse::kCreated) != 0) return;

  std::vector<CatalogChange>& changes = stream.unpublished_changes;
  bool has_deletion = false;
  const auto events = message.list_messages(WatchResponse::kEvents);
  for (const ProtobufMessage event : events) {
    const ProtobufMessage record = event.get_message(rpc::Event::kKeyValue);
    CatalogChange change{.key = Bytes(record.get_bytes(rpc::KeyValue::kKey)),
                         .revision = record.get_integer(rpc::KeyValue::kModRevision)};
    if (change.revision <= stream.revision) continue;
    if (event.get_integer(rpc::Event::kType) == rpc::Event::kPutType)
      change.value = decode_record(record).value;
    has_deletion |= !change.value;
    changes.push_back(std::move(change));
  }
  if (!changes.empty()) stream.revision = std::max(stream.revision, changes.back().revision);
  if (events.empty()) stream.revision = std::max(stream.revision, read_response_revision(message));
  if (has_deletion) stream.publish_changes();
}

void WatchStreams::publish_changes() {
  for (auto& entry : streams_) entry.second.publish_changes();
}

}  // namespace alate
