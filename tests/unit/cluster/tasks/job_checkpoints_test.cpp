#include <random>

#include "cluster/timing.h"
#include "unit/cluster/counted_handle.h"
#include "unit/cluster/tasks/model_map_job.h"
#include "unit/cluster/tasks/task_cluster.h"
#include "unit/golden_file.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

constexpr char kName[] = "batch";
/// Its 100 tasks finish evenly over a minute.
constexpr TaskScript kLongMap{.nested_count = 100, .map_count = 1, .map_task_time = 60s};

struct InertProcesses final : AttemptProcesses {
  void permit_effects() override {}
  void kill_processes() override {}
};

/// Chains of processes of a job's own attempt, which spawn each other and start tasks that leave
/// children behind. A spawn is in transit for some time, and is delivered only to a running node.
class ModelWorkers {
 public:
  ModelWorkers(TaskCluster& cluster, JobRun& run)
      : cluster_(cluster), network_(cluster.network), run_(run), id_{run.get_job_task(), 1} {}

  /// Call on the node of the job's main process, or of a worker.
  void spawn_worker(TaskNode& parent, uint64_t hop_count) {
    TaskNode& child = draw_server(parent);
    join_attempt(parent, child.get_id());
    ++parent.pending_spawn_counts[id_];
    deliver_spawn(parent, child, hop_count);
  }

  /// The oracle: the workers, their tasks and all that those have started.
  size_t count_outstanding() const {
    size_t count = task_count_;
    for (const TaskNode* server : cluster_.servers) {
      for (const auto* counts : {&server->process_counts, &server->pending_spawn_counts}) {
        for (const auto& [id, process_count] : *counts)
          count += id == id_ || started_tasks_.contains(id.task) ? process_count : 0;
      }
    }
    return count - 1;  // The main process.
  }

 private:
  /// Most are shorter than a round of the detector.
  Duration draw_time() { return network_.draw_duration({}, network_.draw_boolean(0.9) ? 2ms : 1s); }
  TaskNode& draw_server(const TaskNode& excluded) {
    TaskNode* server = network_.draw_element(cluster_.servers);
    return server != &excluded ? *server : draw_server(excluded);
  }
  void join_attempt(TaskNode& node, NodeId destination) {
    node.executor.join_attempt(id_, std::make_unique<InertProcesses>(), destination);
    if (node.get_id() == id_.task.node) run_.find_checkpointer()->record_remote_process();
  }

  void deliver_spawn(TaskNode& parent, TaskNode& child, uint64_t hop_count) {
    parent.node.endpoint.start_timer(draw_time(), [this, &parent, &child, hop_count] {
      if (!child.node.is_running()) return deliver_spawn(parent, child, hop_count);
      --parent.pending_spawn_counts[id_];
      ++child.process_counts[id_];
      network_.run_on_node(child.node, [&] {
        join_attempt(child, kNoNode);
        child.node.endpoint.start_timer(draw_time(), [this, &child, hop_count] {
          if (hop_count > 0) spawn_worker(child, hop_count - 1);
          if (hop_count == 0 && network_.draw_boolean(0.5)) start_task(child);
          --child.process_counts[id_];
        });
      });
    });
  }

  void start_task(TaskNode& caller) {
    const auto group = std::make_shared<TaskGroup>();
    group->procedure = TaskScript{.time_before_effect = network_.draw_duration({}, 3s),
                                  .child_node = draw_server(caller).get_id()}
                           .encode();
    group->pinned_node = caller.get_id();
    group->parent = id_;
    group->request_parent_claim = [] {};
    group->on_done = [this] { --task_count_; };
    group->add_task({}, "");
    ++task_count_;
    caller.executor.track_attempt(id_, std::make_unique<InertProcesses>());
    caller.dispatcher.submit_group(group);
    started_tasks_.insert({caller.get_id(), group->first_serial});
  }

  TaskCluster& cluster_;
  SimulatedNetwork& network_;
  JobRun& run_;
  const AttemptId id_;
  size_t task_count_ = 0;  // Of the unfinished ones.
  std::set<GlobalId> started_tasks_;
};

class JobCheckpoints : public testing::Test {
 protected:
  void submit_job(TaskScript script, bool is_idempotent = false) {
    script.job_number = 1;
    thunk_ = script.encode().bytes;
    ASSERT_FALSE(cluster_.wait_for_result<std::optional<Failure>>([&](const auto& on_done) {
      get_client().submit_job({.name = kName, .is_idempotent = is_idempotent}, {thunk_}, on_done);
    }));
    network_.run_for(100ms);
  }
  JobClient& get_client() const { return cluster_.client->jobs.get_client(); }
  JobReport query_job() {
    return std::get<JobReport>(cluster_.wait_for_result<JobClient::QueryResult>(
        [&](const auto& on_done) { get_client().wait_for_result(kName, {}, on_done); }));
  }
  JobRecord get_job() { return query_job().record; }
  TaskNode& get_runner() { return cluster_.get_node(get_job().run.node); }
  JobRun& get_run() { return *get_runner().jobs.get_runner().find_executing_run(kName); }
  size_t count_checkpoint_files() {
    return cluster_.storage.quorum.get_state()
        .list_entries({"file/job/checkpoint/"})
        .entries.size();
  }
  size_t count_started_tasks() const {
    size_t count = 0;
    for (const TaskNode* server : cluster_.servers) count += server->started_count;
    return count;
  }
  void drain_runner() {
    TaskNode& runner = get_runner();
    runner.node.membership.set_draining(true);
    std::vector<std::string> remaining;
    ASSERT_TRUE(network_.run_until([&] {
      runner.jobs.get_runner().continue_drain(remaining);
      return runner.jobs.get_runner().get_run_count() == 0;
    }));
    runner.node.membership.set_draining(false);
    network_.run_for(100ms);
  }
  /// Waits for the job's end, and returns its record.
  JobRecord expect_right_result() {
    for (int second = 0; second < 600 && get_job().state == JobState::kRunning; ++second)
      network_.run_for(1s);
    const JobReport report = query_job();
    EXPECT_EQ(report.record.state, JobState::kReturned);
    EXPECT_EQ(report.result.bytes, thunk_);
    return report.record;
  }
  void expect_no_checkpoint(std::string_view obstacle) {
    network_.run_for(20s);
    EXPECT_EQ(get_job().checkpoint_obstacle, obstacle);
    EXPECT_EQ(count_checkpoint_files(), 0);
  }
  void expect_new_checkpoint() {
    network_.run_for(2s);
    EXPECT_EQ(get_job().checkpoint_obstacle, "");
    EXPECT_EQ(count_checkpoint_files(), 1);
  }

  const CountedHandle handle_{{}};
  TaskCluster cluster_{5};
  SimulatedNetwork& network_ = cluster_.network;
  Bytes thunk_;
};

TEST_F(JobCheckpoints, LetAJobRepeatOnlyItsLatestTasksAfterACrash) {
  submit_job({.nested_count = 100, .map_count = 3, .map_task_time = 60s});
  ASSERT_TRUE(network_.run_until([&] { return count_started_tasks() > 150; }, 2min));
  network_.run_for(30s);
  const uint64_t earlier_count = get_job().progress.completed;
  ASSERT_GT(earlier_count, 120);
  network_.run_for(10s);
  network_.crash_node(get_runner().node);
  network_.run_for(6s);
  EXPECT_GE(get_job().progress.completed, earlier_count);
  const JobRecord job = expect_right_result();
  EXPECT_EQ(job.run_number, 2);
  EXPECT_EQ(job.resume_count, 1);
  EXPECT_EQ(job.progress, (TaskCounts{300, 300}));
  EXPECT_EQ(job.inline_log, ModelMapJob::format_log(3));
}

TEST_F(JobCheckpoints, AreTakenByADrain) {
  submit_job(kLongMap);
  for (uint64_t drain_count = 1; drain_count <= 3; ++drain_count) {
    network_.run_for(4s);
    const uint64_t completed_count = get_job().progress.completed;
    drain_runner();
    EXPECT_EQ(get_job().resume_count, drain_count);
    EXPECT_GE(get_job().progress.completed, completed_count);
  }
  expect_right_result();
}

TEST_F(JobCheckpoints, AreNotTakenOfAShortJob) {
  submit_job({.nested_count = 100, .map_count = 4, .map_task_time = 1s});
  EXPECT_EQ(expect_right_result().checkpoint_number, 0);
}

TEST_F(JobCheckpoints, AreTakenOfALoopOfShortMaps) {
  submit_job({.nested_count = 4, .map_count = 2000, .map_task_time = 5ms});
  network_.run_for(6s);
  network_.crash_node(get_runner().node);
  EXPECT_EQ(expect_right_result().resume_count, 1);
}

TEST_F(JobCheckpoints, TakeAtMostATenthOfTheTime) {
  for (TaskNode* server : cluster_.servers) server->job_host.checkpoint_encoding_time = 3s;
  submit_job({.nested_count = 1000, .map_count = 1, .map_task_time = 200s});
  network_.run_for(120s);
  EXPECT_EQ(get_job().checkpoint_number, 4);
}

TEST_F(JobCheckpoints, CountEachTermOfALargeSumOnce) {
  submit_job(
      {.nested_count = 200, .map_count = 2, .map_task_time = 3s, .map_result_size = 64 << 10});
  TaskNode& runner = get_runner();
  runner.merge_time = 50ms;
  ASSERT_TRUE(network_.run_until([&] {
    const auto map = runner.latest_job_map.lock();
    return map && map->is_merging;
  }));
  drain_runner();
  EXPECT_EQ(expect_right_result().resume_count, 1);
}

TEST_F(JobCheckpoints, LeaveNoFile) {
  submit_job(kLongMap);
  network_.run_for(30s);
  EXPECT_GE(get_job().checkpoint_number, 5);
  EXPECT_EQ(count_checkpoint_files(), 1);
  expect_right_result();
  EXPECT_EQ(count_checkpoint_files(), 0);
}

TEST_F(JobCheckpoints, OfASupersededRunDoNotCommit) {
  submit_job(kLongMap);
  network_.run_for(20s);
  TaskNode& runner = get_runner();
  network_.pause_node(runner.node);
  network_.run_for(20s);
  network_.resume_node(runner.node);
  network_.run_for(20s);
  EXPECT_NE(get_job().run.node, runner.get_id());
  EXPECT_EQ(count_checkpoint_files(), 1);
  EXPECT_EQ(expect_right_result().resume_count, 1);
}

TEST_F(JobCheckpoints, EndWithTheFirstEffect) {
  submit_job(kLongMap, /*is_idempotent=*/true);
  get_runner().executor.request_claim({get_run().get_job_task(), 1});
  expect_no_checkpoint("it has begun an outside effect");
  network_.crash_node(get_runner().node);
  EXPECT_EQ(expect_right_result().resume_count, 0);
}

TEST_F(JobCheckpoints, WaitForAnotherProcess) {
  submit_job(kLongMap);
  get_run().find_checkpointer()->record_remote_process();
  const AttemptId id{get_run().get_job_task(), 1};
  TaskNode& server = *cluster_.servers[&get_runner() == cluster_.servers[0] ? 1 : 0];
  get_runner().executor.join_attempt(id, std::make_unique<InertProcesses>(), server.get_id());
  server.process_counts[id] = 1;
  expect_no_checkpoint(kOtherProcessObstacle);
  server.process_counts[id] = 0;
  expect_new_checkpoint();
}

// Each seed spawns workers from the main process at random times, and pauses and slows servers.
TEST(JobCheckpointModel, OmitsNoProcessTaskOrSpawn) {
  for (uint64_t seed = 1; seed <= 40 && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Timing timing = kDefaultTiming;
    timing.job_checkpoint_interval = 100ms;
    TaskCluster cluster(5, 0, seed, timing);
    SimulatedNetwork& network = cluster.network;
    const TaskScript script{
        .job_number = 1, .nested_count = 4, .map_count = 1000, .map_task_time = 1s};
    ASSERT_FALSE(cluster.wait_for_result<std::optional<Failure>>([&](const auto& on_done) {
      cluster.client->jobs.get_client().submit_job({.name = kName}, script.encode(), on_done);
    }));
    network.run_for(1s);
    const auto find_run = [](TaskNode* server) {
      return server->jobs.get_runner().find_executing_run(kName);
    };
    TaskNode& runner = **std::ranges::find_if(cluster.servers, find_run);
    ModelWorkers workers(cluster, *find_run(&runner));
    size_t checkpoint_count = 0;
    runner.job_host.on_checkpoint = [&](const JobCheckpoint& /*checkpoint*/) {
      ++checkpoint_count;
      EXPECT_EQ(workers.count_outstanding(), 0);
    };
    for (int round = 0; round < 12; ++round) {
      network.run_on_node(runner.node,
                          [&] { workers.spawn_worker(runner, network.draw_integer(60)); });
      network.run_for(network.draw_duration({}, 1s));
      TaskNode& server = *network.draw_element(cluster.servers);
      if (&server != &runner && network.draw_boolean(0.3)) {
        network.pause_node(server.node);
        network.run_for(network.draw_duration(1s, 9s));
        network.resume_node(server.node);
      }
      const size_t earlier_count = checkpoint_count;
      for (int step = 0; step < 600 && checkpoint_count == earlier_count; ++step) {
        const NodeId slow_node = network.draw_element(cluster.servers)->get_id();
        network.stall_link(runner.get_id(), slow_node, network.draw_duration({}, 200ms));
        network.run_for(200ms);
      }
      ASSERT_GT(checkpoint_count, earlier_count) << "the end of the workers was never detected";
    }
  }
}

TEST_F(JobCheckpoints, ContinueAfterTheExitOfAWorkersNode) {
  submit_job(kLongMap);
  TaskNode& server = *cluster_.servers[&get_runner() == cluster_.servers[0] ? 1 : 0];
  get_run().find_checkpointer()->record_remote_process();
  get_runner().executor.join_attempt({get_run().get_job_task(), 1},
                                     std::make_unique<InertProcesses>(), server.get_id());
  network_.pause_node(server.node);
  expect_no_checkpoint("a server that may have its processes does not answer");
  network_.resume_node(server.node);
  network_.stop_node(server.node);
  network_.run_for(10s);
  expect_new_checkpoint();
}

TEST_F(JobCheckpoints, WaitForASilentNodeOnlyIfItGotAProcessSinceTheLastProof) {
  submit_job({.nested_count = 4, .map_count = 1000, .map_task_time = 1s});
  TaskNode& runner = get_runner();
  TaskNode& server = *cluster_.servers[&runner == cluster_.servers[0] ? 1 : 0];
  JobRun& run = get_run();
  const auto get_obstacle_after_event = [&](NodeId destination) {
    run.find_checkpointer()->record_remote_process();
    runner.executor.join_attempt({run.get_job_task(), 1}, std::make_unique<InertProcesses>(),
                                 destination);
    network_.run_for(30s);
    return get_job().checkpoint_obstacle;
  };
  EXPECT_EQ(get_obstacle_after_event(server.get_id()), "");
  network_.pause_node(server.node);
  EXPECT_EQ(get_obstacle_after_event(kNoNode), "");
  EXPECT_EQ(get_obstacle_after_event(server.get_id()),
            "a server that may have its processes does not answer");
}

TEST_F(JobCheckpoints, WaitForAnotherTask) {
  submit_job(kLongMap);
  const auto group = std::make_shared<TaskGroup>();
  group->procedure = TaskScript{1h}.encode();
  group->parent = AttemptId{get_run().get_job_task(), 1};
  group->add_task({}, "");
  get_runner().dispatcher.submit_group(group);
  expect_no_checkpoint("it has an unfinished task outside its map");
  get_runner().dispatcher.cancel_group(group);
  expect_new_checkpoint();
}

TEST_F(JobCheckpoints, WaitForANodeBoundObject) {
  submit_job(kLongMap);
  FakeJobHost& host = get_runner().job_host;
  host.process_references = {&handle_};
  expect_no_checkpoint("it reaches a shared cell, port or task that its thunk does not reach");
  host.process_references.clear();
  expect_new_checkpoint();
}

TEST_F(JobCheckpoints, WaitForDiskSpaceWhileTheJobContinues) {
  const auto set_capacity = [&](uint64_t byte_count) {
    for (auto& [machine, drive] : cluster_.storage.drives) drive.capacity_bytes = byte_count;
  };
  submit_job({.nested_count = 100, .map_count = 1, .map_task_time = 60s, .map_result_size = 4096});
  set_capacity(0);
  network_.run_for(20s);
  EXPECT_TRUE(get_job().checkpoint_obstacle.starts_with("its checkpoint cannot be stored"));
  EXPECT_GT(get_job().progress.completed, 20);
  set_capacity(SimulatedDrive().capacity_bytes);
  expect_right_result();
}

TEST_F(JobCheckpoints, OfAnotherWireVersionAreNotUsed) {
  submit_job(kLongMap);
  get_runner().job_host.checkpoint_version = 2;
  network_.run_for(20s);
  network_.crash_node(get_runner().node);
  EXPECT_EQ(expect_right_result().resume_count, 0);
  EXPECT_EQ(count_checkpoint_files(), 0);
}

TEST_F(JobCheckpoints, NeverFailAJobThatCouldStartAgain) {
  for (TaskNode* server : cluster_.servers) {
    server->fails_resumed_jobs = true;
    server->job_host.raised_value.is_node_down = true;
  }
  submit_job(kLongMap);
  network_.run_for(20s);
  network_.crash_node(get_runner().node);
  expect_right_result();
}

class JobRetries : public JobCheckpoints {
 protected:
  /// Every run raises a node-down error, and one server is cut off.
  void submit_job_in_outage() {
    network_.isolate_node(cluster_.servers.back()->get_id());
    network_.run_for(10s);
    for (TaskNode* server : cluster_.servers) {
      server->fails_jobs = true;
      server->job_host.raised_value = {.is_node_down = true, .is_dataset_error = true};
    }
    submit_job(kLongMap);
  }
};

TEST_F(JobRetries, EndAfterTenRunsInAnOutage) {
  submit_job_in_outage();
  network_.run_for(4min);
  EXPECT_EQ(get_job().state, JobState::kRunning);
  network_.run_for(2min);
  EXPECT_EQ(get_job().state, JobState::kRaised);
  EXPECT_EQ(get_job().run_number, 10);
}

TEST_F(JobRetries, InAnOutageLeaveThreeRunsForTheTimeAfterIt) {
  submit_job_in_outage();
  network_.run_for(40s);
  const uint64_t run_count = get_job().run_number;
  ASSERT_GT(run_count, 3);
  network_.heal_partitions();
  network_.run_for(1min);
  EXPECT_EQ(get_job().state, JobState::kRaised);
  EXPECT_GE(get_job().run_number, run_count + 3);
}

TEST_F(JobCheckpoints, AreResumedOnlyOnAServerWithMemoryForThem) {
  submit_job({.nested_count = 100, .map_count = 1, .map_task_time = 60s, .map_result_size = 4096});
  network_.run_for(22s);
  TaskNode& runner = get_runner();
  for (TaskNode* server : cluster_.servers) server->job_host.free_byte_count = 4096;
  network_.crash_node(runner.node);
  network_.run_for(20s);
  EXPECT_EQ(get_job().run_number, 1);
  TaskNode& server = *cluster_.servers[&runner == cluster_.servers[0] ? 1 : 0];
  server.job_host.free_byte_count = 1 << 20;
  EXPECT_EQ(expect_right_result().run.node, server.get_id());
}

TEST_F(JobCheckpoints, GiveTheirSpaceToTheJob) {
  submit_job(kLongMap);
  network_.run_for(20s);
  ASSERT_EQ(count_checkpoint_files(), 1);
  EXPECT_TRUE(get_run().release_checkpoint_space());
  network_.run_for(20s);
  EXPECT_EQ(count_checkpoint_files(), 0);
  EXPECT_FALSE(get_run().release_checkpoint_space());
  network_.crash_node(get_runner().node);
  EXPECT_EQ(expect_right_result().resume_count, 0);
}

TEST_F(JobCheckpoints, ThatAreUnreadableAreNotUsed) {
  submit_job({.nested_count = 100, .map_count = 1, .map_task_time = 60s, .map_result_size = 4096});
  network_.run_for(22s);
  network_.crash_node(get_runner().node);
  for (auto& [machine, drive] : cluster_.storage.drives)
    std::erase_if(drive.files, [](const auto& file) {
      return file.first.starts_with("replicas/") && file.second.size() > 4 * kMaxInlineFileSize;
    });
  const JobRecord job = expect_right_result();
  EXPECT_EQ(job.run_number, 3);
  EXPECT_EQ(job.resume_count, 0);
}

TEST(JobCheckpointEncoding, MatchesTheWireVersion) {
  JobCheckpoint checkpoint{{"process"}, "log", true, "writers", {2, 1}, true, 300};
  checkpoint.finished_tasks.append_result(1, {"first"});
  checkpoint.finished_tasks.append_result(200, {"second"});
  const Bytes encoding = checkpoint.encode().bytes;
  EXPECT_EQ(encoding, read_wire_golden_file("checkpoint.bin", encoding)) << kWireChangeAdvice;
}

TEST(JobCheckpointEncoding, RoundTripsAndRejectsDamageWithDecodeErrors) {
  const CountedHandle handle({1, 2});
  std::mt19937_64 random(1);
  for (int round = 0; round < 2000; ++round) {
    const auto draw_payload = [&] {
      return Payload{Bytes(random() % 5, 'a'),
                     {.references = std::vector<BoundReference>(random() % 3, &handle)}};
    };
    JobCheckpoint checkpoint{.process = draw_payload(), .log = "log", .task_count = random() % 20};
    std::vector<FinishedTask> tasks;
    for (size_t index = random() % 3; index < checkpoint.task_count; index += 1 + random() % 3)
      checkpoint.finished_tasks.append_result(index,
                                              tasks.emplace_back(index, draw_payload()).result);
    Payload encoding = checkpoint.encode();
    const auto is_same_task = [](const FinishedTask& left, const FinishedTask& right) {
      return left.index == right.index && left.result.bytes == right.result.bytes &&
             left.result.dependencies.references == right.result.dependencies.references;
    };
    ASSERT_TRUE(std::ranges::equal(JobCheckpoint::decode(encoding).finished_tasks.list_tasks(),
                                   tasks, is_same_task));
    encoding.bytes[random() % encoding.bytes.size()] = static_cast<char>(random());
    try {
      const JobCheckpoint damaged = JobCheckpoint::decode(encoding);
      for (const FinishedTask& task : damaged.finished_tasks.list_tasks())
        ASSERT_LT(task.index, damaged.task_count);
    } catch (const DecodeError&) {
      continue;
    }
  }
}

}  // namespace
}  // namespace alate
