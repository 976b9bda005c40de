#include "loops/fallback/table_updates.h"

#include <ranges>

#include "data/hash_table.h"
#include "loops/intrinsics/callbacks.h"
#include "loops/translation/object_model.h"
#include "value/shared_space.h"
#include "vm/call_context.h"

namespace alate::loops {
namespace {

struct TableUpdate {
  HashTableRef table;
  Value key;
  Value old_value;  ///< kAbsent for a new key.
};

/// The stores of the latest iteration that has made any. All earlier ones have completed.
struct UpdateLog {
  int64_t iteration = -1;
  std::vector<TableUpdate> updates;
};

UpdateLog& get_log() {
  thread_local UpdateLog log;
  return log;
}

/// The operands are a WordLink of any Value and the iteration, the key and the value. Returns
/// kSignal unless it has stored.
template <bool kAllowsListKey>
uint64_t store_in_table(void* context, uint64_t link_address, uint64_t key_bits, uint64_t bits) {
  const auto& link = *std::bit_cast<const WordLink*>(link_address);
  const HashTableRef table(Value::from_bits(link.first));
  const Value key = Value::from_bits(key_bits);
  if (!is_supported_table_access(table, key, kAllowsListKey) || is_in_shared_space(table))
    return kSignal.get_bits();
  UpdateLog& log = get_log();
  const auto iteration = static_cast<int64_t>(link.second);
  if (std::exchange(log.iteration, iteration) != iteration) log.updates.clear();
  Heap& heap = static_cast<CallContext*>(context)->get_heap();
  try {
    log.updates.push_back({table, key, table.store_value(heap, key, Value::from_bits(bits))});
    return kTrue.get_bits();
  } catch (...) {  // The scalar tier raises it again, also if the process has been killed.
    return kSignal.get_bits();
  }
}

}  // namespace

void finish_table_updates(Heap& heap, int64_t first_iteration) {
  UpdateLog& log = get_log();
  if (std::exchange(log.iteration, -1) < first_iteration) return;
  for (const auto& [table, key, old_value] : std::views::reverse(log.updates)) {
    if (old_value == kAbsent) {
      table.delete_key(heap, key);
    } else {
      table.store_value(heap, key, old_value);
    }
  }
}

NodeId LaneHeap::add_table_access(const simd::Instruction& call) {
  if (graph_.is_in_inner_loop())
    throw Unsupported{"has an inner loop that uses a hash table that the loop changes"};
  return table_accesses_.emplace_back(graph_.add_pinned_node(call));
}

NodeId LaneHeap::add_table_lookup(const simd::Instruction& call) {
  const NodeId table = call.operands[0];
  if (std::ranges::count(assumptions_.updated_tables, table) > 0) return add_table_access(call);
  for (const NodeId updated_table : assumptions_.updated_tables)
    graph_.add_check(graph_.add_not(graph_.add_node(Operation::kEqual, table, updated_table)));
  return add_read(call, kAllObjectTypes);
}

std::optional<Term> LaneHeap::try_table_store(const Profile::Site& site,
                                              std::span<const Term> arguments) {
  // A later store into an owned object would precede a load through the table.
  if (!allows_claims || !site.has_effects || assumptions_.stored_types != 0 ||
      !arguments[0].is_tagged() || !graph_.is_invariant(arguments[0].get_node()))
    return std::nullopt;
  const NodeId table = arguments[0].get_node();
  if (arguments[1].is_virtual() && !site.has_list_key) return std::nullopt;
  if (site.has_list_key) model_.record_type_access(Access::Kind::kSearch, kPairType);
  const simd::Callback callback = site.has_list_key ? store_in_table<true> : store_in_table<false>;
  if (arguments[2].is_virtual())
    throw_for_objects("stores a new object in a hash table", {arguments[2]});
  const NodeId words[] = {table, get_iteration_number()};
  const NodeId store =
      add_table_access({Operation::kCall,
                        {link_words(words), make_value(arguments[1]), make_value(arguments[2])},
                        kNoNode,
                        reinterpret_cast<int64_t>(callback)});
  call_costs_[store] = {.lane = 25, .scalar = 10};
  check_different(graph_, store, kSignal);
  if (std::ranges::count(assumptions_.updated_tables, table) == 0)
    assumptions_.updated_tables.push_back(table);
  return make_constant_term(graph_, kTrue);
}

}  // namespace alate::loops
