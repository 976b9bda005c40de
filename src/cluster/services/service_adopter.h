#pragma once

#include <map>
#include <set>
#include <string>

#include "cluster/services/service_records.h"
#include "cluster/services/shard_log.h"
#include "cluster/storage/callback_guard.h"
#include "cluster/storage/recovery/catalog_history.h"

namespace alate {

/// The ServiceRecord::handler_id of a start, upgrade or drop that replaces `handler_id`. It counts
/// the changes of a name, which orders them across recoveries. Revisions do not, since they repeat.
uint64_t make_next_handler_id(uint64_t handler_id, uint64_t random_bits);

/// Offers a recovered catalog the files of services that one store's commit markers list.
///
/// 1. A handler's marker repeats a start or an upgrade that the catalog has missed, unless a later
///    cluster has changed or used the service of that name. Only a live service gets other files.
/// 2. The markers' log of a shard replaces the catalog's as a whole, so two histories never mix.
/// 3. It does so only if it is later, and no cluster after its own has taken the shard over.
class ServiceAdopter {
 public:
  static constexpr std::string_view kFilePrefix = "service/";

  ServiceAdopter(const StorageContext& context, const CatalogHistory& history)
      : context_(context), history_(history) {}

  /// `key` is that of the FileStore, and the former cluster `cluster_id` has committed `record`.
  void add_marker(const std::string& key, const FileRecord& record, uint64_t cluster_id);
  /// Retries until the catalog has what it should. `on_done` may run during the call.
  void adopt_files(std::function<void()> on_done);
  /// Whether the last request to the catalog failed.
  bool is_stalled() const { return is_stalled_; }

 private:
  struct Marker {
    FileRecord record;
    uint64_t cluster_id = 0;
  };
  /// What the marker of a handler says about its service.
  struct Definition {
    ServiceRecord service;
    uint64_t cluster_id = 0;
  };
  using FileMap = std::map<std::string, FileRecord>;  // By catalog key.

  void read_entries(size_t prefix_index);
  void commit_adoptions();
  void schedule_retry();
  CatalogEntry get_entry(const std::string& key) const;
  /// These return a transaction without writes if there is nothing to adopt.
  CatalogTransaction plan_change(const CatalogEntry& entry, const Definition& definition);
  CatalogTransaction plan_definition(const ServiceRecord& service) const;
  CatalogTransaction plan_shard(const ShardAddress& shard) const;
  /// Adds the removal of the records of services that an adopted start has replaced.
  void plan_removals(std::vector<CatalogTransaction>& transactions) const;

  StorageContext context_;
  const CatalogHistory& history_;
  std::map<std::string, Marker> markers_;                   // By catalog key.
  std::map<std::string, CatalogEntry> entries_;             // Of all services, as last listed.
  std::map<std::string, Definition> definitions_;           // By the key of the ServiceRecord.
  std::map<std::string, std::set<uint64_t>> replaced_ids_;  // By the same key.
  std::function<void()> on_done_;
  bool is_stalled_ = false;
  CallbackGuard guard_;
};

}  // namespace alate
