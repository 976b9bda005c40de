#include "cluster/jobs/job_references.h"

#include <set>

#include "base/bound_handle.h"
#include "base/completion_barrier.h"
#include "base/format_count.h"
#include "cluster/jobs/job_requests.h"
#include "cluster/timing.h"

namespace alate {

std::vector<BoundReference> list_references(const Payload& value) {
  std::vector<BoundReference> references;
  std::set<ContentHash> visited_hashes;
  for (std::vector<Dependencies> pending{value.dependencies}; !pending.empty();) {
    const Dependencies next = std::move(pending.back());
    pending.pop_back();
    references.insert(references.end(), next.references.begin(), next.references.end());
    for (const BlobPtr& blob : next.blobs) {
      if (visited_hashes.insert(blob->get_hash()).second)
        pending.push_back(blob->get_dependencies());
    }
  }
  return references;
}

JobReferences::JobReferences(const JobServices& services) : services_(services) {
  services.payload_requests.register_method<HoldJobReferencesRequest>([this](
                                                                          const Payload& references,
                                                                          const auto& request,
                                                                          auto respond) {
    const bool is_accepted = !services_.membership.get_self().is_draining;
    if (is_accepted)
      add_hold({std::string(request.job_name), request.state}, references, respond.get_requester());
    respond(is_accepted);
  });
  services.requests.register_method<FetchJobReferencesRequest>(
      [this](const auto& request, auto respond) {
        const auto hold = holds_.find({std::string(request.job_name), request.state});
        if (hold == holds_.end()) return respond();
        services_.payload_requests.send_reply(respond.get_address(), hold->second.references, {});
      });
}

void JobReferences::decode_value(const JobRecord& job, SharedBytes bytes,
                                 const ValueCallback& on_done) {
  const auto complete_value = [this, on_done,
                               key = Key{job.name, job.state}](const ValueResult& result) {
    const auto* value = std::get_if<Payload>(&result);
    if (value == nullptr || list_references(*value).empty()) return on_done(result);
    fetch_references(key, [on_done, result] { on_done(result); });
  };
  const JobFile file = job.state == JobState::kRunning ? JobFile::kThunk : JobFile::kResult;
  services_.host.decode_job_value(std::move(bytes), file, complete_value);
}

// Few values have references, so their holders are not recorded anywhere.
void JobReferences::fetch_references(const Key& key, const std::function<void()>& on_done) {
  const auto finish = [pending = std::make_shared<std::function<void()>>(on_done)] {
    if (*pending) std::exchange(*pending, nullptr)();
  };
  const std::vector<const Member*>& servers = services_.servers.list_reachable_servers();
  const auto arrive = make_completion_barrier(servers.size(), finish);
  for (const Member* server : servers) {
    const auto handle_reply = [=, this, source = server->id](std::optional<TrailingView> reply) {
      if (!reply || reply->empty()) return arrive();
      ByteReader reader(*reply);
      services_.payload_requests.read_payload(reader, source);
      finish();
    };
    services_.requests.send_request(server->id, FetchJobReferencesRequest{key.second, key.first},
                                    handle_reply);
  }
}

void JobReferences::hold_references(const JobRecord& job, const Payload& value) {
  const Payload references{.dependencies = {.references = list_references(value)}};
  if (references.dependencies.is_empty()) return;
  const Key key{job.name, job.state};
  add_hold(key, references, kNoNode);
  select_partner(key);
  std::set<NodeId> homes;
  for (const BoundReference& reference : references.dependencies.references)
    homes.insert(get_handle(reference).get_id().node);
  for (const Member* server : services_.membership.get_servers()) {
    if (homes.contains(server->id) && server->id != services_.endpoint.get_node_id())
      copy_hold(server->id, key);
  }
}

void JobReferences::add_hold(const Key& key, const Payload& references, NodeId partner) {
  if (holds_.try_emplace(key, Hold{references, partner}).second)
    schedule_verification(key, Backoff(services_.endpoint.get_timing().job_reference_check));
}

void JobReferences::select_partner(const Key& key) {
  const NodeId server = services_.servers.select_random_server({services_.endpoint.get_node_id()});
  holds_.at(key).partner = server;
  if (server != kNoNode) copy_hold(server, key);
}

void JobReferences::copy_hold(NodeId server, const Key& key) {
  send_hold(server, key, [=, this](std::optional<bool> reply) {
    if (!reply && holds_.contains(key) && !services_.membership.is_down(server))
      copy_hold(server, key);
  });
}

void JobReferences::handle_server_change(const Member& server) {
  if (services_.membership.get_self().is_draining) return;
  for (const auto& [key, hold] : holds_) {
    if (hold.partner == (server.is_live() ? kNoNode : server.id)) select_partner(key);
  }
}

void JobReferences::send_hold(NodeId server, const Key& key,
                              const std::function<void(std::optional<bool>)>& on_reply) {
  services_.payload_requests.send_request(
      server, holds_.at(key).references, HoldJobReferencesRequest{key.second, key.first}, on_reply);
}

void JobReferences::schedule_verification(const Key& key, Backoff backoff) {
  const Duration delay = backoff.take_delay();
  services_.endpoint.start_timer(delay, [=, this] {
    if (!holds_.contains(key)) return;
    services_.store.look_up_job(key.first, [=, this](const JobEntry& job) {
      if (job.failure || (job.record && job.record->state == key.second))
        return schedule_verification(key, backoff);
      holds_.erase(key);
    });
  });
}

void JobReferences::continue_drain(std::vector<std::string>& remaining) {
  if (holds_.empty()) return;
  const NodeId server = services_.servers.select_random_server();
  if (!services_.servers.is_available(server)) return;
  remaining.push_back("the cells and ports of " + format_count(holds_.size(), "job"));
  for (auto& entry : holds_) {
    if (std::exchange(entry.second.is_moving, true)) continue;
    send_hold(server, entry.first, [this, key = entry.first](std::optional<bool> reply) {
      if (reply.value_or(false)) holds_.erase(key);
      if (holds_.contains(key)) holds_.at(key).is_moving = false;
    });
  }
}

}  // namespace alate
