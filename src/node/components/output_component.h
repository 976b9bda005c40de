#pragma once

#include <set>

#include "cluster/request_service.h"
#include "node/node.h"

namespace alate {

/// Completes console and file output before a node exits. Its methods block, so they are not for a
/// worker thread.
class OutputComponent {
 public:
  explicit OutputComponent(Node& node);

  /// Tells `client`, once, that one of its processes has opened a file here. Does not block.
  void announce_file(NodeId client);
  /// For a client: waits until the live servers have sent it their buffered console output and have
  /// flushed its files, or all files if the servers exit with it. Reports the files that have
  /// failed. A server that can have no such output gets only a short timeout.
  void flush_servers();
  /// Call after the workers have stopped.
  void flush_local_files();

 private:
  void handle_flush_request(ReplyAddress address, ByteView request);
  void send_file_notice(NodeId client);
  bool may_hold_output(NodeId server) const;

  Node& node_;
  std::set<NodeId> notified_clients_;
  std::set<NodeId> servers_with_files_;
};

}  // namespace alate
