#pragma once

#include <functional>
#include <string>

#include "etcd/etcd_route.h"
#include "etcd/request_queue.h"

namespace alate {

/// Reads pages of keys. Whatever its limit, an etcd range visits every key up to its end while it
/// blocks writes. A page is therefore assembled, at one revision, from subranges that end at
/// sampled keys (kSampleKeyPrefix). The samples affect only the cost of a page, never its content.
/// The revision is PendingRequest::read_revision, or the latest one if that is zero.
class PageReader {
 public:
  explicit PageReader(EtcdRoute& route) : route_(route) {}

  void add_request(PendingRequestPtr request) { queue_.push_back(std::move(request)); }
  void send_requests();

 private:
  struct Scan {
    PendingRequestPtr request;
    std::string start;  // Of the next subrange.
    CatalogResult page;
  };

  using ScanPtr = std::shared_ptr<Scan>;

  void find_subrange_end(const ScanPtr& scan);
  void read_subrange(const ScanPtr& scan, const std::string& end);
  /// If the request fails or `on_response` throws, queues the page again.
  void send_range(const ScanPtr& scan, ByteView request,
                  std::function<void(ProtobufMessage)> on_response);

  EtcdRoute& route_;
  RequestQueue queue_;
  size_t scan_count_ = 0;
};

}  // namespace alate
