#pragma once

#include <functional>
#include <map>
#include <string>
#include <tuple>
#include <vector>

#include "cluster/channel/endpoint.h"
#include "cluster/routing/route_table.h"

namespace alate {

/// The recent migrations of group members to this node, each identified by its route's version.
///
/// 1. An arrival is confirmed once no usable copy of a former node's records lists the member.
/// 2. It is confirmed after kFailureTimeout at the latest, when every copy has either applied the
///    departure or is out of use (see GroupCache).
class ArrivalTable {
 public:
  explicit ArrivalTable(Endpoint& endpoint) : endpoint_(endpoint) {}

  void add_arrival(const std::string& name, GlobalId pid, uint64_t version);
  /// May precede add_arrival().
  void confirm_arrival(const std::string& name, GlobalId pid, uint64_t version);
  /// Calls `callback` once the last arrival of `pid` up to `max_version`, if any, is confirmed.
  void call_when_confirmed(const std::string& name, GlobalId pid, uint64_t max_version,
                           std::function<void()> callback);

 private:
  /// The group name, the pid and the version.
  using Key = std::tuple<std::string, GlobalId, uint64_t>;
  struct Arrival {
    bool is_confirmed = false;
    std::vector<std::function<void()>> callbacks;
  };

  Endpoint& endpoint_;
  std::map<Key, Arrival> arrivals_;
};

}  // namespace alate
