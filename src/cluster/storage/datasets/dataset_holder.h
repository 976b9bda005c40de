#pragma once

#include <deque>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "cluster/storage/datasets/dataset_loader.h"
#include "cluster/storage/datasets/dataset_locator.h"
#include "cluster/storage/datasets/dataset_memory.h"
#include "cluster/storage/incremental_scan.h"

namespace alate {

/// A value for which a holder has reserved memory before its put commits.
struct StagedValue {
  std::optional<Payload> value;  ///< Nothing if only the record fits, and the value has a file.
  StorageQuota::Charge charge;
};

/// The datasets that this node holds. It reconciles them with Placement::compute_all_holders().
///
/// 1. A value is held under the id of a committed file, so all holders have the same
///    representation.
/// 2. A node that is no longer a holder keeps its copy until the current holders have answered a
///    request to load theirs.
/// 3. Only a put or a use of a dataset evicts others. Any other load takes free memory.
class DatasetHolder {
 public:
  using Eviction = DatasetMemory::Eviction;

  DatasetHolder(const StorageContext& context, DatasetLocator& locator, DatasetLoader& loader,
                LoadLimiter& limiter);

  /// `is_staged` tells whether a put of a name has reserved memory on this node.
  void start_holding(std::function<bool(const std::string&)> is_staged);
  bool is_holder(const DatasetRecord& record) const;
  /// The value if it is in this node's memory, else null.
  const Payload* find_value(const std::string& name) const { return memory_.find_value(name); }
  const DatasetMemory& get_memory() const { return memory_; }
  /// Whether this node is a holder whose memory is too small for all of its datasets, and so loads
  /// `name` for each task that finds it absent.
  bool loads_on_demand(const std::string& name) const;
  /// Whether this node has yet to load some of its datasets, or has no room for all of them.
  bool lacks_values() const { return background_bytes_ > 0 || memory_.is_oversubscribed(); }
  void record_use(const std::string& name);
  /// Loads the dataset ahead of those that nobody waits for. After success, find_value() is not
  /// null during `on_done`.
  void load_dataset(const DatasetRecordPtr& record, CompletionCallback on_done,
                    Eviction eviction = Eviction::kForbidden);
  /// Has each of `nodes` run load_dataset(), and reports those that can serve the dataset.
  void request_loads(const DatasetRecordPtr& record, const std::vector<NodeId>& nodes,
                     const std::function<void(const std::vector<NodeId>&)>& on_done);
  /// Tells the holders that `record` was removed at `revision`, and waits briefly for them.
  void request_releases(const DatasetRecord& record, Revision revision,
                        const std::function<void()>& on_done);

  /// Reserves memory for a put. Returns a Failure if there is too little.
  std::variant<StagedValue, Failure> stage_value(const std::string& name, const std::string& user,
                                                 const Payload& value);
  /// Makes this node a holder of `record`, whose put has staged `staged` unless that is null.
  void commit_value(const DatasetRecordPtr& record, StagedValue* staged,
                    CompletionCallback on_done);

  Failure make_memory_failure(const std::string& name, const std::string& user) const;

  void handle_tick();
  void continue_drain(std::vector<std::string>& remaining);

 private:
  enum class State : uint8_t { kUnloaded, kQueued, kLoading, kLoaded };
  struct Slot {
    UploadId file_id{};
    State state = State::kUnloaded;
    Eviction eviction = Eviction::kForbidden;  // Of the current load.
    StorageQuota::Charge reservation;          // Likewise.
    std::vector<CompletionCallback> waiting_callbacks;
    Instant creation_time;
    Instant retry_time;
    uint32_t request_count = 0;
    bool is_on_demand = false;  // Its value was evicted, or did not fit.
    bool is_under_review = false;
  };
  using SlotMap = std::map<std::string, Slot>;

  Slot* find_slot(const DatasetRecord& record);
  Slot& obtain_slot(const DatasetRecord& record);
  void release_slot(const std::string& name);
  void schedule_scan(Duration delay);
  void reconcile_dataset(const std::string& name);
  void review_dataset(const std::string& name);
  void start_reviews();
  void hand_over_dataset(const DatasetRecordPtr& record, const std::function<void()>& on_done);
  /// Others can learn of a commit before the holders on which its value is staged.
  void await_staged_value(const std::string& name, Duration timeout,
                          const std::function<void()>& on_done);
  void handle_load_request(const DatasetRecordPtr& record,
                           const std::function<void(bool)>& on_done);
  /// Returns null after it has reported a drop to `on_done`.
  DatasetRecordPtr add_request(const DatasetRecordPtr& record, const CompletionCallback& on_done);
  void start_background_loads();
  void start_load(const DatasetRecordPtr& record, const std::function<void()>& on_end);
  void read_value(const DatasetRecordPtr& record, const std::function<void()>& on_end);
  void finish_load(const DatasetRecord& record, const ValueResult& result);
  void handle_eviction(const std::string& name);
  /// If this node is full, has no disk and only replaces a holder, has another node do so.
  void decline_substitution(const std::string& name);
  void register_methods();

  StorageContext context_;
  DatasetLocator& locator_;
  DatasetLoader& loader_;
  LoadLimiter& limiter_;
  DatasetMemory memory_;  // Has the datasets of `slots_`, and the values of those that are kLoaded.
  bool was_oversubscribed_ = false;
  std::function<bool(const std::string&)> is_staged_;
  std::vector<std::string> recent_names_;  // Loaded on request since the last tick.
  SlotMap slots_;                          // The locator has the record of each, pinned.
  IncrementalScan<SlotMap> scan_;
  uint64_t scanned_version_ = 0;
  Instant next_scan_time_ = Instant::max();
  std::deque<std::string> background_queue_;
  uint64_t background_bytes_ = 0;  // Of the loads that have left that queue.
  bool is_starting_loads_ = false;
  std::deque<std::string> review_queue_;
  size_t active_review_count_ = 0;
};

}  // namespace alate
