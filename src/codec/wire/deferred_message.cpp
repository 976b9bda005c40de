#include "codec/wire/deferred_message.h"

#include "codec/flat_graph.h"
#include "codec/segments/segment_instance.h"
#include "codec/wire/node_blob.h"
#include "codec/wire/wire.h"
#include "objects/bound_object.h"
#include "value/error.h"

namespace alate {
namespace {

/// Decoding this many bytes takes about half a millisecond.
constexpr size_t kMaxEagerSize = size_t{32} << 10;

/// Returns two objects: a vector of the node objects behind `dependencies`, and a bytevector.
std::vector<Value> pack_payload(ByteView bytes, const Dependencies& dependencies) {
  const Header vector(ObjectType::kVector,
                      dependencies.blobs.size() + dependencies.references.size());
  const Header bytevector(ObjectType::kBytevector, bytes.size());
  std::vector<Value> words = {vector.get_word()};
  for (const BlobPtr& blob : dependencies.blobs)
    words.push_back(NodeBlob::from_pointer(blob).get_owner().get_value());
  for (const BoundReference& reference : dependencies.references)
    words.push_back(BoundObject::from_reference(reference).get_value());
  words.resize(vector.get_word_count() + bytevector.get_word_count());
  words[vector.get_word_count()] = bytevector.get_word();
  bytes.copy(reinterpret_cast<char*>(&words[vector.get_word_count() + 1]), bytes.size());
  return words;
}

Payload unpack_payload(std::span<const Value> words) {
  if (words.empty()) return {.dependencies = {.is_refused = true}};
  const Header vector(words[0]);
  const BytevectorRef bytes(
      Value::from_address(&words[vector.get_word_count()], Value::kObjectTag));
  Payload payload{.bytes = Bytes(get_bytes(bytes))};
  for (const Value object : words.subspan(1, vector.get_length())) {
    if (BoundObject::matches(object)) {
      payload.dependencies.references.push_back(BoundObject::from_value(object).get_reference());
    } else {
      payload.dependencies.blobs.emplace_back(&obtain_blob(NodeObject::from_value(object)));
    }
  }
  return payload;
}

/// For should_collect_before_unpacking: the segments that `encoding` may name as copy-on-write.
std::vector<const SegmentInstance*> list_possibly_mutable_segments(
    ByteView encoding, const Dependencies& dependencies) {
  std::vector<const SegmentInstance*> segments;
  for (const BlobPtr& blob : dependencies.blobs) {
    const SegmentInstance* segment = NodeBlob::from_pointer(blob).find_segment();
    if (segment == nullptr || static_cast<const void*>(segment->get_base() + 1) == encoding.data())
      continue;
    const SegmentKind kind = segment->get_kind();
    if (kind == SegmentKind::kCopyOnWrite || kind == SegmentKind::kUnassigned)
      segments.push_back(segment);
  }
  return segments;
}

}  // namespace

MessagePtr decode_or_defer(ByteView bytes, const Dependencies& dependencies) {
  const ByteView encoding = dependencies.is_empty() ? bytes : resolve_encoding(bytes, dependencies);
  if (encoding.size() <= kMaxEagerSize) return decode_to_message(bytes, dependencies);
  // An encoding starts with its word count. With the decoded size, quotas apply as usual.
  return Message::create_deferred(pack_payload(bytes, dependencies),
                                  ByteReader(encoding).read_count(),
                                  list_possibly_mutable_segments(encoding, dependencies));
}

MessagePtr defer_payload(const Payload& payload) {
  if (payload.dependencies.is_refused) return make_refused_message();
  return Message::create_deferred(pack_payload(payload.bytes, payload.dependencies), 0, {});
}

MessagePtr make_refused_message() { return Message::create_deferred({}, 1, {}); }

bool is_refused_message(const Message& message) {
  return message.is_deferred() && message.get_graph().words.empty();
}

[[gnu::noinline]] Value unpack_deferred_message(Heap& heap, const Message& message) {
  try {
    return decode_value(heap, unpack_payload(message.get_graph().words));
  } catch (const DecodeError& error) {
    throw SchemeError(std::string("cannot decode a message from another node: ") + error.what());
  }
}

}  // namespace alate
