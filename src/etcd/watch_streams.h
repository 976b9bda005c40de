#pragma once

#include <map>
#include <string>

#include "cluster/catalog/change_feed.h"
#include "etcd/etcd_route.h"

namespace alate {

/// Feeds all watches of a machine from one etcd watch per first segment of their prefixes, because
/// etcd encodes each change again for every watch.
///
/// If a compaction overtakes a slow watch, etcd 3.4 can skip changes without notice (its issue
/// 17529). So changes are published only once the same member has then shown that it still has the
/// preceding published revision. Otherwise the feed reports a compaction.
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
    Revision published_revision = 0;  // Every change up to it was published.
    Revision received_revision = 0;   // `unpublished_changes` are those up to it.
    std::vector<CatalogChange> unpublished_changes;
    bool is_open = false;
    bool has_unpublished_deletion = false;
    std::shared_ptr<bool> pending_check;  // Its reset makes the response obsolete.

    /// Discards what is unpublished, and continues after `revision`.
    void reset_position(Revision revision);
    void publish_until(Revision revision);
  };

  void apply_message(WatchStream& stream, ProtobufMessage message);
  void check_and_publish(WatchStream& stream);

  EtcdRoute& route_;
  std::map<std::string, WatchStream> streams_;
};

}  // namespace alate
