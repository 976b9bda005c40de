#include "cluster/tasks/job_keeper.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "cluster/directory/completion_barrier.h"
#include "cluster/wire_format.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

constexpr Duration kReviewInterval = 200ms;
constexpr Duration kMaxResultWait = 1s;
constexpr Duration kDrainResendInterval = 1s;
/// Copying the output of hundreds of jobs at once would delay heartbeats.
constexpr size_t kMaxLogSizePerReview = 4 << 20;

/// A repeated submission names another runner for the same run_number.
auto get_rank(const JobRecord& record) {
  return std::tuple(record.state, record.run_number, record.runner);
}

void assign_next_run(JobRecord& record, NodeId runner) {
  record.runner = runner;
  ++record.run_number;
  record.progress = {};
  record.log.clear();
}

}  // namespace

JobKeeper::JobKeeper(const ClusterServices& services, TaskDispatcher& dispatcher)
    : services_(services), dispatcher_(dispatcher), quota_(services.directory.get_quota()) {
  services.endpoint.register_service(ServiceId::kJobs, *this);
  services.requests.register_method("job.update", std::bind_front(&JobKeeper::handle_update, this));
  services.requests.register_method("job.query", std::bind_front(&JobKeeper::handle_query, this));
  services.requests.register_method("job.drop", std::bind_front(&JobKeeper::handle_drop, this));
  services.directory.watch_missed_drops(
      kJobKeyPrefix, [this](const std::string& name) { remove_if_dropped(name); });
}

JobKeeper::Job* JobKeeper::find_job(const std::string& name) {
  const auto job = jobs_.find(name);
  return job == jobs_.end() ? nullptr : &job->second;
}

std::shared_ptr<TaskCounts> JobKeeper::find_progress(const std::string& name) const {
  const auto job = jobs_.find(name);
  return job != jobs_.end() && job->second.run ? job->second.run->progress : nullptr;
}

void JobKeeper::set_log_source(const std::string& name, std::function<Bytes()> take_text) {
  Job* job = find_job(name);
  if (job != nullptr && job->run) job->run->take_log_text = std::move(take_text);
}

void JobKeeper::collect_run_output(Job& job) {
  JobRecord& record = job.record;
  job.has_unsent_change |= std::exchange(record.progress, *job.run->progress) != *job.run->progress;
  const Bytes text = job.run->take_log_text ? job.run->take_log_text() : Bytes();
  if (text.empty() || job.run->is_log_full) return;
  recent_log_size_ += text.size();
  const size_t size = std::min(text.size(), kMaxJobLogSize - record.log.size());
  const bool has_room = quota_.has_room(record.binding.user, 2 * size + record.log.size());
  if (has_room) record.log.append(text, 0, size);
  job.run->is_log_full = !has_room || record.log.size() == kMaxJobLogSize;
  if (job.run->is_log_full) {
    record.log +=
        has_room ? "\n[output after 16 MiB is dropped]\n"
                 : "\n[further output is dropped: the node has no memory left for this user]\n";
    record.log.shrink_to_fit();
  }
  job.has_unsent_change = true;
}

void JobKeeper::handle_update(ReplyAddress address, ByteView request) {
  ByteReader reader(request);
  Payload value = services_.payload_requests.read_payload(reader, address.node);
  JobRecord record = JobRecord::read(reader, std::move(value));
  const auto partner = reader.read_fixed<NodeId>();
  const size_t log_offset = reader.read_varint();
  const bool is_refusable = reader.read_byte() != 0;
  if (record.value.dependencies.is_refused || (is_refusable && !is_admitted(record))) {
    return services_.requests.send_reply(address, kJobRefusedReply);
  }

  const auto [entry, is_new] = jobs_.try_emplace(record.name);
  Job& job = entry->second;
  if (job.run && record.state == JobState::kRunning && record.runner == job.record.runner) {
    // The sender may have rerun the job, and then found that this run has the claim.
    job.record.run_number = std::max(job.record.run_number, record.run_number);
  }
  // A draining keeper becomes the partner again, so that select_partner() replaces it.
  const bool wins_tie =
      address.node == record.runner ||
      (record.state != JobState::kRunning && services_.membership.is_draining(partner));
  if (is_new || get_rank(record) > get_rank(job.record) ||
      (get_rank(record) == get_rank(job.record) && wins_tie)) {
    adopt_record(job, std::move(record), log_offset, partner);
    job.has_unsent_change = address.node != partner;
  } else if (partner != kNoNode && partner != job.partner) {
    if (job.record.state == JobState::kRunning || get_rank(record) < get_rank(job.record)) {
      job.lost_partners.push_back(partner);
    }
  } else if (partner != kNoNode && get_rank(record) < get_rank(job.record)) {
    job.has_unsent_change = true;
  }
  // A submission is confirmed only once both keepers have it.
  const bool is_submission = partner == kNoNode && job.record.state == JobState::kRunning;
  const auto reply = make_completion_barrier(
      is_submission ? 2 : 1, [=, this] { services_.requests.send_reply(address, {}); });
  if (is_submission) job.replication_callbacks.push_back(reply);
  if (!announce_role(job, reply)) reply();
  review_job(job);
  if (is_new && job.record.state != JobState::kRunning) remove_if_dropped(job.record.name);
}

void JobKeeper::adopt_record(Job& job, JobRecord record, size_t log_offset, NodeId partner) {
  stop_run(job);
  job.record.log.resize(std::min(log_offset, job.record.log.size()));
  record.log = std::move(job.record.log.append(record.log));
  job.record = std::move(record);
  set_value(job, std::move(job.record.value));
  const NodeId previous_partner = job.partner;
  // A submission names no partner, because the runner lacks the job even if its node sent it.
  if (job.record.state == JobState::kRunning) job.partner = job.record.runner;
  if (partner != kNoNode) job.partner = partner;
  // A displaced partner still answers queries, so it must learn the end of the job.
  if (previous_partner != kNoNode && previous_partner != job.partner) {
    job.lost_partners.push_back(previous_partner);
  }
  job.replicated_log_size = 0;
}

bool JobKeeper::announce_role(Job& job, std::function<void()> on_done) {
  const bool is_runner = job.record.runner == services_.endpoint.get_node_id();
  const Bytes entry = is_runner ? kJobRunnerEntry : kJobBackupEntry;
  if (std::exchange(job.announced_entry, entry) == entry) return false;
  services_.directory.announce_entry(kJobKeyPrefix + job.record.name, job.record.binding, entry,
                                     std::move(on_done));
  return true;
}

void JobKeeper::handle_query(ReplyAddress address, ByteView request) {
  ByteReader reader(request);
  const JobQuery query = read_enum(reader, JobQuery::kCancel);
  Job* job = find_job(std::string(reader.get_remaining()));
  if (job == nullptr) return services_.requests.send_reply(address, {});
  if (query == JobQuery::kCancel && job->record.state == JobState::kRunning) {
    stop_run(*job);
    job->record.state = JobState::kCancelled;
    set_value(*job, {});
    job->has_unsent_change = true;
  }
  if (query == JobQuery::kLog && job->run) collect_run_output(*job);
  if (job->record.state == JobState::kRunning && !job->run &&
      services_.membership.is_draining(job->record.runner)) {
    remove_if_dropped(job->record.name);  // This also finds a runner that has left the job.
  }
  const Duration wait = query >= JobQuery::kResult ? kMaxResultWait : Duration::zero();
  job->waiters.push_back({address, query, services_.endpoint.get_now() + wait});
  // A review visits every waiter, and that of a running job is periodic anyway.
  if (query != JobQuery::kResult || job->record.state != JobState::kRunning) review_job(*job);
}

void JobKeeper::answer_query(const Job& job, ReplyAddress address, JobQuery query) {
  const JobRecord& record = job.record;
  const bool sends_value = query == JobQuery::kResult && record.state != JobState::kRunning;
  services_.payload_requests.send_reply(
      address, sends_value ? record.value : Payload(),
      record.encode(query == JobQuery::kLog ? 0 : record.log.size()));
}

// The only frame tells a keeper that its partner has replaced it.
void JobKeeper::handle_frame(NodeId source, ByteView payload) {
  const std::string name(payload);
  Job* job = find_job(name);
  if (job != nullptr && job->partner == source && !job->run) remove_job(name);
}

void JobKeeper::handle_peer_reachable(NodeId peer) {
  may_have_missed_drop_ |= !services_.membership.get_clients().contains(peer);
  schedule_review();
}

void JobKeeper::handle_member_change(const Member& member) {
  may_have_missed_drop_ |= !member.is_client;
  schedule_review();
}

void JobKeeper::continue_drain(std::vector<std::string>& remaining) {
  const Instant now = services_.endpoint.get_now();
  if (now - std::exchange(last_drain_time_, now) > kDrainResendInterval) last_resend_time_ = now;
  const bool resends_records = now - last_resend_time_ >= kDrainResendInterval;
  if (resends_records) last_resend_time_ = now;
  for (auto& [name, job] : jobs_) {
    // The partner may have chosen another while this node was unreachable.
    job.has_unsent_change |= resends_records && job.record.state != JobState::kRunning;
    review_job(job);
    remaining.push_back("job " + name + (job.run ? ", which is running" : ""));
  }
}

void JobKeeper::schedule_review() {
  if (jobs_.empty() || std::exchange(is_review_scheduled_, true)) return;
  services_.endpoint.start_timer(kReviewInterval, [this] {
    is_review_scheduled_ = false;
    recent_log_size_ = 0;
    std::vector<std::string> unverified_names;
    const bool may_have_missed_drop = std::exchange(may_have_missed_drop_, false);
    for (auto& [name, job] : jobs_) {
      review_job(job);
      if (may_have_missed_drop) unverified_names.push_back(name);
    }
    for (const std::string& name : unverified_names) remove_if_dropped(name);
  });
}

void JobKeeper::review_job(Job& job) {
  const ServerView& servers = services_.directory.get_server_view();
  const NodeId self = services_.endpoint.get_node_id();
  JobRecord& record = job.record;
  if (job.run && !job.run->has_requested_claim && servers.is_draining(self) &&
      job.partner != kNoNode && servers.is_available(job.partner)) {
    stop_run(job);
    assign_next_run(record, job.partner);
    job.has_unsent_change = true;
  }
  if (record.state == JobState::kRunning && !job.run) {
    if (record.runner == self) start_run(job);
    if (services_.membership.is_down(record.runner)) take_over_job(job);
  }
  if (job.run && recent_log_size_ < kMaxLogSizePerReview) collect_run_output(job);
  update_charge(job);
  announce_role(job, nullptr);
  select_partner(job);
  replicate_job(job);
  job.is_result_refusable &= job.is_request_in_flight;
  if (!job.is_request_in_flight) job.confirm_replication();

  // The end of a job is disclosed only once both keepers have it. The partner of a node that is
  // leaving has already started another run.
  const bool is_running = record.state == JobState::kRunning;
  const bool is_replicated = !job.is_request_in_flight && services_.membership.get_self().is_live();
  std::erase_if(job.waiters, [&](const Waiter& waiter) {
    if (is_running ? services_.endpoint.get_now() < waiter.deadline : !is_replicated) return false;
    answer_query(job, waiter.address, waiter.query);
    return true;
  });
  is_running ? schedule_review() : update_lost_partners(job);
}

void JobKeeper::update_lost_partners(Job& job) {
  std::erase_if(job.lost_partners, [&](NodeId node) {
    if (services_.membership.is_down(node)) return services_.endpoint.has_exited(node);
    job.is_result_refusable = false;
    const auto handle_reply = [=, this, name = job.record.name](std::optional<ByteView> reply) {
      Job* current = find_job(name);
      if (reply || current == nullptr) return;
      current->lost_partners.push_back(node);
      schedule_review();
    };
    services_.payload_requests.send_request(node, "job.update", job.record.value,
                                            encode_job_update(job.record, kNoNode, 0),
                                            handle_reply);
    return true;
  });
}

// A draining keeper waits to be replaced by its partner. If both drain, the lower id replaces the
// other first. A runner is not replaced before its run has ended or moved.
void JobKeeper::select_partner(Job& job) {
  const ServerView& servers = services_.directory.get_server_view();
  const NodeId self = services_.endpoint.get_node_id();
  if (job.partner == self) job.partner = kNoNode;
  if (job.partner != kNoNode && services_.membership.is_down(job.partner)) {
    job.lost_partners.push_back(std::exchange(job.partner, kNoNode));
  }
  if (job.is_request_in_flight) return;
  if (const NodeId runner = job.record.runner;
      job.record.state == JobState::kRunning && runner != self) {
    // A runner that has been down may never have received the job.
    if (runner == job.partner || services_.membership.is_down(runner)) return;
    if (job.partner != kNoNode) job.lost_partners.push_back(job.partner);
    job.partner = runner;
    job.replicated_log_size = 0;
    job.has_unsent_change = true;
    return;
  }
  if (job.partner != kNoNode) {
    const bool is_second = servers.is_draining(self) && !job.run && self > job.partner;
    if (!servers.is_draining(job.partner) || is_second) return;
  }
  const std::vector<NodeId> selected = servers.select_on_distinct_machines(
      1, {self}, [this](NodeId) { return services_.endpoint.generate_random(); });
  if (selected.empty() || servers.is_draining(selected[0])) {
    if (job.partner != kNoNode && !servers.is_draining(self)) {
      services_.endpoint.send_frame(std::exchange(job.partner, kNoNode), ServiceId::kJobs,
                                    job.record.name);
    }
    return;
  }
  job.former_partner = std::exchange(job.partner, selected[0]);
  job.replicated_log_size = 0;
  job.has_unsent_change = true;
}

void JobKeeper::replicate_job(Job& job) {
  if (job.partner == kNoNode || job.is_request_in_flight || !job.has_unsent_change) return;
  job.has_unsent_change = false;
  job.is_request_in_flight = true;
  // A partner that has taken over has the log of another run, which the final record replaces.
  if (job.record.state != JobState::kRunning) job.replicated_log_size = 0;
  const size_t log_size = job.record.log.size();
  const size_t log_offset = std::min(std::exchange(job.replicated_log_size, log_size), log_size);
  const bool is_refusable = job.is_result_refusable;
  const auto handle_reply = [=, this, name = job.record.name](std::optional<ByteView> reply) {
    Job* current = find_job(name);
    if (current == nullptr) return;
    current->is_request_in_flight = false;
    if (reply) current->confirm_replication();
    // The keeper that was being replaced may have become the partner again, and must keep the job.
    if (current->former_partner == current->partner) current->former_partner = kNoNode;
    const bool is_undisclosed = is_refusable && std::exchange(current->is_result_refusable, false);
    if (reply == kJobRefusedReply && is_undisclosed) {
      refuse_result(*current);
    } else if (!reply || reply == kJobRefusedReply) {
      current->replicated_log_size = 0;
      current->has_unsent_change = true;
    } else if (current->former_partner != kNoNode) {
      services_.endpoint.send_frame(std::exchange(current->former_partner, kNoNode),
                                    ServiceId::kJobs, name);
    }
    review_job(*current);
  };
  services_.payload_requests.send_request(
      job.partner, "job.update", job.record.value,
      encode_job_update(job.record, services_.endpoint.get_node_id(), log_offset, is_refusable),
      handle_reply);
}

void JobKeeper::take_over_job(Job& job) {
  if (std::exchange(job.is_request_in_flight, true)) return;
  const std::string name = job.record.name;
  claims_.look_up_claim(name, [this, name](const auto& claim) {
    Job* current = find_job(name);
    if (current == nullptr) return;
    current->is_request_in_flight = false;
    JobRecord& record = current->record;
    schedule_review();
    if (!claim || record.state != JobState::kRunning ||
        !services_.membership.is_down(record.runner)) {
      return;
    }
    if (claim->binding.state == BindingState::kUnbound && !current->is_claimed_elsewhere) {
      assign_next_run(record, services_.endpoint.get_node_id());
    } else {
      record.state = JobState::kLost;
    }
    current->replicated_log_size = 0;
    current->has_unsent_change = true;
    review_job(*current);
  });
}

void JobKeeper::start_run(Job& job) {
  const NodeId self = services_.endpoint.get_node_id();
  const std::string name = job.record.name;
  const AttemptId run_id{{self, ++run_count_}, 0};  // No task has an attempt numbered zero.
  const auto group = std::make_shared<TaskGroup>();
  group->context = job.record.context;
  group->procedure = job.record.value;
  group->lineage = ContentHashHasher()(job.record.binding.hash);
  group->pinned_node = self;
  group->parent = run_id;
  const JobClaims::Request request{name, job.record.binding, job.record.arbiters, run_id.task};
  if (!job.record.is_idempotent && is_enabled(Safeguard::kJobClaim)) {
    group->request_parent_claim = [this, request] { request_claim(request); };
  }
  group->on_done = [this, name] { finish_run(name); };
  group->add_task({}, "");
  job.run = Run{.id = run_id, .group = group, .request_claim = group->request_parent_claim};
  dispatcher_.submit_group(group);
}

JobKeeper::Job* JobKeeper::find_running_job(const JobClaims::Request& request) {
  Job* job = find_job(request.job_name);
  return job != nullptr && job->run && job->run->id.task == request.run ? job : nullptr;
}

void JobKeeper::request_claim(JobClaims::Request request) {
  Job* job = find_running_job(request);
  request.has_ended = job == nullptr;
  if (job != nullptr && std::exchange(job->run->has_requested_claim, true)) return;
  claims_.request_claim(
      request, [this, run = request.run] { return dispatcher_.has_dependents({run}); },
      std::bind_front(&JobKeeper::apply_claim, this, request));
}

void JobKeeper::apply_claim(const JobClaims::Request& request, std::optional<GlobalId> claimant) {
  const bool is_granted = claimant == request.run;
  if (Job* job = find_running_job(request); job != nullptr && !is_granted) {
    stop_run(*job);
    // The review follows the run that has the claim, and reports the loss if its node is down.
    JobRecord& record = job->record;
    assign_next_run(record, claimant.value_or(request.run).node);
    if (record.runner == request.run.node) record.state = JobState::kLost;
    job->is_claimed_elsewhere = true;
    job->has_unsent_change = true;
  }
  dispatcher_.apply_parent_decision({request.run}, is_granted);
}

void JobKeeper::finish_run(const std::string& name) {
  Job* job = find_job(name);
  if (job == nullptr || !job->run) return;
  collect_run_output(*job);
  const Run run = *std::exchange(job->run, std::nullopt);
  JobRecord& record = job->record;
  record.state = run.group->failed_index ? JobState::kRaised : JobState::kReturned;
  if (run.group->failure) record.state = JobState::kCancelled;
  Payload& result = run.group->tasks[0].result;
  if (has_room_for_result(record, result)) {
    set_value(*job, std::move(result));
    job->is_result_refusable = true;
  } else {
    refuse_result(*job);
  }
  if (run.request_claim && !run.has_requested_claim && dispatcher_.has_dependents(run.id)) {
    run.request_claim();  // Executors track the processes that it has left until it has the claim.
  }
  job->has_unsent_change = true;
  review_job(*job);
}

void JobKeeper::stop_run(Job& job) {
  if (!job.run) return;
  collect_run_output(job);
  dispatcher_.cancel_group(std::exchange(job.run, std::nullopt)->group);
}

}  // namespace alate
