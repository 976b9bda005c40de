#include "node/proxy/cell_reads.h"

#include "codec/wire/wire.h"
#include "data/lists.h"
#include "node/cell_access_log.h"
#include "node/proxy/messages.h"
#include "node/proxy/operations.h"
#include "node/proxy/remote_cell.h"
#include "node/proxy/work_estimate.h"
#include "value/symbol.h"

namespace alate {
namespace {

constexpr size_t kMaxCapturedCellCount = 64;
/// A task carries only the version of a larger content.
constexpr size_t kMaxCapturedContentSize = 4096;

std::atomic<uint64_t> observed_revision = 0;

Value get_revision_key() {
  static const Value key = intern_permanent_symbol("%observed-revision");
  return key;
}

/// Returns kAbsent as the content unless invariant 2 allows a read of the replica.
CellState find_replica(const CellAccessLog& log, BoundObject& cell) {
  BoundObject& target = cell.resolve_moves();
  const std::optional<int64_t> version =
      target.is_proxy() ? log.find_current_version() : std::nullopt;
  if (!version) return {kAbsent};
  auto& proxy = static_cast<Proxy&>(target);
  return {proxy.get_state<RemoteCell>().find_content(proxy, *version), *version};
}

void store_replica(BoundObject& cell, CellState state, bool is_from_task) {
  if (BoundObject& target = cell.resolve_moves(); target.is_proxy())
    static_cast<Proxy&>(target).get_state<RemoteCell>().store_replica(state, is_from_task);
}

/// As a read that neither blocks nor counts for a checked store.
CellState peek_cell(CallContext& call, BoundObject& cell) {
  CellAccessLog log(call, cell);
  BoundObject& target = cell.resolve_moves();
  if (target.is_proxy()) return find_replica(log, cell);
  const CellState state = static_cast<SharedCell&>(target).get_state();
  log.confirm_version(state.version);
  return state;
}

bool is_small_content(Value content) {
  if (!content.is_pointer()) return content != kAbsent && content != kUnbound;
  return find_owner(content).get_memory_size() <= kMaxCapturedContentSize &&
         is_small_payload(encode_frozen(content));
}

}  // namespace

Value read_shared_cell(CallContext& call, BoundObject& cell) {
  if (const Value content = call.find_cached_read(cell.get_value()); content != kAbsent)
    return content;
  CellAccessLog log(call, cell);
  CellState state = has_started_request() ? CellState{kAbsent} : find_replica(log, cell);
  if (state.content == kAbsent) {
    state = read_cell_at_home(call, cell);
    if (state.content == kSignal) return kSignal;
    log.confirm_version(state.version);
    store_replica(cell, state, false);
  }
  log.record_read(state.version);
  if (state.content != kUnbound && log.try_begin_unlogged_reads())
    call.cache_read(cell.get_value(), state.content);
  return state.content;
}

uint64_t get_process_revision(const CallContext& call) {
  const Value revision = call.get_process_local(get_revision_key());
  return revision.is_fixnum() ? revision.get_fixnum() : 0;
}

void observe_revision(CallContext& call, uint64_t revision) {
  if (revision <= get_process_revision(call)) return;
  CellAccessLog::expire_versions(call);
  call.set_process_local(get_revision_key(), Value::from_fixnum(revision));
  raise_observed_revision(revision);
}

uint64_t get_observed_revision() { return observed_revision; }

void raise_observed_revision(uint64_t revision) {
  for (uint64_t old_revision = observed_revision; old_revision < revision;)
    observed_revision.compare_exchange_weak(old_revision, revision);
}

// The result is empty, or is a revision followed by a list (cell version [content]) per cell.
Value capture_cell_states(CallContext& call, Value frozen_procedure) {
  if (!CellAccessLog::has_used_cells(call)) return kNull;
  std::vector<Value> cells = list_bound_objects(encode_frozen(frozen_procedure).dependencies);
  std::erase_if(cells, std::not_fn(is_shared_cell));
  std::stable_partition(cells.begin(), cells.end(),
                        [](Value cell) { return has_type(cell, ObjectType::kSharedVariable); });
  cells.resize(std::min(cells.size(), kMaxCapturedCellCount));
  if (cells.empty()) return kNull;
  const bool has_proxy = std::ranges::any_of(
      cells, [](Value cell) { return BoundObject::from_value(cell).resolve_moves().is_proxy(); });
  const uint64_t revision = has_proxy ? get_process_revision(call) : get_observed_revision();
  // A new version is an interaction, so the second pass confirms the cells that preceded it.
  std::vector<CellState> states(cells.size());
  for (int pass = 0; pass < 2; ++pass) {
    std::ranges::transform(cells, states.begin(), [&](Value cell) {
      return peek_cell(call, BoundObject::from_value(cell));
    });
  }
  Heap& heap = call.get_heap();
  ListBuilder result(heap);
  result.append_element(Value::from_fixnum(revision));
  for (size_t index = 0; index < cells.size(); ++index) {
    const auto [content, version] = states[index];
    if (CellAccessLog(call, BoundObject::from_value(cells[index])).find_current_version() !=
        version)
      continue;
    const Value fields[] = {cells[index], Value::from_fixnum(version), content};
    result.append_element(heap.make_list(std::span(fields, is_small_content(content) ? 3 : 2)));
  }
  return result.finish_list();
}

void install_cell_states(CallContext& call, Value states) {
  if (!states.is_pair()) return;
  call.set_process_local(get_revision_key(), get_car(states));
  for (const Value state : ListElements(get_cdr(states))) {
    const std::vector<Value> fields = get_list_elements(state);
    if (fields.size() < 2 || !is_shared_cell(fields[0]) || !fields[1].is_fixnum())
      throw_type_error("the state of a shared cell", state);
    BoundObject& cell = BoundObject::from_value(fields[0]);
    const Value content =
        fields.size() > 2 ? freeze_content(call.get_heap(), fields[2], cell) : kAbsent;
    CellAccessLog(call, cell).set_current_version(fields[1].get_fixnum());
    store_replica(cell, {content, fields[1].get_fixnum()}, true);
  }
}

}  // namespace alate
