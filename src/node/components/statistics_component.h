#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "cluster/frame_codec.h"
#include "cluster/request_service.h"
#include "node/node.h"

namespace alate {

struct Statistic {
  std::string name;
  double value = 0;

  /// A name that ends in `-seconds` has a fractional value, and any other an integer.
  bool is_integer() const { return !name.ends_with("-seconds"); }
};

struct StatisticsRequest {
  static constexpr std::string_view kMethod = "node_stats";
  using Reply = std::vector<Statistic>;
};

/// The figures that `node-stats` reports. Needs the NodeLock.
class StatisticsComponent {
 public:
  explicit StatisticsComponent(Node& node);

  /// `read_value` is called under the NodeLock.
  void add_statistic(std::string name, std::function<double()> read_value);
  std::vector<Statistic> read_statistics() const;
  /// Calls `callback` with the statistics of `peer`, or with nothing if it is down.
  void fetch_statistics(NodeId peer,
                        std::function<void(std::optional<std::vector<Statistic>>)> callback);

 private:
  Node& node_;
  std::vector<std::pair<std::string, std::function<double()>>> readers_;
};

}  // namespace alate
