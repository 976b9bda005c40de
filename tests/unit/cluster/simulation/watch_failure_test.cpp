#include <random>

#include "unit/cluster/simulation/scripted_scenario.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

constexpr size_t kWatcherCount = 16;
constexpr size_t kWatchCount = 4 * WatchTable::kStepSize;

/// Processes on server 0 hold so many watches on server 1 that they fail in several steps.
class WatchFailureScenario : public ScriptedScenario, public testing::WithParamInterface<int> {
 protected:
  WatchFailureScenario() {
    std::mt19937 generator(GetParam());
    while (watchers_.size() < kWatcherCount) watchers_.push_back(create_process(get_server(0)));
    for (size_t index = 0; index < kWatchCount; ++index) {
      ModelProcess& watcher = get_process(watchers_[generator() % kWatcherCount]);
      const SignalKind kind = generator() % 2 == 0 ? SignalKind::kLink : SignalKind::kMonitor;
      get_node(get_server(0)).start_watch(watcher, kind, create_process(get_server(1)));
    }
    network_.run_for(1s);
  }

  void TearDown() override {
    network_.run_for(500ms);
    EXPECT_EQ(count_watches(), 0);
    EXPECT_EQ(get_node(get_server(0)).get_signal_service().get_watches().get_watch_count(), 0);
    network_.heal_partitions();
    network_.run_for(10s);
    for (const auto& [pid, target] : get_node(get_server(1)).get_processes())
      ASSERT_TRUE(target.watchers.empty() && target.watches.empty());
    ScriptedScenario::TearDown();
  }

  size_t count_watches() {
    size_t count = 0;
    for (const GlobalId watcher : watchers_) count += get_process(watcher).watches.size();
    return count;
  }
  void run_in_short_steps_until(const std::function<bool()>& predicate) {
    for (const Instant end = network_.get_now() + 4s; !predicate(); network_.run_for(20us))
      ASSERT_LT(network_.get_now(), end);
  }

  std::vector<GlobalId> watchers_;
};

TEST_P(WatchFailureScenario, StepsAreBounded) {
  network_.isolate_node(get_server(1));
  run_in_short_steps_until([&] { return count_watches() < kWatchCount; });
  EXPECT_GT(count_watches(), kWatchCount / 2);
}

TEST_P(WatchFailureScenario, WatchesFailThoughTheirWatcherLeavesBetweenTwoSteps) {
  ASSERT_TRUE(start_migration(watchers_[0], get_server(2)));
  Migration& destination = get_node(get_server(2)).get_migration();
  run_in_short_steps_until([&] { return destination.get_prepared_count() == 1; });
  network_.run_for(network_.conditions.min_delay - 40us * (GetParam() + 1));
  ModelNode& source = get_node(get_server(0));
  Endpoint& endpoint = source.get_node().endpoint;
  endpoint.fence_epoch(get_server(1), endpoint.get_epoch(get_server(1)));
  run_in_short_steps_until([&] { return source.find_process(watchers_[0]) == nullptr; });
  EXPECT_FALSE(get_process(watchers_[1]).watches.empty());
}

INSTANTIATE_TEST_SUITE_P(Seeds, WatchFailureScenario, testing::Range(0, 3));

}  // namespace
}  // namespace alate
