#include "node/share_census.h"

#include "cluster/channel/endpoint.h"
#include "node/node.h"

namespace alate {
namespace {

OwnerTable::ShareList list_live_shares() {
  const NodeLock lock;
  return get_runtime().owners.prune_shares(
      [](NodeId client) { return get_node().get_endpoint().is_unreachable(client); });
}

std::vector<PayerId> list_payers(const OwnerTable::ShareList& list) {
  std::vector<PayerId> payers;
  std::ranges::transform(list.shares, std::back_inserter(payers), &MemoryShare::get_payer);
  return payers;
}

}  // namespace

ShareCensus::ShareCensus()
    : list_(list_live_shares()), census_(list_payers(list_), list_.next_payer) {
  for (const MemorySharePtr& share : list_.shares) {
    results_[share->get_payer()].verified_bytes = share->get_unverified_bytes();
    if (share->get_retained_bytes() > share->get_limit() / 4) {
      crowded_payers_.insert(share->get_payer());
    }
  }
}

void ShareCensus::end_process(PayerId payer, Value pid) {
  if (const size_t byte_count = census_.take_adopted_bytes(); byte_count != 0) {
    results_[payer].adopted_bytes_by_pid.emplace_back(pid, byte_count);
  }
}

void ShareCensus::apply_results() {
  for (const MemorySharePtr& share : list_.shares) {
    CensusResult& result = results_[share->get_payer()];
    result.retained_bytes = census_.get_retained_bytes(share->get_payer());
    apply_census_result(get_runtime(), *share, result);
  }
}

}  // namespace alate
