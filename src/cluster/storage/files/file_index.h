#pragma once

#include <functional>
#include <map>
#include <optional>
#include <ranges>
#include <set>
#include <string>
#include <vector>

#include "cluster/safeguards.h"
#include "cluster/storage/catalog_follower.h"
#include "cluster/storage/files/marker_log.h"
#include "cluster/storage/incremental_scan.h"
#include "cluster/storage/recovery/catalog_history.h"
#include "cluster/storage/recovery/content_adopter.h"
#include "cluster/storage/storage_context.h"

namespace alate {

class ServiceAdopter;

/// Roughly what the catalog needs for an entry.
inline int64_t estimate_catalog_bytes(std::string_view key, ByteView value) {
  constexpr size_t kOverheadBytes = 128;
  return kOverheadBytes + key.size() + value.size();
}

/// What a store leader knows about one key.
struct MarkerReply {
  enum class Freshness : uint8_t {
    kUnchecked,  ///< From markers on disk, while the catalog may still answer.
    kOutdated,   ///< The leader cannot follow the catalog, so it may have missed a removal.
    kCurrent,
  };
  Freshness freshness = Freshness::kUnchecked;
  Revision revision = 0;  ///< The leader knows every change up to this one.
  std::optional<FileRecord> record;
};

/// A store leader's copy of every file record: loaded from the commit markers, then fed by a watch.
///
/// Markers with another cluster id date from before a forced recovery. Records that the recovered
/// catalog lacks are committed again from them, before anything is collected, unless their name has
/// been dropped, retired or used again. A record in the catalog is never replaced, except that of a
/// job whose end the catalog has missed, or of a pending retirement. That of a dataset may get
/// other content: see ContentAdopter. ServiceAdopter decides about the files of services.
class FileIndex {
 public:
  struct Entry {
    Bytes encoded_record;
    Revision revision = kAbsentRevision;
    uint32_t listing_number = 0;  ///< Of the last listing since which the catalog has reported it.
    bool needs_adoption = false;
    uint64_t marker_cluster_id = 0;  ///< Only if `needs_adoption`.
  };
  using EntryMap = std::map<std::string, Entry>;
  struct UserUsage {
    int64_t catalog_bytes = 0;
    std::map<StoreId, int64_t> replica_bytes;
  };
  /// A null record is absent.
  using Listener = std::function<void(const std::string& key, const FileRecord* old_record,
                                      const FileRecord* new_record)>;

  FileIndex(const StorageContext& context, const CatalogHistory& history,
            ReplicaVerifier& verifier);
  ~FileIndex();

  /// Listeners also get the markers, and the changes that precede is_synchronized().
  void add_listener(Listener listener) { listeners_.push_back(std::move(listener)); }
  void handle_tick();
  /// For a node that is stopping: starts to write every known commit to disk, and returns whether
  /// that has ended.
  bool flush_markers();
  /// See MarkerLog::sync_markers().
  void sync_markers(std::function<void()> on_done) { markers_.sync_markers(std::move(on_done)); }
  /// Call before destruction while the node keeps running.
  void release_entries();

  /// Whether the entries reflect every transaction up to get_revision().
  bool is_synchronized() const {
    return !is_listing_ && !removal_scan_.is_running() && adoption_count_ == 0 &&
           content_adoption_keys_.empty();
  }
  /// Whether the entries are as recent as they can be: synchronized, or the catalog is unavailable.
  bool is_loaded() const { return is_synchronized() || is_stalled(); }
  /// Whether the store had markers of a cluster before a forced recovery.
  bool has_former_markers() const { return has_former_markers_; }
  Revision get_revision() const { return follower_.get_revision(); }
  /// Whether `record` is known to be of a dataset that no cluster before a forced recovery had.
  bool is_dataset_of_this_cluster(const FileRecord& record) const {
    return history_.get_start_revision() != kAbsentRevision &&
           record.first_revision > history_.get_revision_base();
  }
  /// Whether a replica that seems unreferenced may go. It may not be, if a backup is running or a
  /// later release has written a record.
  bool allows_replica_removal() const {
    return is_synchronized() && !has_unreadable_record_ &&
           (list_backup_holds().empty() || !is_enabled(Safeguard::kBackupHold));
  }
  std::ranges::subrange<EntryMap::const_iterator> list_backup_holds() const {
    return {entries_.lower_bound(kBackupHoldPrefix),
            entries_.lower_bound(std::string(kBackupHoldPrefix) + '\xFF')};
  }

  const EntryMap& get_entries() const { return entries_; }
  const std::map<std::string, UserUsage>& get_usage_by_user() const { return usages_; }
  std::optional<FileRecord> find_record(const std::string& key) const;

  /// Answers a lookup by another node, once the markers have been loaded.
  void find_marker(const std::string& key, const std::function<void(const MarkerReply&)>& on_done);
  /// find_marker() uses `record` until the watch has reported it.
  void add_announced_record(const std::string& key, FileRecord record);

  /// A transaction with no effect, except that get_revision() reaches its revision.
  static CatalogTransaction make_barrier();

 private:
  bool is_stalled() const;
  void finish_loading();
  void apply_marker(const CatalogChange& marker, uint64_t cluster_id);
  void apply_change(const CatalogChange& change);
  void store_entry(const CatalogChange& change);
  void add_usage(const std::string& key, const FileRecord& record, int64_t sign);
  void remove_if_unlisted(const std::string& key);
  bool needs_adoption(const std::string& key) const;
  /// Whether `entry` is absent, or is the tombstone over which the dataset `key` was put again.
  bool allows_dataset(const std::string& key, const CatalogEntry& entry) const;
  /// `expected_entries` are those that an earlier attempt has found. Without them it expects none.
  void adopt_file(const std::string& key, const std::vector<CatalogEntry>& expected_entries = {});
  /// Offers the content of `marker` to the catalog's record of `key`, and then replaces the marker.
  void adopt_content(const std::string& key, const FileRecord& marker);

  StorageContext context_;
  const CatalogHistory& history_;
  ContentAdopter content_adopter_;
  std::unique_ptr<ServiceAdopter> service_adopter_;
  std::set<std::string> content_adoption_keys_;  // Their former markers must stay on disk.
  EntryMap entries_;
  std::map<std::string, FileRecord> announced_records_;
  uint64_t byte_count_ = 0;
  std::map<std::string, UserUsage> usages_;
  std::vector<Listener> listeners_;
  MarkerLog markers_;
  CatalogFollower follower_;
  IncrementalScan<EntryMap> removal_scan_;
  IncrementalScan<EntryMap> compaction_scan_;
  Instant next_compaction_time_;
  Revision marked_revision_ = 0;  // The markers have every change up to this one.
  bool has_loaded_markers_ = false;
  bool has_former_markers_ = false;
  std::vector<std::function<void()>> waiting_lookups_;
  uint32_t listing_number_ = 0;
  size_t adoption_count_ = 0;
  bool is_listing_ = true;
  bool has_unreadable_record_ = false;
  CallbackGuard guard_;
};

}  // namespace alate
