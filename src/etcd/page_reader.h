#pragma once

#include <map>
#include <string>

#include "etcd/etcd_route.h"
#include "etcd/request_queue.h"

namespace alate {

/// Reads pages of keys. Whatever its limit, an etcd range visits every key up to its end while it
/// blocks writes, so paging to the end of a prefix would take quadratic time. A later page is
/// instead assembled, at one revision, from subranges that are about as wide as the previous page.
class PageReader {
 public:
  explicit PageReader(EtcdRoute& route) : route_(route) {}

  void add_request(PendingRequestPtr request) { queue_.push_back(std::move(request)); }
  void send_requests();

 private:
  struct Scan {
    PendingRequestPtr request;
    std::string start;  // Of the next subrange.
    size_t depth;       // The keys of that subrange share this many bytes with `start`.
    CatalogResult page;
  };

  void read_subrange(const std::shared_ptr<Scan>& scan);
  /// Returns whether the page is complete.
  bool extend_page(Scan& scan, const std::string& end, const nlohmann::json& response);

  EtcdRoute& route_;
  RequestQueue queue_;
  size_t scan_count_ = 0;
  std::map<std::string, size_t> depth_hints_;  // By the last key of a recent page.
};

}  // namespace alate
