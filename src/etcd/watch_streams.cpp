#include "etcd/watch_streams.h"

#include <algorithm>

#include "etcd/request_queue.h"

namespace alate {
namespace {

using rpc::WatchCreateRequest;
using rpc::WatchResponse;

constexpr std::string_view kCompactedError = "required revision has been compacted";

}  // namespace

ChangeFeed& WatchStreams::get_feed(const std::string& prefix, Revision after_revision) {
  const size_t separator = prefix.find('/');
  const auto [entry, is_new] = streams_.try_emplace(
      separator == std::string::npos ? prefix : prefix.substr(0, separator + 1));
  WatchStream& stream = entry->second;
  if (is_new) {
    stream.reset_position(after_revision);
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
    const Revision start_revision = std::max<Revision>(stream.published_revision, 1);
    const Bytes request =
        encode_key_range(entry.first, compute_prefix_end(entry.first)) +
        encode_protobuf_field(WatchCreateRequest::kStartRevision, start_revision) +
        encode_protobuf_field(WatchCreateRequest::kProgressNotify, true);
    const auto on_message = [this, &stream](ByteView message) {
      const std::string error =
          route_.decode_response({}, [&] { apply_message(stream, {message}); });
      if (!error.empty()) throw DecodeError(error);
    };
    route_.client.open_stream("Watch/Watch",
                              encode_protobuf_field(rpc::WatchRequest::kCreateRequest, request),
                              on_message, [&stream](const std::string&) {
                                stream.is_open = false;
                                stream.reset_position(stream.published_revision);
                              });
  }
}

void WatchStreams::apply_message(WatchStream& stream, ProtobufMessage message) {
  if (const Revision compacted = message.get_integer(WatchResponse::kCompactRevision);
      compacted != 0) {
    stream.reset_position(compacted);
    stream.feed.reset_history(compacted);
  }
  if (message.get_integer(WatchResponse::kCanceled) != 0) throw DecodeError("the watch ended");
  if (message.get_integer(WatchResponse::kCreated) != 0) return;

  std::vector<CatalogChange>& changes = stream.unpublished_changes;
  const auto events = message.list_messages(WatchResponse::kEvents);
  for (const ProtobufMessage event : events) {
    const ProtobufMessage record = event.get_message(rpc::Event::kKeyValue);
    CatalogChange change{.key = Bytes(record.get_bytes(rpc::KeyValue::kKey)),
                         .revision = record.get_integer(rpc::KeyValue::kModRevision)};
    if (change.revision <= stream.received_revision) continue;
    if (event.get_integer(rpc::Event::kType) == rpc::Event::kPutType)
      change.value = decode_record(record).value;
    stream.has_unpublished_deletion |= !change.value;
    changes.push_back(std::move(change));
  }
  Revision& revision = stream.received_revision;
  if (!changes.empty()) revision = std::max(revision, changes.back().revision);
  if (events.empty()) revision = std::max(revision, read_response_revision(message));
  if (stream.has_unpublished_deletion) check_and_publish(stream);
}

void WatchStreams::publish_changes() {
  for (auto& entry : streams_) check_and_publish(entry.second);
}

void WatchStreams::check_and_publish(WatchStream& stream) {
  if (stream.pending_check || stream.received_revision == stream.published_revision) return;
  stream.pending_check = std::make_shared<bool>();
  stream.has_unpublished_deletion = false;
  auto on_response = [this, &stream, check = std::weak_ptr(stream.pending_check),
                      revision = stream.received_revision](const EtcdResponse& response) {
    if (check.expired()) return;
    stream.pending_check.reset();
    if (response.error.ends_with(kCompactedError)) {
      stream.reset_position(stream.received_revision);
      stream.feed.reset_history(stream.received_revision);
    } else if (response.error.empty()) {
      stream.publish_until(revision);
      if (stream.has_unpublished_deletion) check_and_publish(stream);
    }
  };
  route_.client.send_request(
      "KV/Range",
      encode_protobuf_field(rpc::RangeRequest::kKey, kUnusedKey) +
          encode_read_revision(std::max<Revision>(stream.published_revision, 1)),
      kAttemptTimeout, std::move(on_response));
}

void WatchStreams::WatchStream::reset_position(Revision revision) {
  published_revision = received_revision = revision;
  unpublished_changes.clear();
  pending_check.reset();
}

void WatchStreams::WatchStream::publish_until(Revision revision) {
  const auto begin = unpublished_changes.begin();
  const auto end =
      std::ranges::upper_bound(unpublished_changes, revision, {}, &CatalogChange::revision);
  std::vector<CatalogChange> changes(std::move_iterator{begin}, std::move_iterator{end});
  unpublished_changes.erase(begin, end);
  published_revision = revision;
  feed.publish_changes(std::move(changes));
}

}  // namespace alate
