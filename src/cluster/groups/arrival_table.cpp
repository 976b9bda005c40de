#include "cluster/groups/arrival_table.h"

#include <iterator>
#include <utility>

namespace alate {

void ArrivalTable::add_arrival(const std::string& name, GlobalId pid, uint64_t version) {
  if (!arrivals_.try_emplace({name, pid, version}).second) return;
  endpoint_.start_timer(kFailureTimeout, [this, name, pid, version] {
    confirm_arrival(name, pid, version);
    arrivals_.erase({name, pid, version});
  });
}

void ArrivalTable::confirm_arrival(const std::string& name, GlobalId pid, uint64_t version) {
  add_arrival(name, pid, version);
  Arrival& arrival = arrivals_.at({name, pid, version});
  arrival.is_confirmed = true;
  for (const auto& callback : std::exchange(arrival.callbacks, {})) callback();
}

void ArrivalTable::call_when_confirmed(const std::string& name, GlobalId pid, uint64_t max_version,
                                       std::function<void()> callback) {
  const auto end = arrivals_.upper_bound({name, pid, max_version});
  if (end == arrivals_.lower_bound({name, pid, 0})) return callback();
  Arrival& arrival = std::prev(end)->second;
  if (arrival.is_confirmed) return callback();
  arrival.callbacks.push_back(std::move(callback));
}

}  // namespace alate
