#include "base/background_thread.h"

#include <gtest/gtest.h>
#include <pthread.h>

#include <csignal>
#include <future>
#include <thread>

namespace alate {
namespace {

using namespace std::chrono_literals;

TEST(BackgroundThread, StartsDetachedAndWithSignalsBlocked) {
  const auto state = std::make_shared<std::promise<std::pair<int, int>>>();
  auto result = state->get_future();
  start_background_thread("test", [state] {
    pthread_attr_t attributes;
    int detach_state = 0;
    pthread_getattr_np(pthread_self(), &attributes);
    pthread_attr_getdetachstate(&attributes, &detach_state);
    pthread_attr_destroy(&attributes);
    sigset_t signals;
    pthread_sigmask(SIG_BLOCK, nullptr, &signals);
    state->set_value({detach_state, sigismember(&signals, SIGTERM)});
  });
  EXPECT_EQ(result.get(), std::pair(int{PTHREAD_CREATE_DETACHED}, 1));
}

TEST(NodeCallbacks, CancellationDisablesOnlyEarlierCallbacks) {
  int call_count = 0;
  const auto earlier = bind_to_node([&] { call_count += 1; });
  earlier();
  cancel_node_callbacks();
  earlier();
  bind_to_node([&] { call_count += 10; })();
  EXPECT_EQ(call_count, 11);
}

TEST(NodeCallbacks, CancellationAwaitsRunningCallbackAndDisablesItsSuccessor) {
  std::promise<void> start;
  std::function<void()> successor;
  const std::jthread thread(bind_to_node([&] {
    start.set_value();
    std::this_thread::sleep_for(20ms);
    successor = bind_to_node([] { ADD_FAILURE() << "the successor has run"; });
  }));
  start.get_future().wait();
  cancel_node_callbacks();
  ASSERT_TRUE(successor);
  successor();
}

}  // namespace
}  // namespace alate
