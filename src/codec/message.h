#pragma once

#include <memory>
#include <span>

#include "base/bytes.h"
#include "codec/send_options.h"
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
    void operator()(Message* message) const;
  };
  using Pointer = std::unique_ptr<Message, Deleter>;

  /// `mutable_segments` are those of which the receiver gets a copy-on-write instance.
  static Pointer create(const FlatGraph& graph,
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

  /// In bytes, excluding the segments that it refers to.
  size_t get_size() const {
    return sizeof(Message) + (word_count_ + segment_count_) * sizeof(Value);
  }
  /// Calls mark_if_collecting on every Value in the message.
  void trace() const;
  FlatGraph get_graph() const;
  /// Whether the message is exactly `atom`, a node object or no pointer.
  bool is_atom(Value atom) const { return word_count_ == 0 && root_ == atom; }

  // For the mailbox that holds the message.
  Message* next = nullptr;
  uint8_t kind = 0;

 private:
  friend Value unpack_message(Heap& heap, const Message& message);
  friend bool should_collect_before_unpacking(Heap& heap, const Message& message);

  std::span<const Value> get_words() const {
    return {reinterpret_cast<const Value*>(this + 1), word_count_};
  }
  std::span<const SegmentInstance* const> get_mutable_segments() const {
    return {reinterpret_cast<const SegmentInstance* const*>(this + 1) + word_count_,
            segment_count_};
  }
  bool would_collection_save_instance(Heap& heap) const;

  uint32_t segment_count_ = 0;
  Value root_;
  size_t word_count_ = 0;
};

using MessagePtr = Message::Pointer;

/// Copies `value` by the rules of a send, in time linear in the size of its private part.
/// May throw CollectionRequest: see SendOptions.
MessagePtr copy_to_message(Heap& heap, Value value, SendOptions options = {});

/// A message that unpacks to exactly `value`, which is a shared pointer or no pointer.
MessagePtr make_message(Value value);

/// Builds a copy of the message's value in `heap`. May be called many times. Never requests a
/// collection; throws a limit error if the heap's allocation limit is exceeded.
Value unpack_message(Heap& heap, const Message& message);

/// Whether a major collection is likely to save unpack_message a copy of a large segment, by
/// showing that the process has dropped an earlier receipt. It is false just after such a
/// collection.
inline bool should_collect_before_unpacking(Heap& heap, const Message& message) {
  return message.segment_count_ != 0 && message.would_collection_save_instance(heap);
}

}  // namespace alate
