// Quotation, conditionals, assignment, sequencing and the let family.

#include "compiler/expander/definition_context.h"
#include "compiler/passes/letrec.h"
#include "compiler/top_level/libraries.h"

namespace alate {
namespace {

Expression* expand_quote(const Expander& expander, const Syntax& form) {
  return expander.get_builder(form).make_literal(*form.items[1]);
}

/// Expands a quasiquote template. Its methods return nullptr for a part that is constant.
class Quasiquotation {
 public:
  Quasiquotation(const Expander& expander, const Syntax& form)
      : expander_(expander), builder_(expander.get_builder(form)) {}

  Expression* expand_template(const Syntax& syntax, size_t depth) const {
    check_stack_depth(syntax.position);
    if (is_quotation(syntax, 0, "unquote") && depth == 1) {
      return expander_.expand_expression(*syntax.items[1]);
    }
    if (is_quotation(syntax, 0, "unquote") || is_quotation(syntax, 0, "unquote-splicing")) {
      if (--depth == 0) throw_syntax_error(syntax, "unquote-splicing must be a list element");
    } else if (is_quotation(syntax, 0, "quasiquote")) {
      ++depth;
    }
    if (syntax.is_list()) return expand_items(syntax, depth);
    Expression* items = syntax.kind == SyntaxKind::kVector ? expand_items(syntax, depth) : nullptr;
    return items ? builder_.make_builtin_call("list->vector", {items}) : nullptr;
  }

  Expression* quote_if_constant(Expression* expansion, const Syntax& syntax) const {
    return expansion ? expansion : builder_.make_literal(syntax);
  }

 private:
  /// Returns whether the items of `list` from `start` are `(keyword datum)`.
  bool is_quotation(const Syntax& list, size_t start, std::string_view keyword) const {
    return list.is_proper_list() && list.items.size() == start + 2 &&
           is_keyword(*list.items[start], expander_.get_scope(), keyword);
  }

  Expression* expand_items(const Syntax& sequence, size_t depth) const {
    size_t count = sequence.items.size();
    const Syntax* tail = sequence.tail;
    if (count > 2 && (is_quotation(sequence, count - 2, "unquote") ||
                      is_quotation(sequence, count - 2, "quasiquote") ||
                      (depth > 1 && is_quotation(sequence, count - 2, "unquote-splicing")))) {
      count -= 2;
      tail = drop_items(expander_.get_arena(), sequence, count);
    }
    Expression* result = tail ? expand_template(*tail, depth) : nullptr;
    bool is_constant = !result;
    result = tail ? quote_if_constant(result, *tail) : builder_.make_constant(kNull);
    for (size_t index = count; index-- > 0;) {
      const Syntax* item = sequence.items[index];
      bool is_spliced = depth == 1 && is_quotation(*item, 0, "unquote-splicing");
      Expression* head =
          is_spliced ? expander_.expand_expression(*item->items[1]) : expand_template(*item, depth);
      is_constant &= !head;
      result = builder_.make_builtin_call(is_spliced ? "append" : "cons",
                                          {quote_if_constant(head, *item), result});
    }
    return is_constant ? nullptr : result;
  }

  Expander expander_;
  ExpressionBuilder builder_;
};

Expression* expand_quasiquote(const Expander& expander, const Syntax& form) {
  Quasiquotation quotation(expander, form);
  return quotation.quote_if_constant(quotation.expand_template(*form.items[1], 1), *form.items[1]);
}

Expression* expand_if(const Expander& expander, const Syntax& form) {
  ExpressionBuilder builder = expander.get_builder(form);
  std::vector<Expression*> operands = expander.expand_expressions(form.items.subspan(1));
  if (operands.size() == 2) operands.push_back(builder.make_constant(kUnspecified));
  return builder.make_expression(ExpressionKind::kIf, operands);
}

Expression* expand_assignment(const Expander& expander, const Syntax& form) {
  Denotation target = expander.resolve_variable(require_identifier(*form.items[1]));
  Expression* assignment = expander.get_builder(form).make_expression(
      ExpressionKind::kLocalAssignment,
      {expander.expand_initializer(*form.items[1], *form.items[2])});
  if (auto* variable = get_denoted<Variable>(target)) {
    assignment->variable = variable;
    variable->is_assigned = true;
  } else if (auto* global = get_denoted<GlobalVariable>(target)) {
    assignment->kind = ExpressionKind::kGlobalAssignment;
    assignment->name_scope = resolve_identifier(*form.items[1], expander.get_scope()).scope;
    assignment->global = global;
    record_assignment(expander.get_scope(), *global);
  } else {
    throw_syntax_error(form, "a built-in name cannot be assigned; define it first");
  }
  return assignment;
}

Expression* expand_begin(const Expander& expander, const Syntax& form) {
  return expander.get_builder(form).make_sequence(
      expander.expand_expressions(form.items.subspan(1)));
}

void scan_begin(DefinitionContext& context, const Syntax& form) {
  context.scan_forms(form.items.subspan(1));
}

struct LetBinding {
  const Syntax& name;
  const Syntax& value;
};

std::vector<LetBinding> parse_bindings(const Syntax& list) {
  std::vector<LetBinding> bindings;
  for (const Syntax* binding : require_list(list, "bindings of the form ((name expression) ...)")) {
    SyntaxSpan items = require_list(*binding, "a binding of the form (name expression)", 2, 2);
    bindings.push_back({require_identifier(*items[0]), *items[1]});
  }
  return bindings;
}

Expression* expand_let(const Expander& expander, const Syntax& form) {
  ExpressionBuilder builder = expander.get_builder(form);
  bool is_named = form.items[1]->is_identifier();
  Expander outer = is_named ? expander.enter_scope() : expander;
  Variable* loop = is_named ? outer.bind_variable(*form.items[1]) : nullptr;
  Expander inner = outer.enter_scope();
  std::vector<Variable*> variables;
  std::vector<Expression*> initializers;
  for (auto [name, value] : parse_bindings(*form.items[1 + is_named])) {
    initializers.push_back(expander.expand_initializer(name, value));
    variables.push_back(inner.bind_variable(name));
  }
  Expression* body = inner.expand_body(form, 2 + is_named);
  if (!is_named) return builder.make_let(variables, initializers, body);

  Expression* lambda = builder.make_lambda(variables, body);
  lambda->name = loop->name;
  Expression* call = builder.make_call(builder.make_reference(loop), initializers);
  if (!loop->is_assigned) return builder.make_let({loop}, {lambda}, call, ExpressionKind::kFix);
  return lower_letrec(builder, {.members = {{loop, lambda, {0}}}}, call);
}

Expression* expand_sequential_let(const Expander& expander, const Syntax& form) {
  Expander inner = expander;
  Expression* result = nullptr;
  Expression** body = &result;
  for (auto [name, value] : parse_bindings(*form.items[1])) {
    Expression* initializer = inner.expand_initializer(name, value);
    inner = inner.enter_scope();
    *body = inner.get_builder(name).make_let({inner.bind_variable(name)}, {initializer}, nullptr);
    body = &(*body)->get_body();
  }
  *body = inner.expand_body(form, 2);
  return result;
}

Expression* expand_letrec(const Expander& expander, const Syntax& form) {
  Expander inner = expander.enter_scope();
  std::vector<LetBinding> bindings = parse_bindings(*form.items[1]);
  RecursiveGroup group;
  for (auto [name, value] : bindings) group.add_variable(*inner.bind_variable(name));
  for (auto [name, value] : bindings) group.add_initializer(inner.expand_initializer(name, value));
  return lower_letrec(expander.get_builder(form), group, inner.expand_body(form, 2));
}

template <bool kIsRecursive>
Expression* expand_let_syntax(const Expander& expander, const Syntax& form) {
  Expander inner = expander.enter_scope();
  for (auto [name, value] : parse_bindings(*form.items[1])) {
    inner.bind_locally(name, make_transformer(kIsRecursive ? inner : expander, value));
  }
  return inner.expand_body(form, 2);
}

constexpr SpecialForm kCoreForms[] = {
    {.signature = "(quote datum)",
     .summary = "Returns `datum`, which is read-only. Also written 'datum.",
     .min_operand_count = 1,
     .max_operand_count = 1,
     .expand = expand_quote},
    {.signature = "(quasiquote template)",
     .summary = "Returns `template` with its unquoted parts evaluated.",
     .min_operand_count = 1,
     .max_operand_count = 1,
     .expand = expand_quasiquote},
    {.signature = "(if test consequent [alternative])",
     .summary = "Evaluates `alternative` if `test` is #f, and otherwise `consequent`.",
     .min_operand_count = 2,
     .max_operand_count = 3,
     .expand = expand_if},
    {.signature = "(set! variable expression)",
     .summary = "Assigns `variable`, which makes it a cell: every closure that captures it shares "
                "it, on any node.",
     .min_operand_count = 2,
     .max_operand_count = 2,
     .expand = expand_assignment},
    {.signature = "(begin form ...)",
     .summary = "Evaluates each `form` in order and returns the value of the last.",
     .expand = expand_begin,
     .scan = scan_begin},
    {.signature = "(let [name] ((variable expression) ...) body ...)",
     .summary = "Binds the variables in parallel. Calling `name` repeats `body` with new values.",
     .min_operand_count = 2,
     .expand = expand_let},
    {.signature = "(let* ((variable expression) ...) body ...)",
     .summary = "Binds the variables in order; each `expression` sees the earlier ones.",
     .min_operand_count = 2,
     .expand = expand_sequential_let},
    {.signature = "(letrec ((variable expression) ...) body ...)",
     .summary = "Binds mutually recursive variables.",
     .min_operand_count = 2,
     .expand = expand_letrec},
    {.signature = "(letrec* ((variable expression) ...) body ...)",
     .summary = "Binds mutually recursive variables and initializes them in order.",
     .min_operand_count = 2,
     .expand = expand_letrec},
    {.signature = "(let-syntax ((keyword transformer) ...) body ...)",
     .summary = "Binds local macros.",
     .min_operand_count = 2,
     .expand = expand_let_syntax<false>},
    {.signature = "(letrec-syntax ((keyword transformer) ...) body ...)",
     .summary = "Binds mutually recursive local macros.",
     .min_operand_count = 2,
     .expand = expand_let_syntax<true>},
    {.signature = "(unquote expression)",
     .summary = "In a quasiquote template, the value of `expression`. Also written ,expression."},
    {.signature = "(unquote-splicing list)",
     .summary = "In a quasiquote template, the elements of `list`. Also written ,@list."},
    {.signature = "else", .summary = "Starts the default clause of cond, case, guard or match."},
    {.signature = "=>", .summary = "In a clause, passes the tested value to a procedure."},
    {.signature = "_", .summary = "In a pattern, matches anything and binds nothing."},
    {.signature = "...", .summary = "In a pattern or template, repeats the preceding element."},
};

}  // namespace

std::span<const SpecialForm> get_core_forms() { return kCoreForms; }

}  // namespace alate
