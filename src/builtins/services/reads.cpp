// The primitives under `service-sum` and `service->alist`.

#include "base/completion_barrier.h"
#include "builtins/services/service_support.h"
#include "cluster/services/state_blocks.h"
#include "codec/stored/stored_datum.h"
#include "codec/wire/wire.h"
#include "data/lists.h"
#include "node/services/handler_run.h"

namespace alate {
namespace {

using LocationList = std::variant<std::vector<ShardLocation>, Failure>;

constexpr uint8_t kPartCount = std::tuple_size_v<StateSnapshot>;
/// A shard with fewer keys and fewer bytes is read as one part. A task holds a copy of its part.
constexpr size_t kMinDividedKeyCount = 32;
constexpr size_t kMinDividedSize = 1 << 20;

/// What one task reads: some parts of a StateSnapshot.
struct ShardPart {
  ShardAddress shard;
  uint64_t min_commit_number = 0;
  uint8_t first_index = 0;
  uint8_t count = kPartCount;
};

/// An empty chunk makes each shard commit, after which its owner has every confirmed update.
void locate_shards(const std::string& name,
                   const std::function<void(const LocationList&)>& on_done) {
  const auto result = std::make_shared<LocationList>();
  const auto arrive = make_completion_barrier(kShardCount, [=] { on_done(*result); });
  for (size_t index = 0; index < kShardCount; ++index) {
    get_service_component().get_protocol().submit_chunk(
        name, index, {ChunkKind::kAwaitedSends}, [=](const ChunkOutcome& outcome) {
          if (outcome.failure) *result = *outcome.failure;
          if (auto* locations = std::get_if<0>(result.get()))
            locations->push_back(outcome.location);
          arrive();
        });
  }
}

Value list_shard_parts(CallContext& call, ServiceNameRef name) {
  const auto result = await_result<LocationList>(
      [&](const auto& on_done) { locate_shards(std::string(name.get_text()), on_done); },
      {.is_restartable = true});
  if (!result) return call.suspend();
  if (const Failure* failure = find_failure(*result)) {
    const bool is_unknown = failure->kind == FailureKind::kNodeDownUnknown;
    throw_service_failure({is_unknown ? FailureKind::kNodeDownNotApplied : failure->kind,
                           failure->message, failure->node});
  }
  Heap& heap = call.get_heap();
  std::map<NodeId, std::vector<Value>> parts_by_owner;
  const std::vector<ShardLocation>& locations = std::get<0>(*result);
  for (const ShardLocation& location : locations) {
    if (location.shard.service_id != locations.front().shard.service_id)
      throw SchemeError("the service was dropped during the call:", {name});
    if (location.key_count == 0) continue;
    parts_by_owner[location.owner].push_back(
        heap.make_bytevector(encode_frame(ShardPart{location.shard, location.commit_number})));
  }
  ListBuilder list(heap);
  for (const auto& [owner, parts] : parts_by_owner) {
    list.append_element(
        heap.make_pair(intern_symbol(get_node().get_node_name(owner)), heap.make_list(parts)));
  }
  return list.finish_list();
}

bool is_large_shard(const ShardAddress& address) {
  const NodeLock lock;
  const ShardSize size = get_service_component().get_protocol().get_owner().get_shard_size(address);
  return size.key_count >= kMinDividedKeyCount || size.byte_count >= kMinDividedSize;
}

Value divide_shard_part(CallContext& call, BytevectorRef encoded_part) {
  auto part = decode_frame<ShardPart>(get_bytes(encoded_part));
  if (is_large_shard(part.shard)) part.count = 1;
  ListBuilder list(call.get_heap());
  for (; part.first_index < kPartCount; part.first_index += part.count)
    list.append_element(call.get_heap().make_bytevector(encode_frame(part)));
  return list.finish_list();
}

Value read_shard_part(CallContext& call, BytevectorRef encoded_part) {
  const auto part = decode_frame<ShardPart>(get_bytes(encoded_part));
  const auto snapshot =
      await_result<std::shared_ptr<const StateSnapshot>>([&](const auto& on_done) {
        get_service_component().get_protocol().get_owner().read_snapshot(
            part.shard, part.min_commit_number, on_done);
      });
  if (!snapshot) return call.suspend();
  if (*snapshot == nullptr) throw_node_down_error(get_node().get_name(), ErrorOutcome::kNotApplied);
  if (part.count == 1) return call.get_heap().make_bytevector((*snapshot)->at(part.first_index));
  Bytes blocks;
  for (const Bytes& part_blocks : **snapshot) blocks += part_blocks;
  return call.get_heap().make_bytevector(blocks);
}

Value decode_block(Heap& heap, BytevectorRef blocks, size_t offset, bool is_read_only) {
  ByteReader reader(get_bytes(blocks).substr(offset));
  std::vector<Value> keys;
  std::vector<Value> states;
  Bytes small_bytes;
  std::vector<std::pair<size_t, size_t>> small_entries;  // The index and the size of each.
  read_state_block(reader, [&](ByteView key_id, ByteView body) {
    const KeyedBody entry(key_id, body);
    keys.push_back(decode_datum(heap, entry.key));
    if (is_read_only && is_small_datum(entry.value)) {
      small_entries.emplace_back(states.size(), entry.value.size());
      small_bytes += entry.value;
      states.push_back(kFalse);
    } else {
      states.push_back(is_read_only ? decode_read_only_datum(entry.value, kStateSubject)
                                    : decode_datum(heap, entry.value));
    }
  });
  std::vector<ByteView> small_data;
  small_data.reserve(small_entries.size());
  for (ByteReader data(small_bytes); const auto& [index, size] : small_entries)
    small_data.push_back(data.read_raw(size));
  const std::vector<Value> small_states = decode_small_data(small_data, kStateSubject);
  for (size_t index = 0; index < small_states.size(); ++index)
    states[small_entries[index].first] = small_states[index];
  constexpr size_t kFuelPerEntry = 40;
  heap.charge_fuel(kFuelPerEntry * keys.size());
  const size_t next_offset = blocks.get_length() - reader.get_remaining().size();
  return heap.make_object(
      ObjectType::kMultipleValues,
      {heap.make_object(ObjectType::kVector, keys), heap.make_object(ObjectType::kVector, states),
       Value::from_fixnum(static_cast<int64_t>(next_offset))});
}

void check_sum_procedure(CallContext& call, ProcedureRef procedure) {
  Heap& heap = call.get_heap();
  const Payload payload =
      encode_value(heap, heap.make_pair(procedure, list_detached_bindings(call)), kSpawnOptions);
  const std::vector<Value> objects = list_bound_objects(payload.dependencies);
  if (objects.empty()) return;
  throw SchemeError(
      "the procedure cannot reach a node-bound value (a box, an assigned variable, a port or a "
      "weak table):",
      {objects.front()});
}

void prepare_sum(CallContext& call) {
  call.set_dynamic(DynamicRegister::kParameters, list_detached_bindings(call));
  require_purity(call);
}

Value pass_term(Value term) { return term; }

constexpr Builtin kReadBuiltins[] = {
    {"(%pass-term term)",
     "Returns `term`. A loop that calls it is not vectorized, so its inner loops run as batches.",
     invoke_builtin<pass_term>, BuiltinEffect::kComputes},
    {"(%list-shard-parts name)",
     "Waits for a commit of each shard. Returns a list of (owner part ...), with one part per "
     "shard.",
     invoke_builtin<list_shard_parts>},
    {"(%divide-shard-part part)", "On its owner, returns the parts in which a shard is read.",
     invoke_builtin<divide_shard_part>},
    {"(%read-shard-part part)", "Returns its blocks, or raises node-down if the shard has moved.",
     invoke_builtin<read_shard_part>},
    {"(%decode-state-block blocks offset read-only?)",
     "Returns a vector of keys, one of states, and the offset of the next block.",
     invoke_builtin<decode_block>, BuiltinEffect::kComputes},
    {"(%check-service-sum procedure)", "Raises if `procedure` reaches a node-bound value.",
     invoke_builtin<check_sum_procedure>},
    {"(%prepare-service-sum)", "Lets the running task only compute from now on.",
     invoke_builtin<prepare_sum>},
};
const BuiltinTopic kTopic("Services", kReadBuiltins);

}  // namespace
}  // namespace alate
