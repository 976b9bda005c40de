#include <gtest/gtest.h>

#include <csignal>
#include <fstream>

#include "cluster/catalog/store_registry.h"
#include "etcd/log_segment.h"
#include "etcd/recovery.h"
#include "etcd/resume_request.h"
#include "net/private_files.h"
#include "unit/etcd/test_machine.h"

namespace alate {
namespace {

namespace fs = std::filesystem;

class SupervisorTest : public testing::Test, public TestMachines {
 protected:
  /// Returns whether `key` was absent and is now bound.
  bool bind_key(char label, const std::string& key, const Bytes& value = "confirmed") {
    return commit_transaction(label, {{{key}}, {{key, value}}}).is_committed;
  }
  Bytes read_value(char label, const std::string& key) {
    const CatalogResult result = get_entry(label, key);
    return result.failure ? "(failure)" : result.entries.at(0).value;
  }
  MemberKey read_member_key(char label) {
    return get_machine(label).get_directory().load_state().member.key;
  }
  fs::path get_data_path(char label) { return get_machine(label).get_directory().get_data_path(); }

  StoreId read_store_id(char label) {
    return get_machine(label).get_directory().read_identity().store_id;
  }
  /// Lets `label` and its peers vote without `store_id`.
  void resume_without(char label, StoreId store_id) {
    const FileDescriptor request =
        send_resume_request(get_machine(label).get_directory(), {store_id});
    wait_until([&] { return get_machine(label).get_status().has_quorum; });
  }
  /// Makes the last stop count as a crash, after which etcd's files may differ from its digest.
  void erase_clean_stop(char label) {
    const StoreDirectory directory = get_machine(label).get_directory();
    SupervisorState state{directory.read_identity(), directory.read_optional_member()};
    state.member.stop_digest = 0;
    directory.save_state(state, {});
  }
  LogState read_log(char label) {
    LogTail tail;
    return read_log_state(get_machine(label).get_directory().list_log_segments(), tail);
  }

  void copy_disk(char label) {
    stop_machines({&label, 1});
    fs::copy(get_data_path(label), get_data_path(label) += ".old", fs::copy_options::recursive);
    start_machines({&label, 1});
  }
  void restore_disk(char label) {
    fs::remove_all(get_data_path(label));
    fs::rename(get_data_path(label) += ".old", get_data_path(label));
  }
  /// Alters each copy of the value "confirmed" in etcd's database. Returns whether there was one.
  bool corrupt_database(char label) {
    const fs::path path = get_data_path(label) / "etcd/member/snap/db";
    const Bytes content = read_private_file(path);
    std::fstream file(path, std::ios::in | std::ios::out | std::ios::binary);
    for (size_t offset = 0; (offset = content.find("confirmed", offset)) != Bytes::npos; ++offset)
      file.seekp(static_cast<std::streamoff>(offset)).put('X');
    return content.find("confirmed") != Bytes::npos;
  }
};

TEST_F(SupervisorTest, VotersGrowToFiveAndSurviveTheLossOfTwo) {
  const std::map<char, std::string> expected_members = {
      {'a', "a/"}, {'b', "a/b"}, {'c', "abc/"}, {'d', "abc/"}, {'e', "abcde/"}, {'f', "abcde/"}};
  for (const auto& [label, members] : expected_members) {
    start_machines({&label, 1});
    EXPECT_EQ(describe_members(label), members);
    EXPECT_TRUE(bind_key(label, {label}));
  }
  stop_machines("ab");
  for (const auto& [label, members] : expected_members)
    EXPECT_EQ(read_value('f', {label}), "confirmed");
}

TEST_F(SupervisorTest, ClusterRestartsOnNewPorts) {
  start_machines("abc");
  ASSERT_TRUE(bind_key('a', "name"));
  const ClusterId cluster_id = get_machine('a').get_status().cluster_id;
  stop_machines("abc");
  start_machines("abc");
  EXPECT_EQ(describe_members('c'), "abc/");
  EXPECT_EQ(get_machine('c').get_status().cluster_id, cluster_id);
  EXPECT_EQ(read_value('c', "name"), "confirmed");
}

TEST_F(SupervisorTest, MemberIsKeptAfterACleanStopAndReplacedAfterACrash) {
  start_machines("abc");
  ASSERT_TRUE(bind_key('a', "name"));
  const MemberKey key = read_member_key('a');
  stop_machines("a");
  start_machines("a");
  EXPECT_EQ(read_member_key('a'), key);

  ::kill(get_machine('a').get_etcd_pid(), SIGKILL);
  wait_until([&] { return read_member_key('a') != key; });
  wait_until(
      [&] { return get_machine('a').get_status().is_settled && describe_members('a') == "abc/"; });
  EXPECT_EQ(read_value('a', "name"), "confirmed");
}

TEST_F(SupervisorTest, RestartedMajorityWaitsForTheLastMemberOrTheOperator) {
  start_machines("abc");
  ASSERT_TRUE(bind_key('a', "name"));
  const MemberKey key = read_member_key('c');
  stop_machines("cba");
  start_machines("ab");
  EXPECT_NE(get_entry('a', "name").failure.value().message.find("`alate cluster resume c`"),
            std::string::npos);
  resume_without('a', read_store_id('c'));
  EXPECT_EQ(read_value('b', "name"), "confirmed");

  start_machines("c");
  wait_until([&] { return read_member_key('c') != key && describe_members('c') == "abc/"; });
}

TEST_F(SupervisorTest, EtcdStartsInTheTermOfARepairedLog) {
  start_machines("a");
  ASSERT_TRUE(bind_key('a', "name"));
  stop_machines("a");
  repair_log(get_machine('a').get_directory().list_log_segments(), {.min_term = 100});
  erase_clean_stop('a');
  start_machines("a");
  EXPECT_EQ(read_value('a', "name"), "confirmed");
  stop_machines("a");
  EXPECT_GT(read_log('a').position.term, 100);
}

// The log of a leader is shorter than its learner's after a power loss during a sync.
TEST_F(SupervisorTest, OnlyVoterTakesTheEntriesThatOnlyItsLearnerHas) {
  start_machines("ab");
  const fs::path log_path = get_data_path('a') / "etcd";
  const pid_t etcd_pid = get_machine('a').pause_etcd();
  fs::copy(log_path, fs::path(log_path) += ".old", fs::copy_options::recursive);
  ::kill(etcd_pid, SIGCONT);
  ASSERT_TRUE(commit_transaction('a', {{{"name"}}, {{"name", "confirmed"}}, true}).is_committed);
  stop_machines("ab");
  erase_clean_stop('a');
  fs::remove_all(log_path);
  fs::rename(fs::path(log_path) += ".old", log_path);
  ASSERT_LT(read_log('a').position, read_log('b').position);

  start_machines("ab");
  wait_until([&] { return get_machine('a').get_status().has_quorum; });
  EXPECT_EQ(read_value('a', "name"), "confirmed");
}

TEST_F(SupervisorTest, SecondDiskIsRequiredUntilItsMachineIsStopped) {
  start_machines("ab");
  const auto commit_key = [&](const std::string& key) {
    return commit_transaction('a', {.writes = {{key, "value"}}, .needs_second_disk = true});
  };
  const pid_t etcd_pid = get_machine('b').pause_etcd();
  EXPECT_EQ(commit_key("refused").failure.value().kind, CatalogFailure::Kind::kNotApplied);
  EXPECT_TRUE(bind_key('a', "unguarded"));
  ::kill(etcd_pid, SIGCONT);
  wait_until([&] { return commit_key("copied").is_committed; });
  stop_machines("b");
  EXPECT_TRUE(commit_key("alone").is_committed);
  EXPECT_EQ(read_value('a', "refused"), "");
}

enum class DiskFault : uint8_t { kOld, kEmpty, kMissingLog, kCorruptDatabase, kCorruptState };

class DiskFaultTest : public SupervisorTest, public testing::WithParamInterface<DiskFault> {};

// Only a and b have the name. If the faulty a voted for c, the name could be bound again.
TEST_P(DiskFaultTest, FaultyDiskDoesNotVoteUntilItHasCaughtUp) {
  start_machines("abc");
  ASSERT_TRUE(bind_key('a', "earlier"));
  if (GetParam() == DiskFault::kOld) copy_disk('a');
  stop_machines("c");
  ASSERT_TRUE(bind_key('a', "name"));
  wait_until([&] {
    return read_private_file(get_data_path('a') / "etcd/member/snap/db").find("confirmed") !=
           Bytes::npos;
  });
  stop_machines("ba");
  const StoreId store_id = read_store_id('a');
  switch (GetParam()) {
    case DiskFault::kOld:
      restore_disk('a');
      break;
    case DiskFault::kEmpty:
      fs::remove_all(get_data_path('a'));
      break;
    case DiskFault::kMissingLog:
      fs::remove_all(get_data_path('a') / "etcd");
      break;
    case DiskFault::kCorruptDatabase:
      corrupt_database('a');
      break;
    case DiskFault::kCorruptState:
      fs::resize_file(get_data_path('a') / "member.json", 20);
      break;
  }
  start_machines("ca");
  EXPECT_FALSE(bind_key('a', "name", "second"));

  start_machines("b");
  // On another port, the new store need not be the replacement of the former one.
  if (GetParam() == DiskFault::kEmpty) resume_without('b', store_id);
  wait_until([&] { return get_machine('a').get_status().has_quorum; });
  wait_until(
      [&] { return get_machine('a').get_status().is_settled && describe_members('a') == "abc/"; });
  stop_machines("b");
  EXPECT_EQ(read_value('a', "name"), "confirmed");
}

INSTANTIATE_TEST_SUITE_P(Faults, DiskFaultTest,
                         testing::Values(DiskFault::kOld, DiskFault::kEmpty, DiskFault::kMissingLog,
                                         DiskFault::kCorruptDatabase, DiskFault::kCorruptState));

TEST_F(SupervisorTest, DiskFromBeforeGrowthDoesNotServeAlone) {
  start_machines("a");
  copy_disk('a');
  start_machines("bc");
  ASSERT_TRUE(bind_key('a', "name"));
  stop_machines("a");
  restore_disk('a');
  start_machines("a");
  EXPECT_FALSE(bind_key('a', "name", "second"));
  EXPECT_EQ(read_value('a', "name"), "confirmed");
  EXPECT_EQ(describe_members('a'), "abc/");
}

TEST_F(SupervisorTest, CorruptRecordIsReadFromAnotherVoterAndItsMemberIsReplaced) {
  start_machines("abc");
  ASSERT_TRUE(bind_key('c', "name"));
  const MemberKey key = read_member_key('c');
  wait_until([&] { return corrupt_database('c'); });
  wait_until([&] {
    EXPECT_EQ(read_value('c', "name"), "confirmed");
    return read_member_key('c') != key;
  });
}

TEST_F(SupervisorTest, DecommissionedLeaderIsReplacedByASpare) {
  start_machines("abcd");
  const StoreId store_id = read_store_id('a');
  ASSERT_TRUE(bind_key('d', make_store_key(kDecommissionedPrefix, store_id)));
  wait_until([&] { return describe_members('d') == "bcd/"; });
  stop_machines("ab");
  EXPECT_TRUE(bind_key('d', "name"));
}

TEST_F(SupervisorTest, ForcedRecoveryKeepsTheLastTransactionOfEachMember) {
  start_machines("abc");
  ASSERT_TRUE(bind_key('a', "name"));
  for (const char label : {'a', 'b', 'c'}) ::kill(get_machine(label).get_etcd_pid(), SIGKILL);
  stop_machines("abc");
  size_t replica_count = 0;
  for (const char label : {'a', 'b', 'c'}) {
    recover_catalog(get_machine(label).get_directory());
    start_machines({&label, 1});
    replica_count += read_value(label, "name") == "confirmed";
    stop_machines({&label, 1});
  }
  EXPECT_GE(replica_count, 2);
}

TEST_F(SupervisorTest, ForcedRecoveryUsesTheDatabaseIfTheLogIsCorrupt) {
  start_machines("a");
  ASSERT_TRUE(bind_key('a', "name"));
  const auto wait_for_database_text = [&](ByteView text) {
    wait_until([&] {
      return read_private_file(get_data_path('a') / "etcd/member/snap/db").find(text) !=
             Bytes::npos;
    });
  };
  wait_for_database_text("confirmed");
  // A transaction writes its pages before it commits, but only after the previous one has.
  ASSERT_TRUE(bind_key('a', "subsequent"));
  wait_for_database_text("subsequent");
  stop_machines("a");
  const fs::path path =
      get_data_path('a') / "etcd/member/wal/0000000000000000-0000000000000000.wal";
  std::fstream file(path, std::ios::in | std::ios::out | std::ios::binary);
  Bytes start(1 << 16, '\0');
  file.read(start.data(), std::ssize(start));
  file.seekp(static_cast<std::streamoff>(start.find("confirmed"))).put('X').flush();
  EXPECT_FALSE(recover_catalog(get_machine('a').get_directory()).is_log_replayed);
  start_machines("a");
  EXPECT_EQ(read_value('a', "name"), "confirmed");
}

TEST_F(SupervisorTest, ForcedRecoveryFromALearnerMakesANewCluster) {
  start_machines("a");
  ASSERT_TRUE(bind_key('a', "name"));
  start_machines("b");
  const ClusterId old_id = get_machine('b').get_status().cluster_id;
  stop_machines("ab");

  recover_catalog(get_machine('b').get_directory());
  start_machines("b");
  EXPECT_NE(get_machine('b').get_status().cluster_id, old_id);
  EXPECT_EQ(read_value('b', "name"), "confirmed");
  EXPECT_TRUE(bind_key('b', "later"));

  const StoreId store_id = read_store_id('a');
  prepare_to_follow_recovery(get_machine('a').get_directory());
  start_machines("ac");
  EXPECT_EQ(describe_members('c'), "abc/");
  EXPECT_EQ(read_value('a', "name"), "confirmed");
  EXPECT_EQ(read_value('a', "later"), "confirmed");
  EXPECT_EQ(read_store_id('a'), store_id);
}

}  // namespace
}  // namespace alate
