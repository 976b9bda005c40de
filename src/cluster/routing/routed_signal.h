#pragma once

#include <cstdint>

#include "base/bytes.h"
#include "base/ids.h"
#include "base/payload.h"
#include "base/signal_kind.h"
#include "cluster/channel/header_buffer.h"

namespace alate {

/// A signal between two processes, without its payload.
struct RoutedSignal {
  SignalKind kind = SignalKind::kMessage;
  GlobalId sender;
  GlobalId target;
  GlobalId ref;  ///< Set if has_ref(kind).
  SignalFailure failure = SignalFailure::kNone;
  NodeId failed_node = kNoNode;  ///< Set with a node-down `failure`.
  bool is_loss_silent = false;   ///< A loss leaves a loss mark, but is not reported to the sender.
  /// The node sent it in the name of a paused `sender`, whose migration does not wait for it.
  bool is_sent_during_pause = false;
  /// Of a message with blobs: the client that is told of a refusal if the sender exits. Not sent.
  NodeId sender_client = kNoNode;
  bool may_block = false;  ///< Of a kReply: its sender can wait for the channel. Not sent.
  WatchTag tag = 0;        ///< Set if has_tag(kind).
};

/// A signal that waits at a node.
struct HeldSignal {
  RoutedSignal signal;
  Payload payload;
};

/// What a signal's frame omits, and its channel retains until the frame is acknowledged.
struct SignalAttachment {
  Dependencies dependencies;
  NodeId sender_client = kNoNode;
};

constexpr bool is_spawn(SignalKind kind) {
  return kind >= SignalKind::kSpawn && kind <= SignalKind::kSpawnMonitor;
}

constexpr bool starts_link(SignalKind kind) {
  return kind == SignalKind::kLink || kind == SignalKind::kSpawnLink;
}

constexpr bool ends_link(SignalKind kind) {
  return kind == SignalKind::kUnlink || kind == SignalKind::kExit;
}

/// Whether the sender can be made to wait, and is told if the signal is lost.
constexpr bool is_message(SignalKind kind) {
  using enum SignalKind;
  return kind == kMessage || kind == kAcknowledgedMessage || kind == kCall || is_spawn(kind);
}

/// Whether the sender then depends on a signal from the target, and so on the target's node.
constexpr bool starts_watch(SignalKind kind) {
  using enum SignalKind;
  return kind == kAcknowledgedMessage || kind == kCall || starts_link(kind) || kind == kMonitor ||
         kind == kSpawnMonitor || kind == kInspect || kind == kLocate || kind == kMigrate;
}

/// Whether the signal starts a watch, and its target may get it twice.
constexpr bool is_repeatable_watch(SignalKind kind) {
  using enum SignalKind;
  return kind == kLink || kind == kMonitor || kind == kLocate;
}

/// Whether the signal ends a watch that its target holds.
constexpr bool is_answer(SignalKind kind) {
  using enum SignalKind;
  return kind == kReply || kind == kDown || kind == kExit || kind == kResult;
}

/// Whether a process may leave the signal in an outbox, if it has no dependencies or failure.
constexpr bool is_bufferable(SignalKind kind) {
  return kind <= SignalKind::kReply || kind == SignalKind::kExit || kind == SignalKind::kDown;
}

/// Whether the signal must not arrive after an earlier message of its pair has been dropped.
constexpr bool would_reveal_gap(SignalKind kind) { return is_message(kind) || is_answer(kind); }

/// Whether the loss of the signal matters after its node has exited.
constexpr bool must_precede_exit(SignalKind kind) {
  return would_reveal_gap(kind) || kind == SignalKind::kKill || kind == SignalKind::kUnlink;
}

/// The signal that ends the watch `request` with `failure`.
RoutedSignal make_failure_answer(const RoutedSignal& request, SignalFailure failure,
                                 NodeId failed_node = kNoNode);

/// `answer` with node-down in place of its payload.
RoutedSignal make_node_down_substitute(RoutedSignal answer, NodeId failed_node);

/// A signal on a channel. Node ids that equal an end of the channel are left out, so a plain
/// message takes two bytes and two varints.
struct SignalHeader {
  RoutedSignal signal;
  uint64_t target_version = 0;
  /// Nonzero if the sender has migrated to the source of the frame.
  uint64_t sender_version = 0;
  /// Whether length-prefixed dependencies precede the payload's bytes.
  bool has_dependencies = false;
  /// Whether the frame has several kMessage payloads, each with a length prefix.
  bool is_burst = false;

  void write(HeaderBuffer& output, NodeId source, NodeId destination) const;
  /// Throws DecodeError.
  static SignalHeader read(ByteReader& input, NodeId source, NodeId destination);
};

}  // namespace alate
