#include "codec/wire/wire.h"

#include <boost/unordered/unordered_flat_set.hpp>

#include "codec/flatten.h"
#include "codec/path_limits.h"
#include "codec/segments/freeze.h"
#include "codec/segments/object_directory.h"
#include "codec/wire/graph_reader.h"
#include "codec/wire/graph_writer.h"
#include "codec/wire/node_blob.h"
#include "codec/wire/segment_bundle.h"
#include "codec/wire/small_value.h"
#include "objects/bound_object.h"
#include "value/error.h"

namespace alate {
namespace {

/// A longer encoding would delay other frames, so it travels as a bytevector in a segment, which is
/// the last dependency. The payload's bytes are then kIndirectMarker, which is no word count.
constexpr size_t kMaxInlineSize = size_t{1} << 20;
constexpr ByteView kIndirectMarker = "\x01";
constexpr char kRefusalMessage[] =
    "a value does not fit in this client's share of the receiving node's --max-memory";

/// For a graph that reaches too many cell contents to send a blob for each.
void write_with_long_chain(const GraphCopy& copy, Value root, Bytes& output,
                           Dependencies& dependencies) {
  const std::vector<const SegmentInstance*>& mutable_segments = copy.get_findings().large_segments;
  std::vector<Value> objects;
  boost::unordered_flat_set<Value> visited;
  const auto add_object = [&](Value slot) {
    const SegmentInstance* segment = SegmentInstance::find_containing(slot);
    if (segment != nullptr && is_in_cell_chain(*segment) &&
        std::ranges::count(mutable_segments, segment) == 0 && visited.insert(slot).second) {
      objects.push_back(slot);
    }
  };
  add_object(root);
  scan_slots(copy.get_words(), add_object);
  GraphWriter writer(output, dependencies, mutable_segments);
  writer.include_content_marks();
  Substitutions substitutions;
  if (const SegmentInstance* bundle = try_create_bundle(objects)) {
    writer.set_bundle(*bundle);
  } else {
    std::vector<Value> copies = objects;
    // A stored receipt is large, and the receiver often has its original.
    create_sent_excerpt(copies, SegmentKind::kCellContent, [](const SegmentInstance& segment) {
      return segment.get_primary().naming != SegmentInstance::Naming::kHash;
    });
    for (size_t index = 0; index < objects.size(); ++index)
      substitutions.emplace(objects[index], copies[index]);
    writer.set_substitutions(&substitutions);
  }
  writer.write_graph({root, copy.get_words()});
}

[[gnu::noinline]] MessagePtr decode_graph(ByteView bytes, const Dependencies& dependencies) {
  ByteReader input(resolve_encoding(bytes, dependencies));
  GraphReader reader(input, dependencies, SegmentKind::kCopyOnWrite);
  FlatGraph graph = reader.read_graph();
  graph.root = reader.resolve_graph(graph.root);
  return Message::create(graph, reader.get_mutable_segments());
}

size_t read_word_count(ByteView encoding) {
  return ByteReader(encoding).read_count() / 2 * 2;  // GraphReader rejects an odd one.
}

/// Returns the root of `encoding`, whose objects it puts in `words`.
[[gnu::noinline]] Value place_graph(Heap& heap, ByteView encoding, const Dependencies& dependencies,
                                    std::span<Value> words) {
  ByteReader input(encoding);
  GraphReader reader(input, dependencies, SegmentKind::kCopyOnWrite);
  reader.set_destination(words);
  const Value root = reader.resolve_graph(reader.read_graph().root);
  if (NodeObject::is_collecting()) {
    mark_if_collecting(root);
    scan_slots(words, mark_if_collecting);
  }
  if (reader.get_mutable_segments().empty()) return root;
  return bind_segments(heap, reader.get_mutable_segments(), root, words);
}

inline Value decode_in_nursery(Heap& heap, ByteView encoding, const Dependencies& dependencies) {
  // After a failure the words are unreachable, and the nursery is never scanned linearly.
  const size_t word_count = read_word_count(encoding);
  const std::span<Value> words(heap.allocate_words(word_count), word_count);
  if (peek_small_word_count(encoding) <= kMaxSmallWordCount && dependencies.is_empty()) {
    const Value root = try_decode_small_value(encoding, words, words.data());
    if (root != kSignal) return root;
  }
  return place_graph(heap, encoding, dependencies, words);
}

Value decode_to_segment(const Payload& payload, SegmentKind kind, std::string_view subject,
                        SegmentKindSet resolved_kinds) {
  ByteReader input(resolve_encoding(payload.bytes, payload.dependencies));
  GraphReader reader(input, payload.dependencies, kind);
  FlatGraph graph = reader.read_graph();
  graph.root = reader.resolve_graph(graph.root, resolved_kinds);
  return freeze_flat_graph(graph, {}, kind, subject);
}

ByteView resolve_accepted_encoding(const Payload& payload) {
  if (payload.dependencies.is_refused) throw_refusal_error();
  return resolve_encoding(payload.bytes, payload.dependencies);
}

[[gnu::noinline]] Dependencies encode_graph(Heap& heap, Value value, Bytes& output,
                                            SendOptions options) {
  const size_t start_offset = output.size();
  Dependencies dependencies;
  GraphCopy copy(make_send_policy(options));
  const Value root = flatten_value(heap, copy, value, options.moves_large_graphs);
  heap.charge_fuel(2 * copy.get_words().size());
  try {
    if (const uint32_t count = copy.get_cell_segment_count();
        count == 0 || count <= select_path_limit(kMaxCellSegmentCount)) [[likely]] {
      GraphWriter writer(output, dependencies, copy.get_findings().large_segments);
      writer.include_content_marks();
      writer.write_graph({root, copy.get_words()});
    } else {
      write_with_long_chain(copy, root, output, dependencies);
    }
    if (output.size() - start_offset > kMaxInlineSize) {
      copy.clear();
      move_encoding_to_blob(output, start_offset, dependencies);
    }
  } catch (...) {
    output.resize(start_offset);
    throw;
  }
  return dependencies;
}

}  // namespace

void move_encoding_to_blob(Bytes& output, size_t start_offset, Dependencies& dependencies) {
  const auto& segment = SegmentInstance::create_bytevector(ByteView(output).substr(start_offset));
  dependencies.blobs.emplace_back(&obtain_blob(segment));
  output.resize(start_offset);
  output += kIndirectMarker;
  output.shrink_to_fit();
}

Dependencies encode_value(Heap& heap, Value value, Bytes& output, SendOptions options) {
  char buffer[kSmallEncodingCapacity];
  const size_t size = options.keeps_read_only ? 0 : try_encode_small_value(value, buffer);
  if (size == 0) return encode_graph(heap, value, output, options);
  output.append(buffer, size);
  return {};
}

Payload encode_value(Heap& heap, Value value, SendOptions options) {
  Payload payload;
  payload.dependencies = encode_value(heap, value, payload.bytes, options);
  return payload;
}

Payload encode_frozen(Value frozen) {
  Payload payload;
  GraphWriter(payload.bytes, payload.dependencies).write_graph({.root = frozen});
  return payload;
}

MessagePtr decode_to_message(ByteView bytes, const Dependencies& dependencies) {
  const size_t word_count = peek_small_word_count(bytes);
  if (word_count <= kMaxSmallWordCount && dependencies.is_empty()) {
    alignas(16) Value words[kMaxSmallWordCount];
    const Value root = try_decode_small_value(bytes, {words, word_count}, nullptr);
    if (root != kSignal) return Message::create({root, {words, word_count}}, {});
  }
  return decode_graph(bytes, dependencies);
}

void throw_refusal_error() { throw SchemeError(ErrorKind::kLimit, kRefusalMessage); }

Value decode_value(Heap& heap, ByteView bytes) { return decode_in_nursery(heap, bytes, {}); }

Value decode_value(Heap& heap, const Payload& payload) {
  return decode_in_nursery(heap, resolve_accepted_encoding(payload), payload.dependencies);
}

Value decode_surviving_value(Heap& heap, const Payload& payload, size_t& live_size) {
  const ByteView encoding = resolve_accepted_encoding(payload);
  const size_t word_count = read_word_count(encoding);
  if (word_count <= kMaxSmallWordCount || !heap.can_add_live_chunk())
    return decode_value(heap, payload);
  Chunk::Pointer chunk = heap.create_full_chunk(word_count);
  const Value root =
      place_graph(heap, encoding, payload.dependencies, {chunk->get_begin(), word_count});
  live_size += chunk->get_size();
  heap.add_live_chunk(std::move(chunk), live_size);
  return root;
}

Value decode_for_storage(const Payload& payload, SegmentKind kind) {
  return decode_to_segment(payload, kind, {}, {SegmentKind::kCellContent});
}

Value decode_frozen(const Payload& payload, SegmentKind kind, std::string_view subject) {
  const Value root = decode_to_segment(payload, kind, subject, kDivisibleKinds);
  const SegmentInstance* segment = SegmentInstance::find_containing(root);
  if (!subject.empty() && segment != nullptr && segment->get_kind() == kind &&
      segment->get_subject() != subject) {
    segment->set_subject(subject);
  }
  return root;
}

void move_large_encoding_to_blob(Payload& payload) {
  if (payload.bytes.size() > kMaxInlineSize)
    move_encoding_to_blob(payload.bytes, 0, payload.dependencies);
}

ByteView resolve_encoding(ByteView bytes, const Dependencies& dependencies) {
  if (dependencies.is_refused) throw DecodeError(kRefusalMessage);
  if (dependencies.blobs.empty() || bytes != kIndirectMarker) return bytes;
  const SegmentInstance* segment = NodeBlob::from_pointer(dependencies.blobs.back()).find_segment();
  const Value object = segment != nullptr ? segment->get_first_object() : kFalse;
  if (!BytevectorRef::matches(object)) throw DecodeError("an indirect encoding has no bytevector");
  return get_bytes(BytevectorRef(object));
}

ContentHash compute_frozen_hash(Value frozen) {
  Payload payload = encode_frozen(frozen);
  ByteWriter writer(payload.bytes);
  for (const BlobPtr& blob : payload.dependencies.blobs) writer.write_fixed(blob->get_hash());
  return compute_content_hash(payload.bytes);
}

std::vector<Value> list_bound_objects(const Dependencies& dependencies) {
  std::vector<Value> objects;
  boost::unordered_flat_set<const void*> visited;
  for (std::vector<Dependencies> pending = {dependencies}; !pending.empty();) {
    const Dependencies next = std::move(pending.back());
    pending.pop_back();
    for (const BoundReference& reference : next.references) {
      if (!visited.insert(reference.get()).second) continue;
      objects.push_back(BoundObject::from_reference(reference).get_value());
    }
    for (const BlobPtr& blob : next.blobs) {
      if (visited.insert(blob.get()).second) pending.push_back(blob->get_dependencies());
    }
  }
  return objects;
}

}  // namespace alate
