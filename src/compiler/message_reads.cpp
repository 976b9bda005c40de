#include "compiler/message_reads.h"

#include "compiler/builtin_library.h"
#include "compiler/read_set.h"

namespace alate {
namespace {

using enum ExpressionKind;

bool is_message_send(const Expression& expression) {
  const std::string_view name = get_called_builtin_name(expression);
  return (name == "send" || name == "try-send" || name == "send/ack" || name == "call") &&
         expression.get_arguments().size() >= 2;
}

class MessageRewriter {
 public:
  MessageRewriter(Arena& arena, Expression& root, const VariableSet& cells)
      : arena_(arena), named_reads_(root), cells_(cells) {}

  void rewrite_procedure(Expression& procedure) {
    // Naming any other variable would add it to the closure, and share it when that is sent.
    Scope scope;
    for (const Variable* variable : list_free_variables(procedure)) scope[variable] = {};
    rewrite_expression(procedure, scope);
  }

 private:
  struct Initializer {
    Expression* value = nullptr;  ///< Null unless a kLet binds the variable.
    ReadSet::Interval interval;   ///< Around `value`, once a message needs it.
  };
  /// The visible variables of one procedure.
  using Scope = std::unordered_map<const Variable*, Initializer>;

  void rewrite_expression(Expression& expression, Scope& scope) {
    check_stack_depth(expression.position);
    const bool has_inner_lambdas =
        expression.kind == kLabels || calls_arguments_synchronously(expression);
    for (Expression*& operand : expression.operands) {
      const bool is_body = &operand == &expression.operands.back();
      for (size_t index = 0; is_body && index < expression.variables.size(); ++index) {
        scope[expression.variables[index]].value =
            expression.kind == kLet ? expression.operands[index] : nullptr;
      }
      if (!operand->is_lambda() || has_inner_lambdas) {
        rewrite_expression(*operand, scope);
      } else if (contains_expression(*operand, is_message_send)) {
        rewrite_procedure(*operand);
      }
    }
    for (size_t index = expression.variables.size(); index-- > 0;) {
      const Initializer initializer = scope.extract(expression.variables[index]).mapped();
      if (initializer.interval.first) insert_clock_loads(expression, index, initializer.interval);
    }
    if (is_message_send(expression)) rewrite_message(expression.operands[2], scope);
  }

  /// Binds `interval` around variable `index` of the kLet `binding`.
  void insert_clock_loads(Expression& binding, size_t index, ReadSet::Interval interval) const {
    const ExpressionBuilder builder(arena_, binding.position);
    auto offset = static_cast<ptrdiff_t>(index) + 1;
    for (Variable* clock : {interval.second, interval.first}) {
      binding.variables.insert(binding.variables.begin() + offset, clock);
      binding.operands.insert(binding.operands.begin() + offset--, make_read_clock_load(builder));
    }
  }

  bool may_be_cell(const CellName& cell) const {
    return cell.is_box || (cell.global ? cell.global->is_assigned : cells_.contains(cell.variable));
  }

  /// Returns an expression for the cell that `read` reads, or nullptr if it would itself be a read
  /// or its variable is not visible.
  Expression* make_cell_load(const Expression& read, const Scope& scope) const {
    const bool is_box = read.kind == kCall;
    Expression* load = arena_.create(is_box ? *read.operands[1] : read);
    if (load->global) {
      load->kind = kGlobalCell;
      return is_box && load->global->is_assigned ? nullptr : load;
    }
    if (!scope.contains(load->variable) || (is_box && load->variable->is_assigned)) return nullptr;
    if (!is_box) load->kind = kLocalCell;
    ++load->variable->reference_count;
    return load;
  }

  /// Appends the cells that `source` reads itself to `cell_loads`, and the variables that it uses
  /// to `variables`. Returns whether it may read further cells, as in a callee.
  bool add_direct_reads(Expression& source, const Scope& scope,
                        std::vector<Expression*>& cell_loads,
                        std::vector<const Variable*>& variables) const {
    std::set<CellName> cells = named_reads_.summarize_evaluation(source).cells;
    visit_expressions(source, [&](const Expression& part) {
      const std::optional<CellName> cell = find_read_cell(part);
      if (!cell || !cells.contains(*cell)) return;
      if (cell->variable && !cell->is_box) variables.push_back(cell->variable);
      if (Expression* load = may_be_cell(*cell) ? make_cell_load(part, scope) : nullptr) {
        cell_loads.push_back(load);
        cells.erase(*cell);
      }
    });
    return std::ranges::any_of(cells, [&](const CellName& cell) { return may_be_cell(cell); });
  }

  void rewrite_message(Expression*& message, Scope& scope) const {
    const ExpressionBuilder builder(arena_, message->position);
    Variable* variable = builder.make_variable("message");
    scope[variable].value = message;
    std::vector<Expression*> arguments;
    ReadSet reads;
    VariableSet visited;
    for (std::vector<const Variable*> pending{variable}; !pending.empty();) {
      const auto entry = scope.find(pending.back());
      pending.pop_back();
      if (entry == scope.end() || !entry->second.value || !visited.insert(entry->first).second)
        continue;
      auto& [value, interval] = entry->second;
      if (!add_direct_reads(*value, scope, arguments, pending)) continue;
      if (!interval.first)
        interval = {builder.make_variable("clock"), builder.make_variable("clock")};
      reads.intervals.push_back(interval);
    }
    const ReadSet::Interval interval = scope.extract(variable).mapped().interval;
    if (arguments.empty() && reads.is_empty()) return;
    arguments.insert(arguments.begin(),
                     {builder.make_reference(variable), reads.make_shadow_value(builder)});
    message =
        builder.make_let({variable}, {message},
                         builder.make_builtin_call("%attach-last-reads", std::move(arguments)));
    if (interval.first) insert_clock_loads(*message, 0, interval);
  }

  Arena& arena_;
  NamedReadAnalysis named_reads_;
  const VariableSet& cells_;
};

}  // namespace

void attach_message_reads(Arena& arena, Expression& root, const VariableSet& cells) {
  if (contains_expression(root, is_message_send))
    MessageRewriter(arena, root, cells).rewrite_procedure(root);
}

}  // namespace alate
