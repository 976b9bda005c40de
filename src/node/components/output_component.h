#pragma once

#include <set>

#include "cluster/frame_codec.h"
#include "cluster/request_service.h"
#include "node/node.h"

namespace alate {

/// From a client that exits. The reply has a message for each file that has failed.
struct FlushOutputRequest {
  static constexpr std::string_view kMethod = "output.flush";
  using Reply = TrailingList<std::string>;
  bool includes_all_files = false;  ///< Otherwise only those of the client are flushed.
};

/// To a client: one of its processes has opened a file on the sender.
struct OutputFileNoticeRequest {
  static constexpr std::string_view kMethod = "output.file_notice";
  using Reply = EmptyReply;
};

/// Completes console, file and socket output before a node exits. Its methods block, so they are
/// not for a worker thread.
class OutputComponent {
 public:
  explicit OutputComponent(Node& node);

  /// Tells `client`, once, that one of its processes has opened a file here. Does not block.
  void announce_file(NodeId client);
  /// For a client: waits until the live servers have sent it their buffered console output and have
  /// flushed its files, or all files and sockets if the servers exit with it. Reports the files
  /// that have failed. A server that can have no such output gets only a short timeout.
  void flush_servers();
  /// Call after the workers have stopped.
  void flush_local_files();

 private:
  void handle_flush_request(FlushOutputRequest request, Responder<FlushOutputRequest> respond);
  void send_file_notice(NodeId client);
  bool may_hold_output(NodeId server) const;

  Node& node_;
  std::set<NodeId> notified_clients_;
  std::set<NodeId> servers_with_files_;
};

}  // namespace alate
