#include "node/proxy/request_withdrawal.h"

#include "node/proxy/proxy_component.h"
#include "value/identity.h"

namespace alate {
namespace {

constexpr std::chrono::milliseconds kRepeatInterval{250};

struct Withdrawal {
  /// Repeats until the operation is answered, because a withdrawal may overtake its request.
  void operator()() const {
    if (unanswered.expired()) return;
    Bytes details;
    ByteWriter writer(details);
    writer.write_fixed(ProxyHome::RequestKind::kWithdrawal);
    writer.write_fixed(id);
    get_proxy_service().send_request(get_handle(proxy).get_id(), details, {},
                                     [](const ProxyReply& /*reply*/) {});
    get_node().get_endpoint().start_timer(kRepeatInterval, *this);
  }

  BoundReference proxy;
  GlobalId id;
  std::weak_ptr<void> unanswered;
};

}  // namespace

std::shared_ptr<void> withdraw_if_abandoned(BoundObject& proxy, RequestToken token) {
  std::shared_ptr<void> unanswered = std::make_shared<char>();
  const Withdrawal withdrawal{proxy.get_reference(), get_global_id(token.ref), unanswered};
  set_request_state({nullptr, [withdrawal](void*) {
                       if (!withdrawal.unanswered.expired()) post_to_node(withdrawal);
                     }});
  return unanswered;
}

}  // namespace alate
