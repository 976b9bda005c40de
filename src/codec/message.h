#pragma once

#include <memory>
#include <span>

#include "base/block_allocator.h"
#include "base/bytes.h"
#include "codec/send_options.h"
#include "codec/small_graph.h"
#include "heap/heap.h"

namespace alate {

struct FlatGraph;
class SegmentInstance;

/// A copy of a value that belongs to no heap. Immutable, apart from its public fields.
///
/// A message is not a root of the node collector. The scheduler traces those that it holds. Any
/// other message must be handed to the scheduler or unpacked before its thread's next safepoint
/// (the end of the built-in call, or the release of the NodeLock). To keep a value for longer, use
/// a Payload or a Pinned frozen value.
class alignas(16) Message {
 public:
  struct Deleter {
    void operator()(Message* message) const {
      BlockAllocator::free_block(message, message->get_size());
    }
  };
  using Pointer = std::unique_ptr<Message, Deleter>;

  /// `mutable_segments` are those of which the receiver gets a copy-on-write instance.
  static Pointer create(const FlatGraph& graph,
                        std::span<const SegmentInstance* const> mutable_segments);
  /// See codec/wire/deferred_message.h. The message has the size of at least `decoded_word_count`
  /// words, but touches only the memory for `words`, which get_graph returns.
  static Pointer create_deferred(std::span<const Value> words, size_t decoded_word_count,
                                 std::span<const SegmentInstance* const> mutable_segments);

  /// A message of `kind` that holds `prefix` and `suffix` instead of a value, and is not unpacked.
  static Pointer create_raw(uint8_t kind, ByteView prefix, ByteView suffix);
  /// These two are for a result of create_raw, which is one bytevector and a read offset.
  ByteView get_raw_bytes() const {
    const char* bytes = reinterpret_cast<const char*>(get_words().data() + 1);
    return {bytes + root_.get_fixnum(), bytes + Header(get_words()[0]).get_length()};
  }
  void keep_last_raw_bytes(size_t size) {
    root_ = Value::from_fixnum(static_cast<int64_t>(Header(get_words()[0]).get_length() - size));
  }

  static Pointer create(const SmallGraph& graph);

  /// In bytes, excluding the segments that it refers to.
  size_t get_size() const { return sizeof(Message) + size_t{trailing_word_count_} * sizeof(Value); }
  /// Calls mark_if_collecting on every Value in the message.
  void trace() const;
  FlatGraph get_graph() const;
  /// Whether the message is exactly `atom`, a node object or no pointer.
  bool is_atom(Value atom) const { return trailing_word_count_ == 0 && root_ == atom; }

  /// Whether the message holds a SmallGraph, or just an atom.
  bool is_small() const { return is_small_; }
  bool is_deferred() const { return is_deferred_; }
  /// Copies the words of a small message to `destination`, and returns its root. Offsets are
  /// increased by `base`.
  Value place_small_value(Value* destination, uint64_t base) const {
    const size_t word_count = trailing_word_count_;
    if (word_count == 0) return root_;
    place_small_graph(reinterpret_cast<const Value*>(this + 1), word_count, offset_mask_, base,
                      destination);
    return Value::from_bits(root_.get_bits() + base);
  }

  // For the mailbox that holds the message.
  Message* next = nullptr;
  uint8_t kind = 0;

 private:
  friend Value unpack_message(Heap& heap, const Message& message);
  friend Pointer make_message(Value value);
  friend Pointer copy_object_to_message(Heap& heap, Value object, SendOptions options);
  friend bool should_collect_before_unpacking(Heap& heap, const Message& message);

  static Pointer allocate(Value root, uint32_t trailing_word_count) {
    void* memory =
        BlockAllocator::allocate_block(sizeof(Message) + trailing_word_count * sizeof(Value));
    return Pointer(new (memory) Message(root, trailing_word_count));
  }
  Message(Value root, uint32_t trailing_word_count)
      : trailing_word_count_(trailing_word_count), root_(root) {}

  size_t get_segment_count() const { return is_small_ ? 0 : segment_count_; }
  std::span<const Value> get_words() const {
    return {reinterpret_cast<const Value*>(this + 1), trailing_word_count_ - get_segment_count()};
  }
  std::span<const SegmentInstance* const> get_mutable_segments() const {
    return {reinterpret_cast<const SegmentInstance* const*>(this + 1) + get_words().size(),
            get_segment_count()};
  }
  // The commonest messages can have no sharing, and are written in place. These return null for
  // any other.
  static Pointer try_copy_atom_list(Value list);
  static Pointer try_copy_atom_closure(Value closure);
  Value unpack_graph(Heap& heap) const;
  bool would_collection_save_instance(Heap& heap) const;

  bool is_small_ = true;
  bool is_deferred_ = false;      // Then `root_` is the number of words in use.
  uint32_t trailing_word_count_;  // Those of the graph, then one per mutable segment.
  Value root_;
  union {
    uint64_t offset_mask_ = 0;  // If `is_small_`.
    size_t segment_count_;
  };
};

using MessagePtr = Message::Pointer;

/// A message that unpacks to exactly `value`, which is a shared pointer or no pointer.
inline MessagePtr make_message(Value value) {
  mark_if_collecting(value);
  return Message::allocate(value, 0);
}

/// copy_to_message for a pointer.
MessagePtr copy_object_to_message(Heap& heap, Value object, SendOptions options);

/// Copies `value` by the rules of a send, in time linear in the size of its private part.
/// May throw CollectionRequest: see SendOptions.
inline MessagePtr copy_to_message(Heap& heap, Value value, SendOptions options = {}) {
  return value.is_pointer() ? copy_object_to_message(heap, value, options) : make_message(value);
}

/// Builds a copy of the message's value in `heap`. May be called many times. Never requests a
/// collection; throws a limit error if the heap's allocation limit is exceeded.
inline Value unpack_message(Heap& heap, const Message& message) {
  if (!message.is_small_ || NodeObject::is_collecting()) [[unlikely]]
    return message.unpack_graph(heap);
  if (message.trailing_word_count_ == 0) return message.root_;
  Value* words = heap.allocate_words(message.trailing_word_count_);
  return message.place_small_value(words, reinterpret_cast<uint64_t>(words));
}

/// Gives the process an instance of each of `segments` that it does not already refer to, since two
/// receipts of a mutable value must be distinct objects. Updates `words`, and returns the new root.
Value bind_segments(Heap& heap, std::span<const SegmentInstance* const> segments, Value root,
                    std::span<Value> words);

/// Whether a major collection is likely to save unpack_message a copy of a large segment, by
/// showing that the process has dropped an earlier receipt. It is false just after such a
/// collection.
inline bool should_collect_before_unpacking(Heap& heap, const Message& message) {
  return message.get_segment_count() != 0 && message.would_collection_save_instance(heap);
}

}  // namespace alate
