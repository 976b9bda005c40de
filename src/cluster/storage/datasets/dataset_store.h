#pragma once

#include <atomic>
#include <deque>
#include <map>
#include <set>
#include <string>
#include <variant>
#include <vector>

#include "cluster/catalog/quorum_monitor.h"
#include "cluster/storage/datasets/dataset_cache.h"
#include "cluster/storage/datasets/dataset_writer.h"
#include "cluster/storage/datasets/extra_holders.h"
#include "cluster/storage/datasets/scan_windows.h"

namespace alate {

struct ListedDataset {
  Revision first_revision;
  std::string_view name;  ///< Valid while its ListResult exists.
};

/// The operations of this node's processes and tasks on datasets. A callback may run during the
/// call.
class DatasetStore {
 public:
  using FetchResult = ValueResult;
  using FetchCallback = ValueCallback;
  using HolderListResult = std::variant<std::vector<NodeId>, Failure>;
  using ListResult = std::variant<std::shared_ptr<const std::deque<ListedDataset>>, Failure>;
  using ListCallback = std::function<void(const ListResult&)>;

  /// Reports whether the caller of a put still awaits it, and has not been superseded.
  using CallerCheck = std::function<void(const std::function<void(bool)>&)>;

  DatasetStore(const StorageContext& context, const FileStore& files, DatasetLocator& locator,
               DatasetLoader& loader, LoadLimiter& limiter, DatasetHolder& holder,
               ExtraHolders& extra_holders);

  /// Stores `value` durably, and in the memory of `holders`, or of two nodes if that is empty.
  /// `digest` identifies the value. A Failure has the kind kInvalidName only if `name` has another.
  /// The put restores a dropped dataset only if `check_caller`, if given, succeeds after the drop.
  void put_dataset(const std::string& name, const ContentHash& digest, const Payload& value,
                   const std::string& user, const std::vector<NodeId>& holders,
                   const CompletionCallback& on_done, CallerCheck check_caller = nullptr);
  /// Fails unless the dataset has `digest`, if that is given.
  void fetch_dataset(const std::string& name, const FetchCallback& on_done,
                     const std::optional<ContentHash>& digest = std::nullopt);
  /// As fetch_dataset(), for a task of `level`. The load waits for room in the level's window, and
  /// the value then stays in memory until `lease` ends. If that ends first, the fetch is cancelled.
  void lease_dataset(const std::string& name, const std::optional<ContentHash>& digest,
                     const TaskLevel& level, const std::shared_ptr<ScanWindows::Lease>& lease,
                     const FetchCallback& on_done);
  /// The result of fetch_dataset() if this node holds the value and no window limits it, or null.
  LeasedValue lease_held_value(const std::string& name, const std::optional<ContentHash>& digest);
  /// Whether a task on `name` belongs on this node, which has the value or loads it on demand.
  bool accepts_tasks(const std::string& name) const {
    return holder_.find_value(name) != nullptr || holder_.loads_on_demand(name);
  }
  bool lacks_values() const { return holder_.lacks_values(); }
  void drop_dataset(const std::string& name, const std::string& user,
                    const CompletionCallback& on_done);
  /// The holders that can serve the value. It waits for those that are loading it.
  void list_holders(const std::string& name,
                    const std::function<void(const HolderListResult&)>& on_done);
  /// The datasets whose names start with `prefix`, sorted by name. Concurrent calls share a read of
  /// the catalog that starts after all of them.
  void list_datasets(const std::string& prefix, const ListCallback& on_done);

  /// The value if it is in this node's memory as a holder, else null.
  const Payload* find_held_value(const std::string& name) const { return holder_.find_value(name); }
  ExtraHolders& get_extra_holders() { return extra_holders_; }
  /// Of the datasets that this node has read although it does not hold them.
  std::vector<UploadId> list_cached_files(size_t max_count) const {
    return cache_.list_files(max_count);
  }
  /// Increases when this node learns of a drop. Thread-safe.
  uint64_t get_removal_count() const { return removal_count_; }
  void forget_node(NodeId node) { placement_history_.erase(node); }

 private:
  struct Put;
  struct PlacementHistory {
    uint32_t copy_count = 0;
    Instant avoidance_end_time;  // The node has refused a dataset.
  };

  /// Puts that involved a machine and failed although their caller reaches it, as in a partition.
  struct MachineFailures {
    uint16_t count = 0;
    Instant expiry_time;
  };

  void handle_confirmation(ConfirmPutRequest request, Responder<ConfirmPutRequest> respond);
  MachineFailures& get_machine_failures(NodeId node);
  std::vector<NodeId> select_holders(const std::set<NodeId>& failed_nodes);
  void send_put(const std::shared_ptr<Put>& put);
  void handle_put_failure(const std::shared_ptr<Put>& put, NodeId coordinator, Failure failure);
  /// Gives `put` holders on which it has not failed. Returns false if there are too few.
  bool replace_holders(Put& put, NodeId coordinator, NodeId failed_node, bool is_full);
  void drop_record(const DatasetRecordPtr& record, const CompletionCallback& on_done,
                   size_t attempt_count = 1, uint64_t drop_id = 0);
  void read_listing(const std::string& prefix, const ListCallback& on_done);
  void fetch_latest_dataset(const std::string& name, const FetchCallback& on_done,
                            const std::optional<ContentHash>& digest);
  void read_and_drop(const std::string& name, const std::string& user,
                     const CompletionCallback& on_done);

  StorageContext context_;
  const FileStore& files_;
  DatasetLocator& locator_;
  DatasetHolder& holder_;
  ExtraHolders& extra_holders_;
  DatasetCache cache_;
  ScanWindows scan_windows_{context_, holder_.get_memory()};
  QuorumMonitor quorum_monitor_{context_.endpoint, context_.catalog};
  PutLimiter put_limiter_{context_.endpoint, {{0, 512}, {kMaxInlineFileSize, 192}, {1 << 20, 32}}};
  std::atomic<uint64_t> removal_count_ = 0;
  std::map<std::string, std::vector<ListCallback>> waiting_listings_;
  uint64_t attempt_count_ = 0;
  std::map<uint64_t, std::shared_ptr<Put>> awaited_attempts_;  // By their ids.
  std::map<std::string, MachineFailures> machine_failures_;
  std::map<NodeId, PlacementHistory> placement_history_;
};

}  // namespace alate
