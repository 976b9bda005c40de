#pragma once

#include <boost/unordered_map.hpp>
#include <optional>
#include <string>
#include <vector>

#include "cluster/directory/directory.h"
#include "cluster/directory/failure.h"

namespace alate {

struct DatasetLocation {
  ContentHash hash{};
  std::vector<NodeId> holders;  ///< A hint: some may be down, or may have given the dataset up.
};

inline constexpr char kDatasetKeyPrefix[] = "dataset:";

/// Explains why the dataset `name` cannot be read in `state`, or returns nothing for kStored.
std::optional<Failure> check_dataset_state(const std::string& name, BindingState state);
Failure make_holders_lost_failure(const std::string& name, NodeId holder);

/// Resolves dataset names through the directory and caches the result. This node keeps the first
/// hash that it saw for a name, so nothing that runs here reads two values under it.
///
/// A client that uses several datasets fetches the locations of all once, which saves its later
/// maps a round trip.
class DatasetLocator {
 public:
  DatasetLocator(Endpoint& endpoint, Directory& directory)
      : endpoint_(endpoint), directory_(directory) {}

  /// Returns the cached location or null, and refreshes an old one in the background. The pointer
  /// is valid until the endpoint is next driven.
  const DatasetLocation* find_location(const std::string& name);
  /// Asks the directory. On success, find_location() is not null during `on_done`.
  void refresh_location(const std::string& name, CompletionCallback on_done);
  /// Fails if this node has seen `name` with another hash, and otherwise keeps `hash` for it.
  std::optional<Failure> check_hash(const std::string& name, const ContentHash& hash);
  void remove_holder(const std::string& name, NodeId node);
  void invalidate_location(const std::string& name);

 private:
  struct Entry {
    std::optional<DatasetLocation> location;  // Without holders, only the hash is still valid.
    Instant refresh_time;
    std::vector<CompletionCallback> waiting_callbacks;  // Not empty while a lookup is in flight.
  };

  void prefetch_locations();
  void start_lookup(const std::string& name);
  std::optional<Failure> apply_record(const std::string& name,
                                      const std::optional<DirectoryRecord>& record);

  Endpoint& endpoint_;
  Directory& directory_;
  boost::unordered_map<std::string, Entry> entries_;
  size_t lookup_count_ = 0;
};

}  // namespace alate
