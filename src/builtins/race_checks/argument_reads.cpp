// Passes the reads behind the arguments of a call; see compiler/race_checks/parameter_uses.h. They
// are the first entries of DynamicRegister::kProcessLocals, from just before the call until the
// callee's entry.
//
// The reads for a store are a vector of *chains*, separated by #f. A chain has the read sets along
// one path of forwarding calls, the latest call first.

#include <boost/container/small_vector.hpp>

#include "bytecode/closure.h"
#include "codec/segments/stub_insertion.h"
#include "compiler/race_checks/parameter_uses.h"
#include "heap/unlimited_allocation.h"
#include "node/race_checks/carried_reads.h"
#include "node/race_checks/cell_access_log.h"
#include "objects/shared_cell.h"
#include "value/symbol.h"
#include "vm/invoke_builtin.h"

namespace alate {
namespace {

/// Past these lengths, the reads of a chain, the chains or the sources of an argument are joined.
constexpr size_t kMaxForwardedCount = 16;
constexpr size_t kMaxChainVectorLength = 128;
constexpr std::string_view kTakeSignature = "(%take-argument-reads procedure-name index)";

using ValueBuffer = boost::container::small_vector<Value, kMaxForwardedCount>;

enum EntrySlot : uint8_t { kProcedureName, kIndex, kReads };

Value get_local_key() {
  static const Value key = intern_permanent_symbol(kArgumentReadsName);
  return key;
}

/// Removes the entry for `index`, and any that another procedure has not taken. Returns the reads
/// of the former, or #f.
Value take_argument_reads(CallContext& call, Value procedure_name, Value index) {
  Value reads = kFalse;
  ValueBuffer kept_locals;
  Value locals = call.get_dynamic(DynamicRegister::kProcessLocals);
  for (; locals.is_pair() && get_car(get_car(locals)) == get_local_key();
       locals = get_cdr(locals)) {
    const Value entry = get_cdr(get_car(locals));
    if (load_slot(entry, kProcedureName) != procedure_name) continue;
    if (load_slot(entry, kIndex) == index) {
      reads = load_slot(entry, kReads);
    } else {
      kept_locals.push_back(get_car(locals));
    }
  }
  for (const Value local : kept_locals) locals = call.get_heap().make_pair(local, locals);
  call.set_dynamic(DynamicRegister::kProcessLocals, locals);
  return reads;
}

std::vector<std::span<const Value>> split_chains(std::span<const Value> elements) {
  std::vector<std::span<const Value>> chains;
  while (!elements.empty()) {
    const size_t length = std::ranges::find(elements, kFalse) - elements.begin();
    chains.push_back(elements.first(length));
    elements = elements.subspan(std::min(length + 1, elements.size()));
  }
  return chains;
}

/// Appends each chain of the vector `chains` to `result`, after `prefix` unless that is #f.
void append_chains(Heap& heap, Value prefix, Value chains, ValueBuffer& result) {
  for (const auto suffix : split_chains(VectorRef(chains).get_slots())) {
    ValueBuffer chain(suffix.begin(), suffix.end());
    if (!prefix.is_false()) chain.insert(chain.begin(), prefix);
    const auto is_duplicate = [&](const auto other) { return std::ranges::equal(other, chain); };
    if (std::ranges::any_of(split_chains({result.data(), result.size()}), is_duplicate)) continue;
    const bool is_full = result.size() >= kMaxChainVectorLength;
    if (is_full && result[result.size() - 2].is_false()) {
      chain.push_back(result.back());
      result.erase(result.end() - 2, result.end());
    }
    for (; chain.size() > (is_full ? 1 : kMaxForwardedCount); chain.pop_back())
      chain[chain.size() - 2] = join_read_sets(heap, chain[chain.size() - 2], chain.back());
    if (!result.empty()) result.push_back(kFalse);
    std::ranges::copy(chain, std::back_inserter(result));
  }
}

/// `parts` are an optional read set of the argument itself, and then forwarded vectors or #f.
ValueBuffer list_chains(Heap& heap, RestArguments parts) {
  const Value own_reads = parts.empty() || VectorRef::matches(parts[0]) ? kFalse : parts[0];
  ValueBuffer chains;
  for (const Value part : parts) {
    if (VectorRef::matches(part)) append_chains(heap, own_reads, part, chains);
  }
  if (chains.empty() && !own_reads.is_false()) chains.push_back(own_reads);
  return chains;
}

/// Appends `source`, or its elements if it is a vector.
void append_source(Value source, ValueBuffer& sources) {
  const auto elements =
      VectorRef::matches(source) ? VectorRef(source).get_slots() : std::span(&source, 1);
  std::ranges::remove_copy(elements, std::back_inserter(sources), kFalse);
}

void remove_duplicates(ValueBuffer& sources) {
  std::ranges::sort(sources, {}, &Value::get_bits);
  sources.erase(std::ranges::unique(sources).begin(), sources.end());
}

size_t measure_source(Value source) {
  if (BytevectorRef::matches(source)) return get_raw_bytes(source).size() / sizeof(uint64_t);
  return VectorRef::matches(source) ? VectorRef(source).get_slots().size() : 1;
}

/// A shared cell among `parts` is replaced by its last read, so each cell in the result was
/// unshared. If the sources are many, the smallest become one of encoded reads and one vector of
/// cells. Each joins only others of a comparable total size, so accumulating n reads takes O(n log
/// n) joins.
ValueBuffer list_sources(CallContext& call, RestArguments parts) {
  Heap& heap = call.get_heap();
  ValueBuffer sources;
  TaskReads last_reads;
  for (const Value part : parts) {
    is_shared_cell(part)
        ? CellAccessLog::export_last_read(call, BoundObject::from_value(part), last_reads)
        : append_source(part, sources);
  }
  append_source(encode_reads(heap, last_reads), sources);
  remove_duplicates(sources);
  if (sources.size() <= kMaxForwardedCount) return sources;
  std::ranges::sort(sources, std::greater(), measure_source);
  TaskReads reads;
  ValueBuffer cells;
  for (; !sources.empty() && (sources.size() > kMaxForwardedCount / 2 ||
                              measure_source(sources.back()) <= 2 * (reads.size() + cells.size()));
       sources.pop_back()) {
    reads = decode_reads(sources.back(), {}, std::move(reads));
    if (!BytevectorRef::matches(sources.back())) append_source(sources.back(), cells);
  }
  remove_duplicates(cells);
  append_source(encode_reads(heap, reads), sources);
  if (!cells.empty())
    sources.push_back(heap.make_object(ObjectType::kVector, std::span(cells.data(), cells.size())));
  return sources;
}

/// Replaces the entry for `index`.
void put_entry(CallContext& call, Value procedure_name, Value index, const ValueBuffer& reads) {
  take_argument_reads(call, procedure_name, index);
  Heap& heap = call.get_heap();
  const Value entry = heap.make_object(
      ObjectType::kVector,
      {procedure_name, index,
       heap.make_object(ObjectType::kVector, std::span(reads.data(), reads.size()))});
  call.set_dynamic(DynamicRegister::kProcessLocals,
                   heap.make_pair(heap.make_pair(get_local_key(), entry),
                                  call.get_dynamic(DynamicRegister::kProcessLocals)));
}

void put_argument_reads(CallContext& call, Value procedure_name, size_t index,
                        RestArguments parts) {
  const bool is_for_store = static_cast<ArgumentReadKind>(index % 2) == ArgumentReadKind::kForStore;
  put_entry(call, procedure_name, Value::from_fixnum(static_cast<int64_t>(index)),
            is_for_store ? list_chains(call.get_heap(), parts) : list_sources(call, parts));
}

/// Calls `visit` with the `index` operand of each `%take-argument-reads` in `code`.
template <typename Visitor>
void visit_taken_indexes(const CodeDefinition& code, const Visitor& visit) {
  const auto take = std::ranges::find_if(code.constants, [](Value constant) {
    const Builtin* builtin =
        constant.is_closure() ? ClosureRef(constant).get_code().builtin : nullptr;
    return builtin && builtin->signature == kTakeSignature;
  });
  if (take == code.constants.end()) return;
  for (size_t position = 1; position < code.instructions.size(); ++position) {
    const Instruction instruction = code.instructions[position];
    if (instruction.get_opcode() != Opcode::kCallBuiltin) continue;
    const auto [constant_index, argument_count] = BuiltinOperand::decode(instruction.get_c());
    // The preceding instruction loads the last operand.
    if (code.constants[constant_index] == *take) visit(code.instructions[position - 1].get_c());
  }
}

using IndexBuffer = boost::container::small_vector<int64_t, 4>;

/// Returns the indexes of the entries that `code` takes for the stores of an argument.
IndexBuffer list_store_indexes(const CodeDefinition& code, size_t argument_index, bool is_spread) {
  const int64_t first_index =
      2 * static_cast<int64_t>(std::min<size_t>(argument_index, code.required_count));
  IndexBuffer indexes;
  visit_taken_indexes(code, [&](int64_t index) {
    if (index % 2 == 0 && (index == first_index || (index > first_index && is_spread)))
      indexes.push_back(index);
  });
  return indexes;
}

/// Returns a clause of the `case-lambda` `callee` that can receive the argument, if all such
/// clauses take the same entries. An entry that the called clause left would reach a later call.
const CodeDefinition* find_common_clause(ClosureRef callee, size_t argument_index, bool is_spread) {
  const CodeDefinition* result = nullptr;
  for (size_t index = 0; index < callee.get_free_count(); ++index) {
    const Value clause = resolve_stub(callee.get_free_variable(index));
    if (!clause.is_closure()) return nullptr;
    const CodeDefinition& code = ClosureRef(clause).get_code().get_definition();
    if (!code.has_rest && code.required_count < argument_index + (is_spread ? 0 : 1)) continue;
    if (result && list_store_indexes(code, argument_index, is_spread) !=
                      list_store_indexes(*result, argument_index, is_spread))
      return nullptr;
    result = &code;
  }
  return result;
}

/// Adds only entries that `callee` takes, since another procedure may have the same name.
void put_callee_reads(CallContext& call, Value callee, size_t argument_index, Value spread_flag,
                      RestArguments parts) {
  callee = resolve_stub(callee);
  if (!callee.is_closure()) return;
  const bool is_spread = !spread_flag.is_false();
  const CodeDefinition* code = &ClosureRef(callee).get_code().get_definition();
  if (code->is_dispatcher) code = find_common_clause(ClosureRef(callee), argument_index, is_spread);
  if (!code) return;
  static const Value kEmptyName = intern_permanent_symbol("");
  const Value name = code->name.is_false() ? kEmptyName : code->name;
  const int64_t rest_index = 2 * int64_t{code->required_count};
  for (const int64_t index : list_store_indexes(*code, argument_index, is_spread)) {
    const UnlimitedAllocation allocation(call.get_heap());  // A retry would lose `other_chains`.
    const Value key = Value::from_fixnum(index);
    ValueBuffer chains = list_chains(call.get_heap(), parts);
    const Value other_chains = index == rest_index ? take_argument_reads(call, name, key) : kFalse;
    if (!other_chains.is_false()) append_chains(call.get_heap(), kFalse, other_chains, chains);
    put_entry(call, name, key, chains);
  }
}

Value merge_sources(CallContext& call, RestArguments sources) {
  const ValueBuffer merged = list_sources(call, sources);
  return call.get_heap().make_object(ObjectType::kVector, std::span(merged.data(), merged.size()));
}

constexpr Builtin kArgumentReadBuiltins[] = {
    {"(%put-argument-reads procedure-name index reads ...)",
     "Passes each `reads` other than #f, or its elements if it is a vector, to the next call.",
     invoke_builtin<put_argument_reads>},
    {"(%put-callee-reads callee argument-index spread? reads ...)",
     "As `%put-argument-reads`, for the stored parameters of `callee` that receive the argument.",
     invoke_builtin<put_callee_reads>},
    {"(%merge-sources source ...)", "Returns one source of a message for all of them.",
     invoke_builtin<merge_sources>},
    {kTakeSignature, "Returns a vector of the reads that the caller has passed, or #f.",
     invoke_builtin<take_argument_reads>},
    {"(%take-guard-reads procedure-name index)",
     "The same for the tests or bindings around the call.", invoke_builtin<take_argument_reads>},
};

const BuiltinTopic kTopic("Boxes", kArgumentReadBuiltins, BuiltinEffect::kComputes);

}  // namespace
}  // namespace alate
