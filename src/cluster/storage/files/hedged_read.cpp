#include "cluster/storage/files/hedged_read.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

constexpr Duration kFirstAnswerTimeout = 200ms;
/// The transfer from a node that has answered may delay its later answers.
constexpr Duration kLaterAnswerTimeout = 1500ms;

}  // namespace

ProgressCheck make_liveness_check(Endpoint& endpoint, NodeId node) {
  if (node == endpoint.get_node_id()) return [] { return true; };
  endpoint.probe_peer(node);
  return
      [&endpoint, node, probe_time = endpoint.get_now(), timeout = kFirstAnswerTimeout]() mutable {
        if (endpoint.has_answered_since(node, probe_time)) {
          probe_time = endpoint.get_now();
          timeout = kLaterAnswerTimeout;
          endpoint.probe_peer(node);
        }
        return endpoint.get_now() - probe_time < timeout;
      };
}

}  // namespace alate
