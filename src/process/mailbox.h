#pragma once

#include <atomic>
#include <functional>
#include <span>

#include "codec/message.h"
#include "heap/heap.h"

namespace alate {

/// A process's messages, in three consecutive parts. From newest to oldest:
///
/// 1. Incoming: pushed by senders, under the process lock.
/// 2. Taken: moved in one batch by the thread that has claimed the process, which needs no lock.
/// 3. Examined: unpacked into the heap by `recv` but not accepted, as a Scheme list of entries.
class Mailbox {
 public:
  // These need the process lock.

  void push_message(MessagePtr message) {
    incoming_bytes_ += message->get_size();
    message->next = incoming_.load(std::memory_order_relaxed);
    incoming_.store(message.release(), std::memory_order_relaxed);
  }
  /// Pushes one message: the list of `prefix`, which has no heap objects, and then `last`.
  void push_list(std::span<const Value> prefix, MessagePtr last);
  /// The holder of the claim may follow `next` from here after it releases the lock.
  const Message* get_newest_incoming() const { return incoming_.load(std::memory_order_relaxed); }
  size_t get_incoming_bytes() const { return incoming_bytes_; }
  /// Detaches the incoming messages, newest first. Pass them to append_taken without the lock.
  Message* detach_incoming() {
    taken_bytes_ += std::exchange(incoming_bytes_, 0);
    Message* newest = incoming_.load(std::memory_order_relaxed);
    incoming_.store(nullptr, std::memory_order_relaxed);
    return newest;
  }

  /// Exact under the process lock, and otherwise a hint.
  bool has_incoming() const { return incoming_.load(std::memory_order_relaxed) != nullptr; }

  // These need the claim.

  void append_taken(Message* newest) {
    Message** end = &taken_;
    while (*end != nullptr) end = &(*end)->next;
    while (newest != nullptr) *end = std::exchange(newest, std::exchange(newest->next, *end));
  }
  bool has_taken() const { return taken_ != nullptr; }
  const Message& get_oldest_taken() const { return *taken_; }
  size_t get_taken_bytes() const { return taken_bytes_; }
  /// Removes the oldest taken message and returns its value.
  Value unpack_taken(Heap& heap);

  /// The entry after `previous`, or () if there is none. Starts again from the first entry if
  /// `previous` is #f or has been removed.
  Value get_next_entry(Value previous) const {
    return is_entry_present(previous) ? get_cdr(previous) : first_entry_;
  }
  /// Appends and returns an entry: a pair whose car is `message`.
  Value append_entry(Heap& heap, Value message);
  /// Adopts the entries of a migrated process.
  void set_entries(Value entries);
  /// O(1) if `previous` still precedes `entry`.
  void remove_entry(Heap& heap, Value previous, Value entry);

  /// The number of taken and examined messages, in linear time.
  size_t count_messages() const;
  using Visitor = std::function<void(const Message&)>;
  static void visit_messages(const Message* first, const Visitor& visit);
  void visit_taken(const Visitor& visit) const { visit_messages(taken_, visit); }
  void scan_roots(Collector& collector) {
    if (first_entry_.is_null()) return;
    collector.visit(first_entry_);
    collector.visit(last_entry_);
  }
  /// Drops the taken and examined messages.
  void clear();

 private:
  static bool is_entry_present(Value entry) {
    return entry.is_pair() && !get_cdr(entry).is_false();
  }
  MessagePtr pop_taken();

  std::atomic<Message*> incoming_ = nullptr;
  size_t incoming_bytes_ = 0;
  Message* taken_ = nullptr;
  size_t taken_bytes_ = 0;
  Value first_entry_ = kNull;
  Value last_entry_ = kFalse;
};

}  // namespace alate
