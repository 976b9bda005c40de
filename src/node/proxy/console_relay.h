#pragma once

#include <deque>
#include <map>
#include <set>
#include <vector>

#include "cluster/frame_codec.h"
#include "cluster/membership/membership.h"
#include "cluster/proxy/proxy_service.h"
#include "cluster/request_service.h"
#include "objects/console_port.h"
#include "process/spin_lock.h"

namespace alate {

/// An entry of the backlog that `holder` keeps for `home`.
struct BacklogPosition {
  NodeId holder = kNoNode;
  NodeId home = kNoNode;
  uint64_t sequence = 0;
};

/// The reply follows the flush of the receiver's backlog up to `position`.
struct AwaitConsoleRequest {
  static constexpr std::string_view kMethod = "console.await";
  using Reply = EmptyReply;
  BacklogPosition position;
};

/// One numbered write to a ConsolePort on another node.
struct ConsoleWrite {
  BoundReference port;
  Bytes text;
  int64_t writer = 0;
  int64_t ordinal = 0;
  GlobalId pid;  ///< The process that writes, if any.
};

/// Sends console output to other nodes. While a node is unreachable, its output is buffered up to a
/// limit and then dropped with a count. The writes are numbered, so repeating one is harmless.
/// Guarded by the NodeLock.
///
/// Invariants:
/// 1. The writes of a process arrive in order, also if it migrates while some are buffered.
/// 2. While the node is reachable a writer waits for its write, so a backlog shrinks.
class ConsoleRelay {
 public:
  ConsoleRelay(Endpoint& endpoint, const Membership& membership, RequestService& requests,
               ProxyService& service);

  using ReplyCallback = std::function<void(const ProxyReply&)>;

  /// Calls `write` with the NodeLock, as post_to_node does, and needs none. The writes to one port
  /// that are posted before the next flush share a request.
  void post_write(std::function<void()> write);
  /// Calls `on_done` once the text is written, buffered or dropped. If the home applies the write
  /// without a backlog, it instead passes the result to `on_applied`, if that is set.
  void write_text(ConsoleWrite write, std::function<void()> on_done, ReplyCallback on_applied = {});
  /// Makes the home of `port` flush what `pid` has written, and passes the result to `on_applied`.
  /// Calls `on_done` instead if that is not set or the home is unreachable.
  void flush_port(const BoundReference& port, GlobalId pid, std::function<void()> on_done,
                  ReplyCallback on_applied);
  /// Sends `write` once, and buffers nothing.
  void send_write(const ConsoleWrite& write, ReplyCallback on_reply);
  /// Calls `on_done`, possibly at once, when the output that is now buffered for `node` has been
  /// written or abandoned.
  void call_when_flushed(NodeId node, std::function<void()> on_done);

  /// Whether this node or a former node of `pid` may still buffer its output for `home`.
  bool has_buffered_output(NodeId home, GlobalId pid) const;
  // The source of a migration writes which output of `pid` it has buffered into the snapshot, and
  // the destination makes later output wait for that.
  void write_backlog_positions(ByteWriter& writer, GlobalId pid) const;
  void restore_backlog_positions(ByteReader& reader, GlobalId pid);

  /// As Service::continue_drain().
  void continue_drain(std::vector<std::string>& remaining) const;

 private:
  /// Consecutive writes to `port`, or without a port a wait for the flush of `predecessor`.
  struct Entry {
    uint64_t sequence = 0;
    BoundReference port;
    ConsoleBatch batch;
    BacklogPosition predecessor;
    std::vector<std::function<void()>> flush_callbacks;
  };
  struct Backlog {
    std::deque<Entry> entries;
    bool is_sending = false;  ///< The first entry.
    size_t text_size = 0;
    size_t memory_size = 0;
    size_t dropped_size = 0;
    std::set<GlobalId> writer_pids;
    /// The callbacks of the writes that wait, each with the sequence of its entry.
    std::deque<std::pair<uint64_t, std::function<void()>>> waiting_writers;
    TimerId timer;
  };

  /// Writes of any processes to one port.
  struct CombinedWrite {
    ConsoleBatch batch;
    std::vector<std::pair<ConsoleWrite, ReplyCallback>> writes;
  };

  void run_posted_writes();
  void send_combined_write(CombinedWrite combined);
  void send_batch(const BoundReference& port, const ConsoleBatch& batch, ReplyCallback on_reply);
  void send_operation(const BoundReference& port, const Operation& operation,
                      ReplyCallback on_reply);
  void buffer_write(const ConsoleWrite& write, std::function<void()> on_done);
  Backlog& obtain_backlog(NodeId node);
  Entry& append_entry(Backlog& backlog);
  void append_write(Backlog& backlog, const ConsoleWrite& write);
  void append_drop_notice(NodeId node, Backlog& backlog);
  void await_position(const BacklogPosition& position, std::function<void()> on_done);
  void check_backlog(NodeId node);
  void send_backlog(NodeId node);
  void finish_entry(NodeId node, uint64_t sequence, ProxyReply::Status status);
  static void pop_entry(Backlog& backlog);
  void remove_backlog(NodeId node);

  Endpoint& endpoint_;
  const Membership& membership_;
  RequestService& requests_;
  ProxyService& service_;
  std::map<NodeId, Backlog> backlogs_;
  uint64_t last_sequence_ = 0;
  bool is_combining_ = false;
  std::map<GlobalId, CombinedWrite> combined_writes_;  // By port. Empty unless `is_combining_`.
  SpinLock posted_writes_lock_;
  std::vector<std::function<void()>> posted_writes_;
};

}  // namespace alate
