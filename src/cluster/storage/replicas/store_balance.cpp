// Each store leader compares held bytes per executor, and replica bytes per byte of disk. A store
// below the mean and below 3/4 of the fullest takes copies from those above the mean, about 20 a
// second, unless it has repairs to make. It samples the names evenly, so that the shards of one
// book spread over all machines.

#include "cluster/storage/replicas/store_balance.h"

#include <algorithm>
#include <utility>

namespace alate {
namespace {

constexpr double kUnderloadRatio = 0.75;

}  // namespace

void StoreBalance::add_store(StoreId store, std::string machine, double capacity) {
  stores_[store] = {std::move(machine), capacity};
  total_.capacity += capacity;
}

void StoreBalance::add_bytes(StoreId store, int64_t byte_count) {
  if (!stores_.contains(store)) return;
  stores_.at(store).byte_count += byte_count;
  total_.byte_count += byte_count;
}

bool StoreBalance::is_underloaded(StoreId store) const {
  return is_below_mean(store) && std::ranges::any_of(stores_, [&](const auto& entry) {
           return stores_.at(store).get_load() < kUnderloadRatio * entry.second.get_load();
         });
}

bool StoreBalance::is_below_mean(StoreId store) const {
  return stores_.contains(store) && stores_.at(store).get_load() < total_.get_load();
}

StoreId StoreBalance::select_source(const std::vector<StoreId>& stores,
                                    const std::vector<StoreId>& candidates, StoreId target,
                                    int64_t size) const {
  const auto is_other_store = [&](StoreId id) { return id != target && stores_.contains(id); };
  if (!is_below_mean(target) || !std::ranges::all_of(stores, is_other_store)) return 0;
  const auto count_copies = [&](const std::string& machine) {
    return std::ranges::count_if(stores,
                                 [&](StoreId id) { return stores_.at(id).machine == machine; });
  };
  const Store& destination = stores_.at(target);
  const int64_t margin = size * 3 / 4;
  std::pair<double, StoreId> best;
  for (const StoreId candidate : candidates) {
    const Store& source = stores_.at(candidate);
    if (!is_below_mean(candidate) && source.get_load(-margin) > destination.get_load(margin) &&
        (count_copies(destination.machine) == 0 || count_copies(source.machine) > 1 ||
         source.machine == destination.machine)) {
      best = std::max(best, {source.get_load(), candidate});
    }
  }
  return best.second;
}

}  // namespace alate
