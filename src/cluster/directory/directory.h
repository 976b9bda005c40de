#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "cluster/directory/directory_record.h"
#include "cluster/directory/server_view.h"
#include "cluster/storage/storage_quota.h"
#include "cluster/request_service.h"

namespace alate {

inline constexpr std::chrono::milliseconds kLookupGracePeriod{200};

/// Maps keys to a write-once binding and to the entries that nodes announce. Each key has three
/// registrars, chosen by rendezvous hashing on different machines.
///
/// Entries are soft state: a node announces its own again whenever the registrars change, and a
/// registrar passes its bindings on. A registrar asks every server for its share of the records
/// before it first binds a key or reports one as absent. This is not consensus, so two bindings of
/// one key can meet, and the key then becomes kConflicting.
class Directory final : public Service {
 public:
  /// Gets the key's binding, or nothing if this node reaches no majority of the servers. It is
  /// kUnbound if a reservation is refused because its user has too many names.
  using BindCallback = std::function<void(const std::optional<NameBinding>&)>;
  /// Gets nothing if no registrar answered. Entries of nodes that are down are left out.
  using LookupCallback = std::function<void(const std::optional<DirectoryRecord>&)>;
  /// Gets a key without its prefix.
  using DropCallback = std::function<void(const std::string& name)>;

  using RecordMap = std::map<std::string, DirectoryRecord>;

  Directory(Endpoint& endpoint, Membership& membership, RequestService& requests);

  ServerView& get_server_view() { return servers_; }
  StorageQuota& get_quota() { return quota_; }

  /// Merges `binding` into the key's binding at every registrar, unless that has another hash.
  void bind_key(const std::string& key, const NameBinding& binding, const BindCallback& on_done);
  /// Undoes the reservation of `key` for `hash`, once it is certain that no node stores the value.
  /// A registrar ignores it if the key has been reserved twice, because the other put may be
  /// running.
  void cancel_reservation(const std::string& key, const ContentHash& hash,
                          std::function<void()> on_done);
  /// Sets this node's entry, or withdraws it if `entry` is empty. `on_done` may be null; it runs
  /// once every registrar has applied the change or failed.
  void announce_entry(const std::string& key, const NameBinding& binding, Bytes entry,
                      std::function<void()> on_done = nullptr);
  /// Merges the answers of the registrars. A new one may have only some of the entries, so after
  /// the first answer with an entry, the others get `grace_period` to arrive.
  void look_up_key(const std::string& key, LookupCallback on_done,
                   Duration grace_period = kLookupGracePeriod);
  /// As look_up_key(), but reports a name as not stored only with a majority of the servers: the
  /// registrars that a minority selects may never have seen it.
  void look_up_name(const std::string& key, const LookupCallback& on_done,
                    Duration grace_period = kLookupGracePeriod);
  /// Asks every server for the keys with `prefix` that it announces, and removes the prefix. A
  /// server with more than `max_count` of them reports none.
  void list_records(const std::string& prefix, size_t max_count,
                    std::function<void(const RecordMap&)> on_done);
  /// Calls `on_drop` if this node still announces an entry for a key with `prefix` shortly after
  /// the key was dropped. The caller of a drop notifies only the nodes that it can reach.
  void watch_missed_drops(std::string prefix, DropCallback on_drop);

  void handle_frame(NodeId source, ByteView payload) override;
  void handle_epoch_end(NodeId peer) override;
  void handle_peer_exit(NodeId peer) override;
  void handle_peer_reachable(NodeId peer) override;
  void handle_member_change(const Member& member) override;
  void handle_flush() override;
  void continue_drain(std::vector<std::string>& remaining) override;

 private:
  struct KeyState {
    DirectoryRecord record;  // Includes this node's own entry.
    std::vector<NodeId> updated_registrars;
    std::set<NodeId> stale_registrars;  // They may have an old entry of this node.
    StorageQuota::Charge name_charge;
    bool is_cancellable = false;
    bool has_unsent_change = false;
    bool is_update_in_flight = false;
    std::vector<std::function<void()>> waiting_callbacks;
  };

  struct Bind {
    std::string key;
    NameBinding binding;
    BindCallback on_done;
    int retry_count;
    std::vector<NodeId> registrars;
    size_t answer_count = 0;
    size_t confirmed_registrar_count = 0;
  };

  std::vector<NodeId> select_registrars(const std::string& key) const;
  /// Prefixes `message` with whether this node is a registrar of `key` in its own view.
  void send_answer(ReplyAddress address, const std::string& key, const Bytes& message);
  void start_bind(Bind bind);
  void continue_bind(Bind bind);
  KeyState& merge_binding(const std::string& key, const NameBinding& binding);
  void report_missed_drop(const std::string& key);
  void write_update(ByteWriter& writer, const std::string& key, bool includes_entry) const;
  void apply_updates(NodeId source, ByteView updates);
  void update_registrars(const std::string& key);
  void schedule_repair();

  void run_after_catch_up(std::function<void()> action);
  void handle_bind(ReplyAddress address, ByteView request);
  void handle_cancel(ReplyAddress address, ByteView request);
  void handle_lookup(ReplyAddress address, ByteView request);
  void handle_catch_up(ReplyAddress address);
  void handle_list(ReplyAddress address, ByteView request);
  DirectoryRecord get_live_record(const std::string& key) const;
  void remove_down_entries(DirectoryRecord& record) const;

  Endpoint& endpoint_;
  Membership& membership_;
  RequestService& requests_;
  ServerView servers_;
  StorageQuota quota_;
  std::map<std::string, KeyState> keys_;
  std::map<std::string, DropCallback> drop_callbacks_;  // By key prefix.
  std::set<NodeId> watched_clients_;
  bool is_caught_up_ = false;
  std::vector<std::function<void()>> actions_after_catch_up_;
  bool is_repair_scheduled_ = false;
  size_t updates_in_flight_ = 0;
};

}  // namespace alate
