// Compiles `match` patterns into tests and bindings. Each failure continuation is a local
// procedure that is only called in tail position, so the optimizer turns it into a jump.

#include <algorithm>
#include <functional>

#include "compiler/expander/expander.h"

namespace alate {
namespace {

struct PatternVariable {
  const Syntax* identifier;
  Variable* variable;
};
using PatternVariables = std::vector<PatternVariable>;

Variable* find_variable(const PatternVariables& variables, const Syntax& identifier) {
  for (const PatternVariable& entry : variables) {
    if (is_same_identifier(*entry.identifier, identifier)) return entry.variable;
  }
  return nullptr;
}

bool is_ellipsis(const Syntax* syntax) {
  return syntax->is_named("...") || syntax->is_named("___") || syntax->is_named("..1");
}

/// Builds the code for a pattern from the outside in. `hole_` is where the code that runs after
/// the tests so far have succeeded belongs.
class PatternCompiler {
 public:
  /// The code is stored in `*hole`. It calls the thunk in `failure` if the pattern does not match.
  PatternCompiler(const Expander& expander, const Syntax& clause, Variable* failure,
                  Expression** hole)
      : expander_(expander),
        clause_(clause),
        builder_(expander.get_builder(clause)),
        failure_(failure),
        hole_(hole) {}

  /// `is_quasi` is true inside a quasiquote, where identifiers are literal symbols.
  void add_pattern(const Syntax& pattern, Variable* subject, bool is_quasi = false) {
    check_stack_depth(pattern.position);
    if (is_quasi && pattern.has_head("unquote") && pattern.items.size() == 2) {
      add_pattern(*pattern.items[1], subject);
    } else if (is_quasi && pattern.has_head("unquote-splicing")) {
      throw_syntax_error(pattern, "unquote-splicing must end a list pattern");
    } else if (!is_quasi && pattern.is_identifier()) {
      add_identifier(pattern, subject);
    } else if (pattern.is_list()) {
      if (is_quasi || !add_keyword_pattern(pattern, subject)) add_list(pattern, subject, is_quasi);
    } else if (pattern.kind == SyntaxKind::kVector) {
      add_vector(pattern, subject, is_quasi);
    } else {
      add_literal(pattern, subject);
    }
  }

  void add_test(Expression* test) {
    Expression* branch = builder_.make_if(test, nullptr, make_call(failure_));
    fill_hole(branch);
    hole_ = &branch->operands[1];
  }

  void fill_hole(Expression* expression) { *hole_ = expression; }

  /// Returns an expander for a scope that has the pattern variables so far.
  Expander enter_pattern_scope() const {
    Expander inner = expander_.enter_scope();
    for (auto [identifier, variable] : variables_) inner.bind_locally(*identifier, variable);
    return inner;
  }

 private:
  Expression* make_call(Variable* procedure, std::vector<Expression*> arguments = {}) const {
    return builder_.make_call(builder_.make_reference(procedure), std::move(arguments));
  }

  /// Returns a call of the built-in `name` on `subject` and `other_arguments`.
  Expression* make_operation(std::string_view name, Variable* subject,
                             std::vector<Expression*> other_arguments = {}) const {
    other_arguments.insert(other_arguments.begin(), builder_.make_reference(subject));
    return builder_.make_builtin_call(name, std::move(other_arguments));
  }

  Variable* bind_value(Expression* value, std::string_view name = "subject") {
    Variable* variable = builder_.make_variable(name);
    Expression* binding = builder_.make_let({variable}, {value}, nullptr);
    fill_hole(binding);
    hole_ = &binding->get_body();
    return variable;
  }

  void add_identifier(const Syntax& identifier, Variable* subject) {
    if (is_ellipsis(&identifier)) throw_syntax_error(clause_, "an ellipsis must follow a pattern");
    if (identifier.is_named("_") || identifier.is_named("else")) return;
    Variable* earlier = find_variable(variables_, identifier);
    if (!earlier) earlier = find_variable(compared_variables_, identifier);
    if (earlier) {
      return add_test(make_operation("equal?", subject, {builder_.make_reference(earlier)}));
    }
    variables_.push_back(
        {&identifier, bind_value(builder_.make_reference(subject), identifier.text)});
  }

  void add_literal(const Syntax& datum, Variable* subject) {
    add_test(make_operation("equal?", subject, {builder_.make_literal(datum)}));
  }

  void add_patterns(SyntaxSpan patterns, Variable* subject) {
    for (const Syntax* pattern : patterns) add_pattern(*pattern, subject);
  }

  Expression* apply_procedure(const Syntax& procedure, Variable* subject) const {
    return builder_.make_call(enter_pattern_scope().expand_expression(procedure),
                              {builder_.make_reference(subject)});
  }

  /// Returns false if `pattern` is an ordinary list pattern.
  bool add_keyword_pattern(const Syntax& pattern, Variable* subject) {
    if (pattern.items.size() < 2) return false;
    SyntaxSpan operands = pattern.items.subspan(1);
    if (pattern.has_head("quote") && operands.size() == 1) {
      add_literal(*operands[0], subject);
    } else if (pattern.has_head("quasiquote") && operands.size() == 1) {
      add_pattern(*operands[0], subject, true);
    } else if (pattern.has_head("?")) {
      add_test(apply_procedure(*operands[0], subject));
      add_patterns(operands.subspan(1), subject);
    } else if (pattern.has_head("=") && operands.size() == 2) {
      add_pattern(*operands[1], bind_value(apply_procedure(*operands[0], subject)));
    } else if (pattern.has_head("$")) {
      add_record(*operands[0], operands.subspan(1), subject);
    } else if (pattern.has_head("and")) {
      add_patterns(operands, subject);
    } else if (pattern.has_head("or")) {
      add_alternatives(operands, subject);
    } else if (pattern.has_head("not")) {
      for (const Syntax* operand : operands) add_negation(*operand, subject);
    } else {
      return false;
    }
    return true;
  }

  void add_record(const Syntax& type_form, SyntaxSpan fields, Variable* subject) {
    add_test(make_operation("%record?", subject, {expander_.expand_expression(type_form)}));
    for (size_t index = 0; index < fields.size(); ++index) {
      Expression* field = make_operation("%record-ref", subject, {builder_.make_integer(index)});
      add_pattern(*fields[index], bind_value(field));
    }
  }

  /// Binds a thunk and continues in its body. Returns a compiler that fails by calling the thunk.
  PatternCompiler branch_on_failure() {
    Expression* thunk = builder_.make_lambda({}, nullptr);
    Variable* failure = bind_value(thunk);
    PatternCompiler branch = make_inner_compiler(failure, std::exchange(hole_, &thunk->get_body()));
    branch.compared_variables_ = prepend_variables(compared_variables_);
    return branch;
  }

  PatternVariables prepend_variables(PatternVariables others) const {
    others.insert(others.begin(), variables_.begin(), variables_.end());
    return others;
  }

  PatternCompiler make_inner_compiler(Variable* failure, Expression** hole) const {
    PatternCompiler inner(enter_pattern_scope(), clause_, failure, hole);
    inner.enclosing_variables_ = prepend_variables(enclosing_variables_);
    return inner;
  }

  void add_negation(const Syntax& pattern, Variable* subject) {
    PatternCompiler branch = branch_on_failure();
    branch.compared_variables_ = branch.enclosing_variables_;
    branch.add_pattern(pattern, subject);
    branch.fill_hole(make_call(failure_));
  }

  void add_alternatives(SyntaxSpan patterns, Variable* subject) {
    Expression* join = builder_.make_lambda({}, nullptr);
    Variable* success = bind_value(join);
    PatternVariables first_variables;
    for (size_t index = 0; index < patterns.size(); ++index) {
      PatternCompiler branch = branch_on_failure();
      branch.add_pattern(*patterns[index], subject);
      if (index == 0) first_variables = branch.variables_;
      std::vector<Expression*> arguments;
      for (auto [identifier, unused] : first_variables) {
        Variable* variable = find_variable(branch.variables_, *identifier);
        if (variable) arguments.push_back(builder_.make_reference(variable));
      }
      if (arguments.size() != std::max(first_variables.size(), branch.variables_.size())) {
        throw_syntax_error(*patterns[index], "every `or` pattern must bind the same variables");
      }
      branch.fill_hole(make_call(success, arguments));
    }
    fill_hole(make_call(failure_));
    hole_ = &join->get_body();
    for (auto [identifier, unused] : first_variables) {
      add_identifier(*identifier, join->variables.emplace_back(builder_.make_variable("subject")));
    }
  }

  void add_vector(const Syntax& pattern, Variable* subject, bool is_quasi) {
    add_test(make_operation("vector?", subject));
    if (std::ranges::any_of(pattern.items, is_ellipsis)) {
      return add_list(pattern, bind_value(make_operation("vector->list", subject)), is_quasi);
    }
    add_test(make_operation("eq?", bind_value(make_operation("vector-length", subject)),
                            {builder_.make_integer(pattern.items.size())}));
    for (size_t index = 0; index < pattern.items.size(); ++index) {
      Expression* element = make_operation("vector-ref", subject, {builder_.make_integer(index)});
      add_pattern(*pattern.items[index], bind_value(element), is_quasi);
    }
  }

  /// The reader turns (a . 'b) into (a quote b), and likewise the other keyword patterns.
  static bool is_dotted_keyword_pattern(SyntaxSpan items, bool is_quasi) {
    if (is_quasi) return items.size() == 2 && items[0]->is_named("unquote");
    if (items[0]->is_named("?") || items[0]->is_named("$")) return items.size() >= 2;
    return items.size() == 2 && items[0]->is_named("quote");
  }

  void add_list(const Syntax& pattern, Variable* subject, bool is_quasi) {
    SyntaxSpan items = pattern.items;
    if (std::ranges::count_if(items, is_ellipsis) > 1) {
      throw_syntax_error(pattern, "a pattern may have one ellipsis per list");
    }
    for (size_t index = 0; index < items.size(); ++index) {
      if (index > 0 && pattern.is_proper_list() &&
          is_dotted_keyword_pattern(items.subspan(index), is_quasi)) {
        return add_pattern(*drop_items(expander_.get_arena(), pattern, index), subject, is_quasi);
      }
      if (is_quasi && index + 1 == items.size() && !pattern.tail &&
          items[index]->has_head("unquote-splicing") && items[index]->items.size() == 2) {
        return add_pattern(*items[index]->items[1], subject);
      }
      if (index + 1 < items.size() && is_ellipsis(items[index + 1])) {
        size_t trailing_count = items.size() - index - 2;
        if (items[index + 1]->is_named("..1")) add_test(make_length_test(subject, trailing_count));
        subject = add_repetition(*items[index++], subject, trailing_count, is_quasi);
      } else {
        add_test(make_operation("pair?", subject));
        add_pattern(*items[index], bind_value(make_operation("car", subject)), is_quasi);
        subject = bind_value(make_operation("cdr", subject));
      }
    }
    if (pattern.tail) return add_pattern(*pattern.tail, subject, is_quasi);
    add_test(make_operation("null?", subject));
  }

  /// Returns a test of whether `list` has more than `count` pairs.
  Expression* make_length_test(Variable* list, size_t count) const {
    return count == 0 ? make_operation("pair?", list)
                      : make_operation("%longer-than?", list, {builder_.make_integer(count)});
  }

  /// Matches all but the last `trailing_count` elements of `list`, and returns the remainder.
  Variable* add_repetition(const Syntax& pattern, Variable* list, size_t trailing_count,
                           bool is_quasi) {
    Variable* loop = builder_.make_variable("loop");
    Variable* remainder = builder_.make_variable("remainder");
    Expression* step = builder_.make_if(make_length_test(remainder, trailing_count), {}, {});
    PatternCompiler element = make_inner_compiler(failure_, &step->operands[1]);
    element.add_pattern(pattern, element.bind_value(make_operation("car", remainder)), is_quasi);

    Expression* lambda = builder_.make_lambda({remainder}, step);
    Expression* first_call = make_call(loop, {builder_.make_reference(list)});
    Expression* next_call = make_call(loop, {make_operation("cdr", remainder)});
    element.fill_hole(next_call);
    fill_hole(builder_.make_let({loop}, {lambda}, first_call, ExpressionKind::kFix));
    hole_ = &step->operands[2];
    for (auto [identifier, variable] : element.variables_) {
      Variable* reversed = lambda->variables.emplace_back(builder_.make_variable("reversed"));
      first_call->operands.push_back(builder_.make_constant(kNull));
      next_call->operands.push_back(
          make_operation("cons", variable, {builder_.make_reference(reversed)}));
      add_identifier(*identifier, bind_value(make_operation("reverse", reversed)));
    }
    return remainder;
  }

  Expander expander_;
  const Syntax& clause_;
  ExpressionBuilder builder_;
  Variable* failure_;
  Expression** hole_;
  PatternVariables variables_;
  PatternVariables enclosing_variables_;
  /// Those that a repeated name must equal. Under an ellipsis, the whole list is compared instead.
  PatternVariables compared_variables_;
};

bool is_clause_option(const Expander& expander, SyntaxSpan items, std::string_view keyword) {
  return items.size() > 2 && items[1]->is_proper_list() && items[1]->items.size() == 2 &&
         is_keyword(*items[1]->items[0], expander.get_scope(), keyword);
}

Expression* expand_clause(const Expander& expander, const Syntax& clause, Variable* subject,
                          Variable* failure) {
  SyntaxSpan items = require_list(clause, "a clause of the form (pattern body ...)", 2);
  Expression* result = nullptr;
  PatternCompiler compiler(expander, clause, failure, &result);
  compiler.add_pattern(*items[0], subject);
  Expander inner = compiler.enter_pattern_scope();
  size_t body_index = 2;
  if (is_clause_option(inner, items, "where")) {
    compiler.add_test(inner.expand_expression(*items[1]->items[1]));
  } else if (is_clause_option(inner, items, "=>")) {
    inner.bind_locally(*items[1]->items[1], failure);
  } else {
    body_index = 1;
  }
  compiler.fill_hole(inner.expand_body(clause, body_index));
  return result;
}

Expression* expand_match(const Expander& expander, const Syntax& form) {
  ExpressionBuilder builder = expander.get_builder(form);
  Variable* subject = builder.make_variable("subject");
  Expression* result =
      builder.make_let({subject}, {expander.expand_expression(*form.items[1])}, nullptr);
  Expression** hole = &result->get_body();
  for (const Syntax* clause : form.items.subspan(2)) {
    Variable* failure = builder.make_variable("next-clause");
    Expression* thunk = builder.make_lambda({}, nullptr);
    *hole =
        builder.make_let({failure}, {thunk}, expand_clause(expander, *clause, subject, failure));
    hole = &thunk->get_body();
  }
  *hole = builder.make_builtin_call("%raise-match-error", {builder.make_reference(subject)});
  return result;
}

constexpr SpecialForm kMatchForms[] = {
    {.signature = "(match expression (pattern [(where test)] body ...) ...)",
     .summary = "Evaluates the first clause whose `pattern` matches. A pattern is a variable, _, "
                "a literal, 'datum, a list or vector of patterns with an optional `...` or dotted "
                "tail, (? predicate pattern ...), ($ record-type pattern ...), (= procedure "
                "pattern), (and ...), (or ...), (not ...) or a quasiquote.",
     .min_operand_count = 1,
     .expand = expand_match},
};

}  // namespace

std::span<const SpecialForm> get_match_forms() { return kMatchForms; }

}  // namespace alate
