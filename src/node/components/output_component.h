#pragma once

#include "cluster/request_service.h"
#include "node/node.h"

namespace alate {

/// Completes console and file output before a node exits. Its methods block, so they are not for a
/// worker thread.
class OutputComponent {
 public:
  explicit OutputComponent(Node& node);

  /// For a client: waits until the live servers have sent it their buffered console output and have
  /// flushed its files, or all files if the servers exit with it. Reports the files that have
  /// failed.
  void flush_servers();
  /// Call after the workers have stopped.
  void flush_local_files();

 private:
  void handle_flush_request(ReplyAddress address, ByteView request);

  Node& node_;
};

}  // namespace alate
