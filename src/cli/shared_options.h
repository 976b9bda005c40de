#pragma once

#include <cstdint>
#include <string>

#include "cli/cluster_directory.h"
#include "cli/command.h"

namespace alate {

// Options that several commands have.

inline constexpr int kMaxNodesPerMachine = 2000;

void add_secret_option(Command command, std::string& secret_file);
void add_resource_options(Command command, int& thread_count, uint64_t& max_memory_bytes);
void add_server_options(Command command, ServerOptions& options);
/// Throws if `options` conflict with each other, or with what `directory` stores.
void check_server_options(const ServerOptions& options, const ClusterDirectory& directory);

}  // namespace alate
