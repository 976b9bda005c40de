#include "node/proxy/messages.h"

#include "base/trailer.h"
#include "codec/segments/freeze.h"
#include "codec/segments/read_only_error.h"
#include "codec/segments/segment_instance.h"
#include "codec/wire/reply_segments.h"
#include "codec/wire/wire.h"
#include "value/error.h"

namespace alate {
namespace {

/// A request is a vector with four slots per run of equal operations: length, kind and operands.
constexpr size_t kRunSlotCount = 4;
constexpr size_t kMaxOperationCount = size_t{1} << 25;

bool is_same_operation(const Operation& left, const Operation& right) {
  return left.kind == right.kind && left.first == right.first && left.second == right.second;
}

std::span<const Value> decode_vector(Heap& heap, const Payload& payload) {
  const Value vector = unpack_message(heap, *decode_to_message(payload));
  if (!VectorRef::matches(vector)) throw DecodeError("proxy payload is not a vector");
  return VectorRef(vector).get_slots();
}

/// Encodes a vector of the results, followed by the indexes of those that were raised.
Payload encode_result_vector(Heap& heap, std::span<const OperationResult> results) {
  const size_t raised_count = std::ranges::count_if(results, &OperationResult::is_raised);
  const Value vector = heap.allocate_object(ObjectType::kVector, results.size() + raised_count);
  for (size_t index = 0, next_slot = results.size(); index < results.size(); ++index) {
    initialize_slot(vector, index, results[index].value);
    if (results[index].is_raised) initialize_slot(vector, next_slot++, Value::from_fixnum(index));
  }
  return encode_value(heap, vector, kProxySendOptions);
}

/// Makes each result unavailable that cannot be encoded, or whose encoding `is_accepted` rejects.
std::vector<OperationResult> filter_results(Heap& heap, std::span<const OperationResult> results,
                                            bool (*is_accepted)(const Payload&)) {
  std::vector<OperationResult> filtered(results.begin(), results.end());
  for (OperationResult& result : filtered) {
    if (!result.value.is_pointer()) continue;
    try {
      if (is_accepted(encode_value(heap, result.value, kProxySendOptions))) continue;
      result = OperationResult::make_unavailable();
    } catch (const SchemeError&) {
      result = OperationResult::make_unavailable();
    }
  }
  return filtered;
}

bool is_self_contained(const Payload& payload) { return payload.dependencies.is_empty(); }

/// Returns the part of `reply` that this node can decode, if any.
std::optional<Payload> select_reply_part(const Payload& reply) {
  ByteView bytes = reply.bytes;
  const ByteView fallback = remove_trailer(bytes);
  if (!reply.dependencies.is_refused) return Payload{Bytes(bytes), reply.dependencies};
  return fallback.empty() ? std::nullopt : std::optional(Payload{Bytes(fallback)});
}

}  // namespace

Heap& ScratchHeap::get_heap() const {
  thread_local Heap heap;
  return heap;
}

Value freeze_content(Heap& heap, Value value, const BoundObject& container) {
  if (!value.is_pointer() || is_node_object(value)) return value;
  const std::string subject = container.get_subject();
  const Value frozen = freeze_value(heap, value, SegmentKind::kCellContent, subject);
  // A segment from another node has no subject yet.
  const SegmentInstance* segment = SegmentInstance::find_containing(frozen);
  if (segment != nullptr && segment->get_kind() == SegmentKind::kCellContent &&
      segment->get_subject().empty()) {
    segment->set_subject(subject);
    name_content_parts(*segment);
  }
  return frozen;
}

Payload encode_operations(Heap& heap, std::span<const Operation> operations) {
  std::vector<Value> slots;
  for (size_t begin = 0, end = 0; begin < operations.size(); begin = end) {
    const Operation& operation = operations[begin];
    while (end < operations.size() && is_same_operation(operation, operations[end])) ++end;
    slots.insert(slots.end(), {Value::from_fixnum(end - begin),
                               Value::from_fixnum(static_cast<int>(operation.kind)),
                               operation.first, operation.second});
  }
  return encode_value(heap, heap.make_object(ObjectType::kVector, slots), kProxySendOptions);
}

std::vector<Operation> decode_operations(Heap& heap, const Payload& payload) {
  std::vector<Operation> operations;
  for (auto run = decode_vector(heap, payload); run.size() >= kRunSlotCount;
       run = run.subspan(kRunSlotCount)) {
    const size_t length = run[0].get_fixnum();
    if (length > kMaxOperationCount - operations.size())
      throw DecodeError("too many proxy operations");
    operations.insert(operations.end(), length,
                      {static_cast<OperationKind>(run[1].get_fixnum()), run[2], run[3]});
  }
  return operations;
}

// The trailer of a reply repeats the results that need no blob, for a requester that refuses one.

Payload encode_results(Heap& heap, GlobalId object_id, std::span<const OperationResult> results) {
  Payload payload;
  try {
    payload = encode_result_vector(heap, results);
  } catch (const SchemeError&) {
    payload = encode_result_vector(
        heap, filter_results(heap, results, [](const Payload& /*payload*/) { return true; }));
  }
  record_reply_segments(object_id, payload.dependencies);
  Payload fallback;
  if (results.size() > 1 && !payload.dependencies.blobs.empty())
    fallback = encode_result_vector(heap, filter_results(heap, results, is_self_contained));
  append_trailer(payload.bytes,
                 is_self_contained(fallback) ? ByteView(fallback.bytes) : ByteView());
  return payload;
}

std::vector<OperationResult> decode_results(Heap& heap, GlobalId object_id, const Payload& payload,
                                            size_t expected_count) {
  const std::optional<Payload> part = select_reply_part(payload);
  if (!part) return std::vector(expected_count, OperationResult::make_unavailable());
  record_reply_segments(object_id, part->dependencies);
  const std::span<const Value> slots = decode_vector(heap, *part);
  if (slots.size() < expected_count) throw DecodeError("proxy reply has too few results");
  std::vector<OperationResult> results(expected_count);
  for (size_t index = 0; index < expected_count; ++index) results[index].value = slots[index];
  for (const Value index : slots.subspan(expected_count)) {
    if (static_cast<size_t>(index.get_fixnum()) >= expected_count)
      throw DecodeError("invalid result index");
    results[index.get_fixnum()].is_raised = true;
  }
  return results;
}

}  // namespace alate
