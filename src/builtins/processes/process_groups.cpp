#include "builtins/tasks/task_support.h"
#include "data/lists.h"
#include "node/components/group_component.h"
#include "node/components/startup_component.h"
#include "process/accounting/memory_quota.h"

namespace alate {
namespace {

GroupComponent& get_group_component() { return get_node().get_component<GroupComponent>(); }

/// A client's own --max-memory does not bound what the servers keep for its groups.
void check_client_group_limit() {
  constexpr size_t kMaxMembershipBytes = 16 << 20;
  const NodeLock lock;
  if (get_node().get_options().is_client && !get_node().get_membership().get_servers().empty() &&
      get_group_component().get_membership_bytes() > kMaxMembershipBytes) {
    throw SchemeError(ErrorKind::kLimit, "the group memberships of this client node exceed 16 MiB");
  }
}

template <bool kIsMember>
Value set_membership(CallContext& call, Value name) {
  const std::string written_name = format_datum_name(name);
  if (!acquire_effect_permission()) return call.suspend();
  if (kIsMember && !has_started_request()) {
    if (!check_memory_quota(get_worker(call)))
      return call.collect_and_retry(CollectionKind::kMajor);
    check_client_group_limit();
  }
  const auto is_confirmed = await_result<bool>([&](auto on_done) {
    const GlobalId pid = get_global_id(get_current_pid());
    if constexpr (kIsMember) {
      get_group_component().join_group(written_name, pid, on_done);
    } else {
      get_group_component().leave_group(written_name, pid, [=] { on_done(true); });
    }
  });
  if (!is_confirmed) return call.suspend();
  if (!*is_confirmed) {
    throw make_failure_error(
        {FailureKind::kNodeDownUnknown, "cannot confirm the join of group " + written_name +
                                            ": fewer than half of the machines are reachable"});
  }
  return kUnspecified;
}

Value list_members(CallContext& call, Value name) {
  const std::string written_name = format_datum_name(name);
  // A --load program runs before the next machine starts, and its error would fail the start.
  const bool needs_restart_quorum =
      !is_startup_owner(get_worker(call).get_process().owner->get_id());
  const auto result = await_result<GroupComponent::MemberList>(
      [&](auto on_done) {
        get_group_component().list_members(written_name, needs_restart_quorum, on_done);
      },
      {.is_restartable = true});
  if (!result) return call.suspend();
  const auto& members = *result;
  if (!members) {
    throw make_failure_error(
        {FailureKind::kNodeDownNotApplied,
         "cannot list group " + written_name +
             ": a node with members is unreachable, or too few servers are reachable"});
  }
  ListBuilder list(call.get_heap());
  for (const GlobalId member : *members) list.append_element(make_pid(member));
  return list.finish_list();
}

constexpr Builtin kGroupBuiltins[] = {
    {"(group-join! name)",
     "Adds the calling process to the cluster-wide group `name`, which is any datum, until it "
     "leaves or exits. Raises a node-down error if too few machines are reachable to confirm that.",
     invoke_builtin<set_membership<true>>},
    {"(group-leave! name)", "Removes the calling process from the group.",
     invoke_builtin<set_membership<false>>},
    {"(group-members name)",
     "Returns the pids in the group. Raises a node-down error if a node with members is "
     "unreachable and may be alive, or if too few servers are reachable.",
     invoke_builtin<list_members>},
};
const BuiltinTopic kTopic("Process groups", kGroupBuiltins);

}  // namespace
}  // namespace alate
