#include "etcd/watch_streams.h"

namespace alate {

using nlohmann::json;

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
    json request = encode_key_range(entry.first, compute_prefix_end(entry.first));
    // A watch that starts exactly at the compacted revision misses its deletions, so this overlaps.
    request["start_revision"] = std::max<Revision>(stream.revision, 1);
    request["progress_notify"] = true;
    const auto on_message = [this, &stream](const json& message) {
      const std::string error = route_.decode_response({}, [&] { apply_message(stream, message); });
      if (!error.empty()) throw DecodeError(error);
    };
    route_.client.open_stream("watch", {{"create_request", request}}, on_message,
                              [&stream](const EtcdResponse&) { stream.is_open = false; });
  }
}

void WatchStreams::apply_message(WatchStream& stream, const json& message) {
  const json& result = get_field(message, "result");
  if (const Revision compacted = read_integer_field(result, "compact_revision"); compacted != 0) {
    stream.publish_changes();
    stream.revision = compacted;
    stream.feed.reset_history(compacted);
  }
  if (result.is_null() || read_flag_field(result, "canceled")) throw DecodeError("the watch ended");
  if (read_flag_field(result, "created")) return;

  std::vector<CatalogChange>& changes = stream.unpublished_changes;
  bool has_deletion = false;
  for (const json& event : get_field(result, "events")) {
    const json& record = get_field(event, "kv");
    CatalogChange change{.key = read_bytes_field(record, "key"),
                         .revision = read_integer_field(record, "mod_revision")};
    if (change.revision <= stream.revision) continue;
    if (get_field(event, "type") != "DELETE") change.value = decode_record(record).value;
    has_deletion |= !change.value;
    changes.push_back(std::move(change));
  }
  if (!changes.empty()) stream.revision = std::max(stream.revision, changes.back().revision);
  if (!result.contains("events"))
    stream.revision = std::max(stream.revision, read_response_revision(result));
  if (has_deletion) stream.publish_changes();
}

void WatchStreams::publish_changes() {
  for (auto& entry : streams_) entry.second.publish_changes();
}

}  // namespace alate
