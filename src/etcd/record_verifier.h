#pragma once

#include <optional>

#include "etcd/page_reader.h"

namespace alate {

/// Reads every record of one member. A checksum covers the key, so this also finds a record that
/// corruption has moved out of the ranges that the nodes read.
class RecordVerifier {
 public:
  RecordVerifier(Reactor& reactor, ConnectFunction connect)
      : route_{{reactor, std::move(connect)}} {}

  /// Starts or continues the scan, which needs a quorum. Once it has ended, returns whether every
  /// checksum has matched.
  std::optional<bool> poll_result();
  /// Ends any scan. The next poll starts another.
  void reset_result();

 private:
  void request_page(std::string after_key);

  EtcdRoute route_;
  PageReader reader_{route_};
  PendingRequestPtr request_;  // The latest one of the scan.
  std::optional<bool> is_intact_;
};

}  // namespace alate
