#pragma once

#include <array>
#include <bit>
#include <memory>
#include <utility>

#include "base/mix_bits.h"
#include "codec/wire/small_value.h"
#include "process/messaging/signal.h"

namespace alate {

/// Plain messages from the running process to one target, which become one frame.
class MessageBurst {
 public:
  void reset(const Signal& signal) {
    sender_ = signal.sender;
    target_ = signal.target;
    is_loss_silent_ = signal.is_loss_silent;
    has_short_values_ = true;
    size_ = 0;
  }

  bool is_continued_by(const Signal& next) const {
    return next.kind == SignalKind::kMessage && next.target == target_ && next.sender == sender_ &&
           next.is_loss_silent == is_loss_silent_;
  }

  bool try_append(ByteView encoding) {
    if (size_ + kMaxVarintSize + encoding.size() > kCapacity) return false;
    UncheckedWriter writer(payloads_ + size_);
    writer.write_bytes(encoding);
    size_ = writer.get_cursor() - payloads_;
    return true;
  }

  /// Encodes `value` in place, if it is small enough for a length prefix of one byte.
  bool try_append_short_value(Value value) {
    if (!has_short_values_ || kCapacity - size_ <= 0x80) return false;
    const size_t encoded_size = try_encode_small_value(value, {payloads_ + size_ + 1, 0x7F});
    if (encoded_size == 0) return has_short_values_ = false;
    payloads_[size_] = static_cast<char>(encoded_size);
    size_ += 1 + encoded_size;
    return true;
  }

  Signal get_signal() const {
    return {.sender = sender_, .target = target_, .is_loss_silent = is_loss_silent_};
  }
  ByteView get_payloads() const { return {payloads_, size_}; }

 private:
  static constexpr size_t kCapacity = 6 << 10;

  // Without initializers, an unused burst touches no memory.
  Value sender_;
  Value target_;
  bool is_loss_silent_;
  bool has_short_values_;
  size_t size_;
  char payloads_[kCapacity];
};

/// One worker's open bursts, in a direct-mapped table by target. A burst opens after several
/// messages to a target in one activation. Later ones then share a frame and a mailbox entry.
class MessageBursts {
 public:
  /// A set of entries.
  using Mask = uint64_t;
  static constexpr Mask kAll = ~Mask{0};

  static Mask get_mask(Value target) { return Mask{1} << get_index(target); }

  /// The open burst that `signal` continues, or null.
  MessageBurst* find_burst(const Signal& signal) const {
    if ((open_mask_ & get_mask(signal.target)) == 0) return nullptr;
    MessageBurst& burst = bursts_[get_index(signal.target)];
    return burst.is_continued_by(signal) ? &burst : nullptr;
  }

  bool has_open_burst(Mask mask) const { return (open_mask_ & mask) != 0; }

  /// Records a message outside a burst, and returns whether a burst should follow it.
  bool record_message(Value target, uint64_t activation) {
    Run& run = runs_[get_index(target)];
    const uint32_t tag = (target.get_bits() * kGoldenRatio >> 32) + activation;
    run = {tag, run.tag == tag ? run.length + 1 : 1};
    return run.length >= kMinRunLength;
  }

  /// The entry of the target of `signal` must be closed.
  void open_burst(const Signal& signal) {
    if (bursts_ == nullptr) {
      thread_local const auto storage = std::make_unique_for_overwrite<MessageBurst[]>(kEntryCount);
      bursts_ = storage.get();
    }
    bursts_[get_index(signal.target)].reset(signal);
    open_mask_ |= get_mask(signal.target);
  }

  /// Closes an open burst among `mask` and returns it, or returns null if there is none.
  const MessageBurst* close_burst(Mask mask) {
    if ((open_mask_ & mask) == 0) return nullptr;
    const int index = std::countr_zero(open_mask_ & mask);
    open_mask_ &= ~(Mask{1} << index);
    return &bursts_[index];
  }

 private:
  /// Consecutive messages of one entry with the same target and activation.
  struct Run {
    uint32_t tag;  // A collision only opens a burst early.
    uint32_t length;
  };

  static constexpr size_t kEntryCount = 64;
  /// Opening and closing a burst each take the node's lock.
  static constexpr uint32_t kMinRunLength = 8;

  /// Processes that were spawned together have consecutive serials, and so distinct entries.
  static size_t get_index(Value pid) {
    const uint64_t origin = static_cast<uint32_t>(pid.get_bits()) >> 8;
    return ((pid.get_bits() >> 32) + (origin * kGoldenRatio >> 58)) % kEntryCount;
  }

  Mask open_mask_ = 0;
  MessageBurst* bursts_ = nullptr;
  std::array<Run, kEntryCount> runs_{};
};

}  // namespace alate
