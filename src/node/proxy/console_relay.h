#pragma once

#include <deque>
#include <map>
#include <vector>

#include "cluster/proxy/proxy_service.h"

namespace alate {

/// One numbered write to a ConsolePort on another node.
struct ConsoleWrite {
  BoundReference port;
  Bytes text;
  int64_t writer = 0;
  int64_t ordinal = 0;
};

/// Sends console output to other nodes. While a node is unreachable, its output is buffered up to a
/// limit and then dropped with a count. The writes are numbered, so repeating one is harmless.
/// Guarded by the NodeLock.
class ConsoleRelay {
 public:
  ConsoleRelay(Endpoint& endpoint, ProxyService& service)
      : endpoint_(endpoint), service_(service) {}

  /// Calls `on_done` once the text is written, buffered or dropped.
  void write_text(ConsoleWrite write, std::function<void()> on_done);
  /// Calls `on_done`, possibly at once, when no output is buffered for `node`.
  void call_when_flushed(NodeId node, std::function<void()> on_done);

 private:
  struct Backlog {
    std::deque<ConsoleWrite> writes;
    size_t size = 0;
    size_t dropped_size = 0;
    Instant expiry;
    std::vector<std::function<void()>> flush_callbacks;
  };

  void send_write(const ConsoleWrite& write, std::function<void(bool)> callback);
  void buffer_write(ConsoleWrite write);
  void schedule_retry(NodeId node);
  void send_backlog(NodeId node);
  void remove_backlog(NodeId node);

  Endpoint& endpoint_;
  ProxyService& service_;
  std::map<NodeId, Backlog> backlogs_;
};

}  // namespace alate
