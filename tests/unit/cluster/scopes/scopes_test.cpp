#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "cluster/scopes/scope_service.h"
#include "unit/cluster/simulated_network.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

/// Scope services with objects in place of processes, and a model that knows every complete path.
class ScopeCluster {
 public:
  static constexpr size_t kNodeCount = 4;
  struct Process {
    size_t node_index = 0;
    ScopePath path;
    ScopePath complete_path;
    bool is_killed = false;
  };
  using ProcessPtr = std::shared_ptr<Process>;

  explicit ScopeCluster(uint64_t seed) : network(seed) {
    const auto kill_member = [](const ScopeHolder::Member& member) {
      static_cast<Process*>(member.get())->is_killed = true;
    };
    for (SimulatedNode* node : nodes)
      services.emplace_back(node->endpoint, node->membership, kill_member);
    EXPECT_TRUE(network.run_until_converged());
  }

  /// The process arrives after `delay`, also across a partition.
  void start_process(const Process& process, Duration delay = {}) {
    network.schedule_event(delay, [=, this] {
      network.run_on_node(*nodes[process.node_index], [=, this] {
        const ProcessPtr& started = processes.emplace_back(std::make_shared<Process>(process));
        services[process.node_index].get_holder().add_member(process.path, started, false);
      });
    });
  }

  /// Starts a task on each of `node_indexes`.
  GlobalId start_scope(const Process& caller, bool is_map,
                       const std::vector<size_t>& node_indexes) {
    const GlobalId id{nodes[caller.node_index]->get_id(), last_serial_ += 1 << 20};
    Process task = caller;
    task.is_killed = false;
    const auto enclosing = shorten_path(task.path, id.node);
    run_at_home(id, [=](ScopeHome& home) { home.open_scope(id.serial, is_map, enclosing); });
    task.path.push_back({id});
    task.complete_path.push_back({id});
    for (const size_t node_index : node_indexes) {
      task.node_index = node_index;
      start_process(task, 1ms);
      task.complete_path.back().task_index = ++task.path.back().task_index;
    }
    return id;
  }

  void end_scope(GlobalId id, const CancelledTasks& tasks) {
    cancellations_[id] = tasks;
    run_at_home(id, [=](ScopeHome& home) { home.end_scope(id.serial, tasks, true); });
  }

  bool is_cancelled_in_model(const Process& process) const {
    return std::ranges::any_of(process.complete_path, [this](const TaskScope& task) {
      const auto entry = cancellations_.find(task.scope);
      return entry != cancellations_.end() && entry->second.has_task(task.task_index);
    });
  }

  size_t count_killed_processes() const {
    return std::ranges::count_if(processes, [](const ProcessPtr& each) { return each->is_killed; });
  }

  SimulatedNetwork network;
  std::vector<SimulatedNode*> nodes = network.add_servers(kNodeCount);
  std::deque<ScopeService> services;
  std::vector<ProcessPtr> processes;

 private:
  void run_at_home(GlobalId id, const std::function<void(ScopeHome&)>& action) {
    const size_t index = std::ranges::find(nodes, id.node, &SimulatedNode::get_id) - nodes.begin();
    network.run_on_node(*nodes[index], [=, this] { action(services[index].get_home()); });
  }

  uint64_t last_serial_ = 0;
  std::map<GlobalId, CancelledTasks> cancellations_;
};

/// Random maps, spawns, migrations, exits, ends and partitions, within kAbandonmentTimeout.
class RandomScopeRun {
 public:
  explicit RandomScopeRun(uint64_t seed) : cluster_(seed), is_deep_(seed % 2 == 1) {}

  void run_steps() {
    // Only the inner scopes of a deep path end, because an outer one would cancel nearly all.
    for (size_t depth = 0; is_deep_ && depth < 2 * kMaxCompletePathSize; ++depth) {
      start_scope(cluster_.processes.empty() ? Process{} : *cluster_.processes.back());
      network_.run_for(2ms);
    }
    if (is_deep_) open_ids_.erase(open_ids_.begin(), open_ids_.begin() + kMaxCompletePathSize / 2);
    for (int step = 0; step < 150; ++step) {
      run_step();
      network_.run_for(network_.draw_boolean(0.05) ? network_.draw_duration(1s, 12s)
                                                   : network_.draw_duration(0ms, 2ms));
    }
    network_.heal_partitions();
    network_.run_for(40s);
  }

  void check_processes() {
    for (const auto& process : cluster_.processes) {
      ASSERT_EQ(process->is_killed, cluster_.is_cancelled_in_model(*process));
      ASSERT_LE(process->path.size(), kMaxCompletePathSize + ScopeCluster::kNodeCount);
    }
  }

  void check_release() {
    for (const GlobalId id : started_ids_) {
      if (!ended_ids_.contains(id)) cluster_.end_scope(id, {});
    }
    cluster_.processes.clear();
    network_.run_for(20s);
    for (ScopeService& service : cluster_.services) {
      EXPECT_EQ(service.get_home().get_open_count(), 0);
      EXPECT_EQ(service.get_holder().get_scope_count(), 0);
    }
  }

 private:
  using Process = ScopeCluster::Process;

  size_t draw_node_index() { return network_.draw_integer(ScopeCluster::kNodeCount); }

  void start_scope(const Process& caller) {
    std::vector<size_t> node_indexes(1 + network_.draw_integer(3));
    for (size_t& index : node_indexes) index = draw_node_index();
    open_ids_.push_back(cluster_.start_scope(caller, network_.draw_boolean(0.5), node_indexes));
    started_ids_.push_back(open_ids_.back());
  }

  void end_scope() {
    if (open_ids_.empty()) return;
    std::swap(network_.draw_element(open_ids_), open_ids_.back());
    CancelledTasks tasks;
    if (network_.draw_boolean(is_deep_ ? 0.05 : 0.2)) {
      tasks = CancelledTasks::make_all();
    } else if (network_.draw_boolean(is_deep_ ? 0.1 : 0.3)) {
      for (uint32_t index = 0; index < 3; ++index)
        tasks.append_task(index, network_.draw_boolean(0.5));
    }
    cluster_.end_scope(open_ids_.back(), tasks);
    ended_ids_.insert(open_ids_.back());
    open_ids_.pop_back();
  }

  void run_step() {
    auto& processes = cluster_.processes;
    if (!processes.empty()) std::swap(network_.draw_element(processes), processes.back());
    const bool has_process = !processes.empty() && !processes.back()->is_killed;
    Process process = has_process ? *processes.back() : Process{draw_node_index()};
    const uint64_t choice = network_.draw_integer(20);
    if (choice < 6) return start_scope(process);
    if (choice < 12) return end_scope();
    if (choice < 18) {
      if (has_process && choice < 16) processes.pop_back();  // It exits or migrates.
      process.node_index = draw_node_index();
      if (choice >= 13)
        cluster_.start_process(process, network_.draw_boolean(0.2) ? 20s : Duration(1ms));
    } else if (choice == 18) {
      const NodeId first = cluster_.nodes[draw_node_index()]->get_id();
      const NodeId second = cluster_.nodes[draw_node_index()]->get_id();
      if (first != second) network_.block_link(first, second);
    } else if (network_.draw_boolean(0.5)) {
      network_.heal_partitions();
    }
  }

  ScopeCluster cluster_;
  SimulatedNetwork& network_ = cluster_.network;
  const bool is_deep_;
  std::vector<GlobalId> open_ids_;
  std::vector<GlobalId> started_ids_;
  std::set<GlobalId> ended_ids_;
};

TEST(Scopes, KillExactlyTheProcessesOfTheModel) {
  for (uint64_t seed = 0; seed < 60 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    RandomScopeRun run(seed);
    run.run_steps();
    run.check_processes();
    run.check_release();
  }
}

TEST(Scopes, OfARunningMapEndFiveMinutesAfterTheLossOfItsHome) {
  ScopeCluster cluster(1);
  cluster.start_scope({}, /*is_map=*/true, {1, 2});
  cluster.start_scope({}, /*is_map=*/false, {1, 2, 3});
  const GlobalId finished_map = cluster.start_scope({}, /*is_map=*/true, {1, 2, 3});
  cluster.network.run_for(1s);
  cluster.end_scope(finished_map, {});
  cluster.network.run_for(1s);
  cluster.network.crash_node(*cluster.nodes[0]);
  cluster.network.run_for(kAbandonmentTimeout - 5s);
  EXPECT_EQ(cluster.count_killed_processes(), 0);
  cluster.network.run_for(20s);
  EXPECT_EQ(cluster.count_killed_processes(), 2);
}

TEST(Scopes, AreCancelledOnANodeThatReturnsAfterTheExitOfTheirHome) {
  for (const Duration outage_before_cancellation : {0s, 10s}) {
    ScopeCluster cluster(1);
    const GlobalId scope = cluster.start_scope({}, /*is_map=*/false, {1});
    cluster.start_scope({}, /*is_map=*/false, {1});
    cluster.network.run_for(1s);
    cluster.network.isolate_node(cluster.nodes[1]->get_id());
    cluster.network.run_for(outage_before_cancellation);
    cluster.end_scope(scope, CancelledTasks::make_all());
    cluster.network.run_for(1s);
    cluster.network.stop_node(*cluster.nodes[0]);
    cluster.network.run_for(20min);
    cluster.network.heal_partitions();
    cluster.network.run_for(20s);
    EXPECT_TRUE(cluster.processes.front()->is_killed);
    EXPECT_EQ(cluster.count_killed_processes(), 1);
  }
}

TEST(Scopes, OfARunningMapEndWhenItsHomeExits) {
  ScopeCluster cluster(1);
  cluster.start_scope({}, /*is_map=*/true, {1, 2});
  cluster.network.run_for(1s);
  cluster.network.stop_node(*cluster.nodes[0]);
  cluster.network.run_for(1s);
  EXPECT_EQ(cluster.count_killed_processes(), 2);
}

// An expected failure: the exit of a map's node kills a process of its tasks that is then in
// transit to a new node. That node has never heard that the map was running. The control is the
// process that arrives before the exit.
TEST(Scopes, OfARunningMapKillAProcessInTransitWhenItsHomeExits) {
  ScopeCluster cluster(1);
  cluster.start_scope({}, /*is_map=*/true, {1});
  cluster.network.run_for(1s);
  ScopeCluster::Process child = *cluster.processes.front();
  child.node_index = 2;
  cluster.start_process(child, 1ms);
  child.node_index = 3;
  cluster.start_process(child, 2s);
  cluster.network.run_for(1s);
  cluster.network.stop_node(*cluster.nodes[0]);
  cluster.network.run_for(kAbandonmentTimeout + 1min);
  ASSERT_EQ(cluster.processes.size(), 3);
  EXPECT_TRUE(cluster.processes[1]->is_killed);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(cluster.processes[2]->is_killed), "is_killed");
}

TEST(Scopes, AreCancelledInBoundedStepsAfterALongPartition) {
  constexpr size_t kTaskCount = 20000;
  ScopeCluster cluster(1);
  const GlobalId id = cluster.start_scope({}, false, std::vector<size_t>(kTaskCount, 1));
  cluster.network.run_for(1s);
  cluster.network.isolate_node(cluster.nodes[1]->get_id());
  cluster.end_scope(id, CancelledTasks::make_all());
  cluster.network.run_for(1h);
  EXPECT_EQ(cluster.count_killed_processes(), 0);
  cluster.network.heal_partitions();
  ASSERT_TRUE(cluster.network.run_until([&] { return cluster.processes[0]->is_killed; }, 1min));
  EXPECT_LT(cluster.count_killed_processes(), kTaskCount / 2);
  cluster.network.run_for(1s);
  EXPECT_EQ(cluster.count_killed_processes(), kTaskCount);
}

}  // namespace
}  // namespace alate
