#include "compiler/expander/syntax_rules.h"

#include <algorithm>
#include <boost/range/adaptor/reversed.hpp>
#include <set>

namespace alate {
namespace {

/// What a pattern variable matched: one `syntax`, or under an ellipsis one match per repetition.
struct PatternMatch {
  const Syntax* variable;
  const Syntax* syntax = nullptr;
  size_t depth = 0;                          ///< The number of ellipses that it is under.
  const Syntax* repeated_pattern = nullptr;  ///< What precedes the outermost of them.
  std::vector<PatternMatch> repetitions;
};
using PatternMatches = std::vector<PatternMatch>;

/// A labeled datum is a literal constant, which patterns and templates do not look into.
bool is_compound(const Syntax& syntax) {
  return !syntax.is_labeled && (syntax.is_list() || syntax.kind == SyntaxKind::kVector);
}

/// A macro outlives the call of `eval`, and so any pointer into the heap.
void reject_objects(const Syntax& syntax) {
  check_stack_depth(syntax.position);
  if (syntax.value.is_pointer()) {
    throw_syntax_error(syntax, "a macro cannot contain an object with no external representation");
  }
  for (const Syntax* item : syntax.items) reject_objects(*item);
  if (syntax.is_list() && syntax.tail) reject_objects(*syntax.tail);
}

bool is_equal_constant(const Syntax* left, const Syntax* right) {
  return left->kind == right->kind && left->text == right->text && left->value == right->value &&
         std::ranges::equal(left->items, right->items, is_equal_constant);
}

}  // namespace

/// The state of one macro use.
class SyntaxRules::Expansion {
 public:
  Expansion(const SyntaxRules& macro, const Syntax& form, Scope& use_scope, Arena& arena)
      : macro_(macro), form_(form), use_scope_(use_scope), arena_(arena) {}

  /// Returns nullptr if the pattern of `rule` does not match.
  const Syntax* apply_rule(const Syntax& rule) {
    matches_.clear();
    if (!match_sequence(*rule.items[0], form_, 1, matches_)) return nullptr;
    return instantiate_template(*rule.items[1], false);
  }

 private:
  size_t count_ellipses(SyntaxSpan items, size_t start) const {
    size_t end = start;
    while (end < items.size() && macro_.is_ellipsis(*items[end])) ++end;
    return end - start;
  }

  /// Calls `visit` with each identifier in `syntax`, and `depth` plus the ellipses that it is
  /// under.
  template <typename Visitor>
  void visit_identifiers(const Syntax& syntax, size_t depth, const Visitor& visit) const {
    check_stack_depth(form_.position);
    if (syntax.is_identifier()) visit(syntax, depth);
    if (!is_compound(syntax)) return;
    for (size_t index = 0; index < syntax.items.size(); ++index) {
      size_t item_depth = depth + count_ellipses(syntax.items, index + 1);
      visit_identifiers(*syntax.items[index], item_depth, visit);
    }
    if (syntax.tail) visit_identifiers(*syntax.tail, depth, visit);
  }

  bool is_pattern_variable(const Syntax& identifier) const {
    return !macro_.is_auxiliary_keyword(identifier, "_") && !macro_.is_literal(identifier) &&
           !macro_.is_ellipsis(identifier);
  }

  bool match_pattern(const Syntax& pattern, const Syntax& input, PatternMatches& matches) {
    if (is_compound(pattern)) return match_sequence(pattern, input, 0, matches);
    if (!pattern.is_identifier()) return is_equal_constant(&pattern, &input);
    if (macro_.is_literal(pattern)) {
      return matches_literal(input, use_scope_, pattern, *macro_.scope_);
    }
    if (is_pattern_variable(pattern)) matches.push_back({&pattern, &input});
    return true;
  }

  bool match_sequence(const Syntax& pattern, const Syntax& input, size_t start,
                      PatternMatches& matches) {
    check_stack_depth(form_.position);
    // A non-list is an improper list of length zero, which (item ... . tail) matches.
    if (input.kind != pattern.kind && !pattern.tail) return false;
    SyntaxSpan items = input.kind == pattern.kind ? input.items : SyntaxSpan();
    SyntaxSpan patterns = pattern.items;
    size_t input_index = start;
    for (size_t index = start; index < patterns.size(); ++index) {
      size_t available_count = items.size() - input_index;
      if (index + 1 < patterns.size() && macro_.is_ellipsis(*patterns[index + 1])) {
        size_t trailing_count = patterns.size() - index - 2;
        if (available_count < trailing_count) return false;
        SyntaxSpan repeated = items.subspan(input_index, available_count - trailing_count);
        if (!match_repetitions(*patterns[index++], repeated, matches)) return false;
        input_index += repeated.size();
      } else if (available_count == 0 ||
                 !match_pattern(*patterns[index], *items[input_index++], matches)) {
        return false;
      }
    }
    if (!pattern.tail) return input_index == items.size() && !input.tail;
    return match_pattern(*pattern.tail, *drop_items(arena_, input, input_index), matches);
  }

  bool match_repetitions(const Syntax& pattern, SyntaxSpan inputs, PatternMatches& matches) {
    check_expansion_size(arena_, form_.position, inputs.size() * sizeof(PatternMatch));
    size_t first_index = matches.size();
    visit_identifiers(pattern, 1, [&](const Syntax& identifier, size_t depth) {
      if (is_pattern_variable(identifier))
        matches.push_back({&identifier, nullptr, depth, &pattern});
    });
    for (const Syntax* input : inputs) {
      PatternMatches item_matches;
      if (!match_pattern(pattern, *input, item_matches)) return false;
      for (size_t index = 0; index < item_matches.size(); ++index) {
        matches[first_index + index].repetitions.push_back(std::move(item_matches[index]));
      }
    }
    return true;
  }

  const PatternMatch* find_match(const Syntax& identifier) const {
    for (const PatternMatch& match : matches_) {
      if (is_same_identifier(*match.variable, identifier)) return &match;
    }
    return nullptr;
  }

  const PatternMatch* get_current_repetition(const PatternMatch& match) const {
    for (auto [pattern, index] : boost::adaptors::reverse(repetition_indexes_)) {
      if (pattern == match.repeated_pattern && index < match.repetitions.size()) {
        return &match.repetitions[index];
      }
    }
    throw_syntax_error(*match.variable, "the template needs an ellipsis after a pattern variable");
  }

  const Syntax* instantiate_identifier(const Syntax& identifier) {
    if (const PatternMatch* match = find_match(identifier)) {
      while (match->depth > 0) match = get_current_repetition(*match);
      return match->syntax;
    }
    for (const Syntax* alias : aliases_) {
      if (is_same_identifier(*alias->alias->original, identifier)) return alias;
    }
    return aliases_.emplace_back(
        make_alias(arena_, identifier, *macro_.scope_, form_.position,
                   aliases_.empty() ? join_operand_names() : aliases_[0]->alias->operand_names));
  }

  std::string_view join_operand_names() const {
    constexpr size_t kMaxOperandCount = 8;
    std::string names;
    for (const Syntax* item :
         form_.items.subspan(1, std::min(form_.items.size() - 1, kMaxOperandCount))) {
      if (item->is_identifier() && !item->alias) names.append(" ").append(item->text);
    }
    return arena_.copy_text(names);
  }

  /// `is_escaped` is true inside `(... template)`, where an ellipsis is an ordinary identifier.
  const Syntax* instantiate_template(const Syntax& syntax, bool is_escaped) {
    check_stack_depth(form_.position);
    if (syntax.is_identifier()) return instantiate_identifier(syntax);
    if (!is_compound(syntax)) return &syntax;
    if (!is_escaped && syntax.is_proper_list() && syntax.items.size() == 2 &&
        macro_.is_ellipsis(*syntax.items[0])) {
      return instantiate_template(*syntax.items[1], true);
    }
    std::vector<const Syntax*> items;
    for (size_t index = 0; index < syntax.items.size();) {
      const Syntax& item = *syntax.items[index++];
      size_t depth = is_escaped ? 0 : count_ellipses(syntax.items, index);
      index += depth;
      append_instances(item, depth, is_escaped, items);
    }
    if (syntax.kind == SyntaxKind::kVector) {
      return arena_.create(Syntax{.kind = SyntaxKind::kVector,
                                  .position = form_.position,
                                  .items = arena_.copy_array<const Syntax*>(items)});
    }
    const Syntax* tail = syntax.tail ? instantiate_template(*syntax.tail, is_escaped) : nullptr;
    return make_list_syntax(arena_, form_.position, items, tail);
  }

  /// Returns the matches that the outermost of the `depth` ellipses after `item` iterates over.
  /// A variable that is under surplus ellipses follows the innermost ones, unless it was matched
  /// together with a deeper variable, as `key` in ((key value ...) ...).
  std::vector<const PatternMatch*> find_iterated_matches(const Syntax& item, size_t depth) const {
    std::vector<const PatternMatch*> iterated;
    std::vector<const Syntax*> outer_patterns;
    visit_identifiers(item, depth, [&](const Syntax& identifier, size_t identifier_depth) {
      const PatternMatch* match = find_match(identifier);
      if (!match || match->depth < identifier_depth) return;
      for (; match->depth > identifier_depth; match = get_current_repetition(*match)) {
        outer_patterns.push_back(match->repeated_pattern);
      }
      iterated.push_back(match);
    });
    std::erase_if(iterated, [&](const PatternMatch* match) {
      return std::ranges::count(outer_patterns, match->repeated_pattern) > 0;
    });
    return iterated;
  }

  /// Appends the instances of a template `item` that is followed by `depth` ellipses.
  void append_instances(const Syntax& item, size_t depth, bool is_escaped,
                        std::vector<const Syntax*>& output) {
    if (depth == 0) {
      check_expansion_size(arena_, form_.position, output.size() * sizeof(void*));
      return output.push_back(instantiate_template(item, is_escaped));
    }
    std::vector<const PatternMatch*> iterated = find_iterated_matches(item, depth);
    if (iterated.empty()) {
      throw_syntax_error(item, "an ellipsis follows a template with no repeated pattern variable");
    }
    size_t count = iterated[0]->repetitions.size();
    for (const PatternMatch* match : iterated) {
      if (match->repetitions.size() == count) continue;
      throw_syntax_error(form_, "pattern variables under one ellipsis matched different lengths");
    }
    for (size_t index = 0; index < count; ++index) {
      for (const PatternMatch* match : iterated) {
        repetition_indexes_.emplace_back(match->repeated_pattern, index);
      }
      append_instances(item, depth - 1, is_escaped, output);
      repetition_indexes_.resize(repetition_indexes_.size() - iterated.size());
    }
  }

  const SyntaxRules& macro_;
  const Syntax& form_;
  Scope& use_scope_;
  Arena& arena_;
  PatternMatches matches_;
  /// For each repeated pattern that the template is iterating over, innermost last.
  std::vector<std::pair<const Syntax*, size_t>> repetition_indexes_;
  std::vector<const Syntax*> aliases_;
};

SyntaxRules::SyntaxRules(const Syntax& specification, Scope& scope, Arena& arena)
    : scope_(&scope), arena_(&arena) {
  reject_objects(specification);
  SyntaxSpan operands = specification.items.subspan(1);
  if (!operands.empty() && operands[0]->is_identifier()) {
    custom_ellipsis_ = operands[0];
    operands = operands.subspan(1);
  }
  if (specification.tail || operands.empty() || !operands[0]->is_proper_list() ||
      !std::ranges::all_of(operands[0]->items, &Syntax::is_identifier)) {
    throw_syntax_error(specification, "expected (syntax-rules (literal ...) rule ...)");
  }
  literals_ = operands[0]->items;
  rules_ = operands.subspan(1);
  for (const Syntax* rule : rules_) {
    if (!rule->is_proper_list() || rule->items.size() != 2 || !rule->items[0]->is_pair()) {
      throw_syntax_error(*rule, "expected a rule of the form ((keyword pattern ...) template)");
    }
    validate_pattern(*drop_items(arena, *rule->items[0], 1));
  }
}

std::vector<Denotation> SyntaxRules::list_template_denotations() const {
  const auto list_identifiers = [](const Syntax* root) {
    std::vector<const Syntax*> identifiers;
    std::set<const Syntax*> visited;
    for (std::vector<const Syntax*> pending = {root}; !pending.empty();) {
      const Syntax* syntax = pending.back();
      pending.pop_back();
      if (syntax == nullptr || !visited.insert(syntax).second) continue;
      if (syntax->is_identifier()) identifiers.push_back(syntax);
      pending.insert(pending.end(), syntax->items.begin(), syntax->items.end());
      pending.push_back(syntax->tail);
    }
    return identifiers;
  };
  std::vector<Denotation> denotations;
  for (const Syntax* rule : rules_) {
    const std::vector<const Syntax*> pattern_identifiers = list_identifiers(rule->items[0]);
    for (const Syntax* identifier : list_identifiers(rule->items[1])) {
      const auto is_same = [&](const Syntax* other) {
        return is_same_identifier(*identifier, *other);
      };
      if (std::ranges::none_of(pattern_identifiers, is_same))
        denotations.push_back(resolve_identifier(*identifier, *scope_).denotation);
    }
  }
  return denotations;
}

std::string SyntaxRules::format_rules() const {
  std::string text;
  for (const Syntax* rule : rules_) text += format_syntax(*rule, size_t{1} << 16);
  return text;
}

bool SyntaxRules::is_literal(const Syntax& identifier) const {
  return std::ranges::any_of(
      literals_, [&](const Syntax* literal) { return is_same_identifier(*literal, identifier); });
}

bool SyntaxRules::is_auxiliary_keyword(const Syntax& identifier, std::string_view name) const {
  // A look-up in the scope of lib/ would take a lock.
  if (!identifier.alias && !scope_->get_parent()) return identifier.text == name;
  return is_keyword(identifier, *scope_, name);
}

bool SyntaxRules::is_ellipsis(const Syntax& syntax) const {
  if (!syntax.is_identifier()) return false;
  bool matches = custom_ellipsis_ ? is_same_identifier(syntax, *custom_ellipsis_)
                                  : is_auxiliary_keyword(syntax, "...");
  return matches && !is_literal(syntax);
}

void SyntaxRules::validate_pattern(const Syntax& pattern) const {
  check_stack_depth(pattern.position);
  if (!is_compound(pattern)) return;
  size_t ellipsis_count = 0;
  for (size_t index = 0; index < pattern.items.size(); ++index) {
    if (is_ellipsis(*pattern.items[index]) && (index == 0 || ++ellipsis_count > 1)) {
      throw_syntax_error(pattern, "a pattern may have one ellipsis per list, after a subpattern");
    }
    validate_pattern(*pattern.items[index]);
  }
}

const Syntax* SyntaxRules::expand_form(const Syntax& form, Scope& use_scope,
                                       Arena& output_arena) const {
  output_arena.retain(*arena_);
  Expansion expansion(*this, form, use_scope, output_arena);
  for (const Syntax* rule : rules_) {
    if (const Syntax* result = expansion.apply_rule(*rule)) return result;
  }
  throw_syntax_error(form, "invalid use of " + std::string(form.items[0]->text));
}

}  // namespace alate
