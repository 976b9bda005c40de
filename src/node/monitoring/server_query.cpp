#include "node/monitoring/server_query.h"

#include <future>

#include "cluster/membership/membership.h"
#include "node/node.h"

namespace alate {

std::vector<ServerReply<Bytes>> query_servers(std::string_view method, ByteView request,
                                              Duration timeout) {
  const Instant deadline = Clock::now() + timeout;
  std::vector<ServerReply<Bytes>> replies;
  std::vector<std::future<std::optional<Bytes>>> futures;
  {
    const NodeLock lock;
    for (const Member* server : get_node().get_membership().get_servers()) {
      const auto promise = std::make_shared<std::promise<std::optional<Bytes>>>();
      replies.push_back({*server});
      futures.push_back(promise->get_future());
      get_node().get_requests().send_request(server->id, method, request,
                                             [promise](std::optional<ByteView> reply) {
                                               promise->set_value(std::optional<Bytes>(reply));
                                             });
    }
  }
  for (size_t index = 0; index < futures.size(); ++index) {
    if (futures[index].wait_until(deadline) == std::future_status::ready)
      replies[index].reply = futures[index].get();
  }
  return replies;
}

}  // namespace alate
