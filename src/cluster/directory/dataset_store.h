#pragma once

#include <map>
#include <set>
#include <string>
#include <variant>
#include <vector>

#include "base/payload.h"
#include "cluster/directory/cluster_services.h"

namespace alate {

/// The datasets that this node holds or has cached, and the operations of its processes on any.
///
/// Holders maintain a dataset themselves (dataset_maintenance.cpp): the one with the lowest id
/// replaces a lost holder, a draining one replaces itself, and one that is overloaded adds a
/// temporary holder.
class DatasetStore final : public Service {
 public:
  using FetchResult = std::variant<Payload, Failure>;
  using FetchCallback = std::function<void(const FetchResult&)>;

  explicit DatasetStore(const ClusterServices& services);

  /// Binds `name` to `hash` and stores `value` on `holders`, or on two nodes if that is empty.
  void put_dataset(const std::string& name, const ContentHash& hash, const Payload& value,
                   const std::string& user, const std::vector<NodeId>& holders,
                   const CompletionCallback& on_done);
  /// `on_done` runs during the call if this node holds or has cached the value.
  void fetch_dataset(const std::string& name, FetchCallback on_done);
  void drop_dataset(const std::string& name, const std::string& user,
                    const CompletionCallback& on_done);

  /// The value if this node holds `name`, else null.
  const Payload* find_held_value(const std::string& name) const;
  /// Accounts for a task on `name` that spent `duration` on this node, queueing included.
  void record_task(const std::string& name, Duration duration);

  void handle_frame(NodeId source, ByteView payload) override;
  void handle_epoch_end(NodeId peer) override;
  void handle_peer_exit(NodeId peer) override;
  void handle_peer_reachable(NodeId peer) override;
  void handle_member_change(const Member& member) override;
  void continue_drain(std::vector<std::string>& remaining) override;

 private:
  /// What travels with the value to a new holder.
  struct Description {
    std::string name;
    NameBinding binding;
    uint64_t required_holder_count = 0;
    bool has_fixed_holders = false;  // The user chose them, so load adds none.
    bool is_temporary = false;       // This copy was added for load, and goes when it is unused.
    // Of one put, and not encoded: a holder did not answer, so it may have the value.
    std::shared_ptr<bool> has_unknown_outcome;

    Bytes encode() const;
    static Description read(ByteReader& reader);
  };
  struct HeldDataset {
    Description description;
    Payload value;
    StorageQuota::Charge charge;
    std::set<NodeId> caching_nodes;
    Instant last_use_time;
    size_t recent_task_count = 0;
    Duration recent_task_time{};
    int hot_interval_count = 0;
    Instant review_time = Instant::max();
    bool is_review_in_flight = false;
  };
  struct CachedDataset {
    Payload value;
    Instant last_use_time;
    StorageQuota::Charge charge;
  };

  void store_bound_value(Description description, bool was_stored, const Payload& value,
                         const std::vector<NodeId>& holders, const CompletionCallback& on_done);
  std::vector<NodeId> select_new_holders(size_t count, const std::vector<NodeId>& existing);
  void store_on_holders(const Description& description, const Payload& value,
                        const std::vector<NodeId>& holders, const CompletionCallback& on_done);
  void store_on_default_holders(const Description& description, const Payload& value,
                                std::vector<NodeId> holders, int retry_count,
                                const CompletionCallback& on_done);
  void handle_store(ReplyAddress address, ByteView request);
  void locate_and_fetch(const std::string& name);
  void fetch_from_holders(const std::string& name, DatasetLocation location, bool is_fresh);
  void complete_fetch(const std::string& name, const FetchResult& result);
  void handle_fetch(ReplyAddress address, ByteView request);
  void send_drops(const std::string& name, const std::set<NodeId>& nodes,
                  std::function<void()> on_done);
  void release_dataset(const std::string& name);

  // In dataset_maintenance.cpp.
  void schedule_maintenance();
  void run_maintenance();
  void evict_cached_datasets();
  void schedule_reviews();
  void review_holders(HeldDataset& dataset);
  void adjust_holders(HeldDataset& dataset, const DirectoryRecord& record);
  bool is_surplus_holder(const Description& description,
                         const std::vector<NodeId>& lasting_holders) const;
  void hand_over_dataset(HeldDataset& dataset, std::vector<NodeId> lasting_holders);
  bool reserve_copy_time(const Payload& value);
  void add_holder(HeldDataset& dataset, const std::vector<NodeId>& existing, bool is_temporary);

  ClusterServices services_;
  ServerView& servers_;
  /// Has no limit: it only keeps the processes that read a cached value from being charged.
  StorageQuota cache_quota_;
  std::map<std::string, HeldDataset> held_;
  std::map<std::string, CachedDataset> cached_;
  std::map<std::string, std::vector<FetchCallback>> fetches_;
  std::map<NodeId, uint32_t> placement_counts_;  // The copies that this node has placed.
  uint64_t copying_byte_count_ = 0;              // Of the datasets that add_holder() is sending.
  Instant next_copy_time_;
  Instant last_failure_time_;
  Instant last_return_time_;
  std::set<NodeId> recently_lost_nodes_;
  bool is_maintenance_scheduled_ = false;
};

/// The directory entries of a dataset's holders.
inline constexpr char kPermanentHolderEntry[] = "p";
inline constexpr char kTemporaryHolderEntry[] = "t";

}  // namespace alate
