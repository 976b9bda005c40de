#pragma once

#include <deque>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "cluster/storage/datasets/dataset_loader.h"
#include "cluster/storage/datasets/dataset_locator.h"
#include "cluster/storage/incremental_scan.h"

namespace alate {

/// A value for which a holder has reserved memory before its put commits.
struct StagedValue {
  Payload value;
  StorageQuota::Charge charge;
};

/// The datasets in this node's memory. It reconciles them with Placement::compute_all_holders().
///
/// 1. A value is held under the id of a committed file, so all holders have the same
///    representation.
/// 2. A node that is no longer a holder keeps its copy until the current holders have answered a
///    request to load theirs.
class DatasetHolder {
 public:
  DatasetHolder(const StorageContext& context, DatasetLocator& locator, DatasetLoader& loader);

  /// `is_staged` tells whether a put of a name has reserved memory on this node.
  void start_holding(std::function<bool(const std::string&)> is_staged);
  bool is_holder(const DatasetRecord& record) const;
  /// The value if it is in this node's memory, else null.
  const Payload* find_value(const std::string& name) const;
  /// Loads the dataset ahead of those that nobody waits for. After success, find_value() is not
  /// null during `on_done`. `staged` has the value of `record`, if it is not null.
  void load_dataset(const DatasetRecordPtr& record, CompletionCallback on_done,
                    StagedValue* staged = nullptr);
  /// Has each of `nodes` run load_dataset(), and reports those that succeeded.
  void request_loads(const DatasetRecordPtr& record, const std::vector<NodeId>& nodes,
                     const std::function<void(const std::vector<NodeId>&)>& on_done);
  /// Returns a Failure if the quota of `user` has no room for `value`.
  std::variant<StagedValue, Failure> reserve_memory(const std::string& name,
                                                    const std::string& user, const Payload& value);

  Failure make_memory_failure(const std::string& name, const std::string& user) const;

  void handle_tick();
  void continue_drain(std::vector<std::string>& remaining);

 private:
  enum class State : uint8_t { kUnloaded, kQueued, kLoading, kLoaded };
  struct Slot {
    UploadId file_id{};
    State state = State::kUnloaded;
    StagedValue content;
    std::vector<CompletionCallback> waiting_callbacks;
    Instant creation_time;
    Instant retry_time;
    uint32_t request_count = 0;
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
  void start_loads();
  void finish_load(const DatasetRecord& record, std::variant<StagedValue, Failure> result);
  /// If this node is full and only replaces a holder, has another node do so.
  void decline_substitution(const std::string& name);
  void register_methods();

  StorageContext context_;
  DatasetLocator& locator_;
  DatasetLoader& loader_;
  std::function<bool(const std::string&)> is_staged_;
  std::vector<std::string> recent_names_;  // Loaded on request since the last tick.
  SlotMap slots_;                          // The locator has the record of each, pinned.
  IncrementalScan<SlotMap> scan_;
  uint64_t scanned_version_ = 0;
  Instant next_scan_time_ = Instant::max();
  std::deque<std::string> load_queue_;
  uint64_t loading_bytes_ = 0;
  std::deque<std::string> review_queue_;
  size_t active_review_count_ = 0;
};

}  // namespace alate
