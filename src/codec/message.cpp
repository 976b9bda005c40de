#include "codec/message.h"

#include "codec/flatten.h"
#include "codec/segments/segment_rebinding.h"
#include "codec/segments/snapshot.h"
#include "codec/wire/deferred_message.h"
#include "value/error.h"

namespace alate {
namespace {

[[gnu::flatten, gnu::noinline]] MessagePtr copy_graph(Heap& heap, Value value,
                                                      SendOptions options) {
  GraphCopy copy(make_send_policy(options));
  const Value root = flatten_value(heap, copy, value, options.moves_large_graphs);
  heap.charge_fuel(copy.get_words().size());
  if (!copy.has_findings()) return Message::create({root, copy.get_words()}, {});
  return Message::create({root, copy.get_words()}, copy.get_findings().large_segments);
}

[[gnu::flatten, gnu::noinline]] MessagePtr copy_small_graph(Heap& heap, Value value,
                                                            SendOptions options) {
  SmallGraph graph;
  return graph.try_copy_value(value) ? Message::create(graph) : copy_graph(heap, value, options);
}

bool is_sent_unchanged(Value value) { return !value.is_pointer() || is_node_object(value); }

}  // namespace

[[gnu::noinline]] Value bind_segments(Heap& heap, std::span<const SegmentInstance* const> segments,
                                      Value root, std::span<Value> words) {
  SegmentUse& use = heap.get_segment_use();
  use.is_freshly_collected = false;
  SegmentRebinding rebinding;
  for (const SegmentInstance* segment : segments) {
    const SegmentInstance& instance = segment->obtain_instance(
        SegmentKind::kCopyOnWrite,
        [&](const SegmentInstance& candidate) { return use.held_segments.contains(&candidate); });
    use.held_segments.insert(&instance);
    use.receipt_ids.erase(&instance);
    rebinding.add_replacement(*segment, instance);
  }
  return rebinding.rebind_graph(root, words);
}

inline MessagePtr Message::try_copy_atom_list(Value list) {
  constexpr size_t kMaxWordCount = 16;
  size_t word_count = 0;
  Value tail = list;
  for (; tail.is_pair(); tail = get_cdr(tail), word_count += 2) {
    if (word_count == kMaxWordCount || is_in_shared_space(tail) ||
        !is_sent_unchanged(get_car(tail)))
      return nullptr;
  }
  if (!is_sent_unchanged(tail)) return nullptr;
  if (word_count == 0) return allocate(tail, 0);
  MessagePtr message = allocate(Value::from_bits(Value::kPairTag), word_count);
  message->offset_mask_ = 0x2AAA >> (kMaxWordCount - word_count);  // Each cdr but the last.
  auto* const words = reinterpret_cast<Value*>(message.get() + 1);
  for (size_t index = 0; index < word_count; index += 2, list = get_cdr(list)) {
    words[index] = get_car(list);
    words[index + 1] = Value::from_bits((index + 2) * sizeof(Value) + Value::kPairTag);
  }
  words[word_count - 1] = tail;
  return message;
}

inline MessagePtr Message::try_copy_atom_closure(Value closure) {
  constexpr size_t kEnvironmentIndex = 1 + ClosureRef::kEnvironmentSlot;
  const Value* const source = closure.get_address();
  const Header header(ObjectType::kClosure, get_header(closure).get_length());
  const size_t word_count = header.get_word_count();
  if (is_in_shared_space(closure) || ClosureRef(closure).get_free_count() == 0 ||
      word_count > SmallGraph::kMaxWordCount)
    return nullptr;
  for (size_t index = kEnvironmentIndex + 1; index < word_count; ++index) {
    if (!is_sent_unchanged(source[index])) return nullptr;
  }
  Value environment = source[kEnvironmentIndex];
  if (!environment.is_false()) {
    if (is_in_shared_space(environment)) return nullptr;
    environment = find_snapshot(environment, get_snapshot_epoch());
    if (environment.is_false()) return nullptr;
  }
  MessagePtr message = allocate(Value::from_bits(Value::kClosureTag), word_count);
  auto* const words = reinterpret_cast<Value*>(message.get() + 1);
  copy_fresh_words(source, word_count, words);
  words[0] = header.get_word();
  words[kEnvironmentIndex] = environment;
  return message;
}

MessagePtr Message::create(const FlatGraph& graph,
                           std::span<const SegmentInstance* const> mutable_segments) {
  const size_t word_count = graph.words.size() + mutable_segments.size();
  if (word_count > UINT32_MAX) throw SchemeError(ErrorKind::kLimit, "the message exceeds 32 GiB");
  MessagePtr message = allocate(graph.root, word_count);
  message->is_small_ = false;
  message->segment_count_ = mutable_segments.size();
  Value* end = std::copy_n(graph.words.data(), graph.words.size(),
                           reinterpret_cast<Value*>(message.get() + 1));
  std::ranges::copy(mutable_segments, reinterpret_cast<const SegmentInstance**>(end));
  return message;
}

MessagePtr Message::create(const SmallGraph& graph) {
  const size_t word_count = graph.word_count;
  MessagePtr message = allocate(graph.get_root(), word_count);
  message->offset_mask_ = graph.offset_mask;
  copy_fresh_words(graph.get_words(), word_count, reinterpret_cast<Value*>(message.get() + 1));
  return message;
}

MessagePtr Message::create_raw(uint8_t kind, ByteView prefix, ByteView suffix) {
  const Header header(ObjectType::kBytevector, prefix.size() + suffix.size());
  MessagePtr message = allocate(Value{}, header.get_word_count());
  message->kind = kind;
  message->is_small_ = false;
  message->segment_count_ = 0;
  auto* const words = reinterpret_cast<Value*>(message.get() + 1);
  words[0] = header.get_word();
  copy_bytes(suffix, copy_bytes(prefix, reinterpret_cast<char*>(words + 1)));
  return message;
}

MessagePtr Message::create_deferred(std::span<const Value> words, size_t decoded_word_count,
                                    std::span<const SegmentInstance* const> mutable_segments) {
  const size_t word_count = std::max(words.size(), decoded_word_count);
  if (word_count + mutable_segments.size() > UINT32_MAX)
    throw DecodeError("a message is too large");
  MessagePtr message =
      allocate(Value::from_fixnum(std::ssize(words)), word_count + mutable_segments.size());
  message->is_small_ = false;
  message->is_deferred_ = true;
  message->segment_count_ = mutable_segments.size();
  auto* const storage = reinterpret_cast<Value*>(message.get() + 1);
  std::ranges::copy(words, storage);
  std::ranges::copy(mutable_segments,
                    reinterpret_cast<const SegmentInstance**>(storage + word_count));
  return message;
}

FlatGraph Message::get_graph() const {
  return {root_, is_deferred_ ? get_words().first(root_.get_fixnum()) : get_words()};
}

void Message::trace() const {
  mark_if_collecting(root_);
  const std::span<const Value> words = get_graph().words;
  scan_slots(words.data(), words.data() + words.size(), mark_if_collecting);
}

[[gnu::flatten]] MessagePtr copy_object_to_message(Heap& heap, Value object, SendOptions options) {
  if (options.is_migration || NodeObject::is_collecting()) [[unlikely]]
    return copy_graph(heap, object, options);
  MessagePtr message = object.is_closure() ? Message::try_copy_atom_closure(object)
                                           : Message::try_copy_atom_list(object);
  return message ? std::move(message) : copy_small_graph(heap, object, options);
}

Value Message::unpack_graph(Heap& heap) const {
  if (NodeObject::is_collecting()) [[unlikely]]
    trace();
  if (is_deferred_) [[unlikely]]
    return unpack_deferred_message(heap, *this);
  const std::span<const Value> source = get_words();
  Value* words = heap.allocate_words(source.size());
  place_words(source, words);
  const Value root = resolve_offset(root_, words);
  if (get_segment_count() == 0) [[likely]]
    return root;
  return bind_segments(heap, get_mutable_segments(), root, {words, source.size()});
}

bool Message::would_collection_save_instance(Heap& heap) const {
  const SegmentUse& use = heap.get_segment_use();
  return !use.is_freshly_collected &&
         std::ranges::any_of(get_mutable_segments(), [&](const SegmentInstance* segment) {
           const bool may_be_held = segment->get_kind() == SegmentKind::kCopyOnWrite
                                        ? use.held_segments.contains(segment)
                                        : !use.held_segments.empty();
           return may_be_held && heap.get_size() < 4 * segment->get_size();
         });
}

}  // namespace alate
