#include "process/messaging/send_buffer.h"

#include "codec/flat_graph.h"
#include "process/messaging/flow_control.h"
#include "process/messaging/signal_delivery.h"

namespace alate {
namespace {

Value make_pair_offset(size_t word_index) {
  return Value::from_bits(word_index * sizeof(Value) + Value::kPairTag);
}

/// Needs the lock of `receiver`. `batch` may be null.
void push_batch(Process& receiver, MessagePtr batch) {
  if (!batch) return;
  const size_t previous_bytes = receiver.mailbox.get_incoming_bytes();
  receiver.mailbox.push_batch(std::move(batch));
  receiver.charge_incoming_bytes(previous_bytes);
}

}  // namespace

void SendBuffer::open_for_receiver(Process& receiver, Value sender) {
  receiver_ = &receiver;
  target_ = receiver.get_pid();
  sender_ = sender;
  is_attached_ = true;
  next_of_receiver_ = receiver.get_send_buffers();
  receiver.send_buffers.store(this, std::memory_order_release);
}

bool SendBuffer::try_append_message(Runtime& runtime, const Message& message) {
  if (!message.is_small()) {
    flush_messages(runtime, false);
    return false;
  }
  const size_t word_count = 2 + (message.get_size() - sizeof(Message)) / sizeof(Value);
  if (end_index_ + word_count > kCapacityWords) [[unlikely]]
    flush_messages(runtime, true);
  const size_t index = end_index_;
  words_[index] = message.place_small_value(words_.data() + index + 2, (index + 2) * sizeof(Value));
  words_[index + 1] = make_pair_offset(index + word_count);
  // Either drain_buffers sees the new index after it has detached the buffer, or this sees that.
  end_index_ = index + word_count;
  if (is_attached_) [[likely]]
    return true;

  std::unique_lock guard(receiver_->lock);
  const bool is_drained = begin_index_ == end_index_;
  guard.unlock();
  flush_messages(runtime, false);
  return is_drained;
}

void SendBuffer::flush_messages(Runtime& runtime, bool stays_open) {
  // Allocation may fault pages in, so it precedes the lock.
  const size_t begin_index = begin_index_;
  MessagePtr batch = copy_batch(begin_index, end_index_);
  std::optional<SignalKind> flow_signal;
  // If the buffer has been detached, the record may belong to another process by now.
  std::unique_lock guard(receiver_->lock);
  if (is_attached_) {
    if (begin_index_ != begin_index) batch = copy_batch(begin_index_, end_index_);
    const size_t previous_bytes = receiver_->mailbox.get_incoming_bytes();
    push_batch(*receiver_, std::move(batch));
    flow_signal = check_backlog(*receiver_, sender_, previous_bytes);
    if (!stays_open) detach_receiver();
  }
  begin_index_.store(0, std::memory_order_relaxed);
  end_index_.store(0, std::memory_order_relaxed);
  guard.unlock();

  const Value target = target_;
  if (!stays_open) {
    receiver_ = nullptr;
    target_ = kFalse;
  }
  if (flow_signal)
    route_signal(runtime, {.kind = *flow_signal, .sender = target, .target = sender_});
}

void SendBuffer::drain_buffers(Process& receiver, bool detaches_all) {
  for (SendBuffer* next = receiver.get_send_buffers(); next != nullptr;) {
    SendBuffer& buffer = *std::exchange(next, next->next_of_receiver_);
    if (detaches_all || buffer.begin_index_ == buffer.end_index_) buffer.is_attached_ = false;
    const size_t end_index = buffer.end_index_;
    push_batch(receiver, buffer.copy_batch(buffer.begin_index_, end_index));
    buffer.begin_index_.store(end_index, std::memory_order_relaxed);
    if (!buffer.is_attached_) buffer.detach_receiver();
  }
}

MessagePtr SendBuffer::copy_batch(size_t begin_index, size_t end_index) const {
  if (begin_index == end_index) return nullptr;
  Value words[kCapacityWords];
  Value* const end = std::copy(words_.data() + begin_index, words_.data() + end_index, words);
  const Value end_offset = make_pair_offset(end_index);
  scan_slots(words, end, [&](Value& slot) {
    if (slot.get_bits() > end_offset.get_bits() || !slot.is_pointer()) return;
    slot = slot == end_offset ? kNull
                              : Value::from_bits(slot.get_bits() - begin_index * sizeof(Value));
  });
  return Message::create({make_pair_offset(0), {words, end}}, {});
}

void SendBuffer::detach_receiver() {
  is_attached_ = false;
  SendBuffer* previous = receiver_->get_send_buffers();
  if (previous == this)
    return receiver_->send_buffers.store(next_of_receiver_, std::memory_order_release);
  while (previous->next_of_receiver_ != this) previous = previous->next_of_receiver_;
  previous->next_of_receiver_ = next_of_receiver_;
}

}  // namespace alate
