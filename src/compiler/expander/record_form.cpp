// define-record-type. A top-level type is a constant, so its procedures compile to a few
// instructions; a local type is generated each time that its definition is evaluated.

#include "compiler/expander/definition_context.h"
#include "value/record_type.h"

namespace alate {
namespace {

const Syntax& get_leading_identifier(const Syntax& syntax) {
  return require_identifier(syntax.is_pair() ? *syntax.items[0] : syntax);
}

bool is_false_literal(const Syntax& syntax) {
  return syntax.kind == SyntaxKind::kValue && syntax.value.is_false();
}

class RecordDefinition {
 public:
  RecordDefinition(DefinitionContext& context, const Syntax& form)
      : context_(context),
        expander_(context.get_expander()),
        builder_(expander_.get_builder(form)),
        form_(form) {}

  void add_definitions() {
    const SyntaxSpan specifications = form_.items.subspan(4);
    for (const Syntax* specification : specifications) {
      const Syntax& field = get_leading_identifier(*specification);
      if (find_field(field) < fields_.size()) throw_syntax_error(field, "duplicate field");
      fields_.push_back(&field);
    }
    define_type();
    if (!is_false_literal(*form_.items[2])) define_constructor(*form_.items[2]);
    if (!is_false_literal(*form_.items[3])) {
      define_procedure(*form_.items[3], 1,
                       [this](const Parameters& parameters) { return make_test(parameters[0]); });
    }
    for (size_t index = 0; index < specifications.size(); ++index) {
      if (specifications[index]->is_identifier()) continue;
      SyntaxSpan items = require_list(*specifications[index], "(field accessor [modifier])", 1, 3);
      if (items.size() > 1) define_field_procedure(*items[1], "%record-ref", 1, index);
      if (items.size() > 2) define_field_procedure(*items[2], "%record-set!", 2, index);
    }
  }

 private:
  using Parameters = std::vector<Variable*>;

  size_t find_field(const Syntax& identifier) const {
    auto is_field = [&](const Syntax* field) { return is_same_identifier(*field, identifier); };
    return std::ranges::find_if(fields_, is_field) - fields_.begin();
  }

  /// Returns the first identifier in `syntax` that no macro introduced.
  static const Syntax* find_written_name(const Syntax& syntax) {
    check_stack_depth(syntax.position);
    if (syntax.is_identifier()) return syntax.alias ? nullptr : &syntax;
    for (const Syntax* item : syntax.items) {
      if (const Syntax* name = find_written_name(*item)) return name;
    }
    return nullptr;
  }

  /// Distinguishes the types to which the uses of one macro give the same `name`.
  std::string make_qualifier(const Syntax& name) const {
    if (!name.alias) return "";
    const Syntax* written_name = find_written_name(form_);
    return std::string(name.alias->operand_names) +
           (written_name ? " " + std::string(written_name->text) : "");
  }

  void define_type() {
    const Syntax& name = require_identifier(*form_.items[1]);
    if (const std::string* library_name = context_.get_library_name()) {
      std::vector<std::string> field_names;
      field_names.reserve(fields_.size());
      for (const Syntax* field : fields_) field_names.emplace_back(field->text);
      constant_type_ = Pinned(RecordType::intern(*library_name, name.text, field_names));
      if (const std::string qualifier = make_qualifier(name); !qualifier.empty()) {
        unqualified_type_ = std::exchange(
            constant_type_,
            Pinned(RecordType::intern(RecordType::qualify_scope(*library_name, qualifier),
                                      name.text, field_names)));
      }
    } else {
      Arena& arena = expander_.get_arena();
      type_variable_ = make_alias(arena, name, expander_.get_scope(), name.position);
      const Syntax* fields = make_list_syntax(arena, name.position, fields_);
      context_.add_definition(*type_variable_, [this, &name, fields] {
        return builder_.make_builtin_call(
            "%make-record-type", {builder_.make_literal(name), builder_.make_literal(*fields)});
      });
    }
    const Syntax& constructor = *form_.items[2];
    if (is_false_literal(constructor) ||
        !is_same_identifier(name, get_leading_identifier(constructor))) {
      context_.add_definition(name, [this] { return make_type(); });
    }
  }

  Expression* make_type() const {
    return type_variable_ ? expander_.expand_expression(*type_variable_)
                          : builder_.make_constant(constant_type_.get_value());
  }

  Expression* make_test(Variable* record) const {
    const auto test_type = [&](Expression* type, std::string_view predicate = "%record?") {
      return builder_.make_builtin_call(predicate, {builder_.make_reference(record), type});
    };
    if (!unqualified_type_) return test_type(make_type());
    return builder_.make_if(
        test_type(make_type()), builder_.make_constant(kTrue),
        test_type(builder_.make_constant(unqualified_type_->get_value()), "%unqualified-record?"));
  }

  void define_procedure(const Syntax& name, size_t parameter_count,
                        const std::function<Expression*(const Parameters&)>& make_body) {
    context_.add_definition(require_identifier(name), [this, &name, parameter_count, make_body] {
      Parameters parameters(parameter_count);
      for (Variable*& parameter : parameters) parameter = builder_.make_variable("argument");
      Expression* lambda = builder_.make_lambda(parameters, make_body(parameters));
      lambda->name = name.text;
      // An error is reported at the call of the procedure, not at the definition of the type.
      visit_expressions(*lambda, [](Expression& expression) { expression.position = {}; });
      return lambda;
    });
  }

  /// A bare identifier stands for a constructor that takes every field.
  void define_constructor(const Syntax& specification) {
    SyntaxSpan arguments = fields_;
    if (!specification.is_identifier()) {
      arguments = require_list(specification, "(constructor field ...)", 1).subspan(1);
    }
    auto make_body = [this, arguments](const Parameters& parameters) {
      std::vector<Expression*> values{make_type()};
      while (values.size() <= fields_.size()) values.push_back(builder_.make_constant(kFalse));
      for (size_t index = 0; index < arguments.size(); ++index) {
        const size_t field_index = find_field(require_identifier(*arguments[index]));
        if (field_index == fields_.size()) {
          throw_syntax_error(*arguments[index], "a constructor argument is not a field");
        }
        values[1 + field_index] = builder_.make_reference(parameters[index]);
      }
      return builder_.make_builtin_call("%make-record", values);
    };
    define_procedure(get_leading_identifier(specification), arguments.size(), make_body);
  }

  void define_field_procedure(const Syntax& name, std::string_view operation,
                              size_t parameter_count, size_t field_index) {
    define_procedure(name, parameter_count, [=, this, &name](const Parameters& parameters) {
      std::vector<Expression*> operands;
      for (Variable* parameter : parameters) operands.push_back(builder_.make_reference(parameter));
      operands.push_back(builder_.make_integer(field_index));
      Expression* failure = builder_.make_builtin_call(
          "%raise-record-type-error",
          {builder_.make_literal(name), make_type(), builder_.make_reference(parameters[0])});
      return builder_.make_if(make_test(parameters[0]),
                              builder_.make_builtin_call(operation, operands), failure);
    });
  }

  DefinitionContext& context_;  // Valid only during add_definitions.
  Expander expander_;
  ExpressionBuilder builder_;
  const Syntax& form_;
  std::vector<const Syntax*> fields_;
  Pinned constant_type_;
  std::optional<Pinned> unqualified_type_;  ///< Stored records may have this type.
  const Syntax* type_variable_ = nullptr;
};

void scan_record_definition(DefinitionContext& context, const Syntax& form) {
  context.get_expander().get_arena().create(RecordDefinition(context, form))->add_definitions();
}

constexpr SpecialForm kRecordForms[] = {
    {.signature = "(define-record-type name (constructor field ...) predicate "
                  "(field accessor [modifier]) ...)",
     .summary = "Defines a record type. A top-level type is identified on every node by its "
                "library, name and fields, and by the use of a macro whose template has its name.",
     .min_operand_count = 3,
     .scan = scan_record_definition},
};

}  // namespace

std::span<const SpecialForm> get_record_forms() { return kRecordForms; }

}  // namespace alate
