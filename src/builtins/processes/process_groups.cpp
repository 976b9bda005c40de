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

/// Whether `failure` is one of the catalog, for which a process of a --load program waits. Such a
/// program may start before the machines that complete the quorum.
bool should_await_quorum(const Failure& failure, bool is_startup_process) {
  return is_startup_process && failure.kind == FailureKind::kNodeDownNotApplied &&
         failure.node == kNoNode;
}

/// As await_result(), and starts again after a failure that the caller waits out. Throws any other
/// failure, after `error_prefix`.
template <typename Success, typename Start>
std::optional<Success> await_group_result(CallContext& call, const std::string& error_prefix,
                                          const Start& start, const RequestOptions& options) {
  using Result = std::variant<Success, Failure>;
  static constexpr std::chrono::milliseconds kRetryDelay{100};
  const bool is_startup_process = is_startup_owner(get_worker(call).get_process().owner->get_id());
  const auto start_attempt = [&](auto on_done) {
    start([on_done, is_startup_process](const Result& result) {
      const auto retry = [on_done] { on_done(std::nullopt); };
      const Failure* failure = find_failure(result);
      if (failure != nullptr && should_await_quorum(*failure, is_startup_process)) {
        get_node().get_endpoint().start_timer(kRetryDelay, retry);
      } else if (!try_schedule_retry(failure, retry) && !try_await_catalog_client(failure, retry)) {
        on_done(result);
      }
    });
  };
  for (;;) {
    auto attempt = await_result<std::optional<Result>>(start_attempt, options);
    if (!attempt) return std::nullopt;
    if (!*attempt) continue;
    if (auto* failure = std::get_if<Failure>(&**attempt)) {
      failure->message.insert(0, error_prefix);
      throw make_failure_error(*failure, ErrorKind::kGeneral);
    }
    return std::get<Success>(**attempt);
  }
}

Value join_group(CallContext& call, Value name) {
  const std::string written_name = format_datum_name(name);
  if (!acquire_effect_permission()) return call.suspend();
  if (!has_started_request()) {
    if (wait_for_heap_collection(get_worker(call))) return call.yield_and_retry();
    if (!check_memory_quota(get_worker(call)))
      return call.collect_and_retry(CollectionKind::kMajor);
    check_client_group_limit();
  }
  const auto start_join = [&](auto on_done) {
    get_group_component().join_group(written_name, get_global_id(get_current_pid()),
                                     [on_done](const std::optional<Failure>& failure) {
                                       failure ? on_done(*failure) : on_done(std::monostate());
                                     });
  };
  const auto result =
      await_group_result<std::monostate>(call, "group " + written_name + ": ", start_join, {});
  return result ? kUnspecified : call.suspend();
}

Value leave_group(CallContext& call, Value name) {
  const std::string written_name = format_datum_name(name);
  if (!acquire_effect_permission()) return call.suspend();
  const auto result = await_result<std::monostate>([&](auto on_done) {
    get_group_component().leave_group(written_name, get_global_id(get_current_pid()));
    on_done({});
  });
  return result ? kUnspecified : call.suspend();
}

LookupScope parse_lookup_scope(std::optional<Value> scope) {
  if (!scope) return LookupScope::kAll;
  if (!is_symbol(*scope) || get_symbol_name(*scope) != "reachable")
    throw_type_error("the symbol reachable", *scope);
  return LookupScope::kReachable;
}

Value list_members(CallContext& call, Value name, std::optional<Value> scope) {
  const std::string written_name = format_datum_name(name);
  const LookupScope lookup_scope = parse_lookup_scope(scope);
  const auto requester =
      reinterpret_cast<RequesterId>(&get_worker(call).get_process().get_account());
  const auto members = await_group_result<std::shared_ptr<const std::vector<GlobalId>>>(
      call, "cannot list group " + written_name + ": ",
      [&](auto on_done) {
        get_group_component().list_members(written_name, lookup_scope, requester, on_done);
      },
      {.is_restartable = true});
  if (!members) return call.suspend();
  ListBuilder list(call.get_heap());
  for (const GlobalId member : **members) list.append_element(make_pid(member));
  return list.finish_list();
}

constexpr Builtin kGroupBuiltins[] = {
    {"(group-join! name)",
     "Adds the calling process to the cluster-wide group `name`, which is any datum, until it "
     "leaves or exits. Raises a node-down error, with no effect, if it cannot reach the catalog.",
     invoke_builtin<join_group>},
    {"(group-leave! name)", "Removes the calling process from the group.",
     invoke_builtin<leave_group>},
    {"(group-members name [scope])",
     "Returns the pids of all members of the group. Raises a node-down error if it cannot reach "
     "the catalog or a node with members. If `scope` is the symbol `reachable`, it instead omits "
     "the members on nodes that are down.",
     invoke_builtin<list_members>},
};
const BuiltinTopic kTopic("Process groups", kGroupBuiltins);

}  // namespace
}  // namespace alate
