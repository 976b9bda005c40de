#include <gmock/gmock.h>

#include <random>

#include "unit/cluster/storage/storage_checks.h"
#include "unit/cluster/tasks/task_cluster.h"

namespace alate {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

using Completion = std::optional<Failure>;
/// Has a value once its operation has ended.
using CompletionPtr = std::shared_ptr<std::optional<Completion>>;

class RetirementCluster : public TaskCluster {
 public:
  explicit RetirementCluster(size_t server_count, uint64_t seed = 1)
      : TaskCluster(server_count, 0, seed) {
    network.run_for(2s);
  }

  static CompletionPtr start_put(TaskNode& caller, const std::string& name, const std::string& user,
                                 const Bytes& value = "value") {
    auto result = std::make_shared<std::optional<Completion>>();
    caller.datasets.put_dataset(name, compute_content_hash(value), {value}, user, {},
                                [result](const Completion& failure) { result->emplace(failure); });
    return result;
  }
  static CompletionPtr start_retirement(TaskNode& caller, const std::string& prefix,
                                        const std::string& user = "owner") {
    auto result = std::make_shared<std::optional<Completion>>();
    caller.storage.get_retirer().retire_prefix(
        prefix, user, [result](const Completion& failure) { result->emplace(failure); });
    return result;
  }
  /// Returns the message of the failure, or "ok".
  std::string await_completion(const CompletionPtr& result) {
    network.run_until([&] { return result->has_value(); });
    return result->value() ? result->value()->message : "ok";
  }
  std::string put_as_user(const std::string& name, const std::string& user = "owner") {
    return await_completion(start_put(*client, name, user));
  }
  std::string retire_prefix(const std::string& prefix, const std::string& user = "owner") {
    return await_completion(start_retirement(*client, prefix, user));
  }

  /// The keys of all datasets, tombstones and retirements.
  std::vector<std::string> list_keys() {
    std::vector<std::string> keys;
    for (const std::string& prefix :
         {get_dataset_key(""), get_tombstone_key(""), get_retirement_key({})}) {
      for (const CatalogEntry& entry : storage.quorum.get_state().list_entries({prefix}).entries)
        keys.push_back(entry.key);
    }
    return keys;
  }
  CatalogEntry read_entry(const std::string& key) {
    return storage.quorum.get_state().get_entry(key).entries[0];
  }
  void write_entry(const std::string& key, std::optional<Bytes> value) {
    storage.quorum.get_state().commit_transaction({.writes = {{key, std::move(value)}}});
  }
  /// Starts a machine of the cluster that a forced recovery has created.
  void add_recovered_machine(const std::string& machine, const SimulatedDrive& drive) {
    storage.drives[machine] = drive;
    add_server({.name = machine, .machine = machine}).storage_host.cluster_id = 2;
  }
};

TEST(NamePrefixes, EndAtTheElementsOfAList) {
  EXPECT_THAT(list_name_prefixes("(a (b c) 1)"), ElementsAre("(a", "(a (b c)", "(a (b c) 1"));
  EXPECT_THAT(list_name_prefixes("(a . b)"), ElementsAre("(a"));
  for (const char* name : {"a", "()", "\"(a b)\"", "#(a b)", ""})
    EXPECT_THAT(list_name_prefixes(name), IsEmpty()) << name;
  EXPECT_THAT(list_name_prefixes("(a " + std::string(kMaxRetiredPrefixSize, 'b') + ")"),
              ElementsAre("(a"));
}

TEST(NamePrefixes, MatchTheElementsOfRandomListsAndSurviveTruncation) {
  const std::vector<std::string> elements = {
      "a",       "12",     "()",      "(a (b) . c)", "#(1 2)", "#f64(1.0 2.0)", R"("a) \" (")",
      R"("\\")", "|a b)|", R"(|\||)", R"(#\()",      R"(#\))", R"(#\")",        R"(#\\)",
      R"(#\|)",  "|.|",    "...",     R"(#\space)",  R"("|")", R"(|"|)",        R"(|#\\|)"};
  std::mt19937 random(1);
  for (int count = 0; count < 2000; ++count) {
    std::string name = "(";
    std::vector<std::string> expected;
    for (size_t length = 1 + random() % 10; length > 0; --length) {
      name += elements[random() % elements.size()];
      if (expected.size() < kMaxRetiredElementCount) expected.push_back(name);
      name += length == 1 ? ')' : ' ';
    }
    ASSERT_THAT(list_name_prefixes(name), testing::ElementsAreArray(expected)) << name;
    const std::string truncated = name.substr(0, random() % name.size());
    for (const std::string_view prefix : list_name_prefixes(truncated))
      ASSERT_THAT(expected, testing::Contains(prefix)) << truncated;
  }
}

TEST(Retirement, FreesLiveAndDroppedNamesForGood) {
  RetirementCluster cluster(3);
  for (const char* name : {"(day 1)", "(day 1 a)", "(day 1 . b)", "(day 10)", "(day)"})
    ASSERT_EQ(cluster.put_as_user(name), "ok");
  ASSERT_FALSE(cluster.put_dataset(*cluster.client, "(day 1 file)", Bytes(10'000, 'x')));
  ASSERT_FALSE(cluster.drop_dataset("(day 1 a)", "owner"));
  ASSERT_EQ(cluster.retire_prefix("(day 1"), "ok");
  EXPECT_THAT(cluster.list_keys(),
              ElementsAre("file/dataset/(day 10)", "file/dataset/(day)", "file/retired/(day 1)"));
  EXPECT_THAT(cluster.list_holders("(day 1 file)"), IsEmpty());
  EXPECT_THAT(cluster.fetch_dataset(*cluster.client, "(day 1)"), HasSubstr("does not exist"));
  for (const char* name : {"(day 1)", "(day 1 a)", "(day 1 new name)"}) {
    EXPECT_THAT(cluster.put_as_user(name), HasSubstr("the prefix (day 1) was retired"));
    EXPECT_THAT(cluster.put_as_user(name, "other"), HasSubstr("was retired"));
  }
  EXPECT_EQ(cluster.put_as_user("(day 11)"), "ok");
  cluster.network.run_for(2min);
  EXPECT_TRUE(is_storage_collected(cluster.storage));
}

TEST(Retirement, ChangesNothingUnlessOnlyTheCallerHasNames) {
  RetirementCluster cluster(3);
  EXPECT_THAT(cluster.retire_prefix("(a"), HasSubstr("user owner has no name"));
  ASSERT_EQ(cluster.put_as_user("(a 1)"), "ok");
  ASSERT_EQ(cluster.put_as_user("(a 2)", "other"), "ok");
  EXPECT_THAT(cluster.retire_prefix("(a"), HasSubstr("user other has the name (a 2)"));
  ASSERT_FALSE(cluster.drop_dataset("(a 2)", "other"));
  EXPECT_THAT(cluster.retire_prefix("(a"), HasSubstr("user other has the name (a 2)"));
  ASSERT_EQ(cluster.retire_prefix("(a 2", "other"), "ok");
  EXPECT_THAT(cluster.retire_prefix("(a"), HasSubstr("user other has the name (a 2)"));
  EXPECT_THAT(cluster.retire_prefix("(a 2 3"), HasSubstr("user other has retired (a 2)"));
  EXPECT_THAT(cluster.list_keys(), ElementsAre("file/dataset/(a 1)", "file/retired/(a 2)"));
}

TEST(Retirement, IsIdempotentAndReplacesThoseOfLongerPrefixes) {
  RetirementCluster cluster(3);
  for (const std::string prefix : {"(year 1", "(year 2"}) {
    ASSERT_EQ(cluster.put_as_user(prefix + " a)"), "ok");
    ASSERT_EQ(cluster.retire_prefix(prefix), "ok");
  }
  for (const char* prefix : {"(year 1", "(year", "(year", "(year 1"})
    ASSERT_EQ(cluster.retire_prefix(prefix), "ok") << prefix;
  EXPECT_THAT(cluster.list_keys(), ElementsAre("file/retired/(year)"));
  EXPECT_THAT(cluster.put_as_user("(year 1 a)"), HasSubstr("was retired"));
}

TEST(Retirement, KeepsAFeedWithinASmallShareOfTheCatalog) {
  constexpr int kDayCount = 12;
  constexpr int kNamesPerDay = 1100;  // Over a page, and half of the share.
  RetirementCluster cluster(1);
  cluster.servers[0]->storage_host.catalog_share = 500'000;
  for (int day = 0; day < kDayCount; ++day) {
    const std::string prefix = "(feed " + std::to_string(day);
    for (int index = 0; index < kNamesPerDay; ++index) {
      const std::string name = prefix + " " + std::to_string(index) + ")";
      ASSERT_EQ(cluster.put_as_user(name), "ok") << name;
      ASSERT_FALSE(day % 2 == 0 && cluster.drop_dataset(name, "owner"));
    }
    ASSERT_EQ(cluster.retire_prefix(prefix), "ok");
    cluster.network.run_for(1s);
    ASSERT_EQ(cluster.list_keys().size(), day + 1);
  }
}

TEST(Retirement, AndARacingPutOfAnotherUserNeverBothSucceed) {
  std::map<bool, int> counts_by_is_retired;
  for (uint64_t seed = 1; seed <= 60; ++seed) {
    RetirementCluster cluster(3, seed);
    ASSERT_EQ(cluster.put_as_user("(a 1)"), "ok");
    const bool has_faults = seed % 3 == 0;
    cluster.storage.quorum.failure_probability = has_faults ? 0.1 : 0;
    const CompletionPtr retirement = RetirementCluster::start_retirement(*cluster.client, "(a");
    cluster.network.run_for(cluster.network.draw_duration({}, 20ms));
    const CompletionPtr put = RetirementCluster::start_put(*cluster.servers[0], "(a 2)", "other");
    const std::string messages =
        cluster.await_completion(retirement) + "; " + cluster.await_completion(put);
    SCOPED_TRACE(testing::Message() << "seed " << seed << ": " << messages);
    cluster.storage.quorum.failure_probability = 0;
    cluster.network.run_for(SimulatedCatalog::kMaxCommitDelay + 5s);
    const auto record = RetirementRecord::decode(cluster.read_entry(get_retirement_key("(a")));
    const bool is_retired = record && record->is_final();
    ++counts_by_is_retired[is_retired];
    const Completion& failure = retirement->value();
    const bool is_unknown = failure && failure->kind == FailureKind::kNodeDownUnknown;
    ASSERT_TRUE(is_unknown || is_retired == !failure);
    ASSERT_EQ(cluster.read_entry(get_dataset_key("(a 1)")).exists(), !is_retired);
    ASSERT_TRUE(!is_retired || cluster.list_keys() == std::vector<std::string>{"file/retired/(a)"});
    const bool has_put_failed = put->value().has_value();
    ASSERT_TRUE(has_put_failed || cluster.read_entry(get_dataset_key("(a 2)")).exists());
    ASSERT_TRUE(has_faults || has_put_failed == is_retired);
  }
  EXPECT_GT(counts_by_is_retired[false], 5);
  EXPECT_GT(counts_by_is_retired[true], 5);
}

TEST(Retirement, SucceedsBesideManyOthersOfItsPrefix) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    RetirementCluster cluster(3, seed);
    ASSERT_EQ(cluster.put_as_user("(a 1)"), "ok");
    std::vector<CompletionPtr> retirements;
    for (size_t index = 0; index < 12; ++index) {
      retirements.push_back(RetirementCluster::start_retirement(*cluster.servers[index % 3], "(a"));
      cluster.network.run_for(cluster.network.draw_duration({}, 2ms));
    }
    for (const CompletionPtr& retirement : retirements)
      ASSERT_EQ(cluster.await_completion(retirement), "ok") << "seed " << seed;
  }
}

TEST(Retirement, MakesTheOutcomeOfAPutWithALostReplyUnknown) {
  RetirementCluster cluster(4);
  const CompletionPtr put = RetirementCluster::start_put(*cluster.client, "(a 1)", "owner");
  cluster.network.run_until([&] { return cluster.read_entry(get_dataset_key("(a 1)")).exists(); });
  const auto holder_names =
      DatasetRecord::decode("(a 1)", cluster.read_entry(get_dataset_key("(a 1)")).value, 1)
          ->metadata.holder_names;
  TaskNode* other_server = nullptr;
  for (TaskNode* server : cluster.servers) {
    if (server->node.membership.get_self().name == holder_names.front()) {
      cluster.network.crash_node(server->node);  // The coordinator.
    } else {
      other_server = server;
    }
  }
  cluster.network.pause_node(cluster.client->node);
  ASSERT_EQ(cluster.await_completion(RetirementCluster::start_retirement(*other_server, "(a")),
            "ok");
  cluster.network.resume_node(cluster.client->node);
  ASSERT_THAT(cluster.await_completion(put), HasSubstr("was retired"));
  EXPECT_EQ(put->value()->kind, FailureKind::kNodeDownUnknown);
}

TEST(Retirement, IsAllOrNothingIfItsCallerCrashes) {
  std::set<RetirementRecord::State> states_at_crash;
  for (int step = 0; step < 25; ++step) {
    RetirementCluster cluster(3, step);
    for (const char* name : {"(a 1)", "(a 2)"}) ASSERT_EQ(cluster.put_as_user(name), "ok");
    ASSERT_FALSE(cluster.drop_dataset("(a 2)", "owner"));
    TaskNode& caller = cluster.add_client();
    RetirementCluster::start_retirement(caller, "(a");
    cluster.network.run_for(step * 2ms);
    cluster.network.crash_node(caller.node);
    cluster.network.run_for(1s);
    const auto record = RetirementRecord::decode(cluster.read_entry(get_retirement_key("(a")));
    if (record) states_at_crash.insert(record->state);
    const bool is_retired = record && record->is_final();
    ASSERT_EQ(cluster.put_as_user("(a 3)", "other") == "ok", !is_retired) << "step " << step;
    cluster.network.run_for(10s);
    const std::vector<std::string> kept_keys = {"file/dataset/(a 1)", "file/dataset/(a 3)",
                                                "tombstone/dataset/(a 2)"};
    ASSERT_EQ(cluster.list_keys(),
              is_retired ? std::vector<std::string>{"file/retired/(a)"} : kept_keys);
  }
  EXPECT_EQ(states_at_crash.size(), 3);
}

TEST(Retirement, ThatStaysPendingIsRemoved) {
  RetirementCluster cluster(1);
  cluster.write_entry(get_retirement_key("(a"), RetirementRecord{"(a", "owner"}.encode());
  cluster.network.run_for(11min);
  EXPECT_THAT(cluster.list_keys(), IsEmpty());
}

TEST(Retirement, FailsWithinFiveSecondsWithoutAQuorum) {
  RetirementCluster cluster(3);
  ASSERT_EQ(cluster.put_as_user("(a 1)"), "ok");
  cluster.storage.quorum.start_outage(20s);
  const CompletionPtr retirement = RetirementCluster::start_retirement(*cluster.client, "(a");
  cluster.network.run_for(5s);
  EXPECT_EQ(retirement->value().value().kind, FailureKind::kNodeDownNotApplied);
  cluster.network.run_for(30s);
  EXPECT_THAT(cluster.list_keys(), ElementsAre("file/dataset/(a 1)"));
}

// One disk is from before the retirement, and one from after it. The catalog may have missed the
// retirement, the put as well, or only the final commit.
TEST(Retirement, OverridesOlderMarkersAndCatalogsInARecovery) {
  for (int variant = 0; variant < 16; ++variant) {
    SCOPED_TRACE(testing::Message() << "variant " << variant);
    const bool is_old_disk_first = (variant & 1) != 0;
    const int catalog_age = variant / 2 % 4;
    const bool has_later_put = variant / 8 == 1 && is_old_disk_first && catalog_age > 0;
    RetirementCluster cluster(2);
    ASSERT_EQ(cluster.put_as_user("(a 1)"), "ok");
    cluster.network.run_for(2s);
    const CatalogEntry dataset = cluster.read_entry(get_dataset_key("(a 1)"));
    const SimulatedDrive old_drive = cluster.storage.drives.at("m0");
    ASSERT_EQ(cluster.retire_prefix("(a"), "ok");
    cluster.network.run_for(2s);
    const SimulatedDrive new_drive = cluster.storage.drives.at("m1");
    for (TaskNode* server : cluster.servers) cluster.network.crash_node(server->node);
    cluster.network.crash_node(cluster.client->node);

    const std::string key = get_retirement_key("(a");
    if (catalog_age > 0) cluster.write_entry(key, std::nullopt);
    if (catalog_age == 1) cluster.write_entry(key, RetirementRecord{"(a", "owner"}.encode());
    if (catalog_age == 1 || catalog_age == 2) {
      cluster.write_entry(dataset.key,
                          FileRecord::decode(dataset.value, dataset.revision).value().encode());
    }
    for (const bool is_old : {is_old_disk_first, !is_old_disk_first}) {
      cluster.add_recovered_machine(is_old ? "m0" : "m1", is_old ? old_drive : new_drive);
      cluster.network.run_for(10s);
      if (!is_old || !has_later_put) continue;
      ASSERT_EQ(cluster.await_completion(
                    RetirementCluster::start_put(*cluster.servers.back(), "(a 2)", "owner")),
                "ok");
    }
    std::vector<std::string> expected_keys = {key};
    if (has_later_put) expected_keys.insert(expected_keys.begin(), "file/dataset/(a 2)");
    ASSERT_EQ(cluster.list_keys(), expected_keys);
    ASSERT_FALSE(is_pending_retirement(cluster.read_entry(key)));
  }
}

}  // namespace
}  // namespace alate
