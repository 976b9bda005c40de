#include "process/accounting/owner_table.h"

#include <gtest/gtest.h>

#include <set>

namespace alate {
namespace {

constexpr size_t kMaxMemoryBytes = 1 << 30;
constexpr NodeId kClient = 7;
constexpr GlobalId kTask{kClient, 100};

std::set<OwnerPtr> find_owners(OwnerTable& table, GlobalId task, uint32_t attempt) {
  const std::vector<OwnerPtr> owners = table.list_attempt_owners(task, attempt);
  return {owners.begin(), owners.end()};
}

TEST(OwnerTableTest, ListsEveryOwnerOfOneAttempt) {
  OwnerTable table(kMaxMemoryBytes);
  std::vector<OwnerPtr> owners;
  owners.reserve(10'000);
  for (uint64_t serial = 0; serial < 10'000; ++serial)
    owners.push_back(table.intern_owner({.task = {kClient, serial}, .attempt = 1}));
  const OwnerPtr other_scope = table.intern_owner({.scope = 3, .task = kTask, .attempt = 1});
  const OwnerPtr second_attempt = table.intern_owner({.task = kTask, .attempt = 2});

  EXPECT_NE(other_scope, owners[kTask.serial]);
  EXPECT_EQ(find_owners(table, kTask, 1), (std::set<OwnerPtr>{owners[kTask.serial], other_scope}));
  EXPECT_EQ(find_owners(table, kTask, 2), std::set<OwnerPtr>{second_attempt});
  EXPECT_TRUE(find_owners(table, kTask, 3).empty());
  for (const OwnerPtr& owner : owners) ASSERT_EQ(table.intern_owner(owner->get_id()), owner);
}

TEST(OwnerTableTest, ReplacesAnExpiredOwner) {
  OwnerTable table(kMaxMemoryBytes);
  const OwnerId id{.task = kTask, .attempt = 1};
  table.intern_owner(id);
  EXPECT_TRUE(find_owners(table, kTask, 1).empty());
  const OwnerPtr owner = table.intern_owner(id);
  EXPECT_EQ(table.intern_owner(id), owner);
  EXPECT_EQ(table.list_owners(), std::vector<OwnerPtr>{owner});
}

TEST(OwnerTableTest, DetectsAClientWithoutOwners) {
  OwnerTable table(kMaxMemoryBytes);
  const OwnerPtr other_client = table.intern_owner({.client = kClient + 1});
  table.intern_owner({.client = kClient, .user = "first"});
  EXPECT_FALSE(table.may_have_owners(kClient));
  OwnerPtr owner = table.intern_owner({.client = kClient, .user = "second"});
  EXPECT_TRUE(table.may_have_owners(kClient));
  owner.reset();
  EXPECT_FALSE(table.may_have_owners(kClient));
}

}  // namespace
}  // namespace alate
