#include "builtins/language/top_level.h"

#include <boost/container_hash/hash.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <mutex>
#include <unordered_map>

#include "builtins/data/memo_caches.h"
#include "builtins/ports/client_files.h"
#include "builtins/sharing/view_transfer.h"
#include "codec/promise_copies.h"
#include "codec/segments/freeze.h"
#include "codec/segments/stub_insertion.h"
#include "compiler/syntax/datum.h"
#include "compiler/syntax/reader.h"
#include "compiler/syntax/source_files.h"
#include "compiler/top_level/builtin_library.h"
#include "compiler/top_level/closure_replacement.h"
#include "compiler/top_level/relinking.h"
#include "data/equality.h"
#include "data/hash_table.h"
#include "data/lists.h"
#include "heap/unlimited_allocation.h"
#include "node/components/startup_component.h"
#include "objects/input_port.h"
#include "process/symbols.h"
#include "process/workers/worker.h"
#include "value/call_limits.h"
#include "value/identity.h"
#include "value/symbol.h"
#include "vm/invoke_builtin.h"

namespace alate {
namespace {

constexpr size_t kLogEntryBytes = 1024;
constexpr size_t kMinPrunedBytes = size_t{256} << 10;

/// A heap holds only the id of its namespace, so the process can migrate.
class NamespaceTable {
 public:
  static NamespaceTable& get_instance() {
    static auto* table = new NamespaceTable;
    return *table;
  }

  Namespace& find_or_create(Value id, BindingTable bindings) {
    const std::lock_guard lock(mutex_);
    const auto [entry, is_new] = namespaces_.try_emplace(make_key(id), id, bindings);
    if (is_new) add_exit_handler([this, id] { erase_namespace(id); });
    return entry->second;
  }

  void erase_namespace(Value id) {
    const std::lock_guard lock(mutex_);
    namespaces_.erase(make_key(id));
  }

 private:
  using Key = std::pair<uint64_t, const Process*>;

  /// A process may migrate back before the exit handlers of its previous record have run.
  static Key make_key(Value id) { return {id.get_bits(), &Worker::get_current().get_process()}; }

  std::mutex mutex_;
  std::unordered_map<Key, Namespace, boost::hash<Key>> namespaces_;
};

Value get_top_level_key() {
  static const Value key = intern_permanent_symbol("%top-level");
  return key;
}

/// For the CompiledForms::replacements that have not been applied yet.
Value get_pending_replacements_key() {
  static const Value key = intern_permanent_symbol("%pending-replacements");
  return key;
}

std::shared_ptr<Arena> make_limited_arena(const Heap& heap) {
  auto arena = std::make_shared<Arena>();
  arena->set_memory_quota(heap.get_allocation_limit());
  return arena;
}

void charge_namespace(const Namespace& top_level) {
  constexpr size_t kEmptyNamespaceBytes = 4096;
  Process& process = Worker::get_current().get_process();
  const std::lock_guard guard(process.lock);
  process.get_extension().namespace_bytes = kEmptyNamespaceBytes + top_level.get_retained_bytes();
}

Value compile_datum(CallContext& call, Value datum, Value import_sets) {
  return call_with_source_files(call, [&] {
    return ProcessTopLevel(call).compile_source({.datum = datum, .import_sets = import_sets});
  });
}

Value compile_imports(CallContext& call, Value import_sets) {
  return compile_datum(call, kUnspecified, import_sets);
}

Value compile_file(CallContext& call, StringRef path, Value import_sets, Value files) {
  const ProcessTopLevel top_level(call);
  if (files.is_pair()) top_level.get_namespace().mark_program_complete();  // It is a job.
  const Value program = call_with_source_files(call, [&] {
    return top_level.compile_source({.path = path, .import_sets = import_sets, .files = files});
  });
  if (program == kSignal) return kSignal;
  return top_level.retain_program(ProgramOrigin::kLoadedFile, program);
}

Value list_bundled_files(Heap& heap, const SourceBundle& bundle) {
  ListBuilder files(heap);
  for (const auto& [name, text] : bundle.texts) {
    files.append_element(heap.make_pair(heap.make_string(name), heap.make_string(text)));
  }
  return files.finish_list();
}

/// Expands the program `path`, and returns (path . text) for each file that this reads.
Value bundle_source_files(CallContext& call, const std::string& path) {
  return call_with_source_files(call, [&] {
    SourceBundle bundle;
    expand_program_file(call.get_heap(), path);
    return list_bundled_files(call.get_heap(), bundle);
  });
}

Value get_program_form(CallContext& call, Value program, size_t index) {
  return ProcessTopLevel(call).get_program_form(program, index);
}

Value define_variable(CallContext& call, Value id, size_t index, Value value, bool is_assigned) {
  const ProcessTopLevel top_level(call);
  if (id != top_level.get_id()) return kUnspecified;
  top_level.forget_compiled_calls();
  Heap& heap = call.get_heap();
  top_level.get_bindings().get_binding(heap, index).ensure_dependents_writable();
  top_level.get_namespace().define_variable(heap, top_level.get_bindings(), index, value,
                                            is_assigned);
  return kUnspecified;
}

Value replace_top_level_closures(CallContext& call, Value replacements) {
  const ProcessTopLevel top_level(call);
  const CallLimits::Scope no_limits(nullptr);  // An error would leave some of the slots replaced.
  const UnlimitedAllocation allocation(call.get_heap());
  const Value stale_names = replace_closures(
      call.get_heap(), top_level.get_bindings(), top_level.get_execution_state().roots,
      replacements, call.get_process_local(get_process_symbols().weak_entries),
      top_level.get_namespace().has_migrated());
  call.set_process_local(get_pending_replacements_key(), kFalse);
  return stale_names;
}

constexpr Builtin kTopLevelBuiltins[] = {
    {"(%compile-datum datum import-sets)", "", invoke_builtin<compile_datum>},
    {"(%compile-imports import-sets)", "", invoke_builtin<compile_imports>},
    {"(%bundle-source-files path)", "", invoke_builtin<bundle_source_files>},
    {"(%compile-file path import-sets files)", "", invoke_builtin<compile_file>},
    {"(%get-program-form program index)", "", invoke_builtin<get_program_form>},
    {"(%replace-closures! replacements)", "", invoke_builtin<replace_top_level_closures>},
    {"(%define! top-level-id index value assigned?)", "", invoke_builtin<define_variable>},
};

const BuiltinTopic kTopic("Evaluation", kTopLevelBuiltins);

Value resolve_in_running_process(Value stub) {
  const auto [heap, known] = read_process_local(KnownDefinitions::get_local_key());
  return known.is_false() ? skip_stub(stub)
                          : relink_stub(*heap, KnownDefinitions(known), StubRef(stub));
}

bool has_redefinitions() {
  const Value known = read_process_local(KnownDefinitions::get_local_key()).content;
  return !known.is_false() && KnownDefinitions(known).has_changes();
}

bool is_outdated_in_running_process(Value stub) {
  const auto [heap, known] = read_process_local(KnownDefinitions::get_local_key());
  return !known.is_false() && is_outdated_original(*heap, KnownDefinitions(known), StubRef(stub));
}

[[gnu::constructor]] void install_compiler_hooks() {
  install_library_resolver();
  set_datum_parser(parse_port_datum);
  set_stub_resolver(
      {resolve_in_running_process, has_redefinitions, is_outdated_in_running_process});
}

}  // namespace

void expand_program_file(Heap& heap, const std::string& path) {
  const auto arena = make_limited_arena(heap);
  const BindingTable bindings = BindingTable::create(heap, kFalse);
  Namespace(kFalse, bindings).compile_forms(heap, bindings, *arena, read_source_file(*arena, path));
}

void finish_closure_replacement(CallContext& call) {
  const Value replacements = call.get_process_local(get_pending_replacements_key());
  if (!replacements.is_false()) replace_top_level_closures(call, replacements);
}

ProcessTopLevel::ProcessTopLevel(CallContext& call) : call_(call), heap_(call.get_heap()) {
  state_ = call.ensure_process_local(get_top_level_key(), [&] {
    const Value id = make_ref(generate_global_id());
    const BindingTable bindings = BindingTable::create(heap_, id);
    obtain_known_definitions(call).set_own_bindings(heap_, bindings);
    return heap_.make_object(ObjectType::kVector, {id, bindings, kNull, kFalse, kFalse, kNull,
                                                   Value::from_fixnum(0), kFalse});
  });
  namespace_ = &NamespaceTable::get_instance().find_or_create(get_id(), get_bindings());
}

Value ProcessTopLevel::compile_forms(Arena& arena, SyntaxSpan forms) const {
  forget_compiled_calls();
  replay_compilations();
  return make_program(
      namespace_->compile_forms(heap_, get_bindings(), arena, forms, get_execution_state()));
}

Value ProcessTopLevel::compile_call(Arena& arena, SyntaxSpan forms, Value key) const {
  const Value calls = load_slot(state_, kCompiledCalls);
  const HashTableRef thunks =
      calls.is_false() ? HashTableRef::create(heap_, KeyEquivalence::kEqual) : HashTableRef(calls);
  if (const Value thunk = thunks.find_value(heap_, key); thunk != kAbsent) return thunk;
  const Value program = compile_forms(arena, forms);
  if (is_procedure(program)) {
    thunks.store_value(heap_, key, program);
    heap_.store_slot(state_, kCompiledCalls, thunks);
  }
  return program;
}

Value ProcessTopLevel::compile_source(ProgramSource source) const {
  forget_compiled_calls();
  replay_compilations();
  const SourceRecorder recorder;
  const CompiledForms compiled = run_compiler(source, std::nullopt);
  if (is_startup_owner(get_current_owner().get_id()))
    get_node().get_component<StartupComponent>().record_loaded_files(recorder.hashes);
  replace_logged_codes(compiled);
  if (compiled.replay_index) log_compilation(source, compiled);
  return make_program(compiled);
}

CompiledForms ProcessTopLevel::run_compiler(ProgramSource& source,
                                            std::optional<Replay> replay) const {
  SourceBundle bundle;
  bundle.is_complete = replay || source.files.is_pair();
  for (const Value file : ListElements(source.files)) {
    const auto entry = convert_argument<PairRef>(file);
    bundle.texts[convert_argument<std::string>(entry.get_car())] =
        convert_argument<std::string>(entry.get_cdr());
  }
  const auto arena = make_limited_arena(heap_);
  std::vector<const Syntax*> forms;
  if (!source.path.is_false()) {
    forms = read_source_file(*arena, convert_argument<std::string>(source.path));
  } else if (source.datum != kUnspecified) {
    forms = {&convert_datum_to_syntax(*arena, source.datum)};
  }
  const Syntax* import_sets = source.import_sets.is_false()
                                  ? nullptr
                                  : &convert_datum_to_syntax(*arena, source.import_sets);
  CompiledForms compiled = namespace_->compile_forms(
      heap_, get_bindings(), *arena, forms, replay ? ExecutionState() : get_execution_state(),
      import_sets, replay);
  if (!Worker::get_current().get_process().can_migrate()) compiled.replay_index.reset();
  if (compiled.replay_index) source.files = list_bundled_files(heap_, bundle);
  return compiled;
}

void ProcessTopLevel::log_compilation(const ProgramSource& source,
                                      const CompiledForms& compiled) const {
  // The log has copies, because the caller may modify `source.datum` and `source.import_sets`.
  const Value fields = heap_.make_object(
      ObjectType::kVector, {thaw_value(heap_, source.datum), thaw_value(heap_, source.path),
                            thaw_value(heap_, source.import_sets), source.files,
                            Value::from_boolean(compiled.has_library)});
  Value log = load_slot(state_, kReplayLog);
  // Loading one file repeatedly does not lengthen the log, but a later load cannot stand for
  // one that made a library.
  Value replay_index = convert_result(heap_, *compiled.replay_index);
  bool has_only_procedures = compiled.has_only_procedures;
  if (!compiled.has_library && log.is_pair() &&
      is_equal(load_slot(get_car(log), kSource), fields)) {
    // The replay has the effects of the first load, such as its new variables.
    replay_index = load_slot(get_car(log), kReplayIndex);
    has_only_procedures &= !load_slot(get_car(log), kHasOnlyProcedures).is_false();
    log = get_cdr(log);
  }
  if (compiled.has_only_procedures) {
    // Pruning searches the heap, so the log first grows in proportion to that.
    auto added_bytes = convert_argument<size_t>(load_slot(state_, kUnprunedBytes)) + kLogEntryBytes;
    for (const Value file : ListElements(source.files))
      added_bytes += convert_argument<std::string>(get_cdr(file)).size();
    if (added_bytes > std::max(kMinPrunedBytes, heap_.get_size() / 8)) {
      log = prune_log(log);
      added_bytes = 0;
    }
    heap_.store_slot(state_, kUnprunedBytes, convert_result(heap_, added_bytes));
  }
  const Value entry = heap_.make_object(
      ObjectType::kVector,
      {replay_index, fields, heap_.make_object(ObjectType::kVector, compiled.tracked_codes),
       Value::from_boolean(has_only_procedures), Value::from_fixnum(get_bindings().get_serial())});
  heap_.store_slot(state_, kReplayLog, heap_.make_pair(entry, log));
}

Value ProcessTopLevel::prune_log(Value log) const {
  const std::set<const Code*> used_codes =
      list_closure_codes(get_bindings(), get_execution_state().roots);
  const auto is_used = [&](Value code) {
    return !code.is_false() && contains_any_code(FormCodeRef(code).get_code(), used_codes);
  };
  std::vector<Value> entries = get_list_elements(log);
  std::erase_if(entries, [&](Value entry) {
    return !load_slot(entry, kHasOnlyProcedures).is_false() &&
           std::ranges::none_of(VectorRef(load_slot(entry, kTrackedCodes)).get_slots(), is_used);
  });
  return heap_.make_list(entries);
}

void ProcessTopLevel::replace_logged_codes(const CompiledForms& compiled) const {
  if (compiled.replaced_codes.empty()) return;
  const boost::unordered_flat_map<Value, Value> new_codes(compiled.replaced_codes.begin(),
                                                          compiled.replaced_codes.end());
  for (const Value entry : ListElements(load_slot(state_, kReplayLog))) {
    const VectorRef codes(load_slot(entry, kTrackedCodes));
    for (size_t index = 0; index < codes.get_length(); ++index) {
      const Value code = codes.load_slot(index);
      if (code.is_false()) continue;
      if (const auto found = new_codes.find(FormCodeRef(code).get_key()); found != new_codes.end())
        heap_.store_slot(codes, index, found->second);
    }
  }
}

void ProcessTopLevel::replay_compilations() const {
  if (!namespace_->needs_replay()) return;
  std::vector<Value> log = get_list_elements(load_slot(state_, kReplayLog));
  try {
    for (; !log.empty(); log.pop_back()) {
      const auto entry = convert_argument<VectorRef>(log.back());
      const auto fields = convert_argument<VectorRef>(entry.load_slot(kSource)).get_slots();
      ProgramSource source{fields[0], fields[1], fields[2], fields[3]};
      run_compiler(source,
                   Replay{convert_argument<size_t>(entry.load_slot(kReplayIndex)),
                          convert_argument<int64_t>(entry.load_slot(kSerial)),
                          convert_argument<VectorRef>(entry.load_slot(kTrackedCodes)).get_slots()});
    }
  } catch (...) {
    NamespaceTable::get_instance().erase_namespace(get_id());  // The next call starts again.
    throw;
  }
  namespace_->finish_replay(get_bindings());
}

Value ProcessTopLevel::make_program(const CompiledForms& compiled) const {
  if (!compiled.replacements.is_false())
    call_.set_process_local(get_pending_replacements_key(), compiled.replacements);
  const VectorRef thunks = compiled.thunks;
  charge_namespace(*namespace_);
  if (thunks.get_length() == 1) return thunks.load_slot(0);
  const Value program = heap_.make_pair(Value::from_fixnum(std::ssize(thunks.get_slots())),
                                        make_ref(generate_global_id()));
  ListBuilder programs(heap_);
  programs.append_element(heap_.make_object(ObjectType::kEphemeron, {program, thunks}));
  for (const Value entry : ListElements(load_slot(state_, kPrograms))) {
    if (load_slot(entry, 0) != kAbsent) programs.append_element(entry);
  }
  heap_.store_slot(state_, kPrograms, programs.finish_list());
  return program;
}

Value ProcessTopLevel::retain_program(ProgramOrigin origin, Value program) const {
  heap_.store_slot(state_,
                   origin == ProgramOrigin::kEvaluation ? kLatestEvaluation : kLatestLoadedFile,
                   program.is_pair() ? program : kFalse);
  return program;
}

ExecutionState ProcessTopLevel::get_execution_state() const {
  ListBuilder programs(heap_);
  for (const Value entry : ListElements(load_slot(state_, kPrograms))) {
    if (load_slot(entry, 0) != kAbsent) programs.append_element(load_slot(entry, 1));
  }
  const Value tables = heap_.make_list({call_.get_process_local(get_process_symbols().weak_entries),
                                        call_.get_process_local(get_memo_caches_key()),
                                        call_.get_process_local(get_promise_copies_key())});
  return {{programs.finish_list(), tables}, [] {
            std::set<const Code*> codes;
            Worker::get_current().get_machine().visit_frames([&](const Code& code, size_t) {
              codes.insert(&code);
              return true;
            });
            return codes;
          }};
}

Value ProcessTopLevel::get_program_form(Value program, size_t index) const {
  for (const Value entry : ListElements(load_slot(state_, kPrograms))) {
    const Value handle = load_slot(entry, 0);
    if (handle == kAbsent || get_cdr(handle) != convert_argument<PairRef>(program).get_cdr())
      continue;
    const VectorRef thunks(load_slot(entry, 1));
    return index < thunks.get_length() ? thunks.load_slot(index) : kFalse;
  }
  return kFalse;
}

}  // namespace alate
