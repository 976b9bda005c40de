#include "compiler/top_level/builtin_library.h"

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <mutex>

#include "bytecode/named_procedure.h"
#include "compiler/codegen/code_generator.h"
#include "compiler/expander/definition_context.h"
#include "compiler/expander/syntax_rules.h"
#include "compiler/passes/optimizer.h"
#include "compiler/top_level/library_index.h"
#include "value/call_limits.h"

namespace alate {
namespace {

constexpr std::pair<std::string_view, Opcode> kInstructionNames[] = {
    {"%make-variable", Opcode::kMakeVariable},   {"%record-ref", Opcode::kRecordRef},
    {"%record-set!", Opcode::kRecordSet},        {"%get-dynamic", Opcode::kLoadDynamic},
    {"%set-dynamic!", Opcode::kStoreDynamic},    {"%tail-apply", Opcode::kTailApply},
    {"%capture-frames", Opcode::kCaptureFrames}, {"%return-to-frames", Opcode::kReturnToFrames},
};

class BuiltinScope final : public Scope {
 public:
  BuiltinScope() : Scope(nullptr) {}

  Denotation find_denotation(const Syntax& identifier) override {
    return identifier.alias ? Denotation() : find_builtin_denotation(identifier.text);
  }
};

Scope& get_builtin_scope() {
  static auto* scope = new BuiltinScope;
  return *scope;
}

/// The variables that one form of lib/ defines.
class LibraryContext final : public DefinitionContext {
 public:
  LibraryContext(Arena& arena, const LibraryForm& form)
      : DefinitionContext({arena, get_builtin_scope()}) {
    const Syntax* syntax = &form.read_syntax(arena);
    scan_forms({&syntax, 1});
  }

  void add_definition(const Syntax& identifier, DeferredExpression value) override {
    definitions[identifier.text] = std::move(value);
  }
  void add_keyword(const Syntax& identifier, Denotation) override { add_expression(identifier); }
  void add_expression(const Syntax& form) override {
    throw_syntax_error(form, "expected a variable definition");
  }
  const std::string* get_library_name() const override { return &library_name_; }

  std::map<std::string_view, DeferredExpression> definitions;

 private:
  std::string library_name_ = "(alate)";
};

Expression* expand_library_definition(Arena& arena, const BuiltinDefinition& definition) {
  LibraryContext context(arena, *definition.form);
  Expression* value = context.definitions.at(remove_clause_index(definition.name))();
  return definition.clause_index ? value->operands[*definition.clause_index] : value;
}

struct LibraryAccess {
  std::unique_lock<std::recursive_mutex> lock;
  CallLimits::Scope unlimited{nullptr};  ///< The library belongs to all clients.
};

class BuiltinLibrary {
 public:
  /// Returns the library, locked until the end of the full expression that contains the call.
  static BuiltinLibrary& acquire(LibraryAccess&& access = {}) {
    static auto* library = new BuiltinLibrary;
    access.lock = std::unique_lock(library->mutex_);
    if (library->denotations_.empty()) library->index_names();
    return *library;
  }

  Denotation find_denotation(std::string_view name) {
    if (auto found = denotations_.find(name); found != denotations_.end()) return found->second;
    if (const Builtin* native = find_builtin(name)) {
      return &add_definition({.name = std::string(name), .native = native});
    }
    auto found = forms_.find(name);
    if (found == forms_.end()) return {};
    const LibraryForm& form = *found->second;
    if (!form.has_keyword("define-syntax")) {
      return &add_definition({.name = std::string(name), .form = &form});
    }
    SyntaxSpan items =
        require_list(form.read_syntax(*permanent_arena_), "a macro definition", 3, 3);
    Denotation macro = make_transformer({*permanent_arena_, get_builtin_scope()}, *items[2]);
    return denotations_[found->first] = macro;
  }

  const LibraryDefinitionInfo& get_info(BuiltinDefinition& definition) {
    if (definition.info) return *definition.info;
    auto arena = std::make_shared<Arena>();
    return analyze_definition(definition, *expand_library_definition(*arena, definition));
  }

  const Expression& get_value(BuiltinDefinition& definition) {
    if (!definition.inlinable_value) {
      Expression* value = expand_library_definition(*permanent_arena_, definition);
      prepare_expression(*permanent_arena_, *value);
      definition.inlinable_value = value;
    }
    return *definition.inlinable_value;
  }

  Value get_closure(BuiltinDefinition& definition) {
    if (!definition.procedure) {
      const size_t clause_count = get_info(definition).clauses.size();
      definition.procedure = &NamedProcedure::declare(definition.name, clause_count);
      undefined_procedures_.push_back(&definition);
    }
    if (!is_compiling_) define_procedures();
    return definition.procedure->get_closure();
  }

  std::optional<Value> find_procedure(std::string_view name) {
    auto* definition = find_library_variable(remove_clause_index(name));
    if (definition && !get_info(*definition).clauses.empty()) {
      definition = find_library_variable(name);
    }
    if (!definition || !is_procedure_kind(get_info(*definition).kind)) return std::nullopt;
    return get_closure(*definition);
  }

  std::vector<std::string_view> list_library_names() const {
    std::vector<std::string_view> names;
    for (const auto& [name, form] : forms_) names.push_back(name);
    return names;
  }

  std::vector<std::string> find_errors() {
    std::vector<std::string> errors;
    for (std::string_view name : list_library_names()) {
      if (find_builtin(name) || std::ranges::count(duplicate_names_, name) > 0) {
        errors.push_back(std::string(name) + " is defined twice");
      }
      try {
        find_procedure(name);
      } catch (const std::exception& error) {
        errors.emplace_back(error.what());
      }
    }
    return errors;
  }

 private:
  template <typename T>
  using NameMap = boost::unordered_flat_map<std::string_view, T, std::hash<std::string_view>>;

  void index_names() {
    for (const SpecialForm* form : list_special_forms()) denotations_[form->get_name()] = form;
    for (auto [name, opcode] : kInstructionNames) {
      add_definition({.name = std::string(name), .instruction = opcode});
    }
    for (const LibraryForm& form : get_library_index()) {
      if (form.has_keyword("define-record-type")) {
        LibraryContext context(*permanent_arena_, form);
        context.definitions.erase(form.get_defined_name());  // Only its procedures are variables.
        for (const auto& [name, value] : context.definitions) index_name(name, form);
      } else if (!form.has_keyword("define-library")) {
        index_name(form.get_defined_name(), form);
      }
    }
  }

  void index_name(std::string_view name, const LibraryForm& form) {
    if (!forms_.emplace(name, &form).second) duplicate_names_.push_back(name);
  }

  BuiltinDefinition& add_definition(BuiltinDefinition definition) {
    BuiltinDefinition& stored = definitions_.emplace_back(std::move(definition));
    denotations_[stored.name] = &stored;
    return stored;
  }

  BuiltinDefinition* find_library_variable(std::string_view name) {
    auto* definition = get_denoted<BuiltinDefinition>(find_denotation(name));
    return definition && definition->form ? definition : nullptr;
  }

  const LibraryDefinitionInfo& analyze_definition(BuiltinDefinition& definition,
                                                  Expression& value) {
    LibraryDefinitionInfo info{.kind = value.kind,
                               .required_count = value.variables.size() - value.has_rest,
                               .has_rest = value.has_rest};
    visit_expressions(value, [&](const Expression& expression) {
      ++info.expression_count;
      info.is_recursive |= expression.builtin && expression.builtin->form == definition.form;
      if (expression.kind != ExpressionKind::kCall) return;
      auto parameter = std::ranges::find(value.variables, expression.operands[0]->variable);
      if (parameter == value.variables.end()) return;
      info.called_parameter_indexes.push_back(parameter - value.variables.begin());
    });
    if (value.kind == ExpressionKind::kCaseLambda) {
      for (Expression* lambda : value.operands) {
        const size_t index = info.clauses.size();
        info.clauses.push_back(
            &add_definition({.name = definition.name + " " + std::to_string(index),
                             .form = definition.form,
                             .clause_index = index}));
        analyze_definition(*info.clauses.back(), *lambda);
      }
    }
    return definition.info.emplace(std::move(info));
  }

  /// Compiles the declared procedures, which declares the ones that they name. If one fails, all
  /// are forgotten, because any of them may refer to it.
  void define_procedures() {
    is_compiling_ = true;
    std::exception_ptr error;
    try {
      for (size_t index = 0; index < undefined_procedures_.size(); ++index) {
        define_procedure(*undefined_procedures_[index]);
      }
    } catch (...) {
      error = std::current_exception();
      for (BuiltinDefinition* definition : undefined_procedures_) definition->procedure = nullptr;
    }
    undefined_procedures_.clear();
    is_compiling_ = false;
    if (error) std::rethrow_exception(error);
  }

  void define_procedure(BuiltinDefinition& definition) {
    std::vector<Value> clauses;
    for (BuiltinDefinition* clause : get_info(definition).clauses) {
      clauses.push_back(get_closure(*clause));
    }
    if (!clauses.empty()) {
      return definition.procedure->define(make_dispatcher_code(definition.name, clauses.size()),
                                          clauses);
    }
    auto arena = std::make_shared<Arena>();
    Expression* lambda = optimize_expression(*arena, expand_library_definition(*arena, definition),
                                             CodeOrigin::kLibrary);
    definition.procedure->define(*generate_code(*lambda, CodeOrigin::kLibrary).code);
  }

  std::recursive_mutex mutex_;
  NameMap<const LibraryForm*> forms_;
  NameMap<Denotation> denotations_;
  std::vector<std::string_view> duplicate_names_;
  std::deque<BuiltinDefinition> definitions_;
  std::shared_ptr<Arena> permanent_arena_ = std::make_shared<Arena>();
  std::vector<BuiltinDefinition*> undefined_procedures_;
  bool is_compiling_ = false;
};

}  // namespace

void install_library_resolver() {
  set_library_resolver(
      [](std::string_view name) { return BuiltinLibrary::acquire().find_procedure(name); });
}

Denotation find_builtin_denotation(std::string_view name) {
  return BuiltinLibrary::acquire().find_denotation(name);
}

const Syntax* make_builtin_identifier(Arena& arena, std::string_view name) {
  return make_alias(arena, *arena.create(make_identifier(name)), get_builtin_scope(), {});
}

BuiltinDefinition& get_builtin_definition(std::string_view name) {
  auto* definition = get_denoted<BuiltinDefinition>(find_builtin_denotation(name));
  if (!definition)
    throw_syntax_error(SourcePosition(), "no built-in is named " + std::string(name));
  return *definition;
}

std::vector<const SpecialForm*> list_special_forms() {
  std::vector<const SpecialForm*> forms;
  for (auto table : {get_definition_forms(), get_lambda_forms(), get_core_forms(),
                     get_record_forms(), get_match_forms(), get_library_forms()}) {
    for (const SpecialForm& form : table) forms.push_back(&form);
  }
  return forms;
}

std::vector<std::string_view> list_builtin_names() {
  std::vector<std::string_view> names = BuiltinLibrary::acquire().list_library_names();
  for (const SpecialForm* form : list_special_forms()) names.push_back(form->get_name());
  for (const BuiltinTopic* topic : get_builtin_topics()) {
    for (const Builtin& builtin : topic->builtins) names.push_back(builtin.get_name());
  }
  std::ranges::sort(names);
  return names;
}

std::vector<std::string_view> list_public_builtin_names() {
  std::vector<std::string_view> names = list_builtin_names();
  std::erase_if(names, is_private_name);
  return names;
}

Value get_procedure_closure(BuiltinDefinition& definition) {
  if (definition.native) return get_builtin_closure(*definition.native);
  return BuiltinLibrary::acquire().get_closure(definition);
}

const LibraryDefinitionInfo& get_definition_info(BuiltinDefinition& definition) {
  return BuiltinLibrary::acquire().get_info(definition);
}

const Expression& get_inlinable_value(BuiltinDefinition& definition) {
  return BuiltinLibrary::acquire().get_value(definition);
}

std::vector<std::string> find_library_errors() { return BuiltinLibrary::acquire().find_errors(); }

}  // namespace alate
