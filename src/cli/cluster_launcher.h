#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "cli/cluster_directory.h"
#include "net/transport.h"

namespace alate {

/// The start-up report of a node that has joined. Any other report is an error message.
inline constexpr const char* kJoinedReport = "joined";

/// Fills in the defaults, starts the router and the nodes, and returns the nodes' pids once every
/// node lists all of them. After a failure it stops what it started, and throws.
std::vector<pid_t> start_cluster(const ClusterDirectory& directory,
                                 ClusterConfiguration configuration, ByteView secret);

/// Stops the node `name` if it is running, and starts a new incarnation.
void restart_cluster_node(const ClusterDirectory& directory, const std::string& name);

/// Returns once the nodes and the router have exited. The nodes are not drained.
void stop_cluster(const ClusterDirectory& directory);

/// The servers of --nodes. They also exit when the thread that created this object dies.
class TemporaryCluster {
 public:
  TemporaryCluster(int node_count, const ServerOptions& options);
  ~TemporaryCluster();

  const ClusterDirectory& get_directory() const { return directory_; }

 private:
  ClusterDirectory directory_;
  std::vector<pid_t> node_pids_;
};

}  // namespace alate
