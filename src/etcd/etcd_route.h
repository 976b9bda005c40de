#pragma once

#include "etcd/etcd_client.h"
#include "etcd/etcd_encoding.h"

namespace alate {

/// The voter through which the parts of an EtcdCatalog reach the catalog.
struct EtcdRoute {
  EtcdClient client;
  /// Cleared by a failed attempt, and set again at the next tick, which paces retries.
  bool is_usable = false;
  bool has_quorum = false;  ///< By the latest health check of the voter.
  bool has_returned_corrupt_record = false;

  /// Calls `decode` if `response` is a success. Returns the error of either, or an empty string.
  template <typename Decoder>
  std::string decode_response(const EtcdResponse& response, const Decoder& decode) {
    std::string error = response.error;
    try {
      if (error.empty()) decode();
    } catch (const CorruptRecordError& exception) {
      has_returned_corrupt_record = true;
      error = exception.what();
    } catch (const DecodeError& exception) {
      error = exception.what();
    }
    if (!error.empty()) is_usable = false;
    return error;
  }
};

}  // namespace alate
