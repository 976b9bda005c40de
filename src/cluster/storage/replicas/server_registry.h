#pragma once

#include <functional>
#include <vector>

#include "cluster/storage/replicas/store_table.h"

namespace alate {

/// Records the servers in the catalog, because membership is lost when all of them stop.
class ServerRegistry {
 public:
  ServerRegistry(const StorageContext& context, StoreTable& stores)
      : context_(context), stores_(stores) {}

  /// From now on, this server has a record unless it is draining. `unix_time` is the current one.
  void register_server(std::chrono::seconds unix_time);
  /// Call it periodically, and when this server begins or ends a drain.
  void update_record();

  /// Reads what list_down_servers() needs from the catalog. `on_done` also runs after a failure.
  void read_records(const std::function<void()>& on_done);
  /// The servers that have failed within a day of `unix_time`, and are not decommissioned.
  std::vector<Member> list_down_servers(std::chrono::seconds unix_time) const;
  /// Whether another store runs a server of the unreachable `store`, as of read_records(). After a
  /// drain of those, whether `store` is lost and another has its machine label.
  bool is_store_replaced(StoreId store) const;

 private:
  using RecordTimes = std::map<std::string, std::chrono::seconds>;  // By the server's name.

  void read_store_records(StoreId store, const std::function<void()>& on_done);

  StorageContext context_;
  StoreTable& stores_;
  std::optional<Instant> unix_epoch_;
  bool is_writing_ = false;
  bool is_recorded_as_draining_ = false;
  Instant next_write_time_;
  std::map<StoreId, RecordTimes> record_times_;
};

}  // namespace alate
