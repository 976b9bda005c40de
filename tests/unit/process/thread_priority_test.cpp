#include "process/workers/thread_priority.h"

#include <gtest/gtest.h>
#include <sys/resource.h>

#include <future>

namespace alate {
namespace {

int get_niceness() { return getpriority(PRIO_PROCESS, 0); }

template <typename Function>
auto run_in_thread(Function function) {
  return std::async(std::launch::async, function).get();
}

TEST(ThreadBoost, AppliesIfPermittedAndIsNotInherited) {
  const int niceness = get_niceness();
  const int permitted_niceness = run_in_thread([&] {
    setpriority(PRIO_PROCESS, 0, niceness - 10);
    return get_niceness();
  });
  run_in_thread([&] {
    set_thread_boosted(true);
    EXPECT_EQ(get_niceness(), niceness == 0 ? permitted_niceness : niceness);
    EXPECT_EQ(run_in_thread(get_niceness), niceness);
    set_thread_boosted(false);
    EXPECT_EQ(get_niceness(), niceness);
  });
}

}  // namespace
}  // namespace alate
