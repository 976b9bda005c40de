#include "cluster/tasks/job_client.h"

#include <algorithm>
#include <utility>

#include "cluster/directory/completion_barrier.h"
#include "cluster/tasks/job_keeper.h"

namespace alate {
namespace {

constexpr int kSubmitRetryCount = 2;
constexpr int kQueryRetryCount = 2;
constexpr auto kAnnouncementDelay = std::chrono::milliseconds(400);

std::optional<Failure> check_job_state(const std::string& name, BindingState state) {
  if (state == BindingState::kStored) return std::nullopt;
  std::string reason = "does not exist";
  if (state == BindingState::kDropped) reason = "was dropped";
  if (state == BindingState::kConflicting) reason = "was submitted twice during a failure";
  return Failure{FailureKind::kInvalidName, "job " + name + " " + reason};
}

Failure make_drop_failure(const std::string& name) {
  return {FailureKind::kNodeDownUnknown,
          "cannot drop job " + name + ": no majority of the servers is reachable"};
}

}  // namespace

void JobClient::submit_job(JobRecord job, const CompletionCallback& on_done) {
  job.binding.state = BindingState::kReserved;
  for (uint8_t& byte : job.binding.hash) byte = services_.endpoint.generate_random();
  job.arbiters = select_random_servers(JobClaims::kArbiterCount);
  const auto finish_submission = [=, this, key = kJobKeyPrefix + job.name,
                                  hash = job.binding.hash](const std::optional<Failure>& failure) {
    if (!failure || failure->kind != FailureKind::kMemoryLimit) return on_done(failure);
    services_.directory.cancel_reservation(key, hash, [=] { on_done(failure); });
  };
  const auto handle_binding = [=, this](const std::optional<NameBinding>& binding) {
    if (!binding) {
      on_done(Failure{FailureKind::kNodeDownNotApplied,
                      "cannot name job " + job.name + ": no majority of the servers is reachable"});
    } else if (binding->state == BindingState::kUnbound) {
      finish_submission(make_name_limit_failure("job " + job.name, job.binding.user));
    } else if (binding->hash != job.binding.hash) {
      on_done(Failure{FailureKind::kInvalidName,
                      "job " + job.name + " already exists; submit it under a new name"});
    } else {
      send_to_keepers(job, kSubmitRetryCount, finish_submission);
    }
  };
  services_.directory.bind_key(kJobKeyPrefix + job.name, job.binding, handle_binding);
}

std::vector<NodeId> JobClient::select_random_servers(size_t count) {
  return services_.directory.get_server_view().select_on_distinct_machines(
      count, {}, [this](NodeId) { return services_.endpoint.generate_random(); });
}

// The backup gets the job first. From then on it takes over if the runner fails.
void JobClient::send_to_keepers(JobRecord job, int retry_count, const CompletionCallback& on_done) {
  const std::vector<NodeId> keepers = select_random_servers(2);
  if (keepers.empty() || retry_count < 0 ||
      !services_.directory.get_server_view().reaches_majority()) {
    return on_done(Failure{FailureKind::kNodeDownUnknown,
                           "cannot submit job " + job.name + ": no server answers"});
  }
  job.binding.state = BindingState::kStored;
  job.runner = keepers.front();
  services_.payload_requests.send_request(
      keepers.back(), "job.update", job.value, encode_job_update(job, kNoNode, 0, true),
      [=, this](std::optional<ByteView> reply) {
        if (reply == kJobRefusedReply) {
          // A keeper that did not answer an earlier request may have started the job.
          return on_done(Failure{retry_count == kSubmitRetryCount ? FailureKind::kMemoryLimit
                                                                  : FailureKind::kNodeDownUnknown,
                                 "cannot submit job " + job.name + ": node " +
                                     services_.membership.get_name(keepers.back()) +
                                     " has too little memory left for user " + job.binding.user +
                                     "; cancel or drop jobs, drop datasets, or raise --max-memory",
                                 keepers.back()});
        }
        reply ? confirm_binding(job, on_done) : send_to_keepers(job, retry_count - 1, on_done);
      });
}

// A keeper that has just been cut off may have announced the job to other registrars.
void JobClient::confirm_binding(const JobRecord& job, const CompletionCallback& on_done) {
  const auto handle_binding = [on_done,
                               name = job.name](const std::optional<NameBinding>& binding) {
    if (binding) return on_done(std::nullopt);
    on_done(Failure{FailureKind::kNodeDownUnknown,
                    "cannot confirm job " + name + ": no majority of the servers is reachable"});
  };
  services_.directory.bind_key(kJobKeyPrefix + job.name, job.binding, handle_binding);
}

void JobClient::query_job(const std::string& name, JobQuery query, const QueryCallback& on_done) {
  locate_and_query(name, query, on_done, {}, kQueryRetryCount);
}

void JobClient::locate_and_query(const std::string& name, JobQuery query,
                                 const QueryCallback& on_done,
                                 const std::map<NodeId, Bytes>& previous_entries, int retry_count) {
  const auto ask_keeper = [=, this](const std::optional<DirectoryRecord>& record) {
    if (auto failure = record ? check_job_state(name, record->binding.state) : std::nullopt) {
      return on_done(*failure);
    }
    // A rolling restart can move a job any number of times while one query waits.
    const bool has_moved = record && record->entries != previous_entries;
    const int remaining_retry_count = has_moved ? kQueryRetryCount : retry_count - 1;
    if (record && record->entries.empty() && remaining_retry_count > 0) {
      // After a partition, the keepers may not have reached these registrars yet.
      services_.endpoint.start_timer(kAnnouncementDelay, [=, this] {
        locate_and_query(name, query, on_done, {}, remaining_retry_count);
      });
      return;
    }
    if (!record || record->entries.empty() || remaining_retry_count < 0) {
      return on_done(Failure{FailureKind::kNodeDownUnknown,
                             "every node that keeps job " + name + " is lost or unreachable"});
    }
    std::vector<NodeId> keepers;
    for (const auto& [node, entry] : record->entries) {
      // The runner has the latest log and progress.
      keepers.insert(entry == kJobRunnerEntry ? keepers.end() : keepers.begin(), node);
    }
    query_keepers(keepers, static_cast<char>(query) + name,
                  [=, this, entries = record->entries](std::optional<JobRecord> job) {
                    job ? on_done(std::move(*job))
                        : locate_and_query(name, query, on_done, entries, remaining_retry_count);
                  });
  };
  services_.directory.look_up_name(kJobKeyPrefix + name, ask_keeper);
}

// A keeper that was cut off may still be running a job whose end another has disclosed.
void JobClient::query_keepers(std::vector<NodeId> keepers, const Bytes& request,
                              const RecordCallback& on_done) {
  const NodeId keeper = keepers.back();
  keepers.pop_back();
  const auto handle_reply = [=, this](std::optional<ByteView> reply) {
    std::optional<JobRecord> job;
    if (reply && !reply->empty()) {
      ByteReader reader(*reply);
      Payload value = services_.payload_requests.read_payload(reader, keeper);
      job = JobRecord::read(reader, std::move(value));
    }
    if (keepers.empty() || (job && job->state != JobState::kRunning))
      return on_done(std::move(job));
    query_keepers(keepers, request,
                  [on_done, job = std::move(job)](const std::optional<JobRecord>& other) {
                    const bool is_newer = !job || (other && other->state != JobState::kRunning);
                    on_done(is_newer ? other : job);
                  });
  };
  services_.requests.send_request(keeper, "job.query", request, handle_reply);
}

void JobClient::drop_job(const std::string& name, const std::string& user,
                         const CompletionCallback& on_done) {
  services_.directory.look_up_name(
      kJobKeyPrefix + name, [=, this](const std::optional<DirectoryRecord>& record) {
        if (!record) return on_done(make_drop_failure(name));
        if (auto failure = check_job_state(name, record->binding.state)) return on_done(failure);
        if (record->binding.user != user) {
          return on_done(Failure{FailureKind::kInvalidName,
                                 "only the user " + record->binding.user + ", who submitted job " +
                                     name + ", may drop it"});
        }
        query_job(name, JobQuery::kStatus, [=, this](const QueryResult& status) {
          if (const auto* failure = std::get_if<Failure>(&status)) return on_done(*failure);
          if (std::get<JobRecord>(status).state == JobState::kRunning) {
            return on_done(Failure{FailureKind::kInvalidName,
                                   "job " + name + " is running; wait for it, or cancel it first"});
          }
          send_drops(name, record->binding, record->entries, on_done);
        });
      });
}

void JobClient::send_drops(const std::string& name, NameBinding binding,
                           const std::map<NodeId, Bytes>& keepers,
                           const CompletionCallback& on_done) {
  binding.state = BindingState::kDropped;
  services_.directory.bind_key(kJobKeyPrefix + name, binding, [=, this](const auto& result) {
    if (!result) return on_done(make_drop_failure(name));
    const auto arrive = make_completion_barrier(keepers.size(), [=] { on_done(std::nullopt); });
    for (const auto& keeper : keepers) {
      services_.requests.send_request(keeper.first, "job.drop", name, [arrive](auto) { arrive(); });
    }
  });
}

}  // namespace alate
