#include <gtest/gtest.h>

#include <csignal>
#include <random>

#include "cluster/catalog/catalog_state.h"
#include "cluster/catalog/store_registry.h"
#include "etcd/etcd_catalog.h"
#include "etcd/etcd_encoding.h"
#include "etcd/etcd_process.h"
#include "unit/etcd/test_machine.h"

namespace alate {
namespace {

using KeyValues = std::map<std::string, Bytes>;

KeyValues collect_existing_entries(const CatalogResult& result) {
  KeyValues values;
  for (const CatalogEntry& entry : result.entries) {
    if (entry.exists()) values[entry.key] = entry.value;
  }
  return values;
}

void run_iteration(Reactor& reactor) {
  reactor.wait_for_events(reactor.prepare_wait(std::chrono::milliseconds(1)));
  reactor.dispatch_events();
}

class EtcdCatalogTest : public testing::Test, public TestMachines {
 protected:
  void mirror_prefix(char label, const std::string& prefix, KeyValues& values) {
    const auto apply_update = [&values](const WatchUpdate& update) {
      EXPECT_FALSE(update.is_compacted);
      for (const CatalogChange& change : update.changes) {
        values.erase(change.key);
        if (change.value) values[change.key] = *change.value;
      }
    };
    get_machine(label).get_catalog().start_watch(prefix, get_entry(label, prefix).revision,
                                                 apply_update);
  }

  void compact_history(char label, Revision revision) {
    EtcdProcess compaction(get_machine(label).get_directory(), EtcdProcess::kControlProgram,
                           {std::string("--endpoints=unix://") + kClientSocketName, "compact",
                            std::to_string(revision)});
    wait_until([&] { return compaction.poll_exit_status().has_value(); });
    ASSERT_EQ(compaction.poll_exit_status(), 0);
  }

  ConnectFunction make_connect_function(char label) {
    const auto path = get_machine(label).get_directory().get_sockets_path() / kClientSocketName;
    return [path](const StreamConnectionPtr& connection) { connection->connect_to_path(path); };
  }
};

TEST(CatalogSpace, AFullCatalogAcceptsReadsAndTransactionsThatDeleteAKey) {
  const CatalogTransaction put{.writes = {{"file", "record"}}};
  const CatalogTransaction drop{.writes = {{"file"}, {"tombstone", "record"}}};
  EXPECT_TRUE(has_space_for(put, SpaceLeft::kForAll));
  EXPECT_FALSE(has_space_for(put, SpaceLeft::kForDeletions));
  EXPECT_TRUE(has_space_for(drop, SpaceLeft::kForDeletions));
  EXPECT_FALSE(has_space_for(drop, SpaceLeft::kNone));
  EXPECT_TRUE(has_space_for({.conditions = {{"file"}}}, SpaceLeft::kNone));
}

TEST_F(EtcdCatalogTest, AgreesWithTheInMemoryCatalogThroughATunnel) {
  start_machines("ab");
  CatalogState model;
  KeyValues watched;
  mirror_prefix('b', "k/", watched);
  std::mt19937 random(1);
  const auto generate_key = [&] {
    std::string key = "k/";
    for (size_t size = random() % 4; size > 0; --size) key += ByteView("\0a\xFF", 3)[random() % 3];
    return key;
  };
  for (int step = 0; step < 150; ++step) {
    const std::string read_key = generate_key();
    CatalogTransaction transaction{{{read_key}}, {{generate_key()}}};
    if (random() % 4 != 0)
      transaction.writes[0].value = Bytes(random() % 5, static_cast<char>(step));
    CatalogTransaction model_transaction = transaction;
    if (random() % 2 == 0) {
      transaction.conditions[0].revision = get_entry('b', read_key).entries.at(0).revision;
      model_transaction.conditions[0].revision = model.get_entry(read_key).entries[0].revision;
    }
    const CatalogResult actual = commit_transaction('b', transaction);
    const CatalogResult expected = model.commit_transaction(model_transaction);
    ASSERT_EQ(actual.is_committed, expected.is_committed);
    ASSERT_EQ(collect_existing_entries(actual), collect_existing_entries(expected));

    for (CatalogRange range{.prefix = generate_key(), .limit = 1 + random() % 3};;) {
      const CatalogResult page = list_entries('b', range);
      ASSERT_EQ(collect_existing_entries(page),
                collect_existing_entries(model.list_entries(range)));
      ASSERT_EQ(page.has_more, model.list_entries(range).has_more);
      if (!page.has_more) break;
      range.after_key = page.entries.back().key;
    }
  }
  wait_until([&] { return watched == collect_existing_entries(model.list_entries({"k/"})); });
}

TEST_F(EtcdCatalogTest, ListsEveryKeyAlsoIfTheSamplesAreMisleading) {
  start_machines("a");
  std::vector<std::string> expected_keys;
  while (expected_keys.size() < 10'000) {
    CatalogTransaction transaction;
    while (transaction.writes.size() < 50) {
      expected_keys.push_back("k/" + std::to_string(10'000 + expected_keys.size()));
      transaction.writes.push_back({expected_keys.back(), ""});
    }
    if (expected_keys.size() < 3000)
      transaction.writes.push_back({"sample/" + expected_keys.back() + "x", ""});
    ASSERT_TRUE(commit_transaction('a', transaction).is_committed);
  }
  EXPECT_NEAR(list_entries('a', {"sample/k/", "sample/k/13000"}).entries.size(), 14, 8);
  std::vector<std::string> keys;
  for (CatalogRange range{"k/"};; range.after_key = keys.back()) {
    const CatalogResult page = list_entries('a', range);
    for (const CatalogEntry& entry : page.entries) keys.push_back(entry.key);
    if (!page.has_more) break;
    ASSERT_EQ(page.entries.size(), range.limit);
  }
  EXPECT_EQ(keys, expected_keys);
}

TEST_F(EtcdCatalogTest, OneOfConcurrentCreationsOfAKeyCommits) {
  start_machines("ab");
  std::map<std::string, int> commit_counts;
  int pending_count = 0;
  for (; pending_count < 600; ++pending_count) {
    const std::string key = std::to_string(pending_count / 6);
    get_machine("ab"[pending_count % 2])
        .get_catalog()
        .commit_transaction({{{key}}, {{key, "value"}}}, [&, key](const CatalogResult& result) {
          EXPECT_FALSE(result.failure);
          commit_counts[key] += result.is_committed;
          --pending_count;
        });
  }
  wait_until([&] { return pending_count == 0; });
  for (const auto& [key, count] : commit_counts) EXPECT_EQ(count, 1) << key;
}

TEST_F(EtcdCatalogTest, EachTransactionOfABatchGetsItsOwnOutcomeAlsoIfTheFenceIsSampled) {
  StoreId store_id = 1;
  while (!is_sampled_key(make_store_key("gateway/", store_id) + "/0")) ++store_id;
  get_machine('a').get_directory().create_store();
  get_machine('a').get_directory().save_state({{store_id}}, {});
  start_machines("a");
  int pending_count = 0;
  for (; pending_count < 100; ++pending_count) {
    const std::string key = std::to_string(pending_count);
    const Revision revision = pending_count % 2;
    get_machine('a').get_catalog().commit_transaction(
        {{{key, revision}}, {{key, "value"}}}, [&, revision](const CatalogResult& result) {
          EXPECT_EQ(result.is_committed, revision == kAbsentRevision);
          --pending_count;
        });
  }
  wait_until([&] { return pending_count == 0; });
  EXPECT_FALSE(list_entries('a', {"sample/gateway/"}).entries.empty());
}

TEST_F(EtcdCatalogTest, InvalidTransactionsAreRefused) {
  start_machines("a");
  const std::vector<std::vector<CatalogTransaction::Write>> invalid_writes = {
      {{"key", Bytes(kMaxTransactionBytes, 'x')}}, {{"key", "1"}, {"key", "2"}}, {{"", "1"}}};
  for (const auto& writes : invalid_writes) {
    const auto failure = commit_transaction('a', {.writes = writes}).failure;
    EXPECT_TRUE(failure && failure->kind != CatalogFailure::Kind::kUnknown);
  }
  CatalogTransaction largest;
  for (size_t index = 0; index < kMaxTransactionKeyCount; ++index) {
    largest.conditions.push_back({std::to_string(index)});
    largest.writes.push_back({std::to_string(index), Bytes(4000, 'x')});
  }
  EXPECT_TRUE(commit_transaction('a', largest).is_committed);
}

TEST_F(EtcdCatalogTest, TransactionsAcrossAPausedLeaderApplyOnceAndReportTheTruth) {
  start_machines("abcd");
  KeyValues watched;
  mirror_prefix('a', "k/", watched);
  // Each chain creates and deletes keys. A transaction that applied twice would leave a key, and
  // one that conflicted with its own first attempt would report that it did not commit.
  size_t step_count = 0;
  size_t chain_count = 0;
  size_t unknown_count = 0;
  bool is_stopping = false;
  const std::function<void(char)> run_chain = [&](char label) {
    if (is_stopping) return void(--chain_count);
    const std::string key = "k/" + std::to_string(++step_count);
    Catalog& catalog = get_machine(label).get_catalog();
    const auto check_result = [&](const CatalogResult& result) {
      unknown_count += result.failure.has_value();
      EXPECT_TRUE(result.is_committed || result.failure);
    };
    catalog.commit_transaction(
        {{{key}}, {{key, ""}}}, [&, check_result, key, label](const CatalogResult& put) {
          check_result(put);
          if (put.failure) return run_chain(label);
          catalog.commit_transaction({{{key, put.revision}}, {{key}}},
                                     [&, check_result, label](const CatalogResult& deletion) {
                                       check_result(deletion);
                                       run_chain(label);
                                     });
        });
  };
  for (; chain_count < 16; ++chain_count) run_chain("abcd"[chain_count % 4]);
  const auto await_steps = [&] {
    wait_until([&, target = step_count + 200] { return step_count >= target; });
  };
  await_steps();
  const char leader = find_leader('d');
  const pid_t leader_pid = get_machine(leader).pause_etcd();
  wait_until([&] { return find_leader('d') != leader; });
  await_steps();
  ::kill(leader_pid, SIGCONT);
  await_steps();
  is_stopping = true;
  wait_until([&] { return chain_count == 0; });

  ASSERT_TRUE(commit_transaction('d', {.writes = {{"k/end", ""}}}).is_committed);
  wait_until([&] { return watched.contains("k/end"); });
  EXPECT_EQ(watched, collect_existing_entries(list_entries('d', {"k/"})));
  EXPECT_LE(watched.size(), 1 + unknown_count);
}

TEST_F(EtcdCatalogTest, RequestsFailWithoutAQuorum) {
  start_machines("abc");
  stop_machines("ab");
  const CatalogResult read = get_entry('c', "key");
  EXPECT_TRUE(read.failure && read.failure->kind == CatalogFailure::Kind::kNotApplied);
  const CatalogResult write = commit_transaction('c', {.writes = {{"key", "1"}}});
  EXPECT_TRUE(write.failure && write.failure->kind == CatalogFailure::Kind::kNotApplied);
  EXPECT_FALSE(get_machine('c').get_status().has_quorum);
  start_machines("ab");
  EXPECT_FALSE(get_entry('c', "key").entries.at(0).exists());
}

TEST_F(EtcdCatalogTest, WatchFromACompactedRevisionEnds) {
  start_machines("a");
  const Revision first = commit_transaction('a', {.writes = {{"k/1", "1"}}}).revision;
  commit_transaction('a', {.writes = {{"k/1", "2"}}});
  const Revision last = commit_transaction('a', {.writes = {{"k/1"}}}).revision;
  compact_history('a', last);

  for (const Revision after_revision : {last - 1, first}) {
    bool is_compacted = false;
    get_machine('a').get_catalog().start_watch(
        "k/", after_revision,
        [&](const WatchUpdate& update) { is_compacted = update.is_compacted; });
    wait_until([&] { return is_compacted; });
  }
  KeyValues watched;
  mirror_prefix('a', "k/", watched);
  commit_transaction('a', {.writes = {{"k/2", "3"}}});
  wait_until([&] { return watched == KeyValues{{"k/2", "3"}}; });
}

TEST_F(EtcdCatalogTest, EachReadFollowsALogEntryThatConcurrentReadsShare) {
  start_machines("a");
  Reactor reactor;
  EtcdClient client(reactor, make_connect_function('a'));
  const auto read_log_index = [&] {
    std::optional<uint64_t> index;
    client.send_request("Maintenance/Status", {}, kCatalogTimeout, [&](const EtcdResponse& status) {
      index = status.body.get_integer(rpc::StatusResponse::kRaftIndex);
    });
    while (!index) run_iteration(reactor);
    return *index;
  };
  const uint64_t first_index = read_log_index();
  for (int count = 0; count < 20; ++count) {
    ASSERT_FALSE(get_entry('a', "key").failure);
    ASSERT_FALSE(list_entries('a', {"k/"}).failure);
  }
  const uint64_t second_index = read_log_index();
  EXPECT_GE(second_index - first_index, 40);

  EtcdCatalog catalog(reactor, make_connect_function('a'), 1, 1);
  int pending_count = 0;
  for (; pending_count < 1000; ++pending_count) {
    catalog.get_entry(std::to_string(pending_count), [&](const CatalogResult& result) {
      EXPECT_FALSE(result.failure);
      --pending_count;
    });
  }
  catalog.handle_tick();
  while (pending_count > 0) {
    run_iteration(reactor);
    catalog.handle_tick();
  }
  EXPECT_LT(read_log_index() - second_index, 20);
}

TEST_F(EtcdCatalogTest, SlowWatchThatACompactionOvertakesSkipsNoChangeSilently) {
  start_machines("a");
  Reactor reactor;
  EtcdCatalog slow_catalog(reactor, make_connect_function('a'), 1, 1);
  size_t written_count = 0;
  size_t watched_count = 0;
  bool has_ended = false;
  slow_catalog.start_watch("k/", get_entry('a', "k/").revision, [&](const WatchUpdate& update) {
    has_ended |= update.is_compacted;
    for (const CatalogChange& change : update.changes) {
      EXPECT_EQ(change.key, "k/" + std::to_string(watched_count++));
      has_ended |= HasFailure();
    }
  });
  const auto write_keys = [&](size_t count) {
    Revision revision = 0;
    for (; count > 0; --count) {
      const std::string key = "k/" + std::to_string(written_count++);
      revision = commit_transaction('a', {.writes = {{key, Bytes(400 << 10, 'x')}}}).revision;
    }
    return revision;
  };
  const auto read_changes = [&] {
    slow_catalog.handle_tick();
    run_iteration(reactor);
  };
  write_keys(1);
  while (watched_count == 0) read_changes();

  // The socket and then etcd's queue of responses fill, and the watch falls behind.
  compact_history('a', write_keys(150));
  // etcd skips changes if its queue accepts the delayed response, and is then full for 100 ms.
  for (int count = 0; count < 10; ++count) {
    read_changes();
    std::this_thread::sleep_for(std::chrono::milliseconds(150));
  }
  write_keys(1);
  while (!has_ended && watched_count < written_count) read_changes();
}

}  // namespace
}  // namespace alate
