#pragma once

#include <cstdint>

namespace alate {

/// Everything that one process can do to another. The transport carries all kinds in one order per
/// (sender, target). The values are part of the wire format.
enum class SignalKind : uint8_t {
  kMessage,              ///< Payload: the message.
  kAcknowledgedMessage,  ///< A message that the target's node answers with kReply for `ref`.
  kCall,                 ///< A message and a monitor. Answered with kReply or kDown for `ref`.
  kReply,                ///< Ends the request `ref`. Its sender may differ from the call's target.
  kLink,
  kUnlink,
  kExit,  ///< The linked process `sender` ended. Payload: the reason.
  kKill,
  kMonitor,    ///< Answered with kDown for `ref`.
  kDemonitor,  ///< Withdraws the monitor or request `ref`. May repeat, or follow the answer.
  kDown,       ///< Ends the monitor or request `ref`; ignored if that has ended. Payload: reason.
  kInspect,    ///< `process-info`. Answered with kReply for `ref`.
  kThrottle,   ///< `target` sends faster than `sender` receives.
  kStopFlood,  ///< The values, spawns or watches of `target` are filling a share where `sender` is.
  kQueryMailbox,    ///< Answered with one of the next three.
  kMailboxReady,    ///< `sender` has room for messages.
  kMailboxFull,     ///< It has none, but is receiving, so `target` should wait.
  kMailboxFlooded,  ///< It has none and is not receiving, so `target` should be stopped.

  // The cluster's protocols consume these. The scheduler never sees them.
  kSpawn,  ///< Starts the leased pid `target`.
  kSpawnLink,
  kSpawnMonitor,
  kLocate,   ///< `node-of`. Answered with kResult for `ref`.
  kMigrate,  ///< `migrate!`. Answered with kResult for `ref`.
  kResult,
  kMoved,  ///< `sender` migrated with the watch `ref` of `target`, or if that is unset its link.
};

/// Replaces the payload of kReply, kExit or kDown.
enum class SignalFailure : uint8_t {
  kNone,
  kMemoryLimit,
  kNoProcess,
  kNodeDownNotApplied,
  kNodeDownUnknown
};

/// Such a signal may be lost.
constexpr bool is_flow_control(SignalKind kind) {
  return kind >= SignalKind::kThrottle && kind <= SignalKind::kMailboxFlooded;
}

/// The tag of a kLink identifies that call of `link`, and a kUnlink repeats the last one that its
/// sender has received, so that it does not remove a later link. Zero means none.
using WatchTag = uint16_t;
/// The tag of a kMonitor that does not keep an uncaught error from being reported.
inline constexpr WatchTag kPassiveMonitorTag = 1;
/// The tag of a kExit from a process of `scope` to a process of its client.
constexpr WatchTag make_scope_tag(uint64_t scope) { return 1 + scope % UINT16_MAX; }

constexpr bool has_tag(SignalKind kind) {
  using enum SignalKind;
  return kind == kLink || kind == kUnlink || kind == kMonitor || kind == kExit;
}

constexpr bool has_ref(SignalKind kind) {
  using enum SignalKind;
  return kind != kMessage && kind != kLink && kind != kUnlink && kind != kExit && kind != kKill &&
         !is_flow_control(kind) && kind != kSpawn && kind != kSpawnLink;
}

}  // namespace alate
