#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>
#include <map>
#include <memory>
#include <string>

#include "base/memory_budget.h"
#include "base/payload.h"

namespace alate {

/// Every blob that `value` reaches, once each.
std::vector<BlobPtr> list_blobs(const Payload& value);
/// The memory that `value` occupies, with every blob that it reaches.
uint64_t compute_memory_size(const Payload& value);

/// Limits what each user stores on this node: datasets, and the logs and
/// unwritten results of jobs. It only refuses additions. DatasetMemory evicts.
class StorageQuota {
  struct Usage;

 public:
  /// Charges a user until it is destroyed. It must not outlive its StorageQuota.
  class Charge {
   public:
    Charge() = default;
    Charge(Charge&& other) noexcept { swap(other); }
    Charge& operator=(Charge other) noexcept {
      swap(other);
      return *this;
    }
    ~Charge();

    bool is_empty() const { return usage_ == nullptr; }

   private:
    friend class StorageQuota;
    void swap(Charge& other) noexcept;

    Usage* usage_ = nullptr;
    int64_t byte_count_ = 0;
    std::vector<BlobPtr> blobs_;
  };

  /// Until this call, which must precede every charge, there is no limit. `get_machine_room`
  /// returns how many more bytes the machine can store.
  void set_limits(std::shared_ptr<MemoryBudget> budget, std::function<int64_t()> get_machine_room);

  /// Whether `user` may store `byte_count` bytes and `value`. A blob counts once per user.
  bool has_room(const std::string& user, size_t byte_count, const Payload& value = {});
  /// How much all users together may still store.
  uint64_t get_free_bytes() const;
  /// The two limits of that. Each is negative while it is exceeded.
  int64_t get_node_room() const { return budget_->get_free_bytes() - reclaimable_bytes_; }
  int64_t get_machine_room() const { return get_machine_room_(); }
  /// What all users together are charged for.
  int64_t get_stored_bytes() const { return stored_bytes_; }
  /// The node's --max-memory.
  int64_t get_max_bytes() const { return budget_->max_bytes; }

  /// Lets the shares of processes count `byte_count` of the stored bytes as free. The caller must
  /// evict them as the processes grow.
  void set_reclaimable_bytes(int64_t byte_count);

  /// Does not check the limits.
  Charge charge_value(const std::string& user, size_t byte_count, const Payload& value = {});

 private:
  struct Usage {
    void add_bytes(int64_t byte_count);

    StorageQuota& quota;
    int64_t total_bytes = 0;
    boost::unordered_flat_map<const Blob*, size_t> charge_counts;
  };

  Usage& get_usage(const std::string& user);

  std::shared_ptr<MemoryBudget> budget_ = std::make_shared<MemoryBudget>();
  std::function<int64_t()> get_machine_room_ = [] { return INT64_MAX; };
  std::map<std::string, Usage> usages_;
  int64_t stored_bytes_ = 0;
  int64_t reclaimable_bytes_ = 0;
};

}  // namespace alate
