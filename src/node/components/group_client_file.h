#pragma once

#include <filesystem>

#include "cluster/groups/process_groups.h"
#include "node/node.h"
#include "process/workers/background_pool.h"

namespace alate {

/// Saves in which groups each client has members, because clients outlive a restart of every
/// server. The first live server of a store writes the file, and each one reads it at its start.
/// A join does not wait for the write. The file is the XXH3 checksum of the rest, the Unix time,
/// and the result of PresenceExchange::export_clients().
class GroupClientFile {
 public:
  /// Restores the clients in the file `path`, unless it is missing, damaged or too old.
  GroupClientFile(Node& node, ProcessGroups& groups, std::filesystem::path path);

 private:
  void restore_clients();
  void handle_presence_change(NodeId host);
  void save_clients();
  bool is_writer() const;

  Node& node_;
  PresenceExchange& exchange_;
  const std::filesystem::path path_;
  BackgroundPool write_thread_{BackgroundPool::WorkKind::kBlocking};
  TimerId timer_;
  Instant next_save_time_;
  bool has_unsaved_change_ = false;
};

}  // namespace alate
