#include "node/components/name_component.h"

#include "base/format_count.h"
#include "bytecode/named_procedure.h"
#include "cluster/wire_format.h"
#include "node/components/signal_component.h"
#include "node/proxy/messages.h"
#include "process/runtime.h"
#include "value/identity.h"
#include "value/symbol.h"

namespace alate {
namespace {

constexpr std::string_view kAdoptMethod = "names.adopt";
/// For this long both nodes have the name, so a search that visits the new node first finds it.
constexpr std::chrono::milliseconds kOverlapDuration{250};

}  // namespace

NameComponent::NameComponent(Node& node) : node_(node) {
  node.get_requests().register_method(std::string(kAdoptMethod),
                                      std::bind_front(&NameComponent::adopt_name, this));
}

Bytes NameComponent::encode_names(GlobalId pid) {
  Bytes names;
  if (!node_.get_membership().get_self().is_draining) return names;
  for (const std::string& name : get_runtime().names.list_names(make_pid(pid))) {
    ByteWriter(names).write_bytes(name);
    carried_names_.emplace(name, pid);
  }
  return names;
}

bool NameComponent::has_conflict(ByteView names, GlobalId pid) {
  for (ByteReader reader(names); !reader.is_at_end();) {
    const Value holder = get_scheduler().find_name(intern_symbol(reader.read_bytes()));
    if (holder.is_pid() && holder != make_pid(pid)) return true;
  }
  return false;
}

void NameComponent::register_remote_name(const std::string& name, GlobalId pid,
                                         std::function<void()> on_done) {
  node_.get_requests().send_request(
      node_.get_id(), kAdoptMethod, encode_fields(pid, false) + name,
      [on_done = std::move(on_done)](std::optional<ByteView>) { on_done(); });
}

void NameComponent::restore_names(ByteView names, GlobalId pid) {
  Runtime& runtime = get_runtime();
  for (ByteReader reader(names); !reader.is_at_end();) {
    const Value name = intern_symbol(reader.read_bytes());
    std::shared_ptr<Account> account;
    if (const LockedProcess process = runtime.processes.find_process(make_pid(pid)))
      account = process->get_account().shared_from_this();
    // The source learns of a conflict from adopt_name().
    if (account) runtime.names.register_name(name, make_pid(pid), runtime.processes, *account);
  }
}

void NameComponent::continue_drain(NodeId fallback, std::vector<std::string>& remaining) {
  for (auto& [name, pid] : get_runtime().names.list_entries()) {
    Registration registration(std::move(name), get_global_id(pid));
    if (!node_.get_scheduler().has_process(pid) && !conflicts_.contains(registration))
      moving_names_.try_emplace(std::move(registration), false);
  }
  for (auto& [registration, is_in_flight] : moving_names_) {
    if (fallback != kNoNode && !std::exchange(is_in_flight, true))
      send_name(registration, fallback);
  }
  if (!moving_names_.empty())
    remaining.push_back(format_count(moving_names_.size(), "registered name"));
}

void NameComponent::send_name(const Registration& registration, NodeId fallback) {
  const Membership& membership = node_.get_membership();
  const auto& [name, pid] = registration;
  const Member* host = membership.find_member(
      node_.get_component<SignalComponent>().get_signal_service().get_route(pid).node);
  const bool is_carried = carried_names_.contains(registration);
  const bool can_host = host != nullptr && !host->is_client && host->id != node_.get_id() &&
                        !membership.is_down(host->id) && (is_carried || !host->is_draining);
  const NodeId destination = can_host ? host->id : fallback;
  const auto remove_name = [this, registration] {
    moving_names_.erase(registration);
    carried_names_.erase(registration);
    const Value symbol = intern_symbol(registration.first);
    const Value process = make_pid(registration.second);
    if (get_scheduler().find_name(symbol) == process && !get_scheduler().has_process(process))
      get_runtime().names.unregister_name(symbol);
  };
  node_.get_requests().send_request(
      destination, kAdoptMethod, encode_fields(pid, is_carried && can_host) + name,
      [this, registration, destination, remove_name](std::optional<ByteView> reply) {
        if (!reply) {
          moving_names_[registration] = false;
        } else if (const bool is_taken = ByteReader(*reply).read_byte() != 0; is_taken) {
          moving_names_.erase(registration);
          conflicts_[registration] = destination;
        } else {
          node_.get_endpoint().start_timer(kOverlapDuration, remove_name);
        }
      });
}

/// Replies whether another process has the name.
void NameComponent::adopt_name(ReplyAddress address, ByteView request) {
  static const Value kEntryPoint = find_named_procedure("register!").value();
  ByteReader reader(request);
  const Value pid = make_pid(reader.read_fixed<GlobalId>());
  const bool is_carried = reader.read_byte() != 0;
  const Pinned name(intern_symbol(reader.get_remaining()));
  const auto send_reply = [this, address, pid, name] {
    const NodeLock lock;
    const Value owner = get_scheduler().find_name(name.get_value());
    node_.get_requests().send_reply(address, encode_fields(owner.is_pid() && owner != pid));
  };
  // The process may have unregistered a carried name since it arrived.
  if (is_carried) return send_reply();
  const ScratchHeap scratch;
  Heap& heap = scratch.get_heap();
  get_scheduler().spawn_process(
      copy_to_message(heap, heap.make_list({kEntryPoint, kNull, name.get_value(), pid})),
      {.owner = get_scheduler().intern_owner({.user = node_.get_options().user}),
       .on_exit = [send_reply](ExitKind, Value) { send_reply(); }});
}

std::vector<std::string> NameComponent::describe_conflicts() const {
  std::vector<std::string> lines;
  lines.reserve(conflicts_.size());
  for (const auto& [registration, destination] : conflicts_) {
    lines.push_back("the name " + registration.first + " stays on " + node_.get_name() +
                    ", because another process has it on " + node_.get_node_name(destination));
  }
  return lines;
}

void NameComponent::end_drain() {
  carried_names_.clear();
  moving_names_.clear();
  conflicts_.clear();
}

}  // namespace alate
