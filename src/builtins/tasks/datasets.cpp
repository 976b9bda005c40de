#include <fmt/format.h>

#include <algorithm>
#include <vector>

#include "builtins/tasks/task_support.h"
#include "cluster/jobs/job_requests.h"
#include "codec/stored/dataset_layout.h"
#include "codec/stored/equality_digest.h"
#include "codec/stored/stored_format.h"
#include "codec/wire/wire.h"
#include "data/equality.h"
#include "data/lists.h"
#include "node/profiling/sampler.h"
#include "node/storage/storage_component.h"

namespace alate {
namespace {

using Completion = std::optional<Failure>;

DatasetStore& get_datasets() { return get_storage_component().get_service().get_datasets(); }

Value return_completion(CallContext& call, const std::optional<Completion>& completion) {
  if (!completion) return call.suspend();
  if (*completion) throw make_failure_error(**completion);
  return kUnspecified;
}

std::vector<NodeId> resolve_holders(Value node_names) {
  std::vector<NodeId> holders;
  for (const Value name : ListElements(node_names)) {
    const NodeId node = resolve_node_name(convert_argument<NodeNameRef>(name));
    const NodeLock lock;
    const Membership& membership = get_node().get_membership();
    const Member* member = membership.find_member(node);
    if (member != nullptr && member->is_client && !membership.get_servers().empty()) {
      throw SchemeError(ErrorKind::kDataset, "a holder must be a server, but got", {name});
    }
    if (member != nullptr && member->is_ephemeral)
      throw SchemeError(ErrorKind::kDataset, "a holder may not be ephemeral, but got", {name});
    if (std::ranges::count(holders, node) == 0) holders.push_back(node);
  }
  if (holders.empty()) throw_type_error("a list of at least one node", node_names);
  return holders;
}

/// A task without effects may have been run again while its node was paused or cut off.
DatasetStore::CallerCheck make_caller_check(RequestToken token) {
  return [token, owner = get_current_owner().shared_from_this()](const auto& on_done) {
    if (!token.is_pending() || owner->may_cause_effects()) return on_done(token.is_pending());
    get_task_component().get_executor().request_exclusive_run(
        {owner->get_id().task, owner->get_id().attempt}, Exclusivity::kDatasetPut,
        [token, on_done](bool is_granted) { on_done(is_granted && token.is_pending()); });
  };
}

struct PutRequest {
  std::string name;
  std::string user;
  EqualityDigest digest;
  Payload payload;
  std::vector<NodeId> holders;
  DatasetStore::CallerCheck check_caller;
  OwnerId owner;
};

struct PutAnswer {
  Completion completion;
  /// After a conflict of ambiguous digests: the stored value, which may be `equal?` all the same.
  std::optional<Payload> stored_value;
  /// After a conflict of a value with qualified record types: the request to repeat without them.
  std::optional<PutRequest> qualified_request;
};

/// A job's own checkpoint must not take the space that its put needs.
void retry_without_checkpoint(const OwnerId& owner, std::function<void()> retry,
                              std::function<void()> fail) {
  static constexpr std::chrono::seconds kRetryInterval{1};
  get_node().get_requests().send_request(
      owner.get_job_task().node, ReleaseCheckpointRequest{owner.job},
      [retry = std::move(retry), fail = std::move(fail)](std::optional<bool> should_retry) {
        if (!should_retry.value_or(false)) return fail();
        get_node().get_endpoint().start_timer(kRetryInterval, retry);
      });
}

void start_put(PutRequest request, RequestToken token) {
  const auto handle_completion = [request, token](const Completion& completion) mutable {
    const auto retry = [request, token] {
      if (token.is_pending()) start_put(request, token);
    };
    const Failure* failure = completion ? &*completion : nullptr;
    if (try_await_catalog_client(failure, retry) || try_schedule_retry(failure, retry)) return;
    if (completion && completion->kind == FailureKind::kMemoryLimit && !request.owner.job.empty()) {
      return retry_without_checkpoint(request.owner, retry, [token, completion] {
        token.complete({.data = PutAnswer{completion}});
      });
    }
    if (!completion || completion->kind != FailureKind::kInvalidName ||
        !request.digest.is_ambiguous) {
      token.complete({.data = PutAnswer{completion}});
      return;
    }
    if (!request.digest.former_hashes.empty()) {
      request.digest.hash = request.digest.former_hashes.back();
      request.digest.former_hashes.pop_back();
      return start_put(request, token);
    }
    if (request.digest.has_qualified_type) {
      request.check_caller = nullptr;  // It holds the token, which holds the answer.
      token.complete({.data = PutAnswer{.completion = completion, .qualified_request = request}});
      return;
    }
    get_datasets().fetch_dataset(request.name, [=](const DatasetStore::FetchResult& result) {
      PutAnswer answer{completion};
      if (const auto* payload = std::get_if<Payload>(&result)) {
        answer.stored_value = *payload;
      } else if (std::get<Failure>(result).kind != FailureKind::kInvalidName) {
        answer.completion = std::get<Failure>(result);
      }
      token.complete({.data = answer});
    });
  };
  get_datasets().put_dataset(request.name, request.digest.hash, request.payload, request.user,
                             request.holders, handle_completion, request.check_caller);
}

/// The digest that version 0.2.0 stored is shared by the types of every use of a macro, so only the
/// unqualified value, which is `equal?` to each of theirs, may be stored under it.
void remove_type_qualifiers(Heap& heap, Value value, PutRequest& request) {
  request.digest.has_qualified_type = false;
  try {
    const Value unqualified = decode_for_storage(
        decode_unqualified_dataset(encode_stored_value(request.payload), request.name),
        SegmentKind::kDataset);
    // Distinct keys of a hash table may have become `equal?`.
    if (!is_equal(heap, value, unqualified)) return;
    request.payload = encode_frozen(unqualified);
    request.digest = compute_equality_digest(unqualified);
    request.digest.is_ambiguous = true;
  } catch (const DecodeError&) {
    // The unchanged request reports the conflict.
    return;
  }
}

Value put_dataset(CallContext& call, Value name, Value value, std::optional<Value> node_names) {
  Heap& heap = call.get_heap();
  PutRequest request{format_datum_name(name), get_current_owner().get_id().user};
  if (!has_started_request()) {
    if (!acquire_exclusive_run(Exclusivity::kDatasetPut)) return call.suspend();
    if (node_names) request.holders = resolve_holders(*node_names);
    const Value frozen = freeze_in_stored_layout(heap, value, request.name);
    request.payload = encode_frozen(frozen);
    request.digest = compute_equality_digest(frozen);
  }
  while (true) {
    std::optional<Answer> answer = await_request([&](RequestToken token) {
      request.check_caller = make_caller_check(token);
      request.owner = get_current_owner().get_id();
      const NodeLock lock;
      start_put(std::move(request), token);
    });
    if (!answer) return call.suspend();
    const auto& [completion, stored_value, qualified_request] =
        std::any_cast<const PutAnswer&>(answer->data);
    if (stored_value && is_equal(heap, value, decode_frozen(*stored_value, SegmentKind::kDataset)))
      return kUnspecified;
    if (!qualified_request) return return_completion(call, completion);
    request = *qualified_request;
    remove_type_qualifiers(heap, value, request);
  }
}

/// The values that this thread has just fetched, which it may use again without the NodeLock. It
/// holds them weakly, so it forgets them when the node collector starts a cycle.
std::map<std::string, Value>& get_recent_datasets() {
  /// The store must still see that a value is in use.
  constexpr Duration kLifetime = std::chrono::milliseconds(50);
  thread_local std::map<std::string, Value> values;
  thread_local std::tuple<uint32_t, uint64_t, int64_t> last_epoch;
  const std::tuple epoch(NodeObject::get_current_mark(), get_datasets().get_removal_count(),
                         Clock::now().time_since_epoch() / kLifetime);
  if (std::exchange(last_epoch, epoch) != epoch) values.clear();
  return values;
}

using FetchAnswer = std::pair<DatasetStore::FetchResult, Revision>;

void fetch_with_revision(const std::string& name,
                         const std::function<void(const FetchAnswer&)>& on_done) {
  if (Sampler::is_any_active()) Sampler::measure_request("the dataset " + name);
  get_datasets().fetch_dataset(name, [=](const DatasetStore::FetchResult& result) {
    const DatasetRecordPtr record =
        get_storage_component().get_service().get_locator().find_record(name);
    on_done({result, record ? record->file.revision : kAbsentRevision});
  });
}

Value get_dataset(CallContext& call, Value name) {
  const std::string written_name = format_datum_name(name);
  std::map<std::string, Value>& recent_values = get_recent_datasets();
  const bool has_waited = has_started_request();
  if (const auto entry = recent_values.find(written_name);
      entry != recent_values.end() && !has_waited && !is_in_critical_section()) {
    return entry->second;
  }
  StartedAttempt* const attempt = find_current_attempt();
  const auto answer = await_query_result<FetchAnswer>(
      [&](auto on_done) { fetch_with_revision(written_name, on_done); });
  if (attempt != nullptr) answer ? attempt->end_transfer() : attempt->begin_transfer();
  if (!answer) return call.suspend();
  const auto& [result, revision] = *answer;
  if (const auto* failure = std::get_if<Failure>(&result)) throw make_failure_error(*failure);
  const Value value = decode_frozen(std::get<Payload>(result), SegmentKind::kDataset);
  mark_if_collecting(value);
  // A drop may have intervened during a wait.
  if (!has_waited && revision != kAbsentRevision) recent_values[written_name] = value;
  return value;
}

/// A drop cannot be repeated, so a read first finds out whether a catalog in a client answers.
void start_drop(const std::string& name, const std::string& user, RequestToken token) {
  const auto drop = [=] {
    get_datasets().drop_dataset(name, user, [token](const Completion& completion) {
      token.complete({.data = completion});
    });
  };
  if (!is_catalog_in_client()) return drop();
  get_storage_component().get_service().get_locator().read_record(
      name, [=](const DatasetLocator::LookupResult& result) {
        const auto retry = [=] {
          if (token.is_pending()) start_drop(name, user, token);
        };
        if (!try_await_catalog_client(find_failure(result), retry)) drop();
      });
}

Value drop_dataset(CallContext& call, Value name) {
  const std::string written_name = format_datum_name(name);
  if (!acquire_effect_permission()) return call.suspend();
  const std::optional<Answer> answer = await_request([&](RequestToken token) {
    const NodeLock lock;
    call_when_connected([=, user = get_current_owner().get_id().user] {
      if (token.is_pending()) start_drop(written_name, user, token);
    });
  });
  if (!answer) return call.suspend();
  return return_completion(call, std::any_cast<Completion>(answer->data));
}

Value list_holders(CallContext& call, Value name) {
  const std::string written_name = format_datum_name(name);
  const auto result = await_query_result<DatasetStore::HolderListResult>(
      [&](auto on_done) { get_datasets().list_holders(written_name, on_done); });
  if (!result) return call.suspend();
  if (const auto* failure = std::get_if<Failure>(&*result)) throw make_failure_error(*failure);
  std::set<std::string> node_names;
  for (const NodeId node : std::get<0>(*result)) node_names.insert(get_node().get_node_name(node));
  ListBuilder list(call.get_heap());
  for (const std::string& node_name : node_names) list.append_element(intern_symbol(node_name));
  return list.finish_list();
}

/// The written form of `prefix`, without the closing delimiter.
std::string format_name_prefix(Value prefix) {
  std::string text = format_datum_name(prefix);
  if (!prefix.is_pair() && prefix != kNull && !StringRef::matches(prefix)) return "(" + text;
  text.pop_back();
  return prefix == kNull ? "" : text;
}

void start_retirement(const std::string& prefix, const std::string& user, RequestToken token) {
  get_storage_component().get_service().get_retirer().retire_prefix(
      prefix, user, [=](const Completion& completion) {
        const auto retry = [=] {
          if (token.is_pending()) start_retirement(prefix, user, token);
        };
        if (!completion || !try_await_catalog_client(&*completion, retry))
          token.complete({.data = completion});
      });
}

Value retire_prefix(CallContext& call, Value prefix) {
  size_t element_count = 0;
  Value rest = prefix;
  for (; rest.is_pair() && element_count < kMaxRetiredElementCount; rest = get_cdr(rest))
    ++element_count;
  if (element_count == 0 || rest != kNull)
    throw_type_error(fmt::format("a list of 1 to {} elements", kMaxRetiredElementCount), prefix);
  const std::string text = format_name_prefix(prefix);
  const std::string written_list = text + ')';
  if (const auto prefixes = list_name_prefixes(written_list);
      prefixes.empty() || prefixes.back() != text) {
    throw SchemeError(ErrorKind::kLimit,
                      fmt::format("a retired prefix has at most {} bytes when written, but got {}",
                                  kMaxRetiredPrefixSize, text.size()));
  }
  if (!acquire_effect_permission()) return call.suspend();
  const std::optional<Answer> answer = await_request([&](RequestToken token) {
    const NodeLock lock;
    start_retirement(text, get_current_owner().get_id().user, token);
  });
  if (!answer) return call.suspend();
  return return_completion(call, std::any_cast<Completion>(answer->data));
}

Value list_dataset_names(CallContext& call, Value prefix) {
  const std::string text = format_name_prefix(prefix);
  const auto result = await_query_result<DatasetStore::ListResult>(
      [&](auto on_done) { get_datasets().list_datasets(text, on_done); });
  if (!result) return call.suspend();
  if (const auto* failure = std::get_if<Failure>(&*result)) throw make_failure_error(*failure);
  std::deque<ListedDataset> datasets = *std::get<0>(*result);
  std::ranges::stable_sort(datasets, {}, &ListedDataset::first_revision);
  ListBuilder list(call.get_heap());
  for (const auto& [revision, name] : datasets) {
    const bool ends_at_element =
        !text.starts_with('(') || name[text.size()] == ' ' || name[text.size()] == ')';
    if (ends_at_element) list.append_element(call.get_heap().make_string(name));
  }
  return list.finish_list();
}

Value raise_dataset_error(const std::string& message, Value name, std::optional<Value> other_name) {
  std::vector<Value> names{name};
  if (other_name) names.push_back(*other_name);
  throw SchemeError(ErrorKind::kDataset, message, std::move(names));
}

constexpr Builtin kDatasetBuiltins[] = {
    {"(dataset-put! name value [node-list])",
     "Stores a read-only copy of `value` durably. It is cached by the nodes in `node-list`, by "
     "default two on different machines. `name` is any datum, and can never be given a value that "
     "is not `equal?` to this one.",
     invoke_builtin<put_dataset>},
    {"(dataset-ref name)",
     "Returns the dataset's read-only value: in place on a holder, fetched and cached elsewhere.",
     invoke_builtin<get_dataset>, BuiltinEffect::kObserves},
    {"(dataset-nodes name)", "Returns the sorted names of the live nodes that hold the dataset.",
     invoke_builtin<list_holders>},
    {"(dataset-drop! name)", "Frees the dataset. Only the user who put it may do so.",
     invoke_builtin<drop_dataset>},
    {"(dataset-retire! prefix)",
     "Drops the caller's datasets whose names begin with the list `prefix`, of 1 to 8 elements, "
     "and frees the names, none of which can be put again. Raises unless the caller has a name "
     "there, live or dropped, and no other user has.",
     invoke_builtin<retire_prefix>},
    {"(%list-dataset-names prefix)", "As `datasets`, but returns the written form of each name.",
     invoke_builtin<list_dataset_names>},
    {"(%raise-dataset-error message name [other-name])", "", invoke_builtin<raise_dataset_error>},
};
const BuiltinTopic kTopic("Datasets", kDatasetBuiltins);

}  // namespace
}  // namespace alate
