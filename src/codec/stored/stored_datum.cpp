#include "codec/stored/stored_datum.h"

#include <fmt/format.h>

#include "codec/segments/freeze.h"
#include "codec/segments/segment_instance.h"
#include "codec/stored/equality_digest.h"
#include "codec/stored/stored_format.h"
#include "codec/wire/small_value.h"
#include "value/error.h"

namespace alate {
namespace {

constexpr size_t kMaxDatumSize = size_t{64} << 20;
/// No datum starts with it.
constexpr char kDigestMarker = 1;

Value freeze_self_contained(Heap& heap, Value value, std::string_view subject) {
  try {
    return freeze_value(heap, value, SegmentKind::kDataset);
  } catch (const SchemeError& error) {
    if (error.kind != ErrorKind::kDataset) throw;
    throw SchemeError(fmt::format("{} of a service cannot reach a node-bound value (a box, an "
                                  "assigned variable, a port or a weak table):",
                                  subject),
                      error.irritants);
  }
}

Bytes encode_large_datum(Heap& heap, Value frozen, std::string_view subject) {
  Bytes datum = encode_stored_frozen(frozen);
  heap.charge_fuel(datum.size());
  if (datum.size() <= kMaxDatumSize) return datum;
  throw SchemeError(ErrorKind::kLimit,
                    fmt::format("{} of a service has at most {} bytes when stored, but got {}",
                                subject, kMaxDatumSize, datum.size()));
}

Value decode_small_datum(ByteView datum, Value* words) {
  const Value root = try_decode_small_value(datum, {words, peek_small_word_count(datum)}, words);
  if (root == kSignal) throw_decode_error("a stored datum is malformed");
  return root;
}

}  // namespace

void append_datum(Heap& heap, Value value, std::string_view subject, Bytes& output) {
  char buffer[kSmallEncodingCapacity];
  if (const size_t size = try_encode_small_datum(value, buffer); size != 0) {
    output.append(buffer, size);
  } else {
    output += encode_large_datum(heap, freeze_self_contained(heap, value, subject), subject);
  }
}

bool is_small_datum(ByteView datum) { return peek_small_word_count(datum) <= kMaxSmallWordCount; }

Value decode_datum(Heap& heap, ByteView datum) {
  if (is_small_datum(datum))
    return decode_small_datum(datum, heap.allocate_words(peek_small_word_count(datum)));
  heap.charge_fuel(datum.size());
  return thaw_value(heap, decode_stored_frozen(datum));
}

Value decode_read_only_datum(ByteView datum, std::string_view subject) {
  if (is_small_datum(datum)) return decode_small_data({&datum, 1}, subject).front();
  const Value root = decode_stored_frozen(datum);
  if (const auto* segment = SegmentInstance::find_containing(root)) segment->set_subject(subject);
  return root;
}

std::vector<Value> decode_small_data(std::span<const ByteView> data, std::string_view subject) {
  size_t word_count = 0;
  for (const ByteView datum : data) word_count += peek_small_word_count(datum);
  alignas(16) Value no_words[1];
  Value* words = no_words;
  SegmentInstance* segment = nullptr;
  if (word_count != 0) {
    segment = &SegmentInstance::allocate(word_count, SegmentKind::kDataset);
    segment->is_in_traversal_order = false;
    segment->set_subject(subject);
    words = segment->get_incomplete_words().data();
  }
  std::vector<Value> roots;
  roots.reserve(data.size());
  try {
    for (const ByteView datum : data) {
      roots.push_back(decode_small_datum(datum, words));
      words += peek_small_word_count(datum);
    }
  } catch (...) {
    // The node collector must not read its uninitialized words.
    if (segment != nullptr) segment->truncate(0);
    throw;
  }
  return roots;
}

void encode_key(Heap& heap, Value key, Bytes& key_id, Bytes& body) {
  char buffer[kSmallEncodingCapacity];
  key_id.assign(buffer, try_encode_small_key(key, buffer));
  if (!key_id.empty()) return;
  const Value frozen = freeze_self_contained(heap, key, "a key");
  ByteWriter(body).write_bytes(encode_large_datum(heap, frozen, "a key"));
  key_id += kDigestMarker;
  ByteWriter(key_id).write_fixed(compute_equality_digest(frozen).hash);
}

KeyedBody::KeyedBody(ByteView key_id, ByteView body) : key(key_id), value(body) {
  if (!key_id.starts_with(kDigestMarker)) return;
  ByteReader reader(body);
  key = reader.read_bytes();
  value = reader.get_remaining();
  prefix = body.substr(0, body.size() - value.size());
}

}  // namespace alate
