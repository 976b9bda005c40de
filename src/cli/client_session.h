#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "cli/command.h"

namespace alate {

class Node;
class TemporaryCluster;
class TerminationWatcher;

/// The options that every client command has.
struct ClientOptions {
  int temporary_node_count = 0;
  std::vector<std::string> connect_addresses;
  std::string secret_file;
  std::string user;
  int thread_count = 0;           ///< Zero selects the default. Also for temporary nodes.
  uint64_t max_memory_bytes = 0;  ///< Likewise.
};

/// Adds --nodes, --connect, --secret-file, --user, --threads and --max-memory.
void add_client_options(Command command, ClientOptions& options);

/// A running client node that has joined its cluster, and the temporary servers of --nodes.
/// The destructor stops both. The temporary servers also exit when this OS process dies.
class ClientSession {
 public:
  /// Throws a std::exception with a message for the user.
  explicit ClientSession(const ClientOptions& options);
  ~ClientSession();

  Node& get_node() { return *node_; }

 private:
  std::unique_ptr<TemporaryCluster> temporary_cluster_;
  std::unique_ptr<Node> node_;
  std::unique_ptr<TerminationWatcher> termination_watcher_;
};

}  // namespace alate
