#include "node/joiner.h"

#include <algorithm>
#include <ranges>

#include "cluster/timing.h"
#include "net/connector.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

/// A node with no seeds, or that is one of them, founds the cluster unless admitted in this time.
constexpr Duration kFoundingDelay = 1s;
/// After this time a former member proceeds as if it had no seeds. When every machine restarts, its
/// seeds may be lost or may themselves be waiting for admission.
constexpr Duration kRejoinTimeout = 3s;
/// A client's first round tries this many seeds, and each later one adds one. An error starts the
/// next at once. From kFirstWideRound on, the rounds double while no seed answers.
constexpr size_t kFirstRoundSeedCount = 3;
constexpr size_t kFirstWideRound = 5;
constexpr size_t kMaxWideningCount = 10;

}  // namespace

Joiner::Joiner(Endpoint& endpoint, Membership& membership, Transport& transport,
               const std::vector<std::string>& addresses,
               std::vector<std::string> former_peer_addresses)
    : endpoint_(endpoint),
      membership_(membership),
      transport_(transport),
      join_addresses_(addresses),
      former_peer_addresses_(std::move(former_peer_addresses)),
      has_decommissioned_peer_(std::erase(former_peer_addresses_, "") > 0),
      retry_backoff_(endpoint.get_timing().join_retry),
      next_seed_index_(endpoint.generate_random() >> 1),
      next_learned_index_(next_seed_index_) {
  for (const std::string& address : addresses) seeds_.try_emplace(address);
  if (membership.get_self().is_client)
    untried_addresses_.insert(addresses.begin(), addresses.end());
  endpoint.register_service(ServiceId::kAddresses, *this);
}

void Joiner::start_join() {
  membership_.set_min_join_order(std::chrono::system_clock::now().time_since_epoch() / 1ms);
  if (seeds_.empty() && former_peer_addresses_.empty()) {
    membership_.found_cluster();
    if (!merge_addresses_.empty()) resolve_seeds();
    return;
  }
  resolve_seeds();
  if (seeds_.empty()) return schedule_founding();
  if (former_peer_addresses_.empty() && !has_decommissioned_peer_) return;
  endpoint_.start_timer(kRejoinTimeout, [this] {
    if (membership_.get_join_state() == JoinState::kJoining && !find_permanent_error())
      schedule_founding();
  });
}

void Joiner::schedule_founding() {
  if (membership_.get_self().is_ephemeral || std::exchange(may_found_, true)) return;
  const bool has_other_seed = seeds_.size() > 1 || !former_peer_addresses_.empty();
  for (const std::string& address : former_peer_addresses_) {
    if (seeds_.try_emplace(address).second) transport_.resolve_address(address);
  }
  endpoint_.start_timer(has_other_seed ? kFoundingDelay : Duration::zero(), [this] {
    if (!is_refused_by_all_seeds()) membership_.found_cluster();
  });
}

void Joiner::resolve_seeds() {
  const bool is_joining = membership_.get_join_state() == JoinState::kJoining;
  if (!is_joining) {
    for (const std::string& address : std::exchange(merge_addresses_, {}))
      seeds_.try_emplace(address);
  }
  if (membership_.get_self().is_client) {
    needs_any_seed() ? start_client_round() : resolve_unadvertised_seed();
    if (!is_joining && membership_.is_seeking_server()) resolve_learned_addresses();
  } else {
    for (const auto& [address, seed] : seeds_) {
      if (is_joining || membership_.find_member(seed.node) == nullptr ||
          membership_.is_down(seed.node)) {
        transport_.resolve_address(address);
      }
    }
  }
  // handle_member_change() omits a server that was already down when this node joined.
  for (const Member* server : membership_.list_servers_to_probe())
    transport_.set_node_address(server->id, server->address);
  endpoint_.start_timer(retry_backoff_.take_delay(), [this] { resolve_seeds(); });
  if (!is_joining) retry_backoff_.set_delay(endpoint_.get_timing().merge_retry_delay);
}

bool Joiner::needs_any_seed() const {
  return membership_.get_join_state() == JoinState::kJoining || membership_.is_seeking_server();
}

void Joiner::start_client_round() {
  const size_t round = unanswered_round_count_++;
  size_t count = round == 0 ? kFirstRoundSeedCount : 1;
  if (round >= kFirstWideRound) count = 8 << std::min(round - kFirstWideRound, kMaxWideningCount);
  for (remaining_seed_count_ = seeds_.size(); count > 0; --count) resolve_next_seed();
}

void Joiner::resolve_next_seed() {
  if (remaining_seed_count_ == 0) return;
  --remaining_seed_count_;
  const std::string& address = std::next(seeds_.begin(), next_seed_index_++ % seeds_.size())->first;
  untried_addresses_.erase(address);
  transport_.resolve_address(address);
}

// Such an address may be the only one at which this client reaches that machine.
void Joiner::resolve_unadvertised_seed() {
  if (untried_addresses_.empty()) return;
  for (const Member* server : membership_.get_servers()) untried_addresses_.erase(server->address);
  if (!untried_addresses_.empty())
    transport_.resolve_address(untried_addresses_.extract(untried_addresses_.begin()).value());
}

void Joiner::resolve_learned_addresses() {
  for (size_t count = std::min(kFirstRoundSeedCount, learned_addresses_.size()); count > 0;
       --count) {
    const size_t index = next_learned_index_++ % learned_addresses_.size();
    const std::string& address = std::next(learned_addresses_.begin(), index)->second;
    if (!seeds_.contains(address)) transport_.resolve_address(address);
  }
}

void Joiner::handle_address_resolved(const std::string& address, NodeId node) {
  const auto seed = seeds_.find(address);
  if (seed == seeds_.end()) {
    if (std::ranges::count(learned_addresses_ | std::views::values, address) > 0)
      membership_.join_cluster(node);
    return;
  }
  seed->second = {node, "the node there has not admitted this one"};
  unanswered_round_count_ = 0;
  if (!needs_any_seed()) resolve_unadvertised_seed();
  if (node != endpoint_.get_node_id()) return membership_.join_cluster(node);
  schedule_founding();
}

void Joiner::handle_address_error(const std::string& address, const std::string& reason,
                                  bool is_permanent) {
  // A machine that has left this cluster may have started another at the same address.
  const bool may_have_left =
      has_decommissioned_peer_ || std::ranges::count(former_peer_addresses_, address) > 0;
  if (may_have_left && reason.ends_with(kUnrelatedClusterRemedy)) is_permanent = false;
  const auto seed = seeds_.find(address);
  if (seed == seeds_.end()) return;
  seed->second = {kNoNode, reason, is_permanent};
  needs_any_seed() ? resolve_next_seed() : resolve_unadvertised_seed();
}

void Joiner::handle_member_change(const Member& member) {
  if (!member.is_live()) return;
  transport_.set_node_address(member.id, member.address);
  if (membership_.get_self().is_client && member.is_permanent_server())
    learned_addresses_[member.machine] = member.address;
}

bool Joiner::is_refused_by_all_seeds() const {
  bool has_other_seed = false;
  for (const std::string& address : join_addresses_) {
    const Seed& seed = seeds_.at(address);
    if (seed.node == endpoint_.get_node_id()) continue;
    if (!seed.is_error_permanent) return false;
    has_other_seed = true;
  }
  return has_other_seed;
}

std::optional<std::string> Joiner::find_permanent_error() const {
  const JoinState state = membership_.get_join_state();
  if (state == JoinState::kRefused) return describe_name_conflict(membership_.get_self().name);
  if (state == JoinState::kJoining && is_refused_by_all_seeds()) return describe_attempts();
  return std::nullopt;
}

std::string Joiner::describe_attempts() const {
  std::string description;
  for (const auto& [address, seed] : seeds_) {
    if (seed.node == endpoint_.get_node_id()) continue;
    description += description.empty() ? "cannot join the cluster at " : "; ";
    description.append(address).append(": ").append(seed.error);
  }
  return description;
}

}  // namespace alate
