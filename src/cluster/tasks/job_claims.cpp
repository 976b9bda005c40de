#include "cluster/tasks/job_claims.h"

#include <algorithm>
#include <cstring>

#include "cluster/wire_format.h"

namespace alate {
namespace {

constexpr char kVoteMethod[] = "job.vote";
constexpr std::chrono::seconds kRetryDelay{1};

std::string make_claim_key(const std::string& name) { return "job-claim:" + name; }

}  // namespace

struct JobClaims::PendingClaim {
  Request request;
  std::function<bool()> is_needed;
  Callback on_done;
  Instant deadline;
};

JobClaims::JobClaims(const ClusterServices& services) : services_(services) {
  services.requests.register_method(kVoteMethod, [this](ReplyAddress address, ByteView request) {
    ByteReader reader(request);
    const auto job_hash = reader.read_fixed<ContentHash>();
    const auto vote = cast_votes_.emplace(job_hash, reader.read_fixed<GlobalId>()).first;
    services_.requests.send_reply(address, encode_fields(vote->second));
  });
}

void JobClaims::request_claim(Request request, std::function<bool()> is_needed, Callback on_done) {
  if (!is_enabled(Safeguard::kJobArbiters)) request.arbiters.clear();
  const auto claim = std::make_shared<PendingClaim>(
      PendingClaim{std::move(request), std::move(is_needed), std::move(on_done),
                   services_.endpoint.get_now() + kClaimTimeout});
  services_.endpoint.start_timer({}, [this, claim] { request_votes(claim); });
}

void JobClaims::look_up_claim(const std::string& job_name, Directory::LookupCallback on_done) {
  services_.directory.look_up_key(make_claim_key(job_name), std::move(on_done));
}

void JobClaims::request_votes(const PendingClaimPtr& claim) {
  struct Round {
    size_t pending_count;
    std::map<NodeId, GlobalId> votes;
    bool is_decided = false;
  };
  if (!claim->is_needed() || count_votes(claim, {})) return;
  const Request& request = claim->request;
  const auto round = std::make_shared<Round>(Round{request.arbiters.size()});
  for (const NodeId arbiter : request.arbiters) {
    const auto handle_vote = [=, this](std::optional<ByteView> reply) {
      if (round->is_decided) return;
      if (reply) round->votes[arbiter] = ByteReader(*reply).read_fixed<GlobalId>();
      round->is_decided = count_votes(claim, round->votes);
      if (--round->pending_count == 0 && !round->is_decided) retry_claim(claim);
    };
    services_.requests.send_request(
        arbiter, kVoteMethod, encode_fields(request.job_binding.hash, request.run), handle_vote);
  }
}

bool JobClaims::count_votes(const PendingClaimPtr& claim, std::map<NodeId, GlobalId> votes) {
  const auto has_exited = [this](NodeId node) {
    // A node that joined after an exit has at most a membership record of it.
    const Member* member = services_.membership.find_member(node);
    return member == nullptr || member->state >= MemberState::kLeaving;
  };
  const size_t arbiter_count =
      std::ranges::count_if(claim->request.arbiters, std::not_fn(has_exited));
  std::erase_if(votes, [&](const auto& vote) { return has_exited(vote.first); });
  // A majority of only the remaining arbiters need not intersect an earlier majority.
  const size_t quorum_size = std::min(claim->request.arbiters.size() / 2 + 1, arbiter_count);
  std::map<GlobalId, size_t> vote_counts;
  std::optional<GlobalId> winner;
  for (const auto& [arbiter, run] : votes) {
    if (++vote_counts[run] >= quorum_size) winner = run;
  }
  if (!winner && votes.size() < arbiter_count) return false;
  if ((winner == claim->request.run && !claim->request.has_ended) || arbiter_count == 0) {
    bind_claim(claim);
  } else {
    claim->on_done(winner);
  }
  return true;
}

void JobClaims::bind_claim(const PendingClaimPtr& claim) {
  const Request& request = claim->request;
  NameBinding requested{.state = BindingState::kStored, .user = request.job_binding.user};
  std::memcpy(requested.hash.data(), &request.run, sizeof(request.run));
  services_.directory.bind_key(
      make_claim_key(request.job_name), requested,
      [this, claim](const std::optional<NameBinding>& binding) {
        if (!binding) return retry_claim(claim);
        if (binding->state != BindingState::kStored) return claim->on_done(std::nullopt);
        claim->on_done(ByteReader(encode_fields(binding->hash)).read_fixed<GlobalId>());
      });
}

void JobClaims::retry_claim(const PendingClaimPtr& claim) {
  if (services_.endpoint.get_now() >= claim->deadline) return claim->on_done(std::nullopt);
  services_.endpoint.start_timer(kRetryDelay, [this, claim] { request_votes(claim); });
}

}  // namespace alate
