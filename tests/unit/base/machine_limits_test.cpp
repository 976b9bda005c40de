#include <gtest/gtest.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>

#include "base/machine_cores.h"
#include "base/machine_memory.h"

namespace alate {
namespace {

namespace fs = std::filesystem;

constexpr int64_t kGib = int64_t{1} << 30;

class MachineMemoryTest : public testing::Test {
 protected:
  MachineMemoryTest() {
    write_file("proc/meminfo",
               "MemTotal:   16777216 kB\nMemFree: 1 kB\nMemAvailable:  12582912 kB");
  }
  ~MachineMemoryTest() override { fs::remove_all(root_); }

  void write_file(const std::string& path, const std::string& text) const {
    fs::create_directories((root_ / path).parent_path());
    std::ofstream(root_ / path) << text << '\n';
  }
  void write_size(const std::string& path, int64_t size_gib) const {
    write_file("sys/fs/cgroup/" + path, std::to_string(size_gib * kGib));
  }
  void expect_memory(int64_t total_gib, int64_t available_gib) const {
    const MachineMemory memory = read_machine_memory(root_);
    EXPECT_EQ(memory.total_bytes, total_gib * kGib);
    EXPECT_EQ(memory.available_bytes, available_gib * kGib);
  }

  const fs::path root_ = fs::temp_directory_path() / ("alate-memory-" + std::to_string(getpid()));
};

TEST_F(MachineMemoryTest, IsPhysicalWithoutALimit) {
  expect_memory(16, 12);
  write_file("proc/self/cgroup", "4:memory:/\n0::/user.slice");
  write_file("sys/fs/cgroup/user.slice/memory.max", "max");
  write_file("sys/fs/cgroup/memory/memory.limit_in_bytes", "9223372036854771712");
  expect_memory(16, 12);
}

TEST_F(MachineMemoryTest, FollowsTheLimitOfASystemdServiceAndIgnoresItsPageCache) {
  write_file("proc/self/cgroup", "0::/system.slice/alate.service");
  write_size("system.slice/alate.service/memory.max", 4);
  write_size("system.slice/alate.service/memory.current", 3);
  write_file("sys/fs/cgroup/system.slice/alate.service/memory.stat",
             "anon 5\ninactive_file 1073741824\nactive_file 1073741824");
  expect_memory(4, 3);
}

TEST_F(MachineMemoryTest, FollowsTheTightestAncestor) {
  write_file("proc/self/cgroup", "0::/parent/child");
  write_size("parent/child/memory.max", 8);
  write_size("parent/memory.high", 6);
  write_size("parent/memory.current", 5);
  expect_memory(6, 1);
}

TEST_F(MachineMemoryTest, FollowsTheLimitOfAContainer) {
  write_file("proc/self/cgroup", "0::/");
  write_size("memory.max", 2);
  expect_memory(2, 2);
}

TEST_F(MachineMemoryTest, FollowsAVersion1GroupWhosePathIsOutsideTheMount) {
  write_file("proc/self/cgroup", "5:cpu,cpuacct:/other\n4:memory:/docker/1f2e\n0::/");
  write_size("memory/memory.limit_in_bytes", 3);
  write_size("memory/memory.usage_in_bytes", 2);
  write_file("sys/fs/cgroup/memory/memory.stat", "total_inactive_file 1073741824");
  expect_memory(3, 2);
}

using CoreQuotaTest = MachineMemoryTest;

TEST_F(CoreQuotaTest, IsTheTightestOfAnyAncestorRoundedUp) {
  write_file("proc/self/cgroup", "0::/parent/child");
  write_file("sys/fs/cgroup/cpu.max", "max 100000");
  EXPECT_EQ(read_core_quota(root_), SIZE_MAX);
  write_file("sys/fs/cgroup/parent/child/cpu.max", "400000 100000");
  EXPECT_EQ(read_core_quota(root_), 4);
  write_file("sys/fs/cgroup/parent/cpu.max", "75000 50000");
  EXPECT_EQ(read_core_quota(root_), 2);
}

TEST_F(CoreQuotaTest, IsReadFromVersion1) {
  write_file("proc/self/cgroup", "6:cpuset:/other\n5:cpu,cpuacct:/docker/1f2e\n0::/");
  write_file("sys/fs/cgroup/cpu/cpu.cfs_period_us", "100000");
  write_file("sys/fs/cgroup/cpu/cpu.cfs_quota_us", "-1");
  EXPECT_EQ(read_core_quota(root_), SIZE_MAX);
  write_file("sys/fs/cgroup/cpu/cpu.cfs_quota_us", "20000");
  EXPECT_EQ(read_core_quota(root_), 1);
}

}  // namespace
}  // namespace alate
