#include "builtins/language/top_level.h"

#include <mutex>
#include <unordered_map>

#include "compiler/builtin_library.h"
#include "compiler/datum.h"
#include "compiler/reader.h"
#include "compiler/source_files.h"
#include "data/lists.h"
#include "objects/input_port.h"
#include "process/scheduler.h"
#include "value/identity.h"
#include "value/symbol.h"
#include "vm/invoke_builtin.h"

namespace alate {
namespace {

/// The heap holds only `id`, so the process can migrate. It then keeps its variables, and loses
/// its macros and imports.
Namespace& find_or_create_namespace(Value id, BindingTable bindings) {
  static std::mutex mutex;
  static auto* namespaces = new std::unordered_map<uint64_t, Namespace>;
  const std::lock_guard lock(mutex);
  const auto [entry, is_new] = namespaces->try_emplace(id.get_bits(), id, bindings);
  if (is_new) {
    add_exit_handler([id] {
      const std::lock_guard exit_lock(mutex);
      namespaces->erase(id.get_bits());
    });
  }
  return entry->second;
}

std::shared_ptr<Arena> make_limited_arena(const Heap& heap) {
  auto arena = std::make_shared<Arena>();
  arena->set_memory_quota(heap.get_allocation_limit());
  return arena;
}

const Syntax* convert_import_sets(Arena& arena, Value import_sets) {
  return import_sets.is_false() ? nullptr : &convert_datum_to_syntax(arena, import_sets);
}

Value compile_datum(CallContext& call, Value datum, Value import_sets) {
  const auto arena = make_limited_arena(call.get_heap());
  const Syntax* form = &convert_datum_to_syntax(*arena, datum);
  return ProcessTopLevel(call).compile_program(*arena, {&form, 1},
                                               convert_import_sets(*arena, import_sets));
}

Value compile_file(CallContext& call, const std::string& path, Value import_sets) {
  const auto arena = make_limited_arena(call.get_heap());
  const ProcessTopLevel top_level(call);
  const Value program = top_level.compile_program(*arena, read_source_file(*arena, path),
                                                  convert_import_sets(*arena, import_sets));
  return top_level.retain_program(ProgramOrigin::kLoadedFile, program);
}

/// Expands the program `path`, and returns (path . text) for each file that this reads.
Value bundle_source_files(Heap& heap, const std::string& path) {
  SourceBundle bundle;
  const auto arena = make_limited_arena(heap);
  const BindingTable bindings = BindingTable::create(heap);
  Namespace(kFalse, bindings).compile_forms(heap, bindings, *arena, read_source_file(*arena, path));
  ListBuilder files(heap);
  for (const auto& [name, text] : bundle.texts) {
    files.append_element(heap.make_pair(heap.make_string(name), heap.make_string(text)));
  }
  return files.finish_list();
}

Value compile_bundle(CallContext& call, const std::string& path, Value files) {
  SourceBundle bundle;
  for (const Value file : ListElements(files)) {
    const auto entry = convert_argument<PairRef>(file);
    bundle.texts[convert_argument<std::string>(entry.get_car())] =
        convert_argument<std::string>(entry.get_cdr());
  }
  return compile_file(call, path, kFalse);
}

Value get_program_form(CallContext& call, Value program, size_t index) {
  return ProcessTopLevel(call).get_program_form(program, index);
}

void define_variable(CallContext& call, Value id, size_t index, Value value, bool is_assigned) {
  const ProcessTopLevel top_level(call);
  if (id != top_level.get_id()) return;
  top_level.get_namespace().define_variable(call.get_heap(), top_level.get_bindings(), index, value,
                                            is_assigned);
}

constexpr Builtin kTopLevelBuiltins[] = {
    {"(%compile-datum datum import-sets)", "", invoke_builtin<compile_datum>},
    {"(%bundle-source-files path)", "", invoke_builtin<bundle_source_files>},
    {"(%compile-bundle path files)", "", invoke_builtin<compile_bundle>},
    {"(%compile-file path import-sets)", "", invoke_builtin<compile_file>},
    {"(%get-program-form program index)", "", invoke_builtin<get_program_form>},
    {"(%define! top-level-id index value assigned?)", "", invoke_builtin<define_variable>},
};

const BuiltinTopic kTopic("Evaluation", kTopLevelBuiltins);

[[gnu::constructor]] void install_compiler_hooks() {
  install_library_resolver();
  set_datum_parser(parse_port_datum);
}

}  // namespace

ProcessTopLevel::ProcessTopLevel(CallContext& call) : heap_(call.get_heap()) {
  static const Value key = intern_permanent_symbol("%top-level");
  state_ = call.get_process_local(key);
  if (state_.is_false()) {
    state_ = heap_.make_object(
        ObjectType::kVector,
        {make_ref(generate_global_id()), BindingTable::create(heap_), kNull, kFalse, kFalse});
    call.set_process_local(key, state_);
  }
  namespace_ = &find_or_create_namespace(get_id(), get_bindings());
}

Value ProcessTopLevel::compile_program(Arena& arena, SyntaxSpan forms,
                                       const Syntax* import_sets) const {
  const VectorRef thunks =
      namespace_->compile_forms(heap_, get_bindings(), arena, forms, import_sets);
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
