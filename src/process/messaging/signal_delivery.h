#pragma once

#include "process/runtime.h"

namespace alate {

/// Sends `signal` directly if its target is on this node, and otherwise through the transport.
/// `heap` holds `payload`, and may be null if that is an immediate or a node object.
/// Throws what the codec throws, before any effect; never returns kNeedsCollection.
SendStatus route_signal(Runtime& runtime, const Signal& signal, Value payload = kFalse,
                        Heap* heap = nullptr);

/// As route_signal, for a kExit or kDown of the running process. Needs a transport.
void route_encoded_signal(Runtime& runtime, const Signal& signal, const Payload& payload);

/// Scheduler::deliver_signal. With `is_direct`, a target that must be reached through the transport
/// gives kRetry.
DeliveryStatus deliver_signal(Runtime& runtime, const Signal& signal, MessagePtr&& payload,
                              bool is_direct = false);

/// As Scheduler::deliver_signal for each of `answers`, which have one target and node-down
/// failures.
void deliver_failures(Runtime& runtime, std::span<const Signal> answers);

/// Appends a message of the running process to the mailbox of `receiver`, which accepts direct
/// delivery and has no interrupt. Opens the worker's SendBuffer if more are likely to follow.
void deliver_local_message(Worker& worker, LockedProcess receiver, MessagePtr message);

/// Delivers a plain message without calling the transport. Returns the flow control signal that is
/// due to `sender`.
std::optional<SignalKind> deliver_remote_message(Runtime& runtime, Value sender, Value target,
                                                 MessagePtr message);

/// The kExit, kDown or kReply that tells the sender of `signal` of `failure`, if its kind has one.
std::optional<Signal> make_failure_answer(const Signal& signal, SignalFailure failure);

/// While it exists, a kExit or kDown for which `process` has no link or monitor is kept instead of
/// dropped. The destructor applies those signals again.
class EarlySignalBuffer {
 public:
  EarlySignalBuffer(Process& process, bool is_enabled);
  EarlySignalBuffer(const EarlySignalBuffer&) = delete;
  EarlySignalBuffer& operator=(const EarlySignalBuffer&) = delete;
  ~EarlySignalBuffer();

 private:
  Process& process_;
  bool is_enabled_;
};

/// Stores `answer` if the locked `process` waits for `ref`, and wakes it.
bool complete_request(Runtime& runtime, Process& process, Value ref, Answer&& answer);

}  // namespace alate
