#pragma once

#include <string>
#include <vector>

#include "compiler/expander/scope.h"

namespace alate {

struct Expression;
struct RecursiveGroup;

/// A local variable. Each has one binding site, so passes never deal with names or shadowing.
struct Variable {
  std::string_view name;
  uint32_t reference_count = 0;
  bool is_assigned = false;   ///< By `set!`, which makes it a cell.
  bool is_discarded = false;  ///< It is bound to a statement that precedes a definition.

  /// Set while the initializers of its letrec* are expanded.
  RecursiveGroup* group = nullptr;
  size_t group_index = 0;
  /// A letrec* variable that is captured before it is initialized is read from the pair in this
  /// variable, whose car becomes (value). Unlike a cell, the pair is copied when it is sent.
  Variable* holder = nullptr;
  bool is_holder = false;

  /// During simplification: the constant or variable that replaces each reference, or the lambda
  /// that replaces the only call.
  Expression* known_value = nullptr;
};

enum class CodeOrigin : uint8_t {
  kProgram,
  /// Backtraces omit it. Stored continuations refer to its instructions by index, so it does not
  /// get the store checks that only programs need.
  kLibrary,
};

/// What the procedures that a program uses as values may store; see parameter_uses.h.
struct SetterValues {
  bool stores_argument = false;
  bool starts_processes = false;         ///< Whether `async`, a spawn or a map is such a value.
  std::set<CellName> overwritten_cells;  ///< With kUnnamedBox for every box.

  bool operator==(const SetterValues&) const = default;
};

enum class ExpressionKind : uint8_t {
  kLiteral,           ///< `datum`.
  kBuiltin,           ///< `builtin`.
  kLocalReference,    ///< `variable`.
  kLocalAssignment,   ///< `variable`; operands: value. See also `cell_operand_index`.
  kLocalCell,         ///< The cell of the assigned `variable`.
  kGlobalReference,   ///< `global`.
  kGlobalAssignment,  ///< `global`; operands: value. See also `cell_operand_index`.
  kGlobalCell,        ///< The cell of the assigned `global`.
  kGlobalDefinition,  ///< `global`; operands: value.
  kIf,                ///< Operands: test, consequent, alternative.
  kSequence,          ///< Operands: at least one.
  kCall,              ///< Operands: procedure, arguments.
  kLambda,            ///< `variables`, `has_rest`, `name`; operands: body.
  kCaseLambda,        ///< `name`; operands: lambdas.
  kLet,               ///< `variables`; operands: one initializer each, body.
  kFix,               ///< As kLet, but the initializers are mutually recursive lambdas.
  kLabels,            ///< As kFix, but the lambdas are entered only by kJump and are not closures.
  kJump,              ///< `variable` of a kLabels in the same frame; operands: arguments.
};

constexpr bool is_procedure_kind(ExpressionKind kind) {
  return kind == ExpressionKind::kLambda || kind == ExpressionKind::kCaseLambda;
}

/// The core language, which the expander produces and the code generator consumes.
struct Expression {
  ExpressionKind kind;
  SourcePosition position;
  std::vector<Expression*> operands;
  std::vector<Variable*> variables;
  Variable* variable = nullptr;
  GlobalVariable* global = nullptr;
  BuiltinDefinition* builtin = nullptr;
  /// For `global` and `builtin`: the scope in which the source's identifier has that meaning, if
  /// any.
  const Scope* name_scope = nullptr;
  /// For a kGlobalReference: the variable that the code reads in place of `global`, if any. The
  /// analyses use `global`; see Scope::find_forwarder.
  GlobalVariable* forwarder = nullptr;
  const Syntax* datum = nullptr;
  std::string_view name;
  /// For a part of an inlined procedure of lib/, the name of the outermost one.
  std::string_view inlined_procedure_name;
  /// For an atomic assignment (set! x (builtin ... x ...)), the index of `x` among the arguments.
  /// The operands are then the other arguments.
  uint32_t cell_operand_index = 0;
  bool has_rest = false;
  bool is_loop = false;  ///< Whether the lambdas of a kLabels may jump to each other.

  bool is_lambda() const { return kind == ExpressionKind::kLambda; }
  bool is_immediate() const {
    return kind == ExpressionKind::kLiteral && datum->kind == SyntaxKind::kValue &&
           !datum->value.is_pointer();
  }
  /// For a kCall.
  std::span<Expression* const> get_arguments() const { return std::span(operands).subspan(1); }
  Expression*& get_body() { return operands.back(); }
  const Expression& get_body() const { return *operands.back(); }
};

/// Returns the name of the built-in that `expression` calls, or an empty string.
std::string_view get_called_builtin_name(const Expression& expression);

/// Returns the innermost body of the bindings that `expression` starts with.
Expression* find_result(Expression* expression);

template <typename Element>
void append_elements(std::vector<Element>& elements, const auto& others) {
  elements.insert(elements.end(), others.begin(), others.end());
}

/// Returns whether `predicate` holds for `expression` or any expression inside it.
template <typename Predicate>
bool contains_expression(const Expression& expression, const Predicate& predicate) {
  check_stack_depth(expression.position);
  return predicate(expression) ||
         std::ranges::any_of(expression.operands, [&](const Expression* operand) {
           return contains_expression(*operand, predicate);
         });
}

/// Calls `visit` on `expression` and then on each expression inside it.
template <typename Visitor>
void visit_expressions(Expression& expression, const Visitor& visit) {
  check_stack_depth(expression.position);
  visit(expression);
  for (Expression* operand : expression.operands) visit_expressions(*operand, visit);
}

/// Returns a copy of `expression` with new bound variables, located at `position` if that is given.
/// It shares the literals and the free variables.
Expression* clone_expression(Arena& arena, const Expression& expression,
                             std::optional<SourcePosition> position = {});

/// Returns `expression` as an S-expression on one line.
std::string format_expression(const Expression& expression);

/// Creates expressions at one source position.
class ExpressionBuilder {
 public:
  using Operands = std::vector<Expression*>;

  ExpressionBuilder(Arena& arena, SourcePosition position) : arena_(arena), position_(position) {}

  Expression* make_expression(ExpressionKind kind, Operands operands = {}) const;
  Variable* make_variable(std::string_view name) const;
  Expression* make_literal(const Syntax& datum) const;
  /// `value` must be an immediate, or outlive the arena.
  Expression* make_constant(Value value) const;
  Expression* make_integer(size_t integer) const;
  Expression* make_symbol(std::string_view name) const;
  Expression* make_builtin(BuiltinDefinition& builtin) const;
  Expression* make_reference(Variable* variable) const;
  Expression* make_if(Expression* test, Expression* consequent, Expression* alternative) const;
  Expression* make_false() const { return make_constant(kFalse); }
  Expression* make_and(Expression* test, Expression* value) const {
    return make_if(test, value, make_false());
  }
  Expression* make_unless(Expression* test, Expression* value) const {
    return make_if(test, make_false(), value);
  }
  /// An empty sequence has an unspecified value.
  Expression* make_sequence(Operands expressions) const;
  Expression* make_call(Expression* procedure, Operands arguments = {}) const;
  Expression* make_builtin_call(std::string_view name, Operands arguments) const;
  Expression* make_call_on(std::string_view builtin_name,
                           const std::vector<Variable*>& arguments) const;
  /// Appends a variable to the kLet `binding`, which has no body yet.
  Variable* append_binding(Expression& binding, std::string_view name, Expression* value) const;
  Expression* make_lambda(std::vector<Variable*> parameters, Expression* body,
                          bool has_rest = false) const;
  /// Returns `body` if `variables` is empty.
  Expression* make_let(std::vector<Variable*> variables, Operands initializers, Expression* body,
                       ExpressionKind kind = ExpressionKind::kLet) const;

 private:
  Arena& arena_;
  SourcePosition position_;
};

}  // namespace alate
