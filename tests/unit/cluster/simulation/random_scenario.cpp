// What a scenario checks for each workload, under all faults:
// - Messages, calls, spawns, links, monitors, migration: order, duplicates, untold gaps, one
//   runner, no false exit, reports within 5 s of a crash. Under a single fault also: reports within
//   5 s of an isolation; no migration is still paused 2 s after a pair partition.
// - Code and segments, in every kind of payload: a checksum of all that the payload reaches; every
//   frame decodes.
// - Cells: each write once and in one order, `not-applied`, no stale read, no early collection,
//   failure within 5 s of a crash. Under a single fault also: failure within 5 s of an isolation.
// - Tasks, nested tasks and their remote processes: results, no repeated effect, `not-applied`, no
//   failure of a server's tasks without effects. Under a single fault also: the same for a client
//   that is not cut off.
// - Datasets: one value per name; a confirmed dataset is never denied or lost; a put that is
//   `not-applied` has no effect; a retired name is never put again; holders and replicas are
//   restored; no upload or replica leaks.
//   Under a single fault also: every read of a confirmed dataset by an unaffected node succeeds.
// - Jobs: one job per name, one outcome for every caller, no confirmed job or result lost, no
//   repeated effect, no failure of a job that could be rerun, every job ends, a drop frees its
//   files. A job that is resumed from a checkpoint has the result, log and task counts of an
//   uninterrupted one. Under a single fault also: no operation fails for a caller that is not cut
//   off.
// - Groups: a lookup lists every process that was a member throughout, and none that never was
//   during it; a refusal needs an outage of the catalog or of a recorded host; no record leaks.
// - Services: each key's history is linearizable; a request is applied at most once, in its
//   sender's order, and once if it is confirmed; an upgrade takes effect; a drop frees everything.
//   With the default timeouts also: no request fails for a sender that has a quorum.
//
// Every 100 ms, under all faults, the simulator checks that no link, monitor, request or cell
// operation has waited for an unreachable node for 5 s, and that no other operation has taken 15 s
// while its node reached the catalog and the stores. An outage excuses a failed task, operation on
// a job, dataset, group or cell, link, monitor or request only until 5 s after its end. For a
// signal, it must be an outage of or between the nodes on which the two processes have been.

#include "unit/cluster/simulation/random_scenario.h"

#include "base/mix_bits.h"
#include "cluster/timing.h"
#include "unit/cluster/simulation/deadline_checker.h"
#include "unit/cluster/simulation/workload.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

constexpr Duration kSettlingDuration = 29s;
/// That of Joiner.
constexpr Duration kReconnectionInterval = 3s;

/// With it, requests to a service fail, streams are forgotten and shards move during the faults.
constexpr Timing kShortServiceTiming{
    .service_outage_timeout = 1s, .service_stream_lifetime = 300ms, .shard_move_delay = 500ms};

class RandomScenario {
 public:
  /// A quarter of the seeds put about three servers on each machine.
  RandomScenario(uint64_t seed, size_t server_count, const Timing& timing)
      : simulation_(seed, server_count, mix_bits(~seed) % 4 == 0 ? 2 + server_count / 3 : 0,
                    timing) {
    world_.checks_false_reports = true;
    if (seed % 4 == 0) world_.max_handoff_delay = 30ms;  // As behind a stalled worker.
  }

  ScenarioResult run_and_check(const ScenarioOptions& options) {
    if (options.blocks_datagrams) network_.conditions.datagram_loss_probability = 1;
    for (size_t count = network_.draw_integer(3); count > 0; --count)
      world_.owning_client = simulation_.add_client();
    network_.run_for(100ms);
    schedule_reconnection();
    FaultInjector faults(simulation_);
    if (options.caches_reads) workloads_.push_back(make_cached_read_workload(simulation_, faults));
    if (options.runs_jobs) workloads_.push_back(make_job_workload(simulation_, faults));
    if (options.has_pool) {
      for (const auto make_workload :
           {make_task_workload, make_dataset_workload, make_job_workload})
        workloads_.push_back(make_workload(simulation_, faults));
    }
    if (options.uses_services) workloads_.push_back(make_service_workload(simulation_, faults));
    select_workloads(faults);
    const Duration load_duration = network_.draw_boolean(0.2) ? 24s : 12s;
    faults.schedule_faults(load_duration);
    if (options.has_pool) {
      faults.schedule_pool(load_duration);
      delay_attempts();
    }
    for (const auto& workload : workloads_) schedule_operation(*workload, 10ms);
    simulation_.run_receivers(load_duration);
    is_load_running_ = false;
    network_.conditions.loss_probability = 0;
    world_.storage.quorum.failure_probability = 0;
    simulation_.run_receivers(kSettlingDuration);
    finish_queued_migrations();

    simulation_.check_quiescent_state();
    world_.history.check(
        faults.get_profile() != FaultProfile::kBrokenConnections || world_.node_down_count == 0,
        "P5: a broken connection was reported as node-down");
    network_.heal_partitions();
    simulation_.restart_stopped_machines();
    simulation_.reconnect_clients();
    simulation_.run_receivers(2s);
    world_.history.check(network_.run_until_converged(), "membership: the lists did not converge");
    simulation_.check_losses(/*allows_backlogs=*/false);
    for (const auto& workload : workloads_) workload->check_final_state();
    simulation_.check_cleanup();
    ScenarioResult result = make_result();
    if (options.runs_jobs) result.event_counts["resumed jobs"] = world_.resumed_jobs.size();
    for (const auto& node : simulation_.get_nodes()) {
      if (options.has_pool)
        result.event_counts["stolen tasks"] += node->get_tasks().executor.get_stolen_count();
    }
    return result;
  }

 private:
  /// Gives the current servers queues of batch work, from which ephemeral ones can steal.
  void delay_attempts() {
    for (const auto& node : simulation_.get_nodes()) {
      node->get_tasks().start_delay = 200ms;
      node->get_tasks().service->add_time(1h);
    }
  }

  void select_workloads(const FaultInjector& faults) {
    while (workloads_.empty()) {
      for (const auto make_workload :
           {make_signal_workload, make_object_workload, make_task_workload, make_dataset_workload,
            make_job_workload, make_group_workload}) {
        if (network_.draw_boolean(make_workload == make_signal_workload ? 0.6 : 0.3)) {
          workloads_.push_back(make_workload(simulation_, faults));
        }
      }
    }
  }

  void schedule_operation(Workload& workload, Duration max_delay) {
    network_.schedule_event(network_.draw_duration({}, max_delay), [this, &workload] {
      if (is_load_running_) schedule_operation(workload, workload.start_operation());
    });
  }

  void schedule_reconnection() {
    network_.schedule_event(kReconnectionInterval, [this] {
      simulation_.reconnect_clients();
      schedule_reconnection();
    });
  }

  uint64_t count_migrations() const {
    uint64_t count = 0;
    for (const auto& node : simulation_.get_nodes())
      count += node->get_migration().get_arrival_count();
    return count;
  }

  /// In a large cluster, one process may still be serving hundreds of `migrate!` requests in turn.
  /// Runs on only while each second completes a migration, and for no more than were requested.
  void finish_queued_migrations() {
    const uint64_t max_count = count_migrations() + world_.pids.size();
    for (uint64_t count = 0; count != count_migrations() && count <= max_count;) {
      count = count_migrations();
      simulation_.run_receivers(1s);
    }
  }

  ScenarioResult make_result() const {
    uint64_t moved_cell_count = 0;
    for (const auto& node : simulation_.get_nodes())
      moved_cell_count += node->get_cells().get_migration().get_arrival_count();
    ScenarioResult result{world_.history.get_violation(),
                          network_.get_trace_hash(),
                          {{"messages", world_.delivery_count},
                           {"migrations", count_migrations()},
                           {"cell operations", world_.cell_history.get_operation_count()},
                           {"moved cells", moved_cell_count},
                           {"tasks", world_.task_count},
                           {"dataset operations", world_.dataset_operation_count},
                           {"jobs", world_.job_count},
                           {"node-down reports", world_.node_down_count}}};
    if (world_.service_request_count > 0)
      result.event_counts["service requests"] = world_.service_request_count;
    for (const auto& node : simulation_.get_nodes()) {
      for (const auto& [name, count] : node->get_cells().get_confirmation_counts())
        result.event_counts[name] += count;
    }
    return result;
  }

  Simulation simulation_;
  ModelWorld& world_ = simulation_.get_world();
  SimulatedNetwork& network_ = simulation_.get_network();
  DeadlineChecker deadline_checker_{simulation_};
  std::vector<std::unique_ptr<Workload>> workloads_;
  bool is_load_running_ = true;
};

}  // namespace

ScenarioResult run_random_scenario(const ScenarioOptions& options) {
  const size_t server_count =
      options.node_count != 0 ? options.node_count : 3 + mix_bits(options.seed) % 6;
  const Timing& timing =
      options.uses_services && options.seed % 2 == 1 ? kShortServiceTiming : ModelWorld::kTiming;
  return RandomScenario(options.seed, server_count, timing).run_and_check(options);
}

}  // namespace alate
