#pragma once

#include <map>
#include <string>

#include "cluster/catalog/change_feed.h"
#include "etcd/etcd_route.h"

namespace alate {

/// Feeds all watches of a machine from one etcd watch per first segment of their prefixes, because
/// etcd encodes each change again for every watch.
class WatchStreams {
 public:
  explicit WatchStreams(EtcdRoute& route) : route_(route) {}

  /// The feed that covers `prefix`. A new one starts after `after_revision`.
  ChangeFeed& get_feed(const std::string& prefix, Revision after_revision);
  /// Opens the streams that are new or have ended.
  void open_streams();
  /// Changes wait for this periodic call, because waking every node of the machine for each commit
  /// would delay the reply to it. A deletion does not wait, since nodes serve what they have
  /// cached.
  void publish_changes();

 private:
  static constexpr size_t kHistoryLimit = 100'000;

  struct WatchStream {
    ChangeFeed feed{kHistoryLimit};
    Revision revision = 0;  // Every change up to it was published.
    bool is_open = false;
    std::vector<CatalogChange> unpublished_changes;

    void publish_changes() {
      if (!unpublished_changes.empty())
        feed.publish_changes(std::exchange(unpublished_changes, {}));
    }
  };

  static void apply_message(WatchStream& stream, ProtobufMessage message);

  EtcdRoute& route_;
  std::map<std::string, WatchStream> streams_;
};

}  // namespace alate
