#pragma once

#include <atomic>
#include <functional>
#include <span>

#include "codec/message.h"
#include "heap/heap.h"

namespace alate {

class MemoryShare;

/// A process's messages, in three consecutive parts. From newest to oldest:
///
/// 1. Incoming: pushed by senders, under the process lock.
/// 2. Taken: moved in one batch by the thread that has claimed the process, which needs no lock.
/// 3. Examined: unpacked into the heap by `recv` but not accepted, as a Scheme list of entries.
class Mailbox {
 public:
  /// The Message::kind of the first messages of a list. They let any thread build a `down` or
  /// `exit` message around a reason that has already been copied.
  static constexpr uint8_t kListPrefix = 1;
  static constexpr uint8_t kBatch = 3;

  // These need the process lock.

  void push_message(MessagePtr message) {
    incoming_bytes_ += message->get_size();
    message->next = incoming_.load(std::memory_order_relaxed);
    incoming_.store(message.release(), std::memory_order_relaxed);
  }
  /// Pushes one message: the list of `prefix`, which has no heap objects, and then `last`.
  /// Until it is examined, `payer` is charged for it, and the sizes of this mailbox exclude it.
  void push_list(std::span<const Value> prefix, MessagePtr last, MemoryShare* payer = nullptr);
  /// Pushes each element of the nonempty list in `batch` as a message.
  void push_batch(MessagePtr batch) {
    batch->kind = kBatch;
    push_message(std::move(batch));
  }
  /// The holder of the claim may follow `next` from here after it releases the lock.
  const Message* get_newest_incoming() const { return incoming_.load(std::memory_order_relaxed); }
  size_t get_incoming_bytes() const { return incoming_bytes_; }
  /// Detaches the incoming messages, newest first. Pass them to append_taken without the lock.
  Message* detach_incoming() {
    set_taken_bytes(get_taken_bytes() + std::exchange(incoming_bytes_, 0));
    Message* newest = incoming_.load(std::memory_order_relaxed);
    incoming_.store(nullptr, std::memory_order_relaxed);
    return newest;
  }

  /// Exact under the process lock, and otherwise a hint.
  bool has_incoming() const { return incoming_.load(std::memory_order_relaxed) != nullptr; }

  /// Thread-safe.
  size_t get_taken_bytes() const { return taken_bytes_.load(std::memory_order_relaxed); }
  /// An estimate of the size of the examined messages. Thread-safe.
  size_t get_examined_bytes() const {
    return examined_units_.load(std::memory_order_relaxed) * alignof(Message);
  }

  // These need the claim.

  void append_taken(Message* newest) {
    Message** end = &taken_;
    while (*end != nullptr) end = &(*end)->next;
    while (newest != nullptr) *end = std::exchange(newest, std::exchange(newest->next, *end));
  }
  /// There must be no incoming or taken message.
  void push_taken(MessagePtr message) {
    set_taken_bytes(message->get_size());
    taken_ = message.release();
  }
  bool has_taken() const { return taken_ != nullptr; }
  const Message& get_oldest_taken() const { return *taken_; }
  /// Removes the oldest taken message and returns its value. After a limit error the message stays.
  Value unpack_taken(Heap& heap) {
    if (taken_->kind != 0 || !taken_->is_small()) return unpack_special(heap);
    const Value value = unpack_message(heap, *taken_);
    pop_taken();
    return value;
  }

  /// The entry after `previous`, or () if there is none. Starts again from the first entry if
  /// `previous` is #f or has been removed.
  Value get_next_entry(Value previous) const {
    return is_entry_present(previous) ? get_cdr(previous) : first_entry_;
  }
  /// Moves at least the oldest taken message to a new entry, a pair whose car is the message, and
  /// returns that entry.
  Value examine_taken(Heap& heap) {
    if (!first_entry_.is_null() || taken_->kind == kBatch) return append_entries(heap);
    return first_entry_ = last_entry_ = unpack_entry(heap);
  }
  /// Adopts the entries of a migrated process, with its get_examined_bytes.
  void set_entries(Value entries, size_t examined_bytes);
  /// O(1) if `previous` still precedes `entry`.
  void remove_entry(Heap& heap, Value previous, Value entry) {
    if (entry != first_entry_) return unlink_entry(heap, previous, entry);
    first_entry_ = get_cdr(entry);
    initialize_cdr(entry, kFalse);  // An immediate needs no barrier.
    uncount_entry();
  }

  /// The number of taken and examined messages, in linear time.
  size_t count_messages() const;
  using Visitor = std::function<void(const Message&)>;
  static void visit_messages(const Message* first, const Visitor& visit);
  void visit_taken(const Visitor& visit) const { visit_messages(taken_, visit); }
  /// The list of the messages that are already in the heap.
  Value get_heap_root() const { return first_entry_; }
  /// `entries` is a copy of that list.
  void replace_heap_root(Value entries) {
    for (first_entry_ = entries; entries.is_pair(); entries = get_cdr(entries))
      last_entry_ = entries;
  }
  void scan_roots(Collector& collector) {
    if (first_entry_.is_null()) return;
    collector.visit(first_entry_);
    collector.visit(last_entry_);
  }
  bool has_young_root(const Heap& heap) const {
    return !first_entry_.is_null() && heap.is_young(last_entry_);
  }
  /// Drops the taken and examined messages.
  void clear();

 private:
  static bool is_entry_present(Value entry) {
    return entry.is_pair() && !get_cdr(entry).is_false();
  }
  MessagePtr pop_taken() {
    set_taken_bytes(get_taken_bytes() - taken_->get_size());
    return MessagePtr(std::exchange(taken_, taken_->next));
  }
  void uncount_entry() {
    if (examined_count_ == 0) return;
    const uint32_t unit_count = examined_units_.load(std::memory_order_relaxed);
    examined_units_.store(unit_count - unit_count / examined_count_--, std::memory_order_relaxed);
  }
  void set_taken_bytes(size_t byte_count) {
    taken_bytes_.store(byte_count, std::memory_order_relaxed);
  }
  void set_examined_bytes(size_t byte_count) {
    examined_units_.store(byte_count / alignof(Message), std::memory_order_relaxed);
  }
  /// Allocates the entry first, so that a limit error loses no message.
  Value unpack_entry(Heap& heap) {
    const Value entry = heap.make_pair(kFalse, kNull);
    initialize_car(entry, unpack_taken(heap));
    return entry;
  }
  /// Releases the payer of the next message, whose size then counts as taken.
  void pop_charge();
  Value unpack_special(Heap& heap);
  /// These two are for a message that is no batch.
  Value unpack_oldest(Heap& heap) const;
  void remove_oldest();
  Value append_entries(Heap& heap);
  Value examine_batch(Heap& heap);
  void unlink_entry(Heap& heap, Value previous, Value entry);

  std::atomic<Message*> incoming_ = nullptr;
  size_t incoming_bytes_ = 0;
  Message* taken_ = nullptr;
  std::atomic<size_t> taken_bytes_ = 0;
  Value first_entry_ = kNull;
  Value last_entry_ = kFalse;  // Meaningful only if there is a first entry.
  // Of the entries after the first.
  std::atomic<uint32_t> examined_units_ = 0;
  uint32_t examined_count_ = 0;
};

}  // namespace alate
