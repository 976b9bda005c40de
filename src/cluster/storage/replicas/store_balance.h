#pragma once

#include <map>
#include <string>
#include <vector>

#include "cluster/catalog/catalog_status.h"

namespace alate {

/// The bytes of one kind of copy in each store, relative to the store's capacity.
class StoreBalance {
 public:
  /// `capacity` is positive, in any unit. Other stores than the added ones are ignored.
  void add_store(StoreId store, std::string machine, double capacity);
  void add_bytes(StoreId store, int64_t byte_count);

  /// Whether `store` is below the mean, and far enough below the fullest to start taking copies.
  bool is_underloaded(StoreId store) const;
  bool is_below_mean(StoreId store) const;
  /// Returns the fullest of `candidates` whose copy of `size` bytes should move to `target`, or
  /// zero. `stores` has an element for each copy. A move never reduces the number of machines, and
  /// leaves no reason to move the copy back.
  StoreId select_source(const std::vector<StoreId>& stores, const std::vector<StoreId>& candidates,
                        StoreId target, int64_t size) const;

 private:
  struct Store {
    std::string machine;
    double capacity = 0;
    int64_t byte_count = 0;

    double get_load(int64_t added_bytes = 0) const {
      return static_cast<double>(byte_count + added_bytes) / capacity;
    }
  };

  std::map<StoreId, Store> stores_;
  Store total_;
};

}  // namespace alate
