#pragma once

#include <cstdint>

#include "base/ids.h"
#include "base/payload.h"
#include "base/signal_kind.h"
#include "process/accounting/owner.h"
#include "value/value.h"

namespace alate {

class MemoryShare;

struct Signal {
  SignalKind kind = SignalKind::kMessage;
  Value sender;  ///< A pid.
  Value target;  ///< A pid.
  Value ref;     ///< A ref if has_ref(kind).
  SignalFailure failure = SignalFailure::kNone;
  /// With a node-down `failure`: the name of the node, a symbol. Any other value if unknown.
  Value failed_node = kFalse;
  /// Set by `try-send`: a loss leaves a loss mark, but never makes a `recv` raise.
  bool is_loss_silent = false;
  /// The message has come from another node with code or segments.
  bool has_blobs = false;
  /// Set by `reply`, whose sender can be suspended.
  bool may_block = false;
  /// The reason of this kDown is the result of a migrated task, so no backlog replaces it.
  bool is_task_result = false;
  WatchTag tag = 0;  ///< If has_tag(kind).
  /// Of a kLink or kMonitor: the share of `sender` on this node. See Watch::payer.
  MemoryShare* payer = nullptr;
};

enum class SendStatus : uint8_t {
  kSent,
  /// Nothing was sent. The transport calls Scheduler::wake_process(sender) when buffers have room.
  kBufferFull,
  /// Nothing was sent. The sender must collect its heap and try again.
  kNeedsCollection,
  /// Nothing was sent: the node is down, or this call reported and cleared a loss mark.
  kNodeDown,
  /// As kNodeDown, for an earlier message that did not fit in the memory of its node.
  kRefused,
};

/// What the scheduler needs from the cluster. Called by any thread, with no scheduler lock held,
/// and also from inside Scheduler::deliver_signal, which answers some signals at once.
///
/// The transport tracks each kLink that it carries in either direction, until kUnlink or kExit, and
/// each outgoing signal that awaits an answer, until that arrives or kDemonitor is sent. When the
/// peer's node fails, it delivers a local kExit or kDown with a node-down `failure`.
class RemoteTransport {
 public:
  virtual ~RemoteTransport() = default;

  /// Sends a signal whose target is not in this node's process table or is not accepting direct
  /// delivery. That includes exited processes of this node, because they may have migrated: pass
  /// those to Scheduler::answer_no_process.
  ///
  /// `payload` is in the running heap, or is an immediate or a node object, and is valid only
  /// during the call. Only kMessage, kAcknowledgedMessage, kCall and a signal with `may_block` may
  /// get kBufferFull. After kNodeDown the scheduler fails the monitor, link or request itself. May
  /// throw SchemeError.
  virtual SendStatus send_signal(const Signal& signal, Value payload) = 0;
  /// As send_signal, for a payload that has been encoded.
  virtual SendStatus send_encoded_signal(const Signal& signal, ByteView bytes,
                                         const Dependencies& dependencies) = 0;

  /// Sends the messages that send_signal has buffered on this worker. Due, if it has set
  /// Worker::has_buffered_signals, at the next service and before the process is descheduled.
  virtual void flush_signals() = 0;

  struct SpawnResult {
    SendStatus status;
    Value pid;
  };
  /// Arranges Scheduler::spawn_process(copy of `start`) on the node named `node_name`, a symbol.
  /// `watch` is null, or a kLink or kMonitor whose target the transport sets to the new pid,
  /// tracks, and passes in SpawnOptions, so that it applies before the child runs.
  virtual SpawnResult spawn_remote(Value node_name, Value parent, const OwnerId& owner, Value start,
                                   const Signal* watch) = 0;

  /// Delivers kDown for `ref` to `watcher` when the node `node_name` is or goes down.
  virtual void monitor_node(Value watcher, Value ref, Value node_name) = 0;
  virtual void demonitor_node(Value ref) = 0;

  /// Delivers to `requester` a kReply for `ref` with the result of Scheduler::find_name(`name`) on
  /// the node `node_name`, or with a node-down failure.
  virtual void find_remote_name(Value requester, Value ref, Value node_name, Value name) = 0;

  /// The name of the node that is believed to run `pid`, for an error.
  virtual std::string find_node_name(Value pid) = 0;

  /// Whether the node that is believed to run `pid` is down, or is a client that has long been
  /// silent.
  virtual bool is_node_unreachable(Value pid) = 0;
  /// Whether the node that is believed to run `pid` is a client.
  virtual bool is_on_client(Value pid) = 0;

  /// A `recv` of `sender` has raised the loss from Scheduler::report_loss: clear the mark.
  virtual void clear_loss_mark(Value sender, Value target) = 0;

  /// A process that used the transport or migrated here has exited, after its last signal.
  virtual void handle_process_exit(Value pid) = 0;
};

}  // namespace alate
