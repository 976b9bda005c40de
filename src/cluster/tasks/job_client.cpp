#include "cluster/tasks/job_client.h"

#include <algorithm>
#include <utility>

#include "cluster/tasks/job_keeper.h"

namespace alate {
namespace {

constexpr int kSubmitRetryCount = 2;

}  // namespace

void JobClient::submit_job(JobRecord job, const CompletionCallback& on_done) {
  job.binding.state = BindingState::kReserved;
  for (uint8_t& byte : job.binding.hash) byte = services_.endpoint.generate_random();
  const auto handle_binding = [=, this](const std::optional<NameBinding>& binding) {
    if (!binding) {
      on_done(Failure{FailureKind::kNodeDownNotApplied,
                      "cannot name job " + job.name + ": no majority of the servers is reachable"});
    } else if (binding->hash != job.binding.hash) {
      on_done(Failure{FailureKind::kInvalidName,
                      "job " + job.name + " already exists; submit it under a new name"});
    } else {
      send_to_keepers(job, kSubmitRetryCount, on_done);
    }
  };
  services_.directory.bind_key(kJobKeyPrefix + job.name, job.binding, handle_binding);
}

// The backup gets the job first. From then on it takes over if the runner fails.
void JobClient::send_to_keepers(JobRecord job, int retry_count, const CompletionCallback& on_done) {
  const std::vector<NodeId> keepers =
      services_.directory.get_server_view().select_on_distinct_machines(
          2, {}, [this](NodeId) { return services_.endpoint.generate_random(); });
  if (keepers.empty() || retry_count < 0) {
    return on_done(Failure{FailureKind::kNodeDownUnknown,
                           "cannot submit job " + job.name + ": no server answers"});
  }
  job.binding.state = BindingState::kStored;
  job.runner = keepers.front();
  services_.payload_requests.send_request(
      keepers.back(), "job.update", job.value, encode_job_update(job, kNoNode, 0),
      [=, this](std::optional<ByteView> reply) {
        if (reply == kJobRefusedReply) {
          // A keeper that did not answer an earlier request may have started the job.
          return on_done(Failure{retry_count == kSubmitRetryCount ? FailureKind::kMemoryLimit
                                                                  : FailureKind::kNodeDownUnknown,
                                 "cannot submit job " + job.name + ": the jobs of user " +
                                     job.binding.user +
                                     " would exceed half of the --max-memory of node " +
                                     services_.membership.get_name(keepers.back()),
                                 keepers.back()});
        }
        reply ? on_done(std::nullopt) : send_to_keepers(job, retry_count - 1, on_done);
      });
}

void JobClient::query_job(const std::string& name, JobQuery query, const QueryCallback& on_done,
                          int retry_count) {
  const auto ask_keeper = [=, this](const std::optional<DirectoryRecord>& record) {
    if (record && record->binding.state != BindingState::kStored) {
      const bool is_conflicting = record->binding.state == BindingState::kConflicting;
      return on_done(Failure{
          FailureKind::kInvalidName,
          "job " + name +
              (is_conflicting ? " was submitted twice during a failure" : " does not exist")});
    }
    if (!record || record->entries.empty() || retry_count < 0) {
      return on_done(Failure{FailureKind::kNodeDownUnknown,
                             "every node that keeps job " + name + " is lost or unreachable"});
    }
    // The runner has the latest log and progress.
    const NodeId keeper = std::ranges::min_element(record->entries, {}, [](const auto& entry) {
                            return entry.second != kJobRunnerEntry;
                          })->first;
    services_.requests.send_request(keeper, "job.query", static_cast<char>(query) + name,
                                    [=, this](std::optional<ByteView> reply) {
                                      if (!reply || reply->empty())
                                        return query_job(name, query, on_done, retry_count - 1);
                                      ByteReader reader(*reply);
                                      Payload value =
                                          services_.payload_requests.read_payload(reader, keeper);
                                      on_done(JobRecord::read(reader, std::move(value)));
                                    });
  };
  services_.directory.look_up_name(kJobKeyPrefix + name, ask_keeper);
}

}  // namespace alate
