#pragma once

#include <algorithm>
#include <functional>
#include <map>
#include <string>
#include <vector>

#include "cluster/catalog/store_registry.h"
#include "cluster/storage/storage_context.h"

namespace alate {

/// A store that is unreachable for this long has its replicas replaced. A restart takes less.
inline constexpr std::chrono::seconds kStoreLossTimeout{60};

/// In the order of preference.
enum class StoreState : uint8_t { kReachable, kUnreachable, kLost, kDecommissioned };

/// Every store that the cluster has had, from a briefly cached reading of the catalog.
class StoreTable {
 public:
  struct Store {
    std::string machine;
    uint64_t free_bytes = uint64_t{1} << 40;  ///< Approximate. Zero while its disk refuses writes.
    uint64_t total_bytes = free_bytes;        ///< With its replicas.
    bool is_decommissioned = false;
    bool is_registered = false;
    bool is_recorded_as_lost = false;
    Revision loss_revision = kAbsentRevision;  ///< Of that record, as last read.
    StoreState state = StoreState::kLost;
    std::optional<Instant> last_contact_time;
  };
  using Callback = std::function<void(const std::optional<CatalogFailure>&)>;

  explicit StoreTable(const StorageContext& context) : context_(context) {}

  /// Reads the catalog, unless the table is recent. Then `on_done` runs during the call.
  void refresh_stores(Callback on_done);
  bool has_read_catalog() const { return expiry_time_ != Instant(); }
  void clear_stores();
  /// Makes the next refresh_stores() read the catalog.
  void expire_stores() { expiry_time_ = std::min(expiry_time_, context_.endpoint.get_now()); }
  /// Applies the current membership. Returns a number that increases whenever a state changes.
  uint64_t update_states();

  const std::map<StoreId, Store>& get_stores() const { return stores_; }
  StoreState get_state(StoreId store) const;
  /// Whether `store` is reachable, or is expected to return.
  bool is_lasting(StoreId store) const { return get_state(store) <= StoreState::kUnreachable; }
  /// Whether the catalog has recorded `store` as lost since before `revision`.
  bool was_lost_before(StoreId store, Revision revision) const;
  size_t get_target_replica_count() const;
  /// The machines on which a write must sync: three, or a majority of those that are not lost if
  /// that is fewer, but never one of several.
  size_t get_required_machine_count() const;
  /// The store that should get another replica of `record`, or zero.
  StoreId select_repair_target(const FileRecord& record) const;

  /// Updates the record of this node's store, if it differs much from the last one.
  void publish_capacity(uint64_t free_bytes, uint64_t total_bytes);
  /// Makes this store count in every write's majority before its leader has measured it.
  void register_store(std::function<void()> on_done);
  /// Records which stores are lost, for the nodes that start later.
  void publish_losses();

 private:
  void read_marked_stores(std::string_view prefix, bool Store::*mark, const Callback& on_done);
  void finish_refresh();

  StorageContext context_;
  std::map<StoreId, Store> stores_;
  uint64_t state_version_ = 0;
  Instant refresh_start_time_;
  std::optional<CatalogFailure> refresh_failure_;
  Instant expiry_time_;
  std::vector<Callback> waiting_callbacks_;
  std::optional<CapacityRecord> published_record_;
};

}  // namespace alate
