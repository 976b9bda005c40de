#include "codec/message.h"

#include "base/block_allocator.h"
#include "codec/flatten.h"
#include "codec/segments/segment_rebinding.h"

namespace alate {
namespace {

/// Gives the process an instance of each of `segments` that it does not already refer to, since two
/// receipts of a mutable value must be distinct objects.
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
    rebinding.add_replacement(*segment, instance);
  }
  return rebinding.rebind_graph(root, words);
}

/// Copies words that have just been written singly. The wide loads of memcpy would have to wait for
/// those stores to retire, which takes longer than copying a small message.
Value* copy_fresh_words(std::span<const Value> words, Value* destination) {
  if (words.size() > 32) return std::ranges::copy(words, destination).out;
  for (const Value word : words) {
    *destination++ = word;
    asm("" ::: "memory");  // Keeps the compiler from turning the loop into memcpy.
  }
  return destination;
}

/// The commonest message, a short list of atoms, can have no sharing. Returns null for any other.
MessagePtr try_copy_atom_list(Value list) {
  constexpr size_t kMaxWordCount = 16;
  const auto is_atom = [](Value value) { return !value.is_pointer() || is_node_object(value); };
  Value words[kMaxWordCount];
  size_t count = 0;
  for (; list.is_pair(); list = get_cdr(list), count += 2) {
    if (count == kMaxWordCount || is_in_shared_space(list) || !is_atom(get_car(list)))
      return nullptr;
    words[count] = get_car(list);
    words[count + 1] = Value::from_bits((count + 2) * sizeof(Value) + Value::kPairTag);
  }
  if (count == 0 || !is_atom(list) || NodeObject::is_collecting()) return nullptr;
  words[count - 1] = list;
  return Message::create({Value::from_bits(Value::kPairTag), {words, count}}, {});
}

[[gnu::flatten, gnu::noinline]] MessagePtr copy_graph(Heap& heap, Value value,
                                                      SendOptions options) {
  GraphCopy copy(make_send_policy(options));
  const Value root = flatten_value(heap, copy, value, options.moves_large_graphs);
  heap.charge_fuel(copy.get_words().size());
  if (!copy.has_findings()) return Message::create({root, copy.get_words()}, {});
  return Message::create({root, copy.get_words()}, copy.get_findings().large_segments);
}

}  // namespace

void Message::Deleter::operator()(Message* message) const {
  BlockAllocator::free_block(message, message->get_size());
}

MessagePtr Message::create(const FlatGraph& graph,
                           std::span<const SegmentInstance* const> mutable_segments) {
  void* memory = BlockAllocator::allocate_block(sizeof(Message) + graph.words.size_bytes() +
                                                mutable_segments.size_bytes());
  MessagePtr message(new (memory) Message);
  message->root_ = graph.root;
  message->word_count_ = graph.words.size();
  message->segment_count_ = mutable_segments.size();
  Value* end = copy_fresh_words(graph.words, reinterpret_cast<Value*>(message.get() + 1));
  std::ranges::copy(mutable_segments, reinterpret_cast<const SegmentInstance**>(end));
  return message;
}

MessagePtr Message::create_raw(uint8_t kind, ByteView prefix, ByteView suffix) {
  const Header header(ObjectType::kBytevector, prefix.size() + suffix.size());
  const size_t word_count = header.get_word_count();
  void* memory = MessageAllocator::allocate_block(sizeof(Message) + word_count * sizeof(Value));
  MessagePtr message(new (memory) Message);
  message->kind = kind;
  message->root_ = Value{};
  message->word_count_ = word_count;
  auto* const words = reinterpret_cast<Value*>(message.get() + 1);
  words[0] = header.get_word();
  copy_bytes(suffix, copy_bytes(prefix, reinterpret_cast<char*>(words + 1)));
  return message;
}

FlatGraph Message::get_graph() const { return {root_, get_words()}; }

void Message::trace() const {
  mark_if_collecting(root_);
  scan_slots(get_words().data(), get_words().data() + word_count_, mark_if_collecting);
}

[[gnu::flatten]] MessagePtr copy_to_message(Heap& heap, Value value, SendOptions options) {
  if (!value.is_pointer()) return make_message(value);
  if (MessagePtr message = try_copy_atom_list(value)) return message;
  return copy_graph(heap, value, options);
}

[[gnu::flatten]] MessagePtr make_message(Value value) {
  mark_if_collecting(value);
  return Message::create({.root = value}, {});
}

Value unpack_message(Heap& heap, const Message& message) {
  if (NodeObject::is_collecting()) [[unlikely]] {
    message.trace();
  }
  Value* words = heap.allocate_words(message.word_count_);
  place_words(message.get_words(), words);
  const Value root = resolve_offset(message.root_, words);
  if (message.segment_count_ == 0) [[likely]] {
    return root;
  }
  return bind_segments(heap, message.get_mutable_segments(), root, {words, message.word_count_});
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
