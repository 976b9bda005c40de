#pragma once

#include <deque>
#include <functional>
#include <list>
#include <map>
#include <string>
#include <variant>
#include <vector>

#include "cluster/storage/catalog_follower.h"
#include "cluster/storage/files/file_store.h"

namespace alate {

struct DatasetLocation {
  ContentHash hash{};               ///< DatasetMetadata::digest.
  std::vector<NodeId> holders;      ///< A hint: some may be down, or may not have loaded the value.
  std::vector<NodeId> substitutes;  ///< Those of `holders` that replace one that is unavailable.
};

/// A node's cache of dataset records, from which it computes their holders.
///
/// 1. A cached record was committed. A name is write-once, so its value is right however old it is.
/// 2. Only a linearizable read reports that a name is unknown or dropped.
/// 3. A server's cache is fed by a watch. A client asks servers, and refreshes what it uses.
/// 4. A client reads a value only if the record's existence was confirmed in the last 2 s.
class DatasetLocator {
 public:
  using LookupResult = std::variant<DatasetRecordPtr, Failure>;
  using LookupCallback = std::function<void(const LookupResult&)>;

  DatasetLocator(const StorageContext& context, FileStore& files);

  /// For a node that can hold datasets. `on_change` follows each change of the cached record of a
  /// name. `on_reset` follows a gap in the watch, which leaves every record unconfirmed.
  void start_watching(std::function<void(const std::string& name)> on_change,
                      std::function<void()> on_reset);
  void set_removal_listener(std::function<void(const DatasetRecord&)> listener) {
    on_removal_ = std::move(listener);
  }
  /// For a client that has met another cluster.
  void clear_records();

  /// Returns null if no holder is known. The pointer is valid until the endpoint is next driven.
  const DatasetLocation* find_location(const std::string& name);
  /// On success, find_location() is not null during `on_done`, which never runs during the call.
  void refresh_location(const std::string& name, const CompletionCallback& on_done);
  /// Omits `node` from the location for a short time.
  void remove_holder(const std::string& name, NodeId node);

  DatasetRecordPtr find_record(const std::string& name) const;
  /// `on_done` runs during the call if the record is cached.
  void look_up_record(const std::string& name, LookupCallback on_done);
  /// As look_up_record(), but a client fails unless it can confirm that the dataset still exists.
  void look_up_existing_record(const std::string& name, const LookupCallback& on_done);
  /// The dataset existed at `time` or later.
  void confirm_existence(const std::string& name, Instant time);
  /// Always reads the catalog.
  void read_record(const std::string& name, const LookupCallback& on_done);
  /// Whether the watch will report the next change of the cached record.
  bool is_confirmed(const std::string& name) const;
  bool watches_changes_after(Revision revision) const {
    return follower_ && revision >= follower_->get_listing_revision();
  }

  /// These ignore information that is older than what the cache has.
  void add_record(const DatasetRecordPtr& record, bool is_current);
  void remove_record(const std::string& name, Revision revision);
  /// A pinned record is not evicted.
  void set_pinned(const std::string& name, bool is_pinned);

 private:
  struct Entry {
    DatasetRecordPtr record;
    uint64_t listing_number = 0;  // Zero if it may already have been out of date when it arrived.
    Instant refresh_time;
    Instant existence_time;
    // If the server that last reported it may have missed a drop, its count of running stores.
    size_t split_store_count = 0;
    DatasetLocation location;
    uint64_t placement_version = 0;
    Instant location_expiry_time;
    std::optional<std::list<const std::string*>::iterator> eviction_position;  // Unless pinned.
  };
  struct ServerQuery;

  Entry* use_entry(const std::string& name);
  void update_location(Entry& entry);
  /// Returns whether `node` has answered a recent probe, and sends one if there was none.
  bool probe_server(NodeId node);
  void set_evictable(const std::string& name, Entry& entry, bool is_evictable);
  void erase_entry(std::map<std::string, Entry>::iterator entry);
  void erase_unconfirmed_entries();
  void check_existence(const std::string& name, const LookupCallback& on_done);
  void queue_lookup(const std::string& name, LookupCallback on_done);
  void start_lookup(const std::string& name);
  void query_server(const std::shared_ptr<ServerQuery>& query);
  void accept_reply(const std::shared_ptr<ServerQuery>& query, const DatasetRecordPtr& record,
                    uint32_t split_store_count);
  void accept_record(const DatasetRecordPtr& record, const LookupCallback& on_done);

  StorageContext context_;
  FileStore& files_;
  std::optional<CatalogFollower> follower_;
  std::function<void(const std::string&)> on_change_ = [](const std::string&) {};
  std::function<void(const DatasetRecord&)> on_removal_;
  uint64_t listing_number_ = 0;
  Revision max_revision_ = 0;             // Of the records and removals that the cache has had.
  std::map<std::string, Entry> entries_;  // Not a hash table, whose growth would stall the node.
  std::list<const std::string*> eviction_order_;
  size_t evictable_bytes_ = 0;
  std::map<std::string, Revision> recent_removals_;
  std::deque<std::tuple<Instant, std::string, Revision>> removal_times_;
  std::map<std::string, std::vector<LookupCallback>> lookups_;
  std::map<NodeId, bool> probe_results_;
};

}  // namespace alate
