#pragma once

#include <map>
#include <set>

#include "etcd/store_directory.h"
#include "net/stream_connection.h"

namespace alate {

// `alate cluster resume` sends the ids of the stores that it waives to a Unix socket of the local
// supervisor. The request lasts until the connection closes, so it cannot affect a later restart.

/// Throws if no supervisor listens.
FileDescriptor send_resume_request(const StoreDirectory& directory,
                                   const std::set<StoreId>& store_ids);

class ResumeListener {
 public:
  /// Throws NetworkError if it cannot listen.
  ResumeListener(Reactor& reactor, const StoreDirectory& directory);

  std::set<StoreId> list_waived_stores() const;

 private:
  std::multimap<const StreamConnection*, StoreId> waivers_;
};

}  // namespace alate
