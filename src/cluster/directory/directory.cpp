#include "cluster/directory/directory.h"

#include <algorithm>
#include <memory>
#include <utility>

#include "base/mix_bits.h"
#include "cluster/directory/completion_barrier.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

constexpr size_t kRegistrarCount = 3;
constexpr int kBindRetryCount = 3;
constexpr Duration kBindRetryDelay = 400ms;  // The views of the servers converge meanwhile.
constexpr Duration kRepairDelay = 100ms;  // Merges the changes that one machine's failure causes.
/// The nodes that the caller of a drop notifies withdraw their entries within this time.
constexpr Duration kMissedDropDelay = 500ms;

/// Whether one registrar's `record` answers a lookup without waiting for the other registrars.
bool is_conclusive(const DirectoryRecord& record) {
  return !record.entries.empty() || record.binding.state >= BindingState::kDropped;
}

template <typename Message>
Bytes encode_message(const Message& message) {
  Bytes bytes;
  ByteWriter writer(bytes);
  message.write(writer);
  return bytes;
}

}  // namespace

Directory::Directory(Endpoint& endpoint, Membership& membership, RequestService& requests)
    : endpoint_(endpoint),
      membership_(membership),
      requests_(requests),
      servers_(endpoint, membership) {
  endpoint.register_service(ServiceId::kDirectory, *this);
  requests.register_method("directory.bind", std::bind_front(&Directory::handle_bind, this));
  requests.register_method("directory.cancel", std::bind_front(&Directory::handle_cancel, this));
  requests.register_method("directory.lookup", std::bind_front(&Directory::handle_lookup, this));
  requests.register_method("directory.list", std::bind_front(&Directory::handle_list, this));
  requests.register_method("directory.catch_up",
                           [this](ReplyAddress address, ByteView) { handle_catch_up(address); });
}

std::vector<NodeId> Directory::select_registrars(const std::string& key) const {
  uint64_t key_hash = 0;
  for (const char byte : key) key_hash = mix_bits(key_hash + static_cast<uint8_t>(byte));
  return servers_.select_on_distinct_machines(
      kRegistrarCount, {}, [&](NodeId node) { return mix_bits(key_hash ^ node); });
}

void Directory::bind_key(const std::string& key, const NameBinding& binding,
                         const BindCallback& on_done) {
  start_bind({key, binding, on_done, kBindRetryCount});
}

void Directory::start_bind(Bind bind) {
  if (bind.retry_count-- < 0) return bind.on_done(std::nullopt);
  bind.registrars = select_registrars(bind.key);

  bind.answer_count = bind.confirmed_registrar_count = 0;
  continue_bind(std::move(bind));
}

// The registrars are asked one after another, in the same order by every node, so that the loser
// of a race stops at the first one and leaves no second binding behind.
void Directory::continue_bind(Bind bind) {
  if (!servers_.reaches_majority()) return bind.on_done(std::nullopt);
  if (bind.answer_count == bind.registrars.size()) {
    if (2 * bind.confirmed_registrar_count > bind.answer_count) return bind.on_done(bind.binding);
    endpoint_.start_timer(kBindRetryDelay, [this, bind] { start_bind(bind); });
    return;
  }
  const auto handle_reply = [this, bind](std::optional<ByteView> reply) mutable {
    if (!reply) return start_bind(std::move(bind));
    ByteReader reader(*reply);
    ++bind.answer_count;
    bind.confirmed_registrar_count += reader.read_byte();
    const NameBinding actual = NameBinding::read(reader);
    if (actual.hash != bind.binding.hash) return bind.on_done(actual);
    bind.binding = actual;
    continue_bind(std::move(bind));
  };
  requests_.send_request(bind.registrars[bind.answer_count], "directory.bind",
                         encode_message(bind.binding) + bind.key, handle_reply);
}

// Just after a partition, a node may reach most servers and yet none of a key's registrars.
void Directory::send_answer(ReplyAddress address, const std::string& key, const Bytes& message) {
  const bool is_registrar = std::ranges::count(select_registrars(key), endpoint_.get_node_id()) > 0;
  requests_.send_reply(address, static_cast<char>(is_registrar) + message);
}

void Directory::handle_bind(ReplyAddress address, ByteView request) {
  ByteReader reader(request);
  const NameBinding requested = NameBinding::read(reader);
  run_after_catch_up([=, this, key = std::string(reader.get_remaining())] {
    if (requested.state == BindingState::kReserved && !keys_.contains(key) &&
        !quota_.has_room_for_name(requested.user)) {
      return send_answer(address, key, encode_message(NameBinding()));
    }
    KeyState& state = keys_[key];
    const NameBinding& binding = state.record.binding;
    if (binding.state == BindingState::kUnbound || binding.hash == requested.hash) {
      state.is_cancellable = binding.state == BindingState::kUnbound;
      merge_binding(key, requested);
    }
    if (membership_.get_self().is_draining) schedule_repair();
    send_answer(address, key, encode_message(binding));
  });
}

Directory::KeyState& Directory::merge_binding(const std::string& key, const NameBinding& binding) {
  KeyState& state = keys_[key];
  NameBinding& merged = state.record.binding;
  const std::pair previous_version(merged.generation, merged.state);
  merged.merge(binding);
  if (merged.state == BindingState::kDropped &&
      std::pair(merged.generation, merged.state) != previous_version) {
    endpoint_.start_timer(kMissedDropDelay, [this, key] { report_missed_drop(key); });
  }
  if (binding.state != BindingState::kUnbound && state.name_charge.is_empty()) {
    state.name_charge = quota_.charge_name(binding.user, key);
  }
  return state;
}

void Directory::watch_missed_drops(std::string prefix, DropCallback on_drop) {
  drop_callbacks_.emplace(std::move(prefix), std::move(on_drop));
}

// Another node gets the binding as a former registrar does: once it is reachable, with retries.
void Directory::report_missed_drop(const std::string& key) {
  KeyState& state = keys_.at(key);
  if (state.record.binding.state != BindingState::kDropped || state.record.entries.empty()) return;
  for (const auto& [node, entry] : state.record.entries) {
    if (node != endpoint_.get_node_id()) state.stale_registrars.insert(node);
  }
  update_registrars(key);
  if (!state.record.entries.contains(endpoint_.get_node_id())) return;
  for (const auto& [prefix, on_drop] : drop_callbacks_) {
    if (key.starts_with(prefix)) on_drop(key.substr(prefix.size()));
  }
}

void Directory::cancel_reservation(const std::string& key, const ContentHash& hash,
                                   std::function<void()> on_done) {
  const std::vector<NodeId> registrars = select_registrars(key);
  const auto arrive = make_completion_barrier(registrars.size(), std::move(on_done));
  Bytes request;
  ByteWriter(request).write_fixed(hash);
  for (const NodeId node : registrars) {
    requests_.send_request(node, "directory.cancel", request + key, [arrive](auto) { arrive(); });
  }
}

void Directory::handle_cancel(ReplyAddress address, ByteView request) {
  ByteReader reader(request);
  const auto hash = reader.read_fixed<ContentHash>();
  if (const auto entry = keys_.find(std::string(reader.get_remaining())); entry != keys_.end()) {
    const KeyState& state = entry->second;
    if (state.is_cancellable && state.record.binding.state == BindingState::kReserved &&
        state.record.binding.hash == hash && !state.is_update_in_flight) {
      keys_.erase(entry);
    }
  }
  requests_.send_reply(address, {});
}

void Directory::announce_entry(const std::string& key, const NameBinding& binding, Bytes entry,
                               std::function<void()> on_done) {
  KeyState& state = merge_binding(key, binding);
  state.record.entries.erase(endpoint_.get_node_id());
  if (!entry.empty()) state.record.entries.emplace(endpoint_.get_node_id(), std::move(entry));
  state.has_unsent_change = true;
  if (on_done) state.waiting_callbacks.push_back(std::move(on_done));
  update_registrars(key);
}

void Directory::write_update(ByteWriter& writer, const std::string& key,
                             bool includes_entry) const {
  const DirectoryRecord& record = keys_.at(key).record;
  const auto entry = record.entries.find(endpoint_.get_node_id());
  writer.write_bytes(key);
  record.binding.write(writer);
  writer.write_bytes(includes_entry && entry != record.entries.end() ? entry->second : ByteView());
}

void Directory::handle_frame(NodeId source, ByteView payload) { apply_updates(source, payload); }

void Directory::apply_updates(NodeId source, ByteView updates) {
  // Clients are not gossiped, so only a watch detects the failure of one.
  if (membership_.get_clients().contains(source) && watched_clients_.insert(source).second) {
    endpoint_.watch_peer(source);
  }
  for (ByteReader reader(updates); !reader.is_at_end();) {
    const std::string key(reader.read_bytes());
    DirectoryRecord& record = merge_binding(key, NameBinding::read(reader)).record;
    if (const ByteView entry = reader.read_bytes(); !entry.empty()) {
      record.entries[source] = entry;
    } else {
      record.entries.erase(source);
      if (record.binding.state == BindingState::kUnbound) update_registrars(key);
    }
  }
}

// One round of updates per key is in flight, and changes made meanwhile share the next one.
void Directory::update_registrars(const std::string& key) {
  KeyState& state = keys_[key];
  if (state.is_update_in_flight) return;
  std::erase_if(state.stale_registrars, [this](NodeId node) {
    return endpoint_.has_exited(node) || membership_.find_member(node) == nullptr;
  });
  if (!state.has_unsent_change && state.stale_registrars.empty() &&
      state.record.binding.state == BindingState::kUnbound &&
      !state.record.entries.contains(endpoint_.get_node_id())) {
    if (state.record.entries.empty()) keys_.erase(key);
    return;
  }

  std::vector<NodeId> registrars = select_registrars(key);
  std::erase(registrars, endpoint_.get_node_id());
  std::map<NodeId, bool> destinations;  // False for a former registrar, whose entry is withdrawn.
  for (const NodeId node : state.updated_registrars) {
    if (membership_.is_down(node)) {
      state.stale_registrars.insert(node);
    } else {
      destinations[node] = false;
    }
  }
  for (const NodeId node : registrars) {
    if (destinations.erase(node) == 0 || state.has_unsent_change) destinations[node] = true;
  }
  std::erase_if(state.stale_registrars, [&](NodeId node) {
    if (membership_.is_down(node)) return false;
    destinations[node] = std::ranges::count(registrars, node) > 0;
    return true;
  });
  if (destinations.empty() && !state.has_unsent_change) return;

  state.updated_registrars = std::move(registrars);
  state.has_unsent_change = false;
  state.is_update_in_flight = true;
  ++updates_in_flight_;
  const auto arrive = make_completion_barrier(
      destinations.size(), [this, key, callbacks = std::exchange(state.waiting_callbacks, {})] {
        --updates_in_flight_;
        keys_[key].is_update_in_flight = false;
        update_registrars(key);
        for (const auto& callback : callbacks) callback();
      });
  for (const auto& [node, is_registrar] : destinations) {
    Bytes frame;
    ByteWriter writer(frame);
    write_update(writer, key, is_registrar);
    endpoint_.send_frame(node, ServiceId::kDirectory, frame);
    endpoint_.call_when_acknowledged(node, [=, this, registrar = node](bool is_acknowledged) {
      if (!is_acknowledged) keys_[key].stale_registrars.insert(registrar);
      arrive();
    });
  }
}

void Directory::schedule_repair() {
  if (keys_.empty() || std::exchange(is_repair_scheduled_, true)) return;
  endpoint_.start_timer(kRepairDelay, [this] {
    is_repair_scheduled_ = false;
    std::vector<std::string> keys;
    for (const auto& entry : keys_) keys.push_back(entry.first);
    for (const std::string& key : keys) update_registrars(key);
  });
}

void Directory::remove_down_entries(DirectoryRecord& record) const {
  std::erase_if(record.entries,
                [&](const auto& entry) { return membership_.is_down(entry.first); });
}

DirectoryRecord Directory::get_live_record(const std::string& key) const {
  const auto state = keys_.find(key);
  DirectoryRecord record = state == keys_.end() ? DirectoryRecord() : state->second.record;
  remove_down_entries(record);
  return record;
}

void Directory::look_up_key(const std::string& key, LookupCallback on_done, Duration grace_period) {
  struct Lookup {
    LookupCallback on_done;
    size_t pending_count;
    std::optional<DirectoryRecord> merged;
    std::optional<TimerId> timer;
    size_t confirmed_registrar_count = 0;
  };
  const std::vector<NodeId> registrars = select_registrars(key);
  if (registrars.empty()) return on_done(std::nullopt);
  const auto lookup = std::make_shared<Lookup>(Lookup{std::move(on_done), registrars.size()});
  const auto finish = [this, lookup] {
    if (lookup->timer) endpoint_.cancel_timer(*lookup->timer);
    std::exchange(lookup->on_done, nullptr)(lookup->merged);
  };
  const auto handle_reply = [=, this](std::optional<ByteView> reply) {
    if (!lookup->on_done) return;
    if (reply) {
      ByteReader reader(*reply);
      lookup->confirmed_registrar_count += reader.read_byte();
      DirectoryRecord record = DirectoryRecord::read(reader);
      remove_down_entries(record);
      if (!lookup->merged) lookup->merged.emplace();
      lookup->merged->binding.merge(record.binding);
      lookup->merged->entries.merge(record.entries);
      lookup->merged->has_quorum = 2 * lookup->confirmed_registrar_count > registrars.size();
    }
    const bool has_answer = lookup->merged && is_conclusive(*lookup->merged);
    if (--lookup->pending_count == 0 || (has_answer && grace_period == Duration::zero())) {
      finish();
    } else if (has_answer && !lookup->timer) {
      lookup->timer = endpoint_.start_timer(grace_period, finish);
    }
  };
  for (const NodeId node : registrars) {
    requests_.send_request(node, "directory.lookup", key, handle_reply);
  }
}

void Directory::look_up_name(const std::string& key, const LookupCallback& on_done,
                             Duration grace_period) {
  const bool had_majority = servers_.reaches_majority();
  const auto handle_record = [=, this](const std::optional<DirectoryRecord>& record) {
    const bool is_stored = record && record->binding.state >= BindingState::kStored;
    // A node that has just been cut off still counts the others as reachable.
    const bool is_absent =
        record && record->has_quorum && had_majority && servers_.reaches_majority();
    on_done(is_stored || is_absent ? record : std::nullopt);
  };
  look_up_key(key, handle_record, grace_period);
}

void Directory::handle_lookup(ReplyAddress address, ByteView request) {
  const std::string key(request);
  const DirectoryRecord record = get_live_record(key);
  // Such a record needs no quorum, which saves the selection of the registrars.
  if (is_conclusive(record)) return requests_.send_reply(address, '\0' + encode_message(record));
  run_after_catch_up(
      [=, this] { send_answer(address, key, encode_message(get_live_record(key))); });
}

void Directory::list_records(const std::string& prefix, size_t max_count,
                             std::function<void(const RecordMap&)> on_done) {
  const auto records = std::make_shared<RecordMap>();
  const std::vector<const Member*> servers = servers_.list_reachable_servers();
  const auto arrive = make_completion_barrier(
      servers.size(), [records, on_done = std::move(on_done)] { on_done(*records); });
  const auto handle_reply = [=](NodeId node, std::optional<ByteView> reply) {
    for (ByteReader reader(reply.value_or("")); !reader.is_at_end();) {
      const ByteView key = reader.read_bytes();
      if (!key.starts_with(prefix)) throw DecodeError("a listed key lacks the requested prefix");
      DirectoryRecord& record = (*records)[std::string(key.substr(prefix.size()))];
      record.binding.merge(NameBinding::read(reader));
      record.entries[node] = reader.read_bytes();
    }
    arrive();
  };
  Bytes request;
  ByteWriter(request).write_varint(max_count);
  for (const Member* server : servers) {
    requests_.send_request(server->id, "directory.list", request + prefix,
                           std::bind_front(handle_reply, server->id));
  }
}

void Directory::handle_list(ReplyAddress address, ByteView request) {
  ByteReader reader(request);
  const size_t max_count = reader.read_varint();
  size_t count = 0;
  Bytes reply;
  ByteWriter writer(reply);
  for (const auto& [key, state] : keys_) {
    if (key.starts_with(reader.get_remaining()) &&
        state.record.entries.contains(endpoint_.get_node_id())) {
      if (++count > max_count) return requests_.send_reply(address, {});
      write_update(writer, key, true);
    }
  }
  requests_.send_reply(address, reply);
}

void Directory::run_after_catch_up(std::function<void()> action) {
  if (is_caught_up_) return action();
  actions_after_catch_up_.push_back(std::move(action));
  if (actions_after_catch_up_.size() > 1) return;
  const std::vector<const Member*> servers = servers_.list_reachable_servers();
  const auto arrive = make_completion_barrier(servers.size(), [this] {
    is_caught_up_ = true;
    for (const auto& waiting_action : std::exchange(actions_after_catch_up_, {})) waiting_action();
  });
  for (const Member* server : servers) {
    requests_.send_request(server->id, "directory.catch_up", {},
                           [=, this, node = server->id](std::optional<ByteView> reply) {
                             if (reply) apply_updates(node, *reply);
                             arrive();
                           });
  }
}

void Directory::handle_catch_up(ReplyAddress address) {
  Bytes reply;
  ByteWriter writer(reply);
  for (auto& [key, state] : keys_) {
    if (address.node == endpoint_.get_node_id()) break;
    if (std::ranges::count(select_registrars(key), address.node) > 0) {
      write_update(writer, key, true);
      if (state.record.entries.contains(endpoint_.get_node_id())) {
        state.stale_registrars.insert(address.node);
      }
    }
  }
  requests_.send_reply(address, reply);
}

void Directory::handle_epoch_end(NodeId peer) {
  // Every server hears of every client's exit, and that client is usually unknown to it.
  const Member* member = membership_.find_member(peer);
  if (member == nullptr || member->is_client) return;
  for (auto& [key, state] : keys_) {
    if (std::erase(state.updated_registrars, peer) > 0) state.stale_registrars.insert(peer);
  }
  schedule_repair();
}

void Directory::handle_peer_exit(NodeId peer) {
  if (watched_clients_.erase(peer) > 0) endpoint_.unwatch_peer(peer);
  for (auto& entry : keys_) entry.second.record.entries.erase(peer);
}

void Directory::handle_peer_reachable(NodeId /*peer*/) { schedule_repair(); }

void Directory::handle_member_change(const Member& member) {
  servers_.record_member_change(member);
  // While this node was draining or a minority, the others used different registrars.
  if (member.id == endpoint_.get_node_id()) is_caught_up_ = false;
  if (is_caught_up_) endpoint_.request_flush(ServiceId::kDirectory);
  schedule_repair();
}

// Counting visits every server, so it runs once for all the changes that arrive together.
void Directory::handle_flush() {
  if (!servers_.reaches_majority()) is_caught_up_ = false;
}

void Directory::continue_drain(std::vector<std::string>& remaining) {
  if (is_repair_scheduled_ || updates_in_flight_ > 0) {
    remaining.emplace_back("directory records are being handed over");
  }
}

}  // namespace alate
