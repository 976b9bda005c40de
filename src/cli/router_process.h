#pragma once

#include <memory>

#include "cli/cluster_directory.h"
#include "net/transport.h"

namespace alate {

/// The body of `alate cluster router`. The process detaches from its parent, and exits once none
/// of the directory's nodes is running.
int run_router_process(const ClusterDirectory& directory);

/// Starts the router unless it is running or another process is starting it. Throws if it fails.
void start_router_process(const ClusterDirectory& directory);

/// Attaches this process to the router, in slot `index`. The transport replaces a router that has
/// exited or stopped.
std::unique_ptr<Transport> attach_to_router_process(const ClusterDirectory& directory,
                                                    const ClusterConfiguration& configuration,
                                                    int index, size_t start_count);

}  // namespace alate
