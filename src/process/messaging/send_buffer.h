#pragma once

#include <array>
#include <atomic>

#include "codec/message.h"

namespace alate {

class Process;
struct Runtime;

/// Collects a burst of small messages, from the process that one worker is running to one receiver,
/// as a single list. The sender then writes no cache line that other senders write, and the
/// receiver unpacks and frees one block for hundreds of messages.
///
/// An open buffer is part of the receiver's mailbox. Whoever takes messages from that mailbox, or
/// delivers any other signal to it, first drains all of its open buffers. A buffered message is
/// therefore never delayed or overtaken. A receiver that has an open buffer does not wait in
/// `recv`.
class alignas(64) SendBuffer {
 public:
  // For the worker that owns the buffer.

  /// Counts an unbuffered send, and returns whether it continues a burst.
  bool record_send(Value target, uint64_t activation_count) {
    const bool is_repeated = target == last_target_ && activation_count == last_activation_count_;
    burst_length_ = is_repeated ? burst_length_ + 1 : 1;
    last_target_ = target;
    last_activation_count_ = activation_count;
    return burst_length_ >= kMinBurstLength;
  }
  /// True from open_for_receiver until close_buffer, even if another thread has detached it.
  bool is_in_use() const { return receiver_ != nullptr; }
  Process* get_receiver() const { return receiver_; }
  bool has_target(Value target) const { return target == target_; }
  /// The locked `receiver` must have just been given a message, and the buffer must not be in use.
  void open_for_receiver(Process& receiver, Value sender);
  /// Returns false, and closes the buffer, if `message` must be delivered in the ordinary way.
  bool try_append_message(Runtime& runtime, const Message& message);
  /// Due before the activation ends, and before the sender takes further messages: what it sends
  /// next may depend on those, so it must follow whatever other workers have buffered.
  void close_buffer(Runtime& runtime) {
    if (is_in_use()) [[unlikely]]
      flush_messages(runtime, false);
  }

  /// Moves the content of each open buffer to the mailbox of the locked `receiver`. Detaches the
  /// buffers that were empty, or all of them.
  static void drain_buffers(Process& receiver, bool detaches_all);

 private:
  static constexpr uint64_t kMinBurstLength = 4;
  static constexpr size_t kCapacityWords = 504;

  void flush_messages(Runtime& runtime, bool stays_open);
  /// Returns null for an empty range.
  MessagePtr copy_batch(size_t begin_index, size_t end_index) const;
  /// Needs the lock of the receiver.
  void detach_receiver();

  // Only the owner writes these.
  Process* receiver_ = nullptr;
  Value target_ = kFalse;
  Value sender_ = kFalse;
  Value last_target_ = kFalse;
  uint64_t last_activation_count_ = 0;
  uint64_t burst_length_ = 0;

  // Written under the lock of the receiver.
  SendBuffer* next_of_receiver_ = nullptr;
  std::atomic<bool> is_attached_ = false;
  std::atomic<size_t> begin_index_ = 0;  // The words before it have been drained.

  std::atomic<size_t> end_index_ = 0;  // The owner appends here, without a lock.
  /// A FlatGraph: for each message, a pair of the list and then the message's own words.
  std::array<Value, kCapacityWords> words_;
};

}  // namespace alate
